package io.livemirror.cluster.source.entry;

import io.livemirror.core.time.Clock;

/** Microseconds that start at the wall clock's value and then follow the monotonic clock, so they never jump. */
public final class SteadyClock {
    private final Clock clock;
    private final long originMicros;
    private final long originNanos;

    public SteadyClock(Clock clock) {
        this.clock = clock;
        originMicros = clock.getWallMicros();
        originNanos = clock.getMonotonicNanos();
    }

    public long getMicros() {
        return originMicros + (clock.getMonotonicNanos() - originNanos) / 1_000;
    }

    /** Returns the first value, which tells this process from earlier ones on the same node. */
    public long getOriginMicros() {
        return originMicros;
    }

    public long getWallMicros() {
        return clock.getWallMicros();
    }
}
