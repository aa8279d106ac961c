package io.livemirror.execution.aggregate;

import org.agrona.collections.LongHashSet;

/** Estimates how many of the groups that a thread moves out of its table it had moved out before. */
final class RepetitionSample {
    private static final int SAMPLE_SHIFT = Long.SIZE - 8;
    private static final int MAX_SIZE = 1 << 13;

    private final LongHashSet hashes = new LongHashSet();
    private int sampledCount;
    private int repeatedCount;

    void offerHash(long hash) {
        if (hash >>> SAMPLE_SHIFT == 0) {
            sampledCount++;
            boolean isRepeated = hashes.size() < MAX_SIZE ? !hashes.add(hash) : hashes.contains(hash);
            repeatedCount += isRepeated ? 1 : 0;
        }
    }

    /** Returns the repeated fraction of the hashes since the last call. */
    double takeRepeatedFraction() {
        double fraction = (double) repeatedCount / Math.max(1, sampledCount);
        sampledCount = 0;
        repeatedCount = 0;
        return fraction;
    }
}
