package io.livemirror.core.buffer;

import static io.livemirror.core.buffer.AccessScores.HALF_LIFE_TICKS;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.memory.NativeMemory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that holds the verified parts of a node's files. Reads fill one segment after another. Memory is reused in
 * place, because giving each file stable addresses costs seven times as much; see journal/decisions/buffer-pool.md. Thread-safe.
 *
 * <p>Every buffer has a {@linkplain AccessScores score}, also while it is absent. A full pool gets the next segment by sweeping
 * the one with the lowest scores in a sample. A query's block becomes resident only if its score is clearly above those, and
 * otherwise passes through the transient segments. So a loop that exceeds the pool keeps one part resident and reads only the
 * rest; see journal/decisions/buffer-replacement.md.
 *
 * <p>The pages that every key lookup needs are in segments of their own, which no other buffer displaces while they are in use. So
 * queries that lack memory slow down, and replay does not; see journal/decisions/reserved-pages.md.
 */
public final class BufferPool {
    /** A read of a larger block costs more than reading single values of it. */
    public static final int SMALL_BUFFER_BYTES = 40 << 10;

    /** Is added to the scores of index pages while they and the reserved ones take less than {@link #PROTECTED_INDEX_SHARE}. */
    private static final int PROTECTED_INDEX_TICKS = 1 << 24;

    /** Is added to the scores of reserved pages up to {@link #RESERVED_SHARE}, which keeps them for five minutes after their last use. */
    private static final int RESERVED_TICKS = 38 * HALF_LIFE_TICKS;

    private static final double RESERVED_SHARE = 0.85;
    /** Beyond this share, the reserved pages leave too little for the blocks that dashboards and replay use. */
    private static final double SCARCE_SHARE = 0.5;

    private static final double PROTECTED_INDEX_SHARE = 1.0 / 3;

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
    private static final int SAMPLED_SEGMENT_COUNT = 16;

    /** A block displaces those with a 1.4th of its accesses. With a smaller margin, the blocks of one loop displace each other. */
    private static final int ADMISSION_MARGIN_TICKS = HALF_LIFE_TICKS / 2;
    /** A block without a recorded access displaces those that have been unused for five minutes. */
    private static final int UNKNOWN_AGE_TICKS = 30 * HALF_LIFE_TICKS;
    /** A sweep that copies more than it frees is chosen only for buffers with a quarter of the accesses. */
    private static final int COMPACTION_PENALTY_TICKS = 2 * HALF_LIFE_TICKS;
    /** Exceeds every score. Otherwise all sweeps could choose one segment whose pinned buffers have low scores, and free nothing. */
    private static final long PINNED_PENALTY_TICKS = 1L << Integer.SIZE;
    /** The admission score is sampled again in each tick, and after it has refused the bytes of this many segments. */
    private static final int MAX_REFUSED_SEGMENT_COUNT = 4;

    /** After this many sweeps that free too little, a sweep evicts all unpinned buffers. */
    private static final int SELECTIVE_SWEEP_COUNT = 4;

    private static final int MAX_SWEEP_COUNT = 32;
    /** After this many attempts, the index exceeds the capacity, which the caller's own pinned block may be filling. */
    private static final int MAX_INDEX_ATTEMPT_COUNT = 20;

    private static final int RECORD_CACHE_DIVISOR = 16;
    private static final long MAX_RECORD_CACHE_BYTES = 256 << 20;
    private static final int MAX_SCORE = Integer.MAX_VALUE;
    private static final long ALLOCATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long segmentBytes;
    private final LongSupplier capacitySupplier;
    private final LongSupplier nanoClock;
    private final long originNanos;
    private final SegmentQueues queues;
    private final RecordCache recordCache;
    private final Map<Region, RegionState> states = new EnumMap<>(Region.class);
    private final LongAdder loadedBytes = new LongAdder();
    private final AtomicLong refusedBytes = new AtomicLong();
    private final AtomicLong fileBytes = new AtomicLong();
    private volatile int currentTick;
    /** The score that a block must exceed to become resident in a full pool, as of {@link #admissionTick}. */
    private volatile int admissionScore;

    private volatile int admissionTick;

    public enum Region {
        /** The filters and directories of index runs, row id maps, and the indexes of records. */
        RESERVED,
        /** The entries of index runs. */
        INDEX,
        COLUMNS,
        /** The blocks of rewrites, and those that have not been admitted. They are evicted in the order of their reads. */
        TRANSIENT;

