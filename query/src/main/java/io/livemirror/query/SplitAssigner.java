package io.livemirror.query;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.execution.scan.Stripes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one query's splits among the scan workers or the replicas, and remembers the workers that failed it. Each list of splits
 * has at most one per source. Thread-safe.
 */
final class SplitAssigner implements StripeQueue.Readers {
    /** A worker that has lost this many replicas may be the one that is cut off. */
    private static final int MAX_LOST_REPLICA_COUNT = 2;

    private static final int MAX_SMALL_STRIPE_COUNT = 1 << 16;
    private static final int MAX_SMALL_STRIPE_ROW_COUNT = 1 << 16;

    private final ReplicaChooser replicas;
    private final ScanWorkers workers;
    private final RemoteFragments remoteFragments;
    private final QueryRequest request;
    private final Set<Integer> failedWorkerIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Integer> lostReplicaCounts = new ConcurrentHashMap<>();
    private long stripeRowCount;

    SplitAssigner(ReplicaChooser replicas, ScanWorkers workers, RemoteFragments remoteFragments, QueryRequest request) {
        this.replicas = replicas;
        this.workers = workers;
        this.remoteFragments = remoteFragments;
        this.request = request;
    }

    boolean usesWorkers(ScanMode mode) {
        return !listWorkerIds(mode, failedWorkerIds::contains).isEmpty();
    }

    /** Groups the stripes of {@code splits} by node. {@code sourcesByReplica} has the replica that was chosen for each. */
    Map<Integer, List<Split>> assignSplits(
            List<Split> splits, Map<Integer, List<SourceDefinition>> sourcesByReplica, ScanMode mode) {
        return divideSplits(splits, sourcesByReplica, mode, listWorkerIds(mode, failedWorkerIds::contains));
    }

    /** Groups the stripes of {@code splits} by nodes other than {@code lateNodeId}, or returns nothing if there are none. */
    Map<Integer, List<Split>> findAlternatives(List<Split> splits, int lateNodeId, ScanMode mode) {
        List<Integer> workerIds = listWorkerIds(mode, id -> id == lateNodeId || failedWorkerIds.contains(id));
        if (!splits.getFirst().isOnScanWorker() || workerIds.isEmpty()) {
            return divideSplits(
                    splits,
                    replicas.findAlternatives(Split.listSources(splits), lateNodeId),
                    ScanMode.SHORT,
                    List.of());
        }
        Map<Integer, List<SourceDefinition>> sourcesByReplica = new TreeMap<>();
        splits.forEach(split -> sourcesByReplica
                .computeIfAbsent(split.replicaNodeId, _ -> new ArrayList<>())
                .add(split.source));
        return divideSplits(splits, sourcesByReplica, mode, workerIds);
    }

    /** Returns whether some of {@code splits} can be read on more than one node. */
    boolean hasSeveralReaders(List<Split> splits) {
        return splits.stream().anyMatch(split -> listCandidates(split).size() > 1);
    }

