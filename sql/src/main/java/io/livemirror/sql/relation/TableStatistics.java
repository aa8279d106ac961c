package io.livemirror.sql.relation;

import java.util.Map;

/**
 * Estimates about a mirrored table over all sources. They affect only the choice of a plan, never its result.
 *
 * @param columns by column id; a column may be absent
 */
public record TableStatistics(long rowCount, Map<Integer, ColumnStatistics> columns) {
    /**
     * Estimates about one column.
     *
     * @param distinctCount 0 if unknown
     * @param minimum in the column's LONG representation; greater than {@code maximum} if the range is unknown
     */
    public record ColumnStatistics(long distinctCount, long minimum, long maximum) {}
}
