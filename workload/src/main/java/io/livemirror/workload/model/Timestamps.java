package io.livemirror.workload.model;

import io.livemirror.core.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Timestamps as microseconds since 1970. */
public final class Timestamps {
    public static final long MICROS_PER_MILLI = 1_000;
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

    private Timestamps() {}

    public static long getCurrentMicros() {
        return Clock.SYSTEM.getWallMicros();
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static long toMicros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    public static long toMicros(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }

    /** Blocks until the wall clock reaches {@code deadlineMicros} or the thread is interrupted. */
    public static void sleepUntil(long deadlineMicros) {
        long remainingMicros = deadlineMicros - getCurrentMicros();
        while (remainingMicros > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(remainingMicros * 1_000);
            remainingMicros = deadlineMicros - getCurrentMicros();
        }
    }
}
