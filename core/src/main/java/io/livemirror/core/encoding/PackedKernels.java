package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decodes the selected rows of packed blocks. The compress kernels widen and select a whole vector at a time; the gather
 * kernels are their scalar equivalents. Each width has its own method because the Vector API compiles to machine
 * instructions only when the species are constants.
 */
final class PackedKernels {
    /** Whether the processor has 512-bit vectors, and so a compress instruction. */
    static final boolean HAS_FAST_COMPRESS = LongVector.SPECIES_PREFERRED.vectorBitSize() == 512;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;

    private PackedKernels() {}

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
        for (int index = from; index < to; index++) {
            int rowIndex = rowIndexes[index] & EncodedColumn.BLOCK_MASK;
            target[targetOffset + index - from] = base + loadDifference(data, offset, width, rowIndex);
        }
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

    static void compressLongs(PackedBlock block, long[] words, long[] target, int targetOffset) {
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        long base = block.getBase();
        switch (block.width()) {
            case 1 -> compressBytesToLongs(data, offset, block.rowCount(), words, base, target, targetOffset);
            case 2 -> compressShortsToLongs(data, offset, block.rowCount(), words, base, target, targetOffset);
            case 4 -> compressIntsToLongs(data, offset, block.rowCount(), words, base, target, targetOffset);
            default -> compressLongsToLongs(data, offset, block.rowCount(), words, base, target, targetOffset);
        }
    }

    static void compressInts(PackedBlock block, long[] words, int[] target, int targetOffset) {
        int base = (int) block.getBase();
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        switch (block.width()) {
            case 1 -> compressBytesToInts(data, offset, block.rowCount(), words, base, target, targetOffset);
            case 2 -> compressShortsToInts(data, offset, block.rowCount(), words, base, target, targetOffset);
            default -> compressIntsToInts(data, offset, block.rowCount(), words, base, target, targetOffset);
        }
    }

    private static void compressBytesToLongs(
            MemorySegment data, int offset, int rowCount, long[] words, long base, long[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFF;
            LongVector values = (LongVector)
                    ByteVector.fromMemorySegment(ByteVector.SPECIES_64, data, offset + (long) rowIndex, Layouts.ORDER)
                            .convertShape(VectorOperators.B2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressShortsToLongs(
            MemorySegment data, int offset, int rowCount, long[] words, long base, long[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFF;
            LongVector values = (LongVector) ShortVector.fromMemorySegment(
                            ShortVector.SPECIES_128, data, offset + (long) rowIndex * Short.BYTES, Layouts.ORDER)
                    .convertShape(VectorOperators.S2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressIntsToLongs(
            MemorySegment data, int offset, int rowCount, long[] words, long base, long[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFF;
            LongVector values = (LongVector) IntVector.fromMemorySegment(
                            IntVector.SPECIES_256, data, offset + (long) rowIndex * Integer.BYTES, Layouts.ORDER)
                    .convertShape(VectorOperators.I2L, LONGS, 0);
            values.add(base).compress(VectorMask.fromLong(LONGS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressLongsToLongs(
            MemorySegment data, int offset, int rowCount, long[] words, long base, long[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFF;
            LongVector values =
                    LongVector.fromMemorySegment(LONGS, data, offset + (long) rowIndex * Long.BYTES, Layouts.ORDER);
            values.add(base).compress(VectorMask.fromLong(LONGS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressBytesToInts(
            MemorySegment data, int offset, int rowCount, long[] words, int base, int[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFF;
            IntVector values = (IntVector)
                    ByteVector.fromMemorySegment(ByteVector.SPECIES_128, data, offset + (long) rowIndex, Layouts.ORDER)
                            .convertShape(VectorOperators.B2I, INTS, 0);
            values.add(base).compress(VectorMask.fromLong(INTS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressShortsToInts(
            MemorySegment data, int offset, int rowCount, long[] words, int base, int[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFF;
            IntVector values = (IntVector) ShortVector.fromMemorySegment(
                            ShortVector.SPECIES_256, data, offset + (long) rowIndex * Short.BYTES, Layouts.ORDER)
                    .convertShape(VectorOperators.S2I, INTS, 0);
            values.add(base).compress(VectorMask.fromLong(INTS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void compressIntsToInts(
            MemorySegment data, int offset, int rowCount, long[] words, int base, int[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFF;
            IntVector values =
                    IntVector.fromMemorySegment(INTS, data, offset + (long) rowIndex * Integer.BYTES, Layouts.ORDER);
            values.add(base).compress(VectorMask.fromLong(INTS, bits)).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }
}
