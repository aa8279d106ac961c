package io.livemirror.cluster.source.host;

import static io.livemirror.cluster.source.host.ReplicaState.LOG_ONLY;
import static io.livemirror.cluster.source.host.ReplicaState.RESTORING;
import static io.livemirror.cluster.source.host.ReplicaState.WAITING;
import static io.livemirror.cluster.source.host.ReplicaState.WARM;
import static io.livemirror.cluster.source.host.ReplicaState.WARMING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpMonitorTest {
    private static final long STEP_MICROS = 250_000;
    private static final long POOL_BYTES = 1L << 30;

    private final WarmUpMonitor monitor = new WarmUpMonitor();
    private long nowMicros;

    @Test
    void quietWindowMustFollowTheReplicaAndEveryRebuild() {
        assertThat(runFor(10 * WarmUpMonitor.WINDOW_MICROS, false)).isFalse();
        assertThat(runFor(WarmUpMonitor.WINDOW_MICROS, true)).isFalse();
        assertThat(runFor(STEP_MICROS, true)).isTrue();
        assertThat(monitor.hasWarmedUp(nowMicros - STEP_MICROS, nowMicros)).isFalse();
    }

    @Test
    void nodeIsNotWorkingWhileMostReplicasWaitForALeader() {
        assertThat(WarmUpMonitor.isWorking(List.of(LOG_ONLY, WAITING))).isFalse();
        assertThat(WarmUpMonitor.isWorking(List.of(WARMING, WAITING, WAITING))).isFalse();
        assertThat(WarmUpMonitor.isWorking(List.of(WARMING, WARM, RESTORING))).isFalse();
        assertThat(WarmUpMonitor.isWorking(List.of(WARMING, WAITING))).isTrue();
        assertThat(WarmUpMonitor.isWorking(List.of(LOG_ONLY))).isTrue();
    }

    @Test
    void compilationDelaysWarmthUntilItsTimeout() {
        monitor.setMeter(() -> new WarmUpWork(nowMicros / 1000, 0, 0, false, false));
        assertThat(runFor(WarmUpMonitor.COMPILATION_TIMEOUT_MICROS, true)).isFalse();
        assertThat(runFor(2 * STEP_MICROS, true)).isTrue();
    }

    @Test
    void poolIsWarmOnceItIsFull() {
        monitor.setMeter(() -> new WarmUpWork(0, 100 * nowMicros, POOL_BYTES, false, false));
        assertThat(runFor(2 * WarmUpMonitor.COMPILATION_TIMEOUT_MICROS, true)).isFalse();
        monitor.setMeter(() -> new WarmUpWork(0, 100 * nowMicros, POOL_BYTES, true, false));
        assertThat(runFor(STEP_MICROS, true)).isTrue();
    }

    @Test
    void endlessFirstScansDelayWarmthUntilTheTimeout() {
        monitor.setMeter(() -> new WarmUpWork(0, 0, 0, false, true));
        assertThat(runFor(WarmUpMonitor.TIMEOUT_MICROS, true)).isFalse();
        assertThat(runFor(STEP_MICROS, true)).isTrue();
    }

    /** Returns whether a replica that has been up to date from the start is then warm. */
    private boolean runFor(long durationMicros, boolean isWorking) {
        for (long endMicros = nowMicros + durationMicros; nowMicros < endMicros; ) {
            nowMicros += STEP_MICROS;
            monitor.addSample(nowMicros, isWorking);
        }
        return monitor.hasWarmedUp(0, nowMicros);
    }
}
