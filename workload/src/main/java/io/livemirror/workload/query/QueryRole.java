package io.livemirror.workload.query;

/** The kind of client that runs a query. */
public enum QueryRole {
    PROBE,
    DASHBOARD,
    ANALYST,
    /** A client of the {@code analyst-mix} scenario, which has its own limits. */
    MIX,
    /** A scheduled client of the scenario {@code join-dashboards} or {@code tenant-queries}, which has its own limits. */
    ADDED,
    /** Compares whole tables with the generator's. */
    AUDIT
}
