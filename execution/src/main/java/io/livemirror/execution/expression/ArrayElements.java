package io.livemirror.execution.expression;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.ArrayText;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;

/** {@code unnest} of text arrays in their byte form, in which each element follows its length. The results share the bytes. */
final class ArrayElements {
    private ArrayElements() {}

    /** Returns false, with no effect, if an array is in text form or does not start with the length of an element. */
    static boolean tryUnnest(BytesVector arrays, int rowCount, SetReturningCall.ResultConsumer consumer) {
        byte[] data = arrays.data();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int start = arrays.starts()[rowIndex];
            if (arrays.lengths()[rowIndex] > 0 && (data[start] < 0 || ArrayText.isTextForm(data[start]))) {
                return false;
            }
        }
        int capacity = Batch.TARGET_ROW_COUNT;
        boolean[] nulls = new boolean[capacity];
        BytesVector elements = new BytesVector(data, new int[capacity], new int[capacity], nulls);
        ColumnVector[] columns = {elements};
        int[] inputRows = new int[capacity];
        long[] ordinals = new long[capacity];
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int position = arrays.starts()[rowIndex];
            int end = arrays.isNull(rowIndex) ? position : position + arrays.lengths()[rowIndex];
            for (long ordinal = 1; position < end; ordinal++) {
                int length = Integer.reverseBytes((int) ByteArrays.getPartialLong(data, position, Integer.BYTES));
                nulls[count] = length < 0;
                elements.starts()[count] = position + Integer.BYTES;
                elements.lengths()[count] = Math.max(length, 0);
                inputRows[count] = rowIndex;
                ordinals[count++] = ordinal;
                position += Integer.BYTES + Math.max(length, 0);
                if (count == capacity) {
                    consumer.acceptResults(new Batch(columns, count), inputRows, ordinals);
                    count = 0;
                }
            }
        }
        if (count > 0) {
            consumer.acceptResults(new Batch(columns, count), inputRows, ordinals);
        }
        return true;
    }
}
