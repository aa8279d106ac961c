package io.livemirror.cluster.source.entry;

import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What replaces the truncated prefix of a source's log.
 *
 * @param checkpointName the checkpoint that holds the rows, or null if the prefix changes no data
 */
public record SourceSnapshot(SourceState state, @Nullable String checkpointName) {
    /** Returns the state at {@code index}, which is at or after the log's snapshot. */
    public static SourceState computeState(GroupLog log, long index) {
        Snapshot snapshot = log.getSnapshot();
        return SourceEntryCodec.decodeSnapshot(snapshot.data()).state().applyRange(log, snapshot.index(), index);
    }
}
