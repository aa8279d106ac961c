package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Longs in frame-of-reference encoding: signed differences of {@code width} bytes from a base. The values are padded to
 * a multiple of 64 rows, so that kernels need no remainder loop. A null row holds the minimum.
 */
public record PackedBlock(MemorySegment data, int rowCount, int width, ColumnStatistics statistics)
        implements ColumnBlock {
    /** Below this count times the width, loading each selected value is cheaper than compressing every vector of the block. */
    private static final int MIN_DENSE_COUNT_PER_BYTE = 24;
    /** Testing single rows is cheaper than reading the block while they touch a quarter of its cache lines. */
    private static final int MAX_SPARSE_COUNT_PER_BYTE = 8;

    /** Returns the smallest width that holds the values within {@code statistics}. */
    static int computeWidth(ColumnStatistics statistics) {
        if (statistics.maximum() <= statistics.minimum()) {
            return 0;
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(statistics.maximum() - statistics.minimum());
        return bitCount <= 8 ? 1 : bitCount <= 16 ? 2 : bitCount <= 32 ? 4 : 8;
    }

    /** Returns the base that maps the minimum to the lowest signed value of {@code width} bytes. */
    public static long computeBase(ColumnStatistics statistics, int width) {
        return computeBase(statistics.minimum(), statistics.maximum(), width);
    }

    public static long computeBase(long minimum, long maximum, int width) {
        if (width == Long.BYTES || maximum < minimum) {
            return 0;
        }
        return width == 0 ? minimum : minimum + (1L << (width * Byte.SIZE - 1));
    }

    static int padRowCount(int rowCount) {
        return (rowCount + Long.SIZE - 1) & -Long.SIZE;
    }

    long getBase() {
        return computeBase(statistics, width);
    }

    int getValueOffset() {
        return NullBitmaps.computeByteSize(rowCount, statistics);
    }

    @Override
    public boolean isNull(int rowIndex) {
        return statistics.hasNulls() && NullBitmaps.isNull(data, rowIndex);
    }

    @Override
    public long getLong(int rowIndex) {
        return getBase() + PackedValues.loadDifference(data, getValueOffset(), width, rowIndex);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int offset = target.getRowCount();
        PackedValues.gatherLongs(this, rowIndexes, from, to, target.extendLongs(to - from), offset);
        gatherNulls(rowIndexes, from, to, target, offset);
    }

    void gatherNulls(int[] rowIndexes, int from, int to, VectorBuffer target, int offset) {
        if (statistics.hasNulls()) {
            NullBitmaps.gatherNulls(data, rowIndexes, from, to, target.getMutableNulls(), offset);
        }
    }

    @Override
    public void decodeSelected(BlockSelection selection, VectorBuffer target) {
        int offset = target.getRowCount();
        int count = selection.getCount();
        long[] values = target.extendLongs(count);
        if (width == 0) {
            Arrays.fill(values, offset, offset + count, getBase());
        } else if (isDense(selection)) {
            CompressKernels.decodeLongs(this, selection.getWords(), values, offset);
        } else if (count == rowCount && data.isNative()) {
            PackedValues.widenLongs(this, values, offset);
        } else {
            PackedValues.gatherLongs(this, selection.getRowIndexes(), 0, count, values, offset);
        }
        decodeNulls(selection, target, offset);
    }

    /** Writes the selected values, which are dictionary codes, to {@code target} from {@code offset}. */
    void decodeCodes(BlockSelection selection, int[] target, int offset) {
        int count = selection.getCount();
        if (width == 0) {
            Arrays.fill(target, offset, offset + count, (int) getBase());
        } else if (isDense(selection)) {
            CompressKernels.decodeCodes(this, selection.getWords(), target, offset);
        } else if (count == rowCount && data.isNative()) {
            PackedValues.widenCodes(this, target, offset);
        } else {
            PackedValues.gatherInts(this, selection.getRowIndexes(), 0, count, target, offset);
        }
    }

    void decodeNulls(BlockSelection selection, VectorBuffer target, int offset) {
        if (statistics.hasNulls() && isDense(selection)) {
            CompressKernels.compressNulls(data, rowCount, selection.getWords(), target.getMutableNulls(), offset);
        } else if (statistics.hasNulls()) {
            NullBitmaps.markSelectedNulls(data, rowCount, selection.getWords(), target.getMutableNulls(), offset);
        }
    }

    private boolean isDense(BlockSelection selection) {
        return CompressKernels.IS_SUPPORTED && selection.getCount() >= MIN_DENSE_COUNT_PER_BYTE * width;
    }

    @Override
    public void filterNulls(boolean isNullKept, BlockSelection selection) {
        NullBitmaps.filterNulls(data, rowCount, statistics, isNullKept, selection);
    }

    /** Keeps the selected non-null rows in {@code [lower, upper]}, or those outside it if {@code isNegated}. */
    public void filterRange(long lower, long upper, boolean isNegated, BlockSelection selection) {
        filterNulls(false, selection);
        long clampedLower = Math.max(lower, statistics.minimum());
        long clampedUpper = Math.min(upper, statistics.maximum());
        boolean matchesNone = clampedLower > clampedUpper;
        if (matchesNone || (clampedLower == statistics.minimum() && clampedUpper == statistics.maximum())) {
            if (matchesNone != isNegated) {
                selection.clear();
            }
            return;
        }
        long base = getBase();
        long inversion = isNegated ? -1 : 0;
        if ((width > 1 && selection.getCount() < MAX_SPARSE_COUNT_PER_BYTE * width)
                || (width == Long.BYTES && !ArrayKernels.HAS_WIDE_VECTORS)) {
            FilterKernels.filterSparseRange(
                    this, clampedLower - base, clampedUpper - base, inversion, selection.getMutableWords());
        } else {
            FilterKernels.filterRange(
                    this, clampedLower - base, clampedUpper - base, inversion, selection.getMutableWords());
        }
    }

    /**
     * Keeps the selected non-null rows for which {@code matches[value - origin]} is 1. {@code matches} must cover the
     * block's statistics and have at least 64 more elements.
     */
    public void filterByTable(byte[] matches, long origin, BlockSelection selection) {
        filterNulls(false, selection);
        if (statistics.maximum() < statistics.minimum()) {
            return;
        }
        int tableOffset = (int) (statistics.minimum() - origin);
        if (width > 0) {
            FilterKernels.filterByTable(this, matches, tableOffset, selection.getMutableWords());
        } else if (matches[tableOffset] == 0) {
            selection.clear();
        }
    }
}
