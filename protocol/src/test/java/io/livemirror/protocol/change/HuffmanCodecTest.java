package io.livemirror.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HuffmanCodecTest {
    /** Some leave a context without symbols, or with only one. */
    private static final List<List<String>> VOCABULARIES = List.of(
            List.of("the ", "parcel ", "was ", "late. ", "Refund ", "4711, "),
            List.of("посылка ", "опоздала ", "小包", "遅延。"),
            List.of("ab"),
            List.of("\0"),
            List.of("0", "1", "x"));

    private final Random random = new Random(1);
    private final HuffmanCodec codec = new HuffmanCodec();

    @Test
    void everyEncodingRestoresItsText() {
        Set<Integer> codeCounts = new HashSet<>();
        for (int round = 0; round < 2_000; round++) {
            byte[] text = createText();
            byte[] encoded = encodeText(text);
            codeCounts.add((int) encoded[0]);

            assertThat(decodeText(encoded, text.length)).isEqualTo(text);
        }
        assertThat(codeCounts).containsExactlyInAnyOrder(0, 1, HuffmanCodec.CONTEXT_COUNT);
    }

    /** The batch's checksum detects damage. A sender can still compute one for malformed codes. */
    @Test
    void malformedCodesFailOnlyAsProtocolViolations() {
        int errorCount = 0;
        for (int round = 0; round < 2_000; round++) {
            byte[] text = createText();
            byte[] encoded = encodeText(text);
            encoded[random.nextInt(Math.min(150, encoded.length))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            try {
                decodeText(encoded, text.length);
            } catch (LivemirrorException e) {
                assertThat(e.getSqlState()).isEqualTo(SqlState.PROTOCOL_VIOLATION);
                errorCount++;
            }
        }
        assertThat(errorCount).isGreaterThan(200);
    }

    private byte[] createText() {
        List<String> words = VOCABULARIES.get(random.nextInt(VOCABULARIES.size()));
        int length = random.nextInt(1, 1 << random.nextInt(8, 15));
        StringBuilder sentence = new StringBuilder();
        while (sentence.length() < length) {
            sentence.append(words.get(random.nextInt(words.size())));
        }
        byte[] text = Arrays.copyOf(sentence.toString().getBytes(UTF_8), length);
        for (int count = random.nextBoolean() ? 0 : length >> random.nextInt(10); count > 0; count--) {
            text[random.nextInt(length)] = (byte) random.nextInt();
        }
        return text;
    }

    private byte[] encodeText(byte[] text) {
        BatchOutput output = new BatchOutput();
        codec.writeText(output, text, text.length);
        return output.finish();
    }

    private static byte[] decodeText(byte[] encoded, int length) {
        BatchInput input = new BatchInput(ByteBuffer.wrap(encoded), null);
        byte[] text = new byte[length];
        HuffmanDecoder.readText(input, text, length);
        input.checkEnd();
        return text;
    }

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
