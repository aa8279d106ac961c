package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;

/**
 * A direct-mapped cache in front of a {@link StringInterner} with few entries. A string of under 16 bytes and its length
 * are two words, so a hit takes no branch that depends on the length or on a null flag. For one thread.
 */
final class ShortStringCache {
    /** The cache gives up once the interner has more entries than this. */
    static final int MAX_ENTRY_COUNT = 512;

    private static final int SLOT_BITS = 11;
    private static final int KEY_BYTES = 2 * Long.BYTES;
    /** For each length, the masks of its two words. */
    private static final long[] MASKS = createMasks();

    /** Two words per slot. A null row is two zeros, and belongs in slot 0. */
    private final long[] keys = new long[2 << SLOT_BITS];

    private final int[] slotCodes = new int[1 << SLOT_BITS];

    private static long[] createMasks() {
        long[] masks = new long[2 * KEY_BYTES];
        for (int length = 0; length < KEY_BYTES; length++) {
            masks[2 * length] = length < Long.BYTES ? (1L << (length * Byte.SIZE)) - 1 : -1;
            masks[2 * length + 1] = length < Long.BYTES ? 0 : (1L << ((length - Long.BYTES) * Byte.SIZE)) - 1;
        }
        return masks;
    }

    /** Like {@link StringInterner#internRows}, but stops and returns false above {@link #MAX_ENTRY_COUNT} entries. */
    boolean tryInternRows(StringInterner interner, BytesVector vector, int rowCount, int[] codes) {
        Arrays.fill(keys, 0);
        slotCodes[0] = StringInterner.NULL_CODE;
        int rowIndex = findCachedCodes(vector, 0, rowCount, codes);
        for (; rowIndex < rowCount; rowIndex = findCachedCodes(vector, rowIndex + 1, rowCount, codes)) {
            int code = vector.isNull(rowIndex)
                    ? StringInterner.NULL_CODE
                    : interner.internValue(vector.data(), vector.starts()[rowIndex], vector.lengths()[rowIndex]);
            if (interner.getSize() > MAX_ENTRY_COUNT) {
                return false;
            }
            codes[rowIndex] = code;
            if (isShort(vector, rowIndex)) {
                long first = readFirstWord(vector, rowIndex);
                long second = readSecondWord(vector, rowIndex);
                int slotIndex = getSlotIndex(first, second);
                keys[2 * slotIndex] = first;
                keys[2 * slotIndex + 1] = second;
                slotCodes[slotIndex] = code;
            }
        }
        return true;
    }

    /** Stores the codes of the rows from {@code fromIndex} up to the first miss, and returns its index. */
    private int findCachedCodes(BytesVector vector, int fromIndex, int rowCount, int[] codes) {
        int rowIndex = fromIndex;
        for (; rowIndex < rowCount && isShort(vector, rowIndex); rowIndex++) {
            long first = readFirstWord(vector, rowIndex);
            long second = readSecondWord(vector, rowIndex);
            int slotIndex = getSlotIndex(first, second);
            if (((keys[2 * slotIndex] ^ first) | (keys[2 * slotIndex + 1] ^ second)) != 0) {
                break;
            }
            codes[rowIndex] = slotCodes[slotIndex];
        }
        return rowIndex;
    }

    private static boolean isShort(BytesVector vector, int rowIndex) {
        return vector.lengths()[rowIndex] < KEY_BYTES && vector.starts()[rowIndex] <= vector.data().length - KEY_BYTES;
    }

    private static long readFirstWord(BytesVector vector, int rowIndex) {
        long word = ByteArrays.getLong(vector.data(), vector.starts()[rowIndex]);
        return word & MASKS[2 * vector.lengths()[rowIndex]] & getPresenceMask(vector, rowIndex);
    }

    private static long readSecondWord(BytesVector vector, int rowIndex) {
        int length = vector.lengths()[rowIndex];
        long word = ByteArrays.getLong(vector.data(), vector.starts()[rowIndex] + Long.BYTES);
        return ((word & MASKS[2 * length + 1]) | (length + 1L) << 56) & getPresenceMask(vector, rowIndex);
    }

    private static long getPresenceMask(BytesVector vector, int rowIndex) {
        boolean[] nulls = vector.nulls();
        return nulls == null ? -1 : -NullFlags.countPresent(nulls, rowIndex);
    }

    private static int getSlotIndex(long first, long second) {
        return (int) ((first * 0x9E3779B97F4A7C15L + second * 0xBF58476D1CE4E5B9L) >>> (Long.SIZE - SLOT_BITS));
    }
}