        /** Pages are read without a pin, and are counted singly. */
        boolean hasPages() {
            return this == RESERVED || this == INDEX;
        }
    }

    /** The kinds of access to a buffer, with the base-2 logarithm of their weights. */
    public enum Access {
        /** Keeps a block that has been read ahead until its first use. */
        LOAD(-3),
        BLOCK(0),
        /** A miss delays replay, and takes a request for only one page. */
        INDEX_PAGE(2),
        /** Stands for replay's later reads through the block's address, which are not recorded. */
        BLOCK_ADDRESS(5);

        private final int weightTicks;

        Access(int weightShift) {
            weightTicks = weightShift * HALF_LIFE_TICKS;
        }
    }

    private static final class RegionState {
        /** Replay never waits for the lock of a thread with a lower priority that is sweeping. */
        final Appender replayAppender = new Appender();

        final List<Appender> otherAppenders;
        volatile int evictionTick;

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

    /** A claimed segment, in which evicting the buffers up to {@code score} frees enough. */
    private record Victim(PoolSegment segment, int score) {}

    /** The capacity may change, up to {@code maxBytes}. After it falls, the owner calls {@link #releaseExcess}. */
    public BufferPool(long maxBytes, LongSupplier capacitySupplier) {
        this(maxBytes, capacitySupplier, System::nanoTime);
    }

    public BufferPool(long maxBytes, LongSupplier capacitySupplier, LongSupplier nanoClock) {
        this.capacitySupplier = capacitySupplier;
        this.nanoClock = nanoClock;
        originNanos = nanoClock.getAsLong() - 2 * UNKNOWN_AGE_TICKS * AccessScores.TICK_NANOS;
        segmentBytes = Math.clamp(
                Long.highestOneBit(maxBytes / TARGET_SEGMENT_COUNT), MIN_SEGMENT_BYTES, NativeMemory.HUGE_PAGE_BYTES);
        queues = new SegmentQueues(segmentBytes, Math.max(maxBytes, MIN_SEGMENT_COUNT * segmentBytes));
        for (Region region : Region.values()) {
            boolean isStriped = !region.hasPages() && segmentBytes >= MIN_STRIPED_SEGMENT_BYTES;
            states.put(region, new RegionState(isStriped ? COLUMN_APPENDER_COUNT : 1));
        }
        recordCache = new RecordCache(this, Math.min(maxBytes / RECORD_CACHE_DIVISOR, MAX_RECORD_CACHE_BYTES));
        updateTime();
    }

    public RecordCache getRecordCache() {
        return recordCache;
    }

    /** Reads the clock, which is too slow to read for each access. */
    public void updateTime() {
        int tick = (int) ((nanoClock.getAsLong() - originNanos) / AccessScores.TICK_NANOS);
        if (tick > currentTick) {
            currentTick = tick;
        }
    }

    /** Adds an access to the score of a buffer, which may be absent. Returns its previous score. */
    public int recordAccess(BufferTable table, int index, Access access) {
        return table.addScore(index, currentTick + access.weightTicks);
    }

    public long getCapacityBytes() {
        return Math.max(capacitySupplier.getAsLong(), MIN_SEGMENT_COUNT * segmentBytes);
    }

    /** Counts the size of a data file that has been opened, or its negation once that is closed. */
    public void addFileBytes(long byteCount) {
        fileBytes.addAndGet(byteCount);
    }

