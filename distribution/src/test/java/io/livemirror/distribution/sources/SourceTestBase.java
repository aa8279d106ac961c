package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;

/** Gives a test class a cluster, and each test an empty mirror. The sources have this machine's clock. */
abstract class SourceTestBase {
    static TestCluster cluster;
    private static int shardCount;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster();
    }

    @AfterAll
    static void stopCluster() {
        CloseHelper.close(cluster);
    }

    @AfterEach
    void emptyMirror() throws Exception {
        List<String> anomalies =
                cluster.queryRows("SELECT name, anomaly_count FROM system.sources WHERE anomaly_count > 0");
        for (String name : cluster.queryRows("SELECT name FROM system.sources")) {
            cluster.execute("DROP SOURCE " + name);
        }
        for (String name :
                cluster.queryRows("SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = 'public'")) {
            cluster.execute("DROP TABLE " + name + " CASCADE");
        }
        assertThat(anomalies).as("sources with anomalies").isEmpty();
    }

    static String createShardName() {
        return "shard_" + ++shardCount;
    }

    /** Reads the mirror at a snapshot that has everything committed so far. */
    static List<String> queryMirror(String sql) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(
                    connection,
                    "SET TimeZone = 'UTC'; SET statement_timeout = '1min'; SET min_snapshot_timestamp = '%s'"
                            .formatted(Instant.now()));
            // A query is planned before it waits, so the wait comes first.
            Sql.execute(connection, "SELECT snapshot_timestamp()");
            return Sql.queryRows(connection, sql);
        } catch (SQLException exception) {
            throw new SQLException(
                    exception.getMessage() + cluster.queryRows("SELECT name, load_progress, error FROM system.sources"),
                    exception.getSQLState(),
                    exception);
        }
    }

    /** Returns the first answer. Until then the query may fail as incomplete, or because its new table is unknown. */
    static List<String> queryAfterLoad(String sql) throws Exception {
        Instant deadline = Instant.now().plusSeconds(120);
        while (true) {
            try {
                return queryMirror(sql);
            } catch (SQLException exception) {
                if (!Set.of("55000", "42P01").contains(exception.getSQLState())
                        || Instant.now().isAfter(deadline)) {
                    throw exception;
                }
                Thread.sleep(20);
            }
        }
    }

    static void assertEqualAfterLoad(SourceShard shard, String sql) throws Exception {
        assertThat(queryAfterLoad(sql)).as(sql).containsExactlyInAnyOrderElementsOf(shard.queryRows(sql));
    }

    static String queryStatus(SourceShard shard, String columns) throws Exception {
        return cluster.queryRows("SELECT %s FROM system.sources WHERE name = '%s'".formatted(columns, shard.name()))
                .getFirst();
    }

    static void waitForError(SourceShard shard, String expectedError) {
        waitUntil(() -> assertThat(queryStatus(shard, "error")).contains(expectedError));
    }

    /** Returns the number of changes that the mirror has replayed, which a reload raises by the table's size. */
    static long countChanges(SourceShard shard) throws Exception {
        return Long.parseLong(queryStatus(shard, "change_count"));
    }

    static CommandResult compareSource(SourceShard shard) throws IOException {
        return Commands.runLivemirror(
                "source",
                "compare",
                shard.formatUrl(),
                "--publication",
                "mirror",
                "--source",
                shard.name(),
                "--port",
                Integer.toString(cluster.getNode(1).sqlPort()));
    }
}
