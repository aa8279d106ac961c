package io.livemirror.storage.memory;

import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads pages in parallel, for one thread: it requests all pages of a round, and then waits for them. */
public final class PageLoader {
    private final List<Request> requests = new ArrayList<>();
    private final Set<Page> requestedPages = new HashSet<>();

    private record Page(PagedRange range, long start) {}

    /** Consecutive pages. Those without a {@code reader} always enter the pool. */
    private static final class Request {
        final PagedRange range;
        final long start;
        final long end;
        final boolean entersPool;
        final @Nullable LongConsumer reader;
        boolean isComplete;

        Request(PagedRange range, long offset, long byteCount, boolean entersPool, @Nullable LongConsumer reader) {
            this.range = range;
            start = offset & -PagedRange.PAGE_BYTES;
            end = Math.min(
                    range.getByteSize(), (offset + byteCount + PagedRange.PAGE_BYTES - 1) & -PagedRange.PAGE_BYTES);
            this.entersPool = entersPool;
            this.reader = reader;
        }

        void acceptPages(MemorySegment pages) {
            isComplete = true;
            if (reader != null) {
                reader.accept(pages.address() - start);
            }
            if (entersPool) {
                range.publishPages(start, pages);
            }
        }
    }

    /** Requests the pages of a part of {@code range} for the pool, and returns whether it lacks one. */
    public boolean requestRange(PagedRange range, long offset, long byteCount) {
        boolean mustWait = false;
        for (long start = offset & -PagedRange.PAGE_BYTES; start < offset + byteCount; start += PagedRange.PAGE_BYTES) {
            if (!PagedRange.containsRange(range.findPage(start), start, 1)) {
                mustWait = true;
                if (requestedPages.add(new Page(range, start))) {
                    requests.add(new Request(range, start, 1, true, null));
                }
            }
        }
        return mustWait;
    }

    /**
     * Calls {@code reader} once, now or in {@link #waitForRanges}, with the argument of {@link PagedRange#readLong(long, long)}
     * for a short part of {@code range}. Its pages enter a full pool only if they are used more often than others.
     */
    public void readRange(PagedRange range, long offset, long byteCount, LongConsumer reader) {
        Objects.checkFromIndexSize(offset, byteCount, range.getByteSize());
        for (long start = offset & -PagedRange.PAGE_BYTES; start < offset + byteCount; start += PagedRange.PAGE_BYTES) {
            if (!PagedRange.containsRange(range.findPage(start), start, 1)) {
                requests.add(new Request(range, offset, byteCount, range.referenceAbsentPage(start), reader));
                return;
            }
        }
        reader.accept(PagedRange.NO_ORIGIN);
    }

    /** Completes the requests. */
    public void waitForRanges() {
        if (requests.isEmpty()) {
            return;
        }
        ReadBatch batch = new ReadBatch();
        for (Request request : requests) {
            request.range.requestPages(request.start, request.end, batch, request::acceptPages);
        }
        batch.runReads();
        for (Request request : requests) {
            if (!request.isComplete) {
                readBuffered(request);
            }
        }
        discardRequests();
    }

    /** Drops the requests that an exception has left. */
    public void discardRequests() {
        if (!requests.isEmpty()) {
            requests.clear();
            requestedPages.clear();
        }
    }

    /** The pages are in the page cache or are being downloaded, or their direct read has failed. */
    private static void readBuffered(Request request) {
        long address = NativeMemory.allocateBytes(request.end - request.start);
        try {
            MemorySegment pages = NativeMemory.getSegment(address, request.end - request.start);
            request.range.readPages(request.start, pages);
            request.acceptPages(pages);
        } finally {
            NativeMemory.freeBytes(address);
        }
    }
}
