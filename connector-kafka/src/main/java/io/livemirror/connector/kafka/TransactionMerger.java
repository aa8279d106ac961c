package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.ProgressMeter;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the topics into whole transactions. The transaction topic has their order and sizes, and each change its number. A partition
 * keeps that order, so the next change is the first unapplied record of some partition. The caller holds the lock.
 */
final class TransactionMerger {
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(20);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(2);
    private static final long STALL_DISCOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long LOAD_STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** MySQL's snapshot has a time in whole seconds. The rest lets its last rows reach a slow partition. */
    private static final long SNAPSHOT_MARGIN_MICROS = TimeUnit.SECONDS.toMicros(2);

    private static final long NEXT_ROW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static final String IDLE_MESSAGE =
            "no transaction arrives; check that Debezium runs, with the heartbeat of docs/kafka.md";

    /** The tables must be loaded from the snapshot of the run that started at {@code runStartMillis}. */
    static final class SnapshotException extends CancellationException {
        final long runStartMillis;

        SnapshotException(long runStartMillis) {
            this.runStartMillis = runStartMillis;
        }
    }

    private final KafkaCluster cluster;
    private final SessionScope scope;
    private final FollowedTables tables;
    private final TopicTables topicTables;
    private final PartitionQueues queues;
    private final SnapshotFinder snapshots;
    private final KafkaCheckpoint start;
    private final AppliedTransactions applied;
    private final Map<String, Long> truncations;

    /** By topic, the latest transaction of which a change was applied or skipped. */
    private final Map<String, CommitId> lastCommits = new HashMap<>();

    /** By transaction id, the BEGIN records that no END has followed yet. */
    private final Map<String, List<TopicRecord>> openBegins = new HashMap<>();

    private final RestartAuditor auditor;

    private RestartAuditor.Numbering numbering = new RestartAuditor.Numbering(0, 0, 0);

    /** The latest run with a row of an applied transaction. It and all earlier runs resumed before the next one, so they wrote that whole. */
    private long resumedRunMillis;

    private long offset;
    private int fingerprint;
    private long firstOffset;
    private long consistentMicros;
    private long unsentMicros;
    private long heartbeatNanos = System.nanoTime();
    private long checkpointNanos = System.nanoTime();
    private long progressNanos = System.nanoTime();
    private long discoveryNanos = System.nanoTime();
    private long consumedCount;
    private long fetchedConsumedCount;
    private boolean isCheckpointDue;
    private boolean hasOpenChanges;
    private volatile @Nullable ProgressMeter loadMeter;

    TransactionMerger(
            KafkaCluster cluster,
            SessionScope scope,
            FollowedTables tables,
            TopicTables topicTables,
            PartitionQueues queues,
            SnapshotFinder snapshots,
            KafkaCheckpoint start) {
        this.cluster = cluster;
        this.scope = scope;
        this.tables = tables;
        this.topicTables = topicTables;
        this.queues = queues;
        this.snapshots = snapshots;
        this.start = start;
        auditor = new RestartAuditor(cluster, scope);
        applied = new AppliedTransactions(start.positions());
        truncations = new HashMap<>(start.truncations());
        offset = tables.log.getPosition().offset();
    }

    /** Returns the fingerprint of the last applied transaction. */
    int getFingerprint() {
        return fingerprint;
    }

    /** Any thread may call it. */
    @Nullable
    String findLoadProgress() {
        ProgressMeter meter = loadMeter;
        return meter == null
                ? null
                : "reading the records that the topics had at the start of the load" + meter.describeProgress();
    }

