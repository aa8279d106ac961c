package io.livemirror.client;

import java.util.random.RandomGenerator;

/**
 * Decides when a live writer's next batch is worth its fixed cost, which equals that of about 200 changes on each replica.
 * See journal/decisions/many-sources.md. Not thread-safe.
 */
final class BatchCadence {

    private static final long MAX_INTERVAL_MICROS = 250_000;

    /** Fewer unsaved batches are only the latency of the network, the disks and the acknowledgement. */
    private static final int MAX_UNSAVED_BATCH_COUNT = 4;

    /** The longer its queue, the fewer batches a writer sends, so an overload lowers the cost of a change. */
    private static final long MICROS_PER_UNSAVED_BATCH = 3_000;

    /** One interval in this many is shortened at random, so that deferred writers do not stay in step and send in bursts. */
    private static final int SHORTENING_PERIOD = 32;

    /** The fixed cost is a small share for a writer that fills a batch of this size in {@link #LARGE_BATCH_MICROS}. */
    private static final int LARGE_BATCH_BYTES = 16 << 10;

    private static final long LARGE_BATCH_MICROS = 4_000;

    /** A period saves a writer of such batches few packets, and would lengthen the replay of the source that is slowest already. */
    private static final int MAX_PERIODIC_BATCH_BYTES = 48 << 10;

    private final RandomGenerator random;
    private double intervalFraction = 1;
    private long lastBatchMicros;
    private long lastBatchWallMillis;
    private int lastBatchBytes;
    private boolean wasLastBatchSmall;

    BatchCadence(RandomGenerator random) {
        this.random = random;
    }

    void recordBatch(long nowMicros, long wallMillis, int byteCount) {
        long intervalMicros = Math.clamp(nowMicros - lastBatchMicros, LARGE_BATCH_MICROS, MAX_INTERVAL_MICROS);
        wasLastBatchSmall = byteCount < LARGE_BATCH_BYTES * intervalMicros / LARGE_BATCH_MICROS;
        lastBatchMicros = nowMicros;
        lastBatchWallMillis = wallMillis;
        lastBatchBytes = byteCount;
        intervalFraction = Math.min(1, random.nextDouble() * SHORTENING_PERIOD);
    }

    boolean isBatchDue(long nowMicros, long wallMillis, BatchPacing pacing, int unsavedBatchCount) {
        long queueMicros =
                unsavedBatchCount < MAX_UNSAVED_BATCH_COUNT ? 0 : unsavedBatchCount * MICROS_PER_UNSAVED_BATCH;
        long intervalMicros = Math.min(
                Math.max((long) (pacing.intervalMicros() * intervalFraction), queueMicros), MAX_INTERVAL_MICROS);
        // A longer interval already exceeds the period, and its sources should not send in bursts.
        boolean isInSamePeriod = pacing.periodMillis() * 1_000L > pacing.intervalMicros()
                && lastBatchBytes < MAX_PERIODIC_BATCH_BYTES
                && wallMillis / pacing.periodMillis() == lastBatchWallMillis / pacing.periodMillis();
        return !isInSamePeriod && (!wasLastBatchSmall || nowMicros - lastBatchMicros >= intervalMicros);
    }
}
