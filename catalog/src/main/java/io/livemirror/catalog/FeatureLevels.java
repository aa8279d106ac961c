package io.livemirror.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.transport.FeatureRange;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's {@linkplain FeatureRange feature level}, which rises once every node supports a higher one and never falls.
 *
 * @param clusterLevel is 0 until a node has registered
 * @param highestLevels what each node's release supports, by node id
 */
public record FeatureLevels(int clusterLevel, SortedMap<Integer, Integer> highestLevels) {
    static final FeatureLevels NONE = new FeatureLevels(0, Collections.emptySortedMap());

    /** Returns whether every node understands the formats and messages that release 0.7.0 added. */
    public boolean hasLevel5() {
        return clusterLevel >= 5;
    }

    /** Returns whether each of {@code nodeIds} has registered a release that supports a higher level than the cluster's. */
    public boolean canRaiseLevel(Set<Integer> nodeIds) {
        return !nodeIds.isEmpty() && nodeIds.stream().allMatch(id -> highestLevels.getOrDefault(id, 0) > clusterLevel);
    }

    /** Returns the levels once only {@code nodeIds} remain. The last node of an earlier release can leave instead of being upgraded. */
    FeatureLevels withRemainingNodes(Set<Integer> nodeIds) {
        if (!canRaiseLevel(nodeIds)) {
            return this;
        }
        SortedMap<Integer, Integer> levels = new TreeMap<>(highestLevels);
        levels.keySet().retainAll(nodeIds);
        return new FeatureLevels(Collections.min(levels.values()), levels);
    }

    /**
     * Records the release of {@code nodeId}, one of {@code nodeIds}, or throws if it is too old for the cluster's level. A lower level
     * than it supports rises at once, so the caller must have checked that no node runs at that level.
     */
    FeatureLevels withNode(int nodeId, FeatureRange supported, Set<Integer> nodeIds) {
        if (clusterLevel > supported.highestLevel()) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "the cluster has feature level %d, and this release supports %d to %d; run a newer release on node %d"
                            .formatted(clusterLevel, supported.lowestLevel(), supported.highestLevel(), nodeId));
        }
        int level = Math.max(clusterLevel, supported.lowestLevel());
        SortedMap<Integer, Integer> levels = new TreeMap<>();
        nodeIds.forEach(id -> levels.put(id, Math.max(level, highestLevels.getOrDefault(id, level))));
        levels.put(nodeId, supported.highestLevel());
        return new FeatureLevels(Collections.min(levels.values()), levels);
    }
}
