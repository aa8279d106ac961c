package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VisibilityCodecTest {
    @Test
    void decodesAnyRangeOfRandomRuns() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 2000; iteration++) {
            long[] words = random.longs(random.nextInt(1, 400)).toArray();
            for (int runCount = random.nextInt(5); runCount > 0; runCount--) {
                int start = random.nextInt(words.length);
                Arrays.fill(words, start, random.nextInt(start, words.length + 1), random.nextLong(-1, 1));
            }
            ByteBuffer encoded = ByteBuffer.allocate(VisibilityCodec.computeMaxBytes(words.length));
            VisibilityCodec.encodeWords(words, words.length, encoded);
            int firstWordIndex = random.nextInt(words.length);
            long[] decoded = random.longs(random.nextInt(1, 400)).toArray();
            VisibilityCodec.decodeWords(encoded.flip(), firstWordIndex, decoded.length, decoded);
            assertThat(decoded).isEqualTo(Arrays.copyOfRange(words, firstWordIndex, firstWordIndex + decoded.length));
        }
    }
}
