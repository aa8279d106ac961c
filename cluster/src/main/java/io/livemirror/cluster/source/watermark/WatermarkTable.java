package io.livemirror.cluster.source.watermark;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SilentSource;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SteadyClock;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The reports that this node has from all nodes, itself included. They are decoded when they are read. Thread-safe.
 *
 * <p>A query's thread can be preempted while it holds the lock. So the log thread queues its changes for the lock's holder, and
 * skips its periodic reads.
 */
public final class WatermarkTable implements ClusterWatermarks {
    /** How long after the last read this node stays subscribed. */
    private static final long DEMAND_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long SUBSCRIPTION_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long SILENCE_MICROS = TimeUnit.MILLISECONDS.toMicros(700);

    private final SteadyClock clock;
    private final Runnable subscriptionRequest;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final SortedMap<Integer, PeerState> peers = new TreeMap<>();

    /** In the order of their ids, which only grow. */
    private final Map<Integer, SourceReports> sources = new LinkedHashMap<>();

    private final Queue<Runnable> queuedChanges = new ConcurrentLinkedQueue<>();
    private final LagAnalyzer lagAnalyzer;
    private @Nullable SourceWatermark oldestStarvedSource;
    private long horizonMicros = ControlMessage.NONE;
    private final AtomicInteger localScanCount = new AtomicInteger();
    private int nextCatalogId;
    private long subscriptionMicros = ControlMessage.NONE;
    private volatile @Nullable ImmutableView view;
    private volatile long demandEndMicros = ControlMessage.NONE;
    private volatile boolean subscribing;

    /** Creates a table that runs {@code subscriptionRequest}, on any thread, when it is read after an idle period. */
    WatermarkTable(SteadyClock clock, Runnable subscriptionRequest) {
        this.clock = clock;
        this.subscriptionRequest = subscriptionRequest;
        lagAnalyzer = new LagAnalyzer(clock, peers, sources);
    }

    public LagAnalyzer getLagAnalyzer() {
        return lagAnalyzer;
    }

    @Override
    public WatermarkView getView() {
        noteDemand();
        if (subscribing) {
            waitForSubscription();
        }
        if (lagAnalyzer.isSampleDue()) {
            return computeLocked(() -> {
                ImmutableView current = publishView();
                lagAnalyzer.sampleSnapshotAge(current);
                return current;
            });
        }
        return getCurrentView();
    }

    @Override
    public WatermarkView waitForAdvance(WatermarkView previousView, long timeoutNanos) throws InterruptedException {
        long remainingNanos = timeoutNanos;
        lock.lock();
        try {
            while (remainingNanos > 0 && previousView.equals(getCurrentView())) {
                noteDemand();
                long waitNanos = Math.min(remainingNanos, TimeUnit.SECONDS.toNanos(1));
                remainingNanos -= waitNanos - changed.awaitNanos(waitNanos);
            }
        } finally {
            lock.unlock();
        }
        return getView();
    }

    @Override
    public WatermarkView getCurrentView() {
        ImmutableView current = queuedChanges.isEmpty() ? view : null;
        return current != null ? current : computeLocked(this::publishView);
    }

    /** Returns the status of each source, by id. Like {@link #getView}, it may block for a round trip. */
    public List<SourceStatus> getStatuses() {
        return computeStatuses(getView(), _ -> true);
    }

    /** Returns the status of each source, by id, without subscribing or blocking. */
    public List<SourceStatus> getCurrentStatuses() {
        return computeStatuses(getCurrentView(), _ -> true);
    }

    /** Returns the status of each source that {@code nodeId} serves, without subscribing or blocking. */
    public List<SourceStatus> getLocalStatuses(int nodeId) {
        return computeStatuses(getCurrentView(), source -> source.isServedBy(nodeId));
    }

    private List<SourceStatus> computeStatuses(WatermarkView current, Predicate<SourceReports> filter) {
        return computeLocked(() -> sources.values().stream()
                .filter(filter)
                .map(source -> source.computeStatus(current, lagAnalyzer))
                .toList());
    }

    @Override
    public @Nullable String findCorruption(int sourceId) {
        return computeLocked(() -> Optional.ofNullable(sources.get(sourceId)).flatMap(SourceReports::findCorruption))
                .orElse(null);
    }

