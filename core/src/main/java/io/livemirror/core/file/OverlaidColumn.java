package io.livemirror.core.file;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stored column that takes the ascending {@code rowIndexes} from a field of their {@code records}, instead of reading their blocks. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record OverlaidColumn(
        FileColumnReader stored,
        int fieldIndex,
        int[] rowIndexes,
        @Nullable RowRecord[] records) implements EncodedColumn {
    @Override
    public DataType getType() {
        return stored.getType();
    }

    @Override
    public int getRowCount() {
        return stored.getRowCount();
    }

    @Override
    public ColumnStatistics getStatistics() {
        return stored.getStatistics();
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        return stored.getBlock(blockIndex);
    }

    @Override
    public void releaseBlocks() {
        stored.releaseBlocks();
    }

    @Override
    public int getMaxByteLength() {
        return stored.getMaxByteLength();
    }

    @Override
    public boolean isNull(int rowIndex) {
        return gatherVector(new int[] {rowIndex}, 0, 1).isNull(0);
    }

    @Override
    public long sumByteLengths(int[] gatheredIndexes, int from, int to) {
        if (getType().getPhysicalType() == PhysicalType.LONG) {
            return 0;
        }
        long byteCount = 0;
        for (int index = from; index < to; index++) {
            RowRecord record = findRecord(gatheredIndexes, index);
            byteCount += record != null && record.tryPrepareValue(fieldIndex)
                    ? Vectors.toBytes(gatherVector(gatheredIndexes, index, index + 1), 1)
                            .lengths()[0]
                    : stored.getByteLength(gatheredIndexes[index]);
        }
        return byteCount;
    }

    private ColumnVector gatherVector(int[] gatheredIndexes, int from, int to) {
        VectorBuffer values = new VectorBuffer(getType());
        gather(gatheredIndexes, from, to, values);
        return values.toVector();
    }

    @Override
    public void gather(int[] gatheredIndexes, int from, int to, VectorBuffer target) {
        for (int index = from; index < to; index++) {
            RowRecord record = findRecord(gatheredIndexes, index);
            if (record == null || !record.tryAppendValue(fieldIndex, target)) {
                stored.gather(gatheredIndexes, index, index + 1, target);
            }
        }
    }

    private @Nullable RowRecord findRecord(int[] gatheredIndexes, int index) {
        int recordIndex = index < rowIndexes.length && rowIndexes[index] == gatheredIndexes[index]
                ? index
                : Arrays.binarySearch(rowIndexes, gatheredIndexes[index]);
        return recordIndex < 0 ? null : records[recordIndex];
    }
}
