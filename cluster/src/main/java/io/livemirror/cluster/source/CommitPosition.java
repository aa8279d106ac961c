package io.livemirror.cluster.source;

/** A committed entry of a source's log. */
public record CommitPosition(int sourceId, long term, long index) {
    /** Returns whether a log whose last entry has {@code lastTerm} and {@code lastIndex} ends before this entry. */
    public boolean isAfter(long lastTerm, long lastIndex) {
        return term > lastTerm || (term == lastTerm && index > lastIndex);
    }
}
