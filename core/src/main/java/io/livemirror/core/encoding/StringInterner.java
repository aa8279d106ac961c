package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.KeyHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct byte strings from 0, in order of first appearance. */
public final class StringInterner {
    /** The code of a null row. */
    public static final int NULL_CODE = -1;
    /** A hash table of more slots exceeds the L2 cache, so its slots are loaded ahead of the probes. */
    public static final int MIN_PREFETCH_SLOT_COUNT = 1 << 15;

    private static final int MAX_PERMUTED_SIZE = 2 * ArrayKernels.INTS.length();

    private static final int MAX_PRESIZED_BYTES = 2 << 20;

    private final int expectedSize;
    private final VectorBuffer entries = new VectorBuffer(DataType.TEXT);
    private BytesVector values = (BytesVector) entries.toVector();
    private Dictionary dictionary = new Dictionary(values, 0);
    /** Open addressing; a slot holds 32 hash bits above a code plus one, or 0. */
    private long[] slots;
    /** By code plus one: a string of under 8 bytes with its length and the sign bit, or else its length and start. */
    private long[] descriptors;
    /** Keeps the compiler from removing the loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedBits;

    private @Nullable BytesVector translatedDictionary;
    /** For each entry of {@link #translatedDictionary}, its code plus one, or 0 if it has not been seen. */
    private int[] translatedCodes = {};

    public StringInterner(int expectedSize) {
        this.expectedSize = expectedSize;
        slots = new long[Integer.highestOneBit(Math.max(expectedSize, 8)) * 4];
        descriptors = new long[slots.length / 2 + 1];
    }

    /** Removes all strings and reuses the arrays, which invalidates the earlier dictionaries and values. */
    public void clear() {
        entries.reset();
        Arrays.fill(slots, 0);
        dictionary = new Dictionary(values, 0);
        translatedDictionary = null;
    }

    public int getSize() {
        return entries.getRowCount();
    }

    public int getDataSize() {
        return entries.getDataSize();
    }

    public long getRetainedBytes() {
        return values.data().length + 8L * values.starts().length + 12L * slots.length + 4L * translatedCodes.length;
    }

    /** Returns the strings so far. Later strings do not modify the result, which is the same object until then. */
    public Dictionary getDictionary() {
        if (dictionary.size() != getSize()) {
            // Consumers cache per-entry results by the vector's identity, so each size needs its own.
            dictionary = new Dictionary((BytesVector) entries.toVector(), getSize());
        }
        return dictionary;
    }

    /** Returns the strings so far, indexed by code. */
    public BytesVector getValues() {
        return values;
    }

