package io.livemirror.cluster.source.entry;

import java.util.List;
import java.util.SortedMap;

/** The header of one entry in a source's log. Everything that replay depends on is such an entry. */
public sealed interface SourceEntry {
    /** Returns whether the entry discards the fragments and parts of an incomplete transaction. */
    default boolean abandonsTransaction() {
        return this instanceof Abandon || this instanceof Finish;
    }

    /**
     * The transactions from {@code startIndex} to {@code endIndex} of the client's batch, which is the entry's body. They
     * are either all complete, or one fragment of an incomplete transaction. A heartbeat has no transaction and no body.
     *
     * @param timestampFloor the lowest commit timestamp; lower ones are raised
     * @param progress the source's progress after this entry
     */
    record Changes(int startIndex, int endIndex, boolean incomplete, long timestampFloor, SourceProgress progress)
            implements SourceEntry {}

    /** The body is a part of a large batch. The {@link Changes} that follows the last part has no body of its own. */
    record Part(boolean first) implements SourceEntry {}

    /** Gives the log to a sender, and fences those of lower generations. */
    record Open(long senderId, long generation) implements SourceEntry {}

    /** Discards the fragments of the incomplete transaction, if there is one. */
    record Abandon() implements SourceEntry {}

    /**
     * New table definitions, which the body holds.
     *
     * @param tableVersions the version of each table that exists afterwards
     * @param droppedTableIds the tables that no longer exist
     */
    record Tables(long catalogVersion, SortedMap<Integer, Integer> tableVersions, List<Integer> droppedTableIds)
            implements SourceEntry {}

    /** No transaction follows. */
    record Finish() implements SourceEntry {}

    /** Makes the leader's store the uploader. The entry's index is the upload term. */
    record AssignUploader() implements SourceEntry {}

    /** The body is the uploader's announcement of files that the other replicas can adopt. */
    record Announcement() implements SourceEntry {}

    /** Commits the checkpoint {@code name}, which holds the effects of the entries up to {@code cutIndex}. */
    record Checkpoint(long cutIndex, String name) implements SourceEntry {}
}
