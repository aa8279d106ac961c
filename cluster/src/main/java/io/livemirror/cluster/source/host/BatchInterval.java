package io.livemirror.cluster.source.host;

import org.agrona.collections.IntHashSet;

/**
 * The time between two batches of one source that a node asks its senders for. A batch has a fixed cost, and only the node knows how
 * many sources share it, since each can have a sender of its own. See journal/decisions/many-sources.md. For the log thread, except
 * {@link #getMicros}.
 */
final class BatchInterval {
    /** Leaves 20 of the 50 ms to the rest of the path. */
    private static final long MAX_MICROS = 27_000;

    /** A batch takes the log thread about half of this. */
    private static final long MIN_MICROS_PER_SOURCE = 30;

    /** A batch takes all threads about a third of this. */
    private static final long THREAD_MICROS_PER_SOURCE = 180;

    /** A source counts if it has sent a batch in the last such window. */
    private static final long WINDOW_MICROS = 500_000;

    private final long microsPerSource;
    private final IntHashSet sourceIds = new IntHashSet();
    private long windowEndMicros = Long.MIN_VALUE;
    private volatile long intervalMicros;

    BatchInterval(int replayThreadCount) {
        microsPerSource = Math.max(MIN_MICROS_PER_SOURCE, THREAD_MICROS_PER_SOURCE / replayThreadCount);
    }

    void recordBatch(int sourceId) {
        sourceIds.add(sourceId);
    }

    void advanceWindow(long nowMicros) {
        if (nowMicros >= windowEndMicros) {
            windowEndMicros = nowMicros + WINDOW_MICROS;
            intervalMicros = Math.min(sourceIds.size() * microsPerSource, MAX_MICROS);
            sourceIds.clear();
        }
    }

    long getMicros() {
        return intervalMicros;
    }
}
