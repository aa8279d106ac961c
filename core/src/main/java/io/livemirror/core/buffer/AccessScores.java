package io.livemirror.core.buffer;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The arithmetic of a buffer's score: its access count, in which the weight of each access halves every 10 s. A score is the
 * logarithm of that count plus the time, both in ticks. So scores are comparable at any time, and nothing has to decay them.
 */
final class AccessScores {
    /** A difference of this much between two scores is a factor of two. */
    static final int HALF_LIFE_TICKS = 64;

    static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(10) / HALF_LIFE_TICKS;
    /** The score of a buffer without a recorded access. */
    static final int UNKNOWN = 0;
    /** The score of free memory, and of the buffers of closed files. */
    static final int UNUSED = Integer.MIN_VALUE / 2;

    /** For each difference of two scores, what their sum adds to the greater one. The last is 0, so a count saturates near 180. */
    private static final int[] INCREMENTS = IntStream.range(0, 8 * HALF_LIFE_TICKS)
            .map(difference -> (int) Math.round(
                    HALF_LIFE_TICKS * Math.log1p(Math.pow(2, -(double) difference / HALF_LIFE_TICKS)) / Math.log(2)))
            .toArray();

    private AccessScores() {}

    static int addScores(int first, int second) {
        return Math.max(first, second) + INCREMENTS[Math.min(Math.abs(first - second), INCREMENTS.length - 1)];
    }
}
