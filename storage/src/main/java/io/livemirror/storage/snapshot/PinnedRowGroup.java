package io.livemirror.storage.snapshot;

import io.livemirror.storage.RowGroupLocation;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.rowgroup.Bitmaps;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowIdMap;

/**
 * The first {@code rowCount} rows of a row group at a pinned timestamp. History is collected as soon as the pin closes,
 * which an expired lease can cause at any time, so each result is returned only if the pin was still open after it.
 */
record PinnedRowGroup(Pin pin, RowGroup group, int rowCount) implements RowGroupView {

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
        group.copyUndeletedBits(pin.getTimestamp(), firstWordIndex, wordCount, target);
        Bitmaps.retainRange(target, wordCount, 0, Math.max(0, rowCount - firstWordIndex * Long.SIZE));
        pin.checkOpen();
    }

    @Override
    public RowGroupReader openReader() {
        RowGroupReader reader = group.tryOpenData();
        if (reader == null) {
            throw pin.createClosedError();
        }
        return reader;
    }

    @Override
    public boolean hasLocation() {
        return true;
    }

    @Override
    public RowGroupLocation getLocation() {
        return new RowGroupLocation(
                group.getId(),
                group.getFirstRowId(),
                group.getEndRowId(),
                group.getObject(),
                group.getData().getSchemaVersion(),
                rowCount == group.getEndRowIndex(),
                group.estimateBytes(1));
    }

    @Override
    public long[] getRowIds(int[] rowIndexes) {
        RowIdMap rowIds = group.getRowIds();
        return pin.readFiles(() ->
                rowIndexes.length == 1 ? new long[] {rowIds.getRowId(rowIndexes[0])} : rowIds.getRowIds(rowIndexes));
    }

    @Override
    public int countRowsBefore(long rowId) {
        return pin.readFiles(() -> group.getRowIds().countRowsBefore(rowId));
    }
}
