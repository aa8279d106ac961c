package io.livemirror.execution.function;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.function.LongUnaryOperator;

/**
 * Calls a slow kernel once for the rows of a batch that have the same key.
 *
 * @param keyFunction maps the first argument to a long that decides the result
 */
record MemoizingKernel(Kernel kernel, LongUnaryOperator keyFunction) implements Kernel {
    private static final int SLOT_COUNT = 1024;

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount) {
        LongVector input = (LongVector) arguments[0];
        long[] slotKeys = new long[SLOT_COUNT + 1];
        // A code plus one. The last slot is for null.
        int[] slotCodes = new int[SLOT_COUNT + 1];
        int[] codes = new int[rowCount];
        int[] firstRows = new int[rowCount];
        int codeCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long key = input.isNull(rowIndex) ? 0 : keyFunction.applyAsLong(input.values()[rowIndex]);
            int slot = input.isNull(rowIndex) ? SLOT_COUNT : (int) key & (SLOT_COUNT - 1);
            if (slotCodes[slot] == 0 || slotKeys[slot] != key) {
                firstRows[codeCount++] = rowIndex;
                slotKeys[slot] = key;
                slotCodes[slot] = codeCount;
            }
            codes[rowIndex] = slotCodes[slot] - 1;
        }
        ColumnVector results = kernel.apply(
                new Batch(arguments, rowCount).select(firstRows, codeCount).columns(), codeCount);
        return codeCount > 0 && results instanceof BytesVector entries && entries.nulls() == null
                ? new DictionaryVector(codes, null, entries, codeCount)
                : results.select(codes, rowCount);
    }
}
