package io.livemirror.core.file;

import io.livemirror.core.encoding.ColumnStatistics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a file's records. A record is a tagged value for each string field, and then a fixed part with the null flags
 * and the integers. docs/internals/data-files.md has the format. Immutable.
 */
final class RecordLayout {
    static final int FIELD_BYTES = 2 * Long.BYTES;

    /** A tag's lowest bits are its kind, and the others a length or a dictionary code. */
    static final int KIND_BITS = 2;

    static final int KIND_MASK = (1 << KIND_BITS) - 1;
    static final int LITERAL = 1;
    static final int SYMBOL_CODES = 2;
    static final int DICTIONARY_CODE = 3;
    static final int NULL_TAG = 0;
    /** The value is only in its column. */
    static final int ABSENT_TAG = 1 << KIND_BITS;

    private static final int STRING_WIDTH = 0xFF;

    /** The string fields come first. */
    final Field[] fields;

    final int stringCount;
    final int fixedBytes;
    /** By field, its offset in the fixed part and the index of its null flag there. */
    final int[] offsets;

    final int[] nullFlagIndexes;

    /** An integer is stored in {@code width} bytes, as its difference from {@code base}. */
    record Field(int columnId, int width, boolean hasNulls, long base) {
        static Field createString(int columnId) {
            return new Field(columnId, STRING_WIDTH, false, 0);
        }

        static Field createInteger(int columnId, ColumnStatistics bounds) {
            long range = bounds.maximum() < bounds.minimum() ? 0 : bounds.maximum() - bounds.minimum();
            int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(range), Byte.SIZE);
            return new Field(columnId, width, bounds.hasNulls(), bounds.minimum());
        }

        static Field decodeWords(long description, long base) {
            return new Field((int) description, (int) (description >>> 32) & 0xFF, (description >>> 40 & 1) != 0, base);
        }

        boolean isString() {
            return width == STRING_WIDTH;
        }

        void writeTo(ByteBuffer buffer) {
            buffer.putInt(columnId)
                    .putInt(width | (hasNulls ? 1 << Byte.SIZE : 0))
                    .putLong(base);
        }
    }

    RecordLayout(List<Field> unorderedFields) {
        List<Field> ordered =
                new ArrayList<>(unorderedFields.stream().filter(Field::isString).toList());
        stringCount = ordered.size();
        unorderedFields.stream().filter(field -> !field.isString()).forEach(ordered::add);
        fields = ordered.toArray(Field[]::new);
        offsets = new int[fields.length];
        nullFlagIndexes = new int[fields.length];
        int offset = Math.ceilDiv((int) ordered.stream().filter(Field::hasNulls).count(), Byte.SIZE);
        int flagCount = 0;
        for (int index = stringCount; index < fields.length; index++) {
            offsets[index] = offset;
            offset += fields[index].width;
            nullFlagIndexes[index] = fields[index].hasNulls ? flagCount++ : -1;
        }
        fixedBytes = offset;
    }

    /** Returns the index of a column's field, or -1. */
    int findField(int columnId) {
        for (int index = 0; index < fields.length; index++) {
            if (fields[index].columnId == columnId) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the number of bytes that follow {@code tag}. */
    static int getValueBytes(int tag) {
        int kind = tag & KIND_MASK;
        return kind == LITERAL || kind == SYMBOL_CODES ? tag >>> KIND_BITS : 0;
    }

    static int readVarint(byte[] data, int offset) {
        int value = data[offset];
        if (value >= 0) {
            return value;
        }
        value &= 0x7F;
        for (int position = offset, shift = 7; data[position] < 0; shift += 7) {
            value |= (data[++position] & 0x7F) << shift;
        }
        return value;
    }

    /** Returns the end of the written bytes. */
    static int writeVarint(int value, byte[] data, int offset) {
        int position = offset;
        int remainder = value;
        for (; remainder >= 0x80; remainder >>>= 7) {
            data[position++] = (byte) (remainder | 0x80);
        }
        data[position] = (byte) remainder;
        return position + 1;
    }

    static int countVarintBytes(int value) {
        return value < 0x80 ? 1 : (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(value)) / 7;
    }

    /** Returns the end of the tagged value at {@code offset}. */
    static int skipString(byte[] data, int offset) {
        int tag = readVarint(data, offset);
        return offset + countVarintBytes(tag) + getValueBytes(tag);
    }
}
