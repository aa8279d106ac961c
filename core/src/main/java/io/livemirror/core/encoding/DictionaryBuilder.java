package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Assigns codes to the strings of one column, block by block, until they prove too many for a dictionary. */
final class DictionaryBuilder {
    private static final int MAX_ENTRY_COUNT = 1 << 14;
    private static final int MAX_BYTE_COUNT = 1 << 19;
    /** A first block with more distinct values than this comes from a column of over 30,000 distinct values. */
    private static final int MAX_FIRST_BLOCK_DISTINCT_PERCENT = 97;

    private static final int ABSENT = -1;

    private final VectorBuffer entries = new VectorBuffer(DataType.TEXT);
    private Dictionary current = new Dictionary((BytesVector) entries.toVector(), 0);
    /** Open addressing; a slot holds 17 hash bits above a code plus one, or 0. */
    private int[] slots = new int[64];

    private @Nullable BytesVector translatedDictionary;
    private int[] translatedCodes = {};

    /** Returns the entries so far. Later entries do not modify the result. */
    Dictionary getDictionary() {
        return current;
    }

    /** Stores the code of each non-null row in {@code codes}. After it returns false, the builder is unusable. */
    boolean assignCodes(ColumnVector vector, int rowCount, long[] codes) {
        boolean isFirstBlock = current.size() == 0;
        boolean[] nulls = vector.nulls();
        int valueCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                int code = vector instanceof DictionaryVector coded
                        ? translateCode(coded, coded.codes()[rowIndex])
                        : findOrAddEntry((BytesVector) vector, rowIndex);
                if (code == ABSENT) {
                    return false;
                }
                codes[rowIndex] = code;
                valueCount++;
            }
        }
        if (current.size() == 0) {
            // A dictionary vector needs an entry even if all its rows are null.
            findOrAddEntry(new BytesVector(new byte[0], new int[1], new int[1], null), 0);
        }
        return !isFirstBlock
                || valueCount < EncodedColumn.BLOCK_ROW_COUNT / 8
                || current.size() * 100 <= valueCount * MAX_FIRST_BLOCK_DISTINCT_PERCENT;
    }

    /** Hashes each entry of an input dictionary at most once, so that a rewrite costs one lookup per row. */
    @SuppressWarnings("ReferenceEquality")
    private int translateCode(DictionaryVector vector, int inputCode) {
        if (vector.dictionary() != translatedDictionary) {
            translatedDictionary = vector.dictionary();
            translatedCodes = new int[vector.dictionarySize()];
            Arrays.fill(translatedCodes, ABSENT);
        }
        if (translatedCodes[inputCode] == ABSENT) {
            translatedCodes[inputCode] = findOrAddEntry(vector.dictionary(), inputCode);
        }
        return translatedCodes[inputCode];
    }

    private int findOrAddEntry(BytesVector values, int valueIndex) {
        int start = values.starts()[valueIndex];
        int length = values.lengths()[valueIndex];
        int tag = (int) ByteArrays.hashBytes(values.data(), start, length) >>> 15;
        int slotIndex = tag & (slots.length - 1);
        for (int slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
            int code = (slot & 0x7FFF) - 1;
            if (slot >>> 15 == tag && current.equalsEntry(code, values.data(), start, length)) {
                return code;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        int code = current.size();
        if (code == MAX_ENTRY_COUNT || (long) entries.getDataSize() + length > MAX_BYTE_COUNT) {
            return ABSENT;
        }
        entries.appendBytes(values.data(), start, length);
        current = new Dictionary((BytesVector) entries.toVector(), code + 1);
        slots[slotIndex] = tag << 15 | (code + 1);
        if (current.size() * 4 > slots.length) {
            growSlots();
        }
        return code;
    }

    private void growSlots() {
        int[] grown = new int[slots.length * 2];
        for (int slot : slots) {
            if (slot != 0) {
                int slotIndex = (slot >>> 15) & (grown.length - 1);
                while (grown[slotIndex] != 0) {
                    slotIndex = (slotIndex + 1) & (grown.length - 1);
                }
                grown[slotIndex] = slot;
            }
        }
        slots = grown;
    }
}
