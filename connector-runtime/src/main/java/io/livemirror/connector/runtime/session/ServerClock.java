package io.livemirror.connector.runtime.session;

/**
 * An upper bound on the server's clock, from round trips. A clock that is ahead makes a delayed change look recent, so the log
 * is then told each change's real age. Thread-safe.
 */
public final class ServerClock {
    /** Up to this skew, the node's own clock shows a change's age well enough. */
    private static final long MAX_IGNORED_SKEW_MICROS = 1_000;

    /** NTP slews a clock by at most 500 parts per million. */
    private static final int DRIFT_DIVISOR = 2_000;

    private boolean hasSample;
    private long sampleMicros;
    /** The server's clock is at most this far ahead of the monotonic one. */
    private long offsetMicros;

    /** Records that the clock read {@code serverMicros} between two readings of the monotonic clock. */
    public synchronized void addSample(long sentMicros, long serverMicros, long receivedMicros) {
        long previousMicros = offsetMicros + Math.ceilDiv(receivedMicros - sampleMicros, DRIFT_DIVISOR);
        boolean isContinuous = hasSample && previousMicros >= serverMicros - receivedMicros;
        offsetMicros = Math.min(serverMicros - sentMicros, isContinuous ? previousMicros : Long.MAX_VALUE);
        sampleMicros = receivedMicros;
        hasSample = true;
    }

    /** Returns the time since the clock read {@code serverMicros}, or 0 unless it is ahead of {@code wallMicros}. */
    public synchronized long computeAgeMicros(long serverMicros, long monotonicMicros, long wallMicros) {
        long nowMicros = monotonicMicros + offsetMicros;
        return hasSample && nowMicros - wallMicros > MAX_IGNORED_SKEW_MICROS
                ? Math.max(0, nowMicros - serverMicros)
                : 0;
    }
}
