package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;

/** Finds the saved entries of one source that the {@link ReplayPacer} admits, from their headers. For the log thread. */
final class PacedEntries {
    /** Above every sender's window, and below the backlog at which a replica counts as recovering. */
    private static final long MAX_DELAYED_BYTES = 24 << 20;

    private final RaftGroup group;
    private final ReplayPacer pacer;
    private long admittedIndex;
    private SourceState admittedState = SourceState.INITIAL;
    private boolean isDelayed;

    PacedEntries(RaftGroup group, ReplayPacer pacer) {
        this.group = group;
        this.pacer = pacer;
    }

    /** Returns the last entry up to {@code lastIndex} that may be replayed. */
    long admitEntries(long submittedIndex, SourceState submittedState, long lastIndex) {
        isDelayed = false;
        if (!pacer.isActive()) {
            return lastIndex;
        }
        if (admittedIndex <= submittedIndex) {
            admittedIndex = submittedIndex;
            admittedState = submittedState;
        }
        GroupLog log = group.getLog();
        for (; admittedIndex < lastIndex; admittedIndex++) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, admittedIndex + 1);
            // A transaction that has started holds memory and prevents checkpoints.
            if (entry instanceof SourceEntry.Changes changes
                    && changes.startIndex() < changes.endIndex()
                    && !admittedState.insideTransaction()
                    && log.countBytes(admittedIndex, lastIndex) < MAX_DELAYED_BYTES
                    && !pacer.tryAdmitEntry(
                            group.getGroupId(),
                            admittedState.progress().watermarkMicros(),
                            changes.progress().watermarkMicros(),
                            group::markChanged)) {
                isDelayed = true;
                return admittedIndex;
            }
            admittedState = entry == null ? admittedState : admittedState.apply(entry);
        }
        return lastIndex;
    }

    boolean isDelayed() {
        return isDelayed;
    }
}
