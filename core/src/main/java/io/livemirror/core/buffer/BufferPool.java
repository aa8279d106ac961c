package io.livemirror.core.buffer;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.memory.NativeMemory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that holds the verified parts of a node's files. Reads fill one segment after another. A full pool gets the
 * next segment by sweeping the oldest one, which evicts the buffers that nothing has used since its last sweep. Memory is
 * reused in place, because giving each file stable addresses costs seven times as much; see journal/decisions/buffer-pool.md.
 * Thread-safe.
 */
public final class BufferPool {
    /** The index takes up to this share from the other regions, and they take nothing from it below that. */
    private static final double INDEX_SHARE = 0.75;

    /** Beyond this share, the index takes only the pages that lookups need. */
    private static final double PRELOAD_SHARE = 0.5;

    private static final double TRANSIENT_SHARE = 0.125;
    private static final long MAX_TRANSIENT_BYTES = 64 << 20;
    private static final int MIN_SEGMENT_BYTES = 16 << 10;
    /** Enough for every appender, and for the reads in progress. */
    private static final int MIN_SEGMENT_COUNT = 16;

    /** The threads of a parallel scan would otherwise all wait for the one that compacts a large segment. */
    private static final int COLUMN_APPENDER_COUNT = 4;

    private static final int MIN_STRIPED_SEGMENT_BYTES = 512 << 10;
    private static final int TARGET_SEGMENT_COUNT = 256;
    private static final int SAMPLE_COUNT = 8;
    /** After this many sweeps that free too little, a sweep also evicts referenced buffers. */
    private static final int SECOND_CHANCE_SWEEP_COUNT = 6;

    /** After a sweep that frees too little, the largest buffers go first, down to this size: they save the fewest reads per byte. */
    public static final int SMALL_BUFFER_BYTES = 40 << 10;

    private static final int MAX_SWEEP_COUNT = 32;
    /** After this many attempts, the index exceeds the capacity, which the caller's own pinned block may be filling. */
    private static final int MAX_INDEX_ATTEMPT_COUNT = 20;

    private static final long ALLOCATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long segmentBytes;
    private final LongSupplier capacitySupplier;
    private final SegmentQueues queues;
    private final Map<Region, RegionState> states = new EnumMap<>(Region.class);
    private final LongAdder loadedBytes = new LongAdder();

    public enum Region {
        /** The pages of index runs and row id maps. */
        INDEX,
        COLUMNS,
        /** Blocks that are probably read once: by a rewrite, or by a scan that does not fit the pool. */
        TRANSIENT
    }

    private static final class RegionState {
        /** Replay never waits for the lock of a thread with a lower priority that is sweeping. */
        final Appender replayAppender = new Appender();

        final List<Appender> otherAppenders;
        volatile boolean isEvicting;

        RegionState(int otherAppenderCount) {
            otherAppenders =
                    Stream.generate(Appender::new).limit(otherAppenderCount).toList();
        }

        Appender chooseAppender() {
            return IoClass.getCurrent() == IoClass.REPLAY
                    ? replayAppender
                    : otherAppenders.get(Math.floorMod(Thread.currentThread().threadId(), otherAppenders.size()));
        }

        List<Appender> listAppenders() {
            return Stream.concat(Stream.of(replayAppender), otherAppenders.stream())
                    .toList();
        }
    }

    private static final class Appender {
        @Nullable
        PoolSegment segment;
    }

    /** The capacity may change, up to {@code maxBytes}. After it falls, the owner calls {@link #releaseExcess}. */
    public BufferPool(long maxBytes, LongSupplier capacitySupplier) {
        this.capacitySupplier = capacitySupplier;
        segmentBytes = Math.clamp(
                Long.highestOneBit(maxBytes / TARGET_SEGMENT_COUNT), MIN_SEGMENT_BYTES, NativeMemory.HUGE_PAGE_BYTES);
        queues = new SegmentQueues(segmentBytes, Math.max(maxBytes, MIN_SEGMENT_COUNT * segmentBytes));
        for (Region region : Region.values()) {
            boolean isStriped = region != Region.INDEX && segmentBytes >= MIN_STRIPED_SEGMENT_BYTES;
            states.put(region, new RegionState(isStriped ? COLUMN_APPENDER_COUNT : 1));
        }
    }

    public long getCapacityBytes() {
        return Math.max(capacitySupplier.getAsLong(), MIN_SEGMENT_COUNT * segmentBytes);
    }

    public long getUsedBytes() {
        return queues.getTotalBytes();
    }

    public long getUsedBytes(Region region) {
        return queues.getRegionBytes(region);
    }

    /** Returns whether the buffer at {@code address} may be read without a pin, because its memory is never freed. */
    public boolean isPermanent(long address) {
        return queues.isInStandardSegment(address);
    }

    /** Returns the bytes that have been read into the pool so far. */
    public long getLoadedBytes() {
        return loadedBytes.sum();
    }

