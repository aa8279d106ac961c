package io.livemirror.cluster.source.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.entry.SourceProgress;
import org.junit.jupiter.api.Test;

/** A member that is behind the horizon, after the source's clock has jumped backward. */
class SourceClockTest {
    private static final long COMMIT_MICROS = 7_000_000;

    private final SourceClock clock = new SourceClock(1, SourceProgress.INITIAL, () -> COMMIT_MICROS + 100);

    @Test
    void transactionAboveTheWatermarkKeepsItsAge() {
        clock.recordContact(COMMIT_MICROS, COMMIT_MICROS - 1, 8_000_000);

        SourceProgress.Contact contact = clock.recordContact(COMMIT_MICROS, COMMIT_MICROS - 1, 8_100_000);

        assertThat(contact.sourceClockMicros() - COMMIT_MICROS).isBetween(99_900L, 100_000L);
    }

    @Test
    void transactionBelowTheWatermarkAndTheHorizonExpires() {
        clock.recordContact(COMMIT_MICROS, COMMIT_MICROS - 1, 8_000_000);

        SourceProgress.Contact contact = clock.recordContact(COMMIT_MICROS + 1, COMMIT_MICROS, 8_100_000);

        assertThat(contact.sourceClockMicros()).isEqualTo(COMMIT_MICROS + 1);
    }
}
