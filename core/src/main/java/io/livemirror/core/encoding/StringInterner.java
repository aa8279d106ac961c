package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.KeyHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct byte strings from 0. */
public final class StringInterner {
    /** The code of a null row. */
    public static final int NULL_CODE = -1;
    /** With fewer entries the table stays small, instead of having room for a whole batch of new strings. */
    private static final int MIN_BATCHED_SIZE = 1024;
    /** Replaces the hash of a row, which never has this bit. */
    private static final long NEW_ROW = Long.MIN_VALUE;

    private static final int MAX_PERMUTED_SIZE = 2 * ArrayKernels.INTS.length();

    private final VectorBuffer entries = new VectorBuffer(DataType.TEXT);
    private BytesVector values = (BytesVector) entries.toVector();
    private Dictionary dictionary = new Dictionary(values, 0);
    /** Open addressing; a slot holds 32 hash bits above a code plus one, or 0. */
    private long[] slots = new long[32];

    private long[] hashes = {};
    private int[] newRows = {};
    private @Nullable BytesVector translatedDictionary;
    /** For each entry of {@link #translatedDictionary}, its code plus one, or 0 if it has not been seen. */
    private int[] translatedCodes = {};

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
        return values.data().length
                + 8L * values.starts().length
                + 8L * slots.length
                + 4L * translatedCodes.length
                + 12L * hashes.length;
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
        if (getSize() < MIN_BATCHED_SIZE && 2L * (getSize() + rowCount) > slots.length) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] = nulls != null && nulls[rowIndex]
                        ? NULL_CODE
                        : internValue(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
            }
        } else if (nulls == null) {
            internBatch(bytes, rowCount, codes);
        } else {
            int[] presentRows = new int[rowCount];
            int count = 0;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                presentRows[count] = rowIndex;
                count += NullFlags.countPresent(nulls, rowIndex);
            }
            int[] presentCodes = new int[count];
            internBatch(bytes.select(presentRows, count), count, presentCodes);
            Arrays.fill(codes, 0, rowCount, NULL_CODE);
            for (int index = 0; index < count; index++) {
                codes[presentRows[index]] = presentCodes[index];
            }
        }
    }

    /** Hashes, probes, copies and compares in separate loops, in each of which the cache misses of the rows overlap. */
    private void internBatch(BytesVector strings, int rowCount, int[] codes) {
        byte[] data = strings.data();
        int[] starts = strings.starts();
        int[] lengths = strings.lengths();
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            newRows = new int[rowCount];
        }
        long[] rowHashes = hashes;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            rowHashes[rowIndex] = KeyHashes.hashBytes(data, starts[rowIndex], lengths[rowIndex]) & ~NEW_ROW;
        }
        while (2L * (getSize() + rowCount) > slots.length) {
            slots = HashSlots.growSlots(slots);
        }
        int newCount = HashSlots.assignByHash(slots, getSize(), rowHashes, rowCount, codes, newRows);
        addEntries(strings, newCount);
        byte[] entryData = values.data();
        int[] entryStarts = values.starts();
        int[] entryLengths = values.lengths();
        // The row that created an entry needs no comparison with it.
        for (int index = 0; index < newCount; index++) {
            rowHashes[newRows[index]] = NEW_ROW;
        }
        int[] oldRows = newRows;
        int oldCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            oldRows[oldCount] = rowIndex;
            oldCount += (int) (~rowHashes[rowIndex] >>> (Long.SIZE - 1));
        }
        for (int index = 0; index < oldCount; index++) {
            int rowIndex = oldRows[index];
            int code = codes[rowIndex];
            if (entryLengths[code] != lengths[rowIndex]
                    || !ByteArrays.areEqual(entryData, entryStarts[code], data, starts[rowIndex], lengths[rowIndex])) {
                codes[rowIndex] = internValue(data, starts[rowIndex], lengths[rowIndex]);
            }
        }
    }

    private void addEntries(BytesVector strings, int count) {
        int[] rows = newRows;
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += strings.lengths()[rows[index]];
        }
        int firstCode = getSize();
        int position = getDataSize();
        BytesVector target = entries.extendBytes(count, byteCount);
        for (int index = 0; index < count; index++) {
            int length = strings.lengths()[rows[index]];
            ByteArrays.copyPadded(strings.data(), strings.starts()[rows[index]], target.data(), position, length);
            target.starts()[firstCode + index] = position;
            target.lengths()[firstCode + index] = length;
            position += length;
        }
        values = target;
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
        if (missing < 0) {
            translateMissingCodes(input, inputCodes, rowCount, codes);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] = translation[inputCodes[rowIndex]] - 1;
            }
        }
    }

    private void translateMissingCodes(BytesVector input, int[] inputCodes, int rowCount, int[] buffer) {
        int[] translation = translatedCodes;
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (translation[inputCodes[rowIndex]] == 0) {
                translation[inputCodes[rowIndex]] = NULL_CODE;
                buffer[count++] = inputCodes[rowIndex];
            }
        }
        int[] newCodes = new int[count];
        internRows(input.select(buffer, count), count, newCodes);
        for (int index = 0; index < count; index++) {
            translation[buffer[index]] = newCodes[index] + 1;
        }
    }

    public int internValue(byte[] data, int start, int length) {
        int hash = (int) KeyHashes.hashBytes(data, start, length);
        int slotIndex = hash & (slots.length - 1);
        for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
            if ((int) (slot >>> Integer.SIZE) == hash && equalsEntry((int) slot - 1, data, start, length)) {
                return (int) slot - 1;
            }
            slotIndex = (slotIndex + 1) & (slots.length - 1);
        }
        int arrayVersion = entries.getArrayVersion();
        entries.appendBytes(data, start, length);
        if (entries.getArrayVersion() != arrayVersion) {
            values = (BytesVector) entries.toVector();
        }
        slots[slotIndex] = (long) hash << Integer.SIZE | getSize();
        if (getSize() * 2 >= slots.length) {
            slots = HashSlots.growSlots(slots);
        }
        return getSize() - 1;
    }

    private boolean equalsEntry(int code, byte[] data, int start, int length) {
        return values.lengths()[code] == length
                && ByteArrays.areEqual(values.data(), values.starts()[code], data, start, length);
    }
}
