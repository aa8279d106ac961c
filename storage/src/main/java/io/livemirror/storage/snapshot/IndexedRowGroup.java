package io.livemirror.storage.snapshot;

import io.livemirror.storage.RowGroupLocation;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.rowgroup.Bitmaps;
import java.util.Arrays;

/** A row group of whose first {@code indexedRowCount} rows only {@code matchedRows}, which strictly ascend, can be visible. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record IndexedRowGroup(PinnedRowGroup view, int[] matchedRows, int indexedRowCount) implements RowGroupView {
    @Override
    public int getRowCount() {
        return view.getRowCount();
    }

    @Override
    public int getIndexedRowCount() {
        return indexedRowCount;
    }

    @Override
    public int findNextRow(int fromRow) {
        int position = countMatchesBefore(fromRow);
        return position < matchedRows.length
                ? matchedRows[position]
                : fromRow >= getRowCount() || indexedRowCount == getRowCount()
                        ? Integer.MAX_VALUE
                        : Math.max(fromRow, indexedRowCount);
    }

    @Override
    public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
        view.copyVisibility(firstWordIndex, wordCount, target);
        int position = countMatchesBefore(firstWordIndex * Long.SIZE);
        int endWordIndex = Math.min(firstWordIndex + wordCount, Bitmaps.countWords(indexedRowCount));
        for (int wordIndex = firstWordIndex; wordIndex < endWordIndex; wordIndex++) {
            long mask = wordIndex == indexedRowCount >>> 6 ? -1L << indexedRowCount : 0;
            for (; position < matchedRows.length && matchedRows[position] >>> 6 == wordIndex; position++) {
                mask |= 1L << matchedRows[position];
            }
            target[wordIndex - firstWordIndex] &= mask;
        }
    }

    private int countMatchesBefore(int rowIndex) {
        int position = Arrays.binarySearch(matchedRows, rowIndex);
        return position < 0 ? -position - 1 : position;
    }

    @Override
    public RowGroupReader openReader() {
        return view.openReader();
    }

    @Override
    public boolean hasLocation() {
        return view.hasLocation();
    }

    @Override
    public RowGroupLocation getLocation() {
        return view.getLocation();
    }

    @Override
    public long[] getRowIds(int[] rowIndexes) {
        return view.getRowIds(rowIndexes);
    }

    @Override
    public int countRowsBefore(long rowId) {
        return view.countRowsBefore(rowId);
    }
}
