package io.livemirror.cluster.source.host;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.CommitPosition;
import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.ReplicaStatus;
import io.livemirror.cluster.source.SenderLink;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.ingest.IncomingMessage;
import io.livemirror.cluster.source.ingest.IngestEnvironment;
import io.livemirror.cluster.source.ingest.IngestErrors;
import io.livemirror.cluster.source.ingest.LocalStream;
import io.livemirror.cluster.source.object.ObjectService;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.cluster.source.replay.ReplayPacer;
import io.livemirror.cluster.source.replay.ReplaySession;
import io.livemirror.cluster.source.replay.ReplayThreads;
import io.livemirror.cluster.source.watermark.WatermarkExchange;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.ReplicatedLog;
import io.livemirror.log.raft.SharedWindow;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageEngine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one node as a deterministic state machine, which {@link SourceHost} and the simulator drive. Only the
 * log thread calls it, except for the methods of its interfaces and {@link #getWatermarks}.
 */
public final class SourceNode implements IngestService, ServingStores {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceNode.class);
    private static final long MICROS_PER_COMPARED_BACKLOG = 10;

    private final Executor logExecutor;
    private final SteadyClock clock;
    private final ReplicatedLog log;
    private final ReplayEnvironment replayEnvironment;
    private final StoreProbe storeProbe;
    private final long horizonGraceMicros;
    private final WatermarkExchange exchange;
    private final ClusterPins pins;
    private final IngestEnvironment ingestEnvironment;
    private final IntHashSet restoringSourceIds = new IntHashSet();
    private final IntHashSet backloggedSourceIds = new IntHashSet();

    /** Decoded batches would then wait long enough to be copied by the collector, so replay decodes them again instead. */
    private volatile boolean hasSeveralBacklogs;

    private final WarmUpMonitor warmUp = new WarmUpMonitor();
    private final SaveMonitor saveMonitor;
    private final ObjectService objects;
    private final FrameQueue frames = new FrameQueue();
    private final BatchInterval batchInterval;
    private final Set<SenderLink> senderLinks = new LinkedHashSet<>();

    private final Map<Integer, SourceReplica> replicas = new LinkedHashMap<>();
    private final ConcurrentSkipListMap<Integer, SourceStore> stores = new ConcurrentSkipListMap<>();

    /** Sources with this id or a higher one were created after this process started. */
    private final int firstNewSourceId;

    private Catalog catalog;
    private int oldestBackloggedSourceId;
    private long backlogComparisonMicros;
    private long heldHorizonMicros;
    private long holdStartMicros;
    private long horizonReleaseMicros = Long.MIN_VALUE;
    private boolean closed;
    private @Nullable Exception replayFailure;

    public SourceNode(
            SourceHostOptions options,
            WalEnvironment environment,
            Transport transport,
            CatalogService catalogs,
            StorageEngine storage,
            ReplayThreads replayThreads,
            Executor restoreExecutor)
            throws IOException {
        logExecutor = environment.logExecutor();
        clock = new SteadyClock(environment.clock());
        saveMonitor = new SaveMonitor(clock.getMicros());
        catalog = catalogs.getCatalog();
        firstNewSourceId = catalog.nextId();
        batchInterval = new BatchInterval(options.replayThreadCount());
        boolean replicated = catalog.sources().values().stream()
                .allMatch(source -> source.placement().logNodeIds().size() > 1);
        log = new ReplicatedLog(environment, transport, options.log(), replicated);
        pins = new ClusterPins(transport, clock, catalog.nodes().keySet(), this, storage, restoreExecutor);
        exchange = new WatermarkExchange(transport, clock, logExecutor, catalog, options.horizonGrace(), pins);
        replayEnvironment = new ReplayEnvironment(
                storage,
                clock,
                environment.random(),
                logExecutor,
                replayThreads,
                new ReplayPacer(exchange.getTable(), clock),
                restoreExecutor,
                environment.readExecutor(),
                options.checkpointInterval(),
                new LargeBatchMemory(HeapShare.INGEST.getBytes() / 2),
                new SharedWindow(options.log().totalWindowBytes()),
                catalogs::getCatalog);
        horizonGraceMicros = TimeUnit.MICROSECONDS.convert(options.horizonGrace());
        storeProbe = new StoreProbe(replayEnvironment);
        objects = new ObjectService(transport, replayEnvironment, catalog, catalogs, this::findSession);

        ingestEnvironment = new IngestEnvironment(
                catalogs,
                clock,
                environment.random(),
                logExecutor,
                environment.readExecutor(),
                replayEnvironment.largeBatchMemory(),
                new SharedWindow(options.log().totalWindowBytes()));
        for (int sourceId : log.getRecoveredGroupIds()) {
            SourceDefinition definition = catalog.sources().get(sourceId);
            if (definition != null) {
                replicas.put(sourceId, new SourceReplica(this, log, definition, false));
            } else if (sourceId < catalog.nextId()) {
                log.dropGroup(sourceId);
                objects.deleteDroppedSource(sourceId);
            } else {
                log.close();
                throw new LivemirrorException(
                        SqlState.CONFIG_FILE_ERROR,
                        "the log in directory=%s has sourceId=%d, which the object store's catalog has never had"
                                .formatted(environment.directory(), sourceId));
            }
        }
        applyCatalog(catalog);
        log.setUnknownGroupHandler(this::openFormerMember);
        catalogs.addListener(newer -> logExecutor.execute(() -> applyCatalog(newer)));
    }

    @Override
    public IngestStream openStream(int sourceId, IngestListener listener) {
        LocalStream stream = new LocalStream(listener, ingestEnvironment);
        logExecutor.execute(() -> {
            SourceReplica replica = replicas.get(sourceId);
            SourceDefinition definition = catalog.sources().get(sourceId);
            if (replica != null && replica.getGroup().isMember()) {
                replica.getIngest().attachLocalStream(stream);
            } else if (definition == null && sourceId < catalog.nextId()) {
                stream.reject(IngestErrors.createDropped(sourceId));
            } else {
                stream.redirect(definition == null ? 0 : definition.placement().preferredLeaderId());
            }
        });
        return stream;
    }

    /** Validates the small batches of a sender's frame on the calling thread, and passes it to the log thread, which then runs {@code handledListener}. */
    public void receiveFrame(SenderLink link, IngestMessage.Frame frame, Runnable handledListener) {
        long arrivalMicros = clock.getMicros();
        List<IncomingMessage> messages = new ArrayList<>(frame.envelopes().size());
        for (Envelope envelope : frame.envelopes()) {
            boolean keepsDecoded = !hasSeveralBacklogs && stores.containsKey(envelope.sourceId());
            messages.add(new IncomingMessage(
                    link, envelope, frame.clockOffsetMicros(), arrivalMicros, keepsDecoded, ingestEnvironment));
        }
        logExecutor.execute(() -> {
            senderLinks.add(link);
            frames.addFrame(messages, handledListener);
        });
    }

    /** For the log thread. */
    @Override
    public SenderPosition getSavedPosition(int sourceId) {
        SourceReplica replica = replicas.get(sourceId);
        return replica == null ? SenderPosition.NONE : replica.getSavedPosition();
    }

    private void handleMessage(IncomingMessage message) {
        SourceReplica replica = replicas.get(message.getSourceId());
        if (replica != null && replica.getGroup().isMember()) {
            replica.getIngest().receiveMessage(message);
            if (message.hasBatch()) {
                batchInterval.recordBatch(message.getSourceId());
            }
        } else {
            message.redirectSender(catalog);
        }
    }

    @Override
    public @Nullable SourceStore findStore(int sourceId) {
        return stores.get(sourceId);
    }

    @Override
    public SortedMap<Integer, SourceStore> getStores() {
        // TreeMap's copy constructor takes the size first, so a concurrent change would omit an entry or throw.
        return stores.clone();
    }

    public ClusterPins getPins() {
        return pins;
    }

    public WatermarkTable getWatermarks() {
        return exchange.getTable();
    }

    /** Runs one cycle, and returns the nanoseconds until the next one is due without new input. */
    public long runCycle() {
        if (warmUp.isSampleDue(clock.getMicros())) {
            sampleWarmUp();
        }
        saveMonitor.addSample(log.canSave(), clock.getMicros());

        batchInterval.advanceWindow(clock.getMicros());
        boolean hasMoreFrames = frames.drainMessages(this::handleMessage);
        long logDelayNanos = Math.min(replayEnvironment.pacer().runCycle(), log.runCycle());
        logDelayNanos = Math.min(hasMoreFrames ? 0 : logDelayNanos, flushSenderLinks());
        List<SnapshotLease> retainedLeases = pins.findRetainedLeases();
        if (retainedLeases != null) {
            objects.setRetainedLeases(retainedLeases);
        }
        return Math.min(logDelayNanos, Math.min(exchange.runCycle(), objects.runCycle()));
    }

    /** Returns whether this node has been unable to save for some seconds. Thread-safe. */
    public boolean isFailing() {
        return saveMonitor.isFailing();
    }

    private void sampleWarmUp() {
        warmUp.addSample(
                clock.getMicros(),
                replicas.values().stream().anyMatch(SourceReplica::isVoting)
                        && WarmUpMonitor.isWorking(replicas.values().stream()
                                .map(SourceReplica::getState)
                                .toList()));
    }

    /** {@code meter} must not block. */
    public void setWarmUpMeter(Supplier<WarmUpWork> meter) {
        warmUp.setMeter(meter);
    }

    BatchInterval getBatchInterval() {
        return batchInterval;
    }

    WarmUpMonitor getWarmUp() {
        return warmUp;
    }

    /** Returns whether a client could see a pause: a source here has a sender, and some gateway has lately read the watermarks. */
    public boolean hasLiveQueries() {
        return exchange.hasDemand()
                && replicas.values().stream()
                        .anyMatch(replica -> replica.getIngest().hasSender());
    }

    public boolean isCodeWarm() {
        return warmUp.isCodeWarm();
    }

    public boolean isWarm() {
        return replicas.values().stream().allMatch(SourceReplica::isWarm);
    }

    public boolean isReady() {
        return !catalog.identity().restorePending()
                && replicas.values().stream().allMatch(SourceReplica::isReady);
    }

    public boolean isCatchingUp() {
        return catalog.identity().restorePending() || replicas.values().stream().anyMatch(SourceReplica::isCatchingUp);
    }

    /** Returns whether this node leads a source that another member could lead. */
    public boolean hasTransferableLeadership() {
        return replicas.values().stream()
                .map(SourceReplica::getGroup)
                .anyMatch(group ->
                        group.isLeader() && group.getLog().getVoterIds().size() > 1);
    }

    /** Closes all stores. The future completes when they are closed. */
    CompletableFuture<?> closeStores() {
        closed = true;
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (SourceReplica replica : replicas.values()) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            replica.close(() -> result.complete(true));
            results.add(result);
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    }

    public @Nullable RaftGroup findGroup(int sourceId) {
        SourceReplica replica = replicas.get(sourceId);
        return replica == null ? null : replica.getGroup();
    }

    public List<ReplicaStatus> getReplicaStatuses() {
        return replicas.values().stream().map(SourceReplica::getStatus).toList();
    }

    public List<MemberReport> describeLogs() {
        return replicas.entrySet().stream()
                .map(entry -> entry.getValue().getRecovery().describeLog(servesAllTables(entry.getKey())))
                .toList();
    }

    /** Returns the last commit of each source that this node leads without one of its voters. */
    public List<CommitPosition> listPartialCommits() {
        return replicas.values().stream()
                .map(SourceReplica::getGroup)
                .filter(RaftGroup::hasAbsentVoter)
                .map(group -> new CommitPosition(
                        group.getGroupId(),
                        group.getLog().getEntryTerm(group.getCommitIndex()),
                        group.getCommitIndex()))
                .toList();
    }

    private boolean servesAllTables(int sourceId) {
        SourceStore store = stores.get(sourceId);
        return store != null && !store.hasUnreadableTable();
    }

    /** Fences the members of the sources in {@code termsBySourceId}, and returns the reports of those that are fenced. */
    public List<MemberReport> fenceMembers(Map<Integer, Long> termsBySourceId) {
        return replicas.entrySet().stream()
                .filter(entry -> termsBySourceId.containsKey(entry.getKey()))
                .flatMap(entry -> Stream.ofNullable(entry.getValue()
                        .getRecovery()
                        .fenceMember(
                                Objects.requireNonNull(termsBySourceId.get(entry.getKey())),
                                servesAllTables(entry.getKey()))))
                .toList();
    }

    /** Returns whether {@link #fenceMembers} has omitted a member whose fence is still being saved. */
    public boolean hasUnsavedFence() {
        return replicas.values().stream()
                .anyMatch(replica -> replica.getRecovery().hasUnsavedFence());
    }

    /** Returns false if this node has no member of the source's group, or one that has left a {@code fenceTerm} above 0. */
    public boolean applyRecoveryOrder(RecoveryOrder order, long fenceTerm) {
        SourceReplica replica = replicas.get(order.sourceId());
        return replica != null && replica.getRecovery().applyOrder(order, fenceTerm);
    }

    /** Describes the checkpoints of the sources that this node leads. */
    public List<CheckpointReport> describeCheckpoints() {
        return replicas.values().stream()
                .flatMap(replica -> Stream.ofNullable(replica.getRecovery().describeCheckpoint()))
                .toList();
    }

    /** Returns by source id the highest commit timestamp in this node's log, or {@link Long#MIN_VALUE}. */
    public Map<Integer, Long> computeLastCommitMicros() {
        Map<Integer, Long> commitMicros = new TreeMap<>();
        replicas.forEach((sourceId, replica) -> commitMicros.put(sourceId, replica.computeLastCommitMicros()));
        return commitMicros;
    }

    /** Deletes each object of a source once nothing references it, if the catalog has dropped that source. */
    public void deleteDroppedSource(int sourceId) {
        objects.deleteDroppedSource(sourceId);
    }

    /** Stops the replicas' horizons for {@code duration}, so that their next checkpoints share a snapshot timestamp. */
    public void holdHorizon(Duration duration) {
        heldHorizonMicros = getHorizonMicros();
        holdStartMicros = clock.getMicros() < horizonReleaseMicros ? holdStartMicros : clock.getMicros();
        horizonReleaseMicros = clock.getMicros() + TimeUnit.MICROSECONDS.convert(duration);
    }

    /** Returns for how long backups have held the horizon without interruption, or 0. */
    long getHoldDurationMicros() {
        return clock.getMicros() < horizonReleaseMicros ? clock.getMicros() - holdStartMicros : 0;
    }

    long getHorizonGraceMicros() {
        return horizonGraceMicros;
    }

    long getHorizonMicros() {
        long horizonMicros = exchange.getHorizonMicros();
        return clock.getMicros() < horizonReleaseMicros ? Math.min(heldHorizonMicros, horizonMicros) : horizonMicros;
    }

    /** Returns the latest failure of a replay or a restore that was not an I/O error. */
    public @Nullable Exception getReplayFailure() {
        return replayFailure;
    }

    void setReplayFailure(Exception failure) {
        replayFailure = failure;
    }

    void publishStore(int sourceId, @Nullable SourceStore store) {
        if (store == null) {
            stores.remove(sourceId);
            updateBacklog(sourceId, false);
        } else {
            stores.put(sourceId, store);
        }
    }

    public ReplicatedLog getLog() {
        return log;
    }

    int getNodeId() {
        return log.getNodeId();
    }

    boolean isClosed() {
        return closed;
    }

    void setRestoring(int sourceId, boolean isRestoring) {
        if (isRestoring) {
            restoringSourceIds.add(sourceId);
        } else {
            restoringSourceIds.remove(sourceId);
        }
    }

    /** Records whether a replica has a backlog, and returns whether it has the oldest watermark of those that do. */
    boolean updateBacklog(int sourceId, boolean hasBacklog) {
        if (hasBacklog ? backloggedSourceIds.add(sourceId) : backloggedSourceIds.remove(sourceId)) {
            hasSeveralBacklogs = backloggedSourceIds.size() > 1;
            backlogComparisonMicros = Long.MIN_VALUE;
        }
        // A comparison for each event would take time in the square of the sources, exactly while the node is behind.
        if (hasBacklog && clock.getMicros() >= backlogComparisonMicros) {
            backlogComparisonMicros = clock.getMicros() + MICROS_PER_COMPARED_BACKLOG * backloggedSourceIds.size();
            oldestBackloggedSourceId =
                    Collections.min(backloggedSourceIds, Comparator.comparingLong(this::getServedWatermark));
        }
        return hasBacklog && sourceId == oldestBackloggedSourceId;
    }

    private long getServedWatermark(int sourceId) {
        SourceStore store = stores.get(sourceId);
        return store == null ? Long.MAX_VALUE : store.getWatermark();
    }

    boolean hasRestoringReplica() {
        return !restoringSourceIds.isEmpty();
    }

    IngestEnvironment getIngestEnvironment() {
        return ingestEnvironment;
    }

    public SteadyClock getClock() {
        return clock;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public ObjectService getObjects() {
        return objects;
    }

    /** Lets a source continue without the rows of its unreadable tables. Returns false unless this node leads it and has one. */
    public boolean discardUnreadableRows(int sourceId) {
        ReplaySession session = findSession(sourceId);
        if (session == null || !session.isUploader() || !session.hasUnreadableTable()) {
            return false;
        }
        LOGGER.warn(
                "Discarding the unreadable tables of sourceId={} on an operator's command: {}",
                sourceId,
                session.findCorruption());
        session.discardUnreadableRows();
        return true;
    }

    private @Nullable ReplaySession findSession(int sourceId) {
        SourceReplica replica = replicas.get(sourceId);
        return replica == null ? null : replica.findSession();
    }

    WatermarkExchange getExchange() {
        return exchange;
    }

    StoreProbe getStoreProbe() {
        return storeProbe;
    }

    ReplayEnvironment getReplayEnvironment() {
        return replayEnvironment;
    }

    /** Returns the nanoseconds until the messages that it holds back are due. */
    private long flushSenderLinks() {
        senderLinks.removeIf(link -> !link.isOpen());
        long delayNanos = Long.MAX_VALUE;
        for (SenderLink link : senderLinks) {
            delayNanos = Math.min(delayNanos, link.flushMessages());
        }
        return delayNanos;
    }

    private void applyCatalog(Catalog newer) {
        catalog = newer;
        exchange.setCatalog(newer);
        objects.setCatalog(newer);
        for (int sourceId : List.copyOf(replicas.keySet())) {
            if (!newer.sources().containsKey(sourceId)) {
                SourceReplica replica = Objects.requireNonNull(replicas.remove(sourceId));
                replica.getIngest().rejectStreams(IngestErrors.createDropped(sourceId));
                replica.close(() -> logExecutor.execute(() -> objects.deleteDroppedSource(sourceId)));
                log.dropGroup(sourceId);
            }
        }
        for (SourceDefinition definition : newer.sources().values()) {
            SourceReplica replica = replicas.get(definition.id());
            Placement placement = definition.placement();
            if (replica != null) {
                replica.setDefinition(definition);
            } else if (placement.logNodeIds().contains(getNodeId())
                    || placement.initialNodeIds().contains(getNodeId())) {
                replicas.put(
                        definition.id(), new SourceReplica(this, log, definition, definition.id() >= firstNewSourceId));
            }
        }
    }

    private void openFormerMember(int sourceId) {
        SourceDefinition definition = catalog.sources().get(sourceId);
        if (definition != null) {
            replicas.put(sourceId, new SourceReplica(this, log, definition, false));
        }
    }
}