    @Override
    public boolean hasSavedTransaction(int sourceId) {
        WatermarkView current = getCurrentView();
        return computeLocked(() -> {
            SourceReports source = sources.get(sourceId);
            return source != null && source.computeStatus(current, lagAnalyzer).savedSequence() > 0;
        });
    }

    @Override
    public long getSavedCatalogVersion(int sourceId) {
        return computeLocked(() -> {
            SourceReports source = sources.get(sourceId);
            return source != null ? source.getCatalogVersion() : sourceId < nextCatalogId ? Long.MAX_VALUE : 0;
        });
    }

    /** Returns the starved source with the lowest watermark, or null. While the lock is held, it repeats its last result. */
    public @Nullable SourceWatermark findOldestStarvedSource() {
        oldestStarvedSource = tryComputeLocked(
                        () -> sources.values().stream()
                                .filter(SourceReports::isStarved)
                                .flatMap(source -> Stream.ofNullable(source.publish()))
                                .map(ImmutableView.Source::watermark)
                                .min(Comparator.comparingLong(SourceWatermark::watermarkMicros)),
                        Optional.ofNullable(oldestStarvedSource))
                .orElse(null);
        return oldestStarvedSource;
    }

    /** Keeps this node subscribed for a while. */
    public void noteDemand() {
        long nowMicros = clock.getMicros();
        if (nowMicros + DEMAND_MICROS / 2 > demandEndMicros) {
            runLocked(() -> {
                if (nowMicros > demandEndMicros) {
                    subscriptionMicros = nowMicros;
                    subscribing = true;
                    subscriptionRequest.run();
                }
                demandEndMicros = nowMicros + DEMAND_MICROS;
            });
        }
    }

    /** Returns whether each of {@code nodeIds} is known to answer queries for {@code sourceId}. */
    public boolean isServedByAll(int sourceId, List<Integer> nodeIds) {
        noteDemand();
        return computeLocked(() -> {
            SourceReports source = sources.get(sourceId);
            return source != null && nodeIds.stream().allMatch(source::isServedBy);
        });
    }

    /** Returns the last transaction that {@code nodeId} has applied, or {@link Long#MAX_VALUE} if that is unknown. It does not block. */
    public long getAppliedSequence(int sourceId, int nodeId) {
        noteDemand();
        return tryComputeLocked(
                () -> {
                    SourceReports source = sources.get(sourceId);
                    return source == null ? Long.MAX_VALUE : source.getAppliedSequence(nodeId);
                },
                Long.MAX_VALUE);
    }

    @Override
    public AtomicInteger getLocalScanCount() {
        return localScanCount;
    }

    long getDemandEndMicros() {
        return demandEndMicros;
    }

    void setCatalog(Catalog catalog, int localNodeId, long reportTickMicros) {
        update(() -> {
            lagAnalyzer.setCatalog(catalog, reportTickMicros);
            nextCatalogId = catalog.nextId();
            sources.keySet().retainAll(catalog.sources().keySet());
            catalog.sources().keySet().forEach(sourceId -> sources.computeIfAbsent(sourceId, SourceReports::new));
            for (int nodeId : List.copyOf(peers.keySet())) {
                if (!catalog.nodes().containsKey(nodeId)) {
                    removeReports(nodeId, Objects.requireNonNull(peers.remove(nodeId)));
                }
            }
            for (int nodeId : catalog.nodes().keySet()) {
                if (nodeId != localNodeId) {
                    peers.computeIfAbsent(nodeId, _ -> new PeerState()).isDecoded = false;
                }
            }
        });
    }

    void putLocalReports(int localNodeId, Collection<ReplicaReport> reports) {
        update(() -> reports.forEach(report -> putReport(localNodeId, report)));
    }

    void putRemoteReports(List<NodeReport> reports, long receiptMicros) {
        update(() -> {
            for (NodeReport report : reports) {
                PeerState peer = peers.get(report.nodeId());
                if (peer != null) {
                    putRemoteReport(peer, report, receiptMicros);
                }
            }
        });
    }

    private static void putRemoteReport(PeerState peer, NodeReport report, long receiptMicros) {
        if (report.hasErrors()) {
            if (peer.errorReport == null || report.compareAge(peer.errorReport) > 0) {
                peer.errorReport = report;
                peer.errorsBySourceId = NodeState.decodeErrors(report.content());
                peer.isDecoded = false;
            }
            return;
        }
        int order = peer.report == null ? 1 : report.compareAge(peer.report);
        if (order > 0) {
            peer.report = report;
            peer.receiptMicros = receiptMicros;
            peer.isDecoded = false;
            peer.isUnreachable = false;
        }
        if (order >= 0) {
            peer.confirmationMicros = receiptMicros;
            peer.offset.addSample(report.incarnation(), report.createdMicros() - report.stampMicros(), receiptMicros);
        }
    }

