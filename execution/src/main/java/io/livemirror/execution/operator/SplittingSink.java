package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;

/**
 * Splits batches of wide rows. Rows may share their bytes, as when a join repeats one long value, so a batch that is
 * small in memory can be gigabytes once a consumer copies it.
 */
public final class SplittingSink extends StreamingSink {
    /** The size at which operators end a batch that they are filling. */
    public static final int TARGET_BATCH_BYTES = 1 << 20;

    private static final int MAX_BATCH_BYTES = 2 * TARGET_BATCH_BYTES;
    /** A dictionary of this size has no wide entry, which saves reading the codes. */
    private static final int MAX_IGNORED_DICTIONARY_BYTES = 1024;

    public SplittingSink(BatchSink output) {
        super(output);
    }

    @Override
    public void accept(Batch batch) {
        int rowCount = batch.rowCount();
        if (rowCount <= 1 || countValueBytes(batch) <= MAX_BATCH_BYTES) {
            output.accept(batch);
            return;
        }
        batch.splitByRowCount(Math.ceilDiv(rowCount, 2), this::accept);
    }

    private static long countValueBytes(Batch batch) {
        long byteCount = (long) Long.BYTES * batch.rowCount() * batch.columns().length;
        for (ColumnVector column : batch.columns()) {
            if (column instanceof BytesVector bytes) {
                byteCount += bytes.sumLengths(0, batch.rowCount());
            } else if (column instanceof DictionaryVector codes
                    && codes.dictionary().data().length > MAX_IGNORED_DICTIONARY_BYTES
                    && !codes.hasSmallDictionary()) {
                int[] lengths = codes.dictionary().lengths();
                for (int row = 0; row < batch.rowCount(); row++) {
                    byteCount += lengths[codes.codes()[row]];
                }
            }
        }
        return byteCount;
    }
}
