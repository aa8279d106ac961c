package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.SourceDefinition;
import java.util.List;
import java.util.Map;

/**
 * The timestamps at which a query reads its sources.
 *
 * @param snapshotMicros that of all sources that are not late; if all are, the newest of theirs
 * @param lateMicrosBySourceId those of the sources that {@code max_late_sources} lets it read at their own watermarks
 */
public record ReadTimestamps(long snapshotMicros, Map<Integer, Long> lateMicrosBySourceId) {
    public ReadTimestamps(long snapshotMicros) {
        this(snapshotMicros, Map.of());
    }

    public long getMicros(int sourceId) {
        Long lateMicros = lateMicrosBySourceId.isEmpty() ? null : lateMicrosBySourceId.get(sourceId);
        return lateMicros == null ? snapshotMicros : lateMicros;
    }

    public long computeOldestMicros() {
        return lateMicrosBySourceId.values().stream().reduce(snapshotMicros, Math::min);
    }

    /** Returns whether some source is read at {@code timestampMicros}. */
    public boolean containsTimestamp(long timestampMicros) {
        return snapshotMicros == timestampMicros || lateMicrosBySourceId.containsValue(timestampMicros);
    }

    public List<SourceDefinition> omitLateSources(List<SourceDefinition> sources) {
        return lateMicrosBySourceId.isEmpty()
                ? sources
                : sources.stream()
                        .filter(source -> !lateMicrosBySourceId.containsKey(source.id()))
                        .toList();
    }
}
