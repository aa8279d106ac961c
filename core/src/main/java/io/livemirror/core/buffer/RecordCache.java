package io.livemirror.core.buffer;

import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set-associative cache of short, immutable records, for those whose whole pages are not worth keeping. Its sets are in pages of
 * the pool, so it takes no memory once it is unused. Thread-safe.
 */
public final class RecordCache {
    public static final int MAX_RECORD_BYTES = 24;

    private static final int ENTRY_BYTES = Long.BYTES + MAX_RECORD_BYTES;
    private static final int SET_BYTES = 4 * ENTRY_BYTES;
    private static final int PAGE_BYTES = NativeMemory.IO_PAGE_BYTES;
    private static final int LOCK_COUNT = 64;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BufferPool pool;
    private final BufferTable pages;
    private final long setCount;
    private final List<Object> locks =
            Stream.generate(Object::new).limit(LOCK_COUNT).toList();

    RecordCache(BufferPool pool, long maxBytes) {
        this.pool = pool;
        int pageCount = Math.toIntExact(Math.max(1, maxBytes / PAGE_BYTES));
        pages = new BufferTable(pageCount);
        setCount = (long) pageCount * (PAGE_BYTES / SET_BYTES);
    }

    /** Copies the record of {@code key} to {@code target} at {@code offset}, or returns false if it is absent. */
    public boolean tryReadRecord(long key, byte[] target, int offset, int byteCount) {
        long position = computeSetPosition(key);
        int pageIndex = (int) (position / PAGE_BYTES);
        long address = pages.tryPin(pageIndex);
        if (address == 0) {
            return false;
        }
        try {
            MemorySegment set = NativeMemory.getSegment(address + position % PAGE_BYTES, SET_BYTES);
            synchronized (locks.get(pageIndex % LOCK_COUNT)) {
                for (long start = 0; start < SET_BYTES; start += ENTRY_BYTES) {
                    if (set.get(Layouts.LONG, start) == key) {
                        MemorySegment.copy(set, Layouts.BYTE, start + Long.BYTES, target, offset, byteCount);
                        return true;
                    }
                }
            }
            return false;
        } finally {
            pages.releasePin(pageIndex);
        }
    }

    /** Adds a record of up to {@link #MAX_RECORD_BYTES} under a nonzero {@code key}, and evicts the oldest one of its set. */
    public void addRecord(long key, byte[] source, int offset, int byteCount) {
        long position = computeSetPosition(key);
        int pageIndex = (int) (position / PAGE_BYTES);
        pool.recordAccess(pages, pageIndex, BufferPool.Access.BLOCK);
        long address = pinOrCreatePage(pageIndex);
        try {
            MemorySegment set = NativeMemory.getSegment(address + position % PAGE_BYTES, SET_BYTES);
            synchronized (locks.get(pageIndex % LOCK_COUNT)) {
                MemorySegment.copy(set, 0, set, ENTRY_BYTES, SET_BYTES - ENTRY_BYTES);
                set.set(Layouts.LONG, 0, key);
                MemorySegment.copy(source, offset, set, Layouts.BYTE, Long.BYTES, byteCount);
            }
        } finally {
            pages.releasePin(pageIndex);
        }
    }

    private long computeSetPosition(long key) {
        return Math.unsignedMultiplyHigh(key * HASH_MULTIPLIER, setCount) * SET_BYTES;
    }

    private long pinOrCreatePage(int pageIndex) {
        long address = pages.tryPin(pageIndex);
        if (address != 0) {
            return address;
        }
        try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.COLUMNS, PAGE_BYTES)) {
            return allocation.publishAndPin(
                    pages, pageIndex, allocation.getMemory().fill((byte) 0));
        }
    }
}
