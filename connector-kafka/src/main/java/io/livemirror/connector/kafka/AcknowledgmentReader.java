package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;

/**
 * MySQL sends a semi-synchronous commit to Debezium before its own sessions see it, and a failover can lose it. On such a server, the
 * heartbeat has {@code gtid_executed}, and this reads ahead to one that includes the next transaction.
 */
final class AcknowledgmentReader implements AutoCloseable {
    /** The column of the manual's heartbeat. It is empty unless commits are semi-synchronous. */
    private static final String COLUMN_NAME = "livemirror_gtids";

    private static final String STALL_MESSAGE =
            "no heartbeat shows that a replica has acknowledged MySQL's next transaction; check the heartbeat and the semi-synchronous replicas, or if a failover has lost that transaction, "
                    + Remedies.NEW_SNAPSHOT;

    /** The topic and the time of the last applied heartbeat's record. */
    record Start(String topic, long millis) {}

    private record Reader(KafkaConsumer<byte[], byte[]> consumer, PartitionQueues queues) {}

    private final KafkaCluster cluster;
    private @Nullable Start start;
    private @Nullable Reader reader;

    /** Null once a heartbeat ahead has found that commits are not semi-synchronous. */
    private @Nullable GtidRanges executed = GtidRanges.parse("");

    AcknowledgmentReader(KafkaCluster cluster, @Nullable Start start) {
        this.cluster = cluster;
        this.start = start;
    }

    /** Returns null unless commits are semi-synchronous. */
    @Nullable
    Start findStart() {
        return start;
    }

    /** Receives each applied row. Returns whether it shows that commits have become semi-synchronous, or the reverse. */
    boolean addRow(TopicRecord row) {
        JsonNode gtids = row.payload().path("after").path(COLUMN_NAME);
        if (gtids.isMissingNode()) {
            return false;
        }
        boolean wasSemiSynchronous = start != null;
        start = gtids.asText("").isEmpty()
                ? null
                : new Start(row.raw().topic(), row.raw().timestamp());
        if (wasSemiSynchronous && start == null) {
            close();
        }
        return wasSemiSynchronous != (start != null);
    }

    void waitForAcknowledgment(CommitId commit, Predicate<CommitId> isApplied, TransactionMerger merger)
            throws IOException {
        while (start != null && executed != null && !executed.containsGtid(commit.logName(), commit.position())) {
            PartitionQueues queues = getQueues(start);
            TopicRecord heartbeat = queues.pollRecord();
            if (heartbeat == null) {
                merger.fetchRecords(queues, () -> STALL_MESSAGE);
            } else if (!heartbeat.isSnapshotRow()
                    && heartbeat.payload().hasNonNull("after")
                    && !isApplied.test(heartbeat.parseCommitId())) {
                String gtids =
                        heartbeat.payload().path("after").path(COLUMN_NAME).asText("");
                executed = gtids.isEmpty() ? null : GtidRanges.parse(gtids);
            }
        }
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.consumer.close();
        }
        reader = null;
        executed = GtidRanges.parse("");
    }

    private PartitionQueues getQueues(Start first) {
        if (reader == null) {
            KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer();
            reader = new Reader(consumer, new PartitionQueues(cluster, consumer, first.topic::equals));
            reader.queues.seekToTime(first.millis);
        }
        return reader.queues;
    }
}
