package io.livemirror.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.livemirror.workload.history.FaultWindow;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.query.QueryTemplate;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Measures constructed histories with a fault at 2 s that is repaired at 8 s. */
class FaultCostTest {
    private static final long EPOCH_MICROS = 1_767_225_600_000_000L;
    private static final Workload WORKLOAD = new Workload(5, 1, 4_000, 1_000, ChangeMix.DEFAULT, EPOCH_MICROS);

    @Test
    void separatesTheGapFromTheLagOfTheOutageAndOfTheRejoin() {
        FaultCost cost = measureFault(Fault.KILL, millis -> {
            if (millis > 2_000 && millis < 2_400) {
                return 1_990;
            }
            return millis - (millis < 2_400 ? 10 : millis < 8_000 ? 30 : 35);
        });
        assertThat(cost.gapMillis()).isEqualTo(400);
        assertThat(cost.outageLagMillis()).isEqualTo(30);
        assertThat(cost.rejoinLagMillis()).isEqualTo(35);
        assertThat(cost.drainRate()).isNaN();
    }

    @Test
    void drainRateCountsTheBacklogAndTheChangesThatArriveMeanwhile() {
        FaultCost cost =
                measureFault(Fault.BACKLOG, millis -> Math.min(millis - 10, 2_000 + 3 * Math.max(0, millis - 8_000)));
        assertThat(cost.drainRate()).isCloseTo(3_000, withinPercentage(1));
        assertThat(cost.outageLagMillis()).isNaN();
    }

    /** {@code snapshotMillis} maps the time of a probe to its snapshot. */
    private static FaultCost measureFault(Fault fault, LongUnaryOperator snapshotMillis) {
        List<Observation> probes = LongStream.range(0, 1_500)
                .map(index -> 10 * index)
                .mapToObj(millis -> createProbe(toMicros(millis), toMicros(snapshotMillis.applyAsLong(millis))))
                .toList();
        FaultWindow window = new FaultWindow(fault.toString(), toMicros(2_000), toMicros(8_000), 0, toMicros(15_000));
        History history = new History(
                History.FORMAT_VERSION,
                WORKLOAD,
                EPOCH_MICROS,
                toMicros(15_000),
                probes,
                List.of(),
                List.of(window),
                0);
        return FaultCost.measureFault(history, window, VisibilityGap.listGaps(history));
    }

    private static Observation createProbe(long micros, long snapshotMicros) {
        Observation.Answer answer = new Observation.Answer(snapshotMicros, 0, new long[0], null);
        return new Observation(QueryTemplate.PROBE, 0, 1, 0, 0, micros, micros, micros, answer, null, null);
    }

    private static long toMicros(long millis) {
        return EPOCH_MICROS + 1_000 * millis;
    }
}
