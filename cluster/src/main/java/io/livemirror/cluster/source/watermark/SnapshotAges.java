package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.LagStage;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The sums of samples of a gateway's snapshot age, by stage and by the source that held the snapshot back. Thread-safe. */
public final class SnapshotAges {
    private final Map<LagStage, Double> secondsByStage = new EnumMap<>(LagStage.class);
    private final Map<Integer, Long> countsBySourceId = new HashMap<>();

    public synchronized double getTotalSeconds(LagStage stage) {
        return secondsByStage.getOrDefault(stage, 0.0);
    }

    public synchronized Map<Integer, Long> getCountsBySourceId() {
        return Map.copyOf(countsBySourceId);
    }

    synchronized void addSample(int sourceId, Map<LagStage, Long> sampleMicrosByStage) {
        countsBySourceId.merge(sourceId, 1L, Long::sum);
        sampleMicrosByStage.forEach((stage, micros) -> secondsByStage.merge(stage, micros / 1e6, Double::sum));
    }

    synchronized void retainSources(Set<Integer> sourceIds) {
        countsBySourceId.keySet().retainAll(sourceIds);
    }
}
