package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends values of one type to a growing vector. A numeric stays a {@link LongVector} while all its values have one
 * scale, and becomes a {@link BytesVector} otherwise.
 */
public final class VectorBuilder {
    private static final int MIN_CAPACITY = 8;
    private static final int MAX_EXPECTED_BYTES = 1 << 20;
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

    private final DataType type;
    private final boolean isNumeric;
    private boolean isLong;
    private boolean hasScale;
    private int scale;
    private int rowCount;
    private int capacity;
    private long[] values = new long[0];
    private int[] starts = new int[0];
    private int[] lengths = new int[0];
    private byte[] data = new byte[0];
    private int dataLength;
    private boolean @Nullable [] nulls;

    public VectorBuilder(DataType type) {
        this(type, 0);
    }

    public VectorBuilder(DataType type, int expectedRowCount) {
        this.type = type;
        isNumeric = type.kind() == TypeKind.NUMERIC;
        isLong = type.getPhysicalType() == PhysicalType.LONG;
        scale = isNumeric && isLong ? type.scale() : 0;
        reserveRows(expectedRowCount);
    }

    /** Returns an empty builder with room for {@code expectedRowCount} values of the mean length so far. */
    public VectorBuilder createSimilar(int expectedRowCount) {
        VectorBuilder builder = new VectorBuilder(type, expectedRowCount);
        long expectedLength = (long) dataLength * expectedRowCount / Math.max(1, rowCount);
        builder.reserveData(expectedLength + expectedLength / 16);
        return builder;
    }

    /** Makes room for {@code count} more values of the mean length so far, up to 1 MiB of them. */
    public void reserveSimilarRows(int count) {
        reserveRows(count);
        reserveData(Math.min(MAX_EXPECTED_BYTES, (long) dataLength * count / Math.max(1, rowCount)));
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        return 8L * values.length + 8L * starts.length + data.length + (nulls == null ? 0 : nulls.length);
    }

    public void appendNull() {
        reserveRows(1);
        if (!isLong) {
            starts[rowCount] = 0;
            lengths[rowCount] = 0;
        }
        getNulls()[rowCount++] = true;
    }

    /** Appends a fixed-width value. For a numeric, it is unscaled at the declared scale. */
    public void appendLong(long value) {
        if (isNumeric) {
            appendNumeric(value, type.scale());
            return;
        }
        reserveRows(1);
        values[rowCount++] = value;
    }

    public void appendNumeric(long unscaledValue, int valueScale) {
        if (acceptScale(valueScale)) {
            reserveRows(1);
            values[rowCount++] = unscaledValue;
        } else {
            prepareBytes(Numeric.MAX_UNSCALED_LENGTH);
            finishBytes(Numeric.writeUnscaled(unscaledValue, valueScale, data, dataLength));
        }
    }

    public void appendString(String value) {
        appendBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void appendBytes(byte[] value) {
        appendBytes(value, 0, value.length);
    }

    public void appendBytes(byte[] source, int start, int length) {
        prepareBytes(length);
        System.arraycopy(source, start, data, dataLength, length);
        finishBytes(length);
    }

    private void prepareBytes(int maxLength) {
        if (isLong) {
            convertToBytes();
        }
        reserveRows(1);
        reserveData(maxLength);
    }

    private void finishBytes(int length) {
        starts[rowCount] = dataLength;
        lengths[rowCount++] = length;
        dataLength += length;
    }

    public void appendValue(ColumnVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            appendNull();
            return;
        }
        switch (vector) {
            case LongVector longs when isNumeric -> appendNumeric(longs.values()[rowIndex], longs.scale());
            case LongVector longs -> appendLong(longs.values()[rowIndex]);
            case BytesVector bytes -> appendBytes(bytes.data(), bytes.starts()[rowIndex], bytes.lengths()[rowIndex]);
            case DictionaryVector codes -> {
                BytesVector entries = codes.dictionary();
                int code = codes.codes()[rowIndex];
                appendBytes(entries.data(), entries.starts()[code], entries.lengths()[code]);
            }
        }
    }

