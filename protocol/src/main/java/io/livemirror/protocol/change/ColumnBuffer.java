package io.livemirror.protocol.change;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.PhysicalType;
import java.util.Arrays;

/** Collects and encodes the values of one column for one batch. */
final class ColumnBuffer {
    private static final int INITIAL_CAPACITY = 16;

    private final ColumnSchema column;
    private final boolean isLong;
    private long[] values = new long[INITIAL_CAPACITY];
    private long[] states = new long[INITIAL_CAPACITY];
    private byte[] data = new byte[0];
    private int dataLength;
    private int count;

    ColumnBuffer(ColumnSchema column) {
        this.column = column;
        isLong = column.type().getPhysicalType() == PhysicalType.LONG;
    }

    /** Appends a column of {@code row}, and returns the bytes that it takes when decoded. */
    int append(ChangeRow row, int columnIndex) {
        if (count == values.length) {
            values = Arrays.copyOf(values, 2 * count);
            states = Arrays.copyOf(states, 2 * count);
        }
        byte state = row.states[columnIndex];
        long value = state == ChangeRow.PRESENT ? row.values[columnIndex] : 0;
        states[count] = state;
        values[count++] = value;
        if (isLong || value == 0) {
            return Long.BYTES;
        }
        int length = (int) value;
        if (dataLength + length > data.length) {
            data = Arrays.copyOf(data, Math.max(dataLength + length, 2 * data.length));
        }
        System.arraycopy(row.arrays[columnIndex], row.starts[columnIndex], data, dataLength, length);
        dataLength += length;
        return Long.BYTES + length;
    }

    void removeLast() {
        count--;
        dataLength -= isLong ? 0 : (int) values[count];
    }

    /** Writes the column and empties the buffer. */
    void drainTo(BatchOutput output) {
        output.writeUnsigned(column.id());
        output.writeUnsigned(column.type().getOid());
        output.writeSigned(column.type().getTypeModifier());
        long stateUnion = 0;
        for (int index = 0; index < count; index++) {
            stateUnion |= states[index];
        }
        output.writeUnsigned(stateUnion);
        if (stateUnion != ChangeRow.PRESENT) {
            output.writePacked(states, count);
            if (isLong) {
                replaceAbsentValues();
            }
        }
        output.writePacked(values, count);
        if (!isLong) {
            output.writeCompressed(data, dataLength);
        }
        count = 0;
        dataLength = 0;
    }

    /** Gives null and omitted rows the value of another row, so that they do not widen the packed range. */
    private void replaceAbsentValues() {
        long presentValue = 0;
        for (int index = 0; index < count; index++) {
            if (states[index] == ChangeRow.PRESENT) {
                presentValue = values[index];
                break;
            }
        }
        for (int index = 0; index < count; index++) {
            values[index] = states[index] == ChangeRow.PRESENT ? values[index] : presentValue;
        }
    }
}
