package io.livemirror.client;

/**
 * Decides when a live writer's next batch is worth its fixed cost, which equals that of about 200 changes on each replica.
 * See journal/decisions/adaptive-batching.md. Not thread-safe.
 */
final class BatchCadence {
    private static final long MAX_INTERVAL_MICROS = 10_000;
    /** The writers of one client together send a batch at most once per this interval, until each has the longest one. */
    private static final long MICROS_PER_WRITER = 50;
    /** The fixed cost is a small share of a batch of this size. */
    private static final int LARGE_BATCH_BYTES = 16 << 10;

    private long lastBatchMicros;
    private boolean wasLastBatchSmall;

    void recordBatch(long nowMicros, int byteCount) {
        lastBatchMicros = nowMicros;
        wasLastBatchSmall = byteCount < LARGE_BATCH_BYTES;
    }

    boolean isBatchDue(long nowMicros, int writerCount, boolean isLastBatchSaved) {
        long intervalMicros =
                isLastBatchSaved ? Math.min(MAX_INTERVAL_MICROS, writerCount * MICROS_PER_WRITER) : MAX_INTERVAL_MICROS;
        return !wasLastBatchSmall || nowMicros - lastBatchMicros >= intervalMicros;
    }
}
