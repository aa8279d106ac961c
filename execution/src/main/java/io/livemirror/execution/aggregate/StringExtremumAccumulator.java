package io.livemirror.execution.aggregate;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code min} and {@code max} of a type whose order is that of its bytes. */
final class StringExtremumAccumulator implements Accumulator {
    private static final int ARRAY_HEADER_BYTES = 24;

    private final int sign;
    private byte[] @Nullable [] extrema = {};
    private long valueBytes;

    StringExtremumAccumulator(boolean isMaximum) {
        sign = isMaximum ? 1 : -1;
    }

    static boolean supportsType(DataType type) {
        return type.getPhysicalType() == PhysicalType.BYTES && ValueOrder.isIdentity(type);
    }

    @Override
    public void ensureCapacity(int groupCount) {
        if (extrema.length < groupCount) {
            extrema = Arrays.copyOf(extrema, GroupArrays.computeLength(extrema.length, groupCount));
        }
    }

    @Override
    public void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        BytesVector values = Vectors.toBytes(arguments[0], rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            byte[] current = extrema[groupIds[rowIndex]];
            if (!values.isNull(rowIndex) && compareWithExtremum(values, rowIndex, current) > 0) {
                extrema[groupIds[rowIndex]] = values.copyValue(rowIndex);
                valueBytes += values.lengths()[rowIndex] + (current == null ? ARRAY_HEADER_BYTES : -current.length);
            }
        }
    }

    /** It fails if a row holds its group's extremum. */
    @Override
    public boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        BytesVector values = Vectors.toBytes(arguments[0], rowCount);
        return IntStream.range(0, rowCount)
                .allMatch(rowIndex -> values.isNull(rowIndex)
                        || compareWithExtremum(values, rowIndex, extrema[groupIds[rowIndex]]) < 0);
    }

    private int compareWithExtremum(BytesVector values, int rowIndex, byte @Nullable [] extremum) {
        int start = values.starts()[rowIndex];
        return extremum == null
                ? 1
                : sign
                        * ByteArrays.compareRanges(
                                values.data(), start, values.lengths()[rowIndex], extremum, 0, extremum.length);
    }

    @Override
    public ColumnVector[] convertToStates(ColumnVector[] arguments, int rowCount) {
        return arguments;
    }

    @Override
    public ColumnVector computeResults(int firstGroupId, int count) {
        VectorBuilder results = new VectorBuilder(DataType.BYTEA, count);
        for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
            byte[] extremum = extrema[groupId];
            if (extremum == null) {
                results.appendNull();
            } else {
                results.appendBytes(extremum);
            }
        }
        return results.build();
    }

    @Override
    public long getRetainedBytes() {
        return (long) Long.BYTES * extrema.length + valueBytes;
    }
}
