package io.livemirror.cluster.source;

import io.livemirror.core.error.LivemirrorException;

/** Receives the results of one {@link IngestStream}. Calls come in order from the log thread and must not block. */
public interface IngestListener {

    /** Returns whether the sender cannot reach its database from this node. The leadership then moves to another serving member. */
    default boolean isCutOff() {
        return false;
    }

    /** Precedes {@link #onOpened} with the position that was saved with {@code savedSequence}. */
    default void onResumePosition(SenderPosition position) {}

    /** The stream accepts batches. The sender continues with {@code savedSequence + 1}, or an earlier sequence. */
    void onOpened(long savedSequence, long watermarkMicros);

    /**
     * Reports progress that survives any crash.
     *
     * @param savedBatchCount how many of this stream's batches are saved or were skipped as redelivered; it lets a
     *     sender continue a transaction that is larger than its window
     */
    void onSaved(long savedSequence, long watermarkMicros, long savedBatchCount);

    /** Ends the stream, because this node does not lead. {@code leaderNodeId} is 0 if no leader is known. */
    void onNotLeader(int leaderNodeId);

    /**
     * Ends the stream because of an error that a retry cannot fix. All earlier valid transactions have been reported
     * by {@link #onSaved}.
     */
    void onRejected(LivemirrorException error);
}
