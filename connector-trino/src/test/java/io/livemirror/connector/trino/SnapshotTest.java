package io.livemirror.connector.trino;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Queries through Trino while the generator changes every table. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SnapshotTest {
    /** The first value is 0 only if both tables of all sources are read at one snapshot. */
    private static final String RECONCILIATION = """
            SELECT count_if(recorded_count <> coalesce(parcel_count, 0)), count_if(parcel_count > 0) > 0
            FROM (SELECT hub_id, sum(parcel_count) AS recorded_count FROM hub_load GROUP BY hub_id)
            LEFT JOIN (SELECT hub_id, count(*) AS parcel_count FROM parcel WHERE status = 'at_hub' GROUP BY hub_id) USING (hub_id)""";

    private static final String SNAPSHOTS =
            "SELECT _snapshot_timestamp FROM hub_load UNION SELECT _snapshot_timestamp FROM parcel";

    private static TestMirror mirror;
    private static Process generator;

    @BeforeAll
    static void startChanges(@TempDir Path directory) throws Exception {
        mirror = new TestMirror("live", directory, 3);
        mirror.executeNative(TestMirror.runCommand("", "generate", "--schema", "--sources", "4"));
        generator = TestMirror.prepareCommand(
                        "generate",
                        "--sources",
                        "4",
                        "--rows",
                        "40000",
                        "--rate",
                        "2000",
                        "--tick",
                        "20ms",
                        "--duration",
                        "300s",
                        "--servers",
                        String.join(",", mirror.endpoints.ingestAddresses()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        mirror.waitUntilTrue("SELECT count(*) > 0 AND snapshot_timestamp() > now() - interval '1s' FROM parcel");
    }

    @AfterAll
    static void stopCluster() {
        generator.destroyForcibly().onExit().join();
        mirror.close();
    }

    @Test
    void joinKeepsTheInvariantAndEachQueryHasOneNewSnapshot() throws InterruptedException {
        Set<String> timestamps = new HashSet<>();
        Set<String> checksums = new HashSet<>();
        for (int queryCount = 0; queryCount < 4; queryCount++) {
            assertThat(mirror.queryTrino(RECONCILIATION)).containsExactly("0|true");
            List<String> snapshots = mirror.queryTrino(SNAPSHOTS);
            assertThat(snapshots).hasSize(1);
            timestamps.addAll(snapshots);
            checksums.addAll(mirror.queryTrino("SELECT sum(hub_id * parcel_count) FROM hub_load"));
        }
        assertThat(timestamps).hasSizeGreaterThan(1);
        assertThat(checksums).hasSizeGreaterThan(1);
        mirror.waitUntilTrue("SELECT count(*) = 0 FROM system.pins");
    }

    @Test
    void scanThatStartsAfterTheHorizonHasPassedReadsTheSameSnapshot() throws SQLException {
        // A view is read on one connection, and the join waits for its keys before it scans parcel.
        mirror.executeNative(
                "CREATE VIEW slow_hub AS SELECT hub_id FROM hub_load WHERE (SELECT pg_sleep(3)::text) IS NOT NULL");
        assertThat(
                        mirror.queryTrino(
                                "SELECT DISTINCT p._snapshot_timestamp = h._snapshot_timestamp FROM parcel p JOIN slow_hub h ON p.hub_id = h.hub_id"))
                .containsExactly("true");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void queryReadsOtherReplicasWhileANodeIsDown() throws IOException {
        mirror.cluster.getLocalCluster().killNode(3);
        assertThat(mirror.queryTrino(RECONCILIATION)).containsExactly("0|true");
    }
}
