package io.livemirror.storage.maintenance;

import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableVersion;
import java.util.Arrays;
import java.util.List;

/** Decides when a table's keys move to a new index run, and which runs are merged. */
public final class IndexPlanner {
    public static final long NO_BUILD = -1;

    /** Bounds the heap that sorting takes: 32 bytes per row, for this many rows and one more row group. */
    private static final int MAX_BUILD_ROW_COUNT = 1 << 19;
    /** A run is merged with the newer ones once they have this many times its entries, so about four merge at once. */
    private static final double MERGE_RATIO = 2.5;

    private IndexPlanner() {}

    /** Returns the end row id of the next run, if at least {@code minRowCount} live rows of files are not covered. */
    public static long planBuild(TableVersion table, int minRowCount) {
        long rowCount = 0;
        long endRowId = NO_BUILD;
        RowGroupList groups = table.groups();
        for (int index = groups.findFloorIndex(table.coveredEndRowId()); index < groups.getSize(); index++) {
            RowGroup group = groups.getGroup(index);
            if (group.getEndRowId() <= table.coveredEndRowId()) {
                continue;
            }
            if (group.isInMemory() || rowCount >= Math.max(minRowCount, MAX_BUILD_ROW_COUNT)) {
                break;
            }
            long firstIndex =
                    group.getRowIds().countRowsBefore(Math.max(table.coveredEndRowId(), group.getFirstRowId()));
            rowCount += (group.getEndRowIndex() - firstIndex)
                    * group.getLiveRowCount()
                    / Math.max(1, group.getStoredRowCount());
            endRowId = group.getEndRowId();
        }
        return rowCount >= minRowCount ? endRowId : NO_BUILD;
    }

    /** Returns the runs from {@code firstRowId} to merge into one, or none. */
    static List<IndexRun> planMerge(
            TableVersion table, long firstRowId, long undeletedRowCount, int runRowCount, UploaderRole role) {
        List<IndexRun> runs = Arrays.stream(table.runs())
                .filter(run -> run.getFirstRowId() >= firstRowId && run.getEndRowId() <= table.coveredEndRowId())
                .toList();
        long newerEntryCount = 0;
        int start = runs.size();
        for (int index = runs.size() - 1; index >= 0; index--) {
            IndexRun run = runs.get(index);
            boolean isOutgrown = index < runs.size() - 1 && MERGE_RATIO * run.getEntryCount() <= newerEntryCount;
            if (isOutgrown || !role.isRunReferenceable(run)) {
                start = index;
            }
            newerEntryCount += run.getEntryCount();
        }
        boolean isMostlyDead = newerEntryCount > 2 * undeletedRowCount + runRowCount;
        return isMostlyDead ? runs : runs.subList(start, runs.size());
    }
}
