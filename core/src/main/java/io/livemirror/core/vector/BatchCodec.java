package io.livemirror.core.vector;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The self-describing form of a batch in query messages and spill files. It is transient and trusted: the carrier
 * supplies the version and checksum.
 */
public final class BatchCodec {
    private static final int BYTES_FLAG = 1;
    private static final int NULLS_FLAG = 2;
    private static final int NARROW_FLAG = 4;
    private static final int DICTIONARY_FLAG = 8;
    private static final int MIN_ROWS_PER_DICTIONARY_ENTRY = 8;

    private BatchCodec() {}

    /** Returns {@code headerLength} zero bytes, for the caller to fill, followed by the encoded batch. */
    public static byte[] encodeBatch(Batch batch, int headerLength) {
        return encodeColumns(batch, headerLength, false);
    }

    /** Returns a form with narrow integers and dictionaries, which can be far smaller than the batch, and is decoded only from a heap buffer. */
    public static byte[] compressBatch(Batch batch) {
        return encodeColumns(batch, 0, true);
    }

    private static byte[] encodeColumns(Batch batch, int headerLength, boolean compresses) {
        int rowCount = batch.rowCount();
        ColumnVector[] columns = batch.columns().clone();
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            if (columns[columnIndex] instanceof DictionaryVector codes
                    && !(compresses && keepsDictionary(codes, rowCount))) {
                columns[columnIndex] = codes.flatten(rowCount);
            }
        }
        long length = headerLength + 2L * Integer.BYTES;
        for (ColumnVector column : columns) {
            length += column instanceof DictionaryVector coded
                    ? measureHeader(column, rowCount)
                            + rowCount
                            + measureColumn(coded.dictionary(), coded.dictionarySize())
                    : measureColumn(column, rowCount);
        }
        @Nullable NarrowLongs[] narrowForms = new NarrowLongs[columns.length];
        for (int columnIndex = 0; compresses && columnIndex < columns.length; columnIndex++) {
            NarrowLongs form =
                    columns[columnIndex] instanceof LongVector longs ? NarrowLongs.of(longs.values(), rowCount) : null;
            narrowForms[columnIndex] = form;
            length += form == null ? 0 : form.measureValues(rowCount) - (long) Long.BYTES * rowCount;
        }
        ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(length)).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(headerLength).putInt(rowCount).putInt(columns.length);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            writeColumn(columns[columnIndex], narrowForms[columnIndex], rowCount, buffer);
        }
        return buffer.array();
    }

    /** Returns the encoded length of {@code batch} without dictionaries, which is also close to the heap size of a copy. */
    public static long measureBatch(Batch batch) {
        int rowCount = batch.rowCount();
        long length = 2L * Integer.BYTES;
        for (ColumnVector column : batch.columns()) {
            length += measureColumn(column, rowCount);
        }
        return length;
    }

    private static boolean keepsDictionary(DictionaryVector vector, int rowCount) {
        return vector.dictionarySize() <= rowCount / MIN_ROWS_PER_DICTIONARY_ENTRY && vector.hasSmallDictionary();
    }

    private static long measureHeader(ColumnVector column, int rowCount) {
        return 1L + Integer.BYTES + (column.nulls() == null ? 0 : rowCount);
    }

    private static long measureColumn(ColumnVector column, int rowCount) {
        return measureHeader(column, rowCount)
                + (column instanceof LongVector
                        ? (long) Long.BYTES * rowCount
                        : (long) Integer.BYTES * rowCount
                                + countDataBytes(Vectors.toBytes(column, rowCount), rowCount));
    }

    /** Decodes the batch at the position of {@code source}, which does not move. The result shares nothing with it. */
    public static Batch decodeBatch(ByteBuffer source) {
        ByteBuffer buffer = source.slice().order(ByteOrder.LITTLE_ENDIAN);
        int rowCount = buffer.getInt();
        ColumnVector[] columns = new ColumnVector[buffer.getInt()];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex] = readColumn(buffer, rowCount);
        }
        return new Batch(columns, rowCount);
    }

    private static long countDataBytes(BytesVector bytes, int rowCount) {
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            byteCount += bytes.isNull(row) ? 0 : bytes.lengths()[row];
        }
        return byteCount;
    }

    private static void writeColumn(
            ColumnVector column, @Nullable NarrowLongs narrowForm, int rowCount, ByteBuffer buffer) {
        boolean[] nulls = column.nulls();
        buffer.put((byte)
                ((column instanceof LongVector ? 0 : column instanceof BytesVector ? BYTES_FLAG : DICTIONARY_FLAG)
                        | (nulls == null ? 0 : NULLS_FLAG)
                        | (narrowForm == null ? 0 : NARROW_FLAG)));
        for (int row = 0; nulls != null && row < rowCount; row++) {
            buffer.put(nulls[row] ? (byte) 1 : (byte) 0);
        }
        if (column instanceof LongVector longs) {
            buffer.putInt(longs.scale());
            if (narrowForm != null) {
                narrowForm.writeValues(longs.values(), rowCount, buffer);
                return;
            }
            buffer.asLongBuffer().put(longs.values(), 0, rowCount);
            buffer.position(buffer.position() + Long.BYTES * rowCount);
            return;
        }
        if (column instanceof DictionaryVector coded) {
            byte[] codes = new byte[rowCount];
            for (int row = 0; row < rowCount; row++) {
                codes[row] = (byte) coded.codes()[row];
            }
            writeColumn(
                    coded.dictionary(),
                    null,
                    coded.dictionarySize(),
                    buffer.put(codes).putInt(coded.dictionarySize()));
            return;
        }
        BytesVector bytes = (BytesVector) column;
        buffer.putInt((int) countDataBytes(bytes, rowCount));
        int[] lengths = bytes.lengths();
        if (nulls != null) {
            lengths = Arrays.copyOf(lengths, rowCount);
            for (int row = 0; row < rowCount; row++) {
                lengths[row] = nulls[row] ? 0 : lengths[row];
            }
        }
        buffer.asIntBuffer().put(lengths, 0, rowCount);
        int start = buffer.arrayOffset() + buffer.position() + Integer.BYTES * rowCount;
        buffer.position(Vectors.copyValues(bytes, lengths, 0, rowCount, buffer.array(), start, buffer.array().length)
                - buffer.arrayOffset());
    }

    private static ColumnVector readColumn(ByteBuffer buffer, int rowCount) {
        int flags = buffer.get();
        boolean[] nulls = (flags & NULLS_FLAG) == 0 ? null : new boolean[rowCount];
        for (int row = 0; nulls != null && row < rowCount; row++) {
            nulls[row] = buffer.get() != 0;
        }
        if ((flags & DICTIONARY_FLAG) != 0) {
            byte[] narrowCodes = new byte[rowCount];
            int dictionarySize = buffer.get(narrowCodes).getInt();
            int[] codes = new int[rowCount];
            for (int row = 0; row < rowCount; row++) {
                codes[row] = narrowCodes[row] & 0xFF;
            }
            return new DictionaryVector(codes, nulls, (BytesVector) readColumn(buffer, dictionarySize), dictionarySize);
        }
        if ((flags & BYTES_FLAG) == 0) {
            int scale = buffer.getInt();
            long[] values = new long[rowCount];
            if ((flags & NARROW_FLAG) != 0) {
                NarrowLongs.readValues(buffer, values, 0, rowCount);
            } else {
                buffer.asLongBuffer().get(values);
                buffer.position(buffer.position() + Long.BYTES * rowCount);
            }
            return new LongVector(values, nulls, scale);
        }
        byte[] data = new byte[buffer.getInt()];
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        buffer.asIntBuffer().get(lengths);
        buffer.position(buffer.position() + Integer.BYTES * rowCount);
        int start = 0;
        for (int row = 0; row < rowCount; row++) {
            starts[row] = start;
            start += lengths[row];
        }
        buffer.get(data);
        return new BytesVector(data, starts, lengths, nulls);
    }
}
