package io.livemirror.core.file;

import static io.livemirror.core.file.RecordPages.PAGE_BYTES;

import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;

/** The pages of a {@link RecordCopy} that the pool keeps, from their second use. A page has hundreds of short records. Thread-safe. */
final class PooledPages extends BufferTable {
    private final BufferPool pool;

    PooledPages(BufferPool pool, long byteSize) {
        super(Math.toIntExact(byteSize / PAGE_BYTES));
        this.pool = pool;
    }

    /** Replaces the content of {@code target} with the pages from {@code start} to {@code end}. Returns false if one is absent. */
    boolean tryCopyPages(long start, long end, RecordPages target) {
        target.reset();
        for (int pageIndex = (int) (start / PAGE_BYTES); pageIndex < end / PAGE_BYTES; pageIndex++) {
            long address = tryPin(pageIndex);
            if (address == 0) {
                return false;
            }
            try {
                pool.recordAccess(this, pageIndex, BufferPool.Access.BLOCK);
                target.appendPages(NativeMemory.getSegment(address, PAGE_BYTES));
            } finally {
                releasePin(pageIndex);
            }
        }
        return true;
    }

    /** Records a use of the verified {@code pages} at {@code start}, and copies those that the pool admits. */
    void offerPages(long start, MemorySegment pages) {
        for (long offset = 0; offset < pages.byteSize(); offset += PAGE_BYTES) {
            int pageIndex = (int) ((start + offset) / PAGE_BYTES);
            int previousScore = pool.recordAccess(this, pageIndex, BufferPool.Access.BLOCK);
            if (getAddress(readSlot(pageIndex)) == 0 && pool.admitsReusedPage(previousScore)) {
                try (BufferAllocation allocation = pool.allocateBlocks(previousScore, PAGE_BYTES)) {
                    allocation.publishBuffer(
                            this, pageIndex, allocation.getMemory().copyFrom(pages.asSlice(offset, PAGE_BYTES)));
                }
            }
        }
    }
}
