package io.livemirror.connector.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.Session;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DDL after Trino has planned a query, and before its splits run. */
class DefinitionChangeTest {
    private static TestMirror mirror;
    private static long watermarkMicros = 1_700_000_000_000_000L;

    @BeforeAll
    static void loadTable(@TempDir Path directory) throws Exception {
        mirror = new TestMirror("altered", directory, 1);
        mirror.executeNative("""
                CREATE TABLE item (id int PRIMARY KEY, price int, cost int); CREATE SOURCE east;
                CREATE VIEW amounts AS SELECT id AS amount FROM item""");
        ingestLog("""
                {"op":"begin","sequence":1,"commit_timestamp":%d}
                {"op":"insert","table":"item","row":{"id":1,"price":100,"cost":60}}
                {"op":"commit"}
                """.formatted(watermarkMicros) + formatHeartbeat());
        mirror.waitUntilTrue("SELECT count(*) = 1 FROM item");
    }

    @AfterAll
    static void stopCluster() {
        mirror.close();
    }

    @Test
    void replacedColumnFailsTheQuery() {
        assertThatThrownBy(() -> queryAcrossDdl(
                        "SELECT price FROM item", "ALTER TABLE item DROP price; ALTER TABLE item RENAME cost TO price"))
                .hasMessageContaining("column \"price\" has been replaced");
    }

    @Test
    void replacedViewFailsTheQuery() {
        assertThatThrownBy(() -> queryAcrossDdl(
                        "SELECT amount FROM amounts",
                        "CREATE OR REPLACE VIEW amounts AS SELECT -id AS amount FROM item"))
                .hasMessageContaining("relation \"amounts\" has been replaced");
    }

    @Test
    void addedColumnDoesNotAffectTheQuery() throws Exception {
        assertThat(queryAcrossDdl("SELECT id FROM item", "ALTER TABLE item ADD note text"))
                .containsExactly("1");
    }

    /** The coordinator's transaction waits for a heartbeat, which follows the DDL. */
    private static List<String> queryAcrossDdl(String query, String ddl) throws Exception {
        watermarkMicros += 1_000_000;
        Session session = TestTrino.setProperty(
                mirror.session,
                "min_snapshot_timestamp",
                Instant.EPOCH.plus(watermarkMicros, ChronoUnit.MICROS).toString());
        FutureTask<List<String>> rows = new FutureTask<>(() -> TestTrino.queryRows(session, query));
        Thread.ofPlatform().daemon().start(rows);
        mirror.waitUntilTrue(
                "SELECT count(*) > 0 FROM system.queries WHERE query = 'SELECT snapshot_timestamp()::text' AND elapsed_ms > 1000");
        mirror.executeNative(ddl);
        ingestLog(formatHeartbeat());
        return rows.get(TestMirror.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    private static String formatHeartbeat() {
        return "{\"op\":\"heartbeat\",\"timestamp\":%d}\n".formatted(watermarkMicros);
    }

    private static void ingestLog(String log) throws Exception {
        TestMirror.runCommand(
                log,
                "ingest",
                "--source",
                "east",
                "--servers",
                mirror.endpoints.ingestAddresses().getFirst());
    }
}
