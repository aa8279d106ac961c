package io.livemirror.core.buffer;

import io.livemirror.core.buffer.BufferPool.Region;
import io.livemirror.core.memory.NativeMemory;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The pool's memory: for each region, its segments from the least recently filled one on. Thread-safe. */
final class SegmentQueues {
    private static final Cleaner CLEANER = Cleaner.create();

    private final long segmentBytes;
    private final long maxBytes;
    /** The segments of the standard size, by address. */
    private final List<PoolSegment> segments = new ArrayList<>();

    private final List<PoolSegment> releasedSegments = new ArrayList<>();
    private final Map<Region, Queue> queues = new EnumMap<>(Region.class);
    private final AtomicLong totalBytes = new AtomicLong();
    private long baseAddress;
    private int sampleIndex;

    private static final class Queue {
        final SequencedSet<PoolSegment> segments = new LinkedHashSet<>();
        final AtomicLong byteCount = new AtomicLong();
    }

    SegmentQueues(long segmentBytes, long maxBytes) {
        this.segmentBytes = segmentBytes;
        this.maxBytes = maxBytes;
        for (Region region : Region.values()) {
            queues.put(region, new Queue());
        }
    }

    private Queue getQueue(Region region) {
        return Objects.requireNonNull(queues.get(region));
    }

    /** A caller that has read a nonzero {@code address} from a slot also sees the base address. */
    boolean isInStandardSegment(long address) {
        long base = baseAddress;
        return base != 0 && address >= base && address < base + maxBytes;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    long getRegionBytes(Region region) {
        return getQueue(region).byteCount.get();
    }

    /** Returns a claimed, empty segment of the standard size, or null if that would exceed {@code capacityBytes}. */
    synchronized @Nullable PoolSegment tryAddSegment(Region region, long capacityBytes) {
        if (getTotalBytes() + segmentBytes > Math.min(capacityBytes, maxBytes)) {
            return null;
        }
        return addSegment(region);
    }

    /** Like {@link #tryAddSegment}, but it ignores the capacity and the dedicated segments. */
    synchronized @Nullable PoolSegment tryAddExcessSegment(Region region) {
        return releasedSegments.isEmpty() && (segments.size() + 1) * segmentBytes > maxBytes
                ? null
                : addSegment(region);
    }

    private PoolSegment addSegment(Region region) {
        if (releasedSegments.isEmpty()) {
            segments.add(new PoolSegment(getBaseAddress() + segments.size() * segmentBytes, segmentBytes, 0));
            releasedSegments.add(segments.getLast());
        }
        return moveToEnd(releasedSegments.removeLast(), region);
    }

    /** The range stays allocated while the pool is reachable, because readers without a pin may read any part of it. */
    private long getBaseAddress() {
        if (baseAddress == 0) {
            long allocation = NativeMemory.allocateBytes(maxBytes + NativeMemory.HUGE_PAGE_BYTES);
            CLEANER.register(this, () -> NativeMemory.freeBytes(allocation));
            baseAddress = (allocation + NativeMemory.HUGE_PAGE_BYTES - 1) & -NativeMemory.HUGE_PAGE_BYTES;
            if (segmentBytes == NativeMemory.HUGE_PAGE_BYTES) {
                NativeMemory.adviseRange(baseAddress, maxBytes, NativeMemory.Advice.HUGE_PAGES);
            }
        }
        return baseAddress;
    }

    /** Returns a claimed segment for one allocation, or null if the pool is already above {@code capacityBytes}. */
    synchronized @Nullable PoolSegment tryAddDedicatedSegment(Region region, long byteCount, long capacityBytes) {
        if (getTotalBytes() > capacityBytes) {
            return null;
        }
        long allocation = NativeMemory.allocateBytes(byteCount + NativeMemory.IO_PAGE_BYTES);
        long address = (allocation + NativeMemory.IO_PAGE_BYTES - 1) & -NativeMemory.IO_PAGE_BYTES;
        return moveToEnd(new PoolSegment(address, byteCount, allocation), region);
    }

    /** Claims the oldest segment of {@code region} that is not in use, and makes it the newest. Returns null if there is none. */
    synchronized @Nullable PoolSegment claimOldest(Region region) {
        for (PoolSegment segment : getQueue(region).segments) {
            if (segment.tryClaim()) {
                return moveToEnd(segment, region);
            }
        }
        return null;
    }

    /** Claims the next standard segment in a cycle through all of them, or returns null if that one is in use or released. */
    synchronized @Nullable PoolSegment claimNextSample() {
        if (segments.isEmpty()) {
            return null;
        }
        sampleIndex = (sampleIndex + 1) % segments.size();
        return segments.get(sampleIndex).tryClaim() ? segments.get(sampleIndex) : null;
    }

    synchronized PoolSegment moveToEnd(PoolSegment segment, Region region) {
        // The total never omits a segment that has memory, even for a moment.
        totalBytes.addAndGet(segment.region == null ? segment.byteSize : 0);
        removeFromQueue(segment);
        segment.region = region;
        getQueue(region).segments.addLast(segment);
        getQueue(region).byteCount.addAndGet(segment.byteSize);
        return segment;
    }

    /** Returns the memory of a claimed, empty segment to the system. It stays claimed. */
    void releaseSegment(PoolSegment segment) {
        NativeMemory.releasePages(segment.address, segment.byteSize);
        if (segment.dedicatedAddress != 0) {
            NativeMemory.freeBytes(segment.dedicatedAddress);
        }
        synchronized (this) {
            removeFromQueue(segment);
            totalBytes.addAndGet(-segment.byteSize);
            if (segment.dedicatedAddress == 0) {
                releasedSegments.add(segment);
            }
        }
    }

    private void removeFromQueue(PoolSegment segment) {
        if (segment.region != null) {
            getQueue(segment.region).segments.remove(segment);
            getQueue(segment.region).byteCount.addAndGet(-segment.byteSize);
            segment.region = null;
        }
    }

    synchronized int countSegments(Region region) {
        return getQueue(region).segments.size();
    }
}
