package io.livemirror.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The stripes of a long scan that no node has been given yet. A node pulls a <em>unit</em> of them whenever it runs fewer than two, so a slow node does less. Each
 * unit is a fragment of its own, whose result counts once it is complete. For one thread. See journal/decisions/pulled-stripes.md.
 *
 * <p>A <em>piece</em> is the smallest part of a unit. Its owner is the node that has its columns cached, and takes pieces from the front. A node that has none left
 * takes those of others from the back, so the same few pieces move in every query, and only they are cached twice.
 */
final class StripeQueue {
    static final int PIECES_PER_NODE = 8;

    /** The second unit runs while the result of the first and the next request are in transit. */
    private static final int MAX_RUNNING_UNIT_COUNT = 2;

    /** A unit has this fraction of its owner's remaining pieces, so that the last ones are small. */
    private static final int UNIT_DIVISOR = 4;

    /** Four times what it costs to send and merge a row. Each unit of a grouping can return every group. */
    private static final long MIN_NANOS_PER_RESULT_ROW = 400;

    /** How long an owner's pieces wait for it to apply the snapshot, before it takes those of others instead. */
    private static final long OWNER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double LATE_FACTOR = 1.5;
    private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Readers readers;
    private final long startNanos;
    private final Map<Integer, NodeState> nodes = new TreeMap<>();
    private long minUnitNanos;
    private double pieceCpuNanos;
    private long completedPieceCount;
    private long completedCpuNanos;
    private long completedElapsedNanos;
    private int queuedCount;

    /** The nodes that can read a split. */
    interface Readers {
        /** Returns those that may be able to, now or later. */
        List<Integer> listCandidates(Split split);

        /** Returns the split as {@code nodeId} would read it, or null if that node cannot read it now. */
        @Nullable
        Split adaptSplit(Split split, int nodeId, boolean isOwner);

        boolean isSlow(int nodeId);
    }

    /** Splits of different sources that one node reads in one fragment. */
    record Unit(int nodeId, List<Split> splits, int pieceCount, boolean hasMoved, long startNanos) {}

    /** One owner's pieces of one source. */
    private record SourcePieces(NodeState owner, Deque<Split> pieces) {}

    private static final class NodeState {
        final int id;
        final List<SourcePieces> ownPieces = new ArrayList<>();
        final List<SourcePieces> otherPieces = new ArrayList<>();
        int queuedCount;
        int runningCount;

        NodeState(int id) {
            this.id = id;
        }
    }

    /**
     * @param piecesByOwnerId has a list for each of an owner's sources
     * @param expectedNanos the CPU time of all pieces
     * @param minUnitNanos the CPU time below which a unit is not worth its fixed cost
     */
    StripeQueue(
            Map<Integer, List<List<Split>>> piecesByOwnerId,
            Readers readers,
            long expectedNanos,
            long minUnitNanos,
            long nowNanos) {
        this.readers = readers;
        this.minUnitNanos = minUnitNanos;
        startNanos = nowNanos;
        piecesByOwnerId.forEach((ownerId, sources) -> sources.forEach(pieces -> addPieces(ownerId, pieces)));
        pieceCpuNanos = (double) expectedNanos / queuedCount;
    }

