package io.livemirror.protocol.change;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Collects some columns of the rows of one batch, and encodes them by column. The values are stored by row, so that an
 * append is one sequential copy without a branch per column.
 */
final class ChangeRowBuffer {
    private static final int INITIAL_ROW_CAPACITY = 16;

    private final LongConsumer growthListener;
    private final ColumnSchema[] columns;
    /** For each of {@link #columns}, its index in a {@link ChangeRow}. */
    private final int[] columnIndexes;
    /** The positions in {@link #columns} of the variable-width ones. */
    private final int[] bytesPositions;

    private final DataType[] storedTypes;
    private final int[] lz4Backoffs;
    private final byte[][] dataByPosition;
    private final int[] dataLengthByPosition;
    private long[] values;
    private byte[] states;
    private int rowCapacity = INITIAL_ROW_CAPACITY;
    private int rowCount;

    ChangeRowBuffer(TableSchema schema, int[] columnIndexes, LongConsumer growthListener) {
        this.growthListener = growthListener;
        this.columnIndexes = columnIndexes;
        columns = Arrays.stream(columnIndexes).mapToObj(schema.columns()::get).toArray(ColumnSchema[]::new);
        bytesPositions = IntStream.range(0, columns.length)
                .filter(position -> !isLong(columns[position]))
                .toArray();
        storedTypes = Arrays.stream(columns)
                .map(column -> column.type().getStoredType())
                .toArray(DataType[]::new);
        lz4Backoffs = new int[columns.length];
        dataByPosition = new byte[columns.length][0];
        dataLengthByPosition = new int[columns.length];
        values = new long[INITIAL_ROW_CAPACITY * columns.length];
        states = new byte[values.length];
        growthListener.accept(computeArrayBytes());
    }

    /** Appends the columns of {@code row}, and returns the bytes that they take when decoded. */
    int appendRow(ChangeRow row) {
        if (rowCount == rowCapacity) {
            growArrays();
        }
        int offset = rowCount++ * columns.length;
        for (int position = 0; position < columnIndexes.length; position++) {
            values[offset + position] = row.values[columnIndexes[position]];
            states[offset + position] = row.states[columnIndexes[position]];
        }
        int byteCount = columns.length * Long.BYTES;
        for (int position : bytesPositions) {
            if (states[offset + position] == ChangeRow.PRESENT) {
                byteCount += appendBytes(position, row, columnIndexes[position]);
            } else {
                values[offset + position] = 0;
            }
        }
        return byteCount;
    }

    void removeLastRow() {
        int offset = --rowCount * columns.length;
        for (int position : bytesPositions) {
            dataLengthByPosition[position] -= (int) values[offset + position];
        }
    }

    /** Writes the columns, and empties the buffer. */
    void drainTo(BatchOutput output, ColumnEncoder encoder, RowSelection rows) {
        output.writeUnsigned(columns.length);
        for (int position = 0; position < columns.length; position++) {
            writeIdAndType(position, output);
            if (rowCount == 0) {
                continue;
            }
            ColumnEncoder.Column column =
                    new ColumnEncoder.Column(storedTypes[position], values, states, position, columns.length);
            if (isLong(columns[position])) {
                encoder.writeLongs(column, rows);
            } else {
                encoder.writeStrings(
                        column, rows, dataByPosition[position], dataLengthByPosition[position], lz4Backoffs);
            }
        }
        encoder.writeSharedText();
        clearRows();
    }

    private void clearRows() {
        rowCount = 0;
        Arrays.fill(dataLengthByPosition, 0);
    }

    private long computeArrayBytes() {
        return (long) Long.BYTES * values.length + states.length;
    }

    private void growArrays() {
        growthListener.accept(computeArrayBytes());
        values = Arrays.copyOf(values, 2 * values.length);
        states = Arrays.copyOf(states, values.length);
        rowCapacity *= 2;
    }

    private int appendBytes(int position, ChangeRow row, int columnIndex) {
        int length = (int) row.values[columnIndex];
        int dataLength = dataLengthByPosition[position];
        byte[] data = dataByPosition[position];
        int paddedLength = dataLength + length + ByteArrays.COPY_PADDING;
        if (paddedLength > data.length) {
            data = Arrays.copyOf(data, Math.max(paddedLength, 2 * data.length));
            growthListener.accept((long) data.length - dataByPosition[position].length);
            dataByPosition[position] = data;
        }
        System.arraycopy(row.arrays[columnIndex], row.starts[columnIndex], data, dataLength, length);
        dataLengthByPosition[position] = dataLength + length;
        return length;
    }

    private void writeIdAndType(int position, BatchOutput output) {
        output.writeUnsigned(columns[position].id());
        output.writeUnsigned(storedTypes[position].getOid());
        output.writeSigned(storedTypes[position].getTypeModifier());
    }

    private static boolean isLong(ColumnSchema column) {
        return column.type().getPhysicalType() == PhysicalType.LONG;
    }
}
