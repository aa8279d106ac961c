package io.livemirror.connector.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A bounded queue of fetched records for each partition of a source. One thread uses it. */
final class PartitionQueues {
    private static final int MAX_QUEUE_BYTES = 2 << 20;

    /** Above this, only the empty queues are filled. */
    private static final int MAX_TOTAL_BYTES = 16 << 20;

    /** The unconsumed records of one partition. */
    final class PartitionQueue {
        private final Queue<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
        private final RecordParser parser = new RecordParser(cluster);
        private @Nullable TopicRecord head;
        private @Nullable CommitId headCommit;
        private long byteCount;

        @Nullable
        TopicRecord peekRecord() {
            while (head == null && !records.isEmpty()) {
                head = parser.parseRecord(records.element());
                if (head == null) {
                    removeRecord();
                }
            }
            return head;
        }

        /** Returns the transaction of the record that {@link #peekRecord} has returned. */
        CommitId getHeadCommit() {
            if (headCommit == null) {
                headCommit = Objects.requireNonNull(head).parseCommitId();
            }
            return headCommit;
        }

        boolean isEmpty() {
            return records.isEmpty();
        }

        void removeRecord() {
            ConsumerRecord<byte[], byte[]> removed = records.remove();
            head = null;
            headCommit = null;
            byteCount -= measureRecord(removed);
        }
    }

    private final KafkaCluster cluster;
    private final Consumer<byte[], byte[]> consumer;
    private final Predicate<String> topicFilter;
    private final Map<TopicPartition, PartitionQueue> queues = new HashMap<>();
    private final List<PartitionQueue> filledTableQueues = new ArrayList<>();

    PartitionQueues(KafkaCluster cluster, Consumer<byte[], byte[]> consumer, Predicate<String> topicFilter) {
        this.topicFilter = topicFilter;
        this.cluster = cluster;
        this.consumer = consumer;
    }

    /** Empties the queues. A partition that {@code offsetsByName} lacks starts at 0, which fails if that offset was deleted. */
    void seekTo(Map<String, Long> offsetsByName) {
        queues.clear();
        filledTableQueues.clear();
        addNewPartitions(offsetsByName);
    }

    void seekToTime(long millis) {
        seekTo(
                KafkaCluster.findOffsets(consumer, cluster.listPartitions(consumer, topicFilter), millis)
                        .entrySet()
                        .stream()
                        .collect(Collectors.toMap(entry -> entry.getKey().toString(), Map.Entry::getValue)));
    }

    void discoverPartitions() {
        addNewPartitions(Map.of());
    }

    boolean isUnassigned() {
        return queues.isEmpty();
    }

    PartitionQueue getTransactionQueue() {
        return Objects.requireNonNull(queues.get(cluster.getTransactionPartition()));
    }

    /** Returns the queues, other than the transaction topic's, that had records after the last fetch. */
    List<PartitionQueue> getTableQueues() {
        return filledTableQueues;
    }

    /** Removes and returns the first record of any of those queues, or returns null. */
    @Nullable
    TopicRecord pollRecord() {
        for (PartitionQueue queue : filledTableQueues) {
            TopicRecord head = queue.peekRecord();
            if (head != null) {
                queue.removeRecord();
                return head;
            }
        }
        return null;
    }

    /** Returns the offset of each partition's first unconsumed record. */
    Map<String, Long> getOffsets() {
        return queues.entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().toString(), entry -> getOffset(entry.getKey())));
    }

    /** Returns the number of unconsumed offsets in the tables' partitions. */
    long countRemainingChanges() {
        return consumer.endOffsets(queues.keySet()).entrySet().stream()
                .filter(end -> !end.getKey().equals(cluster.getTransactionPartition()))
                .mapToLong(end -> end.getValue() - getOffset(end.getKey()))
                .sum();
    }

    long fetchTransactionEndOffset() {
        TopicPartition partition = cluster.getTransactionPartition();
        return Objects.requireNonNull(consumer.endOffsets(Set.of(partition)).get(partition));
    }

    /** Returns whether a table's partition has a record from {@code millis} on. */
    boolean hasChangeFrom(long millis) {
        return consumer
                .offsetsForTimes(queues.keySet().stream()
                        .filter(partition -> !partition.equals(cluster.getTransactionPartition()))
                        .collect(Collectors.toMap(partition -> partition, _ -> millis)))
                .values()
                .stream()
                .anyMatch(Objects::nonNull);
    }

    /** Returns a test of whether each partition has been fetched up to its present end, or has a queued record that {@code isLater} accepts. */
    BooleanSupplier createEndTest(Predicate<TopicRecord> isLater) {
        discoverPartitions();
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(queues.keySet());
        return () -> endOffsets.entrySet().stream().allMatch(end -> {
            TopicRecord head = Objects.requireNonNull(queues.get(end.getKey())).peekRecord();
            return head == null ? consumer.position(end.getKey()) >= end.getValue() : isLater.test(head);
        });
    }

    void fetchRecords(Duration timeout) {
        if (isUnassigned()) {
            LockSupport.parkNanos(timeout.toNanos());
            return;
        }
        long totalBytes =
                queues.values().stream().mapToLong(queue -> queue.byteCount).sum();
        Map<Boolean, List<TopicPartition>> partitionsByFullness = queues.entrySet().stream()
                .collect(Collectors.partitioningBy(
                        entry -> entry.getValue().byteCount > (totalBytes > MAX_TOTAL_BYTES ? 0 : MAX_QUEUE_BYTES),
                        Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
        consumer.pause(partitionsByFullness.get(true));
        consumer.resume(partitionsByFullness.get(false));
        ConsumerRecords<byte[], byte[]> fetched = consumer.poll(timeout);
        filledTableQueues.clear();
        PartitionQueue transactionQueue = queues.get(cluster.getTransactionPartition());
        queues.forEach((partition, queue) -> {
            for (ConsumerRecord<byte[], byte[]> raw : fetched.records(partition)) {
                queue.records.add(raw);
                queue.byteCount += measureRecord(raw);
            }
            if (!queue.isEmpty() && !queue.equals(transactionQueue)) {
                filledTableQueues.add(queue);
            }
        });
    }

    private void addNewPartitions(Map<String, Long> offsetsByName) {
        Set<TopicPartition> added = new HashSet<>(cluster.listPartitions(consumer, topicFilter));
        added.removeAll(queues.keySet());
        added.forEach(partition -> queues.put(partition, new PartitionQueue()));
        consumer.assign(queues.keySet());
        for (TopicPartition partition : added) {
            consumer.seek(partition, offsetsByName.getOrDefault(partition.toString(), 0L));
        }
    }

    /** The consumer's position is past the commit markers of exactly-once delivery, which retention can delete. */
    private long getOffset(TopicPartition partition) {
        ConsumerRecord<byte[], byte[]> next =
                Objects.requireNonNull(queues.get(partition)).records.peek();
        return next == null ? consumer.position(partition) : next.offset();
    }

    private static int measureRecord(ConsumerRecord<byte[], byte[]> raw) {
        return Math.max(raw.serializedKeySize(), 1) + Math.max(raw.serializedValueSize(), 0);
    }
}
