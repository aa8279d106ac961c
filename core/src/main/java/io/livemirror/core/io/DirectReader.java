package io.livemirror.core.io;

import io.livemirror.core.libc.AsynchronousReads;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** An aligned buffer, with the means to fill it by concurrent reads. Threads borrow one for each round of reads. */
final class DirectReader implements AutoCloseable {
    static final int BUFFER_BYTES = IoScheduler.DISK_REQUEST_BYTES + 2 * NativeMemory.IO_PAGE_BYTES;

    /** One in this many reads goes through the page cache, so that it acquires the ranges that are read repeatedly. */
    private static final int PAGE_CACHE_ADMISSION_INTERVAL = 16;

    private static final Deque<DirectReader> IDLE_READERS = new ConcurrentLinkedDeque<>();

    private final MemorySegment buffer = Arena.global().allocate(BUFFER_BYTES, NativeMemory.IO_PAGE_BYTES);
    private final @Nullable AsynchronousReads context = AsynchronousReads.tryCreate();

    private DirectReader() {}

    static DirectReader borrowReader() {
        DirectReader reader = IDLE_READERS.pollFirst();
        return reader != null ? reader : new DirectReader();
    }

    /** Returns the content of each range, which is valid until {@link #close}, or null where the read has failed. */
    @Nullable
    MemorySegment[] readRanges(List<LocalRange> ranges) {
        MemorySegment[] pages = new MemorySegment[ranges.size()];
        long offset = 0;
        for (int index = 0; index < pages.length; index++) {
            pages[index] = buffer.asSlice(offset, ranges.get(index).getAlignedByteCount());
            offset += pages[index].byteSize();
        }
        long[] directByteCounts = readDirectly(ranges, pages);
        @Nullable MemorySegment[] contents = new MemorySegment[pages.length];
        for (int index = 0; index < pages.length; index++) {
            LocalRange range = ranges.get(index);
            MemorySegment content =
                    pages[index].asSlice(range.start() - range.getAlignedStart(), range.end() - range.start());
            boolean isComplete = range.getAlignedStart() + directByteCounts[index] >= range.end();
            contents[index] = isComplete || tryReadBuffered(range, content) ? content : null;
        }
        return contents;
    }

    /** Returns the bytes that were read for each range. Those without a direct read are on their way to the page cache. */
    private long[] readDirectly(List<LocalRange> ranges, MemorySegment[] pages) {
        long[] byteCounts = new long[pages.length];
        List<LocalFile> acquiredFiles = new ArrayList<>(pages.length);
        try {
            for (int index = 0; index < pages.length; index++) {
                LocalRange range = ranges.get(index);
                int descriptor =
                        context == null || ThreadLocalRandom.current().nextInt(PAGE_CACHE_ADMISSION_INTERVAL) == 0
                                ? -1
                                : range.file().tryAcquireDirectDescriptor();
                if (context != null && descriptor >= 0) {
                    acquiredFiles.add(range.file());
                    context.addRead(
                            index,
                            descriptor,
                            range.getAlignedStart(),
                            pages[index].address(),
                            pages[index].byteSize());
                } else {
                    range.file().requestRange(range.start(), range.end());
                }
            }
        } finally {
            if (context != null) {
                context.runReads(byteCounts);
            }
            acquiredFiles.forEach(LocalFile::releaseDescriptor);
        }
        return byteCounts;
    }

    private static boolean tryReadBuffered(LocalRange range, MemorySegment target) {
        try {
            range.file().readBytes(range.start(), target);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        IDLE_READERS.addFirst(this);
    }
}
