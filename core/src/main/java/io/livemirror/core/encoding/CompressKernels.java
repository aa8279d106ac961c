package io.livemirror.core.encoding;

import io.livemirror.core.memory.Layouts;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decodes the selected rows of a packed block with AVX-512: it compresses the stored values 64 bytes at a time, and then
 * widens only those that are left. {@link PackedValues} has the scalar equivalents. Each width has its own methods,
 * because the Vector API compiles to machine instructions only when the species are constants.
 */
final class CompressKernels {
    /** The Vector API has no query for this, and emulates a missing instruction far more slowly than a scalar loop. */
    static final boolean IS_SUPPORTED =
            LongVector.SPECIES_PREFERRED.vectorBitSize() == 512 && hasCpuFlag("avx512_vbmi2");

    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_512;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final int CAPACITY = EncodedColumn.BLOCK_ROW_COUNT + Long.SIZE;
    private static final ThreadLocal<CompressKernels> INSTANCES = ThreadLocal.withInitial(CompressKernels::new);

    private final byte[] bytes = new byte[CAPACITY];
    private final short[] shorts = new short[CAPACITY];
    private final int[] ints = new int[CAPACITY];

    private CompressKernels() {}

    private static boolean hasCpuFlag(String flag) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.limit(64).anyMatch(line -> line.contains(flag));
        } catch (IOException _) {
            return false;
        }
    }

    static void decodeLongs(PackedBlock block, long[] words, long[] target, int targetOffset) {
        CompressKernels buffers = INSTANCES.get();
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int rowCount = block.rowCount();
        long base = block.getBase();
        switch (block.width()) {
            case 1 ->
                widenBytesToLongs(
                        buffers.bytes,
                        compressBytes(data, offset, rowCount, words, buffers.bytes),
                        base,
                        target,
                        targetOffset);
            case 2 ->
                widenShortsToLongs(
                        buffers.shorts,
                        compressShorts(data, offset, rowCount, words, buffers.shorts),
                        base,
                        target,
                        targetOffset);
            case 4 ->
                widenIntsToLongs(
                        buffers.ints,
                        compressInts(data, offset, rowCount, words, buffers.ints),
                        base,
                        target,
                        targetOffset);
            default -> compressLongs(data, offset, rowCount, words, target, targetOffset);
        }
    }

    /** Decodes dictionary codes, which have a width of 1 or 2. */
    static void decodeCodes(PackedBlock block, long[] words, int[] target, int targetOffset) {
        CompressKernels buffers = INSTANCES.get();
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int rowCount = block.rowCount();
        int base = (int) block.getBase();
        if (block.width() == 1) {
            widenBytesToInts(
                    buffers.bytes,
                    compressBytes(data, offset, rowCount, words, buffers.bytes),
                    base,
                    target,
                    targetOffset);
        } else {
            widenShortsToInts(
                    buffers.shorts,
                    compressShorts(data, offset, rowCount, words, buffers.shorts),
                    base,
                    target,
                    targetOffset);
        }
    }

    /** Lists the set bits of a block's bitmap. */
    static void compressRowIndexes(long[] words, int[] target) {
        int targetIndex = 0;
        for (int rowIndex = 0; rowIndex < EncodedColumn.BLOCK_ROW_COUNT; rowIndex += INTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFF;
            IntVector.fromArray(INTS, BlockSelection.ALL_ROW_INDEXES, rowIndex)
                    .compress(VectorMask.fromLong(INTS, bits))
                    .intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    /** Writes the null flags of the selected rows, and up to 64 false flags after them. */
    static void compressNulls(MemorySegment data, int rowCount, long[] words, boolean[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int wordIndex = 0; wordIndex * Long.SIZE < rowCount; wordIndex++) {
            long nulls = Long.compress(data.getAtIndex(Layouts.LONG, wordIndex), words[wordIndex]);
            VectorMask.fromLong(BYTES, nulls).intoArray(target, targetIndex);
            targetIndex += Long.bitCount(words[wordIndex]);
        }
    }

    private static int compressBytes(MemorySegment data, int offset, int rowCount, long[] words, byte[] target) {
        int targetIndex = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += BYTES.length()) {
            long bits = words[rowIndex >>> 6];
            ByteVector.fromMemorySegment(BYTES, data, offset + (long) rowIndex, Layouts.ORDER)
                    .compress(VectorMask.fromLong(BYTES, bits))
                    .intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
        return targetIndex;
    }

    private static int compressShorts(MemorySegment data, int offset, int rowCount, long[] words, short[] target) {
        int targetIndex = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += SHORTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFFFFFFL;
            ShortVector.fromMemorySegment(SHORTS, data, offset + (long) rowIndex * Short.BYTES, Layouts.ORDER)
                    .compress(VectorMask.fromLong(SHORTS, bits))
                    .intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
        return targetIndex;
    }

    private static int compressInts(MemorySegment data, int offset, int rowCount, long[] words, int[] target) {
        int targetIndex = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFFFF;
            IntVector.fromMemorySegment(INTS, data, offset + (long) rowIndex * Integer.BYTES, Layouts.ORDER)
                    .compress(VectorMask.fromLong(INTS, bits))
                    .intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
        return targetIndex;
    }

    private static void compressLongs(
            MemorySegment data, int offset, int rowCount, long[] words, long[] target, int targetOffset) {
        int targetIndex = targetOffset;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            long bits = (words[rowIndex >>> 6] >>> rowIndex) & 0xFF;
            LongVector.fromMemorySegment(LONGS, data, offset + (long) rowIndex * Long.BYTES, Layouts.ORDER)
                    .compress(VectorMask.fromLong(LONGS, bits))
                    .intoArray(target, targetIndex);
            targetIndex += Long.bitCount(bits);
        }
    }

    private static void widenBytesToLongs(byte[] source, int count, long base, long[] target, int targetOffset) {
        for (int index = 0; index < count; index += LONGS.length()) {
            ((LongVector) ByteVector.fromArray(ByteVector.SPECIES_64, source, index)
                            .convertShape(VectorOperators.B2L, LONGS, 0))
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }

    private static void widenShortsToLongs(short[] source, int count, long base, long[] target, int targetOffset) {
        for (int index = 0; index < count; index += LONGS.length()) {
            ((LongVector) ShortVector.fromArray(ShortVector.SPECIES_128, source, index)
                            .convertShape(VectorOperators.S2L, LONGS, 0))
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }

    private static void widenIntsToLongs(int[] source, int count, long base, long[] target, int targetOffset) {
        for (int index = 0; index < count; index += LONGS.length()) {
            ((LongVector) IntVector.fromArray(IntVector.SPECIES_256, source, index)
                            .convertShape(VectorOperators.I2L, LONGS, 0))
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }

    private static void widenBytesToInts(byte[] source, int count, int base, int[] target, int targetOffset) {
        for (int index = 0; index < count; index += INTS.length()) {
            ((IntVector) ByteVector.fromArray(ByteVector.SPECIES_128, source, index)
                            .convertShape(VectorOperators.B2I, INTS, 0))
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }

    private static void widenShortsToInts(short[] source, int count, int base, int[] target, int targetOffset) {
        for (int index = 0; index < count; index += INTS.length()) {
            ((IntVector) ShortVector.fromArray(ShortVector.SPECIES_256, source, index)
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .add(base)
                    .intoArray(target, targetOffset + index);
        }
    }
}
