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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Follows the committed entries of one source on any member, and truncates the log behind its checkpoints. */
public final class CommittedLog {
    /** Above this retention, entries are truncated even if a follower or the replay needs them. */
    private static final double FORCED_TRUNCATION_RETENTION = 0.5;

    /** Heartbeats are truncated at this retention, or when there are {@link #MAX_HEARTBEAT_COUNT} of them. */
    private static final double HEARTBEAT_TRUNCATION_RETENTION = 1.0 / 16;

    private static final int MAX_HEARTBEAT_COUNT = 2_048;
    private static final int ENTRIES_PER_SAVED_STATE = 64;

    private final RaftGroup group;
    private final GroupLog log;
    private final Deque<SourceEntry.Checkpoint> checkpoints = new ArrayDeque<>();
    /** The states at some indexes, without which a truncation would decode every header on the log thread. */
    private final NavigableMap<Long, SourceState> savedStates = new TreeMap<>();

    private SourceState state = SourceState.INITIAL;
    private long index;
    private long boundaryIndex;
    private long checkpointCount;

    /** The last entry that changed rows, tables or files. */
    private long changeIndex;
    /** The entries inside the open transaction that {@linkplain SourceEntry#controlsCheckpoints control checkpoints}. */
    private final NavigableSet<Long> checkpointControlIndexes = new TreeSet<>();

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
            changeIndex = index;
            checkpointControlIndexes.clear();
            checkpoints.clear();
            savedStates.clear();
        }
        while (index < group.getCommitIndex()) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, ++index);
            if (entry != null) {
                apply(entry);
            }
            if (!state.insideTransaction()) {
                boundaryIndex = index;
                checkpointControlIndexes.clear();
            }
            if (index % ENTRIES_PER_SAVED_STATE == 0) {
                savedStates.put(index, state);
            }
        }
        if (state.insideTransaction()) {
            // Replay stops before the transaction, and so before any such entry inside it.
            group.setOpenTransaction(
                    state.progress().sequence() + 1, boundaryIndex, !checkpointControlIndexes.isEmpty());
        } else {
            group.clearOpenTransaction();
        }
    }

    public SourceState getState() {
        return state;
    }

    /**
     * Truncates the log behind the newest checkpoint that is at or before {@code neededIndex}. If the log holds too much,
     * it truncates regardless, and whoever needed the entries restores a checkpoint.
     */
    public void truncate(long neededIndex) {
        if (checkpoints.isEmpty() && hasChangesAfterCheckpoint()) {
            return;
        }
        double retention = group.computeRetention();
        long limitIndex = retention > FORCED_TRUNCATION_RETENTION ? index : Math.min(index, neededIndex);
        SourceEntry.Checkpoint chosen = null;
        while (!checkpoints.isEmpty() && checkpoints.getFirst().cutIndex() <= limitIndex) {
            chosen = checkpoints.removeFirst();
        }
        if (chosen != null) {
            compact(chosen.cutIndex(), chosen.name());
            return;
        }
        // A checkpoint stays valid across entries that change no data, so an idle source needs no new one.
        long heartbeatCount = limitIndex - log.getSnapshot().index();
        if (checkpoints.isEmpty()
                && heartbeatCount > 0
                && (heartbeatCount >= MAX_HEARTBEAT_COUNT
                        || retention >= HEARTBEAT_TRUNCATION_RETENTION
                        || group.isIdleInOldSegment()
                        || group.delaysErasure())) {
            compact(limitIndex, findCheckpointName());
        }
    }

    /** Returns the last committed entry that does not end inside a transaction. Replay stops there. */
    long getBoundaryIndex() {
        return boundaryIndex;
    }

    /** Returns the entries after {@code afterIndex} that control checkpoints and are inside the open transaction. */
    List<Long> listCheckpointControlIndexes(long afterIndex) {
        return List.copyOf(checkpointControlIndexes.tailSet(afterIndex, false));
    }

    /** Returns the newest committed checkpoint, or null if there is none. */
    @Nullable
    String findCheckpointName() {
        return checkpoints.isEmpty()
                ? SourceEntryCodec.decodeSnapshot(log.getSnapshot().data()).checkpointName()
                : checkpoints.getLast().name();
    }

    /** Returns the newest committed checkpoint, with the latest state at which it holds all the data. */
    public SourceSnapshot describeCheckpoint() {
        return new SourceSnapshot(
                hasChangesAfterCheckpoint() ? SourceSnapshot.computeState(log, getCheckpointCutIndex()) : state,
                findCheckpointName());
    }

    /** Returns the entry after which replay continues from the newest checkpoint. */
    long getCheckpointCutIndex() {
        return checkpoints.isEmpty()
                ? log.getSnapshot().index()
                : checkpoints.getLast().cutIndex();
    }

    /** Returns a number that increases with each committed checkpoint. */
    long getCheckpointCount() {
        return checkpointCount;
    }

    /** Returns whether rows, tables or files have changed since the newest checkpoint. */
    boolean hasChangesAfterCheckpoint() {
        return changeIndex > getCheckpointCutIndex();
    }

    private void compact(long cutIndex, @Nullable String checkpointName) {
        Map.Entry<Long, SourceState> nearest = savedStates.floorEntry(cutIndex);
        SourceState cutState = nearest == null
                ? SourceSnapshot.computeState(log, cutIndex)
                : nearest.getValue().applyRange(log, nearest.getKey(), cutIndex);
        savedStates.headMap(cutIndex, true).clear();
        group.compact(
                cutIndex,
                SourceEntryCodec.encodeSnapshot(new SourceSnapshot(cutState, checkpointName), log.getDigest(cutIndex)));
    }

    private void apply(SourceEntry entry) {
        state = state.apply(entry);
        if (entry.controlsCheckpoints()) {
            checkpointControlIndexes.add(index);
        }
        switch (entry) {
            case SourceEntry.Checkpoint checkpoint
            when state.insideTransaction() && checkpoint.isSupersededBy(findCheckpointName()) -> {}
            case SourceEntry.Checkpoint checkpoint -> {
                checkpointCount++;
                // The log may already be truncated beyond the cut, across entries that change no data.
                long cutIndex =
                        Math.max(checkpoint.cutIndex(), log.getSnapshot().index());
                checkpoints.add(new SourceEntry.Checkpoint(cutIndex, checkpoint.name()));
            }
            case SourceEntry.Changes changes when changes.startIndex() == changes.endIndex() -> {}
            case SourceEntry.Abandon _,
                    SourceEntry.Open _,
                    SourceEntry.Close _,
                    SourceEntry.Skip _,
                    SourceEntry.Barrier _,
                    SourceEntry.AssignUploader _ -> {}
            default -> changeIndex = index;
        }
    }
}