    /** Returns whether the open data files cannot all be in the pool. */
    public boolean isSmallerThanFiles() {
        return fileBytes.get() > getCapacityBytes();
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

    /** Returns whether a region has lacked memory for the buffers of open files in the last 10 s. */
    public boolean isEvicting(Region region) {
        return currentTick - getState(region).evictionTick < HALF_LIFE_TICKS;
    }

    public boolean mayPreloadIndex() {
        return !isEvicting(Region.INDEX) && getPageBytes() < PRELOAD_SHARE * getCapacityBytes();
    }

    private long getPageBytes() {
        return getUsedBytes(Region.RESERVED) + getUsedBytes(Region.INDEX);
    }

    /** Returns whether the pool is full, and mostly of reserved pages. Its owner should then free other memory. */
    public boolean isScarce() {
        return getUsedBytes(Region.RESERVED) > SCARCE_SHARE * getCapacityBytes() && isEvicting(Region.COLUMNS);
    }

    private RegionState getState(Region region) {
        return Objects.requireNonNull(states.get(region));
    }

    /** Allocates blocks in {@link Region#COLUMNS} if {@code previousScore}, from {@link #recordAccess}, admits them, and otherwise as transient. */
    public BufferAllocation allocateBlocks(int previousScore, long byteCount) {
        updateTime();
        int score = previousScore == AccessScores.UNKNOWN ? currentTick - UNKNOWN_AGE_TICKS : previousScore;
        if (!isFull(Math.max(byteCount, segmentBytes)) || isAdmitted(score, byteCount)) {
            if (byteCount > getMaxPooledBytes()) {
                return allocateBytes(Region.COLUMNS, byteCount);
            }
            BufferAllocation allocation = tryAppend(Region.COLUMNS, byteCount, score, false);
            if (allocation != null) {
                return allocation;
            }
        }
        markEvicting(Region.COLUMNS);
        return allocateBytes(Region.TRANSIENT, byteCount);
    }

    /** Returns whether an index page whose {@code previousScore} is from {@link #recordAccess} should become resident. */
    public boolean admitsPage(int previousScore) {
        updateTime();
        return !isFull(segmentBytes)
                || (previousScore != AccessScores.UNKNOWN && isAdmitted(previousScore, NativeMemory.IO_PAGE_BYTES));
    }

    /** Like {@link #admitsPage}, for a page of which most are used only once. */
    public boolean admitsReusedPage(int previousScore) {
        return previousScore != AccessScores.UNKNOWN && admitsPage(previousScore);
    }

    private boolean isAdmitted(int score, long byteCount) {
        if (score <= admissionScore
                && (admissionTick != currentTick
                        || refusedBytes.addAndGet(byteCount) > MAX_REFUSED_SEGMENT_COUNT * segmentBytes)) {
            admissionTick = currentTick;
            refusedBytes.set(0);
            Victim victim = claimVictim(Region.COLUMNS, byteCount);
            if (victim != null) {
                admissionScore = victim.score + ADMISSION_MARGIN_TICKS;
                victim.segment.removeUser();
            }
        }
        return score > admissionScore;
    }

    /** While all buffers are pinned, queries take the pool above its capacity by at most one allocation. */
    public BufferAllocation allocateBytes(Region region, long byteCount) {
        updateTime();
        BufferAllocation allocation =
                byteCount <= getMaxPooledBytes() ? tryAppend(region, byteCount, MAX_SCORE, false) : null;
        for (int attemptCount = 1; allocation == null && region.hasPages(); attemptCount++) {
            // Pages are read without a pin, so their memory must never be freed.
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(100));
            allocation = tryAppend(region, byteCount, MAX_SCORE, attemptCount >= MAX_INDEX_ATTEMPT_COUNT);
        }
        return allocation != null ? allocation : allocateDedicated(region, byteCount);
    }

    private @Nullable BufferAllocation tryAppend(Region region, long byteCount, int score, boolean mayExceedCapacity) {
        long alignedBytes = PoolSegment.alignSize(Math.max(1, byteCount));
        Appender appender = getState(region).chooseAppender();
        synchronized (appender) {
            if (appender.segment != null && appender.segment.getFreeBytes() < alignedBytes) {
                appender.segment.removeUser();
                appender.segment = null;
            }
            if (appender.segment == null) {
                appender.segment = region == Region.TRANSIENT
                        ? claimTransientSegment(alignedBytes)
                        : claimResidentSegment(region, alignedBytes, score);
            }
            if (appender.segment == null && mayExceedCapacity) {
                appender.segment = queues.tryAddExcessSegment(region);
            }
            return appender.segment == null ? null : createAllocation(appender.segment, region, byteCount);
        }
    }

    private BufferAllocation createAllocation(PoolSegment segment, Region region, long byteCount) {
        loadedBytes.add(byteCount);
        Access access = region.hasPages() ? Access.INDEX_PAGE : Access.LOAD;
        return new BufferAllocation(
                segment, segment.allocateBytes(byteCount), region, currentTick + access.weightTicks);
    }

