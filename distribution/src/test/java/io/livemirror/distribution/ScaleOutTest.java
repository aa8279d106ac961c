package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every source inserts one row at each timestamp, so a snapshot has the same count from each. */
class ScaleOutTest {
    private static final int SOURCE_COUNT = 6;

    private volatile boolean isStopping;

    @Test
    void replicasMoveToAddedNodesAndOffADrainedOneUnderLoad() throws Exception {
        try (TestCluster cluster = new TestCluster(2, "1g");
                var executor = Executors.newSingleThreadExecutor()) {
            cluster.execute("CREATE TABLE entry (id bigint PRIMARY KEY)");
            for (int index = 0; index < SOURCE_COUNT; index++) {
                cluster.execute("CREATE SOURCE shard_" + index);
            }
            Future<Long> load = executor.submit(() -> writeAndCheck(cluster));
            try {
                cluster.growTo(4);
                waitUntil(() -> assertThat(cluster.queryRows("SELECT serving_source_count FROM system.nodes"))
                        .containsExactly("3", "3", "3", "3"));
                String server = "127.0.0.1:" + cluster.getNode(2).httpPort();
                assertThat(Commands.runLivemirror("admin", "drain", "--server", server, "1")
                                .requireSuccess())
                        .endsWith("holds 0 replicas\n");
                assertThat(Commands.runLivemirror("admin", "drain", "--server", server, "2")
                                .requireFailure())
                        .contains("add a node first");
                cluster.getProcesses().killNode(1);
                cluster.getProcesses().killNode(3);
            } finally {
                isStopping = true;
            }
            long rowCount = SOURCE_COUNT * load.get();
            waitUntil(() ->
                    assertThat(cluster.queryRows("SELECT count(*) FROM entry")).containsExactly("" + rowCount));
        }
    }

    /** Returns the last sequence, which is saved after the nodes have been killed. */
    private long writeAndCheck(TestCluster cluster) throws Exception {
        try (IngestClient client = cluster.createIngestClient();
                Connection connection = cluster.connect(2)) {
            List<SourceWriter> writers = IntStream.range(0, SOURCE_COUNT)
                    .mapToObj(index -> client.openSource("shard_" + index))
                    .toList();
            ChangeRow row = new ChangeRow(client.getTable("entry"));
            long startMicros = Clock.SYSTEM.getWallMicros();
            for (long sequence = 1; ; sequence++) {
                boolean isLast = isStopping;
                row.setLong(0, sequence);
                for (SourceWriter writer : writers) {
                    writer.beginTransaction(sequence, startMicros + sequence * 1000);
                    writer.insert(row);
                    writer.commit();
                    writer.heartbeat(startMicros + sequence * 1000);
                }
                writers.forEach(writer ->
                        assertThat(writer.awaitSaved(Duration.ofMinutes(2))).isTrue());
                String[] counts = Sql.queryRows(
                                connection, "SELECT count(*), max(id) * %d FROM entry".formatted(SOURCE_COUNT))
                        .getFirst()
                        .split("\\|", -1);
                assertThat(counts[0]).isEqualTo(counts[1]);
                if (isLast) {
                    return sequence;
                }
                Thread.sleep(5);
            }
        }
    }
}
