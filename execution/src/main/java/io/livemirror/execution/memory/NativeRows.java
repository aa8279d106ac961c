package io.livemirror.execution.memory;

import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of rows outside the heap, column by column, from which any thread reads ranges. Longs are stored as
 * their difference from the minimum, in 0, 4 or 8 bytes. It is valid until its buffer is closed.
 */
public final class NativeRows {
    private static final long BYTES_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final long BOOLEANS_OFFSET = UnsafeApi.arrayBaseOffset(boolean[].class);
    /** The scale of a column of byte strings. */
    private static final int NO_SCALE = -1;

    private static final int MAX_PREFETCHED_BYTES = 1024;

    private final Column[] columns;
    private final long address;
    private final long byteCount;

    /** The rows from {@code start} to before {@code end}. */
    public record Slice(NativeRows rows, int start, int end) {}

    /** Offsets from the address. The values of strings are their ends in the data, after a leading 0. */
    private record Column(
            int scale,
            int width,
            long minimum,
            boolean hasNulls,
            long valuesOffset,
            long nullsOffset,
            long dataOffset,
            @Nullable Dictionary dictionary) {}

    private NativeRows(Column[] columns, long address, long byteCount) {
        this.columns = columns;
        this.address = address;
        this.byteCount = byteCount;
    }

    /** Copies a batch from a {@link BatchBuilder} or a {@link TransferBuffer} in the order of a {@code permutation}, or returns null if memory is short. */
    public static @Nullable NativeRows tryCopyRows(Batch rows, int[] permutation, NativeBuffer buffer) {
        int rowCount = rows.rowCount();
        Column[] columns = new Column[rows.columns().length];
        long byteCount = 0;
        for (int index = 0; index < columns.length; index++) {
            ColumnVector vector = rows.columns()[index];
            columns[index] = planColumn(vector, rowCount, (byteCount + Long.BYTES - 1) & -Long.BYTES);
            byteCount = columns[index].dataOffset
                    + (vector instanceof BytesVector bytes
                            ? bytes.sumLengths(0, rowCount) + ByteArrays.COPY_PADDING
                            : 0);
        }
        if (!buffer.tryResizeUninitialized(byteCount)) {
            return null;
        }
        NativeRows copy = new NativeRows(columns, buffer.getSegment().address(), byteCount);
        for (int index = 0; index < columns.length; index++) {
            copy.writeColumn(columns[index], rows.columns()[index], permutation, rowCount);
        }
        return copy;
    }

    /** Returns the rows of slices that all have the {@linkplain #hasSameRepresentation same representation}, in new arrays. */
    public static Batch readSlices(List<Slice> slices) {
        int rowCount = 0;
        for (Slice slice : slices) {
            rowCount += slice.end - slice.start;
            slice.rows.prefetchRows(slice.start, slice.end);
        }
        Column[] columns = slices.getFirst().rows.columns;
        ColumnVector[] vectors = new ColumnVector[columns.length];
        for (int index = 0; index < vectors.length; index++) {
            boolean[] nulls = readNulls(slices, index, rowCount);
            Dictionary dictionary = columns[index].dictionary;
            vectors[index] = dictionary != null
                    ? new DictionaryVector(
                            readCodes(slices, index, rowCount), nulls, dictionary.values(), dictionary.size())
                    : columns[index].scale == NO_SCALE
                            ? readStrings(slices, index, rowCount, nulls)
                            : new LongVector(readLongs(slices, index, rowCount), nulls, columns[index].scale);
        }
        return new Batch(vectors, rowCount);
    }

