package io.livemirror.storage.rowgroup;

import java.util.Arrays;

/** Operations on bitmaps that are arrays of words. */
public final class Bitmaps {
    private Bitmaps() {}

    public static int countWords(int bitCount) {
        return Math.ceilDiv(bitCount, Long.SIZE);
    }

    public static boolean isSet(long[] words, int bit) {
        return (words[bit >>> 6] & (1L << bit)) != 0;
    }

    static long[] createFull(int bitCount) {
        long[] words = new long[countWords(bitCount)];
        Arrays.fill(words, -1L);
        retainRange(words, words.length, 0, bitCount);
        return words;
    }

    /** Clears the bits of the first {@code wordCount} words that are outside {@code [fromBit, toBit)}. */
    public static void retainRange(long[] words, int wordCount, int fromBit, int toBit) {
        Arrays.fill(words, 0, Math.min(wordCount, fromBit >>> 6), 0);
        if (fromBit >>> 6 < wordCount) {
            words[fromBit >>> 6] &= -1L << fromBit;
        }
        if (toBit >>> 6 < wordCount) {
            words[toBit >>> 6] &= (1L << toBit) - 1;
            Arrays.fill(words, (toBit >>> 6) + 1, wordCount, 0);
        }
    }

    static int countSetBits(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    static int[] listSetBits(long[] words) {
        int[] bits = new int[countSetBits(words)];
        int count = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                bits[count++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return bits;
    }
}
