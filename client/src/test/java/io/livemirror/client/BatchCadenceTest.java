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
        cadence.recordBatch(-7, 0, 100);

        assertThat(cadence.isBatchDue(expectedMicros - 8, 0, new BatchPacing(requestedMicros, 0), unsavedBatchCount))
                .isFalse();
        assertThat(cadence.isBatchDue(expectedMicros - 7, 0, new BatchPacing(requestedMicros, 0), unsavedBatchCount))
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
                if (writerCadence.isBatchDue(4_000 * tick, 4 * tick, new BatchPacing(27_000, 8), 0)) {
                    writerCadence.recordBatch(4_000 * tick, 4 * tick, 100);
                    batchCount++;
                }
            }
            assertThat(batchCount).isLessThanOrEqualTo(tick < 900 ? 1_000 : 220);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 5", "-3600000, 1", "3600000, 5"})
    void periodPutsEveryWriterOnTheSameTicks(long clockJumpMillis, long firstMillis) {
        long wallOffsetMillis = 1_800_000_000_000L;
        cadence.recordBatch(1_000 * firstMillis, wallOffsetMillis + firstMillis, 100);
        wallOffsetMillis += clockJumpMillis;

        for (long millis = 9; millis < 100; millis += 4) {
            boolean isDue = cadence.isBatchDue(1_000 * millis, wallOffsetMillis + millis, new BatchPacing(360, 8), 0);
            assertThat(isDue).as("at millis=%d", millis).isEqualTo(millis % 8 == 1);
            if (isDue) {
                cadence.recordBatch(1_000 * millis, wallOffsetMillis + millis, 40_000);
            }
        }
    }

    @Test
    void periodNeedsAMajorityOfTheNodes() {
        BatchPacing busy = new BatchPacing(100, 8);
        BatchPacing idle = new BatchPacing(300, 0);

        assertThat(BatchPacing.combineRequests(List.of(busy, idle, idle))).isEqualTo(idle);
        assertThat(BatchPacing.combineRequests(List.of(busy, idle))).isEqualTo(idle);
        assertThat(BatchPacing.combineRequests(List.of(busy, idle, busy))).isEqualTo(new BatchPacing(300, 8));
        assertThat(BatchPacing.combineRequests(List.of())).isEqualTo(BatchPacing.NONE);
    }

    @Test
    void firstBatchAndBatchAfterALargeOneAreDueAtOnce() {
        assertThat(cadence.isBatchDue(0, 8, new BatchPacing(200, 8), 0)).isTrue();
        cadence.recordBatch(0, 0, 1 << 20);
        assertThat(cadence.isBatchDue(0, 0, new BatchPacing(200, 8), 4)).isTrue();
    }
}
