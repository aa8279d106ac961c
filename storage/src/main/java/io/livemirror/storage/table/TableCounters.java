package io.livemirror.storage.table;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.snapshot.TableVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Counts the files installed in one table, and derives its statistics. Those read no row data, so they need no pin. */
public final class TableCounters {
    private static final int SAMPLED_GROUP_COUNT = 8;

    private long rewriteCount;
    private long flushedBytes;
    private long rewrittenBytes;

    /** Counts an installed data file. {@code writtenBytes} is 0 if another replica wrote it. */
    public void recordInstall(boolean isRewrite, long writtenBytes) {
        if (isRewrite) {
            rewriteCount++;
            rewrittenBytes += writtenBytes;
        } else {
            flushedBytes += writtenBytes;
        }
    }

    TableStatistics computeStatistics(
            TableSchema schema, TableVersion version, GroupTracker tracker, boolean withColumnRanges) {
        RowGroupList groups = version.groups();
        TableEpoch epoch = version.epochs().getLast();
        GroupTracker.Totals totals = tracker.getTotals();
        long storedRowCount = totals.uploadedRowCount();
        long deadFileRowCount = tracker.getUploadedDeadRowCount();
        for (RowGroup truncated : groups.findOverlapping(0, epoch.floorRowId())) {
            deadFileRowCount += truncated.getObject() == null || truncated.getEndRowId() > epoch.floorRowId()
                    ? 0
                    : truncated.getLiveRowCount();
        }
        deadFileRowCount = Math.clamp(deadFileRowCount, 0, storedRowCount);
        long liveRowCount = storedRowCount - deadFileRowCount;
        long fileBytes = totals.uploadedBytes();
        int fileCount = totals.uploadedFileCount();
        for (RowGroup group : totals.localGroups().listGroups()) {
            int groupStoredCount = group.getStoredRowCount();
            int groupLiveCount = group.getEndRowId() <= epoch.floorRowId()
                    ? 0
                    : Math.clamp(group.getLiveRowCount(), 0, Math.max(0, groupStoredCount));
            liveRowCount += groupLiveCount;
            storedRowCount += groupStoredCount;
            if (!group.isInMemory()) {
                fileCount++;
                fileBytes += group.getData().getByteSize();
                deadFileRowCount += groupStoredCount - groupLiveCount;
            }
        }
        return new TableStatistics(
                schema.id(),
                epoch.getState(),
                liveRowCount,
                storedRowCount - liveRowCount,
                groups.getSize(),
                fileCount,
                fileBytes,
                Arrays.stream(version.runs()).mapToLong(IndexRun::getByteSize).sum(),
                rewriteCount,
                flushedBytes,
                rewrittenBytes,
                Math.max(0, deadFileRowCount - liveRowCount / 2),
                withColumnRanges ? sampleColumnRanges(schema, groups) : Map.of());
    }

    private static Map<Integer, ColumnStatistics> sampleColumnRanges(TableSchema schema, RowGroupList groups) {
        Map<Integer, ColumnStatistics> ranges = new HashMap<>();
        int sampleCount = Math.min(SAMPLED_GROUP_COUNT, groups.getSize());
        for (int sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
            RowGroup group = groups.getGroup(sampleIndex * (groups.getSize() - 1) / Math.max(1, sampleCount - 1));
            for (ColumnSchema column : schema.columns()) {
                EncodedColumn stored = group.getData().peekColumn(column.id());
                if (stored != null
                        && stored.getType().equals(column.type())
                        && column.type().getPhysicalType() == PhysicalType.LONG) {
                    ranges.merge(column.id(), stored.getStatistics(), ColumnStatistics::merge);
                }
            }
        }
        return ranges;
    }
}
