package io.livemirror.cluster.source.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchIntervalTest {
    @ParameterizedTest
    @CsvSource({"16, 48, 1440", "16, 200, 6000", "16, 2000, 27000", "2, 48, 4320"})
    void intervalFollowsTheActiveSourcesAndTheThreads(int threadCount, int sourceCount, long expectedMicros) {
        BatchInterval interval = new BatchInterval(threadCount);
        interval.advanceWindow(0);
        for (int batchIndex = 0; batchIndex < 3 * sourceCount; batchIndex++) {
            interval.recordBatch(batchIndex % sourceCount);
        }

        interval.advanceWindow(500_000);
        assertThat(interval.getMicros()).isEqualTo(expectedMicros);
        interval.advanceWindow(1_000_000);
        assertThat(interval.getMicros()).isZero();
    }
}
