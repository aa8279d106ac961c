package io.livemirror.connector.kafka;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The hashes of some rows of a table, and its number of rows. */
final class RowSample {
    private final long[] sortedHashes;
    private final long rowCount;

    RowSample(LongStream hashes, long rowCount) {
        sortedHashes = hashes.sorted().toArray();
        this.rowCount = rowCount;
    }

    LongStream streamHashes() {
        return Arrays.stream(sortedHashes);
    }

    /** Returns 0 if the tables have no sampled row in common, unless both are empty. An equal row count only breaks a tie. */
    long computeSimilarity(RowSample other) {
        long commonCount = Arrays.stream(sortedHashes)
                .filter(hash -> Arrays.binarySearch(other.sortedHashes, hash) >= 0)
                .count();
        return 2 * commonCount + (rowCount == other.rowCount && (commonCount > 0 || rowCount == 0) ? 1 : 0);
    }

    boolean hasSameRows(RowSample other) {
        return rowCount == other.rowCount && Arrays.equals(sortedHashes, other.sortedHashes);
    }
}
