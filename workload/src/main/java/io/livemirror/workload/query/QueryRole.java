package io.livemirror.workload.query;

/** The kind of client that runs a query. */
public enum QueryRole {
    PROBE,
    DASHBOARD,
    ANALYST,
    /** Compares whole tables with the generator's. */
    AUDIT
}
