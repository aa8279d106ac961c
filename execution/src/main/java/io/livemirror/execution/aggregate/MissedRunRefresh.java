package io.livemirror.execution.aggregate;

import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scan.PinnedSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A refresh that is repeated while a periodic query misses its runs, as when gateways refuse a stale snapshot. Storage would
 * otherwise drop the deletions that its aggregates need, and all dashboards would scan again at the same moment. For one
 * thread at a time.
 */
public final class MissedRunRefresh extends CacheRefresh {
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After this many consecutive refreshes of a source that were scans, more of them would only slow an overloaded node. */
    private static final int MAX_SCAN_COUNT = 2;

    private final ScanAggregate aggregate;
    private final AggregateCache.Query query;
    private final Map<Integer, Integer> scanCountsBySourceId = new HashMap<>();

    MissedRunRefresh(ScanAggregate aggregate, AggregateCache.Query query, Map<Integer, String> sourceNamesById) {
        super(aggregate, query, List.of());
        this.aggregate = aggregate;
        this.query = query;
        getSourceNamesById().putAll(sourceNamesById);
    }

    @Override
    public long getDelayNanos() {
        return query.getLastRun().getIntervalNanos() + GRACE_NANOS;
    }

    @Override
    public void refreshSource(PinnedSource source, OperatorContext context) {
        query.recordMissedRun();
        int scanCount = scanCountsBySourceId.getOrDefault(source.id(), 0);
        if (query.findSharedPartial() != null) {
            super.refreshSource(source, context);
        } else if (scanCount < MAX_SCAN_COUNT) {
            CachedScan scan = new CachedScan(aggregate, query, List.of(source), context);
            if (scan.countUncachedRows() == 0) {
                scan.updatePartials(this::isObsolete);
                scanCountsBySourceId.put(source.id(), scan.hasLackedDeletions() ? scanCount + 1 : 0);
            } else {
                scanCountsBySourceId.put(source.id(), MAX_SCAN_COUNT);
            }
        }
    }
}
