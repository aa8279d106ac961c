package io.livemirror.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives the controller with a fluid model of one network interface that 32 sources share. */
class DeliveryControllerTest {
    private static final int STEP_MICROS = 10_000;
    private static final int MAX_NODE_ID = 6;

    private final DeliveryController controller = new DeliveryController();
    private final int[] ranks =
            IntStream.range(0, 32).map(_ -> controller.assignRank()).toArray();
    private long nowMicros;
    private long queueMicros;
    private int slowNodeCount;

    @Test
    void failedAttemptsAtDirectDeliveryCauseShortQueues() {
        measureLongestQueue(0.45, 10);

        assertThat(measureLongestQueue(0.45, 600)).isBetween(15_000L, 40_000L);
        assertThat(countRelayedSources()).isBetween(12L, 20L);
    }

    @Test
    void directDeliveryResumesSoonAfterABulkLoad() {
        measureLongestQueue(0.95, 600);
        assertThat(countRelayedSources()).isEqualTo(ranks.length);

        measureLongestQueue(0.2, 10);
        assertThat(countRelayedSources()).isZero();
    }

    @Test
    void oneSlowNodeAndABurstAreNoCongestion() {
        measureLongestQueue(0.2, 1);
        slowNodeCount = 1;
        queueMicros = 100_000;

        measureLongestQueue(0.2, 2);
        assertThat(countRelayedSources()).isZero();
    }

    @Test
    void longQueuesTowardTwoNodesAreACongestion() {
        measureLongestQueue(0.2, 1);
        slowNodeCount = 2;

        measureLongestQueue(0.2, 1);
        assertThat(countRelayedSources()).isPositive();
    }

    /** Returns the longest delay in microseconds, if one copy of all sources takes {@code copyShare} of the bandwidth. */
    private long measureLongestQueue(double copyShare, int durationSeconds) {
        long longestMicros = 0;
        for (long endMicros = nowMicros + durationSeconds * 1_000_000L;
                nowMicros < endMicros;
                nowMicros += STEP_MICROS) {
            double copyCount = 3 - 2.0 * countRelayedSources() / ranks.length;
            queueMicros = Math.max(0, queueMicros + (long) ((copyCount * copyShare - 1) * STEP_MICROS));
            longestMicros = Math.max(longestMicros, queueMicros);
            controller.recordItem((int) (copyShare * STEP_MICROS));
            for (int nodeId = 1; nodeId <= MAX_NODE_ID; nodeId++) {
                controller.recordRoundTrip(
                        nodeId, 2_000 + queueMicros + (nodeId <= slowNodeCount ? 200_000 : 0), nowMicros);
            }
        }
        return longestMicros;
    }

    private long countRelayedSources() {
        return Arrays.stream(ranks).filter(controller::isRelayed).count();
    }
}
