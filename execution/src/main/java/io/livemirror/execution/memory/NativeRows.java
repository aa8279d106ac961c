package io.livemirror.execution.memory;

import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.StringInterner;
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

/** Rows that a {@link RowPacker} has copied outside the heap, from which any thread reads ranges. They are valid until their buffer is closed. */
public final class NativeRows {
    private static final long BOOLEANS_OFFSET = UnsafeApi.arrayBaseOffset(boolean[].class);
    private static final int MAX_PREFETCHED_BYTES = 1024;
    private static final int MAX_SHARED_DICTIONARY_SIZE = 4096;

    private final PackedColumn[] columns;
    private final long[] offsets;
    private final int rowCount;
    private final long address;
    private final @Nullable SharedCodes[] sharedCodes;

    /** The rows from {@code start} to before {@code end}. */
    public record Slice(NativeRows rows, int start, int end) {}

    /** The code in {@code strings} of each entry of a column's own dictionary. */
    private record SharedCodes(StringInterner strings, int[] codes) {}

    NativeRows(PackedColumn[] columns, long[] offsets, int rowCount, long address) {
        this.columns = columns;
        this.offsets = offsets;
        this.rowCount = rowCount;
        this.address = address;
        sharedCodes = new SharedCodes[columns.length];
    }

    /** Returns rows in new arrays. */
    public Batch readRows(int start, int end) {
        return new Reader(columns.length).readSlices(List.of(new Slice(this, start, end)));
    }

    /** Returns the bytes that a row takes in a batch without dictionaries, at most. */
    public long estimateRowBytes() {
        long byteCount = 1;
        for (int index = 0; index < columns.length; index++) {
            Dictionary dictionary = columns[index].dictionary();
            byteCount += Long.BYTES
                    + (dictionary == null
                            ? (offsets[index + 1] - offsets[index] - columns[index].getDataOffset(rowCount))
                                    / Math.max(1, rowCount)
                            : Arrays.stream(dictionary.values().lengths(), 0, dictionary.size())
                                    .max()
                                    .orElse(0));
        }
        return byteCount;
    }

    /** Makes each coded column use its element of {@code dictionaries}, which must be complete before rows are read. */
    public void shareDictionaries(List<StringInterner> dictionaries) {
        for (int index = 0; index < columns.length; index++) {
            Dictionary own = columns[index].dictionary();
            StringInterner shared = dictionaries.get(index);
            if (own != null && shared.getSize() < MAX_SHARED_DICTIONARY_SIZE) {
                int[] codes = new int[own.size()];
                shared.internRows(own.values(), codes.length, codes);
                // This updates the dictionary, so that concurrent readers do not.
                Dictionary _ = shared.getDictionary();
                sharedCodes[index] = new SharedCodes(shared, codes);
            }
        }
    }

