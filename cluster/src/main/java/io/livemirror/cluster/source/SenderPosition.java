package io.livemirror.cluster.source;

/**
 * Where a sender that keeps no state of its own resumes. The log saves it atomically with the transactions, and does not
 * interpret it.
 */
public record SenderPosition(long offset, long stateId) {
    public static final SenderPosition NONE = new SenderPosition(0, 0);
}
