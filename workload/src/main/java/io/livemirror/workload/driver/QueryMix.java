package io.livemirror.workload.driver;

/**
 * The query clients of a run.
 *
 * @param probeCount connections that each send 10 lag probes a second
 * @param dashboardCount dashboards that each refresh once a second
 * @param analystRate the scans per second of all analyst connections together
 */
public record QueryMix(
        int probeCount, int dashboardCount, int analystCount, double analystRate, boolean usesAggregateCache) {
    public static final QueryMix DEFAULT = new QueryMix(21, 40, 600, 2, true);
    public static final QueryMix PROBES_ONLY = new QueryMix(21, 0, 0, 0, true);

    public QueryMix withAggregateCache(boolean isEnabled) {
        return new QueryMix(probeCount, dashboardCount, analystCount, analystRate, isEnabled);
    }

    public QueryMix withAnalystRate(double scansPerSecond) {
        return new QueryMix(probeCount, dashboardCount, analystCount, scansPerSecond, usesAggregateCache);
    }
}
