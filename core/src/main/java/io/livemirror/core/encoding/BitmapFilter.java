package io.livemirror.core.encoding;

import org.agrona.UnsafeApi;

/** Tests packed values against a set without decoding them. Bit {@code i} of {@code bitmap} stands for {@code minimum + i}. */
public record BitmapFilter(long[] bitmap, long minimum) {
    private static final long WORDS_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);
    /** The index of a bit then fits an unsigned int. */
    private static final int MAX_WORD_COUNT = 1 << 26;
    /** From this share of selected rows on, testing all rows is faster than listing the selected ones. */
    private static final int DENSE_DIVISOR = 2;

    /** Keeps those selected rows that are members, or returns false and does nothing. All selected values must be in the bitmap's range. */
    public boolean tryFilterBlock(ColumnBlock block, BlockSelection selection) {
        if (!(block instanceof PackedBlock packed)
                || !packed.data().isNative()
                || (packed.width() != Short.BYTES && packed.width() != Integer.BYTES)
                || bitmap.length > MAX_WORD_COUNT) {
            return false;
        }
        long address = packed.data()
                .asSlice(packed.getValueOffset(), (long) PackedBlock.padRowCount(packed.rowCount()) * packed.width())
                .address();
        int addend = (int) (packed.getBase() - minimum);
        boolean hasInts = packed.width() == Integer.BYTES;
        int count = selection.getCount();
        if (count < packed.rowCount() / DENSE_DIVISOR) {
            int[] rows = selection.getRowIndexes();
            selection.clear();
            testRows(address, hasInts, addend, rows, count, selection.getMutableWords());
            return true;
        }
        long[] words = selection.getMutableWords();
        for (int index = 0; index < Math.ceilDiv(packed.rowCount(), Long.SIZE); index++) {
            long start = address + (long) index * Long.SIZE * packed.width();
            words[index] &= hasInts ? testInts(start, addend) : testShorts(start, addend);
        }
        return true;
    }

    private void testRows(long address, boolean hasInts, int addend, int[] rows, int count, long[] words) {
        int previousRow = 0;
        long word = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int stored = hasInts
                    ? UnsafeApi.getInt(address + (long) row * Integer.BYTES)
                    : UnsafeApi.getShort(address + (long) row * Short.BYTES);
            // The word stays in a register while the rows belong to it, so that no row waits for a store.
            word = (word & (((row ^ previousRow) - Long.SIZE) >> (Integer.SIZE - 1)))
                    | (testBit(stored + addend) << row);
            words[row >>> 6] = word;
            previousRow = row;
        }
    }

    private long testInts(long address, int addend) {
        long matches = 0;
        for (int row = 0; row < Long.SIZE; row++) {
            matches = 2 * matches + testBit(UnsafeApi.getInt(address + (long) row * Integer.BYTES) + addend);
        }
        return Long.reverse(matches);
    }

    private long testShorts(long address, int addend) {
        long matches = 0;
        for (int row = 0; row < Long.SIZE; row++) {
            matches = 2 * matches + testBit(UnsafeApi.getShort(address + (long) row * Short.BYTES) + addend);
        }
        return Long.reverse(matches);
    }

    /** Returns 0 or 1, which is arbitrary for an unsigned {@code index} beyond the bitmap. */
    private long testBit(int index) {
        return (UnsafeApi.getLong(bitmap, WORDS_OFFSET + (long) Long.BYTES * Math.min(index >>> 6, bitmap.length - 1))
                        >>> index)
                & 1;
    }
}
