package io.livemirror.execution.scan;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;

import io.livemirror.core.encoding.BlockSelection;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.storage.RowGroupView;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows, visible or not, among the first {@code rowCount} of a row group whose {@code values} are in a narrow {@code
 * range}. It finds the rows of any part of that range without reading the column.
 */
public record RangeIndex(ColumnRange range, int rowCount, int[] rowIndexes, long[] values) {
    private static final int MAX_ENTRY_COUNT = 1024;

    /** Returns the index, or null if too many rows are in {@code range}. */
    public static @Nullable RangeIndex tryBuild(EncodedColumn column, ColumnRange range, int rowCount) {
        IntArrayList rowIndexes = new IntArrayList();
        LongArrayList values = new LongArrayList();
        BlockSelection selection = new BlockSelection();
        long[] allRows = new long[BlockSelection.WORD_COUNT];
        Arrays.fill(allRows, -1);
        for (int blockIndex = 0; blockIndex < EncodedColumn.countBlocks(rowCount); blockIndex++) {
            if (range.rejectsAll(column.getBlockStatistics(blockIndex))) {
                continue;
            }
            int firstRow = blockIndex * BLOCK_ROW_COUNT;
            ColumnBlock block = column.getBlock(blockIndex);
            selection.load(allRows, 0, 0, Math.min(BLOCK_ROW_COUNT, rowCount - firstRow));
            range.filterBlock(block, selection);
            if (rowIndexes.size() + selection.getCount() > MAX_ENTRY_COUNT) {
                return null;
            }
            for (int index = 0; index < selection.getCount(); index++) {
                int rowIndex = selection.getRowIndexes()[index];
                rowIndexes.addInt(firstRow + rowIndex);
                values.addLong(block.getLong(rowIndex));
            }
        }
        return new RangeIndex(range, rowCount, rowIndexes.toIntArray(), values.toLongArray());
    }

    public boolean coversRange(ColumnRange part) {
        return range.lower() <= part.lower() && part.upper() <= range.upper();
    }

    /** Returns, in ascending order, the indexed rows in {@code part} that {@code view} sees. */
    public int[] findVisibleRows(ColumnRange part, RowGroupView view) {
        IntArrayList visibleRows = new IntArrayList();
        long[] word = new long[1];
        for (int index = 0; index < rowIndexes.length; index++) {
            if (part.acceptsValue(values[index])) {
                view.copyVisibility(rowIndexes[index] / Long.SIZE, 1, word);
                if ((word[0] >>> rowIndexes[index] & 1) != 0) {
                    visibleRows.addInt(rowIndexes[index]);
                }
            }
        }
        return visibleRows.toIntArray();
    }

    public long getRetainedBytes() {
        return (long) rowIndexes.length * (Integer.BYTES + Long.BYTES);
    }
}
