package io.livemirror.client;

/**
 * Decides when a live writer's next batch is worth its fixed cost, which equals that of about 200 changes on each replica.
 * See journal/decisions/no-timers.md. Not thread-safe.
 */
final class BatchCadence {
    private static final long MAX_INTERVAL_MICROS = 20_000;

    /** One client sends a node a batch at most once per this interval, until each writer has the longest one. */
    private static final long MICROS_PER_WRITER = 30;

    /** Fewer unsaved batches are only the latency of the network, the disks and the acknowledgement. */
    private static final int MAX_UNSAVED_BATCH_COUNT = 4;

    /** The fixed cost is a small share for a writer that fills a batch of this size in {@link #LARGE_BATCH_MICROS}. */
    private static final int LARGE_BATCH_BYTES = 16 << 10;

    private static final long LARGE_BATCH_MICROS = 4_000;

    private long lastBatchMicros;
    private boolean wasLastBatchSmall;

    void recordBatch(long nowMicros, int byteCount) {
        long intervalMicros = Math.clamp(nowMicros - lastBatchMicros, LARGE_BATCH_MICROS, MAX_INTERVAL_MICROS);
        wasLastBatchSmall = byteCount < LARGE_BATCH_BYTES * intervalMicros / LARGE_BATCH_MICROS;
        lastBatchMicros = nowMicros;
    }

    /** {@code writerCountPerNode} is the mean number of the client's writers that send to one node. */
    boolean isBatchDue(long nowMicros, int writerCountPerNode, int unsavedBatchCount) {
        long intervalMicros = unsavedBatchCount < MAX_UNSAVED_BATCH_COUNT
                ? Math.min(writerCountPerNode * MICROS_PER_WRITER, MAX_INTERVAL_MICROS)
                : MAX_INTERVAL_MICROS;
        return !wasLastBatchSmall || nowMicros - lastBatchMicros >= intervalMicros;
    }
}
