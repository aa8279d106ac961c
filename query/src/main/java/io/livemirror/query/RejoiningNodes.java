package io.livemirror.query;

import io.livemirror.core.time.Clock;
import io.livemirror.core.vector.KeyHashes;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that this gateway has lost a connection to, and that are probably restarting. Such a node has neither
 * compiled code nor cached aggregates, so its fragments would stall every query for seconds. It first gets copies of
 * fragments, whose results are discarded, and then its sources one by one. Thread-safe.
 */
final class RejoiningNodes {
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long RAMP_UP_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final Clock clock;
    private final Set<Integer> usedNodeIds = ConcurrentHashMap.newKeySet();
    /** When each node sent its first result after the disconnection; empty until then. */
    private final Map<Integer, OptionalLong> rejoinNanos = new ConcurrentHashMap<>();

    RejoiningNodes(Clock clock) {
        this.clock = clock;
    }

    void recordResult(int nodeId) {
        usedNodeIds.add(nodeId);
        rejoinNanos.computeIfPresent(
                nodeId, (_, start) -> start.isPresent() ? start : OptionalLong.of(clock.getMonotonicNanos()));
    }

    /** Ignores a node that has never answered, because at a cluster's start no node is warmer than another. */
    void recordDisconnection(int nodeId) {
        if (usedNodeIds.contains(nodeId)) {
            rejoinNanos.put(nodeId, OptionalLong.empty());
        }
    }

    /** Returns for how much longer another replica should read {@code sourceId} in place of the one on {@code nodeId}. */
    long getRemainingWarmUpNanos(int nodeId, int sourceId) {
        OptionalLong start = rejoinNanos.get(nodeId);
        if (start == null) {
            return 0;
        }
        long elapsedNanos = start.isPresent() ? clock.getMonotonicNanos() - start.getAsLong() : 0;
        return Math.max(0, WARM_UP_NANOS + Math.floorMod(KeyHashes.hashLong(sourceId), RAMP_UP_NANOS) - elapsedNanos);
    }
}
