package io.livemirror.core.buffer;

import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Contiguous memory of the pool, which is filled with buffers from its start. A sweep evicts some of them and moves the
 * others to the start, so buffers of any size leave no gaps.
 */
final class PoolSegment {
    /** Bounds the heap that the entries take to a few percent of the pool. */
    static final int MIN_BYTES_PER_ENTRY = 1024;

    static final int SAMPLE_COUNT = 32;

    final long address;
    final long byteSize;
    /** The address to free, if the segment was allocated for one large read, or else 0. */
    final long dedicatedAddress;
    /** The region that last filled the segment, or null while it has no memory. {@link SegmentQueues} guards it. */
    BufferPool.@Nullable Region region;
    /** Its index among the resident segments of {@link SegmentQueues}. */
    int residentIndex;

    /** The holder of a claim, and the reads into the segment that are in progress. */
    private final AtomicInteger userCount = new AtomicInteger(1);
    /** Counts the pages of all segments, by the ordinal of their region. */
    private final AtomicLongArray pageBytes;

    private final List<Entry> entries = new ArrayList<>();
    /** The entries at equal intervals of bytes, with null for free memory. The array is null after a change. */
    private @Nullable Entry @Nullable [] samples;

    private long usedBytes;
    /** The last buffer that the latest sweep could not evict or move. */
    private volatile @Nullable Entry pinnedEntry;

    private static final class Entry {
        final BufferTable table;
        final int index;
        final int byteCount;
        final BufferPool.Region region;
        int offset;

        Entry(BufferTable table, int index, int offset, int byteCount, BufferPool.Region region) {
            this.table = table;
            this.index = index;
            this.offset = offset;
            this.byteCount = byteCount;
            this.region = region;
        }

        int getScore(ScoreBonuses bonuses) {
            if (table.isClosed()) {
                return AccessScores.UNUSED;
            }
            return table.getScore(index) + bonuses.getTicks(region);
        }

        long getChargedBytes() {
            return Math.max(alignSize(byteCount), MIN_BYTES_PER_ENTRY);
        }
    }

    /** Creates a claimed segment. */
    PoolSegment(long address, long byteSize, long dedicatedAddress, AtomicLongArray pageBytes) {
        this.address = address;
        this.byteSize = byteSize;
        this.dedicatedAddress = dedicatedAddress;
        this.pageBytes = pageBytes;
    }

    static long alignSize(long byteCount) {
        return (byteCount + BufferTable.ALIGNMENT - 1) & -BufferTable.ALIGNMENT;
    }

    /** Only the holder of the claim allocates, samples and sweeps. It ends the claim with {@link #removeUser}. */
    boolean tryClaim() {
        return userCount.compareAndSet(0, 1);
    }

    void removeUser() {
        userCount.decrementAndGet();
    }

    /** Returns whether a buffer that has obstructed the latest sweep is still pinned. */
    boolean isStillPinned() {
        Entry entry = pinnedEntry;
        return entry != null && entry.table.isPinned(entry.index);
    }

    synchronized long getFreeBytes() {
        return byteSize - Math.max(usedBytes, (long) entries.size() * MIN_BYTES_PER_ENTRY);
    }

    synchronized boolean isEmpty() {
        return entries.isEmpty();
    }

    /** The caller calls {@link #removeUser} after it has published the buffers in the memory. */
    synchronized MemorySegment allocateBytes(long byteCount) {
        MemorySegment memory = NativeMemory.getSegment(address + usedBytes, byteCount);
        userCount.incrementAndGet();
        usedBytes += alignSize(byteCount);
        return memory;
    }

    synchronized void addEntry(BufferTable table, int index, MemorySegment buffer, BufferPool.Region bufferRegion) {
        entries.add(new Entry(table, index, (int) (buffer.address() - address), (int) buffer.byteSize(), bufferRegion));
        samples = null;
        if (bufferRegion.hasPages()) {
            pageBytes.addAndGet(bufferRegion.ordinal(), buffer.byteSize());
        }
    }

    /** Fills {@code scores} with the {@link #SAMPLE_COUNT} quantiles of the scores of the segment's bytes, in ascending order. */
    synchronized void sampleScores(ScoreBonuses bonuses, int[] scores) {
        if (samples == null) {
            samples = selectSamples();
        }
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            Entry entry = samples[index];
            scores[index] = entry == null ? AccessScores.UNUSED : entry.getScore(bonuses);
        }
        Arrays.sort(scores);
    }

    private @Nullable Entry[] selectSamples() {
        long totalBytes = 0;
        for (Entry entry : entries) {
            totalBytes += entry.getChargedBytes();
        }
        long intervalBytes = Math.max(totalBytes, byteSize) / SAMPLE_COUNT;
        @Nullable Entry[] selected = new @Nullable Entry[SAMPLE_COUNT];
        int sampleIndex = 0;
        long endOffset = 0;
        for (Entry entry : entries) {
            endOffset += entry.getChargedBytes();
            while (sampleIndex < SAMPLE_COUNT && sampleIndex * intervalBytes + intervalBytes / 2 < endOffset) {
                selected[sampleIndex++] = entry;
            }
        }
        return selected;
    }

    /** Evicts the unpinned buffers with a score of at most {@code maxScore}. Returns whether one was a page of an open index. */
    synchronized boolean sweepBuffers(int maxScore, ScoreBonuses bonuses) {
        // Concurrent reads end in any order.
        entries.sort(Comparator.comparingInt(entry -> entry.offset));
        samples = null;
        usedBytes = 0;
        pinnedEntry = null;
        int keptCount = 0;

        boolean hasEvictedOpenIndex = false;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            boolean isKept = maxScore != Integer.MAX_VALUE && entry.getScore(bonuses) > maxScore;
            if ((isKept && entry.offset == usedBytes) || !tryRemoveBuffer(entry) || (isKept && moveBuffer(entry))) {
                entries.set(keptCount++, entry);
                usedBytes = Math.max(usedBytes, entry.offset + alignSize(entry.byteCount));
            } else if (entry.region.hasPages()) {
                pageBytes.addAndGet(entry.region.ordinal(), -entry.byteCount);
                hasEvictedOpenIndex |= !entry.table.isClosed();
            }
        }
        while (entries.size() > keptCount) {
            entries.removeLast();
        }

        return hasEvictedOpenIndex;
    }

    private boolean tryRemoveBuffer(Entry entry) {
        boolean isRemoved = entry.table.tryRemove(entry.index);
        if (!isRemoved) {
            pinnedEntry = entry;
        }
        return isRemoved;
    }

    private boolean moveBuffer(Entry entry) {
        NativeMemory.copyBytes(address + entry.offset, address + usedBytes, entry.byteCount);
        entry.offset = (int) usedBytes;
        return entry.table.tryPublish(entry.index, address + usedBytes, 0);
    }
}
