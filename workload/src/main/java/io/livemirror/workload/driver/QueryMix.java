package io.livemirror.workload.driver;

import org.jspecify.annotations.Nullable;

/**
 * The query clients of a run.
 *
 * @param probeCount connections that each send 10 lag probes a second
 * @param dashboardCount dashboards that each refresh once a second
 * @param analystRate the scans per second of all analyst connections together
 * @param excludedSourceIndex the source that one more dashboard of each template leaves out, or null
 */
public record QueryMix(
        int probeCount,
        int dashboardCount,
        int analystCount,
        double analystRate,
        boolean usesAggregateCache,
        @Nullable Integer excludedSourceIndex) {
    public static final QueryMix DEFAULT = new QueryMix(21, 40, 600, 2, true, null);
    public static final QueryMix PROBES_ONLY = new QueryMix(21, 0, 0, 0, true, null);

    public QueryMix(
            int probeCount, int dashboardCount, int analystCount, double analystRate, boolean usesAggregateCache) {
        this(probeCount, dashboardCount, analystCount, analystRate, usesAggregateCache, null);
    }

    public QueryMix withAggregateCache(boolean isEnabled) {
        return new QueryMix(probeCount, dashboardCount, analystCount, analystRate, isEnabled, excludedSourceIndex);
    }

    public QueryMix withAnalystRate(double scansPerSecond) {
        return new QueryMix(
                probeCount, dashboardCount, analystCount, scansPerSecond, usesAggregateCache, excludedSourceIndex);
    }

    public QueryMix withoutAnalysts() {
        return new QueryMix(probeCount, dashboardCount, 0, 0, usesAggregateCache, excludedSourceIndex);
    }

    public QueryMix withExcludedSource(int sourceIndex) {
        return new QueryMix(probeCount, dashboardCount, analystCount, analystRate, usesAggregateCache, sourceIndex);
    }
}
