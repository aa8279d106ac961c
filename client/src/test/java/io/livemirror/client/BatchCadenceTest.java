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
    void firstBatchAndBatchAfterALargeOneAreDueAtOnce() {
        assertThat(cadence.isBatchDue(0, 200, true)).isTrue();
        cadence.recordBatch(0, 1 << 20);
        assertThat(cadence.isBatchDue(0, 200, false)).isTrue();
    }
}
