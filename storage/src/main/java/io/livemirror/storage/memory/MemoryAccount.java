package io.livemirror.storage.memory;

import io.livemirror.core.memory.NativeMemory;
import java.util.concurrent.atomic.AtomicLong;

/** Allocates and counts the memory of one kind of structure. Thread-safe. */
public final class MemoryAccount {
    /** Allocations of exactly this size are pooled. */
    public static final int PAGE_BYTES = PagePool.PAGE_BYTES;

    private final PagePool pages;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryAccount(PagePool pages) {
        this.pages = pages;
    }

    /** Returns the address of uninitialized memory. It never refuses: replay pauses between batches instead. */
    public long allocateBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
        return byteCount == PAGE_BYTES ? pages.allocatePage() : NativeMemory.allocateBytes(byteCount);
    }

    public void freeBytes(long address, long byteCount) {
        if (byteCount == PAGE_BYTES) {
            pages.freePage(address);
        } else {
            NativeMemory.freeBytes(address);
        }
        usedBytes.addAndGet(-byteCount);
    }

    /** Returns whether {@link #relocatePage} can free memory for the buffer pool. */
    public boolean isFragmented() {
        return pages.hasSurplusPages();
    }

    /** May move an allocation of {@link #PAGE_BYTES} that no other thread reads. Returns its address. */
    public long relocatePage(long address) {
        return pages.relocatePage(address);
    }

    /** Counts heap memory, or stops counting it if {@code byteCount} is negative. */
    public void addHeapBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }
}
