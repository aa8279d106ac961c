package io.livemirror.storage.index;

/** The hash of a key code, and the Bloom filter bits that are derived from it. Both are part of the run format. */
final class CodeHashes {
    private CodeHashes() {}

    /** A bijection whose high and low bits all depend on every bit of {@code code}. */
    static long computeHash(long code) {
        long hash = (code ^ (code >>> 32)) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
        return hash ^ (hash >>> 32);
    }

    /** All bits of a key are in one word of a filter, so a test costs one cache miss. */
    static int getFilterWordIndex(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    static long getFilterMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }
}
