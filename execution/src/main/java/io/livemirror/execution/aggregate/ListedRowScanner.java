package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.RowGroupScanner;
import io.livemirror.execution.scan.ScanColumns;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One thread's scan of rows that are named by id, in one source, for a cached aggregate. */
record ListedRowScanner(TableScan scan, PinnedSource source, TableHistory history, RowGroupScanner scanner) {
    /** Some rows of a chunk, by their ascending indexes in it. */
    record Selection(DeletedRowCache.Chunk chunk, int[] indexes) {}

    /** At most one block of values. */
    private record VectorColumn(DataType type, int rowCount, VectorBlock block) implements EncodedColumn {
        @Override
        public DataType getType() {
            return type;
        }

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public ColumnStatistics getStatistics() {
            return block.statistics();
        }

        @Override
        public ColumnBlock getBlock(int blockIndex) {
            return block;
        }
    }

    EncodedColumn[] openColumns(RowGroupReader reader, int rowCount) {
        return ScanColumns.openColumns(scan, source, reader, rowCount);
    }

    /** Outputs those of {@code ascendingRowIds} that pass the filter, visible or not. Returns false if one is not kept. */
    boolean tryScanRows(long[] ascendingRowIds, List<ColumnRange> ranges, BatchSink sink) {
        return history.tryVisitRows(ascendingRowIds, (reader, rows) -> {
            // A later definition may have dropped a column.
            if (reader.getSchemaVersion() > scan.table().version()) {
                return false;
            }
            int rowCount = rows[rows.length - 1] + 1;
            scanner.scanListedRows(openColumns(reader, rowCount), ranges, rows, rowCount, sink);
            return true;
        });
    }

    /**
     * Like {@link #tryScanRows}, for the rows of a range of ids that were deleted after {@code afterTimestamp} and up to the
     * snapshot. Their row groups know their indexes, which saves sorting and mapping ids. Returns false, without any output,
     * unless the row groups still record all {@code expectedCount} of them.
     */
    boolean tryScanRecentlyDeletedRows(
            long afterTimestamp,
            long firstRowId,
            long endRowId,
            int expectedCount,
            List<ColumnRange> ranges,
            BatchSink sink) {
        List<TableHistory.Span> spans = history.listSpans(firstRowId, endRowId);
        int[][] rowsBySpan = new int[spans.size()][];
        int foundCount = 0;
        for (int index = 0; index < rowsBySpan.length; index++) {
            rowsBySpan[index] = history.listRecentlyDeletedRows(spans.get(index), afterTimestamp);
            foundCount += rowsBySpan[index].length;
        }
        if (foundCount != expectedCount) {
            return false;
        }
        for (int index = 0; index < rowsBySpan.length; index++) {
            if (rowsBySpan[index].length > 0) {
                TableHistory.Span span = spans.get(index);
                try (RowGroupReader reader = span.view().openReader()) {
                    scanner.scanListedRows(
                            openColumns(reader, span.toRow()), ranges, rowsBySpan[index], span.toRow(), sink);
                }
            }
        }
        return true;
    }

    /** Selects the rows of a range of ids that were deleted in ({@code afterTimestamp}, {@code throughTimestamp}]. */
    static List<Selection> selectDeletedRows(
            List<DeletedRowCache.Chunk> chunks,
            long afterTimestamp,
            long throughTimestamp,
            long firstRowId,
            long endRowId) {
        List<Selection> selections = new ArrayList<>();
        for (DeletedRowCache.Chunk chunk : chunks) {
            int from = chunk.countRowsBefore(firstRowId);
            int[] indexes = new int[Math.max(0, chunk.countRowsBefore(endRowId) - from)];
            int count = 0;
            for (int index = from; index < from + indexes.length; index++) {
                indexes[count] = index;
                count +=
                        chunk.timestamps[index] > afterTimestamp && chunk.timestamps[index] <= throughTimestamp ? 1 : 0;
            }
            if (count > 0) {
                selections.add(new Selection(chunk, count == indexes.length ? indexes : Arrays.copyOf(indexes, count)));
            }
        }
        return selections;
    }

