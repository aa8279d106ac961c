package io.livemirror.protocol.change;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.TypeKind;
import java.util.Arrays;

/** Writes the columns of version 4, each in the {@link ColumnEncoding} that suits its values. It holds only scratch space. */
final class ColumnEncoder {
    /** A column that would make the shared text larger is not copied to it. */
    private static final int MAX_SHARED_BYTES = 1 << 20;

    private static final int MIN_LZ4_BYTES = 256;
    /** After LZ4 has saved less than a Huffman code typically does, a column skips it for this many batches. */
    private static final int LZ4_BACKOFF_BATCH_COUNT = 15;

    private final BatchOutput output;
    private final IntegerCodec integers = new IntegerCodec();
    private final DictionaryCodec dictionary = new DictionaryCodec();
    private final AlphabetCodec alphabet = new AlphabetCodec();
    private final HuffmanCodec huffman = new HuffmanCodec();
    private final byte[] numericBytes = new byte[Numeric.MAX_UNSCALED_LENGTH];
    private boolean[] absent = {};
    private long[] lengths = {};
    private long[] scratch = {};
    private byte[] sharedText = {};
    private int sharedLength;

    /**
     * One column of a {@link ChangeRowBuffer}. The value or length of a row, and its state, are at {@code position + rowIndex
     * * stride}.
     */
    record Column(DataType type, long[] values, byte[] states, int position, int stride) {}

    ColumnEncoder(BatchOutput output) {
        this.output = output;
    }

    void writeLongs(Column column, RowSelection rows) {
        int stateUnion = findAbsentRows(column, rows.rowCount);
        rows.selectPresentRows(stateUnion == ChangeRow.PRESENT ? null : absent);
        TypeKind kind = column.type.kind();
        boolean hasTwoRuns = integers.gatherValues(
                column.values,
                column.position,
                column.stride,
                rows,
                kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ);
        writeHeader(column, rows, stateUnion, hasTwoRuns ? ColumnEncoding.TWO_RUNS : ColumnEncoding.ONE_RUN);
        integers.writeValues(output, rows, hasTwoRuns);
    }

    /**
     * Writes a column whose present values are the first {@code byteCount} bytes of the padded {@code data}.
     *
     * @param lz4Backoffs by column position, the number of batches that skip LZ4
     */
    void writeStrings(Column column, RowSelection rows, byte[] data, int byteCount, int[] lz4Backoffs) {
        int stateUnion = findAbsentRows(column, rows.rowCount);
        int count = 0;
        long lengthUnion = 0;
        for (int rowIndex = 0, offset = column.position;
                rowIndex < rows.rowCount;
                rowIndex++, offset += column.stride) {
            lengths[count] = column.values[offset];
            lengthUnion |= column.values[offset];
            count += SentColumn.countPresent(column.states[offset]);
        }
        // No length is above the union of their bits, so only equal lengths have this sum.
        boolean hasOneLength = lengthUnion * count == byteCount;
        TypeKind kind = column.type.kind();
        int scale = kind == TypeKind.NUMERIC ? extractDigits(column, rows.rowCount, data) : NumericVectors.NO_SCALE;
        if (scale != NumericVectors.NO_SCALE) {
            rows.selectPresentRows(stateUnion == ChangeRow.PRESENT ? null : absent);
            boolean hasTwoRuns = integers.gatherValues(scratch, 0, 1, rows, false);
            writeHeader(column, rows, stateUnion, hasTwoRuns ? ColumnEncoding.TWO_RUNS : ColumnEncoding.ONE_RUN);
            output.writeUnsigned(scale);
            integers.writeValues(output, rows, hasTwoRuns);
        } else if (count > 1 && dictionary.analyzeValues(data, lengths, count, byteCount)) {
            writeHeader(column, rows, stateUnion, ColumnEncoding.DICTIONARY);
            dictionary.writeValues(output, data, count);
        } else if (hasOneLength && kind != TypeKind.UUID && alphabet.analyzeValues(data, (int) lengthUnion, count)) {
            writeHeader(column, rows, stateUnion, ColumnEncoding.ALPHABET);
            alphabet.writeValues(output, data);
        } else {
            boolean isText =
                    kind != TypeKind.UUID && kind != TypeKind.BYTEA && sharedLength + byteCount <= MAX_SHARED_BYTES;
            int compressedLength = isText
                    ? compressRepetitiveText(data, byteCount, lz4Backoffs, column.position)
                    : kind == TypeKind.UUID ? 0 : output.compressBytes(data, byteCount);
            boolean isShared = isText && compressedLength == 0;
            writeHeader(
                    column,
                    rows,
                    stateUnion,
                    isShared
                            ? ColumnEncoding.SHARED_TEXT
                            : isText ? ColumnEncoding.REPETITIVE_TEXT : ColumnEncoding.BYTES);
            output.writePacked(lengths, count);
            if (isShared) {
                appendSharedText(data, byteCount);
            } else if (isText) {
                output.writeUnsigned(compressedLength);
                huffman.writeText(output, output.getCompressedBytes(), compressedLength);
            } else {
                output.writeCompressed(data, byteCount, compressedLength);
            }
        }
    }

