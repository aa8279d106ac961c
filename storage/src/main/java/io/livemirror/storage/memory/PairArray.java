package io.livemirror.storage.memory;

import java.util.Arrays;

/** A growable array of (key, value) pairs of longs, with a stable radix sort by key. */
public final class PairArray {
    private static final int MAX_DIGIT_BITS = 11;

    private long[] pairs;
    private int size;

    public PairArray(int expectedSize) {
        pairs = new long[2 * Math.max(1, expectedSize)];
    }

    public int getSize() {
        return size;
    }

    public long getKey(int index) {
        return pairs[2 * index];
    }

    public long getValue(int index) {
        return pairs[2 * index + 1];
    }

    public void setKey(int index, long key) {
        pairs[2 * index] = key;
    }

    public void setValue(int index, long value) {
        pairs[2 * index + 1] = value;
    }

    public void addPair(long key, long value) {
        addPairUnless(key, value, 0);
    }

    /** Adds a pair if {@code skipMask} is 0 and not if it is -1, without a branch to mispredict. */
    public void addPairUnless(long key, long value, long skipMask) {
        if (2 * size == pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * pairs.length);
        }
        pairs[2 * size] = key;
        pairs[2 * size + 1] = value;
        size += 1 + (int) skipMask;
    }

    public void clear() {
        size = 0;
    }

    public void truncatePairs(int keptCount) {
        size = keptCount;
    }

    /** Sorts by signed key. It makes passes only over the bits in which the keys differ. */
    public void sortByKey() {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean isSorted = true;
        for (int index = 0; index < size; index++) {
            long key = getKey(index);
            isSorted &= key >= maximum;
            minimum = Math.min(minimum, key);
            maximum = Math.max(maximum, key);
        }
        if (isSorted) {
            return;
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        // A pass visits every value of a digit, so few pairs get short digits.
        int maxDigitBits = Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(size), 4, MAX_DIGIT_BITS);
        int digitBits = Math.ceilDiv(bitCount, Math.ceilDiv(bitCount, maxDigitBits));
        long[] target = new long[pairs.length];
        for (int shift = 0; shift < bitCount; shift += digitBits) {
            distributeByDigit(target, minimum, shift, digitBits);
            long[] previous = pairs;
            pairs = target;
            target = previous;
        }
    }

    private void distributeByDigit(long[] target, long minimum, int shift, int digitBits) {
        int mask = (1 << digitBits) - 1;
        int[] offsets = new int[mask + 2];
        for (int index = 0; index < size; index++) {
            offsets[((int) ((getKey(index) - minimum) >>> shift) & mask) + 1] += 2;
        }
        for (int digit = 0; digit < mask; digit++) {
            offsets[digit + 1] += offsets[digit];
        }
        for (int index = 0; index < size; index++) {
            int digit = (int) ((getKey(index) - minimum) >>> shift) & mask;
            int offset = offsets[digit];
            offsets[digit] = offset + 2;
            target[offset] = getKey(index);
            target[offset + 1] = getValue(index);
        }
    }
}
