package io.livemirror.cluster.source.watermark;

import java.util.Arrays;

/**
 * Relates one source's commit timestamps to this node's steady clock. Each point says that every transaction that the
 * leader had received at that time has at most that commit timestamp. Lag derived from it survives any clock jump.
 */
final class ReceiptHistory {
    private static final int CAPACITY = 256;

    private final long[] commitMicros = new long[CAPACITY];
    private final long[] receiptMicros = new long[CAPACITY];
    private int count;

    synchronized void add(long commit, long receipt) {
        if (count > 0 && commit <= commitMicros[count - 1]) {
            if (commit == commitMicros[count - 1]) {
                receiptMicros[count - 1] = Math.max(receiptMicros[count - 1], receipt);
            }
            return;
        }
        if (count == CAPACITY) {
            thinOlderHalf();
        }
        commitMicros[count] = commit;
        receiptMicros[count++] = receipt;
    }

    /** Returns a time by which all received transactions are in the snapshot at {@code snapshotMicros}. */
    synchronized long findCoveredMicros(long snapshotMicros) {
        int index = Arrays.binarySearch(commitMicros, 0, count, snapshotMicros);
        int coveredIndex = index >= 0 ? index : -index - 2;
        if (coveredIndex >= 0) {
            return receiptMicros[coveredIndex];
        }
        return receiptMicros[0] - (commitMicros[0] - snapshotMicros);
    }

    /** Removing a point only makes the result earlier, so the bound on lag stays valid. */
    private void thinOlderHalf() {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (index % 2 == 0 || index >= CAPACITY / 2) {
                commitMicros[keptCount] = commitMicros[index];
                receiptMicros[keptCount++] = receiptMicros[index];
            }
        }
        count = keptCount;
    }
}
