package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.time.Clock;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the connector runtime on a database that is not PostgreSQL. */
class ConnectorRuntimeTest extends ServerTestBase {
    private static final int ROW_COUNT = 3000;
    private static final int AMOUNT = 100;

    private final MemoryDatabase database = new MemoryDatabase(ROW_COUNT, AMOUNT);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadAndStreamApplyEachTransactionOnce(boolean failsSplits) throws Exception {
        database.failsSplits = failsSplits;
        createSource(" WITH (load_rows_per_second = 4000)");
        for (int answerCount = 0; answerCount < 100; ) {
            database.commitTransfer(random);
            if (random.nextInt(50) == 0) {
                database.rotateLog();
            }
            if (answerCount > 0 || isLoaded()) {
                assertThat(queryCurrentRows("SELECT count(*), sum(amount) FROM item"))
                        .containsExactly(ROW_COUNT + "|" + ROW_COUNT * AMOUNT);
                if (++answerCount % 40 == 0) {
                    database.failSession();
                }
            }
        }
        assertEqualRows();
        assertThat(database.chunkCount.get() > 1).isEqualTo(failsSplits);
    }

    @Test
    void restartResumesFromTheSavedCheckpoint() throws Exception {
        createSource("");
        assertEqualRows();
        database.commitTransfer(random);
        database.rotateLog();
        database.commitTransfer(random);
        assertEqualRows();
        stopServer();
        database.deleteOldLogFiles();
        database.commitTransfer(random);
        startServer();
        assertEqualRows();
    }

    @Test
    void lostLogIsAnErrorUntilAReload() throws Exception {
        createSource("");
        assertEqualRows();
        stopServer();
        database.commitTransfer(random);
        database.rotateLog();
        database.deleteOldLogFiles();
        startServer();
        waitForRows("SELECT error FROM system.sources", "log file log was deleted");
        client.queryRows("ALTER SOURCE shard RELOAD");
        waitForRows(
                "SELECT state, watermark_micros > " + Clock.SYSTEM.getWallMicros() + " FROM system.sources",
                "active|t");
        assertEqualRows();
    }

    @Test
    void heartbeatOfAnIdleDatabaseEndsTheError() throws Exception {
        createSource("");
        assertEqualRows();
        while (!client.queryRows("SELECT state FROM system.sources").equals(List.of("error"))) {
            database.failSession();
        }
        waitForRows("SELECT state FROM system.sources", "active");
    }

    private void createSource(String clauses) throws IOException {
        server.getCatalogService().update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        MemoryConnector.DATABASES.put("memory://shard", database);
        client.queryRows("CREATE SOURCE shard FROM memory 'memory://shard'" + clauses);
    }

    private boolean isLoaded() throws IOException {
        return client.queryRows("SELECT state FROM system.tables WHERE live_row_count > 0")
                .equals(List.of("ready"));
    }

    private List<String> queryCurrentRows(String sql) throws IOException {
        client.queryRows("SET max_staleness = off; SET min_snapshot_timestamp = '"
                + Instant.now().plusMillis(1) + "'");
        return client.queryRows(sql);
    }

    private void assertEqualRows() throws Exception {
        while (!isLoaded()) {
            Thread.sleep(10);
        }
        assertThat(queryCurrentRows("SELECT * FROM item ORDER BY id"))
                .isEqualTo(database.takeSnapshot().amountsById().entrySet().stream()
                        .map(row -> row.getKey() + "|" + row.getValue())
                        .toList());
        assertThat(client.queryRows("SELECT anomaly_count FROM system.sources")).containsExactly("0");
    }
}
