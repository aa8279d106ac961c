package io.livemirror.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryTemplate;
import java.time.Duration;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioEventTest {
    private static final long SECOND = Timestamps.MICROS_PER_SECOND;

    private final Report report = new Report();

    @Test
    void recoveryEndsAfterTheLastLateInterval() {
        assertThat(evaluateRecovery(Scenario.OVERLOAD, second -> second < 60 || second == 100))
                .isEqualTo(new TimeWindow(20 * SECOND, 101 * SECOND));
        assertThat(report.hasPassed()).isTrue();
        evaluateRecovery(Scenario.OVERLOAD, second -> second == 109);
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void silentSourceMustRecoverWithinFiveSeconds() {
        evaluateRecovery(Scenario.SOURCE_DOWN, second -> second < 84);
        assertThat(report.hasPassed()).isTrue();
        evaluateRecovery(Scenario.SOURCE_DOWN, second -> second < 85);
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void runThatEndsBehindHasNotRecovered() {
        assertThat(evaluateRecovery(Scenario.CATCH_UP, second -> second == 115).endMicros())
                .isEqualTo(120 * SECOND);
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void overloadStartsTwentySecondsAfterTheWarmUp() {
        ChangeMix mix = Scenario.OVERLOAD.createChangeMix(1_000, 0, Duration.ofSeconds(30));
        assertThat(LongStream.of(49, 50, 79, 80).mapToInt(second -> mix.getRateFactor(second * 1e6)))
                .containsExactly(1, 4, 4, 1);
    }

    private TimeWindow evaluateRecovery(Scenario scenario, LongPredicate isLateSecond) {
        return new ScenarioEvent(scenario, new TimeWindow(0, 120 * SECOND), report)
                .evaluateRecovery(LongStream.range(0, 1_200)
                        .map(index -> index * SECOND / 10)
                        .mapToObj(micros -> createProbe(micros, isLateSecond.test(micros / SECOND) ? 50_000 : 49_000))
                        .toList());
    }

    private static Observation createProbe(long micros, long lagMicros) {
        Observation.Answer answer = new Observation.Answer(micros - lagMicros, 0, new long[0], null);
        return new Observation(QueryTemplate.PROBE, 0, 0, 0, 0, micros, micros, micros, answer, null, null);
    }
}
