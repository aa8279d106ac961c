package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HuffmanCodecTest {
    /** Eight letters take 3 bits each, or 2 with contexts if vowels and consonants alternate. */
    @ParameterizedTest
    @CsvSource({"10003, false, 3", "10003, true, 2", "200003, false, 3", "200003, true, 2"})
    void shortAndSampledTextsUseContextsWhereTheyGain(int length, boolean alternates, int expectedBitsPerByte) {
        Random random = new Random(length);
        byte[] text = new byte[length];
        for (int index = 0; index < length; index++) {
            boolean isVowel = alternates ? index % 2 == 1 : random.nextBoolean();
            text[index] = (byte) (isVowel ? "aeio" : "bcdf").charAt(random.nextInt(4));
        }
        BatchOutput output = new BatchOutput();
        new HuffmanCodec().writeText(output, text, length);
        assertThat(output.advance(0)).isLessThan(length * expectedBitsPerByte / Byte.SIZE + 200);
        byte[] decoded = new byte[length];
        HuffmanDecoder.readText(new BatchInput(ByteBuffer.wrap(output.getBytes()), null), decoded, length);
        assertThat(decoded).isEqualTo(text);
    }
}
