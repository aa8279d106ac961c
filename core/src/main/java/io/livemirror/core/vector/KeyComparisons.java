package io.livemirror.core.vector;

import io.livemirror.core.memory.ByteArrays;

/** Compares keys by representation: longs as signed values, and byte strings as unsigned bytes. */
public final class KeyComparisons {
    private KeyComparisons() {}

    /** Compares two non-null values of the same physical type. */
    public static int compareValues(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        if (left instanceof LongVector longs) {
            return Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
        }
        if (left instanceof DictionaryVector codes) {
            return compareValues(codes.dictionary(), codes.codes()[leftRow], right, rightRow);
        }
        if (right instanceof DictionaryVector codes) {
            return compareValues(left, leftRow, codes.dictionary(), codes.codes()[rightRow]);
        }
        BytesVector leftBytes = (BytesVector) left;
        BytesVector rightBytes = (BytesVector) right;
        return ByteArrays.compareRanges(
                leftBytes.data(),
                leftBytes.starts()[leftRow],
                leftBytes.lengths()[leftRow],
                rightBytes.data(),
                rightBytes.starts()[rightRow],
                rightBytes.lengths()[rightRow]);
    }

    /** Returns whether two rows are equal in every key column. A null equals a null. */
    public static boolean areRowsEqual(ColumnVector[] left, int leftRow, ColumnVector[] right, int rightRow) {
        for (int keyIndex = 0; keyIndex < left.length; keyIndex++) {
            boolean isNull = left[keyIndex].isNull(leftRow);
            if (isNull != right[keyIndex].isNull(rightRow)
                    || (!isNull && compareValues(left[keyIndex], leftRow, right[keyIndex], rightRow) != 0)) {
                return false;
            }
        }
        return true;
    }
}