    /** Cuts {@code splits} into the pieces of a {@link StripeQueue}. The scan workers own them, or else the usual replicas. */
    Map<Integer, List<List<Split>>> cutPieces(List<Split> splits, ScanMode mode, long rowsPerSource) {
        List<Integer> workerIds = listWorkerIds(mode, failedWorkerIds::contains);
        List<SourceDefinition> sources = Split.listSources(splits);
        Map<Integer, List<Split>> splitsByOwnerId = workerIds.isEmpty()
                ? divideSplits(splits, replicas.assignToUsualReplicas(sources), ScanMode.SHORT, workerIds)
                : divideSplits(splits, replicas.assignScan(sources, true), mode, workerIds);
        long readerCount = splits.stream()
                .flatMap(split -> listCandidates(split).stream())
                .distinct()
                .count();
        long splitCount =
                splitsByOwnerId.values().stream().mapToLong(List::size).sum();
        // Each piece of a probe table repeats the builds, so there are only enough to use all nodes.
        long targetCount = switch (mode.stripedTableId()) {
            case Stripes.ALL_TABLES -> Math.ceilDiv(StripeQueue.PIECES_PER_NODE * readerCount, splitCount);
            case StripeAnalysis.NO_TABLE -> 1;
            default -> Math.ceilDiv(workerIds.isEmpty() ? readerCount : 1, splitCount);
        };
        long stripeCount = Math.clamp(rowsPerSource / getStripeRowCount(), 1, Stripes.SLOT_COUNT);
        int pieceCount = (int) Long.highestOneBit(Math.min(2 * targetCount - 1, stripeCount));
        // Row groups at the ends of a run of stripes are opened for two pieces.
        int runLength = (int) Long.highestOneBit(Math.max(1, stripeCount / pieceCount / 2));
        Map<Integer, List<List<Split>>> piecesByOwnerId = new TreeMap<>();
        splitsByOwnerId.forEach((ownerId, owned) -> piecesByOwnerId.put(
                ownerId,
                owned.stream()
                        .map(split -> cutSplit(split, pieceCount, runLength, mode))
                        .toList()));
        return piecesByOwnerId;
    }

    /** Deals runs of slots to the pieces in turn, because the gateway does not know which row ids a source has. */
    private List<Split> cutSplit(Split split, int pieceCount, int runLength, ScanMode mode) {
        if (pieceCount == 1) {
            return List.of(split);
        }
        long[] slotMasks = new long[pieceCount];
        for (int slot = 0; slot < Stripes.SLOT_COUNT; slot++) {
            slotMasks[slot / runLength % pieceCount] |= split.stripes.slotMask() & (1L << slot);
        }
        return Arrays.stream(slotMasks)
                .filter(mask -> mask != 0)
                .mapToObj(mask -> split.createCopy(
                        new Stripes(getStripeRowCount(), mask, mode.stripedTableId()), split.replicaNodeId))
                .toList();
    }

    @Override
    public List<Integer> listCandidates(Split split) {
        return Stream.concat(
                        replicas.listReplicaNodeIds(split.source).stream(),
                        workers.listWorkerIds(failedWorkerIds::contains).stream())
                .toList();
    }

    @Override
    public @Nullable Split adaptSplit(Split split, int nodeId, boolean isOwner) {
        if (workers.listWorkerIds(failedWorkerIds::contains).contains(nodeId)) {
            return split.isOnScanWorker() && replicas.canRead(split.source, split.replicaNodeId, true) ? split : null;
        }
        return replicas.canRead(split.source, nodeId, isOwner)
                ? split.createCopy(split.stripes, FragmentAssignment.OWN_REPLICA)
                : null;
    }

    @Override
    public boolean isSlow(int nodeId) {
        return replicas.isSlow(nodeId);
    }

    /** Records that {@code nodeId} did not finish {@code splits}, or throws if trying again is pointless. */
    void recordFailure(int nodeId, List<Split> splits, FragmentFailure failure) {
        boolean isUnavailable = failure.getKind() == FragmentFailure.Kind.UNAVAILABLE;
        int failedNodeId = nodeId;
        if (splits.isEmpty()
                || !splits.getFirst().isOnScanWorker()
                || failure.getKind() == FragmentFailure.Kind.QUERY_ERROR) {
            replicas.recordFailure(nodeId, Split.listSources(splits), failure);
        } else if (failure.getSourceId() == FragmentFailure.ALL_SOURCES) {
            failedWorkerIds.add(nodeId);
        } else {
            // A worker names a source if the cause is that source's replica.
            Split failed = splits.stream()
                    .filter(split -> failure.concernsSource(split.source.id()))
                    .findFirst()
                    .orElseThrow();
            failedNodeId = failed.replicaNodeId;
            if (isUnavailable && lostReplicaCounts.merge(nodeId, 1, Integer::sum) >= MAX_LOST_REPLICA_COUNT) {
                failedWorkerIds.add(nodeId);
            }
            // All workers report the loss of one replica, which counts once.
            if (!isUnavailable || replicas.getFailureCount(failedNodeId) == 0) {
                replicas.recordFailure(failedNodeId, List.of(failed.source), failure);
            }
        }
        if (isUnavailable) {
            remoteFragments.recordSilence(failedNodeId);
        }
    }

