package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceWatermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Remembers a gateway's snapshots, so that later ones are not older. Thread-safe. */
final class SnapshotFloors {
    private static final int MIN_PRUNED_COUNT = 1024;

    private final Map<Integer, Long> highestMicrosBySourceId = new HashMap<>();
    private final Map<Selection, Choice> choices = new HashMap<>();
    private int prunedCount = MIN_PRUNED_COUNT;

    /** The settings that select sources. What they select changes as sources are created, activated and dropped. */
    private record Selection(List<String> sourceNames, List<String> excludedSourceNames) {
        Selection(SnapshotOptions options) {
            this(options.sourceNames(), options.excludedSourceNames());
        }
    }

    private record Choice(List<SourceDefinition> sources, Floor floor) {}

    /**
     * The lowest timestamps for a snapshot. They differ only after a snapshot of finished sources, whose timestamp is the
     * clock's: a new source with old timestamps may never reach that, and need only reach their last transaction.
     */
    record Floor(long requiredMicros, long preferredMicros) {
        static final Floor NONE = new Floor(SourceWatermark.NO_WATERMARK, SourceWatermark.NO_WATERMARK);

        Floor raiseTo(Floor other) {
            return new Floor(
                    Math.max(requiredMicros, other.requiredMicros), Math.max(preferredMicros, other.preferredMicros));
        }
    }

    /** Returns the highest timestamp at or after which each of {@code sources} has been read. */
    synchronized long findReadMicros(List<SourceDefinition> sources) {
        long lowestMicros = sources.isEmpty() ? SourceWatermark.NO_WATERMARK : Long.MAX_VALUE;
        for (SourceDefinition source : sources) {
            lowestMicros = Math.min(
                    lowestMicros, highestMicrosBySourceId.getOrDefault(source.id(), SourceWatermark.NO_WATERMARK));
        }
        return lowestMicros;
    }

    /** Returns what the sources that {@code options} did not select last time must reach to join the others. */
    synchronized Floor findFloor(List<SourceDefinition> sources, SnapshotOptions options) {
        Choice previous = choices.get(new Selection(options));
        return previous != null && haveCommonSource(previous.sources, sources) ? previous.floor : Floor.NONE;
    }

    synchronized void recordRead(List<SourceDefinition> sources, ReadTimestamps timestamps) {
        sources.forEach(
                source -> highestMicrosBySourceId.merge(source.id(), timestamps.getMicros(source.id()), Math::max));
    }

    /** Records a snapshot of all {@code sources} that {@code options} select. */
    synchronized void recordSnapshot(
            List<SourceDefinition> sources, SnapshotOptions options, Floor floor, long horizonMicros) {
        recordRead(sources, new ReadTimestamps(floor.preferredMicros));
        choices.put(new Selection(options), new Choice(sources, floor.raiseTo(findFloor(sources, options))));
        if (choices.size() > prunedCount) {
            // The horizon is a floor for every selection.
            choices.values().removeIf(choice -> choice.floor.requiredMicros <= horizonMicros);
            prunedCount = MIN_PRUNED_COUNT + 2 * choices.size();
        }
    }

    private static boolean haveCommonSource(List<SourceDefinition> first, List<SourceDefinition> second) {
        return first.stream().anyMatch(source -> second.stream().anyMatch(other -> other.id() == source.id()));
    }
}
