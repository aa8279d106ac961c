package io.livemirror.execution.function;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;

/** The growing bytes of one vector of computed strings. Each growth is reserved first. */
public final class ValueBytes {
    private static final int MAX_INITIAL_BYTES = 1 << 20;

    private byte[] data;
    private int length;

    public ValueBytes(long expectedLength) {
        data = new byte[(int) Math.min(expectedLength, MAX_INITIAL_BYTES) + ByteArrays.COPY_PADDING];
    }

    public byte[] getData() {
        return data;
    }

    public int getLength() {
        return length;
    }

    void setLength(int newLength) {
        length = newLength;
    }

    void appendRange(byte[] source, int start, int end) {
        ByteArrays.copyPadded(source, start, reserveBytes(end - start), length, end - start);
        length += end - start;
    }

    public void appendValue(BytesVector source, int rowIndex) {
        appendRange(source.data(), source.starts()[rowIndex], source.starts()[rowIndex] + source.lengths()[rowIndex]);
    }

    void appendBytes(byte[] source) {
        appendRange(source, 0, source.length);
    }

    /** Appends one element of the byte form of an array. */
    void appendElement(byte[] source, int start, int end) {
        ByteArrays.putLong(reserveBytes(Integer.BYTES), length, Integer.reverseBytes(end - start));
        length += Integer.BYTES;
        appendRange(source, start, end);
    }

    /** Returns the array, with room for {@code byteCount} more bytes and the padding of a copy. */
    byte[] reserveBytes(int byteCount) {
        long requiredLength = (long) length + byteCount;
        if (requiredLength + ByteArrays.COPY_PADDING > data.length) {
            Values.checkByteCount(requiredLength);
            data = Arrays.copyOf(
                    data, Math.clamp(2L * length, (int) requiredLength, Values.MAX_BYTES) + ByteArrays.COPY_PADDING);
        }
        return data;
    }
}
