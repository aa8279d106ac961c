package io.livemirror.storage.maintenance;

import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.rowgroup.Bitmaps;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Selects the rows that were not deleted at a pinned timestamp. It copies the bitmaps only of the row groups with many
 * later deletions, so its memory follows the changes and not the table. For one thread.
 */
final class UndeletedRowFilter implements LongPredicate {
    private static final int MAX_UNDONE_ENTRY_COUNT = 64;
    private static final long[] NOT_COPIED = {};

    private final RowGroupList groups;
    private final long timestamp;
    private final Map<RowGroup, long[]> bitmaps = new HashMap<>();
    private final long[] word = new long[1];

    UndeletedRowFilter(RowGroupList groups, long timestamp) {
        this.groups = groups;
        this.timestamp = timestamp;
    }

    @Override
    public boolean test(long rowId) {
        RowGroup group = groups.findGroup(rowId);
        int rowIndex = group == null ? -1 : group.getRowIds().findRowIndex(rowId);
        if (group == null || rowIndex < 0) {
            return false;
        }
        if (group.isLive(rowIndex)) {
            return true;
        }
        long[] words = bitmaps.computeIfAbsent(group, this::copyBitmapIfHot);
        if (words.length > 0) {
            return Bitmaps.isSet(words, rowIndex);
        }
        group.copyUndeletedBits(timestamp, rowIndex / Long.SIZE, 1, word);
        return Bitmaps.isSet(word, rowIndex % Long.SIZE);
    }

    private long[] copyBitmapIfHot(RowGroup group) {
        try (HistorySnapshot entries = group.getChain().openSnapshot()) {
            return entries.countNewerEntries(timestamp) > MAX_UNDONE_ENTRY_COUNT
                    ? group.copyUndeletedBits(timestamp, group.getFirstRowId(), group.getEndRowId())
                    : NOT_COPIED;
        }
    }
}
