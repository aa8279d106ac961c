package io.livemirror.core.buffer;

import io.livemirror.core.buffer.BufferPool.Region;
import io.livemirror.core.memory.NativeMemory;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pool's memory: the resident segments, and the transient ones from the least recently filled one on. Thread-safe. */
final class SegmentQueues {
    private static final Cleaner CLEANER = Cleaner.create();

    private final long segmentBytes;
    private final long maxBytes;
    /** The segments of the standard size, by address. */
    private final List<PoolSegment> segments = new ArrayList<>();

    private final List<PoolSegment> releasedSegments = new ArrayList<>();
    private final List<PoolSegment> residentSegments = new ArrayList<>();
    private final SequencedSet<PoolSegment> transientSegments = new LinkedHashSet<>();
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong transientBytes = new AtomicLong();
    private final AtomicLong indexBytes = new AtomicLong();
    private final SplittableRandom random = new SplittableRandom(1);
    private long baseAddress;

    SegmentQueues(long segmentBytes, long maxBytes) {
        this.segmentBytes = segmentBytes;
        this.maxBytes = maxBytes;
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
        return switch (region) {
            case INDEX -> indexBytes.get();
            case TRANSIENT -> transientBytes.get();
            case COLUMNS -> Math.max(0, totalBytes.get() - transientBytes.get() - indexBytes.get());
        };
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
            segments.add(
                    new PoolSegment(getBaseAddress() + segments.size() * segmentBytes, segmentBytes, 0, indexBytes));
            releasedSegments.add(segments.getLast());
        }
        return assignRegion(releasedSegments.removeLast(), region);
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
        return assignRegion(new PoolSegment(address, byteCount, allocation, indexBytes), region);
    }

    /** Claims the oldest transient segment that is not in use, and makes it the newest. Returns null if there is none. */
    synchronized @Nullable PoolSegment claimOldestTransient() {
        for (PoolSegment segment : transientSegments) {
            if (segment.tryClaim()) {
                return assignRegion(segment, Region.TRANSIENT);
            }
        }
        return null;
    }

    /** Returns random resident segments, which may repeat, or all if there are at most {@code sampleCount}. */
    synchronized PoolSegment[] sampleResidentSegments(int sampleCount) {
        int segmentCount = residentSegments.size();
        PoolSegment[] samples = new PoolSegment[Math.min(sampleCount, segmentCount)];
        Arrays.setAll(
                samples,
                index -> residentSegments.get(segmentCount <= sampleCount ? index : random.nextInt(segmentCount)));
        return samples;
    }

    synchronized List<PoolSegment> listSegments() {
        return Stream.concat(residentSegments.stream(), transientSegments.stream())
                .toList();
    }

    synchronized PoolSegment assignRegion(PoolSegment segment, Region region) {
        // The total never omits a segment that has memory, even for a moment.
        totalBytes.addAndGet(segment.region == null ? segment.byteSize : 0);
        removeFromQueue(segment);
        if (region == Region.TRANSIENT) {
            transientSegments.addLast(segment);
            transientBytes.addAndGet(segment.byteSize);
        } else {
            segment.residentIndex = residentSegments.size();
            residentSegments.add(segment);
        }
        segment.region = region;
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
        if (segment.region == Region.TRANSIENT) {
            transientSegments.remove(segment);
            transientBytes.addAndGet(-segment.byteSize);
        } else if (segment.region != null) {
            PoolSegment last = residentSegments.getLast();
            last.residentIndex = segment.residentIndex;
            residentSegments.set(segment.residentIndex, last);
            residentSegments.removeLast();
        }
        segment.region = null;
    }
}
