package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Timestamps;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A predicate that accepts some of one column's values, and never null.
 *
 * @param relativeToNow whether {@code predicate} takes offsets from {@code now()}
 */
record Filter(String sql, Column column, LongPredicate predicate, boolean relativeToNow) {
    /** Beyond every generated value, and small enough to be added to a timestamp. */
    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    private Filter(String sql, Column column, long minimum, long maximum, boolean relativeToNow) {
        this(sql, column, value -> value >= minimum && value <= maximum, relativeToNow);
    }

    /** Matches a regular expression that has the same meaning in Java and PostgreSQL. */
    static Filter matchPattern(Column column, String pattern) {
        Predicate<String> matcher = Pattern.compile(pattern).asPredicate();
        return new Filter(
                "%s ~ '%s'".formatted(column.name(), pattern),
                column,
                value -> value != Column.NULL && matcher.test(WorkloadQuery.formatValue(column, value)),
                false);
    }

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
        return predicate.test(value);
    }
}
