package io.livemirror.storage.rowgroup;

import java.util.List;

/** The ascending {@code rowIndexes} of a row group. It holds a reference to {@code data} until it is closed. */
public record RowSelection(RowReader data, RowIdMap rowIds, int[] rowIndexes) implements AutoCloseable {
    public int getRowCount() {
        return rowIndexes.length;
    }

    public long[] getRowIds() {
        return rowIds.getRowIds(rowIndexes);
    }

    public static void closeAll(List<RowSelection> selections) {
        selections.forEach(RowSelection::close);
    }

    @Override
    public void close() {
        data.close();
    }
}
