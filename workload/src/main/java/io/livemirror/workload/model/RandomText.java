package io.livemirror.workload.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Encoders of uuids, sentences, addresses and JSON documents, each of which is a function of one long. */
public final class RandomText {
    private static final int WORD_COUNT = 8_000;
    private static final int MAX_WORD_LENGTH = 16;
    private static final List<String> ONSETS = List.of(
            "t", "s", "r", "n", "l", "d", "m", "c", "p", "b", "f", "g", "h", "w", "v", "th", "st", "pr", "ch", "k");
    private static final List<String> VOWELS = List.of("e", "e", "a", "a", "o", "i", "i", "u", "ea", "ou");
    private static final List<String> ENDINGS = List.of("", "", "", "s", "n", "r", "t", "d", "l", "ng", "nt", "ly");
    private static final byte[][] WORDS = createWords();
    private static final WeightedChoice WORD_CHOICE = WeightedChoice.createZipf(16, WORD_COUNT, 1);
    private static final byte[] HEX_DIGITS = toBytes("0123456789abcdef");
    private static final Vocabulary STREET_TYPES =
            new Vocabulary(List.of(" Street", " Road", " Avenue", " Lane", " Square"), 40, 30, 15, 10, 5);
    private static final byte[] EMAIL_SUFFIX = toBytes(".example");
    private static final Vocabulary PLANS =
            new Vocabulary(List.of("free", "basic", "plus", "business", "enterprise"), 40, 25, 20, 10, 5);
    private static final List<byte[]> JSON_PARTS = Stream.of(
                    "{\"plan\": \"", "\", \"tags\": [\"", "\", \"", "\"], \"build\": ", "}")
            .map(RandomText::toBytes)
            .toList();

    /** The value of a document, divided by this, is the index of its plan. */
    public static final long PLAN_UNIT = 1L << 48;

    private RandomText() {}

    /** Returns the word with the frequency rank {@code index}, from 0. */
    public static String getWord(long index) {
        return new String(WORDS[(int) index], StandardCharsets.US_ASCII);
    }

    /** Returns an encoder of sentences, with Zipf(1) words, that are 0.5 to 1.5 times {@code meanLength} bytes long. */
    static TextEncoder createSentences(int meanLength) {
        Objects.checkIndex(meanLength * 3 / 2 + MAX_WORD_LENGTH, TextEncoder.MAX_LENGTH);
        return (value, target) -> {
            long bits = Hashing.mixBits(value);
            long minLength = meanLength / 2 + Hashing.toUniform(bits, meanLength);
            int length = 0;
            boolean startsSentence = true;
            while (length < minLength) {
                bits = Hashing.mixBits(bits + Hashing.GOLDEN_GAMMA);
                length = startsSentence ? appendName(bits, target, length) : appendWord(bits, target, length);
                startsSentence = Hashing.toUniform(bits >>> 32, 12) == 0 || length + 1 >= minLength;
                if (startsSentence) {
                    target[length++] = '.';
                }
                target[length++] = ' ';
            }
            return length - 1;
        };
    }

    static int encodeBinaryUuid(long value, byte[] target) {
        // The masks set version 4 and the variant.
        ByteBuffer.wrap(target)
                .putLong((Hashing.mixBits(value) & ~0xf000L) | 0x4000)
                .putLong((Hashing.mixBits(~value) >>> 2) | Long.MIN_VALUE);
        return 2 * Long.BYTES;
    }

    static int encodeUuid(long value, byte[] target) {
        int length = 36;
        int position = length;
        for (int index = encodeBinaryUuid(value, target) - 1; index >= 0; index--) {
            int digits = target[index];
            target[--position] = HEX_DIGITS[digits & 15];
            target[--position] = HEX_DIGITS[(digits >> 4) & 15];
            if (index >= 4 && index <= 10 && index % 2 == 0) {
                target[--position] = '-';
            }
        }
        return length;
    }

    static int encodeCity(long value, byte[] target) {
        return appendName(Hashing.mixBits(value), target, 0);
    }

    static int encodePersonName(long value, byte[] target) {
        long bits = Hashing.mixBits(value);
        int length = appendName(bits, target, 0);
        target[length] = ' ';
        return appendRareName(bits >>> 32, target, length + 1);
    }

