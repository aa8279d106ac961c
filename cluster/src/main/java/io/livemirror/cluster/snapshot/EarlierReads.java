package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceWatermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a session's earlier queries have read ahead of the snapshot that all its sources share.
 *
 * @param requiredMicrosBySourceId the timestamps of the queries that had late sources. No source is read before its own again.
 * @param preferredMicros the last snapshot, which may have been of only some sources. A query waits for it while that is brief.
 */
public record EarlierReads(Map<Integer, Long> requiredMicrosBySourceId, long preferredMicros) {
    public static final EarlierReads NONE = new EarlierReads(Map.of(), SourceWatermark.NO_WATERMARK);

    public EarlierReads addRead(List<SourceDefinition> sources, ReadTimestamps timestamps) {
        if (timestamps.lateMicrosBySourceId().isEmpty()) {
            return this;
        }
        Map<Integer, Long> required = new HashMap<>(requiredMicrosBySourceId);
        for (SourceDefinition source : sources) {
            required.merge(source.id(), timestamps.getMicros(source.id()), Math::max);
        }
        return new EarlierReads(required, preferredMicros);
    }

    public EarlierReads withPreferred(long micros) {
        return new EarlierReads(requiredMicrosBySourceId, micros);
    }

    /** Returns the lowest timestamps at which {@code sources} can be read together. */
    SnapshotFloors.Floor computeFloor(List<SourceDefinition> sources) {
        long requiredMicros = SourceWatermark.NO_WATERMARK;
        if (!requiredMicrosBySourceId.isEmpty()) {
            for (SourceDefinition source : sources) {
                requiredMicros =
                        Math.max(requiredMicros, requiredMicrosBySourceId.getOrDefault(source.id(), requiredMicros));
            }
        }
        return new SnapshotFloors.Floor(requiredMicros, Math.max(requiredMicros, preferredMicros));
    }
}
