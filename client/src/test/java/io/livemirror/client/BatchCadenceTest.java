package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCadenceTest {
    private final BatchCadence cadence = new BatchCadence();

    @ParameterizedTest
    @CsvSource({"1, true, 50", "48, true, 2400", "200, true, 10000", "5000, true, 10000", "1, false, 10000"})
    void intervalGrowsWithTheLoadUpToTenMilliseconds(int writerCount, boolean isSaved, long expectedMicros) {
        cadence.recordBatch(-7, 100);

        assertThat(cadence.isBatchDue(expectedMicros - 8, writerCount, isSaved)).isFalse();
        assertThat(cadence.isBatchDue(expectedMicros - 7, writerCount, isSaved)).isTrue();
    }

    @Test
    void intervalStaysLongWhileBatchesAreOftenUnsaved() {
        assertThat(countBatches(0, 100, 3)).isBetween(500, 520);
        assertThat(countBatches(1_000, 100, Integer.MAX_VALUE)).isBetween(930, 1_000);
        assertThat(countBatches(2_000, 20_000, 3)).isEqualTo(1_000);
    }

    /** Runs 1,000 ticks of 4 ms, in which every {@code unsavedPeriod}-th batch is saved only after a tick. */
    private int countBatches(int firstTick, int byteCount, int unsavedPeriod) {
        int batchCount = 0;
        boolean isSaved = true;
        for (long tick = firstTick; tick < firstTick + 1_000; tick++) {
            boolean isDue = cadence.isBatchDue(4_000 * tick, 48, isSaved);
            if (isDue) {
                cadence.recordBatch(4_000 * tick, byteCount);
                batchCount++;
            }
            isSaved = !isDue || batchCount % unsavedPeriod != 0;
        }
        return batchCount;
    }

    @Test
    void firstBatchAndBatchAfterALargeOneAreDueAtOnce() {
        assertThat(cadence.isBatchDue(0, 200, true)).isTrue();
        cadence.recordBatch(0, 1 << 20);
        assertThat(cadence.isBatchDue(0, 200, false)).isTrue();
    }
}