    /** Returns null if the buffers that would be evicted are pinned, or their scores are too high for {@code score}. */
    private @Nullable PoolSegment claimResidentSegment(Region region, long byteCount, int score) {
        for (int sweepCount = 0; sweepCount < MAX_SWEEP_COUNT; sweepCount++) {
            // Reusing a segment that is half unused, instead of growing, leaves memory to the page cache.
            Victim victim = claimVictim(region, byteCount);
            PoolSegment segment = victim != null && victim.score == AccessScores.UNUSED && sweepCount == 0
                    ? null
                    : queues.tryAddSegment(region, getCapacityBytes());
            if (victim != null && segment == null && sweepCount < SELECTIVE_SWEEP_COUNT) {
                if (region != Region.RESERVED) {
                    admissionScore = victim.score + ADMISSION_MARGIN_TICKS;
                }
                if (score <= victim.score + ADMISSION_MARGIN_TICKS) {
                    victim.segment.removeUser();
                    return null;
                }
                segment = sweepVictim(
                        victim,
                        mustEmpty(victim.segment, region) ? MAX_SCORE : victim.score + ADMISSION_MARGIN_TICKS / 2);
            } else if (victim != null) {
                victim.segment.removeUser();
            }
            if (segment == null && score == MAX_SCORE) {
                segment = evictSegment(sweepCount >= MAX_SWEEP_COUNT / 2);
            }
            if (segment == null) {
                return null;
            }
            if (hasRoom(segment, byteCount)) {
                return queues.assignRegion(segment, region);
            }
            releaseIfEmpty(segment);
        }
        return null;
    }

    private @Nullable PoolSegment claimTransientSegment(long byteCount) {
        for (int sweepCount = 0; sweepCount < MAX_SWEEP_COUNT; sweepCount++) {
            boolean isAtShare = exceedsTransientShare(segmentBytes);
            PoolSegment segment = isAtShare ? null : queues.tryAddSegment(Region.TRANSIENT, getCapacityBytes());
            if (segment == null) {
                segment = evictSegment(isAtShare || sweepCount >= MAX_SWEEP_COUNT / 2);
            }
            if (segment == null) {
                return null;
            }
            if (hasRoom(segment, byteCount)) {
                return queues.assignRegion(segment, Region.TRANSIENT);
            }
            releaseIfEmpty(segment);
        }
        return null;
    }

    private static boolean hasRoom(PoolSegment segment, long byteCount) {
        return segment.dedicatedAddress == 0 && segment.getFreeBytes() >= byteCount;
    }

    /** Claims the sampled resident segment in which {@code byteCount} bytes, and at least an eighth, have the lowest scores. */
    private @Nullable Victim claimVictim(Region region, long byteCount) {
        int sampleCount = PoolSegment.SAMPLE_COUNT;
        int quantileIndex = Math.clamp(
                Math.ceilDiv(byteCount * sampleCount, segmentBytes), sampleCount / 8 - 1, sampleCount * 7 / 8);
        ScoreBonuses bonuses = computeBonuses();
        int[] scores = new int[sampleCount];
        PoolSegment best = null;
        int bestScore = MAX_SCORE;
        long bestRank = Long.MAX_VALUE;

        for (PoolSegment segment : queues.sampleResidentSegments(SAMPLED_SEGMENT_COUNT)) {
            if (bestRank > AccessScores.UNUSED && segment.tryClaim()) {
                segment.sampleScores(bonuses, scores);
                int score = mustEmpty(segment, region)
                        ? scores[sampleCount - 1]
                        : Math.min(
                                scores[Math.max(quantileIndex, sampleCount / 2)],
                                scores[quantileIndex] + COMPACTION_PENALTY_TICKS);
                PoolSegment rejected = segment;
                long rank = score + (segment.isStillPinned() ? PINNED_PENALTY_TICKS : 0);
                if (rank < bestRank) {
                    bestRank = rank;
                    rejected = best;
                    best = segment;
                    bestScore = score;
                }
                if (rejected != null) {
                    rejected.removeUser();
                }
            }
        }
        return best == null ? null : new Victim(best, bestScore);
    }

    /** Reserved pages share no segment with other buffers, because a shrinking pool evicts whole segments. */
    private static boolean mustEmpty(PoolSegment claimed, Region newRegion) {
        return (claimed.region == Region.RESERVED) != (newRegion == Region.RESERVED);
    }

    private ScoreBonuses computeBonuses() {
        long capacityBytes = getCapacityBytes();
        int indexTicks = getPageBytes() < PROTECTED_INDEX_SHARE * capacityBytes ? PROTECTED_INDEX_TICKS : 0;
        return new ScoreBonuses(indexTicks + (isWithinReservedShare() ? RESERVED_TICKS : 0), indexTicks);
    }

