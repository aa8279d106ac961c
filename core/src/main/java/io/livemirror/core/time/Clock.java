package io.livemirror.core.time;

/** Wall and monotonic time. The simulator supplies its own implementation. */
public interface Clock {
    Clock SYSTEM = new SystemClock();

    /** Returns microseconds since 1970. The value can jump in either direction. */
    long getWallMicros();

    /** Returns nanoseconds since an arbitrary origin. The value never decreases. */
    long getMonotonicNanos();
}
