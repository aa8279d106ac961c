package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/**
 * Encodes strings that have few distinct values.
 *
 * <pre>
 * entry count, entry lengths, entry bytes, the bit-packed entry index of each value
 * </pre>
 */
final class DictionaryCodec {
    private static final int MAX_ENTRY_COUNT = 255;
    private static final int SLOT_COUNT = 1024;

    /** An entry's index plus 1, or 0. */
    private final byte[] slots = new byte[SLOT_COUNT];

    private final int[] entryStarts = new int[MAX_ENTRY_COUNT];
    private final long[] entryLengths = new long[MAX_ENTRY_COUNT];
    /** The first two words of each entry, which are all of a short one. */
    private final long[] entryWords = new long[2 * MAX_ENTRY_COUNT];

    private long[] codes = {};
    private int entryCount;

    /** Returns whether this encoding suits the {@code count} strings that are the first {@code byteCount} bytes of the padded {@code data}. */
    boolean analyzeValues(byte[] data, long[] lengths, int count, int byteCount) {
        if (codes.length < count) {
            codes = new long[2 * count];
        }
        Arrays.fill(slots, (byte) 0);
        entryCount = 0;
        int remainingBytes = byteCount / 8 * 5;
        for (int index = 0, start = 0; index < count; index++) {
            int length = (int) lengths[index];
            long firstWord = ByteArrays.getPartialLong(data, start, length);
            long secondWord = ByteArrays.getPartialLong(data, start + Long.BYTES, Math.max(0, length - Long.BYTES));
            long hash = length <= 2 * Long.BYTES
                    ? ByteArrays.mixBits(firstWord + 31 * secondWord + length)
                    : ByteArrays.hashBytes(data, start, length);
            int slotIndex = (int) (hash >>> 40) & (SLOT_COUNT - 1);
            int code = (slots[slotIndex] & 0xFF) - 1;
            while (code >= 0 && !isEntry(code, firstWord, secondWord, data, start, length)) {
                slotIndex = (slotIndex + 1) & (SLOT_COUNT - 1);
                code = (slots[slotIndex] & 0xFF) - 1;
            }
            if (code < 0) {
                remainingBytes -= length;
                if (remainingBytes < 0 || entryCount == MAX_ENTRY_COUNT) {
                    return false;
                }
                code = entryCount++;
                slots[slotIndex] = (byte) entryCount;
                entryStarts[code] = start;
                entryLengths[code] = length;
                entryWords[2 * code] = firstWord;
                entryWords[2 * code + 1] = secondWord;
            }
            codes[index] = code;
            start += length;
        }
        return entryCount > 0 && count * BatchOutput.computeBitWidth(entryCount - 1) / 8 <= remainingBytes;
    }

    private boolean isEntry(int code, long firstWord, long secondWord, byte[] data, int start, int length) {
        return entryWords[2 * code] == firstWord
                && entryWords[2 * code + 1] == secondWord
                && entryLengths[code] == length
                && (length <= 2 * Long.BYTES
                        || Arrays.equals(
                                data, start, start + length, data, entryStarts[code], entryStarts[code] + length));
    }

    void writeValues(BatchOutput output, byte[] data, int count) {
        output.writeUnsigned(entryCount - 1);
        output.writePacked(entryLengths, entryCount);
        for (int code = 0; code < entryCount; code++) {
            output.writeBytes(data, entryStarts[code], (int) entryLengths[code]);
        }
        output.writeBits(codes, 0, count, 0, BatchOutput.computeBitWidth(entryCount - 1));
    }

    /** Returns the bytes of {@code count} strings, and sets their {@code lengths}. */
    static byte[] readValues(BatchInput input, int count, long[] lengths) {
        int entryCount = 1 + input.readBounded("lastDictionaryCode", MAX_ENTRY_COUNT - 1);
        // An entry has its position in the batch above its length.
        long[] entries = input.unpackValues(entryCount, new long[entryCount]);
        for (int code = 0; code < entryCount; code++) {
            entries[code] |= (long) input.advance(BatchInput.checkLength(entries[code])) << Integer.SIZE;
        }
        input.unpackBits(count, 0, BatchOutput.computeBitWidth(entryCount - 1), lengths);
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            if (lengths[index] >= entryCount) {
                throw createMalformed(
                        "a dictionary of %d entries has no code %d".formatted(entryCount, lengths[index]));
            }
            lengths[index] = entries[(int) lengths[index]];
            byteCount += (int) lengths[index];
        }
        byte[] data = input.allocateColumnBytes(byteCount);
        byte[] source = input.getBytes();
        for (int index = 0, position = 0; index < count; index++) {
            int length = (int) lengths[index];
            ByteArrays.copyPadded(source, (int) (lengths[index] >>> Integer.SIZE), data, position, length);
            lengths[index] = length;
            position += length;
        }
        return data;
    }
}
