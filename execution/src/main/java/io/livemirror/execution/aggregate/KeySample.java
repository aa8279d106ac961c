package io.livemirror.execution.aggregate;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongHashSet;

/** Estimates the fraction of rows whose key has appeared before, from the keys with the lowest hashes. Thread-safe. */
final class KeySample {
    private static final int MAX_SIZE = 1 << 10;
    private static final int MAX_CANDIDATE_COUNT = 64;

    private final LongHashSet sampledHashes = new LongHashSet();
    /** One in 2 to this power of the distinct keys is sampled. */
    private volatile int rateBitCount;

    private volatile long distinctCount;
    private final AtomicLong rowCount = new AtomicLong();

    void addRows(long[] hashes, int count) {
        long[] candidates = new long[MAX_CANDIDATE_COUNT];
        for (int index = 0; index < count; ) {
            long mask = getMask();
            int candidateCount = 0;
            for (; index < count && candidateCount < candidates.length; index++) {
                if ((hashes[index] & mask) == 0) {
                    candidates[candidateCount++] = hashes[index];
                }
            }
            if (candidateCount > 0) {
                addCandidates(candidates, candidateCount);
            }
        }
        rowCount.addAndGet(count);
    }

    private synchronized void addCandidates(long[] hashes, int count) {
        for (int index = 0; index < count; index++) {
            if ((hashes[index] & getMask()) == 0) {
                sampledHashes.add(hashes[index]);
            }
        }
        if (sampledHashes.size() > MAX_SIZE) {
            rateBitCount = rateBitCount + 1;
            sampledHashes.removeIfLong(hash -> (hash & getMask()) != 0);
        }
        distinctCount = (long) sampledHashes.size() << rateBitCount;
    }

    /** Returns the bits that are 0 in a sampled hash. */
    private long getMask() {
        return ~(-1L >>> rateBitCount);
    }

    long estimateDistinctCount() {
        return distinctCount;
    }

    double estimateRepeatedFraction() {
        long count = rowCount.get();
        return count == 0 ? 0 : 1 - (double) distinctCount / count;
    }
}
