package io.livemirror.protocol.ingest;

/**
 * Identifies one of a sender's attempts to open a stream. The request of an attempt that timed out can reach the leader
 * after that of a later one, and must not supersede it.
 *
 * @param senderId is random, and constant for the lifetime of a sender
 * @param attemptNumber increases with each attempt of the sender
 * @param generation the number of senders that the source had had when it accepted this one, or 0 before that
 */
public record ConnectionAttempt(long senderId, long attemptNumber, long generation) {
    /** Returns whether the same sender made {@code other} after this attempt. */
    public boolean precedes(ConnectionAttempt other) {
        return senderId == other.senderId && attemptNumber < other.attemptNumber;
    }
}
