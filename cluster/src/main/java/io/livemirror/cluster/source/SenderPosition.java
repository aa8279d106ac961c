package io.livemirror.cluster.source;

/**
 * Where a sender that keeps no state of its own resumes. The log saves it atomically with the transactions, and does not
 * interpret it.
 *
 * @param offset usually a position in the database's change log
 * @param stateId further bits of that position, or the id of an object in which the sender stores a larger state
 */
public record SenderPosition(long offset, long stateId) {
    public static final SenderPosition NONE = new SenderPosition(0, 0);
}
