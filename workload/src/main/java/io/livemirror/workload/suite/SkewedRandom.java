package io.livemirror.workload.suite;

import io.livemirror.workload.model.Hashing;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;

/** A seeded stream of numbers and of text from a vocabulary whose word frequencies follow Zipf's law. */
final class SkewedRandom {
    private static final int WORD_COUNT = 50_000;
    private static final String CONSONANTS = "tnsrldmkpbgv";
    private static final String VOWELS = "aeiou";
    private static final List<String> WORDS =
            IntStream.range(0, WORD_COUNT).mapToObj(SkewedRandom::createWord).toList();

    private final SplittableRandom random;

    /** Equal arguments give equal streams. */
    SkewedRandom(String streamName, long streamIndex) {
        random = new SplittableRandom(Hashing.mixBits(streamName.hashCode() * Hashing.GOLDEN_GAMMA + streamIndex));
    }

    long nextUniform(long bound) {
        return random.nextLong(bound);
    }

    /** Returns a value below {@code bound}, with a probability of about {@code 1 / (value + 1)} times a constant. */
    long nextSkewed(long bound) {
        return Math.min(bound, (long) StrictMath.pow(bound + 1.0, random.nextDouble())) - 1;
    }

    <T> T nextElement(List<T> elements) {
        return elements.get((int) nextSkewed(elements.size()));
    }

    UUID nextUuid() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    String nextWord(int vocabularySize) {
        return WORDS.get((int) nextSkewed(vocabularySize));
    }

    String nextWords(int minCount, int maxCount, String separator) {
        StringJoiner words = new StringJoiner(separator);
        for (int count = random.nextInt(minCount, maxCount + 1); count > 0; count--) {
            words.add(nextWord(WORD_COUNT));
        }
        return words.toString();
    }

    String nextSentence(int minWordCount, int maxWordCount) {
        String words = nextWords(minWordCount, maxWordCount, " ");
        return Character.toUpperCase(words.charAt(0)) + words.substring(1);
    }

    /** Frequent words are short, and one word in 97 has a letter outside ASCII. */
    private static String createWord(int rank) {
        StringBuilder word = new StringBuilder();
        int syllableCount = CONSONANTS.length() * VOWELS.length();
        for (int digits = rank + 1; digits > 0; digits /= syllableCount) {
            word.append(CONSONANTS.charAt(digits % CONSONANTS.length()))
                    .append(VOWELS.charAt(digits % VOWELS.length()));
        }
        return word + (rank % 97 == 96 ? "né" : List.of("n", "ry", "st", "ble").get(rank % 7 % 4));
    }
}