    /** Appends the first {@code count} rows of {@code vector}. */
    public void appendAll(ColumnVector vector, int count) {
        if (count == 0) {
            return;
        }
        reserveRows(count);
        if (vector instanceof LongVector longs && canCopyLongs(longs, count)) {
            System.arraycopy(longs.values(), 0, values, rowCount, count);
            boolean[] sourceNulls = longs.nulls();
            if (sourceNulls != null) {
                System.arraycopy(sourceNulls, 0, getNulls(), rowCount, count);
            }
            rowCount += count;
            return;
        }
        if (!isNumeric || (!isLong && !(vector instanceof LongVector))) {
            appendAllBytes(Vectors.toBytes(vector, count), count);
            return;
        }
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            appendValue(vector, rowIndex);
        }
    }

    /** Appends the rows of {@code vector} at {@code count} of {@code rowIndexes}, starting at {@code offset}. */
    public void appendSelected(ColumnVector vector, int[] rowIndexes, int offset, int count) {
        reserveRows(count);
        if (count > 0 && vector instanceof LongVector longs && longs.nulls() == null && canCopyLongs(longs, count)) {
            long[] source = longs.values();
            for (int index = 0; index < count; index++) {
                values[rowCount + index] = source[rowIndexes[offset + index]];
            }
            rowCount += count;
            return;
        }
        // Gathering the positions first lets their cache misses overlap.
        appendAll(
                vector.select(offset == 0 ? rowIndexes : Arrays.copyOfRange(rowIndexes, offset, offset + count), count),
                count);
    }

    /** Returns the rows appended so far, without copying. They stay valid until {@link #clear}. */
    public ColumnVector build() {
        return isLong ? new LongVector(values, nulls, scale) : new BytesVector(data, starts, lengths, nulls);
    }

    /** Removes all rows and reuses the arrays, which invalidates the vectors built so far. */
    public void clear() {
        rowCount = 0;
        dataLength = 0;
        hasScale = false;
        nulls = null;
    }

    private void appendAllBytes(BytesVector source, int count) {
        long totalLength = 0;
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            int length = source.isNull(rowIndex) ? 0 : source.lengths()[rowIndex];
            lengths[rowCount + rowIndex] = length;
            totalLength += length;
        }
        reserveData(totalLength);
        Vectors.copyValues(source, lengths, rowCount, count, data, dataLength, data.length);
        for (int rowIndex = rowCount; rowIndex < rowCount + count; rowIndex++) {
            starts[rowIndex] = dataLength;
            dataLength += lengths[rowIndex];
        }
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            System.arraycopy(sourceNulls, 0, getNulls(), rowCount, count);
        }
        rowCount += count;
    }

    private void reserveData(long byteCount) {
        if (byteCount > data.length - dataLength) {
            // The owner reserves what the builder retains, but only after an append.
            ThreadBudget.reserveForVector(byteCount, 1);
            data = Arrays.copyOf(data, computeCapacity(data.length, dataLength + byteCount));
        }
    }

    private boolean canCopyLongs(LongVector vector, int count) {
        if (!isNumeric) {
            return true;
        }
        // The scale of a vector of nulls belongs to no value, so only a value may set or change ours.
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            if (!vector.isNull(rowIndex)) {
                return acceptScale(vector.scale());
            }
        }
        return isLong;
    }

    /** Returns whether a numeric of {@code valueScale} can be appended as a long. The first value sets the scale. */
    private boolean acceptScale(int valueScale) {
        if (!hasScale && dataLength == 0) {
            hasScale = true;
            scale = valueScale;
            isLong = true;
            if (values.length < capacity) {
                values = new long[capacity];
            }
        }
        return isLong && scale == valueScale;
    }

    private void convertToBytes() {
        int convertedCount = rowCount;
        isLong = false;
        hasScale = true;
        starts = new int[capacity];
        lengths = new int[capacity];
        rowCount = 0;
        while (rowCount < convertedCount) {
            if (nulls != null && nulls[rowCount]) {
                rowCount++;
            } else {
                appendBytes(Numeric.encodeUnscaled(values[rowCount], scale));
            }
        }
        values = new long[0];
    }

    private boolean[] getNulls() {
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        return nulls;
    }

    private void reserveRows(int count) {
        if (count <= capacity - rowCount) {
            return;
        }
        capacity = computeCapacity(capacity, (long) rowCount + count);
        if (isLong) {
            values = Arrays.copyOf(values, capacity);
        } else {
            starts = Arrays.copyOf(starts, capacity);
            lengths = Arrays.copyOf(lengths, capacity);
        }
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }

    private static int computeCapacity(int currentLength, long requiredLength) {
        if (requiredLength > MAX_ARRAY_LENGTH) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "vector length=%d exceeds the limit of %d".formatted(requiredLength, MAX_ARRAY_LENGTH));
        }
        return Math.clamp(Math.max(2L * currentLength, requiredLength), MIN_CAPACITY, MAX_ARRAY_LENGTH);
    }
}
