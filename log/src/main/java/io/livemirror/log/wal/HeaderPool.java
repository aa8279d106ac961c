package io.livemirror.log.wal;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps one copy of each large entry header, and counts their size. Every source logs the same list of all tables for
 * a DDL statement. Not thread-safe.
 */
public final class HeaderPool {
    /** A smaller header is neither shared nor counted, because the limit on the number of entries bounds those. */
    private static final int MIN_HEADER_BYTES = 256;

    private final Map<ByteBuffer, SharedHeader> headers = new HashMap<>();
    private long bytes;

    private static final class SharedHeader {
        final byte[] content;
        int referenceCount;

        SharedHeader(byte[] content) {
            this.content = content;
        }
    }

    /** Returns the size of {@code header} if a pool counts it, or else 0. */
    public static int countPooledBytes(byte[] header) {
        return header.length < MIN_HEADER_BYTES ? 0 : header.length;
    }

    /** Returns an array that equals {@code header}, to be used in its place until {@link #releaseHeader}. */
    public byte[] acquireHeader(byte[] header) {
        if (countPooledBytes(header) == 0) {
            return header;
        }
        SharedHeader shared = headers.computeIfAbsent(ByteBuffer.wrap(header), _ -> new SharedHeader(header));
        bytes += shared.referenceCount++ == 0 ? header.length : 0;
        return shared.content;
    }

    public void releaseHeader(byte[] header) {
        if (countPooledBytes(header) > 0) {
            ByteBuffer key = ByteBuffer.wrap(header);
            if (--Objects.requireNonNull(headers.get(key)).referenceCount == 0) {
                headers.remove(key);
                bytes -= header.length;
            }
        }
    }

    public long getBytes() {
        return bytes;
    }
}
