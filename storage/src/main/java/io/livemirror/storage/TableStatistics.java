package io.livemirror.storage;

import io.livemirror.core.encoding.ColumnStatistics;
import java.util.Map;

/**
 * The current size of one table of one source. The rewrite and byte counters start at 0 when the store is opened.
 *
 * @param deadRowCount deleted rows that files and write buffers still hold
 * @param rewriteCount installed files that replaced other files
 * @param flushedBytes the bytes of data files that this replica wrote from write buffers
 * @param rewrittenBytes the bytes of data files that this replica wrote from other files
 * @param rewriteBacklogRowCount the dead rows in files beyond half of the live rows, which rewrites have yet to drop
 * @param columnRanges estimated bounds of the fixed-width columns, by column id, from a sample of the row groups
 */
public record TableStatistics(
        int tableId,
        TableState state,
        long liveRowCount,
        long deadRowCount,
        int rowGroupCount,
        int fileCount,
        long fileBytes,
        long indexRunBytes,
        long rewriteCount,
        long flushedBytes,
        long rewrittenBytes,
        long rewriteBacklogRowCount,
        Map<Integer, ColumnStatistics> columnRanges) {
    public static TableStatistics createEmpty(int tableId) {
        return new TableStatistics(tableId, TableState.READY, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());
    }
}
