package io.livemirror.client;

/**
 * Decides when a live writer's next batch is worth its fixed cost, which equals that of about 200 changes on each replica.
 * See journal/decisions/adaptive-batching.md. Not thread-safe.
 */
final class BatchCadence {
    private static final long MAX_INTERVAL_MICROS = 10_000;
    /** The writers of one client together send a batch at most once per this interval, until each has the longest one. */
    private static final long MICROS_PER_WRITER = 50;
    /** The interval of a writer that often finds its last batch unsaved. */
    private static final long LOADED_INTERVAL_MICROS = 6_000;

    /** A snapshot is as old as the slowest source, so once this share of all batches is deferred, deferring the rest adds little lag. */
    private static final double MIN_LOADED_FRACTION = 0.125;

    private static final int AVERAGED_BATCH_COUNT = 32;

    /** The fixed cost is a small share for a writer that fills a batch of this size in {@link #LARGE_BATCH_MICROS}. */
    private static final int LARGE_BATCH_BYTES = 16 << 10;

    private static final long LARGE_BATCH_MICROS = 4_000;

    private long lastBatchMicros;
    private boolean wasLastBatchSmall;
    private boolean wasFoundUnsaved;
    private double unsavedFraction;

    void recordBatch(long nowMicros, int byteCount) {
        long intervalMicros = Math.clamp(nowMicros - lastBatchMicros, LARGE_BATCH_MICROS, MAX_INTERVAL_MICROS);
        wasLastBatchSmall = byteCount < LARGE_BATCH_BYTES * intervalMicros / LARGE_BATCH_MICROS;
        lastBatchMicros = nowMicros;
        unsavedFraction += ((wasFoundUnsaved ? 1 : 0) - unsavedFraction) / AVERAGED_BATCH_COUNT;
        wasFoundUnsaved = false;
    }

    boolean isBatchDue(long nowMicros, int writerCount, boolean isLastBatchSaved) {
        wasFoundUnsaved |= !isLastBatchSaved;
        long minIntervalMicros = unsavedFraction < MIN_LOADED_FRACTION ? 0 : LOADED_INTERVAL_MICROS;
        long intervalMicros = isLastBatchSaved
                ? Math.clamp(writerCount * MICROS_PER_WRITER, minIntervalMicros, MAX_INTERVAL_MICROS)
                : MAX_INTERVAL_MICROS;
        return !wasLastBatchSmall || nowMicros - lastBatchMicros >= intervalMicros;
    }
}
