package io.livemirror.execution.function.regex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The limits of the automata. The differential tests compare matches with PostgreSQL's. */
class RegexTest {
    @Test
    void patternWithMoreStatesThanTheCacheHoldsMatchesInBoundedMemory() {
        Regex regex = new Regex("a[aé]{20}$", "", CharacterRules.UNICODE);
        Random random = new Random(1);
        for (int iteration = 0; iteration < 100; iteration++) {
            String text =
                    random.ints(300, 0, 2).mapToObj(bit -> bit == 0 ? "a" : "é").collect(Collectors.joining());
            assertThat(regex.occursIn(text)).isEqualTo(text.charAt(text.length() - 21) == 'a');
        }
        assertThat(regex.getRetainedBytes()).isLessThan(3 << 20);
    }

    @Test
    void nestedBoundsBeyondTheStateLimitFail() {
        assertThatThrownBy(() -> new Regex("(?:(?:.{255}){255}){255}", "", CharacterRules.UNICODE).occursIn("a"))
                .hasMessageContaining("too complex");
    }
}
