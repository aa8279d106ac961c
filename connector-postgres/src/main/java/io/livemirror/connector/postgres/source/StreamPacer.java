package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the reader of a busy stream a few milliseconds behind the WAL sender. That sender writes each message as a packet,
 * which is four fifths of its work, unless the receive window is closed: its kernel then merges the writes. So the socket has
 * a small buffer, which fills during each pause. The pauses follow the send times in the stream, so a reader that is further
 * behind never pauses (journal/decisions/postgres-throughput.md).
 */
public final class StreamPacer {
    /** The delay exceeds the interval of heartbeats by this, so that the next one has been sent when a pause ends. */
    private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(11);
    private static final int MIN_BUFFER_BYTES = 16 << 10;
    /** Linux's default limit. A link that needs more keeps the kernel's automatic buffer, which can grow beyond it. */
    private static final int MAX_BUFFER_BYTES = 208 << 10;

    private static final double BUFFER_BYTES_PER_ROUND_TRIP_NANO = 0.06;
    private static final int ROUND_TRIP_SAMPLE_COUNT = 8;
    /** The clocks may drift apart by 100 parts per million. */
    private static final int DRIFT_DIVISOR = 10_000;

    private final long delayNanos;
    private final long roundTripNanos;
    /** The lowest known difference between a message's arrival on the monotonic clock and its send time on the server's. */
    private long offsetNanos;

    private long updatedNanos;

    StreamPacer(long heartbeatNanos, long roundTripNanos, long offsetNanos, long nowNanos) {
        delayNanos = Math.min(heartbeatNanos + MARGIN_NANOS, MAX_DELAY_NANOS);
        this.roundTripNanos = roundTripNanos;
        this.offsetNanos = offsetNanos;
        updatedNanos = nowNanos;
    }

    public static StreamPacer measureLink(SourceConnection connection, long heartbeatNanos) throws SQLException {
        long roundTripNanos = Long.MAX_VALUE;
        long offsetNanos = Long.MAX_VALUE;
        for (int count = 0; count < ROUND_TRIP_SAMPLE_COUNT; count++) {
            long sentNanos = System.nanoTime();
            long serverMicros = HeartbeatEmitter.readClockMicros(connection);
            long receivedNanos = System.nanoTime();
            roundTripNanos = Math.min(roundTripNanos, receivedNanos - sentNanos);
            offsetNanos = Math.min(offsetNanos, receivedNanos - serverMicros * 1000);
        }
        return new StreamPacer(heartbeatNanos, roundTripNanos, offsetNanos, System.nanoTime());
    }

    /** Returns the size of the stream's receive buffer, or 0 for the kernel's. */
    public int getBufferBytes() {
        double byteCount = roundTripNanos * BUFFER_BYTES_PER_ROUND_TRIP_NANO;
        return byteCount > MAX_BUFFER_BYTES ? 0 : Math.max((int) byteCount, MIN_BUFFER_BYTES);
    }

    /** Returns how long to pause at {@code nowNanos}, after a message that the server sent at {@code sentMicros}. */
    long computePauseNanos(long sentMicros, long nowNanos) {
        long differenceNanos = nowNanos - sentMicros * 1000;
        offsetNanos = Math.min(offsetNanos + (nowNanos - updatedNanos) / DRIFT_DIVISOR, differenceNanos);
        updatedNanos = nowNanos;
        return Math.max(0, delayNanos - (differenceNanos - offsetNanos));
    }
}
