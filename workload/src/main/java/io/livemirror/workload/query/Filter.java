package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Timestamps;

/**
 * A predicate that accepts a range of one column's values, and never null.
 *
 * @param relativeToNow whether the bounds are offsets from {@code now()}
 */
record Filter(String sql, Column column, long minimum, long maximum, boolean relativeToNow) {
    /** Beyond every generated value, and small enough to be added to a timestamp. */
    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    static Filter matchValue(Column column, long value) {
        return new Filter(column.name() + " = " + column.formatLiteral(value), column, value, value, false);
    }

    static Filter matchRange(Column column, long minimum, long maximum) {
        String sql = "%s BETWEEN %s AND %s"
                .formatted(column.name(), column.formatLiteral(minimum), column.formatLiteral(maximum));
        return new Filter(sql, column, minimum, maximum, false);
    }

    static Filter matchNonNull(Column column) {
        return new Filter(column.name() + " IS NOT NULL", column, -UNBOUNDED, UNBOUNDED, false);
    }

    static Filter matchOlderThan(Column column, long seconds) {
        String sql = "%s < now() - interval '%d seconds'".formatted(column.name(), seconds);
        return new Filter(sql, column, -UNBOUNDED, -seconds * Timestamps.MICROS_PER_SECOND - 1, true);
    }

    static Filter matchWithin(Column column, long seconds) {
        String sql = "%s >= now() - interval '%d seconds'".formatted(column.name(), seconds);
        return new Filter(sql, column, -seconds * Timestamps.MICROS_PER_SECOND, UNBOUNDED, true);
    }

    boolean acceptsValue(long value) {
        return value >= minimum && value <= maximum;
    }
}
