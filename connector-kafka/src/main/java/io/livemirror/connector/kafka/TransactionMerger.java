package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.ProgressMeter;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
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
import java.util.function.Predicate;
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
    private static final long BACKLOG_HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_DISCOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long LOAD_STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A table fails if the rows of its snapshot have not arrived after this long without a record. */
    private static final long MISSING_ROW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long NEXT_ROW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Starts the problem of each table after a gap in the stream. */
    static final String GAP_PREFIX = "can lack changes: ";

    static final String IDLE_MESSAGE =
            "no transaction arrives; check that Debezium runs, with the heartbeat of docs/kafka.md. If it fails at each restart, as it can after the rename of a MySQL column, it needs a new snapshot";

    /** The session must end, because the next one has a later snapshot or other settings. */
    static final class RestartException extends CancellationException {}

    private final KafkaCluster cluster;
    private final SessionScope scope;
    private final FollowedTables tables;
    private final TopicTables topicTables;
    private final PartitionQueues queues;
    private final SnapshotFinder snapshots;
    private final DebeziumSettings settings;
    private final StreamTracker tracker;
    private final KafkaCheckpoint start;
    private final CommitClock clock = new CommitClock();

    /** The snapshot that the session loads, or null. */
    private final @Nullable Snapshot snapshot;

    /** By {@link RecordShape#formatId}, the number of that snapshot's rows that have not been read. Empty once transactions follow. */
    private final Map<String, Long> missingRowCounts = new HashMap<>();

    /** By transaction id, the BEGIN records that no END has followed yet. */
    private final Map<String, List<TopicRecord>> openBegins = new HashMap<>();

    private final RestartAuditor auditor;

    private final DeliveryProof delivery;

    private RestartAuditor.Numbering numbering = new RestartAuditor.Numbering(0, 0, 0);

    /** The latest run with a row of an applied transaction. It and all earlier runs resumed before the next one, so they wrote that whole. */
    private long resumedRunMillis;

    private long offset;
    private int fingerprint;
    private long lastEndOffset;
    private long savedRevision;
    private long verifiedRunMillis;
    private long consistentMicros;
    private boolean isReadingSnapshot;
    private boolean isCheckpointStale;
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
    private @Nullable BacklogTracker backlog;

    /** {@code start} has the history of {@code snapshot}, unless that is null. */
    TransactionMerger(
            ConnectorContext context,
            KafkaCluster cluster,
            SessionScope scope,
            FollowedTables tables,
            PartitionQueues queues,
            SnapshotFinder snapshots,
            DebeziumSettings settings,
            StreamTracker tracker,
            KafkaCheckpoint start,
            @Nullable Snapshot snapshot) {
        this.cluster = cluster;
        this.scope = scope;
        this.tables = tables;
        this.queues = queues;
        this.snapshots = snapshots;
        this.settings = settings;
        this.tracker = tracker;
        this.start = start;
        this.snapshot = snapshot;
        topicTables = new TopicTables(context, tables, tracker, settings, start.runStartMillis(), snapshot);

        auditor = new RestartAuditor(cluster, scope);
        delivery = new DeliveryProof(cluster.findConnectClient(), settings.getValue("name"));
        offset = tables.log.getPosition().offset();
    }

    TopicTables getTables() {
        return topicTables;
    }

    /** Returns why the watermark stands still or columns are left out, or null. Any thread may call it. */
    @Nullable
    String findProblem() {
        return clock.isAhead()
                ? "the database's commit times are ahead of Kafka Connect's clock; synchronize the clocks"
                : topicTables.findProblem();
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

    /** Runs until the session ends or must restart. */
    void applyTransactions() throws IOException {
        long savedOffset = snapshot == null ? offset - 1 : 0;
        int savedFingerprint =
                MappingStore.getFingerprint(tables.log.getPosition().stateId());
        boolean isHistoryProven = snapshot != null;
        new TopicPosition(snapshot, start.offsets()).seekQueues(queues);
        lastEndOffset = Objects.requireNonNull(
                queues.getOffsets().get(cluster.getTransactionPartition().toString()));
        if (snapshot != null) {
            readSnapshotRows(snapshot.scan());
        }
        while (true) {
            TopicRecord end = readEnd();
            CommitId commit = end.parseCommitId();
            List<TopicRecord> begins = Objects.requireNonNullElse(openBegins.remove(commit.id()), List.of());
            if (end.raw().offset() < savedOffset) {
                if (tracker.needsReplay() && !tracker.containsTransaction(commit)) {
                    replayTransaction(begins, end, commit);
                }
                tracker.addTransaction(commit);
                lastEndOffset = end.raw().offset();
                isHistoryProven = end.raw().offset() == savedOffset - 1 && commit.getFingerprint() == savedFingerprint;
                if (isHistoryProven) {
                    // Debezium's filters can have changed since the last session.
                    topicTables.followProblems();
                    isCheckpointDue = !tracker.getProblemsByName()
                            .equals(Objects.requireNonNull(start.history()).listProblemsByName());
                }
            } else if (!isHistoryProven) {
                throw Remedies.createError(
                        "offset %d of topic %s is not the transaction that the mirror has applied; run ALTER SOURCE ... RELOAD"
                                .formatted(savedOffset - 1, end.raw().topic()));
            } else if (tracker.containsTransaction(commit)) {
                tracker.checkRepeat(end, commit, this);
            } else if (tracker.precedesSnapshot(commit)) {
                tracker.addTransaction(commit);
            } else {
                applyTransaction(begins, end, commit);
            }
            queues.getTransactionQueue().removeRecord();
            consumedCount++;
        }
    }

    /** A change of Debezium's configuration starts a new run, so each run calls this. */
    void verifySettings() {
        if (!cluster.fetchSettings().equals(settings)) {
            throw new RestartException();
        }
    }

    /** Returns whether the commit time of {@code end} can be right. */
    boolean isPlausible(TopicRecord end) {
        return clock.isPlausible(end);
    }

    /** Consumes the statements up to {@code commit}, until {@code mayLackStatement} is false or none can be on its way. */
    void readStatements(CommitId commit, BooleanSupplier mayLackStatement) throws IOException {
        long startNanos = System.nanoTime();
        BooleanSupplier isComplete = null;
        for (findChange(commit, 0); mayLackStatement.getAsBoolean(); findChange(commit, 0)) {
            if (isComplete == null && delivery.isDelivered(commit, startNanos)) {
                isComplete = queues.createEndTest(head -> !head.payload().has("source") || !isConsumable(head, commit));
            }
            if (isComplete != null && isComplete.getAsBoolean()) {
                return;
            }
            fetchUntilDelivery(startNanos);
        }
    }

    /** Returns the first unapplied record of a partition, once {@code filter} accepts one. It does not consume that record. */
    TopicRecord waitForChange(Predicate<TopicRecord> filter, String stallMessage) throws IOException {
        while (true) {
            findChange(null, 0);
            for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
                TopicRecord head = queue.peekRecord();
                if (head != null && filter.test(head)) {
                    return head;
                }
            }
            fetchRecords(queues, () -> stallMessage);
        }
    }

    /** Returns once the topics have all records up to {@code commit}. */
    private void waitForDelivery(CommitId commit) throws IOException {
        for (long startNanos = System.nanoTime(); !delivery.isDelivered(commit, startNanos); ) {
            fetchUntilDelivery(startNanos);
        }
    }

    /** Kafka Connect stores an offset once a minute by default, so this wait has its own timeout. */
    private void fetchUntilDelivery(long startNanos) throws IOException {
        if (System.nanoTime() - startNanos > DELIVERY_TIMEOUT_NANOS) {
            throw Remedies.createError(
                    "Kafka Connect has stored no offset after the next transaction; check that Debezium runs, and lower offset.flush.interval.ms");
        }
        progressNanos = Math.max(progressNanos, System.nanoTime() - STALL_TIMEOUT_NANOS / 2);
        fetchRecords(queues, () -> IDLE_MESSAGE);
    }

    private boolean isConsumable(TopicRecord head, CommitId commit) {
        return head.isSnapshotRow()
                || head.isFromSnapshot()
                || (head.isStatement()
                        ? !head.parseCommitId().isAfter(commit)
                        : tracker.containsTransaction(head.parseCommitId()));
    }

    private TopicRecord readEnd() throws IOException {
        // In a backlog, each fetch can lie inside a transaction.
        if (unsentMicros != 0 && System.nanoTime() - heartbeatNanos > BACKLOG_HEARTBEAT_NANOS) {
            publishTransactions();
        }
        while (true) {
            TopicRecord head = queues.getTransactionQueue().peekRecord();
            if (head == null) {
                findChange(null, 0);
                fetchRecords(queues, () -> IDLE_MESSAGE);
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

    private RestartAuditor.Numbering readNumbering(List<TopicRecord> begins, TopicRecord end) throws IOException {
        return begins.size() > 1
                ? auditTransaction(begins, end, end.raw().timestamp(), null)
                : RestartAuditor.Numbering.readFromEnd(end);
    }

    /** Gives the tracker each change of a transaction that the log has and the checkpoint lacks, once. */
    private void replayTransaction(List<TopicRecord> begins, TopicRecord end, CommitId commit) throws IOException {
        numbering = readNumbering(begins, end);
        for (long order = 1; order <= numbering.changeCount(); order++) {
            tracker.replayChange(readChange(commit, order));
        }
    }

    private void applyTransaction(List<TopicRecord> begins, TopicRecord end, CommitId commit) throws IOException {
        checkUnendedTransactions(end, commit);
        tracker.proveTransaction(end, commit, this);
        long micros = commit.millis() * 1000;
        boolean hasValidTime = clock.addCommit(end);
        numbering = readNumbering(begins, end);
        RunTracker runs = new RunTracker(begins.isEmpty() ? end : begins.getLast());
        boolean isOnlyHeartbeat = false;
        for (long order = 1; order <= numbering.changeCount(); order++) {
            TopicRecord change = readChange(commit, order);
            runs.addRecord(change);
            isOnlyHeartbeat = order == 1 && Heartbeat.isHeartbeat(change);
            if (order == 1) {
                if (tracker.precedesSnapshot(change)) {
                    tracker.addChange(change, true);
                    tracker.addTransaction(commit);
                    return;
                }
                micros = change.getSourceMicros();
                tables.advanceTo(offset, hasValidTime ? micros : Math.max(unsentMicros, tables.getHeartbeatMicros()));
                hasOpenChanges = true;
            }
            if (runs.getLatestRunMillis() > verifiedRunMillis) {
                verifySettings();
                verifiedRunMillis = runs.getLatestRunMillis();
            }
            String gapCause = tracker.addChange(change, false);
            if (gapCause != null) {
                throw stopAtGap(gapCause, order == 1);
            }
            topicTables.applyChange(change);
        }
        // Only a snapshot's run starts inside a transaction without its BEGIN, and the snapshot has that transaction.
        if (!begins.isEmpty() && !isOnlyHeartbeat) {
            runs.addRecord(end);
            checkRuns(begins, end, runs);
        }
        resumedRunMillis = Math.max(resumedRunMillis, runs.getLatestRunMillis());
        tracker.addTransaction(commit);
        lastEndOffset = end.raw().offset();
        offset = lastEndOffset + 2;
        fingerprint = commit.getFingerprint();
        unsentMicros = Math.max(unsentMicros, hasValidTime ? micros : 0);
        hasOpenChanges = false;
        isCheckpointStale = true;
        commitTransaction();
        if (topicTables.isLoading() && micros >= consistentMicros && tracker.hasPassedSnapshot()) {
            if (!topicTables.endSnapshot()) {
                throw new RestartException();
            }
            isCheckpointDue = true;
            commitTransaction();
        }
        // ACTIVATE waits for the end of the progress, because a source with a backlog would fail the other sources'
        // queries.
        if (backlog != null && !topicTables.isLoading() && backlog.hasCaughtUp(lastEndOffset + 1, System.nanoTime())) {
            backlog = null;
            loadMeter = null;
        }
    }

    /** No transaction after this gap is applied. If a new snapshot can explain it, the tables do not fail. */
    LivemirrorException stopBeforeGap(String problem) throws IOException {
        return stopAtGap(
                problem,
                snapshots.findSnapshot() == null && !snapshots.isSnapshotRunning() && !snapshots.isAwaitingRecords());
    }

    /** The transactions just after the gap are applied already, so the tables fail too, unless a part of this one is written. */
    private LivemirrorException stopAtGap(String problem, boolean canCommit) throws IOException {
        if (canCommit && !topicTables.isLoading()) {
            for (String name : List.copyOf(topicTables.getDefinitions().keySet())) {
                topicTables.failTable(name, GAP_PREFIX + problem + "; " + Remedies.NEW_SNAPSHOT);
            }
            saveCheckpoint(tables, KafkaCheckpoint.createUnloaded(start.generation(), start.runStartMillis()));
        }
        return Remedies.createSnapshotError(problem);
    }

    /** Saves {@code checkpoint} at the log's present offset, and waits for that. */
    static void saveCheckpoint(FollowedTables tables, KafkaCheckpoint checkpoint) throws IOException {
        tables.setCheckpoint(checkpoint);
        tables.log.getTransaction();
        tables.commit(tables.log.getPosition().offset());
        tables.log.sendHeartbeat(tables.log.getTimestamp());
        tables.log.flushAndWait();
    }

    /** A restart loses the END of a transaction if Debezium has stored the offset of a heartbeat just before it. */
    private void checkUnendedTransactions(TopicRecord end, CommitId commit) throws IOException {
        // MySQL's transactions from before the snapshot can precede the rest of an interrupted one.
        if (openBegins.isEmpty()
                || (!commit.isPostgres()
                        && RestartAuditor.Numbering.readFromEnd(end).changeCount() == 0)) {
            return;
        }
        for (List<TopicRecord> begins : openBegins.values()) {
            CommitId begin = begins.getFirst().parseCommitId();
            if (!tracker.containsTransaction(begin)) {
                waitForDelivery(commit);
                waitForMargin(end.raw().timestamp());
                auditor.requireEmpty(begins.getFirst(), end.raw().timestamp());
                tracker.addUnendedTransaction(begin);
                isCheckpointDue = true;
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
                fetchRecords(queues, () -> IDLE_MESSAGE)) {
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
        if (auditor.hasRestarted(begins, horizonMillis, pause)) {
            waitForDelivery(end.parseCommitId());
        }
        RestartAuditor.Numbering audited = auditor.auditTransaction(begins, end, horizonMillis, pause);
        progressNanos = System.nanoTime();
        return audited;
    }

    private void waitForMargin(long horizonMillis) throws IOException {
        while (!queues.hasChangeFrom(horizonMillis + RestartAuditor.MARGIN_MILLIS)) {
            fetchRecords(queues, () -> IDLE_MESSAGE);
        }
    }

    private TopicRecord readChange(CommitId commit, long order) throws IOException {
        TopicRecord change = findChange(commit, order);
        while (change == null) {
            fetchRecords(
                    queues,
                    () -> "no topic has change %d of transaction %s; if Debezium runs and its topics can be read, %s"
                            .formatted(order, commit.id(), Remedies.NEW_SNAPSHOT));
            change = findChange(commit, order);
        }
        return change;
    }

    /** Applies the rows of {@code scan} until each table has as many as Debezium has read. A table that lacks some fails. */
    private void readSnapshotRows(SnapshotScan scan) throws IOException {
        tables.setCheckpoint(KafkaCheckpoint.createUnloaded(start.generation(), scan.startMillis() - 1));
        topicTables.beginSnapshot();
        tables.commit(offset);
        loadMeter = new ProgressMeter(queues.countRemainingChanges());
        backlog = new BacklogTracker(queues::fetchTransactionEndOffset, System.nanoTime());
        // After RELOAD, the watermark is later than the transactions that are applied again.
        consistentMicros = tables.getHeartbeatMicros() + 1;
        missingRowCounts.putAll(scan.rowCountsById());
        missingRowCounts.values().removeIf(count -> count == 0);
        isReadingSnapshot = true;
        progressNanos = System.nanoTime();
        BooleanSupplier isAtEnd = queues.createEndTest(head -> !head.isFromSnapshot());
        for (findChange(null, 0); !missingRowCounts.isEmpty(); findChange(null, 0)) {
            if (consumedCount == fetchedConsumedCount
                    && System.nanoTime() - progressNanos > MISSING_ROW_TIMEOUT_NANOS
                    && isAtEnd.getAsBoolean()) {
                break;
            }
            fetchRecords(queues, () -> "a partition with rows of the snapshot cannot be read");
        }
        missingRowCounts.forEach((id, count) -> tracker.addProblem(
                id,
                "lacks %d of the %d rows of Debezium's snapshot, as after retention has deleted them; %s"
                        .formatted(count, scan.rowCountsById().get(id), Remedies.NEW_SNAPSHOT)));
        topicTables.followProblems();
        isReadingSnapshot = false;
        progressNanos = System.nanoTime();
    }

    /**
     * Consumes the records that need no transaction, and the change {@code order} of {@code commit}, which it returns if it has arrived.
     * With {@code order} 0, it consumes no change of {@code commit}.
     */
    private @Nullable TopicRecord findChange(@Nullable CommitId commit, long order) throws IOException {
        PartitionQueues.PartitionQueue found = null;
        for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
            for (TopicRecord head = queue.peekRecord(); head != null; head = queue.peekRecord()) {
                if (head.isSnapshotRow()) {
                    applySnapshotRow(head);
                } else if (head.isSchemaChange() && head.isFromSnapshot()) {
                    // The tracker has the definitions of the loaded snapshot.
                } else if (head.isStatement()) {
                    if (commit == null || !tracker.applyStatement(head, commit, topicTables)) {
                        break;
                    }
                } else {
                    CommitId headCommit = queue.getHeadCommit();
                    boolean isCurrent = commit != null && headCommit.id().equals(commit.id());
                    if (isCurrent
                            ? order == 0 || numbering.getOrder(head) >= order
                            : !tracker.containsTransaction(headCommit) && !precedesRun(head)) {
                        found = isCurrent && order != 0 && numbering.getOrder(head) == order ? queue : found;
                        break;
                    }
                    if (!isCurrent && !head.isMessage()) {
                        resumedRunMillis = Math.max(resumedRunMillis, head.getRunStartMillis());
                    }
                    tracker.addChange(head, true);
                }
                queue.removeRecord();
                consumedCount++;
            }
        }
        if (found == null) {
            return null;
        }
        TopicRecord change = Objects.requireNonNull(found.peekRecord());
        found.removeRecord();
        consumedCount++;
        return change;
    }

    /** A stopping run can still send its last changes while the next one takes the snapshot. */
    private boolean precedesRun(TopicRecord change) {
        return snapshot != null
                && change.payload().path("ts_ms").asLong() < snapshot.scan().startMillis();
    }

    private void applySnapshotRow(TopicRecord row) {
        if (snapshot == null || !snapshot.scan().containsRecord(row)) {
            if (!topicTables.isLoading()) {
                topicTables.skipUnorderedRow(row);
            }
        } else if (isReadingSnapshot) {
            missingRowCounts.computeIfPresent(row.getShape().formatId(), (_, count) -> count == 1 ? null : count - 1);
            tracker.addSnapshotRow(row);
            topicTables.applyChange(row);
        } else if (!tracker.getProblemsByName().containsKey(row.getShape().formatName())) {
            tracker.addProblem(
                    row.getShape().formatId(),
                    "has more rows in the topics than Debezium's snapshot has counted; " + Remedies.NEW_SNAPSHOT);
            topicTables.followProblems();
        }
    }

    /** Makes the applied transactions visible. No transaction may have open changes. */
    private void publishTransactions() throws IOException {
        topicTables.followCatalog();
        commitTransaction();
        long nowNanos = System.nanoTime();
        if (unsentMicros != 0 && nowNanos - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos()) {
            tables.sendHeartbeat(unsentMicros);
            unsentMicros = 0;
            heartbeatNanos = nowNanos;
        }
    }

    private void commitTransaction() throws IOException {
        if (!topicTables.isLoading()
                && (isCheckpointDue
                        || tracker.getRevision() != savedRevision
                        || (isCheckpointStale && System.nanoTime() - checkpointNanos > CHECKPOINT_NANOS))) {
            Map<String, Long> offsets = new TreeMap<>(queues.getOffsets());
            offsets.put(cluster.getTransactionPartition().toString(), lastEndOffset);
            tables.setCheckpoint(new KafkaCheckpoint(
                    start.generation(), start.runStartMillis(), offsets, tracker.captureState(), false));
            checkpointNanos = System.nanoTime();
            savedRevision = tracker.getRevision();
            isCheckpointDue = false;
            isCheckpointStale = false;
        }
        tables.commit(offset);
    }

    /**
     * Makes the transactions so far visible, and waits briefly for records of {@code awaitedQueues}. It fails with {@code stallMessage}
     * if none has helped for long.
     */
    void fetchRecords(PartitionQueues awaitedQueues, Supplier<String> stallMessage) throws IOException {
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
            throw Remedies.createError(stallMessage.get());
        }
        if (!hasOpenChanges) {
            publishTransactions();
        }
        if (snapshots.pollSnapshot() != null) {
            throw new RestartException();
        }
        if (nowNanos - discoveryNanos
                > (nowNanos - progressNanos > STALL_DISCOVERY_NANOS ? STALL_DISCOVERY_NANOS : CHECKPOINT_NANOS)) {
            awaitedQueues.discoverPartitions();
            discoveryNanos = System.nanoTime();
        }
        awaitedQueues.fetchRecords(unsentMicros == 0 ? FETCH_TIMEOUT : HEARTBEAT_INTERVAL);
    }
}
