package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;
import org.agrona.UnsafeApi;

/**
 * Reads rows that are mostly in different blocks. It opens all their blocks, then loads their packed values in a short
 * loop in which the cache misses overlap, and only then decodes them. For one thread.
 */
public final class ScatteredGather {
    private static final int ROUND_ROW_COUNT = 64;

    private final ColumnBlock[] blocks = new ColumnBlock[ROUND_ROW_COUNT];
    private final long[] addresses = new long[ROUND_ROW_COUNT];
    private final int[] roundRowIndexes = new int[ROUND_ROW_COUNT];

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads that only fill the cache.
    private long touchedBits;

    /** Appends the first {@code count} of the ascending {@code rowIndexes} of {@code column} to {@code target}. */
    public void gatherRows(EncodedColumn column, int[] rowIndexes, int count, VectorBuffer target) {
        if (!column.canRetainBlocks()) {
            column.gather(rowIndexes, 0, count, target);
            column.releaseBlocks();
            return;
        }
        for (int from = 0; from < count; from += ROUND_ROW_COUNT) {
            int roundCount = Math.min(ROUND_ROW_COUNT, count - from);
            System.arraycopy(rowIndexes, from, roundRowIndexes, 0, roundCount);
            gatherRound(column, roundRowIndexes, roundCount, target);
            column.releaseBlocks();
        }
    }

    private void gatherRound(EncodedColumn column, int[] rowIndexes, int count, VectorBuffer target) {
        for (int index = 0; index < count; index++) {
            blocks[index] = index > 0 && isInSameBlock(rowIndexes, index - 1, index)
                    ? blocks[index - 1]
                    : column.getRetainedBlock(rowIndexes[index] >>> EncodedColumn.BLOCK_SHIFT);
        }
        touchValues(rowIndexes, count);
        int runStart = 0;
        for (int index = 1; index <= count; index++) {
            if (index == count || !isInSameBlock(rowIndexes, runStart, index)) {
                blocks[runStart].gather(rowIndexes, runStart, index, target);
                runStart = index;
            }
        }
    }

    private static boolean isInSameBlock(int[] rowIndexes, int first, int second) {
        return (rowIndexes[first] ^ rowIndexes[second]) >>> EncodedColumn.BLOCK_SHIFT == 0;
    }

    /** A string takes two rounds: its offset, and then its bytes. */
    private void touchValues(int[] rowIndexes, int count) {
        int addressCount = 0;
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            if (blocks[index] instanceof PackedBlock packed) {
                addressCount = addAddress(addressCount, packed.data(), packed.getValuePosition(rowIndex));
            } else if (blocks[index] instanceof DictionaryBlock coded) {
                addressCount = addAddress(
                        addressCount, coded.codes().data(), coded.codes().getValuePosition(rowIndex));
            } else if (blocks[index] instanceof BytesBlock bytes) {
                addressCount = addAddress(addressCount, bytes.data(), bytes.getOffsetPosition(rowIndex));
            }
        }
        touchAddresses(addressCount);
        addressCount = 0;
        for (int index = 0; index < count; index++) {
            if (blocks[index] instanceof BytesBlock bytes) {
                long position = bytes.getSuffixPosition(rowIndexes[index] & EncodedColumn.BLOCK_MASK);
                addressCount = addAddress(addressCount, bytes.data(), position);
            }
        }
        touchAddresses(addressCount);
    }

    /** Returns the new number of addresses. */
    private int addAddress(int addressCount, MemorySegment data, long position) {
        addresses[addressCount] = data.address() + position;
        return data.isNative() && position < data.byteSize() ? addressCount + 1 : addressCount;
    }

    private void touchAddresses(int addressCount) {
        long bits = 0;
        for (int index = 0; index < addressCount; index++) {
            bits += UnsafeApi.getByte(addresses[index]);
        }
        touchedBits = bits;
    }
}
