package io.livemirror.connector.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamPacerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    /** The last two cases are steps of the server's clock. */
    @ParameterizedTest
    @CsvSource({"5, 0, 6", "5, 4, 2", "5, 50, 0", "10000, 0, 11", "5, -3600000, 6", "5, 3600000, 0"})
    void pauseEndsAtABoundedDelayAfterTheSendTime(long heartbeatMillis, long ageMillis, long expectedMillis) {
        StreamPacer pacer = new StreamPacer(heartbeatMillis * MILLISECOND_NANOS, 0, 0, 0);
        assertThat(pacer.computePauseNanos(-ageMillis * 1000, 0)).isEqualTo(expectedMillis * MILLISECOND_NANOS);
    }

    @Test
    void slowServerClockDoesNotEndThePauses() {
        StreamPacer pacer = new StreamPacer(5 * MILLISECOND_NANOS, 0, 0, 0);
        for (long second = 1; second < 1000; second++) {
            assertThat(pacer.computePauseNanos(second * 999_950, second * 1000 * MILLISECOND_NANOS))
                    .isEqualTo(6 * MILLISECOND_NANOS);
        }
    }

    @ParameterizedTest
    @CsvSource({"50, 16384", "2000, 120000", "20000, 0"})
    void bufferGrowsWithTheRoundTrip(long roundTripMicros, int expectedBytes) {
        assertThat(new StreamPacer(0, roundTripMicros * 1000, 0, 0).getBufferBytes())
                .isCloseTo(expectedBytes, within(1));
    }
}