    /** Stores the code of each row of {@code vector} in {@code codes}. */
    public void internRows(ColumnVector vector, int rowCount, int[] codes) {
        boolean[] nulls = vector.nulls();
        if (vector instanceof DictionaryVector coded) {
            translateCodes(coded, rowCount, codes);
            for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] |= NullFlags.countPresent(nulls, rowIndex) - 1;
            }
            return;
        }
        BytesVector bytes = (BytesVector) vector;
        if (getSize() == 0 && rowCount > 0 && rowCount < expectedSize) {
            presizeEntries(bytes, rowCount);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] =
                    (int) KeyHashes.hashBytes(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
        }
        if (slots.length >= MIN_PREFETCH_SLOT_COUNT) {
            prefetchEntries(codes, rowCount);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = nulls != null && nulls[rowIndex]
                    ? NULL_CODE
                    : findOrAddEntry(
                            codes[rowIndex], bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
        }
    }

    /** Makes room for the expected strings, if they are like those of {@code sample}. Doubling would allocate thrice that. */
    private void presizeEntries(BytesVector sample, int rowCount) {
        long byteCount =
                Arrays.stream(sample.lengths(), 0, rowCount).asLongStream().sum() * expectedSize / rowCount;
        entries.extendBytes(expectedSize, Math.clamp(byteCount + byteCount / 16, 0, MAX_PRESIZED_BYTES));
        entries.reset();
        values = (BytesVector) entries.toVector();
    }

    /** Loads the likely entry of each hash in a loop without branches, in which the cache misses overlap. */
    private void prefetchEntries(int[] hashes, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= descriptors[(int) slots[hashes[index] & (slots.length - 1)]];
        }
        prefetchedBits = bits;
    }

    /** Hashes each entry of an input dictionary at most once, so that a row costs one array lookup. */
    @SuppressWarnings("ReferenceEquality")
    private void translateCodes(DictionaryVector vector, int rowCount, int[] codes) {
        BytesVector input = vector.dictionary();
        if (input != translatedDictionary || translatedCodes.length < vector.dictionarySize()) {
            translatedDictionary = input;
            translatedCodes = new int[Math.max(vector.dictionarySize(), MAX_PERMUTED_SIZE)];
        }
        int[] translation = translatedCodes;
        int[] inputCodes = vector.codes();
        int missing = 0;
        int vectorRowCount = 0;
        if (vector.dictionarySize() <= MAX_PERMUTED_SIZE) {
            vectorRowCount = ArrayKernels.INTS.loopBound(rowCount);
            missing = ArrayKernels.permuteCodes(translation, inputCodes, vectorRowCount, codes);
        }
        for (int rowIndex = vectorRowCount; rowIndex < rowCount; rowIndex++) {
            int code = translation[inputCodes[rowIndex]] - 1;
            codes[rowIndex] = code;
            missing |= code;
        }
        for (int rowIndex = 0; missing < 0 && rowIndex < rowCount; rowIndex++) {
            int inputCode = inputCodes[rowIndex];
            if (translation[inputCode] == 0) {
                translation[inputCode] =
                        1 + internValue(input.data(), input.starts()[inputCode], input.lengths()[inputCode]);
            }
            codes[rowIndex] = translation[inputCode] - 1;
        }
    }

    public int internValue(byte[] data, int start, int length) {
        return findOrAddEntry((int) KeyHashes.hashBytes(data, start, length), data, start, length);
    }

    private int findOrAddEntry(int hash, byte[] data, int start, int length) {
        boolean isShort = length < Long.BYTES;
        long inlineValue = isShort ? ByteArrays.getPartialLong(data, start, length) | (long) (length | 0x80) << 56 : 0;
        int slotIndex = hash & (slots.length - 1);
        for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
            if ((int) (slot >>> Integer.SIZE) == hash) {
                long descriptor = descriptors[(int) slot];
                if (isShort ? descriptor == inlineValue : equalsLongEntry(descriptor, data, start, length)) {
                    return (int) slot - 1;
                }
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        return addEntry(
                slotIndex,
                hash,
                isShort ? inlineValue : (long) length << Integer.SIZE | getDataSize(),
                data,
                start,
                length);
    }

    private boolean equalsLongEntry(long descriptor, byte[] data, int start, int length) {
        int entryStart = (int) descriptor;
        return (int) (descriptor >> Integer.SIZE) == length
                && Arrays.equals(values.data(), entryStart, entryStart + length, data, start, start + length);
    }

    private int addEntry(int slotIndex, int hash, long descriptor, byte[] data, int start, int length) {
        int arrayVersion = entries.getArrayVersion();
        entries.appendBytes(data, start, length);
        if (entries.getArrayVersion() != arrayVersion) {
            values = (BytesVector) entries.toVector();
        }
        int size = getSize();
        slots[slotIndex] = (long) hash << Integer.SIZE | size;
        descriptors[size] = descriptor;
        if (size * 2 >= slots.length) {
            slots = growSlots(slots);
            descriptors = Arrays.copyOf(descriptors, slots.length / 2 + 1);
        }
        return size - 1;
    }

    /** Doubles a linear-probing table whose non-zero slots hold their hash in the upper 32 bits. */
    public static long[] growSlots(long[] slots) {
        long[] grown = new long[slots.length * 2];
        for (long slot : slots) {
            if (slot != 0) {
                int slotIndex = (int) (slot >>> Integer.SIZE) & (grown.length - 1);
                while (grown[slotIndex] != 0) {
                    slotIndex = (slotIndex + 1) & (grown.length - 1);
                }
                grown[slotIndex] = slot;
            }
        }
        return grown;
    }
}
