package io.livemirror.protocol.ingest;

import java.util.List;

/**
 * A message between one sender and one member of a source's log. The leader opens an <em>epoch</em> for the sender, in
 * which the sender numbers <em>items</em> from 1: its batches, and the leader's control entries. A <em>stream</em> is a
 * run of epochs in which each batch is logged exactly once.
 */
public sealed interface StreamMessage {
    /**
     * Asks for an epoch.
     *
     * @param generation the one that the sender was offered, or 0. A source accepts only its highest one.
     * @param attemptNumber increases whenever the sender leaves an epoch, so that a late request replaces nothing
     * @param hasOpened whether the sender has had an epoch, after which it never takes another generation
     * @param streamId the stream to resume after at least {@code savedBatchCount} batches, or 0
     */
    record OpenRequest(
            long generation,
            long attemptNumber,
            boolean hasOpened,
            long streamId,
            long savedBatchCount,
            SenderKind senderKind)
            implements StreamMessage {
        public OpenRequest(
                long generation, long attemptNumber, boolean hasOpened, long streamId, long savedBatchCount) {
            this(generation, attemptNumber, hasOpened, streamId, savedBatchCount, SenderKind.UNSPECIFIED);
        }
    }

    /** Names the generation with which a new sender supersedes the current one. */
    record Offer(long generation) implements StreamMessage {}

    /** Names other nodes to ask for an epoch. */
    record Redirect(List<Integer> nodeIds) implements StreamMessage {}

    /**
     * Reports a saved epoch, and the end of the log before it.
     *
     * @param streamId equals {@code epochId} if the epoch starts a stream
     * @param batchCount how many batches of the stream are saved
     * @param wallMicros the cluster's clock, which limits the sender's timestamps
     * @param memberIds starts with the leader
     * @param loadedSequences is empty unless the sender is a {@link SenderKind#CHANGE_LOG}
     */
    record Opened(
            long attemptNumber,
            long epochId,
            long term,
            long streamId,
            long batchCount,
            long sequence,
            long watermarkMicros,
            long wallMicros,
            int windowBytes,
            List<Integer> memberIds,
            LoadedSequences loadedSequences)
            implements StreamMessage {}

    /** One item. A number is never used for other bytes. {@code createdMicros} is on the sender's monotonic clock, and the lag counts from it. */
    record Item(long epochId, long number, long createdMicros, byte kind, byte[] bytes) implements StreamMessage {
        /** A change batch, or a part of one. */
        public static final byte BATCH = 1;

        /** The token of a {@link Control}. */
        public static final byte CONTROL = 2;

        /** The last item of an epoch. */
        public static final byte CLOSE = 3;

        private static final int OVERHEAD_BYTES = 128;

        /** Returns what the item takes of a window. */
        public int computeSize() {
            return bytes.length + OVERHEAD_BYTES;
        }
    }

    /** Asks for a {@link Status}. The sender has sent this member items up to {@code sentNumber}, after {@code rewindCount} rewinds. */
    record Poll(long epochId, long sentNumber, int rewindCount, long sentMicros) implements StreamMessage {
        /** The {@code sentNumber} for a member to which the sender sends no items at present. */
        public static final long NOT_SENDING = -1;
    }

    /** Reports that the epoch is open, and the progress after {@code savedNumber} items, unless that is 0. {@code pollMicros} is 0, or the time of the answered {@link Poll} plus its wait inside the node, which leaves the round trip of the network. */
    record Status(long epochId, long savedNumber, long sequence, long watermarkMicros, int windowBytes, long pollMicros)
            implements StreamMessage {}

    /** Answers a {@link Poll}: the member lacks the item with {@code number}. */
    record Missing(long epochId, long number, int rewindCount) implements StreamMessage {
        /** The {@code rewindCount} with which a member that is left out asks for one item, without a poll. Release 0.3.0 ignores it. */
        public static final int SINGLE_ITEM = -1;
    }

    /** Asks the sender to number the leader's next control entry, which {@code token} holds and authenticates. */
    record Control(long epochId, long controlNumber, byte[] token) implements StreamMessage {}

    /** Reports that this member does not accept an item. If {@code isTemporary}, it may do so in the next epoch. */
    record Refused(long epochId, long number, boolean isTemporary, IngestMessage.Failure failure)
            implements StreamMessage {}

    /** Reports that a member appends nothing more in an epoch, or that the leader asks for its end. It counts only if the member's {@code term} is at least the epoch's. */
    record Ended(long epochId, long term, boolean isFromLeader) implements StreamMessage {}

    /** Ends the sender. A node whose {@code catalogVersion} predates the sender's right to ingest is ignored. */
    record Rejected(long catalogVersion, IngestMessage.Failure failure) implements StreamMessage {}
}
