package io.livemirror.execution.exchange;

/**
 * Consecutive words of one node's key set, as they are sent: the indexes of the node and the chunk, whether it is sparse,
 * and then the words or, if it is sparse, the distances between their set bits.
 */
record WordChunk(long[] values) {
    static final int WORD_COUNT = 1 << 15;

    private static final int HEADER_COUNT = 3;

    static WordChunk encodeWords(int nodeIndex, int chunkIndex, long[] words) {
        int start = chunkIndex * WORD_COUNT;
        int wordCount = Math.min(WORD_COUNT, words.length - start);
        int bitCount = 0;
        for (int index = 0; index < wordCount; index++) {
            bitCount += Long.bitCount(words[start + index]);
        }
        long[] values = new long[HEADER_COUNT + Math.min(bitCount, wordCount)];
        values[0] = nodeIndex;
        values[1] = chunkIndex;
        if (bitCount >= wordCount) {
            System.arraycopy(words, start, values, HEADER_COUNT, wordCount);
            return new WordChunk(values);
        }

        values[2] = 1;
        int previousBit = 0;
        int count = HEADER_COUNT;
        for (int index = 0; index < wordCount; index++) {
            for (long word = words[start + index]; word != 0; word &= word - 1) {
                int bit = index * Long.SIZE + Long.numberOfTrailingZeros(word);
                values[count++] = (long) bit - previousBit;
                previousBit = bit;
            }
        }
        return new WordChunk(values);
    }

    int getNodeIndex() {
        return (int) values[0];
    }

    int getChunkIndex() {
        return (int) values[1];
    }

    /** Sets this chunk's bits in {@code words}, and returns whether one was set already. */
    boolean addBits(long[] words) {
        int start = getChunkIndex() * WORD_COUNT;
        boolean isSparse = values[2] != 0;
        long repeatedBits = 0;
        long bit = 0;
        for (int index = HEADER_COUNT; index < values.length; index++) {
            bit += values[index];
            int wordIndex = start + (isSparse ? (int) (bit >>> 6) : index - HEADER_COUNT);
            long bits = isSparse ? 1L << bit : values[index];
            repeatedBits |= words[wordIndex] & bits;
            words[wordIndex] |= bits;
        }
        return repeatedBits != 0;
    }
}
