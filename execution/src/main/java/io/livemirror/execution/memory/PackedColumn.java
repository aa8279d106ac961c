package io.livemirror.execution.memory;

import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.NarrowLongs;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one column of {@link NativeRows}: values of {@code width} bytes, null flags, and the bytes of strings. A long
 * is stored as its difference from {@code minimum}. The values of strings are their ends in the data, after a leading 0; with
 * a width of 0, each has the length {@code minimum}.
 *
 * @param scale that of a {@link LongVector}, or {@link #NO_SCALE}
 * @param dictionary if present, the values are its codes
 */
record PackedColumn(
        int scale,
        int width,
        long minimum,
        boolean hasNulls,
        @Nullable Dictionary dictionary) {
    static final int NO_SCALE = -1;
    static final long BYTES_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    /** Returns a layout that holds any of the first {@code rowCount} rows of {@code vector}. */
    static PackedColumn of(ColumnVector vector, int rowCount) {
        boolean hasNulls = vector.nulls() != null;
        return switch (vector) {
            case LongVector longs -> {
                NarrowLongs form = NarrowLongs.of(longs.values(), rowCount);
                yield new PackedColumn(longs.scale(), form.width(), form.base(), hasNulls, null);
            }
            case DictionaryVector coded ->
                new PackedColumn(
                        NO_SCALE, Byte.BYTES, 0, hasNulls, new Dictionary(coded.dictionary(), coded.dictionarySize()));
            case BytesVector bytes -> {
                int[] lengths = bytes.lengths();
                int firstLength = rowCount == 0 ? 0 : lengths[0];
                int differences = 0;
                for (int row = 0; row < rowCount; row++) {
                    differences |= lengths[row] ^ firstLength;
                }
                yield new PackedColumn(NO_SCALE, differences == 0 ? 0 : Integer.BYTES, firstLength, hasNulls, null);
            }
        };
    }

    static PackedColumn readFrom(ByteBuffer buffer) {
        int dictionaryLength = buffer.getInt();
        Batch entries = dictionaryLength == 0 ? null : BatchCodec.decodeBatch(buffer);
        buffer.position(buffer.position() + dictionaryLength);
        return new PackedColumn(
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.get() != 0,
                entries == null ? null : new Dictionary((BytesVector) entries.columns()[0], entries.rowCount()));
    }

    byte[] toBytes() {
        byte[] entries = dictionary == null
                ? new byte[0]
                : BatchCodec.encodeBatch(new Batch(new ColumnVector[] {dictionary.values()}, dictionary.size()), 0);
        return ByteBuffer.allocate(entries.length + 3 * Integer.BYTES + Long.BYTES + 1)
                .putInt(entries.length)
                .put(entries)
                .putInt(scale)
                .putInt(width)
                .putLong(minimum)
                .put((byte) (hasNulls ? 1 : 0))
                .array();
    }

    long getNullsOffset(int rowCount) {
        return (rowCount + 1L) * width;
    }

    long getDataOffset(int rowCount) {
        return getNullsOffset(rowCount) + (hasNulls ? rowCount : 0);
    }

    /** Returns the size of the {@code rows} from index {@code start} to before {@code end}, which is a multiple of 8. */
    long measureRows(ColumnVector vector, int[] rows, int start, int end) {
        long byteCount = getDataOffset(end - start);
        if (vector instanceof BytesVector bytes) {
            byteCount += ByteArrays.COPY_PADDING + (width == 0 ? minimum * (end - start) : 0);
            int[] lengths = bytes.lengths();
            for (int index = start; width > 0 && index < end; index++) {
                byteCount += lengths[rows[index]];
            }
        }
        return (byteCount + Long.BYTES - 1) & -Long.BYTES;
    }

    /** Writes what {@link #measureRows} has measured at {@code offset} of an array, or at that address if {@code array} is null.
     * {@code packedLongs} is the result of {@link #packLongs}, if the column has longs. */
    void writeRows(
            ColumnVector vector,
            byte[] packedLongs,
            int[] rows,
            int start,
            int end,
            byte @Nullable [] array,
            long offset) {
        int count = end - start;
        boolean[] nulls = vector.nulls();
        long nullsOffset = offset + getNullsOffset(count);
        for (int index = 0; nulls != null && index < count; index++) {
            UnsafeApi.putByte(
                    array, nullsOffset + index, (byte) (1 - NullFlags.countPresent(nulls, rows[start + index])));
        }
        switch (vector) {
            case LongVector _ ->
                UnsafeApi.copyMemory(
                        packedLongs, BYTES_OFFSET + (long) start * width, array, offset, (long) count * width);
            case DictionaryVector coded -> writeCodes(coded.codes(), rows, start, count, array, offset);
            case BytesVector strings -> writeStrings(strings, rows, start, count, array, offset);
        }
    }

    private static void writeCodes(
            int[] codes, int[] rows, int start, int count, byte @Nullable [] array, long offset) {
        for (int index = 0; index < count; index++) {
            UnsafeApi.putByte(array, offset + index, (byte) codes[rows[start + index]]);
        }
    }

    /** Returns the stored form of the first {@code count} of {@code rows}, in {@code buffer} if that is long enough. */
    byte[] packLongs(long[] values, int[] rows, int count, byte[] buffer) {
        int length = Math.multiplyExact(count, width);
        byte[] array = buffer.length >= length ? buffer : new byte[length + length / 8];
        long base = minimum;
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    UnsafeApi.putByte(array, BYTES_OFFSET + index, (byte) (values[rows[index]] - base));
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < count; index++) {
                    UnsafeApi.putShort(
                            array, BYTES_OFFSET + (long) index * Short.BYTES, (short) (values[rows[index]] - base));
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < count; index++) {
                    UnsafeApi.putInt(
                            array, BYTES_OFFSET + (long) index * Integer.BYTES, (int) (values[rows[index]] - base));
                }
            }
            case Long.BYTES -> {
                for (int index = 0; index < count; index++) {
                    UnsafeApi.putLong(array, BYTES_OFFSET + (long) index * Long.BYTES, values[rows[index]] - base);
                }
            }
            default -> {}
        }
        return array;
    }

    private void writeStrings(
            BytesVector strings, int[] rows, int start, int count, byte @Nullable [] array, long offset) {
        byte[] data = strings.data();
        int[] starts = strings.starts();
        int[] lengths = strings.lengths();
        long dataOffset = offset + getDataOffset(count);
        boolean hasEnds = width > 0;
        int fixedLength = (int) minimum;
        int end = 0;
        if (hasEnds) {
            UnsafeApi.putInt(array, offset, 0);
        }
        for (int index = 0; index < count; index++) {
            int row = rows[start + index];
            int length = hasEnds ? lengths[row] : fixedLength;
            int source = Objects.checkFromIndexSize(starts[row], length, data.length);
            if (length <= ByteArrays.COPY_PADDING && source <= data.length - ByteArrays.COPY_PADDING) {
                UnsafeApi.putLong(array, dataOffset + end, UnsafeApi.getLong(data, BYTES_OFFSET + source));
                UnsafeApi.putLong(
                        array,
                        dataOffset + end + Long.BYTES,
                        UnsafeApi.getLong(data, BYTES_OFFSET + source + Long.BYTES));
            } else {
                UnsafeApi.copyMemory(data, BYTES_OFFSET + source, array, dataOffset + end, length);
            }
            end += length;
            if (hasEnds) {
                UnsafeApi.putInt(array, offset + (index + 1L) * Integer.BYTES, end);
            }
        }
    }
}
