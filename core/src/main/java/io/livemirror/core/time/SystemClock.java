package io.livemirror.core.time;

import java.time.Instant;

/** The operating system's clocks. */
final class SystemClock implements Clock {
    @Override
    public long getWallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }
}
