package io.livemirror.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.transport.FeatureRange;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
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

    /** Returns whether every node understands the formats and messages that release 0.4.0 added. */
    public boolean hasLevel2() {
        return clusterLevel >= 2;
    }

    /** Returns whether every node understands the formats and messages that release 0.5.0 added. */
    public boolean hasLevel3() {
        return clusterLevel >= 3;
    }

    /** Returns whether every node understands the formats and messages that release 0.6.0 added. */
    public boolean hasLevel4() {
        return clusterLevel >= 4;
    }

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

    /** Returns those of {@code nodeIds} that have registered a release without feature level 4. */
    public List<Integer> listNodeIdsBelowLevel4(Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(id -> highestLevels.getOrDefault(id, Integer.MAX_VALUE) < 4)
                .toList();
    }

    /** Records the release of {@code nodeId}, one of {@code nodeIds}, or throws if it cannot run at the cluster's level. */
    FeatureLevels withNode(int nodeId, FeatureRange supported, Set<Integer> nodeIds) {
        int level = clusterLevel == 0 ? supported.lowestLevel() : clusterLevel;
        if (!supported.containsLevel(level)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "the cluster has feature level %d, and this release supports %d to %d; run %s release on node %d"
                            .formatted(
                                    level,
                                    supported.lowestLevel(),
                                    supported.highestLevel(),
                                    level > supported.highestLevel() ? "a newer" : "an intermediate",
                                    nodeId));
        }
        SortedMap<Integer, Integer> levels = new TreeMap<>();
        nodeIds.forEach(id -> levels.put(id, highestLevels.getOrDefault(id, level)));
        levels.put(nodeId, supported.highestLevel());
        return new FeatureLevels(Collections.min(levels.values()), levels);
    }
}
