package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Transaction n inserts entry n and deletes entry n - 1000, so the table identifies the exact prefix that it holds. */
class DurabilityTest {
    private static final long START_MICROS = 1_600_000_000_000_000L;
    private static final int RETAINED_COUNT = 1000;
    private static final String SUMMARY = "SELECT count(*), max(id) - min(id) + 1, max(id) FROM entry";

    @Test
    void savedTransactionsSurviveKillingAllNodesAndRedeliveryChangesNothing() throws Exception {
        try (TestCluster cluster = new TestCluster()) {
            cluster.execute("CREATE TABLE entry (id bigint PRIMARY KEY); CREATE SOURCE shard");
            long savedSequence;
            long watermark;
            try (IngestClient client = cluster.createIngestClient();
                    SourceWriter writer = client.openSource("shard")) {
                var _ = CompletableFuture.runAsync(() -> sendTransactions(client, writer, 1, Long.MAX_VALUE));
                waitUntil(() -> assertThat(writer.getSavedSequence()).isGreaterThan(300_000));
                cluster.getProcesses().kill();
                savedSequence = writer.getSavedSequence();
                watermark = writer.getWatermark();
            }
            cluster.startStoppedNodes();

            long visibleSequence = Long.parseLong(
                    cluster.queryRows("SELECT max(id) FROM entry").getFirst());
            assertThat(START_MICROS + visibleSequence).isGreaterThanOrEqualTo(watermark);
            try (IngestClient client = cluster.createIngestClient();
                    SourceWriter writer = client.openSource("shard")) {
                long recoveredSequence = writer.getSavedSequence();
                assertThat(recoveredSequence).isGreaterThanOrEqualTo(savedSequence);
                sendTransactions(client, writer, recoveredSequence / 2, recoveredSequence);
                writer.heartbeat(START_MICROS + recoveredSequence);
                assertThat(writer.awaitSaved(Duration.ofMinutes(2))).isTrue();
                waitUntil(
                        () -> assertThat(cluster.queryRows(SUMMARY)).containsExactly("1000|1000|" + recoveredSequence));
                assertThat(cluster.queryRows("SELECT saved_sequence, anomaly_count FROM system.sources"))
                        .containsExactly(recoveredSequence + "|0");
            }
        }
    }

    private static void sendTransactions(
            IngestClient client, SourceWriter writer, long firstSequence, long lastSequence) {
        ChangeRow row = new ChangeRow(client.getTable("entry"));
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            writer.beginTransaction(sequence, START_MICROS + sequence);
            row.setLong(0, sequence);
            writer.insert(row);
            if (sequence > RETAINED_COUNT) {
                row.setLong(0, sequence - RETAINED_COUNT);
                writer.delete(row);
            }
            writer.commit();
            if (sequence % 500 == 0) {
                writer.heartbeat(START_MICROS + sequence);
            }
        }
    }
}
