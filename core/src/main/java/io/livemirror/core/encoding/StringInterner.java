package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct byte strings from 0, in order of first appearance. */
public final class StringInterner {
    /** The code of a null row. */
    public static final int NULL_CODE = -1;

    private static final int MAX_PERMUTED_SIZE = 2 * ArrayKernels.INTS.length();

    private final VectorBuffer entries = new VectorBuffer(DataType.TEXT);
    private BytesVector values = (BytesVector) entries.toVector();
    private Dictionary dictionary = new Dictionary(values, 0);
    /** Open addressing; a slot holds 32 hash bits above a code plus one, or 0. */
    private long[] slots = new long[32];

    private @Nullable BytesVector translatedDictionary;
    /** For each entry of {@link #translatedDictionary}, its code plus one, or 0 if it has not been seen. */
    private int[] translatedCodes = {};

    public int getSize() {
        return entries.getRowCount();
    }

    public int getDataSize() {
        return entries.getDataSize();
    }

    public long getRetainedBytes() {
        return values.data().length + 8L * values.starts().length + 8L * slots.length + 4L * translatedCodes.length;
    }

    /** Returns the strings so far. Later strings do not modify the result, which is the same object until then. */
    public Dictionary getDictionary() {
        if (dictionary.size() != getSize()) {
            dictionary = new Dictionary(values, getSize());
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
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = nulls != null && nulls[rowIndex]
                    ? NULL_CODE
                    : internValue(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
        }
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
        int hash = (int) ByteArrays.hashBytes(data, start, length);
        int slotIndex = hash & (slots.length - 1);
        for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
            int code = (int) slot - 1;
            if ((int) (slot >>> Integer.SIZE) == hash && equalsEntry(code, data, start, length)) {
                return code;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        entries.appendBytes(data, start, length);
        values = (BytesVector) entries.toVector();
        slots[slotIndex] = (long) hash << Integer.SIZE | getSize();
        if (getSize() * 2 > slots.length) {
            slots = growSlots(slots);
        }
        return getSize() - 1;
    }

    private boolean equalsEntry(int code, byte[] data, int start, int length) {
        int entryStart = values.starts()[code];
        if (values.lengths()[code] != length) {
            return false;
        }
        return length <= Long.BYTES
                ? ByteArrays.getPartialLong(values.data(), entryStart, length)
                        == ByteArrays.getPartialLong(data, start, length)
                : Arrays.equals(values.data(), entryStart, entryStart + length, data, start, start + length);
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
