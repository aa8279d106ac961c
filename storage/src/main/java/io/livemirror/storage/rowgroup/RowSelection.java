package io.livemirror.storage.rowgroup;

import java.util.Arrays;
import java.util.List;

/** The ascending {@code rowIndexes} of a row group. It holds a reference to {@code data} until it is closed. */
public record RowSelection(RowReader data, RowIdMap rowIds, int[] rowIndexes) implements AutoCloseable {
    public int getRowCount() {
        return rowIndexes.length;
    }

    public long[] getRowIds() {
        return rowIds.getRowIds(rowIndexes);
    }

    /** Returns the rows in a row id range. The result shares this one's reference, and must not be closed. */
    public RowSelection selectRange(long firstRowId, long endRowId) {
        int from = countSelectedBefore(firstRowId);
        int to = countSelectedBefore(endRowId);
        return to - from == rowIndexes.length
                ? this
                : new RowSelection(data, rowIds, Arrays.copyOfRange(rowIndexes, from, to));
    }

    private int countSelectedBefore(long rowId) {
        int position = Arrays.binarySearch(rowIndexes, rowIds.countRowsBefore(rowId));
        return position < 0 ? -position - 1 : position;
    }

    public static void closeAll(List<RowSelection> selections) {
        selections.forEach(RowSelection::close);
    }

    @Override
    public void close() {
        data.close();
    }
}
