package io.livemirror.cluster.source.host;

import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.ReplicaStatus;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.ingest.ControlWriter;
import io.livemirror.cluster.source.ingest.IngestCoordinator;
import io.livemirror.cluster.source.ingest.LogTail;
import io.livemirror.cluster.source.replay.CommittedLog;
import io.livemirror.cluster.source.replay.ReplaySession;
import io.livemirror.cluster.source.replay.ReplayThreads.Priority;
import io.livemirror.cluster.source.replay.StarvationDetector;
import io.livemirror.cluster.source.watermark.LagTrace;
import io.livemirror.cluster.source.watermark.LagTracer;
import io.livemirror.cluster.source.watermark.ReplicaReport;
import io.livemirror.log.raft.ApplicationState;
import io.livemirror.log.raft.GroupRecovery;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.ReplicatedLog;
import io.livemirror.log.raft.TargetMembership;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of one source's group: it connects the log to ingest, replay and reports, on the log thread. Its
 * {@link ReplicaState} has these transitions, of which one cycle can take several:
 *
 * <pre>
 * LOG_ONLY    -> WAITING      the placement assigns it to serve
 * WAITING     -> LOG_ONLY     the placement no longer does
 * WAITING     -> RESTORING    its log has caught up, and the delay after a failure has passed
 * RESTORING   -> CATCHING_UP  its store has everything that was saved before the restore
 * CATCHING_UP -> WARMING      its backlog is small, or {@linkplain LeaderComparison like the leader's}
 * WARMING     -> CATCHING_UP  its backlog is large
 * WARMING     -> WARM         the {@link WarmUpMonitor} says so, or the source was created on this process
 * WARM        -> LAGGING      its backlog is large
 * LAGGING     -> WARM         its backlog is small, or like the leader's
 * </pre>
 *
 * From RESTORING on it has a session. That ends, in WAITING or LOG_ONLY, if it fails, if the log no longer has its next entry, or
 * if the placement has moved it and its replacements serve.
 */
final class SourceReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceReplica.class);

    private static final long RESTORE_RETRY_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private static final long REPAIR_RETRY_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** An I/O error is reported until a restored store has run for this long, since catching up can take much longer. */
    private static final long IO_ERROR_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** A replica with a larger backlog is recovering from a fault, or is too slow. The sender waits only for the faster one. */
    private static final long RECOVERING_BACKLOG_BYTES = 32 << 20;

    /** A recovering follower is up to date, and so ready and fit to lead, once its backlog is this small. */
    private static final long RECOVERED_BACKLOG_BYTES = 64 << 10;

    /** A leader that cannot write a checkpoint stops its sender at this share of the log, and leaves the rest to other sources. */
    private static final double MAX_LOG_SHARE_WITHOUT_CHECKPOINT = 0.1;
    /** A leader that does not serve hands over before this retention, if any member serves. */
    private static final double MAX_RETENTION_WITHOUT_SESSION = 0.5;

    /** A leader keeps its role through a backlog that lasts less than this, as after a large transaction. */
    private static final long LEADER_BACKLOG_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** On saturated cores, replay at a low priority can be slower than the sender, and would never catch up. */
    private static final long LOW_PRIORITY_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(20);

    private final SourceNode node;
    private final RaftGroup group;
    private final CommittedLog committed;
    private final LogTail tail;
    private final IngestCoordinator ingest;
    private final ReplicaRecovery recovery;
    private final CheckpointFailures checkpointFailures;
    private final HorizonGrace horizonGrace;
    private final StallMonitor stalls;
    private final LeaderComparison leaderComparison;
    private final StarvationDetector starvation = new StarvationDetector();
    private SourceDefinition definition;

    private @Nullable ReplaySession session;
    private @Nullable SourceStore publishedStore;
    private ReplicaState state = ReplicaState.LOG_ONLY;
    private long stateStartMicros;

    /** The first replicas of a new source have nothing to load, and none is warmer than another. */
    private boolean isFirstSession;

    /** Is kept until a later session publishes its store. */
    private @Nullable ReplayFailure failure;

    /** The last report, while nothing but batches and heartbeats is on its way through this member. */
    private @Nullable ReplicaReport steadyReport;

    private long reportedCommitIndex;
    private long reportedAppliedIndex;
    private long lastUnrestoredMicros;
    private long smallBacklogMicros;
    /** A replica that is too slow restores again and again, so this spans its sessions. */
    private long catchUpStartMicros = Long.MAX_VALUE;

    private long nextRepairMicros = Long.MIN_VALUE;
    private long nextRestoreMicros = Long.MIN_VALUE;

    SourceReplica(SourceNode node, ReplicatedLog log, SourceDefinition definition, boolean isNew) {
        this.node = node;
        this.definition = definition;
        isFirstSession = isNew && definition.placement().initialNodeIds().contains(node.getNodeId());
        group = log.openGroup(
                definition.id(), createTarget(definition.placement()), isNew, SourceEntryCodec.DIGEST_FORMAT);
        committed = new CommittedLog(group);
        tail = new LogTail(group, node.getNodeId(), node.getExchange()::getHorizonMicros);
        ingest = new IngestCoordinator(group, tail, node.getIngestEnvironment());
        recovery = new ReplicaRecovery(node, group, committed);
        horizonGrace = new HorizonGrace(node);
        checkpointFailures = new CheckpointFailures(group, node.getReplayEnvironment(), node.getStoreProbe());
        stalls = new StallMonitor(group, node.getClock());
        leaderComparison = new LeaderComparison(
                () -> node.getWatermarks().getAppliedSequence(group.getGroupId(), group.getLeaderId()));
        group.setListener(this::advanceReplica);
        group.setProgressListener(this::tryAdvanceBatches);
    }

    void setDefinition(SourceDefinition newDefinition) {
        definition = newDefinition;
        group.setTarget(createTarget(definition.placement()));
    }

    RaftGroup getGroup() {
        return group;
    }

    @Nullable
    ReplaySession findSession() {
        return session;
    }

    /** Returns the timestamp of the last transaction in the log, which may not be saved. */
    long computeLastCommitMicros() {
        committed.advance();
        return committed
                .getState()
                .applyRange(
                        group.getLog(), group.getCommitIndex(), group.getLog().getLastIndex())
                .progress()
                .commitMicros();
    }

    SenderPosition getSavedPosition() {
        return committed.getState().progress().position();
    }

    IngestCoordinator getIngest() {
        return ingest;
    }

    ReplicaRecovery getRecovery() {
        return recovery;
    }

    /**
     * Returns whether this member counts in quorums and serves if it should, and the group has its voters. It does not wait
     * for a fourth member, which a move adds for a while.
     */
    boolean isReady() {
        List<Integer> memberIds = definition.placement().logNodeIds();
        List<Integer> voterIds = group.getLog().getVoterIds();
        return !memberIds.contains(node.getNodeId())
                || (isVoting()
                        && memberIds.containsAll(voterIds)
                        && voterIds.size()
                                >= Math.min(memberIds.size(), node.getCatalog().getLogReplicaCount())
                        && (!isAssignedToServe() || isServing()));
    }

    /** Returns whether this member is becoming ready without the help of the operator or of a node that is down. */
    boolean isCatchingUp() {
        return !isReady() && group.getLeaderId() != 0 && failure == null && !isDamaged();
    }

    ReplicaState getState() {
        return state;
    }

    /** Returns whether this member does what the placement assigns to it at full speed. */
    boolean isWarm() {
        return isAssignedToServe()
                ? state.hasWarmedUp()
                : isFirstSession || !group.isMember() || node.getWarmUp().isCodeWarm();
    }

    ReplicaStatus getStatus() {
        return new ReplicaStatus(
                definition.id(),
                isVoting(),
                isServing(),
                !isWarm(),
                group.hasQuorum() ? group.getLog().getVoterIds() : List.of());
    }

    boolean isVoting() {
        // Before its first sync, a power loss would make this member a second empty disk.
        return group.isCaughtUp()
                && group.getLog().hasDurableEntry()
                && group.getLog().getVoterIds().contains(node.getNodeId());
    }

    private boolean isServing() {
        return state.isUpToDate() && !isDamaged();
    }

    /** Stops serving, and then runs {@code continuation} on a thread that may block. */
    void close(Runnable continuation) {
        steadyReport = null;
        publishStore(null);
        node.setRestoring(definition.id(), false);
        node.getPins().removeReplica(definition.id());
        if (session == null) {
            node.getReplayEnvironment().restoreExecutor().execute(continuation);
        } else {
            session.close(continuation);
            session = null;
            isFirstSession = false;
        }
        updateState(0, false);
    }

    private void advanceReplica() {
        committed.advance();
        ControlWriter control = ingest.followLog(committed.getState());
        repairCorruption();
        updateSession();
        if (session == null || session.findStore() == null) {
            lastUnrestoredMicros = node.getClock().getMicros();
        }
        long savedIndex = group.getCommitIndex();
        SourceState savedState = committed.getState();
        long backlogBytes = 0;
        if (session != null) {
            SourceStore store = session.findStore();

            if (store != null && node.getCatalog().features().hasLevel5()) {
                store.enableFeatureLevel5();
            }
            session.setBackupWait(node.getHoldDurationMicros());
            session.advanceReplay(control, computeHorizon(store));
            publishStore(session.findCurrentStore());
            backlogBytes = session.getBacklogBytes();
            // Acknowledging after replay lets a sender read its own writes, and bounds the backlog by its window.
            if (publishedStore != null && backlogBytes > 0) {
                savedIndex = session.getAppliedIndex();
                savedState = session.getAppliedState();
            }
        }
        updateState(backlogBytes, control != null);
        updateStarvation(backlogBytes);
        updateReplayPriority(state.isUpToDate() || control != null || hasLogOnlyLeader());
        long submittedIndex = session == null ? group.getCommitIndex() : session.getSubmittedIndex();
        checkpointFailures.followSession(session);
        group.setApplicationState(computeApplicationState(), submittedIndex);
        group.setApplicationBackpressure(
                cannotWriteCheckpoint() && group.computeOwnShare() > MAX_LOG_SHARE_WITHOUT_CHECKPOINT);
        updateAdmission();
        ingest.advanceStreams(savedIndex, publishedStore != null || control != null ? savedState : SourceState.INITIAL);
        committed.truncate(Math.min(submittedIndex, group.computeReplicatedIndex()));
        ReplicaReport report = createReport();
        node.getExchange().putReport(report);
        reportedCommitIndex = group.getCommitIndex();
        reportedAppliedIndex = getConsumedIndex();
        steadyReport = isSteady() && report.error() == null ? report : null;
    }

    private boolean isSteady() {
        return ingest.isSteady()
                && group.isCaughtUp()
                && !starvation.hasBacklog()
                && (session == null
                        ? state == ReplicaState.LOG_ONLY && !group.isLeader()
                        : state.isUpToDate() && publishedStore != null && !session.isDelayed())
                && tail.getLastIrregularIndex() <= getConsumedIndex();
    }

    private long getConsumedIndex() {
        return session == null ? group.getCommitIndex() : session.getAppliedIndex();
    }

    /**
     * The part of {@link #advanceReplica} that a batch needs, which runs several times for each. The rest waits for another
     * input, or for the heartbeat interval. Returns false if it cannot wait.
     */
    private boolean tryAdvanceBatches() {
        ReplicaReport report = steadyReport;
        if (report == null) {
            return false;
        }
        long irregularIndex = tail.getLastIrregularIndex();
        long previousLastIndex = group.getLog().getLastIndex();
        if (!ingest.tryAppendItems() || tail.getLastIrregularIndex() != irregularIndex) {
            return false;
        }
        committed.advance();
        long nowMicros = node.getClock().getMicros();
        if (session == null) {
            group.setConsumedIndex(group.getCommitIndex());
            ingest.acknowledgeItems(SourceState.INITIAL, nowMicros);
            return !ingest.hasBacklog(0);
        }

        session.feedStore();
        if (session.isDelayed() || ingest.hasBacklog(session.getBacklogBytes())) {
            return false;
        }
        group.setConsumedIndex(session.getSubmittedIndex());
        ingest.acknowledgeItems(session.getAppliedState(), nowMicros);

        SourceProgress applied = session.getAppliedState().progress();
        SourceProgress saved = committed.getState().progress();
        LagTracer tracer = tail.getLagTracer();
        tracer.followWatermarks(
                tail.getState().progress().watermarkMicros(),
                saved.watermarkMicros(),
                applied.watermarkMicros(),
                nowMicros);
        // The trace changes when a batch is appended too, but that matters only once the one before it is overdue.
        boolean isSyncOverdue =
                previousLastIndex > group.getCommitIndex() && group.getLog().getLastIndex() > previousLastIndex;
        boolean hasApplied = session.getAppliedIndex() > reportedAppliedIndex;
        if (hasApplied || isSyncOverdue || group.getCommitIndex() > reportedCommitIndex) {
            reportedCommitIndex = group.getCommitIndex();
            reportedAppliedIndex = session.getAppliedIndex();
            steadyReport = report.withProgress(
                    applied,
                    saved,
                    Objects.requireNonNull(publishedStore).getAnomalyCount(),
                    tracer.computeTrace(nowMicros));
            node.getExchange().putProgress(steadyReport, hasApplied);
        }
        return true;
    }

    private void updateState(long backlogBytes, boolean isLeader) {
        long nowMicros = node.getClock().getMicros();
        if (backlogBytes < RECOVERING_BACKLOG_BYTES) {
            smallBacklogMicros = nowMicros;
        }
        boolean hasSmallBacklog =
                backlogBytes < (state.isUpToDate() ? RECOVERING_BACKLOG_BYTES : RECOVERED_BACKLOG_BYTES)
                        || (isLeader && nowMicros - smallBacklogMicros < LEADER_BACKLOG_TIMEOUT_MICROS)
                        || (backlogBytes < RECOVERING_BACKLOG_BYTES && hasReachedLeader(nowMicros));
        ReplicaState next = computeNextState(hasSmallBacklog, nowMicros);
        if (next != state) {
            LOGGER.debug(
                    "The replica of sourceId={} goes from {} to {}: leaderId={} backlogBytes={}",
                    definition.id(),
                    state,
                    next,
                    group.getLeaderId(),
                    backlogBytes);
            state = next;
            stateStartMicros = nowMicros;
        }
    }

    private boolean hasReachedLeader(long nowMicros) {
        return session != null
                && publishedStore != null
                && !group.isLeader()
                && nowMicros - stateStartMicros >= LEADER_BACKLOG_TIMEOUT_MICROS
                && leaderComparison.hasReachedLeader(
                        session.getAppliedState().progress().sequence(), nowMicros);
    }

    private ReplicaState computeNextState(boolean hasSmallBacklog, long nowMicros) {
        if (session == null) {
            return isAssignedToServe() ? ReplicaState.WAITING : ReplicaState.LOG_ONLY;
        }
        if (publishedStore == null) {
            return ReplicaState.RESTORING;
        }
        if (state.hasWarmedUp()
                || isFirstSession
                || (state == ReplicaState.WARMING && node.getWarmUp().hasWarmedUp(stateStartMicros, nowMicros))) {
            return hasSmallBacklog ? ReplicaState.WARM : ReplicaState.LAGGING;
        }
        return hasSmallBacklog ? ReplicaState.WARMING : ReplicaState.CATCHING_UP;
    }

    /** A source that is staged or below the horizon is in no default snapshot, so no other source yields to it. */
    private void updateStarvation(long backlogBytes) {
        long watermarkMicros = publishedStore == null ? SourceStore.NO_TIMESTAMP : publishedStore.getWatermark();
        boolean hasBacklog = session != null
                && publishedStore != null
                && !session.isDelayed()
                && !definition.staged()
                && watermarkMicros >= node.getExchange().getHorizonMicros()
                && ingest.hasBacklog(backlogBytes);
        starvation.addSample(
                node.getClock().getMicros(),
                hasBacklog,
                watermarkMicros,
                session == null ? 0 : session.getWorkMicros());
    }

    /** Such a member leads only while no replica is up to date, as after a power loss. */
    private boolean hasLogOnlyLeader() {
        return group.getLeaderId() != 0
                && !definition.placement().servingNodeIds().contains(group.getLeaderId());
    }

    /** {@code isAwaited} means that queries or a sender wait for the replay. */
    private void updateReplayPriority(boolean isAwaited) {
        long nowMicros = node.getClock().getMicros();
        if (state.isUpToDate() || state == ReplicaState.LOG_ONLY) {
            catchUpStartMicros = Long.MAX_VALUE;
        } else if (session != null) {
            catchUpStartMicros = Math.min(catchUpStartMicros, nowMicros);
        }
        boolean isLive = isAwaited || catchUpStartMicros < nowMicros - LOW_PRIORITY_TIMEOUT_MICROS;
        boolean isOldest = node.updateBacklog(definition.id(), isAwaited && starvation.hasBacklog());
        if (session != null) {
            session.setPriority(isOldest ? Priority.OLDEST : isLive ? Priority.NORMAL : Priority.CATCH_UP);
        }
    }

    private void updateAdmission() {
        node.setRestoring(definition.id(), isAssignedToServe() && publishedStore == null && failure == null);
        SourceStore store = session == null ? null : session.findStore();
        ingest.getAdmission()
                .updateReplica(
                        store == null ? null : store.getMetadataReservation(),
                        session == null ? 0 : session.getAppliedIndex(),
                        node.hasRestoringReplica());
    }

    private long computeHorizon(@Nullable SourceStore store) {
        return store == null
                ? SourceStore.NO_TIMESTAMP
                : node.getPins().limitHorizon(definition.id(), store, horizonGrace.computeHorizon(definition, store));
    }

    private ApplicationState computeApplicationState() {
        if (!state.isUpToDate()) {
            return ApplicationState.ABSENT;
        }
        if (isDamaged()) {
            return ApplicationState.DAMAGED;
        }
        if (checkpointFailures.findError() != null) {
            return ApplicationState.CHECKPOINTS_FAIL;
        }
        return state == ReplicaState.WARM ? ApplicationState.SERVING : ApplicationState.WARMING;
    }

    private boolean isDamaged() {
        return session != null && !session.listDamagedObjects().isEmpty();
    }

    private boolean cannotWriteCheckpoint() {
        return failure != null
                || (session == null && group.isLeader() && group.computeRetention() > MAX_RETENTION_WITHOUT_SESSION)
                || (session != null && session.findStore() == null);
    }

    private void repairCorruption() {
        ReplaySession damaged = session;
        if (damaged == null || !isDamaged() || node.getClock().getMicros() < nextRepairMicros) {
            return;
        }
        nextRepairMicros = node.getClock().getMicros() + REPAIR_RETRY_MICROS;
        List<ObjectName> names = damaged.listDamagedObjects();
        LOGGER.error(
                "Trying to repair objects={} of sourceId={}: {}",
                names,
                definition.id(),
                Objects.requireNonNullElse(damaged.findCorruption(), "they are missing"));
        names.forEach(name -> node.getObjects().startRepair(definition.id(), name, () -> finishRepair(damaged, name)));
    }

    /** An unreadable table has not stored its changes, so they are replayed again from the checkpoint. */
    private void finishRepair(ReplaySession damaged, ObjectName name) {
        SourceStore store = damaged.findStore();
        if (store != null && damaged.equals(session)) {
            store.recordRepair(name);
            if (store.hasUnreadableTable()) {
                nextRepairMicros = node.getClock().getMicros() + RESTORE_RETRY_MICROS;
                close(() -> {});
                group.markChanged();
            }
        }
    }

    private void updateSession() {
        if (session != null && session.getFailure() != null) {
            nextRestoreMicros = node.getClock().getMicros() + RESTORE_RETRY_MICROS;
            // A file that a later checkpoint has replaced is no error, because the next session restores that one.
            if (!(session.getFailure() instanceof NoSuchFileException)
                    || session.findStore() != null
                    || !session.hasSupersededCheckpoint()) {
                recordFailure(session.getFailure());
            }
            close(() -> {});
        } else if (session != null
                && (session.isTruncated()
                        || session.isStalledBeforeCheckpoint()
                        || !group.isCaughtUp()
                        || !shouldKeepServing())) {
            close(() -> {});
        }
        if (session == null && !isAssignedToServe()) {
            // No later restore would clear it.
            failure = null;
        }
        // An outdated log can name a checkpoint whose deletion began before this process could be asked to release it.
        if (session == null
                && isAssignedToServe()
                && group.isCaughtUp()
                && !node.isClosed()
                && node.getClock().getMicros() >= nextRestoreMicros) {
            session = new ReplaySession(
                    group,
                    committed,
                    tail,
                    node.getReplayEnvironment(),
                    garbage -> node.getObjects().deleteGarbage(definition.id(), garbage));
        }
    }

    private void recordFailure(Exception cause) {
        ReplayFailure previous = failure;
        failure = ReplayFailure.fromException(cause, node.getNodeId());
        if (!failure.equals(previous)) {
            LOGGER.warn("Cannot replay sourceId={}", definition.id(), cause);
        }
        if (!(cause instanceof IOException)) {
            node.setReplayFailure(cause);
        }
    }

    private @Nullable String findReportedReplayError() {
        return failure == null
                        || (failure.isIoError()
                                && node.getClock().getMicros() - lastUnrestoredMicros > IO_ERROR_TIMEOUT_MICROS)
                ? null
                : failure.message();
    }

    /** A replica that the placement has moved elsewhere serves until its replacements do. */
    private boolean shouldKeepServing() {
        return isAssignedToServe()
                || !node.getExchange()
                        .getTable()
                        .isServedByAll(definition.id(), definition.placement().servingNodeIds());
    }

    private boolean isAssignedToServe() {
        return definition.placement().servingNodeIds().contains(node.getNodeId());
    }

    private void publishStore(@Nullable SourceStore store) {
        if (!Objects.equals(store, publishedStore)) {
            publishedStore = store;
            failure = store == null ? failure : null;
            node.publishStore(definition.id(), store);
        }
    }

    private ReplicaReport createReport() {
        // The reports of a member that neither serves nor leads stay constant, so they are rarely sent.
        SourceProgress saved = publishedStore != null || group.isLeader()
                ? committed.getState().progress()
                : SourceProgress.INITIAL;
        SourceState applied = session != null && publishedStore != null ? session.getAppliedState() : null;
        String error = ingest.getError();
        String corruption = session == null ? null : session.findCorruption();
        boolean isCorruptionError =
                error == null && (corruption != null || (failure != null && failure.isCorruption()));
        if (error == null && corruption != null) {
            error = ReplayFailure.CORRUPTION_PREFIX + corruption;
        } else if (error == null) {
            error = findReportedReplayError();
        }
        error = error == null && session != null ? session.getCheckpointError() : error;
        error = error == null ? recovery.findError() : error;
        error = error == null ? ingest.getAdmission().findError(node.getNodeId()) : error;
        error = error == null && group.isLeader() ? checkpointFailures.findError() : error;
        String stallError = stalls.findError(committed.getState(), session);
        return new ReplicaReport(
                definition.id(),
                group.getLeaderId(),
                GroupRecovery.computeEpoch(group.getTerm()),
                applied != null,
                applied != null && !state.hasWarmedUp(),
                applied != null && applied.finished(),
                applied == null ? SourceProgress.INITIAL : applied.progress(),
                saved.sequence(),
                saved.watermarkMicros(),
                committed.getState().catalogVersion(),
                ingest.hasSender(),
                starvation.isStarved(),
                publishedStore == null ? 0 : publishedStore.getAnomalyCount(),
                error == null ? stallError : error,
                isCorruptionError,
                applied == null ? null : updateLagTrace(applied.progress()));
    }

    private @Nullable LagTrace updateLagTrace(SourceProgress applied) {
        tail.getLagTracer()
                .followWatermarks(
                        tail.getState().progress().watermarkMicros(),
                        committed.getState().progress().watermarkMicros(),
                        applied.watermarkMicros(),
                        node.getClock().getMicros());
        return tail.getLagTracer().computeTrace(node.getClock().getMicros());
    }

    private TargetMembership createTarget(Placement placement) {
        List<Integer> servingIds = placement.servingNodeIds().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId != placement.preferredLeaderId()))
                .toList();
        return new TargetMembership(
                placement.initialNodeIds(),
                placement.logNodeIds(),
                servingIds,
                node.getCatalog().features().hasLevel5() ? node.getCatalog().getLogReplicaCount() : Integer.MAX_VALUE);
    }
}
