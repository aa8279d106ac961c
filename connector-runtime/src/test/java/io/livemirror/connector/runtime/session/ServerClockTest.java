package io.livemirror.connector.runtime.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The node's wall clock equals its monotonic clock here. */
class ServerClockTest {
    private static final long SKEW_MICROS = 2_000_000;

    private final ServerClock clock = new ServerClock();

    @Test
    void changeThatIsDelayedByTheSkewHasThatAge() {
        clock.addSample(0, SKEW_MICROS + 100, 200);

        assertThat(clock.computeAgeMicros(300, 300, 300)).isEqualTo(SKEW_MICROS + 100);
    }

    @Test
    void delayedReplyDoesNotHideTheSkew() {
        clock.addSample(0, SKEW_MICROS, SKEW_MICROS);

        assertThat(clock.computeAgeMicros(SKEW_MICROS, SKEW_MICROS, SKEW_MICROS))
                .isEqualTo(SKEW_MICROS);
    }

    @Test
    void slowRequestIsNoSkewButAJumpIs() {
        clock.addSample(0, 100, 200);
        clock.addSample(10_000, 90_000, 90_100);
        assertThat(clock.computeAgeMicros(90_000, 95_000, 95_000)).isZero();

        clock.addSample(100_000, SKEW_MICROS + 100_100, 100_200);
        assertThat(clock.computeAgeMicros(105_000, 105_000, 105_000)).isEqualTo(SKEW_MICROS + 100);

        clock.addSample(110_000, 110_100, 110_200);
        assertThat(clock.computeAgeMicros(110_100, 115_000, 115_000)).isZero();
    }
}
