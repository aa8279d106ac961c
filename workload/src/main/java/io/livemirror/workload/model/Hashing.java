package io.livemirror.workload.model;

/** The SplitMix64 finalizer, from which all generated values derive, and conversions of its bits. */
public final class Hashing {
    /** The increment between consecutive SplitMix64 states. */
    public static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private Hashing() {}

    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    /** Maps the low 32 {@code bits} uniformly to {@code [0, bound)}, for a bound of at most 2^31. */
    public static long toUniform(long bits, long bound) {
        return ((bits & 0xffffffffL) * bound) >>> 32;
    }

    /** Maps the low 32 {@code bits} to {@code [0, bound)} with a long right tail, like weights and prices. */
    static long toSkewed(long bits, long bound) {
        return toUniform((bits & 0xffff) * ((bits >>> 16) & 0xffff), bound);
    }
}