    /** Returns one size for the whole query. A replica keeps the bounds of the stripes on its heap, so a large table gets no tiny ones. */
    private synchronized long getStripeRowCount() {
        if (stripeRowCount == 0) {
            long rowCount = FragmentRunner.listScans(request.plan()).stream()
                    .mapToLong(scan -> request.estimatedRowCounts()
                            .applyAsLong(scan.table().id()))
                    .sum();
            stripeRowCount = Math.max(
                    request.stripeRowCount(),
                    Math.min(MAX_SMALL_STRIPE_ROW_COUNT, Long.highestOneBit(rowCount / MAX_SMALL_STRIPE_COUNT)));
        }
        return stripeRowCount;
    }

    private List<Integer> listWorkerIds(ScanMode mode, Predicate<Integer> isExcluded) {
        return mode.isLong() ? workers.listWorkerIds(isExcluded) : List.of();
    }

    private Map<Integer, List<Split>> divideSplits(
            List<Split> splits,
            Map<Integer, List<SourceDefinition>> sourcesByReplica,
            ScanMode mode,
            List<Integer> workerIds) {
        Map<Integer, Split> splitsBySourceId = new HashMap<>();
        splits.forEach(split -> splitsBySourceId.put(split.source.id(), split));
        StripeOwners owners = workerIds.isEmpty() ? null : workers.getOwners(Split.listSources(splits), workerIds);
        Set<Integer> busyNodeIds = new HashSet<>(sourcesByReplica.keySet());
        Map<Integer, List<Split>> splitsByNode = new TreeMap<>();
        long startNanos = System.nanoTime();
        sourcesByReplica.forEach((replicaId, sources) -> {
            for (SourceDefinition source : sources) {
                Split split = Objects.requireNonNull(splitsBySourceId.get(source.id()));
                long slotMask = split.stripes.slotMask();
                Map<Integer, Long> masksByNodeId;
                if (!mode.dividesSources(splits.size(), workerIds.size()) || !split.isDivisible()) {
                    masksByNodeId = Map.of(
                            owners == null ? replicaId : owners.getFirstOwnerId(source.id(), slotMask), slotMask);
                } else if (owners != null) {
                    masksByNodeId = owners.divideSlots(source.id(), slotMask);
                } else {
                    SortedSet<Integer> nodeIds =
                            new TreeSet<>(replicas.findIdleReplicas(source, busyNodeIds, startNanos));
                    nodeIds.add(replicaId);
                    busyNodeIds.addAll(nodeIds);
                    masksByNodeId = alternateSlots(slotMask, List.copyOf(nodeIds));
                }
                masksByNodeId.forEach((nodeId, mask) -> splitsByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(split.createCopy(
                                mask == slotMask
                                        ? split.stripes
                                        : new Stripes(getStripeRowCount(), mask, mode.stripedTableId()),
                                owners == null ? FragmentAssignment.OWN_REPLICA : replicaId)));
            }
        });
        return splitsByNode;
    }

    private static Map<Integer, Long> alternateSlots(long slotMask, List<Integer> nodeIds) {
        Map<Integer, Long> masksByNodeId = new TreeMap<>();
        for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
            masksByNodeId.merge(
                    nodeIds.get(Long.numberOfTrailingZeros(remaining) % nodeIds.size()),
                    Long.lowestOneBit(remaining),
                    Long::sum);
        }
        return masksByNodeId;
    }
}
