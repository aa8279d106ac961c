package io.livemirror.storage;

import io.livemirror.core.encoding.ValueCollector;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.storage.history.HistorySnapshot;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;

/**
 * One table at the snapshot of a pin, addressed by row id, with its recent deletions. A row id keeps its values through
 * flushes and rewrites, so an aggregate of one snapshot can be corrected for another. Valid while the pin is open. Thread-safe.
 */
public interface TableHistory {
    /** The rows of one row group whose ids are in a range, as the indexes from {@code fromRow} to {@code toRow}. */
    record Span(RowGroupView view, int fromRow, int toRow, long firstRowId, long endRowId, IntToLongFunction rowIds) {}

    /** Receives some rows of one row group, and returns whether to continue. */
    interface RowVisitor {
        boolean visitRows(RowGroupReader reader, int[] ascendingRowIndexes);
    }

    /** Returns an id that is unique in this process, and equal for the snapshots of one table in one store. */
    long getId();

    /** Returns a timestamp such that {@link #listSpans} has every row that is visible at it or later. */
    long getHorizon();

    /** Returns the id below which rows have been truncated. */
    long getFloorRowId();

    /** Returns the id of the first row that was inserted after the snapshot. */
    long getEndRowId();

    /** Returns the stored rows of a range of the snapshot's ids, visible or not, in order. */
    List<Span> listSpans(long firstRowId, long endRowId);

    /** Returns about the size of {@link #listSpans}, in constant time. */
    int countRowGroups(long firstRowId, long endRowId);

    /** Returns about the number of stored rows, visible or not, in constant time. */
    default long estimateStoredRowCount() {
        return getEndRowId() - getFloorRowId();
    }

    /** Returns whether the table is large, or its queried columns are not in memory. */
    default boolean isScanExpensive() {
        return true;
    }

    /** Returns a test of whether a row id is visible, for one thread. Its calls share the work of undoing later deletions. */
    LongPredicate createVisibilityTest();

    /**
     * Passes the timestamp and the row id of each deletion in ({@code afterTimestamp}, {@code throughTimestamp}], or returns
     * false if they are no longer kept. Both are timestamps of pins, in any order relative to this one.
     */
    boolean tryVisitDeletions(long afterTimestamp, long throughTimestamp, HistorySnapshot.EntryConsumer consumer);

    /**
     * Passes the rows {@code ascendingRowIds} in order. They may be deleted, or newer than the snapshot. Returns false if
     * one is no longer kept, or if the visitor has stopped.
     */
    boolean tryVisitRows(long[] ascendingRowIds, RowVisitor visitor);

    /**
     * Appends {@code columns} of the same rows to {@code targets}. For scattered rows in memory it is several times faster, if all calls for a
     * table ask for the same columns. Returns false, with undefined targets, if the caller must use {@link #tryVisitRows}.
     */
    default boolean tryCopyRows(
            long[] ascendingRowIds, int maxSchemaVersion, List<ColumnSchema> columns, ValueCollector[] targets) {
        return false;
    }

    /**
     * Asks that the deletions after {@code timestamp}, and their rows, be kept for a few seconds if memory allows. It
     * replaces the previous request of {@code owner}.
     */
    void requestRetention(Object owner, long timestamp);

    /** States that a cached aggregate reads {@code columnIds} of the deleted rows. If memory cannot keep them, they are read from records. */
    default void requestRowCopies(List<Integer> columnIds) {}
}
