package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCadenceTest {
    private final BatchCadence cadence = new BatchCadence();

    @ParameterizedTest
    @CsvSource({"1, 0, 30", "48, 0, 1440", "48, 3, 1440", "200, 0, 6000", "5000, 0, 20000", "1, 4, 20000"})
    void intervalGrowsWithTheWritersAndTheQueue(int writerCount, int unsavedBatchCount, long expectedMicros) {
        cadence.recordBatch(-7, 100);

        assertThat(cadence.isBatchDue(expectedMicros - 8, writerCount, unsavedBatchCount))
                .isFalse();
        assertThat(cadence.isBatchDue(expectedMicros - 7, writerCount, unsavedBatchCount))
                .isTrue();
    }

    @Test
    void firstBatchAndBatchAfterALargeOneAreDueAtOnce() {
        assertThat(cadence.isBatchDue(0, 200, 0)).isTrue();
        cadence.recordBatch(0, 1 << 20);
        assertThat(cadence.isBatchDue(0, 200, 4)).isTrue();
    }
}
