package io.livemirror.client.jsonl;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RewindableInputTest {
    @Test
    void rereadsEveryUnreleasedByteFromMemoryAndFromItsFile() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] expected = new byte[40 << 20];
        random.nextBytes(expected);
        try (RewindableInput input = new RewindableInput(new ByteArrayInputStream(expected), 2 << 20)) {
            input.start();
            for (int releasedOffset = 0; releasedOffset < expected.length; ) {
                byte[] actual = input.readNBytes(1 + random.nextInt(1 << random.nextInt(18, 24)));
                assertThat(Arrays.equals(
                                actual, 0, actual.length, expected, releasedOffset, releasedOffset + actual.length))
                        .isTrue();
                releasedOffset += random.nextBoolean() ? actual.length : random.nextInt(actual.length);
                input.releaseBefore(releasedOffset);
                input.rewind();
            }
            assertThat(input.read()).isEqualTo(-1);
        }
    }
}