    void markDisconnected(int nodeId) {
        update(() -> {
            PeerState peer = peers.get(nodeId);
            if (peer != null) {
                removeReports(nodeId, peer);
            }
        });
    }

    /** Tells the clock what the peers' clocks read. One that has become unreachable counts with its last report. */
    private void publishWallOffsets() {
        peers.forEach(this::decodeReport);
        long[] offsets = peers.values().stream()
                .filter(peer -> peer.report != null)
                .mapToLong(peer -> peer.wallOffsetMicros)
                .sorted()
                .toArray();
        // A node that has never reported counts as the earliest peer, so that it cannot side with this node's clock.
        clock.setPeerWallOffsets(
                offsets.length == 0
                        ? offsets
                        : LongStream.concat(
                                        LongStream.generate(() -> offsets[0]).limit(peers.size() - offsets.length),
                                        Arrays.stream(offsets))
                                .toArray());
    }

    /** Forgets the replicas of the nodes that have sent no recent report, and updates the cluster's clock. */
    void expireSilentPeers() {
        long nowMicros = clock.getMicros();
        update(() -> {
            publishWallOffsets();
            peers.forEach((nodeId, peer) -> {
                if (peer.isReachable() && nowMicros - peer.receiptMicros > SILENCE_MICROS) {
                    removeReports(nodeId, peer);
                }
            });
        });
    }

    void setHorizon(long newHorizonMicros) {
        update(() -> horizonMicros = newHorizonMicros);
    }

    /**
     * Returns the lowest watermark of the sources that hold the snapshot back, or {@link ControlMessage#NONE}. If all are finished, returns their
     * highest watermark or commit timestamp.
     */
    long computeClusterWatermark(Catalog catalog) {
        return tryComputeLocked(
                () -> {
                    long lowestMicros = Long.MAX_VALUE;
                    long highestFinishedMicros = ControlMessage.NONE;
                    boolean hasSilentSource = false;
                    for (SourceDefinition definition : catalog.sources().values()) {
                        if (!definition.staged()) {
                            SourceReports source = sources.get(definition.id());
                            ReplicaReport report = source == null ? null : source.getHighestServing();
                            if (isSilent(catalog.silentSources().get(definition.id()), report)) {
                                hasSilentSource = true;
                                continue;
                            }
                            if (report == null) {
                                return ControlMessage.NONE;
                            }
                            lowestMicros = Math.min(lowestMicros, report.getPinnableMicros());
                            highestFinishedMicros = Math.max(
                                    highestFinishedMicros,
                                    Math.max(
                                            report.progress().watermarkMicros(),
                                            report.progress().commitMicros()));
                        }
                    }
                    if (lowestMicros != Long.MAX_VALUE) {
                        return lowestMicros;
                    }
                    return hasSilentSource ? ControlMessage.NONE : highestFinishedMicros;
                },
                ControlMessage.NONE);
    }

    /** A source that has resumed, or has no report to rule that out, stops the horizon again. The first horizon omits it, because restored replicas can be that far ahead. */
    private boolean isSilent(@Nullable SilentSource silent, @Nullable ReplicaReport report) {
        return silent != null
                && (horizonMicros == ControlMessage.NONE
                        || (report != null && report.getPinnableMicros() == silent.watermarkMicros()));
    }

    private void putReport(int nodeId, ReplicaReport report) {
        SourceReports source = sources.get(report.sourceId());
        if (source != null) {

            PeerState leader = peers.get(report.progress().contact().nodeId());
            long contactMicros = report.progress().contact().steadyMicros();
            source.put(
                    nodeId,
                    report,
                    leader == null ? contactMicros : contactMicros + leader.offset.getMicros(leader.confirmationMicros),
                    clock.getMicros(),
                    horizonMicros);
        }
    }

    /** This node counts as the earliest clock, because lag takes the later of the median and its own anyway. */
    private long computeMedianWallOffset() {
        long[] offsets = LongStream.concat(
                        LongStream.of(ImmutableView.OLDEST_MICROS),
                        peers.values().stream().filter(PeerState::isReachable).mapToLong(peer -> peer.wallOffsetMicros))
                .sorted()
                .toArray();
        return offsets[offsets.length / 2];
    }

