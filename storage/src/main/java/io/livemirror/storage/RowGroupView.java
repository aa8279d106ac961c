package io.livemirror.storage;

/** One row group at the timestamp of a pin. Reading it after the pin is closed fails. Thread-safe. */
public interface RowGroupView {

    /** Returns the number of leading rows that were inserted at or before the snapshot, deleted ones included. */
    int getRowCount();

    /**
     * Writes the visibility bits of {@code wordCount} * 64 rows, from row {@code firstWordIndex} * 64, to the start of
     * {@code target}. Bits at and after {@link #getRowCount} are clear.
     */
    void copyVisibility(int firstWordIndex, int wordCount, long[] target);

    /**
     * Opens the columns, which costs one atomic increment. Close the reader after each unit of work: a long scan then
     * keeps replaced write buffers on disk instead of in memory.
     */
    RowGroupReader openReader();
}
