package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;

/** Scalar access to the values of packed blocks. */
final class PackedValues {
    private PackedValues() {}

    static long loadDifference(MemorySegment data, int offset, int width, int rowIndex) {
        // The compiler moves these loop-invariant branches out of the callers' loops.
        if (width == 1) {
            return data.get(Layouts.BYTE, offset + rowIndex);
        } else if (width == 2) {
            return data.get(Layouts.SHORT, offset + rowIndex * Short.BYTES);
        } else if (width == 4) {
            return data.get(Layouts.INT, offset + rowIndex * Integer.BYTES);
        }
        return width == 0 ? 0 : data.get(Layouts.LONG, offset + rowIndex * Long.BYTES);
    }

    static void gatherLongs(PackedBlock block, int[] rowIndexes, int from, int to, long[] target, int targetOffset) {
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        long base = block.getBase();
        // A masked row index cannot leave a full block, and a segment's checks cost several times as much as the load.
        if (data.isNative() && data.byteSize() >= offset + (long) EncodedColumn.BLOCK_ROW_COUNT * width) {
            try {
                long address = data.address() + offset;
                gatherUnchecked(address, width, base, rowIndexes, from, to, target, targetOffset - from);
            } finally {
                Reference.reachabilityFence(data);
            }
            return;
        }
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            target[targetOffset + index - from] = base + loadDifference(data, offset, width, rowIndex);
        }
    }

    private static void gatherUnchecked(
            long address, int width, long base, int[] rowIndexes, int from, int to, long[] target, int shift) {
        switch (width) {
            case 0 -> Arrays.fill(target, from + shift, to + shift, base);
            case 1 -> {
                for (int index = from; index < to; index++) {
                    target[index + shift] =
                            base + NativeMemory.getByte(address + (rowIndexes[index] & EncodedColumn.BLOCK_MASK));
                }
            }
            case 2 -> {
                for (int index = from; index < to; index++) {
                    target[index + shift] =
                            base + NativeMemory.getShort(address + 2L * (rowIndexes[index] & EncodedColumn.BLOCK_MASK));
                }
            }
            case 4 -> {
                for (int index = from; index < to; index++) {
                    target[index + shift] =
                            base + NativeMemory.getInt(address + 4L * (rowIndexes[index] & EncodedColumn.BLOCK_MASK));
                }
            }
            default -> {
                for (int index = from; index < to; index++) {
                    target[index + shift] =
                            base + NativeMemory.getLong(address + 8L * (rowIndexes[index] & EncodedColumn.BLOCK_MASK));
                }
            }
        }
    }

    /** Decodes all rows of a block in native memory, whose width is not 0. The compiler vectorizes these loops. */
    static void widenLongs(PackedBlock block, long[] target, int targetOffset) {
        long address = getValueAddress(block);
        long base = block.getBase();
        int count = block.rowCount();
        try {
            switch (block.width()) {
                case 1 -> {
                    for (int index = 0; index < count; index++) {
                        target[targetOffset + index] = base + NativeMemory.getByte(address + index);
                    }
                }
                case 2 -> {
                    for (int index = 0; index < count; index++) {
                        target[targetOffset + index] = base + NativeMemory.getShort(address + 2L * index);
                    }
                }
                case 4 -> {
                    for (int index = 0; index < count; index++) {
                        target[targetOffset + index] = base + NativeMemory.getInt(address + 4L * index);
                    }
                }
                default -> {
                    for (int index = 0; index < count; index++) {
                        target[targetOffset + index] = base + NativeMemory.getLong(address + 8L * index);
                    }
                }
            }
        } finally {
            Reference.reachabilityFence(block);
        }
    }

    /** The same for dictionary codes, which have a width of 1 or 2. */
    static void widenCodes(PackedBlock block, int[] target, int targetOffset) {
        long address = getValueAddress(block);
        int base = (int) block.getBase();
        int count = block.rowCount();
        try {
            if (block.width() == 1) {
                for (int index = 0; index < count; index++) {
                    target[targetOffset + index] = base + NativeMemory.getByte(address + index);
                }
            } else {
                for (int index = 0; index < count; index++) {
                    target[targetOffset + index] = base + NativeMemory.getShort(address + 2L * index);
                }
            }
        } finally {
            Reference.reachabilityFence(block);
        }
    }

    private static long getValueAddress(PackedBlock block) {
        return block.data()
                .asSlice(block.getValueOffset(), (long) block.rowCount() * block.width())
                .address();
    }

    /** Reads a difference of {@code bitCount} bits, from the aligned word that has it, which ends within its block. */
    static long loadDifference(long address, int bitCount) {
        return NativeMemory.getLong(address & -Long.BYTES) >>> (address * Byte.SIZE) << -bitCount >> -bitCount;
    }

    static void gatherInts(PackedBlock block, int[] rowIndexes, int from, int to, int[] target, int targetOffset) {
        int base = (int) block.getBase();
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            target[targetOffset + index - from] = base + (int) loadDifference(data, offset, width, rowIndex);
        }
    }

    /** Stores the difference of each value from {@code base} in {@code width} bytes, a word at a time. */
    static void packDifferences(long[] values, int rowCount, long base, int width, byte[] output, int offset) {
        int wordCount = rowCount * width / Long.BYTES;
        switch (width) {
            case 1 -> packBytes(values, wordCount, base, output, offset);
            case 2 -> packShorts(values, wordCount, base, output, offset);
            case 4 -> packInts(values, wordCount, base, output, offset);
            default -> packLongs(values, wordCount, base, output, offset);
        }
        for (int rowIndex = wordCount * Long.BYTES / width; rowIndex < rowCount; rowIndex++) {
            // Each store overwrites the excess high bytes of the previous one.
            ByteArrays.putLong(output, offset + rowIndex * width, values[rowIndex] - base);
        }
    }

    private static void packBytes(long[] values, int wordCount, long base, byte[] output, int offset) {
        for (int index = 0; index < wordCount; index++) {
            long word = 0;
            for (int lane = 0; lane < Long.BYTES; lane++) {
                word |= ((values[8 * index + lane] - base) & 0xFF) << (lane * Byte.SIZE);
            }
            ByteArrays.putLong(output, offset + index * Long.BYTES, word);
        }
    }

    private static void packShorts(long[] values, int wordCount, long base, byte[] output, int offset) {
        for (int index = 0; index < wordCount; index++) {
            long word = ((values[4 * index] - base) & 0xFFFF)
                    | ((values[4 * index + 1] - base) & 0xFFFF) << 16
                    | ((values[4 * index + 2] - base) & 0xFFFF) << 32
                    | (values[4 * index + 3] - base) << 48;
            ByteArrays.putLong(output, offset + index * Long.BYTES, word);
        }
    }

    private static void packInts(long[] values, int wordCount, long base, byte[] output, int offset) {
        for (int index = 0; index < 2 * wordCount; index++) {
            ByteArrays.putInt(output, offset + index * Integer.BYTES, (int) (values[index] - base));
        }
    }

    private static void packLongs(long[] values, int wordCount, long base, byte[] output, int offset) {
        for (int index = 0; index < wordCount; index++) {
            ByteArrays.putLong(output, offset + index * Long.BYTES, values[index] - base);
        }
    }
}
