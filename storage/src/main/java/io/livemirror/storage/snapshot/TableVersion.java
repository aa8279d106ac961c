package io.livemirror.storage.snapshot;

import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.KeyCoder;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The structure of a table at one moment. The replay thread publishes a new one whenever a part is added or replaced.
 *
 * @param runs ordered by row id; their ranges can overlap
 * @param coveredEndRowId the runs have every readable row below it
 * @param epochs ordered by timestamp; the first applies from the horizon
 */
public record TableVersion(
        RowGroupList groups,
        IndexRun[] runs,
        long coveredEndRowId,
        List<TableEpoch> epochs,
        InsertionTimeline timeline,
        RecentChanges changes,
        KeyCoder keyCoder) {
    public TableEpoch findEpoch(long timestamp) {
        return epochs.get(findEpochIndex(timestamp));
    }

    public int findEpochIndex(long timestamp) {
        return Math.max(0, countEpochsThrough(TableEpoch::timestamp, timestamp) - 1);
    }

    /** Returns the lowest floor above {@code rowId}, or {@link Long#MAX_VALUE}. */
    public long findNextFloor(long rowId) {
        int index = countEpochsThrough(TableEpoch::floorRowId, rowId);
        return index == epochs.size() ? Long.MAX_VALUE : epochs.get(index).floorRowId();
    }

    /** A binary search, because each truncation leaves an epoch while the horizon stands still. */
    private int countEpochsThrough(ToLongFunction<TableEpoch> ascendingField, long maxValue) {
        int low = 0;
        for (int high = epochs.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (ascendingField.applyAsLong(epochs.get(middle)) <= maxValue) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns whether a row is stored, and neither deleted nor truncated. For the replay thread. */
    public boolean isLive(long rowId) {
        RowGroup group = rowId < epochs.getLast().floorRowId() ? null : groups.findGroup(rowId);
        int rowIndex = group == null ? -1 : group.getRowIds().findRowIndex(rowId);
        return group != null && rowIndex >= 0 && group.isLive(rowIndex);
    }
}
