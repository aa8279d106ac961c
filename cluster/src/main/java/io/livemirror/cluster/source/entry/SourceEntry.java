package io.livemirror.cluster.source.entry;

import io.livemirror.storage.object.ObjectName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The header of one entry in a source's log. Everything that replay depends on is such an entry. */
public sealed interface SourceEntry {
    /** Returns whether the entry discards the fragments and parts of an incomplete transaction. */
    default boolean abandonsTransaction() {
        return this instanceof Abandon
                || this instanceof Finish
                || (this instanceof Skip skip && !skip.insideTransaction());
    }

    /** Returns whether the uploader must replay the entry before it starts another checkpoint. */
    default boolean controlsCheckpoints() {
        return this instanceof AssignUploader || this instanceof Checkpoint;
    }

    /** Returns whether the leader writes the entry, also during an epoch. */
    default boolean isControl() {
        return !(this instanceof Changes
                || this instanceof Skip
                || this instanceof Part
                || this instanceof Open
                || this instanceof Close
                || this instanceof Abandon);
    }

    /**
     * The transactions from {@code startIndex} to {@code endIndex} of the client's batch, which is the entry's body. They
     * are either all complete, or one fragment of an incomplete transaction. A heartbeat has no transaction and no body.
     *
     * @param timestampFloor the lowest commit timestamp; lower ones are raised
     * @param progress the source's progress after this entry
     * @param endsBatch is false if the batch continues with a fragment in the next entry
     */
    record Changes(
            int startIndex,
            int endIndex,
            Fragments fragments,
            boolean endsBatch,
            long timestampFloor,
            SourceProgress progress)
            implements SourceEntry {
        public boolean incomplete() {
            return fragments.count() > 0;
        }
    }

    /** A batch that adds nothing, such as a redelivered one. Its parts do not count as the start of a transaction. */
    record Skip(boolean insideTransaction) implements SourceEntry {}

    /** The body is a part of a large batch. The {@link Changes} that follows the last part has no body of its own. */
    record Part(boolean first) implements SourceEntry {}

    /**
     * Starts an epoch, and fences the senders of lower generations. See {@code StreamMessage} for the fields.
     *
     * @param term the epoch ends with this Raft term at the latest
     * @param senderId is 0 for a sender inside the leader's process
     * @param secret authenticates the control entries that pass through the sender, which never learns it
     * @param isFileLoad whether the epoch's transactions are added to {@link SourceState#loadedSequences}
     */
    record Open(
            long epochId,
            long term,
            long senderId,
            long generation,
            long attemptNumber,
            long streamId,
            long secret,
            boolean isFileLoad)
            implements SourceEntry {}

    /** Ends an epoch. */
    record Close() implements SourceEntry {}

    /** Follows every item that the sender had numbered when the leader asked for it. */
    record Barrier() implements SourceEntry {}

    /** Discards the fragments of the incomplete transaction, if there is one. */
    record Abandon() implements SourceEntry {}

    /**
     * New table definitions, which the body holds. If they take several entries, all but the last repeat the log's
     * {@code catalogVersion}.
     *
     * @param tableVersions the version of each table that exists afterwards
     * @param droppedTableIds the tables that no longer exist
     * @param hasValueKeys whether a definition has {@code comparesKeysByValue}, which needs version 3 of the entry
     */
    record Tables(
            long catalogVersion,
            Map<Integer, Integer> tableVersions,
            List<Integer> droppedTableIds,
            boolean hasValueKeys)
            implements SourceEntry {}

    /** No transaction follows. */
    record Finish() implements SourceEntry {}

    /** Makes the leader's store the uploader. The entry's index is the upload term. */
    record AssignUploader() implements SourceEntry {}

    /** The body is the uploader's announcement of files that the other replicas can adopt. */
    record Announcement() implements SourceEntry {}

    /** Commits the checkpoint {@code name}, which holds the effects of the entries up to {@code cutIndex}. */
    record Checkpoint(long cutIndex, String name) implements SourceEntry {
        /**
         * Returns whether {@code otherName} is a later checkpoint. If this entry is inside a transaction, it can follow that
         * checkpoint's cut.
         */
        public boolean isSupersededBy(@Nullable String otherName) {
            return otherName != null
                    && Objects.requireNonNull(ObjectName.parseName(name))
                                    .compareTo(Objects.requireNonNull(ObjectName.parseName(otherName)))
                            < 0;
        }
    }
}
