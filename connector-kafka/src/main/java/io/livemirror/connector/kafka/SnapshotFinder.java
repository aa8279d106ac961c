package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest snapshot that can be loaded. The notifications prove it complete, but do not tell it from a blocking snapshot. Only
 * the one that starts a run is followed by the first heartbeat of a connection to PostgreSQL, or has MySQL's server settings.
 */
final class SnapshotFinder implements AutoCloseable {
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(20);
    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final KafkaCluster cluster;
    private final SessionScope scope;
    private final long afterMillis;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final PartitionQueues queues;
    private final NotificationLog notifications;

    /** The starts of the snapshots that a signal has requested, or whose first records are deleted. */
    private final Set<Long> ignoredStartTimes = new HashSet<>();

    private boolean isPositioned;
    private long polledNanos = System.nanoTime();
    private boolean isAwaitingRecords;
    private long rejectedStartMillis;
    private @Nullable String problem;
    private @Nullable String notificationProblem;

    /** It considers the snapshots that started after {@code afterMillis}. */
    SnapshotFinder(KafkaCluster cluster, SessionScope scope, long afterMillis) {
        this.cluster = cluster;
        this.scope = scope;
        this.afterMillis = afterMillis;
        consumer = cluster.openConsumer();
        queues = new PartitionQueues(cluster, consumer, cluster.getNotificationTopic()::equals);
        notifications = new NotificationLog(cluster.getPrefix());
    }

    /** Reads the notifications up to the present. Returns null if they have no snapshot to load. */
    @Nullable
    Snapshot findSnapshot() {
        readNotifications(true);
        return selectSnapshot();
    }

    /** Like {@link #findSnapshot}, but it is cheap, and finds a snapshot only after some calls. */
    @Nullable
    Snapshot pollSnapshot() {
        if (System.nanoTime() - polledNanos < POLL_NANOS) {
            return null;
        }
        readNotifications(false);
        return selectSnapshot();
    }

    /** Returns the time of the topic's latest notification, or 0. */
    long readLatestMillis() {
        readNotifications(true);
        return notifications.getLatestMillis();
    }

    /** See {@link NotificationLog#getEarlierRunMillis}. */
    long readEarlierRunMillis() {
        readNotifications(true);
        return notifications.getEarlierRunMillis();
    }

    long fetchTransactionEndOffset() {
        return queues.fetchTransactionEndOffset();
    }

    boolean isSnapshotRunning() {
        return notifications.isSnapshotRunning();
    }

    /** Returns whether the latest snapshot has completed, but lacks a record that shows its kind. */
    boolean isAwaitingRecords() {
        return isAwaitingRecords;
    }

    /** Returns why the latest snapshot cannot be loaded, with a remedy, or null. */
    @Nullable
    String findProblem() {
        return notificationProblem == null ? problem : notificationProblem;
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void readNotifications(boolean readsToEnd) {
        if (!isPositioned) {
            queues.seekToTime(afterMillis);
            isPositioned = true;
        }
        if (queues.isUnassigned()) {
            queues.discoverPartitions();
        }
        BooleanSupplier isAtEnd = readsToEnd ? queues.createEndTest(_ -> false) : () -> true;
        do {
            scope.requireActive();
            queues.fetchRecords(readsToEnd ? FETCH_TIMEOUT : Duration.ZERO);
            for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
                while (!queue.isEmpty()) {
                    readNotification(queue);
                }
            }
        } while (!isAtEnd.getAsBoolean());
        polledNanos = System.nanoTime();
    }

    /** A later snapshot makes an unreadable notification irrelevant. */
    private void readNotification(PartitionQueues.PartitionQueue queue) {
        try {
            TopicRecord head = queue.peekRecord();
            if (head == null) {
                return;
            }
            notifications.addNotification(head.payload());
            notificationProblem = null;
        } catch (LivemirrorException exception) {
            notificationProblem = exception.getMessage();
        }
        queue.removeRecord();
    }

    private @Nullable Snapshot selectSnapshot() {
        isAwaitingRecords = false;
        for (SnapshotScan scan : notifications.listScans(afterMillis)) {
            if (scan.startMillis() == rejectedStartMillis) {
                return null;
            }
            if (ignoredStartTimes.contains(scan.startMillis())) {
                continue;
            }
            try {
                Snapshot snapshot = inspectScan(scan);
                if (snapshot != null || isAwaitingRecords) {
                    return snapshot;
                }
                ignoredStartTimes.add(scan.startMillis());
            } catch (LivemirrorException exception) {
                rejectedStartMillis = scan.startMillis();
                problem = exception.getMessage();
                return null;
            }
        }
        return null;
    }

    /** Returns null if {@code scan} does not start a run, or if {@link #isAwaitingRecords}. */
    private @Nullable Snapshot inspectScan(SnapshotScan scan) {
        List<TopicRecord> records = readFirstRecords(scan);
        List<TopicRecord> rows =
                records.stream().filter(TopicRecord::isSnapshotRow).toList();
        List<TopicRecord> statements =
                records.stream().filter(TopicRecord::isSchemaChange).toList();
        List<RecordShape> shapes = rows.stream().map(TopicRecord::getShape).toList();
        Heartbeat heartbeat = records.stream()
                .filter(TopicRecord::isMessage)
                .findFirst()
                .map(message -> Heartbeat.parseMessage(message, cluster.getPrefix()))
                .orElse(null);
        StreamTracker.State history = null;
        if (heartbeat != null) {
            if (heartbeat.start() == null || heartbeat.start().isStreaming()) {
                return null;
            }
            if (!rows.isEmpty() || scan.rowCountsById().values().stream().allMatch(count -> count == 0)) {
                history = PostgresTracker.createPosition(scan, rows, heartbeat);
            }
        } else if (!statements.isEmpty()) {
            if (!statements.getFirst().payload().path("ddl").asText().startsWith("SET character_set_server")) {
                return null;
            }
            history = MysqlTracker.createPosition(scan, statements);
        }
        isAwaitingRecords = history == null;
        return history == null ? null : new Snapshot(scan, shapes, history);
    }

    /** Returns the first row of {@code scan} in each partition, its definitions, and the first {@link Heartbeat} after it. */
    private List<TopicRecord> readFirstRecords(SnapshotScan scan) {
        List<TopicRecord> records = new ArrayList<>();
        try (KafkaConsumer<byte[], byte[]> reader = cluster.openConsumer()) {
            PartitionQueues partitions = new PartitionQueues(cluster, reader, cluster::isChangeTopic);
            partitions.seekToTime(scan.startMillis());
            Set<TopicRecord> lastRecords = new HashSet<>();
            BooleanSupplier isComplete = partitions.createEndTest(lastRecords::contains);
            while (!isComplete.getAsBoolean()) {
                scope.requireActive();
                partitions.fetchRecords(FETCH_TIMEOUT);
                for (PartitionQueues.PartitionQueue queue : partitions.getTableQueues()) {
                    for (TopicRecord head = queue.peekRecord();
                            head != null && !lastRecords.contains(head);
                            head = queue.peekRecord()) {
                        boolean isLater = head.payload().path("ts_ms").asLong() >= scan.endMillis();
                        boolean isSelected = head.isMessage()
                                ? isLater && Heartbeat.parseMessage(head, cluster.getPrefix()) != null
                                : scan.containsRecord(head);
                        if (isSelected) {
                            records.add(head);
                        }
                        if (isSelected ? !head.isSchemaChange() : isLater && !head.isMessage()) {
                            lastRecords.add(head);
                        } else {
                            queue.removeRecord();
                        }
                    }
                }
            }
        }
        return records;
    }
}
