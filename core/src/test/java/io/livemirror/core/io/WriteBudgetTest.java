package io.livemirror.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs the budget on a virtual clock. */
class WriteBudgetTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int MEBIBYTE = 1 << 20;

    private final WriteBudget budget = new WriteBudget(0);
    private long nowNanos;

    @Test
    void slowSyncsLowerTheRateAndFastOnesRestoreIt() {
        runLightLoad(10, 20 * MILLISECOND);
        assertThat(budget.getBytesPerSecond()).isEqualTo(WriteBudget.MIN_BYTES_PER_SECOND);
        assertThat(budget.getChunkBytes()).isEqualTo(MEBIBYTE / 2);
        assertThat(budget.reserveBytes(MEBIBYTE, nowNanos)).isEqualTo(nowNanos);
        assertThat(budget.reserveBytes(MEBIBYTE, nowNanos)).isEqualTo(nowNanos + 1_000 * MILLISECOND / 64);

        runLightLoad(500, MILLISECOND);
        assertThat(budget.getBytesPerSecond()).isGreaterThan(WriteBudget.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void deviceThatIsSlowWithoutBackgroundWritesKeepsItsRate() {
        for (int index = 0; index < 1_000; index++) {
            nowNanos += 100 * MILLISECOND;
            budget.recordLogSync(10 * MILLISECOND, nowNanos);
        }
        runLightLoad(10, 10 * MILLISECOND);
        assertThat(budget.getBytesPerSecond()).isGreaterThan(WriteBudget.INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void backlogEndsAlthoughSyncsStaySlow() {
        runLightLoad(10, 20 * MILLISECOND);
        long submitNanos = nowNanos;
        long longestDelayNanos = 0;
        for (int index = 0; index < 15_000; index++) {
            submitNanos += MILLISECOND;
            nowNanos = budget.reserveBytes(MEBIBYTE, Math.max(nowNanos, submitNanos));
            budget.recordLogSync(MILLISECOND, nowNanos);
            budget.recordLogSync(50 * MILLISECOND, nowNanos);
            longestDelayNanos = Math.max(longestDelayNanos, nowNanos - submitNanos);
        }
        assertThat(longestDelayNanos).isBetween(1_000 * MILLISECOND, 6_000 * MILLISECOND);
        assertThat(nowNanos).isEqualTo(submitNanos);
    }

    private void runLightLoad(int writeCount, long syncNanos) {
        for (int index = 0; index < writeCount; index++) {
            budget.reserveBytes(MEBIBYTE, nowNanos);
            budget.recordLogSync(syncNanos, nowNanos + syncNanos);
            nowNanos += 100 * MILLISECOND;
        }
    }
}
