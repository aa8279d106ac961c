package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ColumnEncoder} wrote for the rows or the keys of one table. The strings of a column follow one another. */
final class ColumnDecoder {
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_INTS = {};
    private static final long[] NO_LONGS = {};

    private final BatchInput input;
    private final RowSelection rows;
    private final int rowCount;
    private final BitSet sharedColumnIndexes = new BitSet();
    private long[] scratch = NO_LONGS;
    private int sharedLength;

    ColumnDecoder(BatchInput input, RowSelection rows) {
        this.input = input;
        this.rows = rows;
        rowCount = rows.rowCount;
    }

    List<SentColumn> readColumns(int columnCount) {
        input.chargeAllocation((long) rowCount * columnCount * Long.BYTES);
        List<SentColumn> columns = new ArrayList<>(columnCount);
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            columns.add(readColumn(columnIndex));
        }
        if (sharedLength > 0) {
            byte[] text = input.allocatePaddedBytes(sharedLength);
            HuffmanDecoder.readText(input, text, sharedLength);
            for (int index = sharedColumnIndexes.nextSetBit(0);
                    index >= 0;
                    index = sharedColumnIndexes.nextSetBit(index + 1)) {
                SentColumn column = columns.get(index);
                BytesVector bounds = (BytesVector) column.vector();
                BytesVector strings = new BytesVector(text, bounds.starts(), bounds.lengths(), bounds.nulls());
                columns.set(index, new SentColumn(column.id(), column.type(), strings, column.omitted()));
            }
        }
        return columns;
    }

    private SentColumn readColumn(int columnIndex) {
        int id = input.readBounded("columnId", Integer.MAX_VALUE);
        DataType type = SentColumn.readType(input);
        boolean holdsLongs = type.getPhysicalType() == PhysicalType.LONG;
        if (rowCount == 0) {
            ColumnVector empty = holdsLongs
                    ? new LongVector(NO_LONGS, null, type.scale())
                    : new BytesVector(NO_BYTES, NO_INTS, NO_INTS, null);
            return new SentColumn(id, type, empty, null);
        }
        int header = input.readByte();
        int encoding = header >>> ColumnEncoding.STATE_BITS;
        if (encoding > (holdsLongs ? ColumnEncoding.TWO_RUNS : ColumnEncoding.REPETITIVE_TEXT)) {
            throw createMalformed("columnId=%d of type %s has encoding=%d".formatted(id, type.formatName(), encoding));
        }
        boolean[] nulls = (header & ChangeRow.NULL) == 0 ? null : readBitmap(0);
        boolean[] omitted = (header & ChangeRow.OMITTED) == 0 ? null : readBitmap(rows.insertCount);
        boolean[] absent = nulls == null ? omitted : omitted == null ? nulls : mergeFlags(nulls, omitted);
        ColumnVector vector = holdsLongs
                ? new LongVector(readIntegers(encoding, absent, input.allocateLongs(rowCount)), nulls, type.scale())
                : readStrings(encoding, nulls, absent);
        if (encoding == ColumnEncoding.SHARED_TEXT) {
            sharedColumnIndexes.set(columnIndex);
        }
        return new SentColumn(id, type, vector, omitted);
    }

    private boolean[] readBitmap(int from) {
        int bitCount = rowCount - from;
        int start = input.advance((bitCount + 7) / 8);
        byte[] source = input.getBytes();
        int[] orderedRows = rows.orderedRows;
        boolean[] flags = new boolean[rowCount];
        for (int index = 0; index < bitCount; index++) {
            flags[orderedRows[from + index]] = ((source[start + (index >>> 3)] >>> (index & 7)) & 1) != 0;
        }
        return flags;
    }

    private boolean[] mergeFlags(boolean[] nulls, boolean[] omitted) {
        boolean[] absent = new boolean[rowCount];
        boolean hasConflict = false;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            absent[rowIndex] = nulls[rowIndex] ^ omitted[rowIndex];
            boolean isBoth = nulls[rowIndex];
            isBoth &= omitted[rowIndex];
            hasConflict |= isBoth;
        }
        if (hasConflict) {
            throw createMalformed("a value is both null and omitted");
        }
        return absent;
    }

    private long[] readIntegers(int encoding, boolean @Nullable [] absent, long[] values) {
        if (absent != null) {
            Arrays.fill(values, 0, rowCount, 0);
        }
        rows.selectPresentRows(absent);
        IntegerCodec.readValues(input, rows, encoding == ColumnEncoding.TWO_RUNS, values);
        return values;
    }

    private BytesVector readStrings(int encoding, boolean @Nullable [] nulls, boolean @Nullable [] absent) {
        if (scratch.length == 0) {
            scratch = input.allocateLongs(rowCount);
        }
        int[] starts = input.allocateInts(rowCount);
        int[] lengths = input.allocateInts(rowCount);
        if (encoding <= ColumnEncoding.TWO_RUNS) {
            return new BytesVector(readNumerics(encoding, absent, starts, lengths), starts, lengths, nulls);
        }
        int count = rowCount;
        for (int rowIndex = 0; absent != null && rowIndex < rowCount; rowIndex++) {
            count -= absent[rowIndex] ? 1 : 0;
        }
        int firstStart = 0;
        byte[] data = NO_BYTES;
        switch (encoding) {
            case ColumnEncoding.DICTIONARY -> data = DictionaryCodec.readValues(input, count, scratch);
            case ColumnEncoding.ALPHABET -> {
                int length = AlphabetCodec.readLength(input);
                Arrays.fill(scratch, 0, count, length);
                data = input.allocateColumnBytes((long) length * count);
                AlphabetCodec.readValues(input, length, count, data);
            }
            case ColumnEncoding.BYTES -> data = input.readCompressed(readLengths(count));
            case ColumnEncoding.REPETITIVE_TEXT -> data = readRepetitiveText(readLengths(count));
            default -> {
                long byteCount = readLengths(count);
                input.chargeAllocation(byteCount);
                firstStart = sharedLength;
                sharedLength += (int) byteCount;
            }
        }
        computeBounds(absent, firstStart, starts, lengths);
        return new BytesVector(data, starts, lengths, nulls);
    }

    private byte[] readRepetitiveText(long byteCount) {
        byte[] data = input.allocateColumnBytes(byteCount);
        int compressedLength = input.readBounded("compressedLength", (int) byteCount);
        byte[] compressed = input.allocatePaddedBytes(compressedLength);
        HuffmanDecoder.readText(input, compressed, compressedLength);
        BatchInput.decompressBytes(compressed, 0, compressedLength, data, (int) byteCount);
        return data;
    }

    /** Reads into {@link #scratch}, and returns the sum. */
    private long readLengths(int count) {
        input.unpackValues(count, scratch);
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += BatchInput.checkLength(scratch[index]);
        }
        return byteCount;
    }

    /** Gives the present rows the lengths in {@link #scratch}, and the others length 0. */
    private void computeBounds(boolean @Nullable [] absent, int firstStart, int[] starts, int[] lengths) {
        long[] presentLengths = scratch;
        for (int rowIndex = 0, index = 0, start = firstStart; rowIndex < rowCount; rowIndex++) {
            int presentCount = absent == null ? 1 : absent[rowIndex] ? 0 : 1;
            int length = (int) presentLengths[index] & -presentCount;
            starts[rowIndex] = start;
            lengths[rowIndex] = length;
            start += length;
            index += presentCount;
        }
    }

    private byte[] readNumerics(int encoding, boolean @Nullable [] absent, int[] starts, int[] lengths) {
        int scale = input.readBounded("scale", DataType.MAX_LONG_PRECISION);
        long[] digits = readIntegers(encoding, absent, scratch);
        byte[] data = input.allocateColumnBytes((long) rows.selectedCount * Numeric.MAX_UNSCALED_LENGTH);
        for (int rowIndex = 0, start = 0; rowIndex < rowCount; rowIndex++) {
            starts[rowIndex] = start;
            lengths[rowIndex] = absent != null && absent[rowIndex]
                    ? 0
                    : Numeric.writeUnscaled(digits[rowIndex], scale, data, start);
            start += lengths[rowIndex];
        }
        return data;
    }
}