    static int encodeEmail(long value, byte[] target) {
        long bits = Hashing.mixBits(value);
        int length = appendBytes(WORDS[(int) Hashing.toUniform(bits >>> 32, WORD_COUNT)], target, 0);
        length = appendNumber((bits >>> 16) & 1023, target, length);
        target[length] = '@';
        return appendBytes(EMAIL_SUFFIX, target, appendWord(bits, target, length + 1));
    }

    static int encodeAddress(long value, byte[] target) {
        long bits = Hashing.mixBits(value);
        int length = appendNumber(1 + ((bits >>> 10) & 511), target, 0);
        target[length] = ' ';
        length = appendRareName(bits >>> 32, target, length + 1);
        return appendBytes(STREET_TYPES.getBytes(STREET_TYPES.chooseIndex(bits)), target, length);
    }

    /** Returns the value of a random document. */
    static long chooseDocument(long bits) {
        return PLANS.chooseIndex(bits >>> 48) * PLAN_UNIT + (bits & (PLAN_UNIT - 1));
    }

    /** Encodes a document in the normal form of {@code jsonb}. */
    static int encodeDocument(long value, byte[] target) {
        int length = appendBytes(PLANS.getBytes(value / PLAN_UNIT), target, appendBytes(JSON_PARTS.get(0), target, 0));
        length = appendWord(value, target, appendBytes(JSON_PARTS.get(1), target, length));
        length = appendWord(value >>> 16, target, appendBytes(JSON_PARTS.get(2), target, length));
        length = appendNumber((value >>> 32) & 0xffff, target, appendBytes(JSON_PARTS.get(3), target, length));
        return appendBytes(JSON_PARTS.get(4), target, length);
    }

    /** Encodes the field {@code plan} of a document. */
    static int encodePlan(long value, byte[] target) {
        return PLANS.encodeText(value / PLAN_UNIT, target);
    }

    /** Copies {@code bytes} to {@code position} and returns the position after them. */
    static int appendBytes(byte[] bytes, byte[] target, int position) {
        System.arraycopy(bytes, 0, target, position, bytes.length);
        return position + bytes.length;
    }

    private static int appendWord(long bits, byte[] target, int position) {
        return appendBytes(WORDS[WORD_CHOICE.chooseIndex(bits)], target, position);
    }

    private static int appendName(long bits, byte[] target, int position) {
        return capitalizeWord(target, position, appendWord(bits, target, position));
    }

    private static int appendRareName(long bits, byte[] target, int position) {
        return capitalizeWord(
                target, position, appendBytes(WORDS[(int) Hashing.toUniform(bits, WORD_COUNT)], target, position));
    }

    private static int capitalizeWord(byte[] target, int start, int end) {
        target[start] = (byte) (target[start] + 'A' - 'a');
        return end;
    }

    private static int appendNumber(long number, byte[] target, int position) {
        int lastPosition = number < 10 ? position : appendNumber(number / 10, target, position);
        target[lastPosition] = (byte) ('0' + number % 10);
        return lastPosition + 1;
    }

    /** Creates distinct words. As in a natural language, the frequent ones are short. */
    private static byte[][] createWords() {
        Set<String> words = new LinkedHashSet<>();
        for (long state = 0; words.size() < WORD_COUNT; state += Hashing.GOLDEN_GAMMA) {
            long bits = Hashing.mixBits(state);
            long syllableCount = words.size() < 60 ? 1 : words.size() < 1_000 ? 2 : 2 + (bits & 1);
            StringBuilder word = new StringBuilder();
            for (int index = 0; index < syllableCount; index++) {
                bits = Hashing.mixBits(bits + 1);
                word.append(chooseElement(ONSETS, bits)).append(chooseElement(VOWELS, bits >>> 32));
            }
            words.add(word + chooseElement(ENDINGS, Hashing.mixBits(bits)));
        }
        return words.stream().map(RandomText::toBytes).toArray(byte[][]::new);
    }

    private static String chooseElement(List<String> values, long bits) {
        return values.get((int) Hashing.toUniform(bits, values.size()));
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
