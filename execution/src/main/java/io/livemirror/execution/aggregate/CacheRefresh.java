package io.livemirror.execution.aggregate;

import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scan.PinnedSource;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An update of a periodic query's cached aggregates, shortly before its next run is expected. That run then corrects them
 * only for the changes since the update. A refresh that is late, fails or never runs affects no answer.
 */
public final class CacheRefresh {
    private final ScanAggregate aggregate;
    private final AggregateCache.Query query;
    private final AggregateCache.Run run;
    private final Map<Integer, String> sourceNamesById = new LinkedHashMap<>();

    CacheRefresh(ScanAggregate aggregate, AggregateCache.Query query, List<PinnedSource> sources) {
        this.aggregate = aggregate;
        this.query = query;
        run = query.getLastRun();
        sources.forEach(source -> sourceNamesById.put(source.id(), source.name()));
    }

    /** Returns how long after the query's last run the refresh should start. */
    public long getDelayNanos() {
        return run.getRefreshDelayNanos();
    }

    public ZoneId getTimeZone() {
        return aggregate.shape().timeZone();
    }

    public Map<Integer, String> getSourceNamesById() {
        return sourceNamesById;
    }

    /** Returns whether the query has run again or left the cache, so that the refresh is useless. */
    public boolean isObsolete() {
        return query.isClosed() || query.getLastRun() != run;
    }

    /** Updates the aggregates of one source on the calling thread. Each source may have its own timestamp. */
    public void refreshSource(PinnedSource source, OperatorContext context) {
        new CachedScan(aggregate, query, List.of(source), context).updatePartials(this::isObsolete);
    }
}
