package io.livemirror.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CounterTotalsTest {
    @Test
    void totalKeepsWhatARestartedNodeHadCounted() {
        CounterTotals counters = new CounterTotals();
        assertThat(counters.getTotal("cpu")).isNaN();
        counters.addReading("cpu", 1, 100);
        counters.addReading("cpu", 2, 100);
        counters.addReading("cpu", 1, Double.NaN);
        counters.addReading("cpu", 2, 110);
        assertThat(counters.getTotal("cpu")).isEqualTo(210);
        counters.addReading("cpu", 1, 3);
        counters.addReading("cpu", 2, 120);
        assertThat(counters.getTotal("cpu")).isEqualTo(223);
    }
}
