package io.livemirror.core.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** An immutable local file or object that is read in ranges. Nothing is verified here. Thread-safe. */
public interface ReadableFile extends AutoCloseable {
    /** Returns a file whose bytes are {@code content}. */
    static ReadableFile wrapSegment(MemorySegment content) {
        return new ReadableFile() {
            @Override
            public long getByteSize() {
                return content.byteSize();
            }

            @Override
            public void readBytes(long position, MemorySegment target) {
                long start = Math.min(position, content.byteSize());
                target.fill((byte) 0)
                        .copyFrom(content.asSlice(start, Math.min(target.byteSize(), content.byteSize() - start)));
            }
        };
    }

    long getByteSize();

    /** Fills {@code target}, which is native memory. If the file has been truncated, the missing bytes read as zeros. */
    void readBytes(long position, MemorySegment target) throws IOException;

    /** Brings a range into the page cache, so that a read of it does not wait, and returns whether that took I/O. */
    default boolean loadRange(long start, long end) throws IOException {
        return false;
    }

    /** Returns the argument of a {@link ReadBatch}, or null unless the range is on the local disk but not in the page cache. */
    default @Nullable LocalRange findUncachedRange(long start, long end) {
        return null;
    }

    /** Returns whether a range is known to be on the local disk, so that {@link #findUncachedRange} shows whether its read waits. */
    default boolean isLocalRange(long start, long end) {
        return false;
    }

    /** Starts loading a short range, and does not wait for it. */
    default void requestRange(long start, long end) {}

    /** Downloads a range in the background, and returns its share of what one scan should request ahead of its reads. */
    default double startReadAhead(long start, long end) {
        return 1;
    }

    /** Makes the next read of a range, whose checksum has failed, use the original instead of any cached copy. */
    default void refreshRange(long start, long end) throws IOException {}

    /** Keeps the bytes from {@code position} on the local disk until this is closed, because replay needs them. */
    default void retainFrom(long position) {}

    /** Must be called exactly once. */
    @Override
    default void close() {}
}
