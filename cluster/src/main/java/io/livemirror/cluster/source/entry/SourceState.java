package io.livemirror.cluster.source.entry;

import io.livemirror.log.raft.GroupLog;
import java.util.Collections;
import java.util.SortedMap;

/**
 * The state that follows from the headers of a prefix of a source's log.
 *
 * @param insideTransaction whether the prefix ends with the fragments of an incomplete transaction
 * @param catalogVersion the catalog whose tables, with {@code tableVersions}, were logged last
 */
public record SourceState(
        SourceProgress progress,
        boolean insideTransaction,
        boolean finished,
        long catalogVersion,
        SortedMap<Integer, Integer> tableVersions,
        SourceEntry.Open sender) {
    public static final SourceState INITIAL = new SourceState(
            SourceProgress.INITIAL, false, false, 0, Collections.emptySortedMap(), new SourceEntry.Open(0, 0));

    public SourceState apply(SourceEntry entry) {
        return switch (entry) {
            case SourceEntry.Changes changes ->
                new SourceState(
                        changes.progress(), changes.incomplete(), finished, catalogVersion, tableVersions, sender);
            case SourceEntry.Part _ -> new SourceState(progress, true, finished, catalogVersion, tableVersions, sender);
            case SourceEntry.Open open ->
                new SourceState(progress, insideTransaction, finished, catalogVersion, tableVersions, open);
            case SourceEntry.Abandon _ ->
                new SourceState(progress, false, finished, catalogVersion, tableVersions, sender);
            case SourceEntry.Finish _ -> new SourceState(progress, false, true, catalogVersion, tableVersions, sender);
            case SourceEntry.Tables tables ->
                new SourceState(
                        progress, insideTransaction, finished, tables.catalogVersion(), tables.tableVersions(), sender);
            case SourceEntry.AssignUploader _, SourceEntry.Announcement _, SourceEntry.Checkpoint _ -> this;
        };
    }

    /** Applies the entries of {@code log} after {@code startIndex}, up to {@code endIndex}. */
    public SourceState applyRange(GroupLog log, long startIndex, long endIndex) {
        SourceState state = this;
        for (long index = startIndex + 1; index <= endIndex; index++) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, index);
            if (entry != null) {
                state = state.apply(entry);
            }
        }
        return state;
    }
}
