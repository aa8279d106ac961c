package io.livemirror.storage.index;

import io.livemirror.core.file.PagedRange;

/** The Bloom filter of a {@link RunPartition}. All bits of a code are in one block, so a test costs one cache miss. */
enum CodeFilter {
    /** Five bits of one word, in files below {@link RunFile#VERSION}. With 12 bits per entry, 1% of absent codes pass. */
    WORD(1),
    /** One bit of each word of a cache line. With 10, 13 and 16 bits per entry, 1%, 0.3% and 0.1% of absent codes pass. */
    LINE(CodeFilter.LINE_WORD_COUNT);

    private static final int LINE_WORD_COUNT = 8;
    private static final int BIT_INDEX_BITS = 6;

    final int blockWordCount;

    CodeFilter(int blockWordCount) {
        this.blockWordCount = blockWordCount;
    }

    int getBlockBytes() {
        return blockWordCount * Long.BYTES;
    }

    /** {@code hash} is a result of {@link CodeHashes#computeHash}. Its top bits select the block, and its low 48 the bits. */
    static int getBlockIndex(long hash, int blockCount) {
        return (int) (((hash >>> Integer.SIZE) * blockCount) >>> Integer.SIZE);
    }

    void addHash(long[] words, int blockCount, long hash) {
        int start = getBlockIndex(hash, blockCount) * blockWordCount;
        if (this == WORD) {
            words[start] |= computeWordMask(hash);
            return;
        }
        for (int index = 0; index < LINE_WORD_COUNT; index++) {
            words[start + index] |= 1L << (hash >>> (index * BIT_INDEX_BITS));
        }
    }

    /**
     * Returns 1 if the block at {@code offset} has the bits of {@code hash}, and otherwise 0. See {@link
     * PagedRange#readLong(long, long)} for {@code origin}.
     */
    int testHash(PagedRange content, long origin, long offset, long hash) {
        if (this == WORD) {
            return Long.numberOfLeadingZeros(computeWordMask(hash) & ~content.readLong(origin, offset)) / Long.SIZE;
        }
        long result = 1;
        for (int index = 0; index < LINE_WORD_COUNT; index++) {
            result &= content.readLong(origin, offset + (long) index * Long.BYTES)
                    >>> (hash >>> (index * BIT_INDEX_BITS));
        }
        return (int) result;
    }

    private static long computeWordMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
