package io.livemirror.core.io;

import io.livemirror.core.libc.AsynchronousReads;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** An aligned buffer, with the means to fill it by concurrent reads. Threads borrow one for each round of reads. */
final class DirectReader implements AutoCloseable {
    /** Its rounds fit the bounds of the {@link IoScheduler}'s queues. */
    private static final Pool QUEUED_READERS = new Pool(64, 16, new ConcurrentLinkedDeque<>());

    /** Replay waits for its rounds, so they fill the device's queue, and have few of the slower buffered reads. */
    private static final Pool REPLAY_READERS =
            new Pool(AsynchronousReads.MAX_READ_COUNT, 64, new ConcurrentLinkedDeque<>());

    private final Pool pool;
    private final MemorySegment buffer;
    private final @Nullable AsynchronousReads context = AsynchronousReads.tryCreate();

    /**
     * Readers for rounds of up to {@code maxReadCount} pages.
     *
     * @param admissionInterval one in this many reads goes through the page cache, so that it acquires the ranges that are read repeatedly
     */
    record Pool(int maxReadCount, int admissionInterval, Deque<DirectReader> idleReaders) {
        long getBufferBytes() {
            return (maxReadCount + 2L) * NativeMemory.IO_PAGE_BYTES;
        }

        DirectReader borrowReader() {
            DirectReader reader = idleReaders.pollFirst();
            return reader != null ? reader : new DirectReader(this);
        }
    }

    private DirectReader(Pool pool) {
        this.pool = pool;
        // The memory is not initialized, so only the part that reads use becomes resident.
        long address = NativeMemory.allocateBytes(pool.getBufferBytes() + NativeMemory.IO_PAGE_BYTES);
        buffer = NativeMemory.getSegment(
                (address + NativeMemory.IO_PAGE_BYTES) & -NativeMemory.IO_PAGE_BYTES, pool.getBufferBytes());
    }

    /** Returns the pool for the calling thread's class. */
    static Pool choosePool() {
        return IoClass.getCurrent() == IoClass.REPLAY ? REPLAY_READERS : QUEUED_READERS;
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
                int descriptor = context == null || ThreadLocalRandom.current().nextInt(pool.admissionInterval) == 0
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
        pool.idleReaders.addFirst(this);
    }
}
