package io.livemirror.workload.generator;

import io.livemirror.workload.model.Hashing;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A SplitMix64 sequence with the distributions that the generator needs. Its values are equal on every JVM. */
final class RandomStream {
    private static final double ZIPF_POWER = 0.1;
    /** Chosen so that rank 1 has exactly its Zipf weight. The other ranks are within 2% of theirs. */
    private static final double ZIPF_LOWER_BOUND = StrictMath.pow(1.5, ZIPF_POWER) - ZIPF_POWER;

    private static final double ZIPF_UPPER_BOUND = StrictMath.pow(RowPool.RECENT_ROW_COUNT + 0.5, ZIPF_POWER);
    private static final double[] EXPONENTIAL_QUANTILES = computeExponentialQuantiles();

    private long state;

    RandomStream(long seed) {
        state = seed;
    }

    long nextBits() {
        state += Hashing.GOLDEN_GAMMA;
        return Hashing.mixBits(state);
    }

    /** Returns an exponentially distributed value with mean 1. */
    double nextExponential() {
        return EXPONENTIAL_QUANTILES[(int) nextBits() & (EXPONENTIAL_QUANTILES.length - 1)];
    }

    /** Returns a rank in {@code [1, maxRank]} with Zipf(0.9). The inverse of its integral is a tenth power. */
    int nextZipfRank(int maxRank) {
        while (true) {
            double root = ZIPF_LOWER_BOUND + (nextBits() >>> 11) * 0x1p-53 * (ZIPF_UPPER_BOUND - ZIPF_LOWER_BOUND);
            double square = root * root;
            double fourthPower = square * square;
            int rank = Math.max(1, (int) (fourthPower * fourthPower * square + 0.5));
            if (rank <= maxRank) {
                return rank;
            }
        }
    }

    private static double[] computeExponentialQuantiles() {
        int count = 256;
        double[] quantiles = IntStream.range(0, count)
                .mapToDouble(index -> -StrictMath.log((index + 0.5) / count))
                .toArray();
        double mean = Arrays.stream(quantiles).sum() / count;
        return Arrays.stream(quantiles).map(quantile -> quantile / mean).toArray();
    }
}
