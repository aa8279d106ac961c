package io.livemirror.sql.optimizer;

import io.livemirror.core.vector.LongVector;

/** Counts the values of sampled rows in hash tables that never grow, because this is most of the time of planning a join. */
final class SampleCounts {
    private static final int MAX_FREQUENCY = 3;

    private SampleCounts() {}

    /** Returns in element {@code i}, up to 2, the number of the values of {@code hashes} that occur more than {@code i} times. */
    static int[] countFrequencies(long[] hashes) {
        // A slot has the upper bits of a hash, and its frequency in the two lowest.
        int[] slots = new int[computeSlotCount(hashes.length)];
        int[] frequencies = new int[MAX_FREQUENCY];
        for (long hash : hashes) {
            int tag = (int) (hash >>> Integer.SIZE) & ~MAX_FREQUENCY;
            int index = (int) hash & (slots.length - 1);
            while (slots[index] != 0 && (slots[index] & ~MAX_FREQUENCY) != tag) {
                index = (index + 1) & (slots.length - 1);
            }
            int frequency = slots[index] & MAX_FREQUENCY;
            if (frequency < MAX_FREQUENCY) {
                frequencies[frequency]++;
                slots[index] = tag | (frequency + 1);
            }
        }
        return frequencies;
    }

    /** Returns the number of pairs of rows whose values are equal and not null. */
    static long countMatches(LongVector buildCodes, int[] buildRows, LongVector probeCodes, int[] probeRows) {
        long[] keys = new long[computeSlotCount(buildRows.length)];
        int[] counts = new int[keys.length];
        for (int row : buildRows) {
            if (!buildCodes.isNull(row)) {
                int index = findSlot(keys, counts, buildCodes.values()[row]);
                keys[index] = buildCodes.values()[row];
                counts[index]++;
            }
        }
        long matchCount = 0;
        for (int row : probeRows) {
            matchCount += probeCodes.isNull(row)
                    ? 0
                    : counts[findSlot(keys, counts, probeCodes.values()[row])];
        }
        return matchCount;
    }

    private static int findSlot(long[] keys, int[] counts, long key) {
        int index = (int) ((key * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (keys.length - 1);
        while (counts[index] != 0 && keys[index] != key) {
            index = (index + 1) & (keys.length - 1);
        }
        return index;
    }

    /** A small table is sparse, so that few probes take a second step. */
    private static int computeSlotCount(int rowCount) {
        return Math.max(4096, 4 * Integer.highestOneBit(rowCount));
    }
}
