package io.livemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCadenceTest {
    private final BatchCadence cadence = new BatchCadence(() -> -1L);

    @ParameterizedTest
    @CsvSource({
        "1440, 0, 1440",
        "1440, 3, 1440",
        "1440, 4, 12000",
        "27000, 4, 27000",
        "27000, 20, 60000",
        "0, 500, 250000"
    })
    void intervalFollowsTheNodesAndTheQueue(long requestedMicros, int unsavedBatchCount, long expectedMicros) {
        cadence.recordBatch(-7, 100);

        assertThat(cadence.isBatchDue(expectedMicros - 8, requestedMicros, unsavedBatchCount))
                .isFalse();
        assertThat(cadence.isBatchDue(expectedMicros - 7, requestedMicros, unsavedBatchCount))
                .isTrue();
    }

    @Test
    void deferredWritersSpreadOverTheTicks() {
        List<BatchCadence> cadences = IntStream.range(0, 1_000)
                .mapToObj(seed -> new BatchCadence(new SplittableRandom(seed)))
                .toList();
        for (long tick = 0; tick < 1_000; tick++) {
            int batchCount = 0;
            for (BatchCadence writerCadence : cadences) {
                if (writerCadence.isBatchDue(4_000 * tick, 27_000, 0)) {
                    writerCadence.recordBatch(4_000 * tick, 100);
                    batchCount++;
                }
            }
            assertThat(batchCount).isLessThanOrEqualTo(tick < 900 ? 1_000 : 220);
        }
    }

    @Test
    void firstBatchAndBatchAfterALargeOneAreDueAtOnce() {
        assertThat(cadence.isBatchDue(0, 200, 0)).isTrue();
        cadence.recordBatch(0, 1 << 20);
        assertThat(cadence.isBatchDue(0, 200, 4)).isTrue();
    }
}
