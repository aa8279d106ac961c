package io.livemirror.storage.snapshot;

import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.rowgroup.Bitmaps;
import io.livemirror.storage.rowgroup.RowGroup;
import org.jspecify.annotations.Nullable;

/** The first {@code rowCount} rows of a row group at a pinned timestamp. */
record PinnedRowGroup(RowGroup group, long timestamp, int rowCount) implements RowGroupView {
    @Override
    public long getId() {
        return group.getId();
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
        group.copyUndeletedBits(timestamp, firstWordIndex, wordCount, target);
        Bitmaps.retainRange(target, wordCount, 0, Math.max(0, rowCount - firstWordIndex * Long.SIZE));
    }

    @Override
    public int @Nullable [] findDeletedRows(long afterTimestamp, long throughTimestamp) {
        return group.getChain().findDeletedRows(afterTimestamp, throughTimestamp);
    }

    @Override
    public RowGroupReader openReader() {
        return group.openData();
    }
}
