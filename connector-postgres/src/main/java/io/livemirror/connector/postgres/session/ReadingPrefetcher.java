package io.livemirror.connector.postgres.session;

import io.livemirror.connector.runtime.session.SessionScope;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads a distant server's catalog just behind each heartbeat's statement, so that the reading and the heartbeat arrive together
 * (journal/bugs/h380-partitions-add-round-trips.md). The stream reads again if that reading does not follow the heartbeat.
 */
final class ReadingPrefetcher {
    private static final long MIN_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The server needs this long to write the heartbeat. */
    private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** An idle or stalled stream has no use for further readings. */
    private static final int MAX_UNUSED_COUNT = 3;

    private final BlockingQueue<Boolean> requests = new ArrayBlockingQueue<>(1);
    private final AtomicInteger unusedCount = new AtomicInteger(MAX_UNUSED_COUNT);

    /** Records that a heartbeat's statement is being sent. It does not block. */
    void requestReading(long roundTripNanos) {
        if (roundTripNanos >= MIN_ROUND_TRIP_NANOS && unusedCount.get() < MAX_UNUSED_COUNT) {
            unusedCount.incrementAndGet();
            requests.offer(true);
        }
    }

    /** Records that the stream needs a new reading at a heartbeat. */
    void recordUse() {
        unusedCount.set(0);
    }

    /** Runs until the session ends. */
    void prefetchReadings(SessionScope scope, SessionScope.Task reader) throws Exception {
        while (true) {
            scope.requireActive();
            if (requests.poll(1, TimeUnit.SECONDS) != null) {
                scope.sleepNanos(DELAY_NANOS);
                reader.run();
            }
        }
    }
}
