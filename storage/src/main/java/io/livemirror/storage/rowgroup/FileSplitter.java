package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.PhysicalType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Ends a file early where one of its blocks would become too large to read. A block has a fixed number of rows, so dropping
 * the dead rows between large values moves those into one block, which the average size of a row does not predict.
 */
public final class FileSplitter {
    /** Above the size of a write buffer, so that the flush of one is never split. */
    public static final long MAX_BLOCK_BYTES = 24 << 20;

    private FileSplitter() {}

    /** Returns the ascending ids of the selected rows that must start another file. */
    public static long[] findSplitRowIds(TableSchema schema, List<RowSelection> selections) {
        List<ColumnSchema> columns = schema.columns().stream()
                .filter(column -> mayExceedLimit(column, selections))
                .toList();
        LongArrayList splitRowIds = new LongArrayList();
        long[] blockBytes = new long[columns.size()];
        int[] lengths = new int[columns.size()];
        int blockRowCount = 0;
        for (RowSelection selection : columns.isEmpty() ? List.<RowSelection>of() : selections) {
            List<EncodedColumn> values = new ArrayList<>();
            columns.forEach(column -> values.add(selection.data().getAdaptedColumn(column)));
            for (int rowIndex : selection.rowIndexes()) {
                boolean isFull = false;
                for (int index = 0; index < lengths.length; index++) {
                    lengths[index] = values.get(index).getByteLength(rowIndex);
                    isFull |= blockBytes[index] > 0 && blockBytes[index] + lengths[index] > MAX_BLOCK_BYTES;
                }
                if (isFull || blockRowCount == EncodedColumn.BLOCK_ROW_COUNT) {
                    if (blockRowCount < EncodedColumn.BLOCK_ROW_COUNT) {
                        splitRowIds.addLong(selection.rowIds().getRowId(rowIndex));
                    }
                    Arrays.fill(blockBytes, 0);
                    blockRowCount = 0;
                }
                Arrays.setAll(blockBytes, index -> blockBytes[index] + lengths[index]);
                blockRowCount++;
            }
            values.forEach(EncodedColumn::releaseBlocks);
        }
        return splitRowIds.toLongArray();
    }

    private static boolean mayExceedLimit(ColumnSchema column, List<RowSelection> selections) {
        if (column.type().getPhysicalType() == PhysicalType.LONG) {
            return false;
        }
        long maxLength = 0;
        long rowCount = 0;
        for (RowSelection selection : selections) {
            EncodedColumn values = selection.data().getAdaptedColumn(column);
            maxLength = Math.max(maxLength, values.getMaxByteLength());
            values.releaseBlocks();
            rowCount += selection.getRowCount();
        }
        return maxLength * Math.min(rowCount, EncodedColumn.BLOCK_ROW_COUNT) > MAX_BLOCK_BYTES;
    }
}
