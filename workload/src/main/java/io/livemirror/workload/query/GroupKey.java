package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Timestamps;

/** A grouping expression: a column, truncated to a multiple of {@code unit}. */
record GroupKey(String sql, Column column, long unit) {
    static GroupKey of(Column column) {
        return new GroupKey(column.name(), column, 1);
    }

    /** Groups by day in UTC, which is the time zone of the benchmark's sessions. */
    static GroupKey ofDay(Column column) {
        return new GroupKey("date_trunc('day', " + column.name() + ")", column, Timestamps.MICROS_PER_DAY);
    }

    static GroupKey ofHour(Column column) {
        return new GroupKey("date_trunc('hour', " + column.name() + ")", column, 60 * Timestamps.MICROS_PER_MINUTE);
    }

    long computeCode(long[] row) {
        return row[column.index()] / unit;
    }

    String formatCode(long code) {
        return WorkloadQuery.formatValue(column, code * unit);
    }
}
