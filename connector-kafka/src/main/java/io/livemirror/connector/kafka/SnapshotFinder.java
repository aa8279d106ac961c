package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;

/** Finds Debezium's snapshots of all tables. Such a snapshot starts a run of its task, so it precedes that run's first transaction. */
final class SnapshotFinder {
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(100);

    private final KafkaCluster cluster;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final PartitionQueues queues;
    private final SessionScope scope;

    /** By the start of a run, the time of its first record in the transaction topic. */
    private final Map<Long, Long> firstTransactionMillis = new HashMap<>();

    /** By name, the tables of the snapshot that {@link #findLastSnapshot} has returned. */
    private final Map<String, RecordShape> shapesByName = new TreeMap<>();

    private long lastRunMillis;
    private boolean hasLastRow;

    /** The last run that had no such record, and when. */
    private long checkedRunMillis;

    private long checkedMillis;

    SnapshotFinder(
            KafkaCluster cluster, KafkaConsumer<byte[], byte[]> consumer, PartitionQueues queues, SessionScope scope) {
        this.cluster = cluster;
        this.consumer = consumer;
        this.queues = queues;
        this.scope = scope;
    }

    /** Returns false for a row of an incremental or a blocking snapshot, which a signal has requested. */
    boolean isInFullSnapshot(TopicRecord row) {
        if (row.payload().path("source").path("snapshot").asText().equals("incremental")) {
            return false;
        }
        long runStartMillis = row.getRunStartMillis();
        long rowMillis = row.payload().path("ts_ms").asLong();
        if (!firstTransactionMillis.containsKey(runStartMillis)
                && (runStartMillis != checkedRunMillis || rowMillis >= checkedMillis)) {
            checkedRunMillis = runStartMillis;
            checkedMillis = Math.max(System.currentTimeMillis(), rowMillis + 1);
            TopicPartition partition = cluster.getTransactionPartition();
            OffsetAndTimestamp first =
                    consumer.offsetsForTimes(Map.of(partition, runStartMillis)).get(partition);
            if (first != null) {
                firstTransactionMillis.put(runStartMillis, first.timestamp());
            }
        }
        return rowMillis <= firstTransactionMillis.getOrDefault(runStartMillis, Long.MAX_VALUE);
    }

    /**
     * Discards the queues' records up to the topics' present ends. Returns the start of the last run with a snapshot among them, or 0.
     * {@code problemListener} learns of unreadable records, which a later snapshot makes irrelevant.
     */
    long findLastSnapshot(Consumer<String> problemListener) {
        BooleanSupplier isAtEnd = queues.createEndTest(_ -> false);
        do {
            scope.requireActive();
            queues.fetchRecords(FETCH_TIMEOUT);
            while (!queues.getTransactionQueue().isEmpty()) {
                queues.getTransactionQueue().removeRecord();
            }
            for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
                for (; !queue.isEmpty(); queue.removeRecord()) {
                    try {
                        TopicRecord head = queue.peekRecord();
                        if (head == null) {
                            break;
                        }
                        if (head.isSnapshotRow()
                                && head.getRunStartMillis() >= lastRunMillis
                                && isInFullSnapshot(head)) {
                            addRow(head);
                        }
                    } catch (LivemirrorException exception) {
                        problemListener.accept(exception.getMessage());
                    }
                }
            }
        } while (!isAtEnd.getAsBoolean());
        return lastRunMillis;
    }

    /** Like {@link #findLastSnapshot}, but it waits until Debezium has sent that snapshot, so that all its tables are known. */
    long awaitLastSnapshot(Consumer<String> problemListener) {
        boolean isSent = false;
        while (findLastSnapshot(problemListener) != 0 && !isSent) {
            TopicPartition partition = cluster.getTransactionPartition();
            isSent = hasLastRow
                    || consumer.offsetsForTimes(Map.of(partition, lastRunMillis))
                                    .get(partition)
                            != null;
        }
        return lastRunMillis;
    }

    List<RecordShape> listSnapshotShapes() {
        return List.copyOf(shapesByName.values());
    }

    private void addRow(TopicRecord row) {
        if (row.getRunStartMillis() > lastRunMillis) {
            lastRunMillis = row.getRunStartMillis();
            shapesByName.clear();
            hasLastRow = false;
        }
        shapesByName.putIfAbsent(row.getShape().formatName(), row.getShape());
        hasLastRow |= row.payload().path("source").path("snapshot").asText().equals("last");
    }
}
