package io.livemirror.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPeriodTest {
    private final BatchPeriod period = new BatchPeriod();

    @Test
    void shortBurstsOfScansRequestNoPeriod() {
        for (int burstIndex = 0; burstIndex < 20; burstIndex++) {
            assertThat(addSamples(0.45, 4_000)).isZero();
            assertThat(addSamples(0, 1_000)).isZero();
        }
    }

    @Test
    void periodLastsUntilMoreCoresAreIdleThanItFrees() {
        assertThat(addSamples(0.25, 20_000)).isZero();
        assertThat(addSamples(0.12, 2_000)).isEqualTo(BatchPeriod.BUSY_PERIOD_MILLIS);
        assertThat(addSamples(0.3, 20_000)).isEqualTo(BatchPeriod.BUSY_PERIOD_MILLIS);
        assertThat(addSamples(0.45, 2_000)).isZero();
    }

    private int addSamples(double idleShare, long durationMillis) {
        for (long millis = 0; millis < durationMillis; millis += BatchPeriod.SAMPLE_INTERVAL_MILLIS) {
            period.addSample(idleShare);
        }
        return period.getMillis();
    }
}
