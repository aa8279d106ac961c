package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the one current stream of a source on this node, or redirects it to the leader. Runs on the log thread. */
public final class IngestCoordinator {
    /** How long a stream waits for an election to end before its sender is told to try any node. */
    private static final long ELECTION_WAIT_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private final RaftGroup group;
    private final SteadyClock clock;
    private @Nullable SenderStream stream;
    private boolean opened;
    private long openTerm;
    private long leaderKnownMicros;
    private @Nullable String error;
    private long errorSequence;

    public IngestCoordinator(RaftGroup group, SteadyClock clock) {
        this.group = group;
        this.clock = clock;
    }

    /**
     * Makes {@code newStream} the current stream, unless it is a late request of the current stream's sender. The frames
     * that the previous stream has not logged are discarded.
     */
    public void attach(SenderStream newStream, SourceState committedState) {
        if (newStream.isSupersededIn(committedState)) {
            newStream.reject(createSupersededError());
            return;
        }
        if (stream != null && (newStream.precedes(stream) || newStream.isOlderThan(stream))) {
            newStream.redirect(group.getLeaderId());
            return;
        }
        rejectStream(createSupersededError());
        stream = newStream;
        opened = false;
        newStream.setInputListener(group::markChanged);
        group.markChanged();
    }

    /**
     * Logs and acknowledges what it can.
     *
     * @param tail is null unless this member leads
     * @param savedIndex the last entry that may be acknowledged
     */
    public void process(@Nullable LogTail tail, long savedIndex) {
        redirectIfObsolete(tail);
        if (tail == null) {
            return;
        }
        if (stream != null && !opened && stream.isSupersededIn(tail.getState())) {
            stream.reject(createSupersededError());
            stream = null;
        }
        if (stream != null && group.canAppend()) {
            if (!opened) {
                opened = true;
                openTerm = group.getTerm();
                stream.open(tail);
            }
            stream.logBatches(tail);
        }
        if (group.canAppend()
                && tail.getState().insideTransaction()
                && (stream == null || !stream.canCompleteTransaction())) {
            tail.append(new SourceEntry.Abandon(), LogEntry.NO_BYTES);
        }
        long sequence = tail.getState().progress().sequence();
        LivemirrorException rejection = stream == null ? null : stream.acknowledge(savedIndex);
        if (rejection != null) {
            error = rejection.getMessage();
            errorSequence = sequence;
        } else if (sequence > errorSequence) {
            error = null;
        }
    }

    /** Returns the latest rejection, unless a transaction has been accepted since. */
    public @Nullable String getError() {
        return group.isLeader() ? error : null;
    }

    public boolean hasSender() {
        return stream != null && opened && group.isLeader();
    }

    /** Ends the current stream, if there is one, with an error. */
    public void rejectStream(LivemirrorException cause) {
        if (stream != null) {
            stream.reject(cause);
        }
    }

    private void redirectIfObsolete(@Nullable LogTail tail) {
        if (stream == null) {
            return;
        }
        if (group.getSuccessorId() != 0) {
            // The sender reconnects while the successor holds its election.
            stream.redirect(group.getSuccessorId());
        }
        int leaderId = group.getResponsiveLeaderId();
        if (tail != null) {
            leaderKnownMicros = clock.getMicros();
        }
        boolean obsolete = tail == null || (opened && openTerm != group.getTerm());
        // A leader that has resigned within its term is cut off, and will not hear the election's result.
        boolean cutOff = opened && openTerm == group.getTerm();
        if (obsolete
                && (leaderId != 0
                        || cutOff
                        || clock.getMicros() - Math.max(leaderKnownMicros, stream.getOpenMicros())
                                > ELECTION_WAIT_MICROS)) {
            stream.redirect(leaderId);
        }
        if (stream.isEnded()) {
            stream = null;
        }
    }

    private static LivemirrorException createSupersededError() {
        return new LivemirrorException(
                SqlState.OBJECT_IN_USE, "a newer connection has taken over sending this source's change log");
    }
}
