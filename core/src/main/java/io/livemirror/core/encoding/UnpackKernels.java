package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.BitPacking.LINE_BYTES;

import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks the lines of a {@link BitPacking}. A plain word is {@code (packed * factor + base) ^ signBits}.
 *
 * @param laneOnes a word with the value 1 in each lane of {@code laneBitCount} bits
 */
record UnpackKernels(int bitCount, int laneBitCount, long laneOnes, long factor, long base, long signBits) {
    static final boolean IS_VECTORIZED = ArrayKernels.HAS_WIDE_VECTORS && KernelWarmup.hasOptimizingCompiler();

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED.vectorByteSize() > LINE_BYTES
            ? LongVector.SPECIES_512
            : LongVector.SPECIES_PREFERRED;

    /** Fills {@code plain}. */
    void unpackVectors(MemorySegment packed, MemorySegment plain) {
        long mask = laneOnes * ((1L << bitCount) - 1);
        long source = 0;
        int shift = 0;
        for (long target = 0; target < plain.byteSize(); target += LINE_BYTES) {
            int lowBitCount = Math.min(bitCount, laneBitCount - shift);
            long lowMask = laneOnes * ((1L << lowBitCount) - 1);
            // The next line, if the elements continue in it.
            long highSource = source + (((lowBitCount - bitCount) >> 31) & LINE_BYTES);
            for (int offset = 0; offset < LINE_BYTES; offset += LONGS.vectorByteSize()) {
                LongVector high = LongVector.fromMemorySegment(LONGS, packed, highSource + offset, Layouts.ORDER)
                        .lanewise(VectorOperators.LSHL, lowBitCount)
                        .and(mask & ~lowMask);
                LongVector.fromMemorySegment(LONGS, packed, source + offset, Layouts.ORDER)
                        .lanewise(VectorOperators.LSHR, shift)
                        .and(lowMask)
                        .or(high)
                        .mul(factor)
                        .add(base)
                        .lanewise(VectorOperators.XOR, signBits)
                        .intoMemorySegment(plain, target + offset, Layouts.ORDER);
            }
            source += ((laneBitCount - 1 - shift - bitCount) >> 31) & LINE_BYTES;
            shift = (shift + bitCount) & (laneBitCount - 1);
        }
    }

    /** The scalar equivalent of {@link #unpackVectors}. */
    void unpackWords(MemorySegment packed, MemorySegment plain) {
        long mask = laneOnes * ((1L << bitCount) - 1);
        long source = 0;
        int shift = 0;
        for (long target = 0; target < plain.byteSize(); target += LINE_BYTES) {
            int lowBitCount = Math.min(bitCount, laneBitCount - shift);
            long lowMask = laneOnes * ((1L << lowBitCount) - 1);
            long highSource = lowBitCount < bitCount ? source + LINE_BYTES : source;
            for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES) {
                long word = ((packed.get(Layouts.LONG, source + offset) >>> shift) & lowMask)
                        | ((packed.get(Layouts.LONG, highSource + offset) << lowBitCount) & mask & ~lowMask);
                plain.set(Layouts.LONG, target + offset, (word * factor + base) ^ signBits);
            }
            source += shift + bitCount >= laneBitCount ? LINE_BYTES : 0;
            shift = (shift + bitCount) & (laneBitCount - 1);
        }
    }
}
