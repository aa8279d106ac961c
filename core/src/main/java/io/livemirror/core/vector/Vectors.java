package io.livemirror.core.vector;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/** Conversions between vector representations, and constant vectors. */
public final class Vectors {
    private static final boolean[] NO_NULLS = new boolean[Batch.TARGET_ROW_COUNT];

    private Vectors() {}

    /** Returns the byte strings of a {@link BytesVector} or a {@link DictionaryVector}. The bytes are shared. */
    public static BytesVector toBytes(ColumnVector vector, int rowCount) {
        return vector instanceof DictionaryVector codes ? codes.flatten(rowCount) : (BytesVector) vector;
    }

    /** Returns {@code vector} without its null flags if none of its first {@code rowCount} rows is null, for the faster loops of its consumers. */
    public static ColumnVector dropUnusedNulls(ColumnVector vector, int rowCount) {
        boolean[] nulls = vector.nulls();
        if (nulls == null || rowCount > NO_NULLS.length || !Arrays.equals(nulls, 0, rowCount, NO_NULLS, 0, rowCount)) {
            return vector;
        }
        return switch (vector) {
            case LongVector longs -> new LongVector(longs.values(), null, longs.scale());
            case BytesVector bytes -> new BytesVector(bytes.data(), bytes.starts(), bytes.lengths(), null);
            case DictionaryVector coded ->
                new DictionaryVector(coded.codes(), null, coded.dictionary(), coded.dictionarySize());
        };
    }

    public static LongVector repeatLong(long value, int count) {
        long[] values = new long[count];
        Arrays.fill(values, value);
        return new LongVector(values, null);
    }

    /** Returns {@code count} copies of the row at {@code rowIndex}. Byte strings are shared. */
    public static ColumnVector repeatValue(ColumnVector vector, int rowIndex, int count) {
        int[] rowIndexes = new int[count];
        Arrays.fill(rowIndexes, rowIndex);
        return vector.select(rowIndexes, count);
    }

    /** Returns the {@code count} consecutive row indexes from {@code firstRowIndex}. */
    public static int[] createRange(int firstRowIndex, int count) {
        int[] rowIndexes = new int[count];
        for (int index = 0; index < count; index++) {
            rowIndexes[index] = firstRowIndex + index;
        }
        return rowIndexes;
    }

    /**
     * Concatenates the first {@code count} values of {@code source} at {@code targetStart}, and returns their end. It may overwrite later bytes before {@code targetLimit}.
     *
     * @param lengths from {@code lengthOffset} on, the values' lengths, with 0 for a null
     */
    public static int copyValues(
            BytesVector source,
            int[] lengths,
            int lengthOffset,
            int count,
            byte[] target,
            int targetStart,
            int targetLimit) {
        // Adjacent values are copied together.
        byte[] data = source.data();
        int[] starts = source.starts();
        int position = targetStart;
        int runStart = 0;
        int runLength = 0;
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            int length = lengths[lengthOffset + rowIndex];
            if (length > 0 && starts[rowIndex] != runStart + runLength) {
                if (position <= targetLimit - ByteArrays.COPY_PADDING) {
                    ByteArrays.copyPadded(data, runStart, target, position, runLength);
                } else {
                    System.arraycopy(data, runStart, target, position, runLength);
                }
                position += runLength;
                runStart = starts[rowIndex];
                runLength = 0;
            }
            runLength += length;
        }
        System.arraycopy(data, runStart, target, position, runLength);
        return position + runLength;
    }

    /** Returns the bytes that a flat copy of the first {@code rowCount} rows takes. */
    public static long measureVector(ColumnVector vector, int rowCount) {
        long byteCount = (long) rowCount * Long.BYTES;
        if (vector instanceof DictionaryVector coded) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                byteCount += coded.dictionary().lengths()[coded.codes()[rowIndex]];
            }
        }
        return byteCount + (vector instanceof BytesVector bytes ? bytes.sumLengths(0, rowCount) : 0);
    }
}
