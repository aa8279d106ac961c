package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Follows the committed entries of one source on any member, and truncates the log behind its checkpoints. */
public final class CommittedLog {
    private final RaftGroup group;
    private final GroupLog log;
    private final Deque<SourceEntry.Checkpoint> checkpoints = new ArrayDeque<>();
    private SourceState state = SourceState.INITIAL;
    private long index;
    private long boundaryIndex;
    private long checkpointCount;
    private long changeIndex;
    private long progressIndex;

    public CommittedLog(RaftGroup group) {
        this.group = group;
        log = group.getLog();
    }

    /** Reads the headers of newly committed entries. */
    public void advance() {
        Snapshot snapshot = log.getSnapshot();
        if (index < snapshot.index() || index > group.getCommitIndex()) {
            state = SourceEntryCodec.decodeSnapshot(snapshot.data()).state();
            index = snapshot.index();
            boundaryIndex = index;
            checkpoints.clear();
        }
        while (index < group.getCommitIndex()) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, ++index);
            if (entry != null) {
                apply(entry);
            }
            if (!state.insideTransaction()) {
                boundaryIndex = index;
            }
        }
    }

    public SourceState getState() {
        return state;
    }

    /**
     * Truncates the log behind the newest checkpoint that is at or before {@code neededIndex}. If the log holds more
     * than {@code maximumRetainedBytes}, it truncates regardless, and whoever needed the entries restores a checkpoint.
     */
    public void truncate(long neededIndex, long maximumRetainedBytes) {
        SourceEntry.Checkpoint chosen = null;
        while (!checkpoints.isEmpty()
                && (checkpoints.getFirst().cutIndex() <= neededIndex
                        || log.getRetainedWalBytes() > maximumRetainedBytes)) {
            chosen = checkpoints.removeFirst();
        }
        if (chosen != null) {
            SourceState cutState = SourceSnapshot.computeState(log, chosen.cutIndex());
            group.compact(chosen.cutIndex(), SourceEntryCodec.encodeSnapshot(cutState, chosen.name()));
        }
    }

    /** Returns the last committed entry that does not end inside a transaction. Replay stops there. */
    long getBoundaryIndex() {
        return boundaryIndex;
    }

    /** Returns the newest committed checkpoint, or null if there is none. */
    SourceEntry.@Nullable Checkpoint findCheckpoint() {
        if (!checkpoints.isEmpty()) {
            return checkpoints.getLast();
        }
        Snapshot snapshot = log.getSnapshot();
        String name = SourceEntryCodec.decodeSnapshot(snapshot.data()).checkpointName();
        return name == null ? null : new SourceEntry.Checkpoint(snapshot.index(), name);
    }

    /** Returns a number that increases with each committed checkpoint. */
    long getCheckpointCount() {
        return checkpointCount;
    }

    /** Returns whether rows, tables or files have changed since the newest checkpoint. */
    boolean hasChangesAfterCheckpoint() {
        return changeIndex > getCheckpointCutIndex();
    }

    /** Returns whether anything that a checkpoint records, even a heartbeat, follows the newest one. */
    boolean hasProgressAfterCheckpoint() {
        return Math.max(changeIndex, progressIndex) > getCheckpointCutIndex();
    }

    private long getCheckpointCutIndex() {
        return checkpoints.isEmpty()
                ? log.getSnapshot().index()
                : checkpoints.getLast().cutIndex();
    }

    private void apply(SourceEntry entry) {
        state = state.apply(entry);
        switch (entry) {
            case SourceEntry.Checkpoint checkpoint -> {
                checkpointCount++;
                if (checkpoint.cutIndex() > log.getSnapshot().index()) {
                    checkpoints.add(checkpoint);
                }
            }
            case SourceEntry.Changes changes when changes.startIndex() == changes.endIndex() -> progressIndex = index;
            case SourceEntry.Abandon _ -> progressIndex = index;
            case SourceEntry.AssignUploader _ -> {}
            default -> changeIndex = index;
        }
    }
}
