package io.livemirror.storage.index;

/** The hash of a key code, which is part of the run format. */
final class CodeHashes {
    private CodeHashes() {}

    /** A bijection whose high and low bits all depend on every bit of {@code code}. */
    static long computeHash(long code) {
        long hash = (code ^ (code >>> 32)) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
        return hash ^ (hash >>> 32);
    }
}
