package io.livemirror.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileTimesTest {
    @ParameterizedTest
    @CsvSource({
        "written, 100, 200, 200, false",
        "copied, 100, 50, 100, true",
        "copied and renamed, 100, 50, 200, true",
        "written after the clock stepped back, 100, 50, 50, false",
        "renamed after that write, 100, 50, 60, false"
    })
    void onlyATimeThatWasSetShowsACopy(String history, long creation, long modification, long change, boolean isCopy) {
        FileTimes times = new FileTimes(
                Instant.ofEpochSecond(creation), Instant.ofEpochSecond(modification), Instant.ofEpochSecond(change));

        assertThat(times.isCopy(Duration.ZERO)).as(history).isEqualTo(isCopy);
    }
}
