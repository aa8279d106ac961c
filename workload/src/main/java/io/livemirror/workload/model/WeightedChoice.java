package io.livemirror.workload.model;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Samples an index with given weights by one lookup in a table of quantiles. */
public final class WeightedChoice {
    private final short[] indexByQuantile;

    /** Creates a choice that consumes {@code bitCount} random bits, which bounds the resolution of the weights. */
    public WeightedChoice(int bitCount, double... weights) {
        indexByQuantile = new short[1 << bitCount];
        double totalWeight = Arrays.stream(weights).sum();
        double cumulativeWeight = 0;
        int start = 0;
        for (int index = 0; index < weights.length; index++) {
            cumulativeWeight += weights[index];
            int end = (int) Math.round(cumulativeWeight / totalWeight * indexByQuantile.length);
            Arrays.fill(indexByQuantile, start, end, (short) index);
            start = end;
        }
    }

    /** Returns a choice among {@code count} indexes in which index i has the weight {@code (i + 1)^-exponent}. */
    public static WeightedChoice createZipf(int bitCount, int count, double exponent) {
        return new WeightedChoice(
                bitCount,
                IntStream.rangeClosed(1, count)
                        .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                        .toArray());
    }

    /** Returns the index that the low bits of {@code bits} select. */
    public int chooseIndex(long bits) {
        return indexByQuantile[(int) bits & (indexByQuantile.length - 1)];
    }
}
