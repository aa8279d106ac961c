package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SteadyClock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The reports that this node has from all nodes, itself included. Thread-safe. */
public final class WatermarkTable implements ClusterWatermarks {
    /** How long after the last read this node stays subscribed. */
    private static final long DEMAND_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long SUBSCRIPTION_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SILENCE_MICROS = TimeUnit.MILLISECONDS.toMicros(700);

    private final SteadyClock clock;
    private final Runnable subscriptionRequest;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final SortedMap<Integer, PeerState> peers = new TreeMap<>();
    private final SortedMap<Integer, SourceReports> sources = new TreeMap<>();
    private long horizonMicros = ControlMessage.NONE;
    private long medianWallOffsetMicros = ImmutableView.OLDEST_MICROS;
    private int nextCatalogId;
    private long subscriptionMicros = ControlMessage.NONE;
    private volatile @Nullable ImmutableView view;
    private volatile long demandEndMicros = ControlMessage.NONE;
    private volatile boolean subscribing;

    /** Creates a table that runs {@code subscriptionRequest}, on any thread, when it is read after an idle period. */
    WatermarkTable(SteadyClock clock, Runnable subscriptionRequest) {
        this.clock = clock;
        this.subscriptionRequest = subscriptionRequest;
    }

    @Override
    public WatermarkView getView() {
        noteDemand();
        if (subscribing) {
            waitForSubscription();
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
        ImmutableView current = view;
        return current != null ? current : computeLocked(this::publishView);
    }

    /** Returns the status of each source, by id. Like {@link #getView}, it may block for a round trip. */
    public List<SourceStatus> getStatuses() {
        return computeStatuses(getView(), _ -> true);
    }

    /** Returns the status of each source that {@code nodeId} serves, without subscribing or blocking. */
    public List<SourceStatus> getLocalStatuses(int nodeId) {
        return computeStatuses(getCurrentView(), source -> source.isServedBy(nodeId));
    }

    private List<SourceStatus> computeStatuses(WatermarkView current, Predicate<SourceReports> filter) {
        return computeLocked(() -> sources.values().stream()
                .filter(filter)
                .map(source -> source.computeStatus(current))
                .toList());
    }

    @Override
    public @Nullable String findCorruption(int sourceId) {
        return computeLocked(() -> Optional.ofNullable(sources.get(sourceId)).flatMap(SourceReports::findCorruption))
                .orElse(null);
    }

    @Override
    public long getSavedCatalogVersion(int sourceId) {
        return computeLocked(() -> {
            SourceReports source = sources.get(sourceId);
            return source != null ? source.getCatalogVersion() : sourceId < nextCatalogId ? Long.MAX_VALUE : 0;
        });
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

    boolean isInDemand() {
        return clock.getMicros() <= demandEndMicros;
    }

    /** Omits the peers that have answered a poll after {@code answeredMicros} and sent a change after {@code changedMicros}. */
    List<Integer> listPeersToPoll(long answeredMicros, long changedMicros) {
        return computeLocked(() -> peers.entrySet().stream()
                .filter(entry -> entry.getValue().answeredPollMicros <= Math.max(answeredMicros, subscriptionMicros)
                        || entry.getValue().changeMicros <= changedMicros)
                .map(Map.Entry::getKey)
                .toList());
    }

    void setCatalog(Catalog catalog, int localNodeId) {
        update(() -> {
            nextCatalogId = catalog.nextId();
            sources.keySet().retainAll(catalog.sources().keySet());
            catalog.sources().keySet().forEach(sourceId -> sources.computeIfAbsent(sourceId, SourceReports::new));
            for (int nodeId : List.copyOf(peers.keySet())) {
                if (!catalog.nodes().containsKey(nodeId)) {
                    removeReports(nodeId);
                    peers.remove(nodeId);
                }
            }
            for (int nodeId : catalog.nodes().keySet()) {
                if (nodeId != localNodeId) {
                    peers.computeIfAbsent(nodeId, _ -> new PeerState());
                }
            }
        });
    }

    void putLocalReports(int localNodeId, Collection<ReplicaReport> reports) {
        update(() -> reports.forEach(report -> putReport(localNodeId, report)));
    }

    void putRemoteReport(int nodeId, ControlMessage.Report report) {
        update(() -> {
            PeerState peer = peers.get(nodeId);
            if (peer == null) {
                return;
            }
            peer.reachable = true;
            peer.disconnected = false;
            peer.contactMicros = clock.getMicros();
            if (report.pollSentMicros() != ControlMessage.NONE) {
                peer.addRoundTrip(report);
                peer.wallOffsetMicros = report.wallMicros() - peer.contactMicros;
                medianWallOffsetMicros = computeMedianWallOffset();
                removeReports(nodeId);
            } else {
                peer.changeMicros = peer.contactMicros;
            }
            report.replicas().forEach(replica -> putReport(nodeId, replica));
        });
    }

    void markDisconnected(int nodeId) {
        update(() -> {
            PeerState peer = peers.get(nodeId);
            if (peer != null) {
                peer.disconnected = true;
                peer.answeredPollMicros = ControlMessage.NONE;
                removeReports(nodeId);
            }
        });
    }

    /** Forgets the replicas of the nodes that have not answered the recent polls. */
    void expireSilentPeers() {
        long nowMicros = clock.getMicros();
        runLocked(() -> peers.forEach((nodeId, peer) -> {
            if (peer.reachable && nowMicros - peer.contactMicros > SILENCE_MICROS) {
                peer.reachable = false;
                medianWallOffsetMicros = computeMedianWallOffset();
                update(() -> removeReports(nodeId));
            }
        }));
    }

    void setHorizon(long newHorizonMicros) {
        update(() -> horizonMicros = newHorizonMicros);
    }

    /** Returns the lowest watermark of the sources that hold the snapshot back, or {@link ControlMessage#NONE}. */
    long computeClusterWatermark(Catalog catalog) {
        return computeLocked(() -> {
            long lowestMicros = Long.MAX_VALUE;
            long highestFinishedMicros = ControlMessage.NONE;
            for (SourceDefinition definition : catalog.sources().values()) {
                if (!definition.staged()) {
                    SourceReports source = sources.get(definition.id());
                    ReplicaReport report = source == null ? null : source.getHighestServing();
                    if (report == null) {
                        return ControlMessage.NONE;
                    }
                    lowestMicros = Math.min(lowestMicros, report.getPinnableMicros());
                    highestFinishedMicros =
                            Math.max(highestFinishedMicros, report.progress().watermarkMicros());
                }
            }
            return lowestMicros == Long.MAX_VALUE ? highestFinishedMicros : lowestMicros;
        });
    }

    private void putReport(int nodeId, ReplicaReport report) {
        SourceReports source = sources.get(report.sourceId());
        if (source != null) {
            // A node with which no round trip has been measured is assumed to have had the same wall clock at its
            // start.
            PeerState leader = peers.get(report.progress().contact().nodeId());
            long contactMicros = report.progress().contact().steadyMicros();
            source.put(
                    nodeId,
                    report,
                    leader == null ? contactMicros : leader.convertTime(contactMicros),
                    clock.getMicros());
        }
    }

    /** This node counts as the earliest clock, because lag takes the later of the median and its own anyway. */
    private long computeMedianWallOffset() {
        long[] offsets = LongStream.concat(
                        LongStream.of(ImmutableView.OLDEST_MICROS),
                        peers.values().stream().filter(peer -> peer.reachable).mapToLong(peer -> peer.wallOffsetMicros))
                .sorted()
                .toArray();
        return offsets[offsets.length / 2];
    }

    private void removeReports(int nodeId) {
        sources.values().forEach(source -> source.remove(nodeId));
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
            current = new ImmutableView(published, horizonMicros, catalogVersion, clock, medianWallOffsetMicros);
            view = current;
        }
        return current;
    }

    private void waitForSubscription() {
        lock.lock();
        try {
            long remainingNanos = SUBSCRIPTION_WAIT_NANOS;
            while (subscribing && remainingNanos > 0 && !haveAllPeersAnswered()) {
                remainingNanos = changed.awaitNanos(remainingNanos);
            }
            subscribing = false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            lock.unlock();
        }
    }

    private boolean haveAllPeersAnswered() {
        return peers.values().stream()
                .allMatch(peer -> peer.disconnected || peer.answeredPollMicros >= subscriptionMicros);
    }

    private void update(Runnable change) {
        runLocked(() -> {
            change.run();
            view = null;
            changed.signalAll();
        });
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
            return computation.get();
        } finally {
            lock.unlock();
        }
    }
}
