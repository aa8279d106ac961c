package io.livemirror.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResourceSampleTest {
    private static final TimeWindow WINDOW = new TimeWindow(10_000_000, 20_000_000);

    @Test
    void rateUsesOnlyTheSamplesInTheWindow() {
        assertThat(computeCpuRate(createSample(9, 0), createSample(11, 50), createSample(19, 66), createSample(21, 99)))
                .isEqualTo(2);
    }

    @Test
    void rateUsesTheNearestSamplesIfTheWindowHasFewerThanTwo() {
        assertThat(computeCpuRate(createSample(1, 0), createSample(5, 50), createSample(15, 70)))
                .isEqualTo(2);
        assertThat(computeCpuRate(
                        createSample(9, 0), createSample(15, Double.NaN), createSample(21, 36), createSample(22, 99)))
                .isEqualTo(3);
        assertThat(computeCpuRate(createSample(1, 0), createSample(5, 50))).isNaN();
    }

    private static double computeCpuRate(ResourceSample... samples) {
        return ResourceSample.computeRate(Arrays.asList(samples), WINDOW, ResourceSample::cpuSeconds);
    }

    private static ResourceSample createSample(long timestampSeconds, double cpuSeconds) {
        return new ResourceSample(
                timestampSeconds * 1_000_000, cpuSeconds, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());
    }
}
