package io.livemirror.storage.memory;

import io.livemirror.core.file.PagedRange;
import java.util.ArrayList;
import java.util.List;

/** Reads pages from disk in parallel, for one thread: it requests all pages of a round, and then waits for each. */
public final class PageLoader {
    private final List<Page> requestedPages = new ArrayList<>();

    private record Page(PagedRange range, long offset) {}

    /** Starts reading the pages of a part of {@code range} that are not in the pool, and returns whether there are any. */
    public boolean requestRange(PagedRange range, long offset, long byteCount) {
        int previousCount = requestedPages.size();
        for (long start = offset & -PagedRange.PAGE_BYTES; start < offset + byteCount; start += PagedRange.PAGE_BYTES) {
            if (range.requestPage(start)) {
                requestedPages.add(new Page(range, start));
            }
        }
        return requestedPages.size() > previousCount;
    }

    /** Waits until all requested pages are in the pool. */
    public void waitForRanges() {
        requestedPages.forEach(page -> page.range.readLong(page.offset));
        requestedPages.clear();
    }
}
