package io.livemirror.storage.memory;

import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.ReadBatch;
import java.util.function.LongPredicate;

/** Reads pages from disk in parallel, for one thread: it requests all pages of a round, and then waits for them. */
public final class PageLoader {
    private final ReadBatch batch = new ReadBatch();

    /** Requests the pages of a part of {@code range}, and returns whether one of them must come from the disk. */
    public boolean requestRange(PagedRange range, long offset, long byteCount) {
        boolean mustWait = false;
        for (long start = offset & -PagedRange.PAGE_BYTES; start < offset + byteCount; start += PagedRange.PAGE_BYTES) {
            mustWait |= requestPage(range, start, _ -> false);
        }
        return mustWait;
    }

    /** See {@link PagedRange#requestPage}. */
    public boolean requestPage(PagedRange range, long offset, LongPredicate reader) {
        return range.requestPage(offset, batch, reader);
    }

    /** Completes the requests. A page whose read has failed stays absent, and its next use reads it again. */
    public void waitForRanges() {
        batch.runReads();
    }
}
