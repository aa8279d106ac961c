package io.livemirror.core.type;

import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The order of the {@link ValueOrder} keys of a type with a collation of the C library. Only their bytes before the first zero compare
 * as unsigned strings. The library compares the texts that follow.
 */
public record PartialKeys(Collation collation, boolean isArray) {
    /** Returns null if all bytes of the keys of {@code type} have its order. */
    public static @Nullable PartialKeys findByType(DataType type) {
        return type.details() instanceof Collation collation && collation.libcLocale() != null
                ? new PartialKeys(collation, type.kind() == TypeKind.ARRAY)
                : null;
    }

    /** Returns the leading bytes of each key that compare as unsigned strings. */
    public static BytesVector selectPrefixes(BytesVector keys, int rowCount) {
        int[] lengths = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = keys.starts()[row];
            lengths[row] = keys.isNull(row) ? 0 : findZero(keys.data(), start, start + keys.lengths()[row]) - start;
        }
        return new BytesVector(keys.data(), keys.starts(), lengths, keys.nulls());
    }

    public int compareKeys(byte[] left, byte[] right) {
        return isArray ? compareArrayKeys(left, right) : compareTextKeys(left, right);
    }

    private int compareTextKeys(byte[] left, byte[] right) {
        int index = Arrays.mismatch(left, right);
        int prefixLength = findZero(left, 0, left.length);
        if (index <= prefixLength) {
            return index < 0 ? 0 : Byte.compareUnsigned(left[index], right[index]);
        }
        return collation.compareTexts(
                Arrays.copyOfRange(left, prefixLength + 1, left.length),
                Arrays.copyOfRange(right, prefixLength + 1, right.length));
    }

    /** An element is a marker and, unless it is null, its key with an escape byte after the only zero, and then two zeros. */
    private int compareArrayKeys(byte[] left, byte[] right) {
        int position = 0;
        while (left[position] == right[position] && left[position] != 0) {
            if (left[position++] == ValueOrder.ELEMENT_MARKER) {
                byte[] element = readElementKey(left, position);
                int order = compareTextKeys(element, readElementKey(right, position));
                if (order != 0) {
                    return order;
                }
                position += element.length + 3;
            }
        }
        return Arrays.compareUnsigned(left, position, left.length, right, position, right.length);
    }

    private static byte[] readElementKey(byte[] arrayKey, int start) {
        int textStart = findZero(arrayKey, start, arrayKey.length) + 2;
        int textLength = findZero(arrayKey, textStart, arrayKey.length) - textStart;
        int prefixLength = textStart - 1 - start;
        byte[] key = Arrays.copyOfRange(arrayKey, start, start + prefixLength + textLength);
        System.arraycopy(arrayKey, textStart, key, prefixLength, textLength);
        return key;
    }

    private static int findZero(byte[] data, int start, int end) {
        int index = start;
        while (index < end && data[index] != 0) {
            index++;
        }
        return index;
    }
}
