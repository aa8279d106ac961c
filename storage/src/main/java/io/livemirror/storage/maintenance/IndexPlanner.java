package io.livemirror.storage.maintenance;

import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.memory.MemoryBudget.Pressure;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.SourceContext;
import java.util.Arrays;
import java.util.List;

/** Decides when a table's keys move to a new index run, and which runs are merged. */
public final class IndexPlanner {
    public static final long NO_BUILD = -1;

    /** Bounds the heap that sorting takes: 32 bytes per stored row, for this many rows or one row group. */
    private static final int MAX_BUILD_ROW_COUNT = 1 << 19;
    /** A run is merged with the newer ones once they have this many times its entries, so about four merge at once. */
    private static final double MERGE_RATIO = 2.5;

    /** Up to one row per this many bytes of storage's memory, a table's key columns are expected to stay in the buffer pool. */
    private static final int MEMORY_BYTES_PER_CONFIRMED_ROW = 4096;

    /** One dead entry per this many bytes of storage's memory is tolerated, whose filters take 2% of it. */
    private static final int MEMORY_BYTES_PER_DEAD_ENTRY = 64;

    /** Beyond those, one per this many live rows, which keeps the filters and directories under 2 bytes per row. */
    private static final int ROWS_PER_DEAD_ENTRY = 5;

    private IndexPlanner() {}

    /** Returns whether the new runs of a table store its hashed keys, which saves a read per lookup and triples their size. */
    static boolean storesKeys(SourceContext context, long rowCount) {
        return rowCount > context.configuration().memoryLimitBytes() / MEMORY_BYTES_PER_CONFIRMED_ROW;
    }

    /** Returns how many live rows outside runs a table may have at {@code indexPressure}. */
    public static int computeMinRowCount(int runRowCount, Pressure indexPressure) {
        return Math.max(1, runRowCount >> (indexPressure.ordinal() * indexPressure.ordinal()));
    }

    /**
     * Returns the end row id of the next run, if files have at least {@code minRowCount} live rows that are not covered, or
     * more stored rows than one build sorts. A run has every version above the horizon, so dead rows count towards its size.
     */
    public static long planBuild(TableVersion table, int minRowCount) {
        long maxStoredCount = Math.max(minRowCount, MAX_BUILD_ROW_COUNT);
        long storedCount = 0;
        long liveCount = 0;
        long endRowId = NO_BUILD;
        RowGroupList groups = table.groups();
        for (int index = groups.findFloorIndex(table.coveredEndRowId()); index < groups.getSize(); index++) {
            RowGroup group = groups.getGroup(index);
            if (group.getEndRowId() <= table.coveredEndRowId()) {
                continue;
            }
            if (group.isInMemory()) {
                break;
            }
            long uncoveredCount = countRowsFrom(group, table.coveredEndRowId());
            if (storedCount > 0 && storedCount + uncoveredCount > maxStoredCount) {
                return endRowId;
            }
            storedCount += uncoveredCount;
            liveCount += uncoveredCount * group.getLiveRowCount() / Math.max(1, group.getStoredRowCount());
            endRowId = group.getEndRowId();
        }
        return liveCount >= minRowCount ? endRowId : NO_BUILD;
    }

    /** Returns the number of stored rows of a sealed {@code group} from {@code firstRowId}, live or not. */
    static int countRowsFrom(RowGroup group, long firstRowId) {
        return group.getEndRowIndex() - group.countRowsBefore(Math.max(firstRowId, group.getFirstRowId()));
    }

    /** Returns the runs from {@code firstRowId} to merge into one, or none. */
    static List<IndexRun> planMerge(
            TableVersion table,
            long firstRowId,
            long undeletedRowCount,
            StorageConfiguration configuration,
            UploaderRole role) {
        List<IndexRun> runs = Arrays.stream(table.runs())
                .filter(run -> run.getFirstRowId() >= firstRowId && run.getEndRowId() <= table.coveredEndRowId())
                .toList();
        long newerEntryCount = 0;
        int start = runs.size();
        for (int index = runs.size() - 1; index >= 0; index--) {
            IndexRun run = runs.get(index);
            boolean isOutgrown = index < runs.size() - 1 && MERGE_RATIO * run.getEntryCount() <= newerEntryCount;
            if (isOutgrown || role.mustMerge(run)) {
                start = index;
            }
            newerEntryCount += run.getEntryCount();
        }
        long maxDeadCount = configuration.indexRunRowCount()
                + Math.min(
                        undeletedRowCount,
                        undeletedRowCount / ROWS_PER_DEAD_ENTRY
                                + configuration.memoryLimitBytes() / MEMORY_BYTES_PER_DEAD_ENTRY);
        return newerEntryCount - undeletedRowCount > maxDeadCount ? runs : runs.subList(start, runs.size());
    }
}
