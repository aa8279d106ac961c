package io.livemirror.core.vector;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Byte strings. Row {@code i} is {@code lengths[i]} bytes of {@code data} from {@code starts[i]}. */
public record BytesVector(byte[] data, int[] starts, int[] lengths, boolean @Nullable [] nulls)
        implements ColumnVector {
    public byte[] copyValue(int rowIndex) {
        return Arrays.copyOfRange(data, starts[rowIndex], starts[rowIndex] + lengths[rowIndex]);
    }

    public MemorySegment getSegment(int rowIndex) {
        return MemorySegment.ofArray(data).asSlice(starts[rowIndex], lengths[rowIndex]);
    }

    /** Returns the total length of the rows from {@code from} to {@code to}, exclusive. */
    public long sumLengths(int from, int to) {
        long byteCount = 0;
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            byteCount += lengths[rowIndex];
        }
        return byteCount;
    }

    @Override
    public BytesVector select(int[] rowIndexes, int count) {
        return new BytesVector(
                data,
                Selections.selectInts(starts, rowIndexes, count),
                Selections.selectInts(lengths, rowIndexes, count),
                Selections.selectNulls(nulls, rowIndexes, count));
    }
}
