package io.livemirror.core.buffer;

import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative cache of short, immutable records, for those whose whole pages are not worth keeping. Its sets are in pages of
 * the pool, so it takes no memory once it is unused. Thread-safe.
 */
public final class RecordCache {
    public static final int MAX_RECORD_BYTES = 255;

    /** An entry is a key, a length and the record. A set has the newest entry first, and can end with a part of one. */
    private static final int HEADER_BYTES = Long.BYTES + 1;

    private static final int SET_BYTES = 512;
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

    /** Returns a copy of the record of {@code key}, or null if it is absent. */
    public byte @Nullable [] findRecord(long key) {
        long position = computeSetPosition(key);
        int pageIndex = (int) (position / PAGE_BYTES);
        long address = pages.tryPin(pageIndex);
        if (address == 0) {
            return null;
        }
        try {
            MemorySegment set = NativeMemory.getSegment(address + position % PAGE_BYTES, SET_BYTES);
            synchronized (locks.get(pageIndex % LOCK_COUNT)) {
                for (long start = 0; start + HEADER_BYTES <= SET_BYTES && set.get(Layouts.LONG, start) != 0; ) {
                    int byteCount = Byte.toUnsignedInt(set.get(Layouts.BYTE, start + Long.BYTES));
                    long end = start + HEADER_BYTES + byteCount;
                    if (set.get(Layouts.LONG, start) == key && end <= SET_BYTES) {
                        return set.asSlice(start + HEADER_BYTES, byteCount).toArray(Layouts.BYTE);
                    }
                    start = end;
                }
            }
            return null;
        } finally {
            pages.releasePin(pageIndex);
        }
    }

    /** Adds a record of up to {@link #MAX_RECORD_BYTES} under a nonzero {@code key}, and evicts the oldest ones of its set. */
    public void addRecord(long key, byte[] source, int byteCount) {
        long position = computeSetPosition(key);
        int pageIndex = (int) (position / PAGE_BYTES);
        pool.recordAccess(pages, pageIndex, BufferPool.Access.BLOCK);
        long address = pinOrCreatePage(pageIndex);
        try {
            MemorySegment set = NativeMemory.getSegment(address + position % PAGE_BYTES, SET_BYTES);
            synchronized (locks.get(pageIndex % LOCK_COUNT)) {
                MemorySegment.copy(set, 0, set, HEADER_BYTES + byteCount, SET_BYTES - HEADER_BYTES - byteCount);
                set.set(Layouts.LONG, 0, key);
                set.set(Layouts.BYTE, Long.BYTES, (byte) byteCount);
                MemorySegment.copy(source, 0, set, Layouts.BYTE, HEADER_BYTES, byteCount);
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
