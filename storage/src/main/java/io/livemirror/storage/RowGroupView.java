package io.livemirror.storage;

import org.jspecify.annotations.Nullable;

/** One row group at the timestamp of a pin. Reading it after the pin is closed fails. Thread-safe. */
public interface RowGroupView {
    /** Returns an id that is unique in this process. With the same id, a row index always has the same values. */
    long getId();

    /** Returns the number of leading rows that were inserted at or before the snapshot, deleted ones included. */
    int getRowCount();

    /**
     * Writes the visibility bits of {@code wordCount} * 64 rows, from row {@code firstWordIndex} * 64, to the start of
     * {@code target}. Bits at and after {@link #getRowCount} are clear.
     */
    void copyVisibility(int firstWordIndex, int wordCount, long[] target);

    /**
     * Returns, in no particular order, the indexes of the rows deleted in ({@code afterTimestamp}, {@code
     * throughTimestamp}], or null if that history is no longer kept. Both are timestamps of pins that saw this row group,
     * in either order relative to this view's, so the indexes can be at or after {@link #getRowCount}.
     */
    int @Nullable [] findDeletedRows(long afterTimestamp, long throughTimestamp);

    /**
     * Opens the columns, which costs one atomic increment. Close the reader after each unit of work: a long scan then
     * keeps replaced write buffers on disk instead of in memory.
     */
    RowGroupReader openReader();
}