    /** Returns the size above which an allocation needs new memory from the system, which is slow. */
    public long getMaxPooledBytes() {
        return segmentBytes / 2;
    }

    /** Returns whether a region has lost buffers of open files since it last found unused memory. */
    public boolean isEvicting(Region region) {
        return getState(region).isEvicting;
    }

    public boolean mayPreloadIndex() {
        return !isEvicting(Region.INDEX) && getUsedBytes(Region.INDEX) < PRELOAD_SHARE * getCapacityBytes();
    }

    private RegionState getState(Region region) {
        return Objects.requireNonNull(states.get(region));
    }

    /** While all buffers are pinned, queries take the pool above its capacity by at most one allocation. */
    public BufferAllocation allocateBytes(Region region, long byteCount) {
        loadedBytes.add(byteCount);
        BufferAllocation allocation = byteCount <= getMaxPooledBytes() ? tryAppend(region, byteCount, false) : null;
        for (int attemptCount = 1; allocation == null && region == Region.INDEX; attemptCount++) {
            // Pages are read without a pin, so their memory must never be freed.
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(100));
            allocation = tryAppend(region, byteCount, attemptCount >= MAX_INDEX_ATTEMPT_COUNT);
        }
        return allocation != null ? allocation : allocateDedicated(region, byteCount);
    }

    private @Nullable BufferAllocation tryAppend(Region region, long byteCount, boolean mayExceedCapacity) {
        Appender appender = getState(region).chooseAppender();
        synchronized (appender) {
            if (appender.segment != null && appender.segment.getFreeBytes() < PoolSegment.alignSize(byteCount)) {
                appender.segment.removeUser();
                appender.segment = null;
            }
            if (appender.segment == null) {
                appender.segment = claimSegment(region, PoolSegment.alignSize(byteCount));
            }
            if (appender.segment == null && mayExceedCapacity) {
                appender.segment = queues.tryAddExcessSegment(region);
            }
            return appender.segment == null ? null : appender.segment.allocateBytes(byteCount);
        }
    }

    private @Nullable PoolSegment claimSegment(Region region, long byteCount) {
        boolean mayGrow = !needsEviction(region, segmentBytes);
        PoolSegment segment = claimSparseSegment(region, Math.max(byteCount, segmentBytes / (mayGrow ? 2 : 4)));
        if (segment == null && mayGrow) {
            segment = queues.tryAddSegment(region, getCapacityBytes());
        }
        if (segment != null) {
            getState(region).isEvicting = false;
            return segment;
        }
        for (int sweepCount = 0; sweepCount < MAX_SWEEP_COUNT; sweepCount++) {
            segment = sweepOldest(
                    region,
                    sweepCount < SECOND_CHANCE_SWEEP_COUNT ? Long.MAX_VALUE : segmentBytes / 2,
                    sweepCount == 0
                            ? Long.MAX_VALUE
                            : Math.max(SMALL_BUFFER_BYTES, (6L * SMALL_BUFFER_BYTES) >> sweepCount),
                    sweepCount >= MAX_SWEEP_COUNT / 2);
            if (segment == null) {
                return null;
            }
            if (segment.dedicatedAddress == 0
                    && (segment.isEmpty()
                            || (segment.region == region
                                    && segment.getFreeBytes() >= Math.max(byteCount, segmentBytes / 4)))) {
                return queues.moveToEnd(segment, region);
            }
            releaseIfEmpty(segment);
            segment = needsEviction(region, segmentBytes) ? null : queues.tryAddSegment(region, getCapacityBytes());
            if (segment != null) {
                return segment;
            }
        }
        return null;
    }

    /** Looks for a segment in which the buffers of closed files have left {@code minFreeBytes}, and compacts it. */
    private @Nullable PoolSegment claimSparseSegment(Region region, long minFreeBytes) {
        int maxSampleCount = region != Region.COLUMNS && isEvicting(region) ? 1 : SAMPLE_COUNT;
        for (int sampleCount = 0; sampleCount < maxSampleCount; sampleCount++) {
            PoolSegment segment = queues.claimNextSample();
            if (segment != null) {
                boolean isInRegion = segment.region == region;
                if ((isInRegion || !exceedsShare(region, segmentBytes) || region == Region.INDEX)
                        && segment.countLiveBytes() <= (isInRegion ? segmentBytes - minFreeBytes : 0)) {
                    segment.sweepBuffers(Long.MAX_VALUE, Long.MAX_VALUE, true);
                    if (isInRegion ? segment.getFreeBytes() >= minFreeBytes : segment.isEmpty()) {
                        return queues.moveToEnd(segment, region);
                    }
                }
                segment.removeUser();
            }
        }
        return null;
    }

    /**
     * Claims and sweeps the oldest segment that {@code region} may take memory from. Only its own keeps referenced
     * buffers. With {@code prefersOwn}, it is taken first, because those of the other regions have proved to be pinned.
     */
    private @Nullable PoolSegment sweepOldest(
            Region region, long maxKeptBytes, long maxBufferBytes, boolean prefersOwn) {
        Region first = prefersOwn || exceedsShare(region, segmentBytes)
                ? region
                : exceedsShare(Region.INDEX, -segmentBytes)
                        ? Region.INDEX
                        : exceedsShare(Region.TRANSIENT, 0) ? Region.TRANSIENT : Region.COLUMNS;
        for (Region victim : List.of(first, Region.COLUMNS, Region.TRANSIENT, region)) {
            PoolSegment segment = queues.claimOldest(victim);
            if (segment != null) {
                getState(victim).isEvicting = segment.hasLiveBuffer();
                long keptBytes = victim == region && victim != Region.TRANSIENT ? maxKeptBytes : 0;
                if (victim == Region.INDEX
                        && keptBytes == Long.MAX_VALUE
                        && segment.countReferencedBytes() > segment.byteSize / 2) {
                    // A sweep would copy more than it frees.
                    segment.clearReferences();
                } else {
                    segment.sweepBuffers(keptBytes, maxBufferBytes, false);
                }
                return segment;
            }
        }
        return null;
    }

    private boolean exceedsShare(Region region, long addedBytes) {
        long byteCount = queues.getRegionBytes(region) + addedBytes;
        return switch (region) {
            case INDEX -> byteCount > INDEX_SHARE * getCapacityBytes();
            case TRANSIENT -> byteCount > MAX_TRANSIENT_BYTES || byteCount > TRANSIENT_SHARE * getCapacityBytes();
            case COLUMNS -> false;
        };
    }

    private boolean needsEviction(Region region, long addedBytes) {
        return getUsedBytes() + addedBytes > getCapacityBytes()
                || (region == Region.TRANSIENT && exceedsShare(region, Math.min(addedBytes, segmentBytes)));
    }

    /** A query waits while the pool is above its capacity. Replay and maintenance have few threads, and never wait. */
    private BufferAllocation allocateDedicated(Region region, long byteCount) {
        boolean isQuery = IoClass.getCurrent() == IoClass.FRESH_QUERY || IoClass.getCurrent() == IoClass.SCAN;
        long startNanos = System.nanoTime();
        while (true) {
            long maxSweepCount = MAX_SWEEP_COUNT + byteCount / getMaxPooledBytes();
            int sweepCount = 0;
            for (; sweepCount < maxSweepCount && needsEviction(region, byteCount); sweepCount++) {
                releaseIfEmpty(sweepOldest(
                        region, sweepCount < SECOND_CHANCE_SWEEP_COUNT ? Long.MAX_VALUE : 0, Long.MAX_VALUE, false));
            }
            boolean hasMadeRoom = sweepCount < maxSweepCount;
            long maxUsedBytes =
                    hasMadeRoom ? getCapacityBytes() - byteCount : isQuery ? getCapacityBytes() : Long.MAX_VALUE;
            PoolSegment segment = queues.tryAddDedicatedSegment(region, byteCount, maxUsedBytes);
            if (segment != null) {
                BufferAllocation allocation = segment.allocateBytes(byteCount);
                segment.removeUser();
                return allocation;
            }
            if (hasMadeRoom) {
                // Another thread has taken the room.
                continue;
            }
            if (System.nanoTime() - startNanos > ALLOCATION_TIMEOUT_NANOS) {
                throw new LivemirrorException(
                        SqlState.OUT_OF_MEMORY,
                        "a block of %d bytes does not fit the buffer pool, whose %d bytes running queries are using; raise memory"
                                .formatted(byteCount, getCapacityBytes()));
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private boolean releaseIfEmpty(@Nullable PoolSegment claimed) {
        if (claimed != null && claimed.isEmpty()) {
            queues.releaseSegment(claimed);
            return true;
        }
        if (claimed != null) {
            claimed.removeUser();
        }
        return false;
    }

    /** Tries to return one segment to the system, if the pool is above its capacity. Returns whether it has. */
    public boolean releaseExcess() {
        return getUsedBytes() > getCapacityBytes() && releaseIfEmpty(sweepOldest(Region.COLUMNS, 0, 0, false));
    }

    /** Evicts every buffer that is not in use. */
    public void evictAllBuffers() {
        states.forEach((region, state) -> {
            for (Appender appender : state.listAppenders()) {
                synchronized (appender) {
                    if (appender.segment != null) {
                        appender.segment.removeUser();
                    }
                    appender.segment = null;
                }
            }
            for (int remainingCount = queues.countSegments(region); remainingCount > 0; remainingCount--) {
                PoolSegment segment = queues.claimOldest(region);
                if (segment != null) {
                    segment.sweepBuffers(0, 0, false);
                }
                releaseIfEmpty(segment);
            }
        });
    }
}
