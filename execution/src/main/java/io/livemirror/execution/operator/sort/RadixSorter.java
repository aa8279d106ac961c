package io.livemirror.execution.operator.sort;

import io.livemirror.core.thread.ThreadBudget;

/**
 * A stable sort of unsigned 64-bit keys, each with a row index. It radix-sorts only as many leading bits as separate most
 * of the keys, and then the runs that are equal in those.
 */
public final class RadixSorter {
    private static final int MAX_INSERTION_SORT_ROWS = 32;
    private static final int MIN_DIGIT_BITS = 6;
    private static final int MAX_DIGIT_BITS = 11;
    /** With this many more bits than number the keys, about one key in 16 equals another. */
    private static final int SURPLUS_BITS = 4;

    private static final int MIN_CHECKED_ROWS = 4096;

    private final long[] keys;
    private final int[] rows;
    private final long[] keyBuffer;
    private final int[] rowBuffer;

    public RadixSorter(long[] keys, int[] rows) {
        this.keys = keys;
        this.rows = rows;
        keyBuffer = new long[rows.length];
        rowBuffer = new int[rows.length];
    }

    public void sortRange(int start, int end) {
        if (end - start <= MAX_INSERTION_SORT_ROWS) {
            sortByInsertion(start, end);
            return;
        }
        if (isSorted(start, end)) {
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            minimum = Math.min(minimum, keys[index] ^ Long.MIN_VALUE);
            maximum = Math.max(maximum, keys[index] ^ Long.MIN_VALUE);
            differingBits |= keys[index] ^ keys[start];
        }
        int endBit = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        int lowestBit = Long.numberOfTrailingZeros(differingBits);
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(end - start);
        int maxDigitBits = Math.clamp(countBits, MIN_DIGIT_BITS, MAX_DIGIT_BITS);
        int passCount = Math.ceilDiv(Math.min(endBit - lowestBit, countBits + SURPLUS_BITS), maxDigitBits);
        int firstBit = Math.max(lowestBit, endBit - passCount * maxDigitBits);
        int digitBits = Math.ceilDiv(endBit - firstBit, passCount);
        for (int pass = 0; pass < passCount; pass++) {
            distributeKeys(start, end, minimum ^ Long.MIN_VALUE, firstBit + pass * digitBits, digitBits, pass % 2 == 0);
        }
        if (passCount % 2 != 0) {
            System.arraycopy(keyBuffer, start, keys, start, end - start);
            System.arraycopy(rowBuffer, start, rows, start, end - start);
        }
        if (firstBit > lowestBit) {
            sortRuns(start, end, minimum ^ Long.MIN_VALUE, firstBit);
        }
    }

    private boolean isSorted(int start, int end) {
        int index = start + 1;
        while (index < end && Long.compareUnsigned(keys[index - 1], keys[index]) <= 0) {
            index++;
        }
        return index == end;
    }

    /** Moves the keys to or from the buffer, in the order of one digit of their difference from {@code origin}. */
    private void distributeKeys(int start, int end, long origin, int shift, int digitBits, boolean fillsBuffer) {
        if (end - start >= MIN_CHECKED_ROWS) {
            ThreadBudget.checkCancellation();
        }
        long[] sourceKeys = fillsBuffer ? keys : keyBuffer;
        long[] targetKeys = fillsBuffer ? keyBuffer : keys;
        int[] sourceRows = fillsBuffer ? rows : rowBuffer;
        int[] targetRows = fillsBuffer ? rowBuffer : rows;
        int[] offsets = new int[1 << digitBits];
        int mask = offsets.length - 1;
        for (int index = start; index < end; index++) {
            offsets[(int) ((sourceKeys[index] - origin) >>> shift) & mask]++;
        }
        for (int digit = 0, offset = start; digit <= mask; digit++) {
            int count = offsets[digit];
            offsets[digit] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            long key = sourceKeys[index];
            int target = offsets[(int) ((key - origin) >>> shift) & mask]++;
            targetKeys[target] = key;
            targetRows[target] = sourceRows[index];
        }
    }

    private void sortRuns(int start, int end, long origin, int shift) {
        int runStart = start;
        for (int index = start + 1; index <= end; index++) {
            if (index == end || (keys[index] - origin) >>> shift != (keys[runStart] - origin) >>> shift) {
                if (index - runStart > 1) {
                    sortRange(runStart, index);
                }
                runStart = index;
            }
        }
    }

    private void sortByInsertion(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            int row = rows[index];
            long key = keys[index];
            int target = index;
            while (target > start && Long.compareUnsigned(keys[target - 1], key) > 0) {
                keys[target] = keys[target - 1];
                rows[target] = rows[target - 1];
                target--;
            }
            keys[target] = key;
            rows[target] = row;
        }
    }
}
