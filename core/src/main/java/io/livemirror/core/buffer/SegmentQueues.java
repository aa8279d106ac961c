package io.livemirror.core.buffer;

import io.livemirror.core.buffer.BufferPool.Region;
import io.livemirror.core.memory.NativeMemory;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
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
    private final List<PoolSegment> reservedSegments = new ArrayList<>();
    /** The other resident segments. */
    private final List<PoolSegment> residentSegments = new ArrayList<>();

    private final SequencedSet<PoolSegment> transientSegments = new LinkedHashSet<>();
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong transientBytes = new AtomicLong();
    private final AtomicLongArray pageBytes = new AtomicLongArray(Region.values().length);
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
            case RESERVED, INDEX -> pageBytes.get(region.ordinal());
            case TRANSIENT -> transientBytes.get();
            case COLUMNS ->
                Math.max(
                        0,
                        totalBytes.get()
                                - transientBytes.get()
                                - getRegionBytes(Region.RESERVED)
                                - getRegionBytes(Region.INDEX));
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
                    new PoolSegment(getBaseAddress() + segments.size() * segmentBytes, segmentBytes, 0, pageBytes));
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
        return assignRegion(new PoolSegment(address, byteCount, allocation, pageBytes), region);
    }

    /** Claims the oldest transient segment that is not in use, and makes it the newest. Returns null if there is none. */
    synchronized @Nullable PoolSegment claimOldestTransient(boolean skipsPinned) {
        for (PoolSegment segment : transientSegments) {
            if (!(skipsPinned && segment.isStillPinned()) && segment.tryClaim()) {
                return assignRegion(segment, Region.TRANSIENT);
            }
        }
        return null;
    }

    /** Returns {@code sampleCount} random resident segments, and half as many reserved ones. They may repeat. */
    synchronized List<PoolSegment> sampleResidentSegments(int sampleCount) {
        List<PoolSegment> samples = new ArrayList<>(2 * sampleCount);
        addSamples(residentSegments, sampleCount, samples);
        addSamples(reservedSegments, sampleCount / 2, samples);
        return samples;
    }

    private void addSamples(List<PoolSegment> candidates, int sampleCount, List<PoolSegment> samples) {
        for (int index = 0; index < Math.min(sampleCount, candidates.size()); index++) {
            samples.add(candidates.get(candidates.size() <= sampleCount ? index : random.nextInt(candidates.size())));
        }
    }

    private List<PoolSegment> getResidentSegments(Region region) {
        return region == Region.RESERVED ? reservedSegments : residentSegments;
    }

    synchronized List<PoolSegment> listSegments() {
        return Stream.of(reservedSegments, residentSegments, transientSegments)
                .flatMap(Collection::stream)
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
            segment.residentIndex = getResidentSegments(region).size();
            getResidentSegments(region).add(segment);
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
            List<PoolSegment> resident = getResidentSegments(segment.region);
            PoolSegment last = resident.getLast();
            last.residentIndex = segment.residentIndex;
            resident.set(segment.residentIndex, last);
            resident.removeLast();
        }
        segment.region = null;
    }
}