    /** Returns whether each column has the same kind of vector, scale and dictionary in {@code other}. */
    public boolean hasSameRepresentation(NativeRows other) {
        for (int index = 0; index < columns.length; index++) {
            if (columns[index].scale() != other.columns[index].scale()
                    || !Objects.equals(findDictionary(index), other.findDictionary(index))) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Dictionary findDictionary(int columnIndex) {
        SharedCodes shared = sharedCodes[columnIndex];
        return shared == null ? columns[columnIndex].dictionary() : shared.strings.getDictionary();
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

    private long getValueAddress(int columnIndex, int row) {
        return address + offsets[columnIndex] + (long) row * columns[columnIndex].width();
    }

    private int getStringStart(int columnIndex, int row) {
        return columns[columnIndex].width() == 0
                ? row * (int) columns[columnIndex].minimum()
                : UnsafeApi.getInt(getValueAddress(columnIndex, row));
    }

    private void copyLongs(int columnIndex, int start, int count, long[] values, int firstRow) {
        long source = getValueAddress(columnIndex, start);
        long minimum = columns[columnIndex].minimum();
        switch (columns[columnIndex].width()) {
            case 0 -> Arrays.fill(values, firstRow, firstRow + count, minimum);
            case Byte.BYTES -> {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] = minimum + (UnsafeApi.getByte(source + row) & 0xFF);
                }
            }
            case Short.BYTES -> {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] = minimum + (UnsafeApi.getShort(source + (long) row * Short.BYTES) & 0xFFFF);
                }
            }
            case Integer.BYTES -> {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] =
                            minimum + Integer.toUnsignedLong(UnsafeApi.getInt(source + (long) row * Integer.BYTES));
                }
            }
            default -> {
                for (int row = 0; row < count; row++) {
                    values[firstRow + row] = minimum + UnsafeApi.getLong(source + (long) row * Long.BYTES);
                }
            }
        }
    }

    private void copyCodes(int columnIndex, int start, int count, int[] codes, int firstRow) {
        long source = getValueAddress(columnIndex, start);
        SharedCodes shared = sharedCodes[columnIndex];
        for (int row = 0; row < count; row++) {
            int code = UnsafeApi.getByte(source + row) & 0xFF;
            codes[firstRow + row] = shared == null ? code : shared.codes[code];
        }
    }

    /** Copies strings to {@code position} of the target's data, and returns their end there. */
    private int copyStrings(int columnIndex, int start, int count, BytesVector target, int firstRow, int position) {
        PackedColumn column = columns[columnIndex];
        int[] starts = target.starts();
        int[] lengths = target.lengths();
        int dataStart = getStringStart(columnIndex, start);
        if (column.width() == 0) {
            int length = (int) column.minimum();
            Arrays.fill(lengths, firstRow, firstRow + count, length);
            for (int row = 0; row < count; row++) {
                starts[firstRow + row] = position + row * length;
            }
        } else {
            long source = getValueAddress(columnIndex, start + 1);
            for (int row = 0, previousEnd = dataStart; row < count; row++) {
                int end = UnsafeApi.getInt(source + (long) row * Integer.BYTES);
                starts[firstRow + row] = position + previousEnd - dataStart;
                lengths[firstRow + row] = end - previousEnd;
                previousEnd = end;
            }
        }
        int byteCount = getStringStart(columnIndex, start + count) - dataStart;
        Objects.checkFromIndexSize(position, byteCount, target.data().length);
        UnsafeApi.copyMemory(
                null,
                getValueAddress(columnIndex, 0) + column.getDataOffset(rowCount) + dataStart,
                target.data(),
                PackedColumn.BYTES_OFFSET + position,
                byteCount);
        return position + byteCount;
    }

    /** One thread's arrays. A batch is valid until the next one is read. */
    public static final class Reader {
        private final long[][] longs;
        private final int[][] starts;
        private final int[][] lengths;
        private final byte[][] data;

        public Reader(int columnCount) {
            longs = new long[columnCount][0];
            starts = new int[columnCount][0];
            lengths = new int[columnCount][0];
            data = new byte[columnCount][0];
        }

        /** Returns the rows of slices that all have the {@linkplain #hasSameRepresentation same representation}. */
        public Batch readSlices(List<Slice> slices) {
            int rowCount = 0;
            for (Slice slice : slices) {
                rowCount += slice.end - slice.start;
                slice.rows.prefetchRows(slice.start, slice.end);
            }
            NativeRows first = slices.getFirst().rows;
            ColumnVector[] vectors = new ColumnVector[longs.length];
            for (int index = 0; index < vectors.length; index++) {
                boolean[] nulls = readNulls(slices, index, rowCount);
                Dictionary dictionary = first.findDictionary(index);
                int scale = first.columns[index].scale();
                vectors[index] = dictionary != null
                        ? new DictionaryVector(
                                readCodes(slices, index, rowCount), nulls, dictionary.values(), dictionary.size())
                        : scale == PackedColumn.NO_SCALE
                                ? readStrings(slices, index, rowCount, nulls)
                                : new LongVector(readLongs(slices, index, rowCount), nulls, scale);
            }
            return new Batch(vectors, rowCount);
        }

        private static boolean @Nullable [] readNulls(List<Slice> slices, int columnIndex, int rowCount) {
            boolean[] nulls = null;
            int firstRow = 0;
            for (Slice slice : slices) {
                PackedColumn column = slice.rows.columns[columnIndex];
                if (column.hasNulls()) {
                    nulls = nulls == null ? new boolean[rowCount] : nulls;
                    UnsafeApi.copyMemory(
                            null,
                            slice.rows.getValueAddress(columnIndex, 0)
                                    + column.getNullsOffset(slice.rows.rowCount)
                                    + slice.start,
                            nulls,
                            BOOLEANS_OFFSET + firstRow,
                            slice.end - slice.start);
                }
                firstRow += slice.end - slice.start;
            }
            return nulls;
        }

        private int[] readCodes(List<Slice> slices, int columnIndex, int rowCount) {
            int[] codes = reserveInts(starts, columnIndex, rowCount);
            int firstRow = 0;
            for (Slice slice : slices) {
                slice.rows.copyCodes(columnIndex, slice.start, slice.end - slice.start, codes, firstRow);
                firstRow += slice.end - slice.start;
            }
            return codes;
        }

        private long[] readLongs(List<Slice> slices, int columnIndex, int rowCount) {
            if (longs[columnIndex].length < rowCount) {
                longs[columnIndex] = new long[computeLength(longs[columnIndex].length, rowCount)];
            }
            int firstRow = 0;
            for (Slice slice : slices) {
                slice.rows.copyLongs(columnIndex, slice.start, slice.end - slice.start, longs[columnIndex], firstRow);
                firstRow += slice.end - slice.start;
            }
            return longs[columnIndex];
        }

        private BytesVector readStrings(List<Slice> slices, int columnIndex, int rowCount, boolean @Nullable [] nulls) {
            long dataLength = ByteArrays.COPY_PADDING;
            for (Slice slice : slices) {
                dataLength += slice.rows.getStringStart(columnIndex, slice.end)
                        - slice.rows.getStringStart(columnIndex, slice.start);
            }
            if (data[columnIndex].length < dataLength) {
                ThreadBudget.reserveForVector(dataLength, 1);
                data[columnIndex] = new byte[computeLength(data[columnIndex].length, Math.toIntExact(dataLength))];
            }
            BytesVector strings = new BytesVector(
                    data[columnIndex],
                    reserveInts(starts, columnIndex, rowCount),
                    reserveInts(lengths, columnIndex, rowCount),
                    nulls);
            int firstRow = 0;
            int position = 0;
            for (Slice slice : slices) {
                position = slice.rows.copyStrings(
                        columnIndex, slice.start, slice.end - slice.start, strings, firstRow, position);
                firstRow += slice.end - slice.start;
            }
            return strings;
        }

        private static int[] reserveInts(int[][] arrays, int index, int length) {
            if (arrays[index].length < length) {
                arrays[index] = new int[computeLength(arrays[index].length, length)];
            }
            return arrays[index];
        }

        private static int computeLength(int currentLength, int requiredLength) {
            return Math.max(
                    requiredLength,
                    currentLength == 0
                            ? Math.min(2 * requiredLength, Batch.TARGET_ROW_COUNT)
                            : currentLength + currentLength / 4);
        }
    }
}