    private void removeReports(int nodeId, PeerState peer) {
        decodeReport(nodeId, peer);
        peer.isUnreachable = true;
        sources.values().forEach(source -> source.remove(nodeId));
    }

    private void decodeReport(int nodeId, PeerState peer) {
        if (peer.isDecoded || peer.report == null || peer.isUnreachable) {
            return;
        }
        NodeState state = NodeState.decode(peer.report.content(), peer.errorsBySourceId);
        IntHashSet sourceIds = new IntHashSet(2 * state.replicas().size());
        state.replicas().forEach(replica -> sourceIds.add(replica.sourceId()));
        for (ReplicaReport replica : peer.replicas) {
            SourceReports source = sourceIds.contains(replica.sourceId()) ? null : sources.get(replica.sourceId());
            if (source != null) {
                source.remove(nodeId);
            }
        }
        peer.isDecoded = true;
        peer.isLive = state.isLive();
        peer.scanCount = state.scanCount();
        peer.replicas = state.replicas();
        peer.wallOffsetMicros = state.wallMicros() - peer.receiptMicros;
        peer.replicas.forEach(replica -> putReport(nodeId, replica));
    }

    private ImmutableView publishView() {
        ImmutableView current = view;
        if (current == null) {
            Int2ObjectHashMap<ImmutableView.Source> published =
                    new Int2ObjectHashMap<>(2 * sources.size(), 0.65f, false);
            sources.forEach((sourceId, source) -> {
                ImmutableView.Source value = source.publish();
                if (value != null) {
                    published.put(sourceId, value);
                }
            });
            long catalogVersion = sources.values().stream()
                    .mapToLong(SourceReports::getCatalogVersion)
                    .max()
                    .orElse(0);
            Map<Integer, Integer> scanCounts = new HashMap<>();
            peers.forEach((nodeId, peer) -> {
                if (peer.scanCount > 0) {
                    scanCounts.put(nodeId, peer.scanCount);
                }
            });
            current = new ImmutableView(
                    published, scanCounts, horizonMicros, catalogVersion, clock, computeMedianWallOffset());
            view = current;
        }
        return current;
    }

    private void waitForSubscription() {
        lock.lock();
        try {
            long remainingNanos = SUBSCRIPTION_WAIT_NANOS;
            while (subscribing && remainingNanos > 0 && !computeLocked(this::isCurrent)) {
                remainingNanos = changed.awaitNanos(remainingNanos);
            }
            subscribing = false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            lock.unlock();
        }
    }

    /** One replica of each source suffices, so that a stalled node does not delay the first query. */
    private boolean isCurrent() {
        IntPredicate hasAnswered = nodeId -> {
            PeerState peer = peers.get(nodeId);
            return peer == null || peer.isUnreachable || (peer.isLive && peer.confirmationMicros >= subscriptionMicros);
        };
        return peers.keySet().stream().allMatch(hasAnswered::test)
                || (peers.keySet().stream().anyMatch(hasAnswered::test)
                        && sources.keySet().stream()
                                .allMatch(sourceId -> publishView().listReplicas(sourceId).stream()
                                        .anyMatch(replica -> hasAnswered.test(replica.nodeId()))));
    }

    /** Applies the queued changes unless another thread holds the lock, and returns whether none remains. */
    boolean tryApplyChanges() {
        if (!queuedChanges.isEmpty() && lock.tryLock()) {
            try {
                applyChanges();
            } finally {
                lock.unlock();
            }
        }
        return queuedChanges.isEmpty();
    }

    private void update(Runnable change) {
        queuedChanges.add(change);
        tryApplyChanges();
    }

    /** A change leaves the queue only after the view is invalid, so that no reader misses it. */
    private void applyChanges() {
        while (!queuedChanges.isEmpty()) {
            view = null;
            queuedChanges.remove().run();
            changed.signalAll();
        }
    }

    private <T> T tryComputeLocked(Supplier<T> computation, T fallback) {
        if (!lock.tryLock()) {
            return fallback;
        }
        try {
            return computeLocked(computation);
        } finally {
            lock.unlock();
        }
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private <T> T computeLocked(Supplier<T> computation) {
        lock.lock();
        try {
            applyChanges();
            peers.forEach(this::decodeReport);
            return computation.get();
        } finally {
            lock.unlock();
        }
    }
}