    /** Like {@link #tryScanRows}, with the shared values, which it copies from {@code minRowId} on if they are missing. */
    boolean tryScanDeletedRows(List<Selection> selections, long minRowId, List<ColumnRange> ranges, BatchSink sink) {
        if (selections.isEmpty()) {
            return true;
        }
        SharedRows shared = new SharedRows(this, ranges, sink);
        LongArrayList unsharedRowIds = new LongArrayList();
        for (Selection selection : selections) {
            if (!shared.tryAddRows(selection, minRowId)) {
                for (int index : selection.indexes) {
                    unsharedRowIds.addLong(selection.chunk.rowIds[index]);
                }
            }
        }
        shared.flushRows();
        long[] rowIds = unsharedRowIds.toLongArray();
        Arrays.sort(rowIds);
        return tryScanRows(rowIds, ranges, sink);
    }

    /** Collects the shared values of many small chunks, and scans them a block at a time as if they were a row group. */
    private static final class SharedRows implements RowGroupReader {
        private final ListedRowScanner owner;
        private final List<ColumnRange> ranges;
        private final BatchSink sink;
        private final List<ColumnSchema> columns = new ArrayList<>();
        private final List<VectorBuffer> buffers = new ArrayList<>();
        private int rowCount;

        SharedRows(ListedRowScanner owner, List<ColumnRange> ranges, BatchSink sink) {
            this.owner = owner;
            this.ranges = ranges;
            this.sink = sink;
            for (ColumnSchema column : owner.scan.table().columns()) {
                if (owner.scan.columnIds().contains(column.id())) {
                    columns.add(column);
                    buffers.add(new VectorBuffer(column.type().getStoredType()));
                }
            }
        }

        boolean tryAddRows(Selection selection, long minRowId) {
            int[] indexes = selection.indexes;
            DeletedRowCache.Values[] values = new DeletedRowCache.Values[columns.size()];
            for (int column = 0; column < values.length; column++) {
                DeletedRowCache.Values found =
                        selection.chunk.findValues(owner.history, owner.scan.table(), columns.get(column), minRowId);
                if (found == null) {
                    return false;
                }
                values[column] = found;
            }
            for (int from = 0; from < indexes.length; ) {
                int maxCount = Math.min(indexes.length - from, EncodedColumn.BLOCK_ROW_COUNT - rowCount);
                int count = 1;
                while (count < maxCount && indexes[from + count] == indexes[from] + count) {
                    count++;
                }
                for (int column = 0; column < values.length; column++) {
                    buffers.get(column)
                            .appendRange(values[column].vector(), indexes[from] - values[column].firstIndex(), count);
                }
                from += count;
                rowCount += count;
                if (rowCount == EncodedColumn.BLOCK_ROW_COUNT) {
                    flushRows();
                }
            }
            return true;
        }

        void flushRows() {
            if (rowCount > 0) {
                owner.scanner.scanListedRows(
                        owner.openColumns(this, rowCount), ranges, Vectors.createRange(0, rowCount), rowCount, sink);
                buffers.forEach(VectorBuffer::reset);
                rowCount = 0;
            }
        }

        @Override
        public @Nullable EncodedColumn findColumn(int columnId) {
            for (int index = 0; index < columns.size(); index++) {
                if (columns.get(index).id() == columnId) {
                    VectorBlock block = new VectorBlock(buffers.get(index).toVector(), ColumnStatistics.UNKNOWN);
                    return new VectorColumn(columns.get(index).type().getStoredType(), rowCount, block);
                }
            }
            return null;
        }

        @Override
        public int getSchemaVersion() {
            return owner.scan.table().version();
        }

        @Override
        public void close() {}
    }
}
