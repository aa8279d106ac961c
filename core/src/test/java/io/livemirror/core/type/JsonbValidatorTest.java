package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.LivemirrorException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonbValidatorTest {
    private static final String SAMPLE =
            "{\"\": [], \"\\n\": {}, \"a\": [0, -1.50, 10, -0.01, true, null], \"b\": \"x\\u001f\\\\\\\"/\", \"\u00e9\": false}";

    @Test
    void acceptsExactlyTheTextThatNormalizationKeeps() {
        SplittableRandom random = new SplittableRandom(1);
        String alphabet = "{}[]\",: \\/-.019abenu\u00e9";
        int acceptedCount = 0;
        for (int remaining = 50_000; remaining > 0; remaining--) {
            StringBuilder text = new StringBuilder(SAMPLE);
            for (int editCount = 1 + random.nextInt(2); editCount > 0; editCount--) {
                int index = random.nextInt(text.length());
                int letterIndex = random.nextInt(alphabet.length());
                text.replace(
                        index,
                        index + random.nextInt(2),
                        alphabet.substring(letterIndex, letterIndex + random.nextInt(2)));
            }
            byte[] bytes = text.toString().getBytes(UTF_8);
            boolean expected = isNormalized(text.toString());
            assertThat(JsonbValidator.isNormalized(bytes, 0, bytes.length))
                    .as("%s", text)
                    .isEqualTo(expected);
            acceptedCount += expected ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(5_000, 25_000);
    }

    private static boolean isNormalized(String text) {
        try {
            return JsonParser.parse(text).format().equals(text);
        } catch (LivemirrorException _) {
            return false;
        }
    }
}
