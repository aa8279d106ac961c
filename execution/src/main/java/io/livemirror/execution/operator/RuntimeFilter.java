package io.livemirror.execution.operator;

/**
 * A filter on one LONG output column of a table scan, known only at run time: the keys of a join's hash table, or the
 * threshold of a top-N. It is an optimization, so a scan may pass rows that it rejects. Values are as stored, and the
 * column's type is neither real nor double precision. Thread-safe.
 */
public interface RuntimeFilter {
    /** Returns the index of the column in the scan's output. */
    int getColumn();

    /** Returns the lowest accepted value. The range can narrow during the scan, so read it for each morsel. */
    long getMinimum();

    long getMaximum();

    boolean acceptsNull();

    /** Returns whether {@link #filterValues} rejects more than the range does. */
    boolean hasValueFilter();

    /**
     * Writes the ascending indexes of the accepted ones among the first {@code count} of {@code values} to {@code
     * selection}, and returns their count. It does not consider nulls.
     */
    int filterValues(long[] values, int count, int[] selection);
}