    /** Follows the last column of a table's rows, and of its keys. */
    void writeSharedText() {
        if (sharedLength > 0) {
            huffman.writeText(output, sharedText, sharedLength);
            sharedLength = 0;
        }
    }

    /** Like {@link BatchOutput#compressBytes}, but LZ4 must save three eighths. */
    private int compressRepetitiveText(byte[] data, int byteCount, int[] lz4Backoffs, int position) {
        if (byteCount < MIN_LZ4_BYTES || lz4Backoffs[position]-- > 0) {
            return 0;
        }
        int compressedLength = output.compressBytes(data, byteCount);
        boolean isRepetitive = compressedLength > 0 && compressedLength < byteCount / 8 * 5;
        lz4Backoffs[position] = isRepetitive ? 0 : LZ4_BACKOFF_BATCH_COUNT;
        return isRepetitive ? compressedLength : 0;
    }

    private void appendSharedText(byte[] data, int byteCount) {
        if (sharedLength + byteCount > sharedText.length) {
            sharedText = Arrays.copyOf(sharedText, Math.max(sharedLength + byteCount, 2 * sharedText.length));
        }
        System.arraycopy(data, 0, sharedText, sharedLength, byteCount);
        sharedLength += byteCount;
    }

    /** Returns the union of the rows' states, and sets {@link #absent} unless all are present. */
    private int findAbsentRows(Column column, int rowCount) {
        if (absent.length < rowCount) {
            absent = new boolean[2 * rowCount];
            lengths = new long[2 * rowCount];
            scratch = new long[2 * rowCount];
        }
        int stateUnion = 0;
        for (int rowIndex = 0, offset = column.position; rowIndex < rowCount; rowIndex++, offset += column.stride) {
            stateUnion |= column.states[offset];
        }
        for (int rowIndex = 0; stateUnion != ChangeRow.PRESENT && rowIndex < rowCount; rowIndex++) {
            absent[rowIndex] = column.states[column.position + rowIndex * column.stride] != ChangeRow.PRESENT;
        }
        return stateUnion;
    }

    private void writeHeader(Column column, RowSelection rows, int stateUnion, int encoding) {
        output.writeByte((encoding << ColumnEncoding.STATE_BITS) | stateUnion);
        if ((stateUnion & ChangeRow.NULL) != 0) {
            writeBitmap(column, rows, 0, ChangeRow.NULL);
        }
        if ((stateUnion & ChangeRow.OMITTED) != 0) {
            writeBitmap(column, rows, rows.insertCount, ChangeRow.OMITTED);
        }
    }

    /** Writes whether each ordered row from {@code from} has {@code state}. */
    private void writeBitmap(Column column, RowSelection rows, int from, byte state) {
        int stateShift = Integer.numberOfTrailingZeros(state);
        int position = output.advance((rows.rowCount - from + 7) / 8);
        for (int start = from; start < rows.rowCount; start += Long.SIZE, position += Long.BYTES) {
            long word = 0;
            for (int index = Math.min(start + Long.SIZE, rows.rowCount) - 1; index >= start; index--) {
                int rowState = column.states[column.position + rows.orderedRows[index] * column.stride];
                word = (word << 1) | ((rowState >>> stateShift) & 1);
            }
            ByteArrays.putLong(output.getBytes(), position, word);
        }
    }

    /**
     * Puts the digits of each present numeric in {@link #scratch}, and returns their scale. Returns {@link
     * NumericVectors#NO_SCALE} unless the decoder would restore every byte from those.
     */
    private int extractDigits(Column column, int rowCount, byte[] data) {
        int scale = NumericVectors.readShortScale(data, 0, (int) lengths[0]);
        for (int rowIndex = 0, start = 0; rowIndex < rowCount && scale != NumericVectors.NO_SCALE; rowIndex++) {
            int offset = column.position + rowIndex * column.stride;
            if (column.states[offset] == ChangeRow.PRESENT) {
                int length = (int) column.values[offset];
                if (NumericVectors.readShortScale(data, start, length) != scale) {
                    return NumericVectors.NO_SCALE;
                }
                scratch[rowIndex] = NumericVectors.readUnscaled(data, start, length);
                int restoredLength = Numeric.writeUnscaled(scratch[rowIndex], scale, numericBytes, 0);
                if (restoredLength != length || numericBytes[0] != data[start]) {
                    return NumericVectors.NO_SCALE;
                }
                start += length;
            }
        }
        return scale;
    }
}
