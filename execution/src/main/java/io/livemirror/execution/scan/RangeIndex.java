package io.livemirror.execution.scan;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;

import io.livemirror.core.encoding.BlockSelection;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.EncodedColumn;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The rows of a row group, visible or not, whose {@code values} are in a narrow range. */
public record RangeIndex(int[] rowIndexes, long[] values) {
    private static final int MIN_ENTRY_LIMIT = 1024;
    private static final int MIN_ROWS_PER_ENTRY = 64;

    /** Returns the index of the rows from {@code fromRow} to {@code toRow}, or null if too many are in {@code range}. */
    public static @Nullable RangeIndex tryBuild(EncodedColumn column, ColumnRange range, int fromRow, int toRow) {
        IntArrayList rowIndexes = new IntArrayList();
        LongArrayList values = new LongArrayList();
        BlockSelection selection = new BlockSelection();
        long[] allRows = new long[BlockSelection.WORD_COUNT];
        Arrays.fill(allRows, -1);
        int endBlockIndex = range.rejectsAll(column.getStatistics()) ? 0 : EncodedColumn.countBlocks(toRow);
        for (int blockIndex = fromRow / BLOCK_ROW_COUNT; blockIndex < endBlockIndex; blockIndex++) {
            if (range.rejectsAll(column.getBlockStatistics(blockIndex))) {
                continue;
            }
            int firstRow = blockIndex * BLOCK_ROW_COUNT;
            ColumnBlock block = column.getBlock(blockIndex);
            selection.load(allRows, 0, Math.max(0, fromRow - firstRow), Math.min(BLOCK_ROW_COUNT, toRow - firstRow));
            range.filterBlock(block, selection);
            if (rowIndexes.size() + selection.getCount()
                    > Math.max(MIN_ENTRY_LIMIT, (toRow - fromRow) / MIN_ROWS_PER_ENTRY)) {
                return null;
            }
            for (int index = 0; index < selection.getCount(); index++) {
                int rowIndex = selection.getRowIndexes()[index];
                rowIndexes.addInt(firstRow + rowIndex);
                values.addLong(block.getLong(rowIndex));
            }
        }
        return new RangeIndex(rowIndexes.toIntArray(), values.toLongArray());
    }
}