    public Batch readRows(int start, int end) {
        return readSlices(List.of(new Slice(this, start, end)));
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns whether each column has the same kind of vector, scale and dictionary in {@code other}. */
    public boolean hasSameRepresentation(NativeRows other) {
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].scale != other.columns[index].scale
                    || !Objects.equals(columns[index].dictionary, other.columns[index].dictionary)) {
                return false;
            }
        }
        return true;
    }

    /** Loads the first cache lines of each column in a short loop, so that the misses of all slices overlap. */
    private void prefetchRows(int start, int end) {
        for (int index = 0; index < columns.length; index++) {
            long firstAddress = getValueAddress(index, start);
            long endAddress = Math.min(getValueAddress(index, end), firstAddress + MAX_PREFETCHED_BYTES);
            for (long lineAddress = firstAddress; lineAddress < endAddress; lineAddress += BitUtil.CACHE_LINE_LENGTH) {
                UnsafeApi.getByteVolatile(null, lineAddress);
            }
        }
    }

    private static Column planColumn(ColumnVector vector, int rowCount, long offset) {
        int scale = NO_SCALE;
        Dictionary dictionary = vector instanceof DictionaryVector coded
                ? new Dictionary(coded.dictionary(), coded.dictionarySize())
                : null;
        int width = dictionary == null ? Integer.BYTES : Byte.BYTES;
        long minimum = Long.MAX_VALUE;
        if (vector instanceof LongVector longs) {
            long maximum = Long.MIN_VALUE;
            long[] values = longs.values();
            for (int row = 0; row < rowCount; row++) {
                minimum = Math.min(minimum, values[row]);
                maximum = Math.max(maximum, values[row]);
            }
            scale = longs.scale();
            width = minimum == maximum
                    ? 0
                    : (maximum - minimum) >>> (Integer.SIZE - 1) == 0 ? Integer.BYTES : Long.BYTES;
        }
        boolean hasNulls = vector.nulls() != null;
        long nullsOffset = offset + (rowCount + 1L) * width;
        return new Column(
                scale,
                width,
                minimum,
                hasNulls,
                offset,
                nullsOffset,
                nullsOffset + (hasNulls ? rowCount : 0),
                dictionary);
    }

    private void writeColumn(Column column, ColumnVector vector, int[] permutation, int rowCount) {
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && row < rowCount; row++) {
            UnsafeApi.putByte(
                    address + column.nullsOffset + row, (byte) (1 - NullFlags.countPresent(nulls, permutation[row])));
        }
        if (vector instanceof LongVector longs) {
            writeLongs(column, longs.values(), permutation, rowCount);
        } else if (vector instanceof DictionaryVector coded) {
            writeCodes(address + column.valuesOffset, coded.codes(), permutation, rowCount);
        } else {
            writeStrings(column, (BytesVector) vector, permutation, rowCount);
        }
    }

    private static void writeCodes(long target, int[] codes, int[] permutation, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            UnsafeApi.putByte(target + row, (byte) codes[permutation[row]]);
        }
    }

    private void writeLongs(Column column, long[] values, int[] permutation, int rowCount) {
        long target = address + column.valuesOffset;
        long minimum = column.minimum;
        if (column.width == Integer.BYTES) {
            for (int row = 0; row < rowCount; row++) {
                UnsafeApi.putInt(target + (long) row * Integer.BYTES, (int) (values[permutation[row]] - minimum));
            }
        } else if (column.width == Long.BYTES) {
            for (int row = 0; row < rowCount; row++) {
                UnsafeApi.putLong(target + (long) row * Long.BYTES, values[permutation[row]] - minimum);
            }
        }
    }

    private void writeStrings(Column column, BytesVector strings, int[] permutation, int rowCount) {
        byte[] data = strings.data();
        int[] starts = strings.starts();
        int[] lengths = strings.lengths();
        long endsAddress = address + column.valuesOffset;
        long dataAddress = address + column.dataOffset;
        int end = 0;
        UnsafeApi.putInt(endsAddress, 0);
        for (int row = 0; row < rowCount; row++) {
            int length = lengths[permutation[row]];
            int start = Objects.checkFromIndexSize(starts[permutation[row]], length, data.length);
            if (length <= ByteArrays.COPY_PADDING && start <= data.length - ByteArrays.COPY_PADDING) {
                UnsafeApi.putLong(dataAddress + end, ByteArrays.getLong(data, start));
                UnsafeApi.putLong(dataAddress + end + Long.BYTES, ByteArrays.getLong(data, start + Long.BYTES));
            } else {
                UnsafeApi.copyMemory(data, BYTES_OFFSET + start, null, dataAddress + end, length);
            }
            end += length;
            UnsafeApi.putInt(endsAddress + (row + 1L) * Integer.BYTES, end);
        }
    }

    private static boolean @Nullable [] readNulls(List<Slice> slices, int columnIndex, int rowCount) {
        boolean[] nulls = null;
        int firstRow = 0;
        for (Slice slice : slices) {
            Column column = slice.rows.columns[columnIndex];
            if (column.hasNulls) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                UnsafeApi.copyMemory(
                        null,
                        slice.rows.address + column.nullsOffset + slice.start,
                        nulls,
                        BOOLEANS_OFFSET + firstRow,
                        slice.end - slice.start);
            }
            firstRow += slice.end - slice.start;
        }
        return nulls;
    }

    private static int[] readCodes(List<Slice> slices, int columnIndex, int rowCount) {
        int[] codes = new int[rowCount];
        int firstRow = 0;
        for (Slice slice : slices) {
            long source = slice.rows.getValueAddress(columnIndex, slice.start);
            int count = slice.end - slice.start;
            for (int row = 0; row < count; row++) {
                codes[firstRow + row] = UnsafeApi.getByte(source + row) & 0xFF;
            }
            firstRow += count;
        }
        return codes;
    }

    private static long[] readLongs(List<Slice> slices, int columnIndex, int rowCount) {
        long[] values = new long[rowCount];
        int firstRow = 0;
        for (Slice slice : slices) {
            Column column = slice.rows.columns[columnIndex];
            long source = slice.rows.getValueAddress(columnIndex, slice.start);
            long minimum = column.minimum;
            int count = slice.end - slice.start;
            if (column.width == 0) {
                Arrays.fill(values, firstRow, firstRow + count, minimum);
            } else if (column.width == Integer.BYTES) {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] = minimum + UnsafeApi.getInt(source + (long) row * Integer.BYTES);
                }
            } else {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] = minimum + UnsafeApi.getLong(source + (long) row * Long.BYTES);
                }
            }
            firstRow += count;
        }
        return values;
    }

    private static BytesVector readStrings(
            List<Slice> slices, int columnIndex, int rowCount, boolean @Nullable [] nulls) {
        long dataLength = 0;
        for (Slice slice : slices) {
            dataLength += slice.rows.getStringStart(columnIndex, slice.end)
                    - slice.rows.getStringStart(columnIndex, slice.start);
        }
        ThreadBudget.reserveForVector(dataLength, 1);
        byte[] data = new byte[Math.toIntExact(dataLength + ByteArrays.COPY_PADDING)];
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        int firstRow = 0;
        int position = 0;
        for (Slice slice : slices) {
            NativeRows rows = slice.rows;
            long source = rows.getValueAddress(columnIndex, slice.start);
            int sliceStart = UnsafeApi.getInt(source);
            int start = sliceStart;
            int count = slice.end - slice.start;
            for (int row = 0; row < count; row++) {
                int end = UnsafeApi.getInt(source + (row + 1L) * Integer.BYTES);
                starts[firstRow + row] = position + start - sliceStart;
                lengths[firstRow + row] = end - start;
                start = end;
            }
            UnsafeApi.copyMemory(
                    null,
                    rows.address + rows.columns[columnIndex].dataOffset + sliceStart,
                    data,
                    BYTES_OFFSET + position,
                    start - sliceStart);
            position += start - sliceStart;
            firstRow += count;
        }
        return new BytesVector(data, starts, lengths, nulls);
    }

    private int getStringStart(int columnIndex, int row) {
        return UnsafeApi.getInt(getValueAddress(columnIndex, row));
    }

    private long getValueAddress(int columnIndex, int row) {
        return address + columns[columnIndex].valuesOffset + (long) row * columns[columnIndex].width;
    }
}