    /** Runs until the session ends or needs a snapshot. */
    void applyTransactions() throws IOException {
        long savedOffset = start.offsets().isEmpty() ? 0 : offset - 1;
        int savedFingerprint =
                MappingStore.getFingerprint(tables.log.getPosition().stateId());
        boolean isHistoryProven = savedOffset == 0;
        if (start.offsets().isEmpty()) {
            tables.setCheckpoint(start);
            topicTables.beginSnapshot();
            tables.commit(offset);
            queues.seekToTime(start.runStartMillis());
            loadMeter = new ProgressMeter(queues.countRemainingChanges());
            // After RELOAD, the watermark is later than the transactions that are applied again.
            consistentMicros = tables.getHeartbeatMicros() + 1;
        } else {
            queues.seekTo(start.offsets());
        }
        firstOffset = Objects.requireNonNull(
                queues.getOffsets().get(cluster.getTransactionPartition().toString()));
        for (boolean hasAllRows = !topicTables.isLoading(); ; hasAllRows = true) {
            TopicRecord end = readEnd();
            if (!hasAllRows) {
                readSnapshotRows();
            }
            CommitId commit = end.parseCommitId();
            List<TopicRecord> begins = Objects.requireNonNullElse(openBegins.remove(commit.id()), List.of());
            if (end.raw().offset() < savedOffset) {
                applied.addTransaction(commit, end.raw().offset());
                isHistoryProven = end.raw().offset() == savedOffset - 1 && commit.getFingerprint() == savedFingerprint;
            } else if (isHistoryProven) {
                applyTransaction(begins, end, commit);
            } else {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "offset %d of topic %s is not the transaction that the mirror has applied; run ALTER SOURCE ... RELOAD"
                                .formatted(savedOffset - 1, end.raw().topic()));
            }
            queues.getTransactionQueue().removeRecord();
            consumedCount++;
        }
    }

    private TopicRecord readEnd() throws IOException {
        while (true) {
            TopicRecord head = queues.getTransactionQueue().peekRecord();
            if (head == null) {
                findChange(null, 0);
                fetchRecords(() -> IDLE_MESSAGE);
            } else if (head.payload().path("status").asText().equals("END")) {
                return head;
            } else {
                openBegins
                        .computeIfAbsent(head.parseCommitId().id(), _ -> new ArrayList<>())
                        .add(head);
                queues.getTransactionQueue().removeRecord();
            }
        }
    }

    private void applyTransaction(List<TopicRecord> begins, TopicRecord end, CommitId commit) throws IOException {
        if (applied.isReset(commit)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "transaction %s has an old position and a new time, as after a restore of the database; %s"
                            .formatted(commit.id(), TopicTables.SNAPSHOT_REMEDY));
        }
        if (applied.containsTransaction(commit)) {
            return;
        }
        long micros = commit.millis() * 1000;
        CatalogReport previousReport = topicTables.getReport();
        checkUnendedTransactions(end);
        numbering = begins.size() > 1
                ? auditTransaction(begins, end, end.raw().timestamp(), null)
                : RestartAuditor.Numbering.readFromEnd(end);
        RunTracker runs = new RunTracker(begins.isEmpty() ? end : begins.getLast());
        boolean isOnlyHeartbeat = false;
        for (long order = 1; order <= numbering.changeCount(); order++) {
            TopicRecord change = readChange(commit, order);
            runs.addRecord(change);
            isOnlyHeartbeat = order == 1 && CatalogReport.isHeartbeat(change);
            if (order == 1) {
                micros = change.getSourceMicros();
                tables.advanceTo(offset, micros);
                hasOpenChanges = true;
            }
            topicTables.applyChange(change);
        }
        // Only a snapshot's run starts inside a transaction without its BEGIN, and the snapshot has that transaction.
        if (!begins.isEmpty() && !isOnlyHeartbeat) {
            runs.addRecord(end);
            checkRuns(begins, end, runs);
        }
        resumedRunMillis = Math.max(resumedRunMillis, runs.getLatestRunMillis());
        applied.addTransaction(commit, end.raw().offset());
        offset = end.raw().offset() + 2;
        fingerprint = commit.getFingerprint();
        unsentMicros = Math.max(unsentMicros, micros);
        hasOpenChanges = false;
        isCheckpointDue |= !Objects.equals(previousReport, topicTables.getReport());
        commitTransaction();
        if (topicTables.isLoading() && micros >= consistentMicros && topicTables.checkReport()) {
            readSnapshotRows();
            if (!topicTables.endSnapshot()) {
                throw new SnapshotException(start.runStartMillis());
            }
            loadMeter = null;
            isCheckpointDue = true;
            commitTransaction();
        }
    }

    /** A restart loses the END of a transaction if Debezium has stored the offset of a heartbeat just before it. */
    private void checkUnendedTransactions(TopicRecord end) throws IOException {
        // Repeated transactions without changes can precede the rest of an interrupted one.
        if (openBegins.isEmpty() || RestartAuditor.Numbering.readFromEnd(end).changeCount() == 0) {
            return;
        }
        for (List<TopicRecord> begins : openBegins.values()) {
            if (!applied.containsTransaction(begins.getFirst().parseCommitId())) {
                waitForMargin(end.raw().timestamp());
                auditor.requireEmpty(begins.getFirst(), end.raw().timestamp());
            }
        }
        openBegins.clear();
    }

    /** Fails if a restart can have made the applied changes differ from the transaction's. */
    private void checkRuns(List<TopicRecord> begins, TopicRecord end, RunTracker runs) throws IOException {
        long wholeMillis = Math.max(begins.getLast().raw().timestamp(), resumedRunMillis);
        RunTracker.Pause pause = runs.findLongestPause();
        boolean needsAudit = runs.getLatestRunMillis() > wholeMillis
                || (pause != null
                        && pause.startMillis() >= resumedRunMillis
                        && !hasLaterRowOfRun(wholeMillis, runs.getLatestMillis()));
        if (needsAudit
                && !auditTransaction(begins, end, runs.getLatestMillis(), pause).equals(numbering)) {
            throw RestartAuditor.createError(end);
        }
    }

    /** Returns whether one of the next rows shows that a run has lasted from {@code startMillis} to {@code endMillis}. */
    private boolean hasLaterRowOfRun(long startMillis, long endMillis) throws IOException {
        for (long startNanos = System.nanoTime();
                System.nanoTime() - startNanos < NEXT_ROW_TIMEOUT_NANOS;
                fetchRecords(() -> IDLE_MESSAGE)) {
            findChange(null, 0);
            if (queues.getTableQueues().stream()
                    .flatMap(queue -> Stream.ofNullable(queue.peekRecord()))
                    .anyMatch(head -> !head.isMessage()
                            && head.raw().timestamp() >= endMillis
                            && head.getRunStartMillis() <= startMillis)) {
                return true;
            }
        }
        return false;
    }

    private RestartAuditor.Numbering auditTransaction(
            List<TopicRecord> begins, TopicRecord end, long horizonMillis, RunTracker.@Nullable Pause pause)
            throws IOException {
        waitForMargin(horizonMillis);
        RestartAuditor.Numbering audited = auditor.auditTransaction(begins, end, horizonMillis, pause);
        progressNanos = System.nanoTime();
        return audited;
    }

    private void waitForMargin(long horizonMillis) throws IOException {
        while (!queues.hasChangeFrom(horizonMillis + RestartAuditor.MARGIN_MILLIS)) {
            fetchRecords(() -> IDLE_MESSAGE);
        }
    }

    private TopicRecord readChange(CommitId commit, long order) throws IOException {
        TopicRecord change = findChange(commit, order);
        while (change == null) {
            fetchRecords(
                    () -> "no topic has change %d of transaction %s; if Debezium runs and its topics can be read, %s"
                            .formatted(order, commit.id(), TopicTables.SNAPSHOT_REMEDY));
            change = findChange(commit, order);
        }
        return change;
    }

    /** Debezium sends a snapshot before any transaction, so it is complete once every partition has been read up to its present end. */
    private void readSnapshotRows() throws IOException {
        BooleanSupplier isComplete = queues.createEndTest(head -> !head.isSnapshotRow());
        for (findChange(null, 0); !isComplete.getAsBoolean(); findChange(null, 0)) {
            fetchRecords(() -> "a partition with rows of the snapshot cannot be read");
        }
    }

    /** Consumes the records that need no transaction, and the change {@code order} of {@code commit}, which it returns if it has arrived. */
    private @Nullable TopicRecord findChange(@Nullable CommitId commit, long order) throws IOException {
        PartitionQueues.PartitionQueue found = null;
        for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
            for (TopicRecord head = queue.peekRecord(); head != null; head = queue.peekRecord()) {
                if (head.isSnapshotRow()) {
                    applySnapshotRow(head);
                } else if (head.isStandaloneTruncation()) {
                    if (commit == null || !applyTruncation(head, commit)) {
                        break;
                    }
                } else {
                    CommitId headCommit = queue.getHeadCommit();
                    boolean isCurrent = commit != null && headCommit.id().equals(commit.id());
                    if (isCurrent ? numbering.getOrder(head) >= order : !applied.containsTransaction(headCommit)) {
                        found = isCurrent && numbering.getOrder(head) == order ? queue : found;
                        break;
                    }
                    if (!isCurrent && !head.isMessage()) {
                        resumedRunMillis = Math.max(resumedRunMillis, head.getRunStartMillis());
                    }
                    lastCommits.merge(head.raw().topic(), headCommit, (old, next) -> old.isAfter(next) ? old : next);
                }
                queue.removeRecord();
                consumedCount++;
            }
        }
        if (found == null) {
            return null;
        }
        TopicRecord change = Objects.requireNonNull(found.peekRecord());
        lastCommits.put(change.raw().topic(), found.getHeadCommit());
        found.removeRecord();
        consumedCount++;
        return change;
    }

    private void applySnapshotRow(TopicRecord row) {
        if (row.getRunStartMillis() < start.runStartMillis()) {
            return;
        }
        if (!snapshots.isInFullSnapshot(row)) {
            topicTables.skipUnorderedRow(row);
        } else if (row.getRunStartMillis() > start.runStartMillis()
                || !topicTables.isLoading()
                || !lastCommits.isEmpty()) {
            throw new SnapshotException(row.getRunStartMillis());
        } else {
            consistentMicros = Math.max(consistentMicros, row.getSourceMicros() + SNAPSHOT_MARGIN_MICROS);
            topicTables.applyChange(row);
        }
    }

    /** No END counts such a record, so later transactions can overtake it. Returns false if it follows {@code commit}. */
    private boolean applyTruncation(TopicRecord truncation, CommitId commit) {
        CommitId id = truncation.parseCommitId();
        if (id.isAfter(commit)) {
            return false;
        }
        String topic = truncation.raw().topic();
        String key = topic + " " + id.logName();
        FollowedTable table = topicTables.findWritableTable(truncation);
        if (id.position() > truncations.getOrDefault(key, 0L) && table != null) {
            if (lastCommits.getOrDefault(topic, id).isAfter(id)
                    || id.position() < start.positions().getOrDefault(id.logName(), 0L)) {
                topicTables.failTable(
                        truncation.getShape(),
                        "was truncated, and later changes may have arrived first; " + TopicTables.SNAPSHOT_REMEDY);
            } else {
                tables.refuseEarlierSnapshots(table, commit.millis() * 1000);
                tables.log.getTransaction().truncate(table.getSchema());
            }
        }
        truncations.merge(key, id.position(), Math::max);
        isCheckpointDue = true;
        return true;
    }

    private void commitTransaction() throws IOException {
        if (!topicTables.isLoading() && (isCheckpointDue || System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS)) {
            Map<String, Long> offsets = new TreeMap<>(queues.getOffsets());
            offsets.put(cluster.getTransactionPartition().toString(), applied.getFirstOffset(firstOffset));
            tables.setCheckpoint(new KafkaCheckpoint(
                    start.generation(),
                    start.runStartMillis(),
                    offsets,
                    applied.getPositions(),
                    Map.copyOf(truncations),
                    topicTables.getReport()));
            checkpointNanos = System.nanoTime();
            isCheckpointDue = false;
        }
        tables.commit(offset);
    }

    /** Makes the transactions so far visible, and waits briefly for records. It fails with {@code stallMessage} if none has helped for long. */
    private void fetchRecords(Supplier<String> stallMessage) throws IOException {
        scope.requireActive();
        long nowNanos = System.nanoTime();
        if (consumedCount != fetchedConsumedCount) {
            ProgressMeter meter = loadMeter;
            if (meter != null) {
                meter.addCompleted(consumedCount - fetchedConsumedCount);
            }
            fetchedConsumedCount = consumedCount;
            progressNanos = nowNanos;
        } else if (nowNanos - progressNanos
                > (topicTables.isLoading() ? LOAD_STALL_TIMEOUT_NANOS : STALL_TIMEOUT_NANOS)) {
            throw new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, stallMessage.get());
        }
        if (!hasOpenChanges) {
            topicTables.followCatalog();
            commitTransaction();
            if (unsentMicros != 0 && nowNanos - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos()) {
                tables.sendHeartbeat(unsentMicros);
                unsentMicros = 0;
                heartbeatNanos = nowNanos;
            }
        }
        if (nowNanos - discoveryNanos
                > (nowNanos - progressNanos > STALL_DISCOVERY_NANOS ? STALL_DISCOVERY_NANOS : CHECKPOINT_NANOS)) {
            queues.discoverPartitions();
            discoveryNanos = System.nanoTime();
        }
        queues.fetchRecords(unsentMicros == 0 ? FETCH_TIMEOUT : HEARTBEAT_INTERVAL);
    }
}
