package io.livemirror.execution.aggregate;

import org.agrona.collections.LongHashSet;

/** Estimates the fraction of rows whose key has appeared before, from the keys with the lowest hashes. Thread-safe. */
final class KeySample {
    private static final int MAX_SIZE = 1 << 11;

    private final LongHashSet sampledHashes = new LongHashSet();
    /** One in 2 to this power of the distinct keys is sampled. */
    private volatile int rateBitCount = 4;

    private long rowCount;

    void addRows(long[] hashes, int count) {
        long[] candidates = new long[count];
        int candidateCount = 0;
        int shift = Long.SIZE - rateBitCount;
        for (int index = 0; index < count; index++) {
            if (hashes[index] >>> shift == 0) {
                candidates[candidateCount++] = hashes[index];
            }
        }
        synchronized (this) {
            rowCount += count;
            for (int index = 0; index < candidateCount; index++) {
                if (isSampled(candidates[index])) {
                    sampledHashes.add(candidates[index]);
                }
            }
            if (sampledHashes.size() > MAX_SIZE) {
                rateBitCount = rateBitCount + 1;
                sampledHashes.removeIfLong(hash -> !isSampled(hash));
            }
        }
    }

    private boolean isSampled(long hash) {
        return hash >>> (Long.SIZE - rateBitCount) == 0;
    }

    synchronized long estimateDistinctCount() {
        return (long) sampledHashes.size() << rateBitCount;
    }

    synchronized double estimateRepeatedFraction() {
        return rowCount == 0 ? 0 : 1 - (double) estimateDistinctCount() / rowCount;
    }
}
