package io.livemirror.execution.operator.join;

import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.SplittingSink;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A string column of a join table that becomes dictionary codes once it has been read often, if it has few distinct values.
 * Consumers then work once per value, as they do above a scan. Thread-safe.
 */
final class RepeatedStrings {
    /** Bounds the time and the memory of the codes. */
    static final int MAX_ROW_COUNT = 1 << 21;

    private static final int MAX_DISTINCT_COUNT = 8192;

    private final int rowCount;
    private final AtomicLong selectedRowCount = new AtomicLong();
    private volatile ColumnVector values;

    RepeatedStrings(BytesVector values, int rowCount) {
        this.values = values;
        this.rowCount = rowCount;
    }

    /** One caller does the encoding, while the others continue without it. */
    ColumnVector selectRows(int[] rowIndexes, int count) {
        long previousCount = selectedRowCount.getAndAdd(count);
        if (previousCount < rowCount / 4 && previousCount + count >= rowCount / 4) {
            values = tryEncode(values);
        }
        return values.select(rowIndexes, count);
    }

    private ColumnVector tryEncode(ColumnVector strings) {
        StringInterner interner = new StringInterner();
        int[] codes = new int[rowCount];
        int[] batchCodes = new int[Batch.TARGET_ROW_COUNT];
        for (int start = 0; start < rowCount; start += batchCodes.length) {
            int count = Math.min(batchCodes.length, rowCount - start);
            ColumnVector batch = strings.select(Vectors.createRange(start, count), count);
            if (interner.getSize() > Math.min(MAX_DISTINCT_COUNT, rowCount / 4)
                    || interner.getDataSize() + Vectors.measureVector(batch, count)
                            > SplittingSink.TARGET_BATCH_BYTES) {
                return strings;
            }
            interner.internRows(batch, count, batchCodes);
            for (int index = 0; index < count; index++) {
                codes[start + index] = Math.max(batchCodes[index], 0);
            }
            ThreadBudget.checkCancellation();
        }
        return interner.getSize() == 0
                ? strings
                : new DictionaryVector(
                        codes, strings.nulls(), interner.getDictionary().values(), interner.getSize());
    }
}
