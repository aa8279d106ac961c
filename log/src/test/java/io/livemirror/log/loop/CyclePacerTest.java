package io.livemirror.log.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CyclePacerTest {
    private final CyclePacer pacer = new CyclePacer(0);
    private long nowNanos;

    @Test
    void periodFollowsTheLoad() {
        assertThat(runCycles(100_000)).isZero();
        assertThat(runCycles(400_000)).isBetween(100_000L, 900_000L);
        assertThat(runCycles(900_000)).isBetween(990_000L, 1_000_000L);
        assertThat(runCycles(100_000)).isZero();
    }

    /** Runs one cycle of {@code busyNanos} in each millisecond of a second, and returns the last period. */
    private long runCycles(long busyNanos) {
        long periodNanos = 0;
        for (int cycleIndex = 0; cycleIndex < 1_000; cycleIndex++) {
            periodNanos = pacer.recordCycle(nowNanos, nowNanos + busyNanos) - nowNanos;
            nowNanos += 1_000_000;
        }
        return periodNanos;
    }
}
