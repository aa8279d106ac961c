package io.livemirror.connector.mysql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads the integers and strings of MySQL's protocol from a range of an array. */
public final class ByteCursor {
    /** The result of {@link #readPacked} for a NULL field of a result row. */
    public static final int NULL_LENGTH = -1;

    public byte[] data = new byte[0];
    public int position;
    public int limit;

    public ByteCursor() {}

    public ByteCursor(byte[] array) {
        setRange(array, 0, array.length);
    }

    public void setRange(byte[] array, int start, int end) {
        data = array;
        position = start;
        limit = end;
    }

    public int readByte() {
        return data[position++] & 0xFF;
    }

    public long readLittleEndian(int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value |= (data[position + index] & 0xFFL) << (Byte.SIZE * index);
        }
        position += byteCount;
        return value;
    }

    public long readBigEndian(int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value = value << Byte.SIZE | (data[position + index] & 0xFFL);
        }
        position += byteCount;
        return value;
    }

    /** Reads a length-encoded integer. */
    public int readPacked() {
        int first = readByte();
        return switch (first) {
            case 0xFB -> NULL_LENGTH;
            case 0xFC -> (int) readLittleEndian(2);
            case 0xFD -> (int) readLittleEndian(3);
            case 0xFE -> Math.toIntExact(readLittleEndian(8));
            default -> first;
        };
    }

    public void skipBytes(int byteCount) {
        position += byteCount;
    }

    public byte[] readBytes(int byteCount) {
        position += byteCount;
        return Arrays.copyOfRange(data, position - byteCount, position);
    }

    public String readText(int byteCount) {
        position += byteCount;
        return new String(data, position - byteCount, byteCount, UTF_8);
    }

    public byte[] copyRemaining() {
        return Arrays.copyOfRange(data, position, limit);
    }
}
