package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SilentSource;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Decides which sources the catalog lists as {@linkplain SilentSource silent}, so that the others can discard their history. The balancer calls it
 * once a second.
 */
public final class SilentSourceMonitor {
    private static final int SILENT_ROUND_COUNT = 10;

    /** Less history costs little, and lets the snapshot follow a source that resumes. */
    private static final long MIN_RETAINED_CHANGE_COUNT = 20_000;

    /** Without a source that follows the clock, the timestamps may be those of an old log, which the others need never reach. */
    private static final long MAX_LIVE_LAG_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** Each snapshot can retain a checkpoint of every source. A source that needs a further one is not listed, and stops the horizon. */
    private static final int MAX_SNAPSHOT_COUNT = 8;

    private final WatermarkTable watermarks;
    private final long minRetainedChangeCount;
    private final Map<Integer, Standstill> standstills = new HashMap<>();
    private final Map<Integer, Long> changeCounts = new HashMap<>();
    private long totalChangeCount;
    private long roundCount;

    /** A watermark, with the monitor's counts when it was first seen. */
    private record Standstill(long watermarkMicros, long roundCount, long totalChangeCount) {}

    public SilentSourceMonitor(WatermarkTable watermarks) {
        this(watermarks, MIN_RETAINED_CHANGE_COUNT);
    }

    public SilentSourceMonitor(WatermarkTable watermarks, long minRetainedChangeCount) {
        this.watermarks = watermarks;
        this.minRetainedChangeCount = minRetainedChangeCount;
    }

    /** Returns the silent sources that the successor of {@code catalog} should have. */
    public SortedMap<Integer, SilentSource> runRound(Catalog catalog) {
        WatermarkView view = watermarks.getCurrentView();
        List<SourceStatus> statuses = watermarks.getCurrentStatuses().stream()
                .filter(status -> isActive(catalog, status.sourceId()) && view.findSource(status.sourceId()) != null)
                .sorted(Comparator.comparingLong(SourceStatus::watermarkMicros))
                .toList();
        recordProgress(catalog, statuses);
        boolean hasLiveSource = statuses.stream()
                .anyMatch(status ->
                        !status.finished() && status.watermarkMicros() > view.getClusterMicros() - MAX_LIVE_LAG_MICROS);

        SortedMap<Integer, SilentSource> silentSources = new TreeMap<>(catalog.silentSources());
        silentSources.keySet().removeIf(sourceId -> !isActive(catalog, sourceId));
        for (SourceStatus status : statuses) {
            SilentSource previous = silentSources.get(status.sourceId());
            long watermarkMicros = status.watermarkMicros();
            if (status.finished() || (previous != null && hasCaughtUp(previous, watermarkMicros, view))) {
                silentSources.remove(status.sourceId());
            } else if (hasLiveSource
                    && isRetainingHistory(status.sourceId())
                    && catalog.features().hasLevel5()) {
                long snapshotMicros = previous != null
                        ? previous.snapshotMicros()
                        : watermarkMicros >= view.getHorizonMicros() ? watermarkMicros : SilentSource.NO_SNAPSHOT;
                if (canHoldSnapshot(silentSources.values(), snapshotMicros)) {
                    silentSources.put(status.sourceId(), new SilentSource(watermarkMicros, snapshotMicros));
                }
            }
        }
        return silentSources;
    }

    private static boolean canHoldSnapshot(Collection<SilentSource> silentSources, long snapshotMicros) {
        return LongStream.concat(
                                silentSources.stream().mapToLong(SilentSource::snapshotMicros),
                                LongStream.of(snapshotMicros))
                        .filter(micros -> micros != SilentSource.NO_SNAPSHOT)
                        .distinct()
                        .count()
                <= MAX_SNAPSHOT_COUNT;
    }

    private static boolean isActive(Catalog catalog, int sourceId) {
        SourceDefinition source = catalog.sources().get(sourceId);
        return source != null && !source.staged();
    }

    private static boolean hasCaughtUp(SilentSource silent, long watermarkMicros, WatermarkView view) {
        return view.getHorizonMicros() != SourceWatermark.NO_WATERMARK
                && watermarkMicros > silent.watermarkMicros()
                && watermarkMicros >= view.getHorizonMicros();
    }

    private void recordProgress(Catalog catalog, List<SourceStatus> statuses) {
        roundCount++;
        standstills.keySet().retainAll(catalog.sources().keySet());
        changeCounts.keySet().retainAll(catalog.sources().keySet());
        for (SourceStatus status : statuses) {
            Long previousCount = changeCounts.put(status.sourceId(), status.changeCount());
            totalChangeCount += previousCount == null ? 0 : Math.max(0, status.changeCount() - previousCount);
        }
        for (SourceStatus status : statuses) {
            standstills.merge(
                    status.sourceId(),
                    new Standstill(status.watermarkMicros(), roundCount, totalChangeCount),
                    (previous, current) -> previous.watermarkMicros == current.watermarkMicros ? previous : current);
        }
    }

    private boolean isRetainingHistory(int sourceId) {
        Standstill standstill = Objects.requireNonNull(standstills.get(sourceId));
        return roundCount - standstill.roundCount >= SILENT_ROUND_COUNT
                && totalChangeCount - standstill.totalChangeCount >= minRetainedChangeCount;
    }
}
