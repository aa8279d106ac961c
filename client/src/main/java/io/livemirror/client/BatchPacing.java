package io.livemirror.client;

import java.util.List;

/**
 * What nodes ask of the small batches of each source.
 *
 * @param intervalMicros the time between two of them
 * @param periodMillis at most one is sent in each such period of the wall clock, so that all sources share frames, syncs and
 *     notices; 0 for no limit
 */
record BatchPacing(long intervalMicros, int periodMillis) {
    static final BatchPacing NONE = new BatchPacing(0, 0);

    /** Takes the longest interval, and the period that a majority asks for, so that one busy node delays no source. */
    static BatchPacing combineRequests(List<BatchPacing> requests) {
        if (requests.isEmpty()) {
            return NONE;
        }
        int[] periods =
                requests.stream().mapToInt(BatchPacing::periodMillis).sorted().toArray();
        return new BatchPacing(
                requests.stream().mapToLong(BatchPacing::intervalMicros).max().orElseThrow(),
                periods[(periods.length - 1) / 2]);
    }
}
