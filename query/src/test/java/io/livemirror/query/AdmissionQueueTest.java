package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long SCAN_NANOS = TimeUnit.SECONDS.toNanos(100);

    private final AdmissionQueue queue = new AdmissionQueue(3, 1);

    private AdmissionQueue.Permit requestPermit(long expectedNanos, long measuredNanos) {
        return queue.requestPermit(expectedNanos, () -> measuredNanos, () -> {});
    }

    @Test
    void queuesScansCheapestFirstAndStillAdmitsProbes() {
        AdmissionQueue.Permit first = requestPermit(SCAN_NANOS, 0);
        requestPermit(SCAN_NANOS, 0);
        AdmissionQueue.Permit expensive = requestPermit(SCAN_NANOS, 0);
        AdmissionQueue.Permit cheaper = requestPermit(SCAN_NANOS / 2, 0);
        assertThat(queue.getWaitingCount()).isEqualTo(2);
        assertThat(requestPermit(0, 0).isGranted()).isTrue();

        first.release();
        first.release();
        assertThat(cheaper.isGranted()).isTrue();
        assertThat(expensive.isGranted()).isFalse();
    }

    @Test
    void countsAnUnderestimatedQueryByItsMeasuredCost() {
        IntStream.range(0, 3).forEach(_ -> requestPermit(0, SCAN_NANOS));
        AdmissionQueue.Permit probe = requestPermit(0, 0);
        assertThat(probe.isGranted()).isFalse();

        queue.onTick();
        assertThat(probe.isGranted()).isTrue();
        assertThat(requestPermit(SCAN_NANOS, 0).isGranted()).isFalse();
    }

    @Test
    void admitsMoreScansUpToTheLimitWhileNoneFinishes() {
        IntStream.range(0, 5).forEach(_ -> requestPermit(SCAN_NANOS, 0));
        assertThat(queue.getWaitingCount()).isEqualTo(3);
        IntStream.range(0, 100).forEach(_ -> queue.onTick());
        assertThat(queue.getWaitingCount()).isEqualTo(2);
    }
}
