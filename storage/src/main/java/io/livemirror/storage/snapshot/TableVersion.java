package io.livemirror.storage.snapshot;

import io.livemirror.storage.history.InsertionTimeline;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.index.KeyCoder;
import java.util.List;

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
        int index = epochs.size() - 1;
        while (index > 0 && epochs.get(index).timestamp() > timestamp) {
            index--;
        }
        return epochs.get(index);
    }
}
