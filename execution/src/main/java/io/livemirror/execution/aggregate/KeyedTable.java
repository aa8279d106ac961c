package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.ScanColumns;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One definition of a table, and the columns by which it is joined. Equal keys have equal stored values. */
record KeyedTable(TableSchema schema, List<Integer> keyColumnIds) {
    /** Returns the hash of each row of {@code keys}, which is never 0, or 0 if a key is null and so matches nothing. */
    static long[] hashKeys(ColumnVector[] keys, int rowCount) {
        long[] hashes = new long[rowCount];
        KeyHashes.hashRows(keys, rowCount, hashes);
        for (int row = 0; row < rowCount; row++) {
            hashes[row] |= hashes[row] == 0 ? 1 : 0;
        }
        for (ColumnVector key : keys) {
            for (int row = 0; key.nulls() != null && row < rowCount; row++) {
                hashes[row] = key.isNull(row) ? 0 : hashes[row];
            }
        }
        return hashes;
    }

    /** Takes the row indexes of a span, and the hashes of their keys. */
    interface KeyConsumer {
        void acceptKeys(TableHistory.Span span, int[] rowIndexes, long[] hashes);
    }

    /** Passes the stored rows of {@code span} in batches: the visible ones and those of {@code ascendingDeletedRowIds}, or all if that is null. */
    void scanKeys(
            PinnedSource source,
            TableHistory.Span span,
            long @Nullable [] ascendingDeletedRowIds,
            OperatorContext context,
            KeyConsumer consumer) {
        TableScan scan = new TableScan(schema, keyColumnIds, keyColumnIds.size(), null);
        List<VectorBuffer> buffers =
                PlanNodes.getColumnTypes(scan).stream().map(VectorBuffer::new).toList();
        long[] words = ascendingDeletedRowIds == null ? null : selectRows(span, ascendingDeletedRowIds);
        try (RowGroupReader reader = span.view().openReader()) {
            EncodedColumn[] columns = ScanColumns.openColumns(scan, source, reader, span.toRow());
            for (int from = span.fromRow(); from < span.toRow(); from = (from | EncodedColumn.BLOCK_MASK) + 1) {
                int[] rows =
                        Vectors.createRange(from, Math.min(span.toRow(), (from | EncodedColumn.BLOCK_MASK) + 1) - from);
                if (words != null) {
                    int count = 0;
                    for (int row : rows) {
                        rows[count] = row;
                        count += (int) (words[row >>> 6] >>> row) & 1;
                    }
                    rows = Arrays.copyOf(rows, count);
                }
                ColumnVector[] keys = new ColumnVector[columns.length];
                for (int index = 0; index < keys.length; index++) {
                    buffers.get(index).reset();
                    columns[index].gather(rows, 0, rows.length, buffers.get(index));
                    columns[index].releaseBlocks();
                    keys[index] = buffers.get(index).toVector();
                }
                if (rows.length > 0) {
                    consumer.acceptKeys(span, rows, hashKeys(keys, rows.length));
                }
                context.yieldToScheduler();
            }
        }
    }

    private static long[] selectRows(TableHistory.Span span, long[] ascendingDeletedRowIds) {
        long[] words = new long[Math.ceilDiv(span.toRow(), Long.SIZE)];
        span.view().copyVisibility(0, words.length, words);
        for (long rowId : ascendingDeletedRowIds) {
            int row = rowId < span.firstRowId() || rowId >= span.endRowId()
                    ? span.toRow()
                    : span.view().countRowsBefore(rowId);
            if (row < span.toRow()) {
                words[row >>> 6] |= 1L << row;
            }
        }
        return words;
    }
}
