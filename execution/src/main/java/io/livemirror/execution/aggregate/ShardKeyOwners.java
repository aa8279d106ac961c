package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The source of each shard key in one hash partition of the keys of two tables. Keys are only added, so it proves for a range of
 * snapshots that no key of the partition is in two sources. A key that is makes it start again after a delay. Thread-safe.
 */
final class ShardKeyOwners {
    /** Segments grow one at a time, which needs little extra memory. */
    private static final int SEGMENT_COUNT = 16;

    private static final long MIN_RETRY_DELAY_NANOS = Thresholds.chooseValue(
            "ShardKeyOwners.MIN_RETRY_DELAY_NANOS", TimeUnit.SECONDS.toNanos(10), 1_000_000, 20_000_000);
    private static final int MAX_DELAY_DOUBLING_COUNT = 4;

    /** Held by the run that adds the first keys. */
    final PartialLock buildLock = new PartialLock();

    private final JoinCacheMemory memory;
    private final Clock clock;
    private final List<NativeSlots> segments = new ArrayList<>();
    private final Map<Integer, Coverage> coverageBySourceId = new HashMap<>();
    private final Map<Integer, Integer> codesBySourceId = new HashMap<>();
    /** Changes whenever the keys are discarded. */
    private long generation;

    private long retryNanos;
    private int failureCount;
    private boolean isComplete;
    private boolean isClosed;

    /** The keys include those of each row of a source that is below its table's end, and is visible at or after {@code minTimestamp}. */
    record Coverage(int sourceId, long minTimestamp, long firstEndRowId, long lastEndRowId) {
        long getEndRowId(int table) {
            return table == 0 ? firstEndRowId : lastEndRowId;
        }

        Coverage extendTo(Coverage other) {
            return new Coverage(
                    sourceId,
                    Math.max(minTimestamp, other.minTimestamp),
                    Math.max(firstEndRowId, other.firstEndRowId),
                    Math.max(lastEndRowId, other.lastEndRowId));
        }
    }

    record State(long generation, boolean isUsable, List<Coverage> coverages) {}

    ShardKeyOwners(JoinCacheMemory memory, Clock clock) {
        this.memory = memory;
        this.clock = clock;
        retryNanos = clock.getMonotonicNanos();
    }

    synchronized State getState() {
        return new State(
                generation,
                !isClosed && clock.getMonotonicNanos() - retryNanos >= 0,
                List.copyOf(coverageBySourceId.values()));
    }

    /** Adds the first {@code count} of {@code hashes}, which are not 0, unless the keys of {@code expectedGeneration} have been discarded. */
    synchronized void addKeys(long expectedGeneration, long[] hashes, long[] sourceIds, int count) {
        if (generation != expectedGeneration) {
            return;
        }
        while (segments.size() < SEGMENT_COUNT) {
            segments.add(new NativeSlots(memory, true, -1));
        }
        if (!segments.stream().allMatch(segment -> segment.tryReserveEntries(count))) {
            discardKeys(generation);
            return;
        }
        for (int row = 0; row < count; row++) {
            getSegment(hashes[row]).touchSlot(hashes[row]);
        }
        int code = 0;
        for (int row = 0; row < count; row++) {
            if (row == 0 || sourceIds[row] != sourceIds[row - 1]) {
                code = codesBySourceId.computeIfAbsent((int) sourceIds[row], _ -> codesBySourceId.size());
            }
            if (code > Short.MAX_VALUE || !tryAddKey(getSegment(hashes[row]), hashes[row], code)) {
                discardKeys(generation);
                return;
            }
        }
    }

    private NativeSlots getSegment(long hash) {
        return segments.get((int) hash & (SEGMENT_COUNT - 1));
    }

    private static boolean tryAddKey(NativeSlots slots, long hash, int sourceCode) {
        long index = slots.findFirstIndex(hash);
        for (long slot = slots.getSlot(index); slot != 0; slot = slots.getSlot(index)) {
            if (slot == hash) {
                return slots.getValue(index) == sourceCode;
            }
            index = slots.findNextIndex(index);
        }
        slots.addSlot(index, hash, sourceCode);
        return true;
    }

    /** Records that the keys of {@code added} have been added. Returns all sources' coverage, or null if the keys have been discarded. */
    synchronized @Nullable Map<Integer, Coverage> extendCoverage(long expectedGeneration, List<Coverage> added) {
        if (generation != expectedGeneration) {
            return null;
        }
        added.forEach(coverage -> coverageBySourceId.merge(coverage.sourceId, coverage, Coverage::extendTo));
        return Map.copyOf(coverageBySourceId);
    }

    /** Returns whether the keys have given a proof, so that later ones need only the new rows. */
    synchronized boolean isComplete() {
        return isComplete;
    }

    synchronized void recordSuccess(long expectedGeneration) {
        if (generation == expectedGeneration) {
            isComplete = true;
            failureCount = 0;
        }
    }

    synchronized void discardKeys(long expectedGeneration) {
        if (generation == expectedGeneration) {
            generation++;
            isComplete = false;
            segments.forEach(NativeSlots::close);
            segments.clear();
            coverageBySourceId.clear();
            codesBySourceId.clear();
            retryNanos = clock.getMonotonicNanos()
                    + (MIN_RETRY_DELAY_NANOS << Math.min(failureCount++, MAX_DELAY_DOUBLING_COUNT));
        }
    }

    /** Frees the keys unless a run is adding the first ones, and returns whether it has. */
    boolean tryClose() {
        return buildLock.tryRunNow(() -> {
            synchronized (this) {
                isClosed = true;
                discardKeys(generation);
            }
        });
    }
}
