package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteDelayMonitorTest {
    @Test
    void stallTimeSumsOnlySlowWritesAcrossPeriods() {
        WriteDelayMonitor monitor = new WriteDelayMonitor(0);
        monitor.recordWrite(19_000_000);
        monitor.recordWrite(20_000_000);
        monitor.advanceTime(2_000_000_000);
        monitor.recordWrite(300_000_000);

        assertThat(monitor.getStallNanos()).isEqualTo(320_000_000);
    }
}
