package io.livemirror.protocol.change;

import java.util.Arrays;

/**
 * The transactions and the heartbeat of a {@link ChangeBatch}. Transactions have consecutive sequences.
 *
 * @param firstSequence the sequence of the first transaction; without transactions, the covered sequence plus 1
 * @param fragmentIndex 0 if the first transaction starts in this batch, otherwise the number of earlier batches that
 *     hold a part of it
 * @param endsInsideTransaction whether the last transaction continues in the next batch
 * @param commitTimestamps one per transaction; every fragment of a transaction repeats it
 * @param heartbeatTimestamp follows all the transactions and covers {@link #getLastSequence}, or {@link #NO_HEARTBEAT}.
 *     A batch that ends inside a transaction has none.
 */
public record BatchHeader(
        long firstSequence,
        int fragmentIndex,
        boolean endsInsideTransaction,
        long[] commitTimestamps,
        long heartbeatTimestamp) {
    public static final long NO_HEARTBEAT = Long.MIN_VALUE;

    /** How far a timestamp may be ahead of the cluster's clock. */
    public static final long MAX_FUTURE_MICROS = 5_000_000;

    public int getTransactionCount() {
        return commitTimestamps.length;
    }

    /** Returns the sequence of the last transaction, whether or not it is complete. */
    public long getLastSequence() {
        return firstSequence + commitTimestamps.length - 1;
    }

    public boolean hasHeartbeat() {
        return heartbeatTimestamp != NO_HEARTBEAT;
    }

    /** Returns a header in which each commit timestamp is at least {@code floor} and at least the previous one. */
    public BatchHeader raiseTimestamps(long floor) {
        long[] raised = new long[commitTimestamps.length];
        long minimum = floor;
        for (int index = 0; index < raised.length; index++) {
            minimum = Math.max(minimum, commitTimestamps[index]);
            raised[index] = minimum;
        }
        return new BatchHeader(firstSequence, fragmentIndex, endsInsideTransaction, raised, heartbeatTimestamp);
    }

    /** Keeps the transactions from {@code startIndex} to {@code endIndex}. Cutting the end drops the heartbeat. */
    public BatchHeader slice(int startIndex, int endIndex) {
        boolean keepsEnd = endIndex == commitTimestamps.length;
        return new BatchHeader(
                firstSequence + startIndex,
                startIndex == 0 && endIndex > 0 ? fragmentIndex : 0,
                endsInsideTransaction && keepsEnd && startIndex < endIndex,
                Arrays.copyOfRange(commitTimestamps, startIndex, endIndex),
                keepsEnd ? heartbeatTimestamp : NO_HEARTBEAT);
    }
}
