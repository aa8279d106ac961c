package io.livemirror.core.buffer;

import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Contiguous memory of the pool, which is filled with buffers from its start. A sweep evicts some of them and moves the
 * others to the start, so buffers of any size leave no gaps.
 */
final class PoolSegment {
    /** Bounds the heap that the entries take to a few percent of the pool. */
    static final int MIN_BYTES_PER_ENTRY = 1024;

    final long address;
    final long byteSize;
    /** The address to free, if the segment was allocated for one large read, or else 0. */
    final long dedicatedAddress;
    /** The pool's lock guards it. It is null while the segment has no memory. */
    BufferPool.@Nullable Region region;

    /** The holder of a claim, and the reads into the segment that are in progress. */
    private final AtomicInteger userCount = new AtomicInteger(1);

    private List<Entry> entries = new ArrayList<>();
    private long usedBytes;

    private record Entry(BufferTable table, int index, int offset, int byteCount) {}

    /** Creates a claimed segment. */
    PoolSegment(long address, long byteSize, long dedicatedAddress) {
        this.address = address;
        this.byteSize = byteSize;
        this.dedicatedAddress = dedicatedAddress;
    }

    static long alignSize(long byteCount) {
        return (byteCount + BufferTable.ALIGNMENT - 1) & -BufferTable.ALIGNMENT;
    }

    /** Only the holder of the claim allocates and sweeps. It ends the claim with {@link #removeUser}. */
    boolean tryClaim() {
        return userCount.compareAndSet(0, 1);
    }

    void removeUser() {
        userCount.decrementAndGet();
    }

    synchronized long getFreeBytes() {
        return byteSize - Math.max(usedBytes, (long) entries.size() * MIN_BYTES_PER_ENTRY);
    }

    synchronized boolean isEmpty() {
        return entries.isEmpty();
    }

    synchronized BufferAllocation allocateBytes(long byteCount) {
        userCount.incrementAndGet();
        BufferAllocation allocation =
                new BufferAllocation(this, NativeMemory.getSegment(address + usedBytes, byteCount));
        usedBytes += alignSize(byteCount);
        return allocation;
    }

    synchronized void addEntry(BufferTable table, int index, MemorySegment buffer) {
        entries.add(new Entry(table, index, (int) (buffer.address() - address), (int) buffer.byteSize()));
    }

    /** Returns the bytes that the buffers of open files take. */
    synchronized long countLiveBytes() {
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.table.isClosed() ? 0 : Math.max(entry.byteCount, MIN_BYTES_PER_ENTRY);
        }
        return byteCount;
    }

    synchronized boolean hasLiveBuffer() {
        return entries.stream().anyMatch(entry -> !entry.table.isClosed());
    }

    synchronized long countReferencedBytes() {
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += !entry.table.isClosed() && entry.table.isReferenced(entry.index) ? entry.byteCount : 0;
        }
        return byteCount;
    }

    synchronized void clearReferences() {
        for (Entry entry : entries) {
            entry.table.clearReference(entry.index);
        }
    }

    /** Keeps the pinned buffers, and up to {@code maxKeptBytes} of the referenced ones, or of all live ones, that have at most {@code maxBufferBytes}. */
    synchronized void sweepBuffers(long maxKeptBytes, long maxBufferBytes, boolean keepsUnreferenced) {
        // Concurrent reads end in any order.
        entries.sort(Comparator.comparingInt(Entry::offset));
        List<Entry> keptEntries = new ArrayList<>();
        usedBytes = 0;
        for (Entry entry : entries) {
            BufferTable table = entry.table;
            boolean isKept = !table.isClosed()
                    && entry.byteCount <= maxBufferBytes
                    && (keepsUnreferenced || table.isReferenced(entry.index))
                    && Math.max(usedBytes, (long) keptEntries.size() * MIN_BYTES_PER_ENTRY)
                                    + alignSize(entry.byteCount + 1L)
                            <= maxKeptBytes;
            if (!table.tryRemove(entry.index)) {
                keptEntries.add(entry);
                usedBytes = Math.max(usedBytes, entry.offset + alignSize(entry.byteCount));
            } else if (isKept && moveBuffer(entry)) {
                keptEntries.add(new Entry(table, entry.index, (int) usedBytes, entry.byteCount));
                usedBytes += alignSize(entry.byteCount);
            }
        }
        entries = keptEntries;
    }

    private boolean moveBuffer(Entry entry) {
        if (entry.offset != usedBytes) {
            NativeMemory.getSegment(address + usedBytes, entry.byteCount)
                    .copyFrom(NativeMemory.getSegment(address + entry.offset, entry.byteCount));
        }
        return entry.table.tryPublish(entry.index, address + usedBytes, 0);
    }
}
