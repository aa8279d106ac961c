package io.livemirror.session;

import io.livemirror.core.thread.ThreadBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable buffer of the protocol's big-endian field types. */
public final class OutputBuffer {
    private static final int INITIAL_CAPACITY = 2048;
    private static final int MAX_RETAINED_CAPACITY = 256 << 10;

    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY);

    public int getLength() {
        return buffer.position();
    }

    public void putByte(int value) {
        reserveBytes(Byte.BYTES).put((byte) value);
    }

    public void putShort(int value) {
        reserveBytes(Short.BYTES).putShort((short) value);
    }

    public void putInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
    }

    public void setInt(int index, int value) {
        buffer.putInt(index, value);
    }

    public void putBytes(byte[] bytes) {
        putBytes(bytes, 0, bytes.length);
    }

    public void putBytes(byte[] bytes, int start, int length) {
        reserveBytes(length).put(bytes, start, length);
    }

    /** Writes a length and the bytes, or the length -1 for null. */
    public void putValue(byte @Nullable [] value) {
        // The text of a row can be far longer than its vectors. The buffer exists twice while it doubles.
        ThreadBudget.reserveForVector(getLength(), 3);
        putInt(value == null ? -1 : value.length);
        if (value != null) {
            putBytes(value);
        }
    }

    /** Writes UTF-8 and a zero byte. A zero character would end the field early, so it is replaced. */
    public void putString(String text) {
        putBytes(text.replace('\0', '\uFFFD').getBytes(StandardCharsets.UTF_8));
        putByte(0);
    }

    public byte[] copyBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    public void truncate(int length) {
        buffer.position(length);
    }

    /** Writes and removes the content, and releases the memory that a large row needed. */
    public void transferTo(OutputStream output) throws IOException {
        output.write(buffer.array(), 0, buffer.position());
        clear(MAX_RETAINED_CAPACITY);
    }

    /** Removes the content, and releases the memory if it exceeds {@code maxRetainedBytes}. */
    public void clear(int maxRetainedBytes) {
        buffer = buffer.capacity() > maxRetainedBytes ? ByteBuffer.allocate(INITIAL_CAPACITY) : buffer.clear();
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(Math.addExact(buffer.position(), byteCount), buffer.capacity() * 2);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
