package io.livemirror.client.jsonl;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Splits a stream into lines of bytes without decoding or copying them. */
final class LineReader {
    static final int MAX_LINE_BYTES = 128 << 20;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;

    private final InputStream input;
    private final Runnable idleListener;
    private byte[] buffer = new byte[1 << 18];
    private int lineStart;
    private int lineEnd;
    private int nextStart;
    private int limit;
    private long lineNumber;
    private long discardedBytes;

    /** Creates a reader that calls {@code idleListener} before a read that may block. */
    LineReader(InputStream input, long previousLineNumber, Runnable idleListener) {
        lineNumber = previousLineNumber;
        this.input = input;
        this.idleListener = idleListener;
    }

    /** Moves to the next line, and returns false at the end of the input. */
    boolean advance() throws IOException {
        lineNumber++;
        int scannedLength = 0;
        while (true) {
            int newlineIndex = findNewline(nextStart + scannedLength);
            if (newlineIndex < limit) {
                selectLine(newlineIndex, newlineIndex + 1);
                return true;
            }
            scannedLength = limit - nextStart;
            if (!fillBuffer()) {
                selectLine(limit, limit);
                return scannedLength > 0;
            }
        }
    }

    byte[] getBuffer() {
        return buffer;
    }

    int getStart() {
        return lineStart;
    }

    int getLength() {
        return lineEnd - lineStart;
    }

    /** Returns the number of bytes of the input up to the end of the current line. */
    long getEndOffset() {
        return discardedBytes + nextStart;
    }

    long getLineNumber() {
        return lineNumber;
    }

    /** Returns the index of the next line feed, or {@code limit}. It tests eight bytes at a time. */
    private int findNewline(int start) {
        int index = start;
        for (; index + Long.BYTES <= limit; index += Long.BYTES) {
            long differences = (long) LONGS.get(buffer, index) ^ ('\n' * LOW_BITS);
            long zeroBytes = (differences - LOW_BITS) & ~differences & (LOW_BITS << 7);
            if (zeroBytes != 0) {
                return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
            }
        }
        while (index < limit && buffer[index] != '\n') {
            index++;
        }
        return index;
    }

    private void selectLine(int end, int followingStart) {
        lineStart = nextStart;
        lineEnd = end;
        nextStart = followingStart;
    }

    private boolean fillBuffer() throws IOException {
        if (nextStart > 0) {
            System.arraycopy(buffer, nextStart, buffer, 0, limit - nextStart);
            limit -= nextStart;
            discardedBytes += nextStart;
            nextStart = 0;
        }
        if (limit == MAX_LINE_BYTES) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the line is longer than %d bytes".formatted(MAX_LINE_BYTES));
        }
        if (limit == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * limit);
        }
        if (input.available() == 0) {
            idleListener.run();
        }
        int readCount = input.read(buffer, limit, buffer.length - limit);
        limit += Math.max(readCount, 0);
        return readCount >= 0;
    }
}
