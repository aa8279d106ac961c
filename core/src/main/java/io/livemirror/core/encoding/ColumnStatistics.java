package io.livemirror.core.encoding;

/**
 * Bounds of the values of a column or block.
 *
 * @param minimum a lower bound of the non-null longs; meaningless for byte strings
 * @param maximum an upper bound of the non-null longs; below {@code minimum} if there are none
 */
public record ColumnStatistics(long minimum, long maximum, boolean hasNulls) {
    public static final ColumnStatistics EMPTY = new ColumnStatistics(Long.MAX_VALUE, Long.MIN_VALUE, false);
    public static final ColumnStatistics UNKNOWN = new ColumnStatistics(Long.MIN_VALUE, Long.MAX_VALUE, true);

    public ColumnStatistics merge(ColumnStatistics other) {
        return new ColumnStatistics(
                Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), hasNulls || other.hasNulls);
    }
}
