package io.livemirror.execution.operator.sort;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.PartialKeys;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;

/**
 * A stable in-memory sort. It radix-sorts a 64-bit prefix of the first key, then each run of equal prefixes by the next
 * prefix or key, so that only long common prefixes reach the comparator.
 */
public final class RowSorter {
    /** The bytes per row that a sort needs beside the rows. */
    static final int WORKING_BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

    private static final int PREFIX_BYTES = 7;
    private static final int MAX_PREFIX_OFFSET = 10 * PREFIX_BYTES;
    private static final int MIN_YIELDING_ROWS = 256;

    private final SortOrder order;
    private final ColumnVector[] keys;
    /** The part of each key whose bytes have its order. */
    private final ColumnVector[] radixKeys;

    private final Runnable yielder;
    private final int[] rows;
    private final long[] prefixes;
    private final RadixSorter prefixSorter;

    private RowSorter(SortOrder order, Batch extended, Runnable yielder) {
        this.order = order;
        this.yielder = yielder;
        keys = order.getKeyVectors(extended);
        radixKeys = new ColumnVector[keys.length];
        Arrays.setAll(
                radixKeys,
                index -> order.hasPartialKeys(index)
                        ? PartialKeys.selectPrefixes((BytesVector) keys[index], extended.rowCount())
                        : keys[index]);
        rows = Vectors.createRange(0, extended.rowCount());
        prefixes = new long[rows.length];
        prefixSorter = new RadixSorter(prefixes, rows);
    }

    /** Returns the row indexes of a batch from a {@link BatchBuilder} in sorted order. */
    public static int[] sortRows(SortOrder order, Batch extended, Runnable yielder) {
        RowSorter sorter = new RowSorter(order, extended, yielder);
        sorter.sortRange(0, extended.rowCount(), 0, 0);
        return sorter.rows;
    }

    /** Sorts rows that are equal in the earlier keys and in the first {@code byteOffset} bytes of this one. */
    private void sortRange(int start, int end, int keyIndex, int byteOffset) {
        if (end - start < 2 || keyIndex == keys.length) {
            return;
        }

        if (byteOffset > MAX_PREFIX_OFFSET) {
            sortByComparator(start, end, keyIndex);
            return;
        }
        boolean[] nulls = keys[keyIndex].nulls();
        if (nulls == null || byteOffset > 0) {
            sortValues(start, end, keyIndex, byteOffset);
        } else if (order.getKeys().get(keyIndex).isNullsFirst()) {
            int boundary = partitionRows(start, end, nulls, true);
            sortRange(start, boundary, keyIndex + 1, 0);
            sortValues(boundary, end, keyIndex, 0);
        } else {
            int boundary = partitionRows(start, end, nulls, false);
            sortValues(start, boundary, keyIndex, 0);
            sortRange(boundary, end, keyIndex + 1, 0);
        }
    }

    private void sortValues(int start, int end, int keyIndex, int byteOffset) {
        long inversion = order.getKeys().get(keyIndex).isDescending() ? -1 : 0;
        ColumnVector key = radixKeys[keyIndex];
        for (int index = start; index < end; index++) {
            prefixes[index] = inversion
                    ^ (key instanceof LongVector longs
                            ? longs.values()[rows[index]] ^ Long.MIN_VALUE
                            : readPrefix((BytesVector) key, rows[index], byteOffset));
        }
        if (end - start >= MIN_YIELDING_ROWS) {
            yielder.run();
        }
        prefixSorter.sortRange(start, end);
        if (key instanceof LongVector && keyIndex == keys.length - 1) {
            return;
        }
        for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
            long prefix = prefixes[runStart];
            runEnd = runStart + 1;
            while (runEnd < end && prefixes[runEnd] == prefix) {
                runEnd++;
            }
            if (key instanceof BytesVector && ((prefix ^ inversion) & 0xFF) > PREFIX_BYTES) {
                sortRange(runStart, runEnd, keyIndex, byteOffset + PREFIX_BYTES);
            } else if (order.hasPartialKeys(keyIndex) && hasDifferentKeys(keys[keyIndex], runStart, runEnd)) {
                sortByComparator(runStart, runEnd, keyIndex);
            } else {
                sortRange(runStart, runEnd, keyIndex + 1, 0);
            }
        }
    }

    private boolean hasDifferentKeys(ColumnVector key, int start, int end) {
        for (int index = start + 1; index < end; index++) {
            if (KeyComparisons.compareValues(key, rows[start], key, rows[index]) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns 7 zero-padded bytes and then the remaining length, capped at 8, which orders a string after its prefixes. */
    private static long readPrefix(BytesVector key, int row, int byteOffset) {
        int position = key.starts()[row] + byteOffset;
        int remainingLength = key.lengths()[row] - byteOffset;
        return Long.reverseBytes(
                        ByteArrays.getPartialLong(key.data(), position, Math.min(remainingLength, PREFIX_BYTES)))
                | Math.min(remainingLength, PREFIX_BYTES + 1);
    }

    /** Moves the rows whose flag equals {@code leadingFlag} to the front, and returns the index after them. */
    private int partitionRows(int start, int end, boolean[] flags, boolean leadingFlag) {
        int boundary = start;
        int[] rowBuffer = new int[end - start];
        int trailingCount = 0;
        for (int index = start; index < end; index++) {
            int row = rows[index];
            if (flags[row] == leadingFlag) {
                rows[boundary++] = row;
            } else {
                rowBuffer[trailingCount++] = row;
            }
        }
        System.arraycopy(rowBuffer, 0, rows, boundary, trailingCount);
        return boundary;
    }

    private void sortByComparator(int start, int end, int keyIndex) {
        int[] sorted = Arrays.stream(rows, start, end)
                .boxed()
                .sorted((left, right) -> order.compareRows(keys, left, keys, right, keyIndex))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(sorted, 0, rows, start, sorted.length);
    }
}
