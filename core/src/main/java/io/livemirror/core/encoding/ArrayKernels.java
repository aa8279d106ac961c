package io.livemirror.core.encoding;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Vector API loops over the arrays of decoded vectors. */
public final class ArrayKernels {
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Integer> HALF_INTS =
            VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(Long.SIZE, LONGS.vectorBitSize() / 2)));
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    static final int BYTE_LANE_COUNT = BYTES.length();
    public static final int LONG_LANE_COUNT = LONGS.length();
    /** With two longs per vector, masks are emulated and slower than scalar code. */
    static final boolean HAS_WIDE_VECTORS = LONG_LANE_COUNT >= 4;
    /** Up to this many groups, a masked pass for each is faster than a loop over rows. */
    public static final int MAX_MASKED_GROUP_COUNT = HAS_WIDE_VECTORS ? LONG_LANE_COUNT : 0;

    private ArrayKernels() {}

    /** Translates with a table of two vectors. Returns a negative number if an entry has not been seen. */
    static int permuteCodes(int[] translation, int[] inputCodes, int rowCount, int[] codes) {
        IntVector low = IntVector.fromArray(INTS, translation, 0).sub(1);
        IntVector high = IntVector.fromArray(INTS, translation, INTS.length()).sub(1);
        IntVector missing = IntVector.zero(INTS);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += INTS.length()) {
            IntVector translated =
                    IntVector.fromArray(INTS, inputCodes, rowIndex).selectFrom(low, high);
            translated.intoArray(codes, rowIndex);
            missing = missing.or(translated);
        }
        return missing.reduceLanes(VectorOperators.OR);
    }

    /**
     * Skips the indexes at which the first, middle or last byte of {@code pattern} differs in a bit outside {@code
     * ignoredBits}. It may pass {@code limit}, and stops early near the end of the array.
     */
    static int skipMismatches(byte[] data, int start, int limit, byte[] pattern, byte ignoredBits) {
        int lastOffset = pattern.length - 1;
        int middleOffset = lastOffset >> 1;
        int vectorLimit = Math.min(limit, data.length - lastOffset - BYTES.length() + 1);
        int index = start;
        while (index < vectorLimit) {
            long candidates = ByteVector.fromArray(BYTES, data, index)
                    .lanewise(VectorOperators.XOR, pattern[0])
                    .or(ByteVector.fromArray(BYTES, data, index + middleOffset)
                            .lanewise(VectorOperators.XOR, pattern[middleOffset]))
                    .or(ByteVector.fromArray(BYTES, data, index + lastOffset)
                            .lanewise(VectorOperators.XOR, pattern[lastOffset]))
                    .and((byte) ~ignoredBits)
                    .eq((byte) 0)
                    .toLong();
            if (candidates != 0) {
                return index + Long.numberOfTrailingZeros(candidates);
            }
            index += BYTES.length();
        }
        return index;
    }

    /** Returns a bit for each of the {@link #BYTE_LANE_COUNT} bytes from {@code start} whose {@code testedBits} equal {@code value}. */
    static long matchBytes(byte[] data, int start, byte testedBits, byte value) {
        return ByteVector.fromArray(BYTES, data, start)
                .and(testedBits)
                .eq(value)
                .toLong();
    }

    /** Stores {@code 2 * value + 1} for each row that is not null, and 0 for the others. */
    public static void tagPresentValues(long[] values, boolean[] nulls, int rowCount, long[] target) {
        int rowIndex = 0;
        for (; HAS_WIDE_VECTORS && rowIndex < LONGS.loopBound(rowCount); rowIndex += LONGS.length()) {
            LongVector vector = LongVector.fromArray(LONGS, values, rowIndex);
            vector.add(vector)
                    .or(1)
                    .blend(0, VectorMask.fromArray(LONGS, nulls, rowIndex))
                    .intoArray(target, rowIndex);
        }
        for (; rowIndex < rowCount; rowIndex++) {
            target[rowIndex] = (2 * values[rowIndex] + 1) * NullFlags.countPresent(nulls, rowIndex);
        }
    }

    /**
     * Adds the sum and the count of each of four groups from {@code firstGroupId} to its two elements of {@code cells}.
     * Unlike a loop over rows, it does not wait for a store when consecutive rows have the same group.
     *
     * @param rowCount a multiple of {@link #LONG_LANE_COUNT} below 65,536
     * @param tagBitCount 1 if {@code values} come from {@link #tagPresentValues}, otherwise 0
     */
    public static void sumFourGroups(
            int[] groupIds, long[] values, int rowCount, int tagBitCount, int firstGroupId, long[] cells) {
        LongVector sums0 = LongVector.zero(LONGS);
        LongVector sums1 = LongVector.zero(LONGS);
        LongVector sums2 = LongVector.zero(LONGS);
        LongVector sums3 = LongVector.zero(LONGS);
        // Each lane holds four counts of 16 bits.
        LongVector counts = LongVector.zero(LONGS);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex += LONGS.length()) {
            LongVector ids = ((LongVector) IntVector.fromArray(HALF_INTS, groupIds, rowIndex)
                            .convertShape(VectorOperators.I2L, LONGS, 0))
                    .sub(firstGroupId);
            LongVector tagged = LongVector.fromArray(LONGS, values, rowIndex);
            LongVector addends = tagged.lanewise(VectorOperators.ASHR, tagBitCount);
            sums0 = sums0.add(addends, ids.eq(0));
            sums1 = sums1.add(addends, ids.eq(1));
            sums2 = sums2.add(addends, ids.eq(2));
            sums3 = sums3.add(addends, ids.eq(3));
            LongVector increments = tagged.or(1L - tagBitCount)
                    .and(1)
                    .lanewise(VectorOperators.LSHL, ids.lanewise(VectorOperators.LSHL, 4));
            counts = counts.add(increments, ids.and(~3L).eq(0));
        }
        long packedCounts = counts.reduceLanes(VectorOperators.ADD);
        int offset = 2 * firstGroupId;
        cells[offset] += sums0.reduceLanes(VectorOperators.ADD);
        cells[offset + 2] += sums1.reduceLanes(VectorOperators.ADD);
        cells[offset + 4] += sums2.reduceLanes(VectorOperators.ADD);
        cells[offset + 6] += sums3.reduceLanes(VectorOperators.ADD);
        for (int index = 0; index < 4; index++) {
            cells[offset + 2 * index + 1] += packedCounts >>> (Short.SIZE * index) & 0xFFFF;
        }
    }

    /**
     * Returns how many of the first {@code rowCount} elements of {@code groupIds} equal {@code groupId}. The compiler
     * vectorizes this loop. A masked Vector API addition was sometimes compiled to code that allocates every vector.
     */
    public static int countGroup(int[] groupIds, int rowCount, int groupId) {
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            count += ((groupIds[rowIndex] ^ groupId) - 1) >>> (Integer.SIZE - 1);
        }
        return count;
    }
}
