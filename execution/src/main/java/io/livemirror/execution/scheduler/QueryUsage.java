package io.livemirror.execution.scheduler;

/** What a query has used on all nodes together, and how long it has waited for admission. */
public record QueryUsage(long queuedNanos, long cpuNanos, long scannedRowCount) {
    public static final String SCANNED_ROWS_COUNTER = "Rows scanned";
    public static final QueryUsage NONE = new QueryUsage(0, 0, 0);

    public QueryUsage addUsage(QueryUsage other) {
        return new QueryUsage(
                queuedNanos + other.queuedNanos, cpuNanos + other.cpuNanos, scannedRowCount + other.scannedRowCount);
    }

    public QueryUsage subtractUsage(QueryUsage other) {
        return new QueryUsage(
                queuedNanos - other.queuedNanos, cpuNanos - other.cpuNanos, scannedRowCount - other.scannedRowCount);
    }
}
