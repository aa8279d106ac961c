package io.livemirror.core.file;

import io.livemirror.core.memory.NativeMemory;
import java.util.Objects;

/** Reads mostly ascending offsets of a {@link PagedRange} through its own window, and not through the pool. For one thread. */
public final class SequentialReader implements AutoCloseable {
    private static final int WINDOW_BYTES = 256 << 10;

    private final PagedRange range;
    private final int windowBytes;
    private final long address;
    private long windowStart;
    private long windowEnd;

    public SequentialReader(PagedRange range) {
        this(range, WINDOW_BYTES - PagedRange.PAGE_BYTES);
    }

    /** Creates a reader whose window has room for {@code maxByteCount} bytes at any offset. */
    public SequentialReader(PagedRange range, int maxByteCount) {
        this.range = range;
        windowBytes = (Math.ceilDiv(maxByteCount, PagedRange.PAGE_BYTES) + 1) * PagedRange.PAGE_BYTES;
        address = NativeMemory.allocateBytes(windowBytes + (long) Long.BYTES);
    }

    /** Reads the 8 bytes at {@code offset}. Those beyond the end of the range are unspecified. */
    public long readLong(long offset) {
        return NativeMemory.getLong(loadRange(offset, Long.BYTES) + offset);
    }

    /** Moves the window to a part of the range, and returns the argument of {@link PagedRange#readLong(long, long)} for it. */
    public long loadRange(long offset, int byteCount) {
        if (offset < windowStart
                || Math.min(offset + byteCount, range.getByteSize()) > windowEnd
                || offset >= windowEnd) {
            long start = Objects.checkIndex(offset, range.getByteSize()) & -PagedRange.PAGE_BYTES;
            long end = Math.min(range.getByteSize(), start + windowBytes);
            windowEnd = 0;
            range.readPages(start, NativeMemory.getSegment(address, end - start));
            windowStart = start;
            windowEnd = end;
        }
        return address - windowStart;
    }

    @Override
    public void close() {
        NativeMemory.freeBytes(address);
    }
}
