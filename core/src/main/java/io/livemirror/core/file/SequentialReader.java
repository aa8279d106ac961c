package io.livemirror.core.file;

import io.livemirror.core.memory.NativeMemory;
import java.util.Objects;

/** Reads mostly ascending offsets of a {@link PagedRange} through its own window, and not through the pool. For one thread. */
public final class SequentialReader implements AutoCloseable {
    private static final int WINDOW_BYTES = 256 << 10;

    private final PagedRange range;
    private final long address = NativeMemory.allocateBytes(WINDOW_BYTES + Long.BYTES);
    private long windowStart;
    private long windowEnd;

    public SequentialReader(PagedRange range) {
        this.range = range;
    }

    /** Reads the 8 bytes at {@code offset}. Those beyond the end of the range are unspecified. */
    public long readLong(long offset) {
        if (offset < windowStart
                || Math.min(offset + Long.BYTES, range.getByteSize()) > windowEnd
                || offset >= windowEnd) {
            long start = Objects.checkIndex(offset, range.getByteSize()) & -PagedRange.PAGE_BYTES;
            long end = Math.min(range.getByteSize(), start + WINDOW_BYTES);
            windowEnd = 0;
            range.readPages(start, NativeMemory.getSegment(address, end - start));
            windowStart = start;
            windowEnd = end;
        }
        return NativeMemory.getLong(address + offset - windowStart);
    }

    @Override
    public void close() {
        NativeMemory.freeBytes(address);
    }
}
