package io.livemirror.cluster.source.entry;

import io.livemirror.log.raft.GroupLog;
import io.livemirror.protocol.ingest.LoadedSequences;
import java.util.Map;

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
        Map<Integer, Integer> tableVersions,
        Epoch epoch,
        LoadedSequences loadedSequences) {
    public static final SourceState INITIAL =
            new SourceState(SourceProgress.INITIAL, false, false, 0, Map.of(), Epoch.NONE, LoadedSequences.NONE);

    public SourceState apply(SourceEntry entry) {
        Epoch next = epoch.apply(entry);
        return switch (entry) {
            case SourceEntry.Changes changes ->
                new SourceState(
                        changes.progress(),
                        changes.incomplete(),
                        finished,
                        catalogVersion,
                        tableVersions,
                        next,
                        extendLoadedSequences(changes.progress().sequence()));
            case SourceEntry.Part _ -> withEpoch(next, true);
            case SourceEntry.Skip _, SourceEntry.Abandon _ ->
                withEpoch(next, next.fragments().count() > 0);
            case SourceEntry.Finish _ ->
                new SourceState(progress, false, true, catalogVersion, tableVersions, next, loadedSequences);
            case SourceEntry.Tables tables ->
                new SourceState(
                        progress,
                        insideTransaction,
                        finished,
                        tables.catalogVersion(),
                        tables.tableVersions(),
                        next,
                        loadedSequences);
            default -> withEpoch(next, insideTransaction);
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

    private LoadedSequences extendLoadedSequences(long lastSequence) {
        return epoch.open().isFileLoad() && lastSequence > progress.sequence()
                ? loadedSequences.appendRange(progress.sequence() + 1, lastSequence)
                : loadedSequences;
    }

    private SourceState withEpoch(Epoch newEpoch, boolean isInsideTransaction) {
        return new SourceState(
                progress, isInsideTransaction, finished, catalogVersion, tableVersions, newEpoch, loadedSequences);
    }
}