    private boolean isWithinReservedShare() {
        return getUsedBytes(Region.RESERVED) < RESERVED_SHARE * getCapacityBytes();
    }

    private PoolSegment sweepVictim(Victim victim, int maxScore) {
        if (victim.score >= AccessScores.UNKNOWN) {
            markEvicting(Region.COLUMNS);
        }
        if (victim.segment.sweepBuffers(maxScore, computeBonuses())) {
            markEvicting(Region.INDEX);
        }
        return victim.segment;
    }

    private void markEvicting(Region region) {
        getState(region).evictionTick = currentTick;
    }

    /** Claims the oldest transient segment or a resident one with low scores, and evicts all its unpinned buffers. */
    private @Nullable PoolSegment evictSegment(boolean prefersTransient) {
        PoolSegment segment = prefersTransient ? evictTransientSegment(true) : null;
        if (segment != null) {
            return segment;
        }
        Victim victim = claimVictim(Region.TRANSIENT, segmentBytes);
        if (victim != null
                && victim.segment.region == Region.RESERVED
                && victim.score > currentTick
                && isWithinReservedShare()) {
            segment = evictTransientSegment(true);
        }
        if (victim != null && segment != null) {
            victim.segment.removeUser();
            return segment;
        }
        return victim != null ? sweepVictim(victim, MAX_SCORE) : evictTransientSegment(false);
    }

    private @Nullable PoolSegment evictTransientSegment(boolean skipsPinned) {
        PoolSegment segment = queues.claimOldestTransient(skipsPinned);
        if (segment != null) {
            segment.sweepBuffers(MAX_SCORE, ScoreBonuses.NONE);
        }
        return segment;
    }

    private boolean exceedsTransientShare(long addedBytes) {
        return getUsedBytes(Region.TRANSIENT) + addedBytes
                > Math.min(MAX_TRANSIENT_BYTES, (long) (TRANSIENT_SHARE * getCapacityBytes()));
    }

    private boolean isFull(long addedBytes) {
        return getUsedBytes() + addedBytes > getCapacityBytes();
    }

    /** A query waits while the pool is above its capacity. Replay and maintenance have few threads, and never wait. */
    private BufferAllocation allocateDedicated(Region region, long byteCount) {
        boolean isQuery = IoClass.getCurrent() == IoClass.FRESH_QUERY || IoClass.getCurrent() == IoClass.SCAN;
        long startNanos = System.nanoTime();
        long maxSweepCount = MAX_SWEEP_COUNT + byteCount / getMaxPooledBytes();
        for (int sweepCount = 0;
                region == Region.TRANSIENT && sweepCount < maxSweepCount && exceedsTransientShare(0);
                sweepCount++) {
            releaseIfEmpty(evictTransientSegment(true));
        }
        while (true) {
            int sweepCount = 0;
            for (; sweepCount < maxSweepCount && isFull(byteCount); sweepCount++) {
                releaseIfEmpty(evictSegment(sweepCount >= maxSweepCount / 2
                        || exceedsTransientShare(region == Region.TRANSIENT ? byteCount : 0)));
            }
            boolean hasMadeRoom = sweepCount < maxSweepCount;
            long maxUsedBytes =
                    hasMadeRoom ? getCapacityBytes() - byteCount : isQuery ? getCapacityBytes() : Long.MAX_VALUE;
            PoolSegment segment = queues.tryAddDedicatedSegment(region, byteCount, maxUsedBytes);
            if (segment != null) {
                BufferAllocation allocation = createAllocation(segment, region, byteCount);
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
        return isFull(0) && releaseIfEmpty(evictSegment(exceedsTransientShare(0)));
    }

    /** Evicts every buffer that is not in use. */
    public void evictAllBuffers() {
        for (RegionState state : states.values()) {
            for (Appender appender : state.listAppenders()) {
                synchronized (appender) {
                    if (appender.segment != null) {
                        appender.segment.removeUser();
                    }
                    appender.segment = null;
                }
            }
        }
        for (PoolSegment segment : queues.listSegments()) {
            if (segment.tryClaim()) {
                segment.sweepBuffers(MAX_SCORE, ScoreBonuses.NONE);
                releaseIfEmpty(segment);
            }
        }
    }
}
