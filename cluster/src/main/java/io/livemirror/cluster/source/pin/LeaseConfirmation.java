package io.livemirror.cluster.source.pin;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The replicas' answers about one lease. Thread-safe. */
public final class LeaseConfirmation {
    final SnapshotLease lease;
    private final BitSet pendingSourceIds;
    private final Map<Integer, BitSet> refusedSourceIdsByNode = new HashMap<>();

    /** What the answers so far mean. */
    public enum State {
        PENDING,
        /** A replica of each reachable source has pinned the snapshot, and passes the lease on to all other nodes. */
        CONFIRMED,
        /** All replicas of a source have discarded the snapshot. */
        REFUSED
    }

    LeaseConfirmation(SnapshotLease lease) {
        this.lease = lease;
        pendingSourceIds = (BitSet) lease.sourceIds().clone();
    }

    public synchronized State computeState(WatermarkView view) {
        State state = State.CONFIRMED;
        for (int sourceId : pendingSourceIds.stream().toArray()) {
            if (listUndecidedNodeIds(sourceId, view).findAny().isPresent()) {
                state = State.PENDING;
            } else if (!view.listReplicas(sourceId).isEmpty()) {
                return State.REFUSED;
            }
        }
        return state;
    }

    /** Returns the state once it is not pending, or after {@code timeoutNanos}. */
    public synchronized State waitForAnswers(WatermarkView view, long timeoutNanos) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (computeState(view) == State.PENDING && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return computeState(view);
    }

    synchronized List<Integer> listAwaitedNodeIds(WatermarkView view) {
        return pendingSourceIds.stream()
                .boxed()
                .flatMap(sourceId -> listUndecidedNodeIds(sourceId, view))
                .distinct()
                .toList();
    }

    synchronized void recordAnswer(int nodeId, BitSet pinnedSourceIds, BitSet refusedSourceIds) {
        pendingSourceIds.andNot(pinnedSourceIds);
        refusedSourceIdsByNode.put(nodeId, refusedSourceIds);
        notifyAll();
    }

    private Stream<Integer> listUndecidedNodeIds(int sourceId, WatermarkView view) {
        return view.listReplicas(sourceId).stream()
                .map(SourceWatermark.Replica::nodeId)
                .filter(nodeId -> !refusedSourceIdsByNode
                        .getOrDefault(nodeId, new BitSet())
                        .get(sourceId));
    }
}
