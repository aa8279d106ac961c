package io.livemirror.core.encoding;

import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Predicates evaluated on packed values without decoding them. Each clears the bits of the rows that fail. */
final class FilterKernels {
    /** A bitmap word has 64 rows, so a vector of bytes must not be longer than that. */
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
    private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);

    private FilterKernels() {}

    /** Tests the stored differences against inclusive bounds, and XORs each result word with {@code inversion}. */
    static void filterRange(PackedBlock block, long lower, long upper, long inversion, long[] words) {
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int wordCount = Math.ceilDiv(block.rowCount(), Long.SIZE);
        switch (block.width()) {
            case 1 -> filterBytes(data, offset, wordCount, (byte) lower, (byte) upper, inversion, words);
            case 2 -> filterShorts(data, offset, wordCount, (short) lower, (short) upper, inversion, words);
            case 4 -> filterInts(data, offset, wordCount, (int) lower, (int) upper, inversion, words);
            default -> filterLongs(data, offset, wordCount, lower, upper, inversion, words);
        }
    }

    /** The scalar equivalent of {@link #filterRange}, which reads only the selected rows. */
    static void filterSparseRange(PackedBlock block, long lower, long upper, long inversion, long[] words) {
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            long matches = 0;
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                int bit = Long.numberOfTrailingZeros(word);
                long value = PackedValues.loadDifference(data, offset, width, wordIndex * Long.SIZE + bit);
                matches |= (Long.compareUnsigned(value - lower, upper - lower) <= 0 ? 1L : 0L) << bit;
            }
            words[wordIndex] &= matches ^ inversion;
        }
    }

    private static void filterBytes(
            MemorySegment data, int offset, int wordCount, byte lower, byte upper, long inversion, long[] words) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long position = offset + (long) (wordIndex * Long.SIZE + lane);
                ByteVector values = ByteVector.fromMemorySegment(BYTES, data, position, Layouts.ORDER);
                matches |= values.compare(VectorOperators.GE, lower)
                                .and(values.compare(VectorOperators.LE, upper))
                                .toLong()
                        << lane;
            }
            words[wordIndex] &= matches ^ inversion;
        }
    }

    private static void filterShorts(
            MemorySegment data, int offset, int wordCount, short lower, short upper, long inversion, long[] words) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                long position = offset + (long) (wordIndex * Long.SIZE + lane) * Short.BYTES;
                ShortVector values = ShortVector.fromMemorySegment(SHORTS, data, position, Layouts.ORDER);
                matches |= values.compare(VectorOperators.GE, lower)
                                .and(values.compare(VectorOperators.LE, upper))
                                .toLong()
                        << lane;
            }
            words[wordIndex] &= matches ^ inversion;
        }
    }

    private static void filterInts(
            MemorySegment data, int offset, int wordCount, int lower, int upper, long inversion, long[] words) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long position = offset + (long) (wordIndex * Long.SIZE + lane) * Integer.BYTES;
                IntVector values = IntVector.fromMemorySegment(INTS, data, position, Layouts.ORDER);
                matches |= values.compare(VectorOperators.GE, lower)
                                .and(values.compare(VectorOperators.LE, upper))
                                .toLong()
                        << lane;
            }
            words[wordIndex] &= matches ^ inversion;
        }
    }

    private static void filterLongs(
            MemorySegment data, int offset, int wordCount, long lower, long upper, long inversion, long[] words) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                long position = offset + (long) (wordIndex * Long.SIZE + lane) * Long.BYTES;
                LongVector values = LongVector.fromMemorySegment(LONGS, data, position, Layouts.ORDER);
                matches |= values.compare(VectorOperators.GE, lower)
                                .and(values.compare(VectorOperators.LE, upper))
                                .toLong()
                        << lane;
            }
            words[wordIndex] &= matches ^ inversion;
        }
    }

    /** Keeps the rows for which {@code matches[tableOffset + value - minimum]} is 1. */
    static void filterByTable(PackedBlock block, byte[] matches, int tableOffset, long[] words) {
        long minimum = block.statistics().minimum();
        int wordCount = Math.ceilDiv(block.rowCount(), Long.SIZE);
        if (block.statistics().maximum() - minimum < BYTES.length()) {
            filterBySmallTable(block.data(), block.getValueOffset(), wordCount, matches, tableOffset, words);
            return;
        }
        MemorySegment data = block.data();
        int offset = block.getValueOffset();
        int width = block.width();
        int addend = (int) (block.getBase() - minimum) + tableOffset;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long kept = 0;
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                int bit = Long.numberOfTrailingZeros(word);
                int stored = (int) PackedValues.loadDifference(data, offset, width, wordIndex * Long.SIZE + bit);
                kept |= (long) matches[stored + addend] << bit;
            }
            words[wordIndex] = kept;
        }
    }

    /** Looks up one-byte values in a table that fits one vector, with one permutation per vector. */
    private static void filterBySmallTable(
            MemorySegment data, int offset, int wordCount, byte[] matches, int tableOffset, long[] words) {
        ByteVector table = ByteVector.fromArray(BYTES, matches, tableOffset);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long kept = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                long position = offset + (long) (wordIndex * Long.SIZE + lane);
                // The minimum is stored as -128, so the low bits of a stored byte are its table index.
                kept |= ByteVector.fromMemorySegment(BYTES, data, position, Layouts.ORDER)
                                .and((byte) (BYTES.length() - 1))
                                .selectFrom(table)
                                .compare(VectorOperators.NE, (byte) 0)
                                .toLong()
                        << lane;
            }
            words[wordIndex] &= kept;
        }
    }
}