    private void addPieces(int ownerId, List<Split> pieces) {
        NodeState owner = nodes.computeIfAbsent(ownerId, NodeState::new);
        SourcePieces source = new SourcePieces(owner, new ArrayDeque<>(pieces));
        owner.ownPieces.add(source);
        owner.queuedCount += pieces.size();
        queuedCount += pieces.size();
        for (int nodeId : readers.listCandidates(pieces.getFirst())) {
            if (nodeId != ownerId) {
                nodes.computeIfAbsent(nodeId, NodeState::new).otherPieces.add(source);
            }
        }
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    /** Returns the units that nodes have room for. Each must be passed to {@link #recordEnd}. */
    List<Unit> takeUnits(long nowNanos) {
        List<Unit> units = new ArrayList<>();
        // Every owner gets its first unit before any gets a second, and before pieces move.
        for (int limit = 1; limit <= MAX_RUNNING_UNIT_COUNT; limit++) {
            for (boolean movesPieces : List.of(false, true)) {
                for (NodeState node : nodes.values()) {
                    Unit unit = !isEmpty() && node.runningCount < (readers.isSlow(node.id) ? 1 : limit)
                            ? takeUnit(node, movesPieces, nowNanos)
                            : null;
                    if (unit != null) {
                        node.runningCount++;
                        units.add(unit);
                    }
                }
            }
        }
        return units;
    }

    private @Nullable Unit takeUnit(NodeState node, boolean movesPieces, long nowNanos) {
        if (!movesPieces) {
            return takePieces(node, selectReadable(node.ownPieces, node), nowNanos);
        }
        boolean isOwnerAwaited = nowNanos - startNanos < OWNER_TIMEOUT_NANOS;
        if (isOwnerAwaited && (node.queuedCount > 0 || readers.isSlow(node.id))) {
            return null;
        }
        List<SourcePieces> sources = new ArrayList<>(selectReadable(node.otherPieces, node));
        // An owner that is making progress finishes its last pieces no later than a slow node would.
        sources.removeIf(source -> readers.isSlow(node.id) && source.owner.runningCount > 0);
        sources.stream()
                .map(SourcePieces::owner)
                .max(Comparator.comparingInt(owner -> owner.queuedCount))
                .ifPresent(owner -> sources.removeIf(source -> source.owner.id != owner.id));
        return takePieces(node, sources, nowNanos);
    }

    private List<SourcePieces> selectReadable(List<SourcePieces> sources, NodeState node) {
        sources.removeIf(source -> source.pieces.isEmpty());
        return sources.stream()
                .filter(source ->
                        readers.adaptSplit(source.pieces.getFirst(), node.id, source.owner.id == node.id) != null)
                .toList();
    }

    /** All {@code sources} have one owner. It takes from the longest, so that each source's other replica can help to the end. */
    private @Nullable Unit takePieces(NodeState node, List<SourcePieces> sources, long nowNanos) {
        if (sources.isEmpty()) {
            return null;
        }
        NodeState owner = sources.getFirst().owner;
        boolean isOwner = owner.id == node.id;
        long targetCount = Math.max(
                readers.isSlow(node.id) ? 1 : Math.ceilDiv(owner.queuedCount, UNIT_DIVISOR),
                Math.round(minUnitNanos / Math.max(1, pieceCpuNanos)));
        Map<Integer, Split> splitsBySourceId = new TreeMap<>();
        int pieceCount = 0;
        for (; pieceCount < targetCount; pieceCount++) {
            Deque<Split> pieces = sources.stream()
                    .map(SourcePieces::pieces)
                    .max(Comparator.comparingInt(Deque::size))
                    .orElseThrow();
            Split piece = pieces.isEmpty()
                    ? null
                    : readers.adaptSplit(isOwner ? pieces.getFirst() : pieces.getLast(), node.id, isOwner);
            if (piece == null) {
                break;
            }
            var _ = isOwner ? pieces.removeFirst() : pieces.removeLast();
            splitsBySourceId.merge(piece.source.id(), piece, Split::addStripes);
        }
        owner.queuedCount -= pieceCount;
        queuedCount -= pieceCount;
        return pieceCount == 0
                ? null
                : new Unit(node.id, List.copyOf(splitsBySourceId.values()), pieceCount, !isOwner, nowNanos);
    }

    /** Records that {@code unit} no longer runs, for whatever reason. */
    void recordEnd(Unit unit) {
        Objects.requireNonNull(nodes.get(unit.nodeId)).runningCount--;
    }

    void recordCompletion(Unit unit, long cpuNanos, long resultRowCount, long nowNanos) {
        completedPieceCount += unit.pieceCount;
        completedCpuNanos += cpuNanos;
        completedElapsedNanos += nowNanos - unit.startNanos;
        pieceCpuNanos = (double) completedCpuNanos / completedPieceCount;
        minUnitNanos = Math.max(minUnitNanos, resultRowCount * MIN_NANOS_PER_RESULT_ROW);
    }

    /** Returns the time until {@code unit} has taken so much longer than the completed ones that another node should run it too. */
    long getNanosUntilLate(Unit unit, long nowNanos) {
        // Without a completed unit, one core sets the pace.
        double pieceNanos =
                completedPieceCount == 0 ? 2 * pieceCpuNanos : (double) completedElapsedNanos / completedPieceCount;
        return (long) (LATE_FACTOR * pieceNanos * unit.pieceCount) + MIN_LATE_NANOS - (nowNanos - unit.startNanos);
    }

    boolean isIdle(int nodeId) {
        NodeState node = nodes.get(nodeId);
        return node == null || node.queuedCount + node.runningCount == 0;
    }

    /** Returns when to look again whether a replica has applied the snapshot, for which there is no signal. */
    long getPollNanos(long nowNanos) {
        return Math.clamp((nowNanos - startNanos) / 8, MIN_POLL_NANOS, MAX_POLL_NANOS);
    }

    /** Returns whether the queued pieces have no reader, although their owners have had time to apply the snapshot. Call it after {@link #takeUnits}. */
    boolean isStalled(long nowNanos) {
        return !isEmpty()
                && nowNanos - startNanos >= OWNER_TIMEOUT_NANOS
                && nodes.values().stream().allMatch(node -> node.runningCount == 0);
    }

    /** Empties the queue, and returns one split for each source. */
    List<Split> takeRemainingSplits() {
        Map<Integer, Split> splitsBySourceId = new HashMap<>();
        for (NodeState node : nodes.values()) {
            for (SourcePieces source : node.ownPieces) {
                source.pieces.forEach(piece -> splitsBySourceId.merge(piece.source.id(), piece, Split::addStripes));
                source.pieces.clear();
            }
            node.queuedCount = 0;
        }
        queuedCount = 0;
        return List.copyOf(splitsBySourceId.values());
    }
}
