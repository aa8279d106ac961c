package io.livemirror.execution.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the number of distinct hashes with 4,096 registers, for a standard error of 1.6%. While few registers are
 * set, it keeps only a list of those, because most groups of a large aggregation are small.
 */
final class HyperLogLog {
    private static final int INDEX_BITS = 12;
    private static final int REGISTER_COUNT = 1 << INDEX_BITS;
    private static final int MAX_SPARSE_COUNT = 256;
    private static final double BIAS_CORRECTION = 0.7213 / (1 + 1.079 / REGISTER_COUNT);

    /** In ascending order, each register's index above its 8-bit rank. */
    private int[] sparseEntries = new int[2];

    private int sparseCount;
    private byte @Nullable [] registers;

    void addHash(long hash) {
        raiseRegister((int) hash & (REGISTER_COUNT - 1), Long.numberOfLeadingZeros(hash | REGISTER_COUNT) + 1);
    }

    private void raiseRegister(int index, int rank) {
        if (registers != null) {
            registers[index] = (byte) Math.max(registers[index], rank);
            return;
        }
        int entry = index << Byte.SIZE | rank;
        // No entry has the rank 0, so the search returns the insertion point.
        int position = -Arrays.binarySearch(sparseEntries, 0, sparseCount, index << Byte.SIZE) - 1;
        if (position < sparseCount && sparseEntries[position] >>> Byte.SIZE == index) {
            sparseEntries[position] = Math.max(sparseEntries[position], entry);
        } else if (sparseCount < MAX_SPARSE_COUNT) {
            sparseEntries = GroupArrays.ensureLength(sparseEntries, sparseCount + 1L);
            System.arraycopy(sparseEntries, position, sparseEntries, position + 1, sparseCount - position);
            sparseEntries[position] = entry;
            sparseCount++;
        } else {
            registers = new byte[REGISTER_COUNT];
            for (int sparseEntry : sparseEntries) {
                registers[sparseEntry >>> Byte.SIZE] = (byte) sparseEntry;
            }
            registers[index] = (byte) rank;
            sparseEntries = new int[0];
        }
    }

    /** Returns all the registers, or the fewer bytes of the sparse entries. */
    byte[] toBytes() {
        if (registers != null) {
            return registers;
        }
        byte[] bytes = new byte[sparseCount * Integer.BYTES];
        ByteBuffer.wrap(bytes).asIntBuffer().put(sparseEntries, 0, sparseCount);
        return bytes;
    }

    void mergeBytes(byte[] bytes) {
        if (bytes.length == REGISTER_COUNT) {
            for (int index = 0; index < REGISTER_COUNT; index++) {
                if (bytes[index] > 0) {
                    raiseRegister(index, bytes[index]);
                }
            }
            return;
        }
        for (ByteBuffer entries = ByteBuffer.wrap(bytes); entries.hasRemaining(); ) {
            int entry = entries.getInt();
            raiseRegister(entry >>> Byte.SIZE, entry & 0xFF);
        }
    }

    long estimateCount() {
        if (registers == null) {
            return estimateFromEmptyCount(REGISTER_COUNT - sparseCount);
        }
        double inverseSum = 0;
        int emptyCount = 0;
        for (byte rank : registers) {
            inverseSum += 1.0 / (double) (1L << rank);
            emptyCount += rank == 0 ? 1 : 0;
        }
        double estimate = BIAS_CORRECTION * REGISTER_COUNT * REGISTER_COUNT / inverseSum;
        // Counting the empty registers is more accurate for small sets.
        return estimate <= 3.0 * REGISTER_COUNT && emptyCount > 0
                ? estimateFromEmptyCount(emptyCount)
                : Math.round(estimate);
    }

    private static long estimateFromEmptyCount(int emptyCount) {
        return Math.round(REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount));
    }

    int getArrayBytes() {
        return registers == null ? sparseEntries.length * Integer.BYTES : REGISTER_COUNT;
    }
}
