package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.RowBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;

/** The broadcast rows of a cached query, as multisets of their stored forms. Equal values with different forms, such as 1.0 and 1.00, differ. */
record BroadcastRows(List<Map<ByteBuffer, Integer>> countsByRow, long byteCount) {
    /** Comparing more rows in every run would cost as much as the cache saves. */
    static final int MAX_ROW_COUNT = 100_000;

    static final long MAX_BYTES = 8 << 20;
    private static final int ROW_OVERHEAD_BYTES = 128;

    static BroadcastRows copyRows(List<RowBuffer> inputs) {
        List<Map<ByteBuffer, Integer>> countsByRow = new ArrayList<>();
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        long byteCount = 0;
        for (RowBuffer input : inputs) {
            Map<ByteBuffer, Integer> counts = HashMap.newHashMap((int) input.getRowCount());
            for (int index = 0; index < input.getBatchCount(); index++) {
                Batch batch = input.readBatch(index);
                for (int row = 0; row < batch.rowCount(); row++) {
                    int length = 0;
                    for (ColumnVector column : batch.columns()) {
                        length = writeValue(column, row, buffer, length);
                    }
                    counts.merge(ByteBuffer.wrap(Arrays.copyOf(buffer.byteArray(), length)), 1, Integer::sum);
                    byteCount += ROW_OVERHEAD_BYTES + length;
                }
            }
            countsByRow.add(counts);
        }
        return new BroadcastRows(countsByRow, byteCount);
    }

    /** Writes a header, which is -1 for null, less for a long with its scale, and otherwise a length. Returns the end of the value. */
    private static int writeValue(ColumnVector column, int row, ExpandableArrayBuffer buffer, int offset) {
        if (column.isNull(row)) {
            buffer.putInt(offset, -1);
            return offset + Integer.BYTES;
        }
        return switch (column) {
            case LongVector longs -> {
                buffer.putInt(offset, Integer.MIN_VALUE / 2 + longs.scale());
                buffer.putLong(offset + Integer.BYTES, longs.values()[row]);
                yield offset + Integer.BYTES + Long.BYTES;
            }
            case DictionaryVector coded -> writeValue(coded.dictionary(), coded.codes()[row], buffer, offset);
            case BytesVector bytes -> {
                buffer.putInt(offset, bytes.lengths()[row]);
                buffer.putBytes(offset + Integer.BYTES, bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
                yield offset + Integer.BYTES + bytes.lengths()[row];
            }
        };
    }
}
