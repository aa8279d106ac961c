package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two members of one group. */
sealed interface Message {
    int groupId();

    /** Returns the sender's current term. */
    long term();

    /** Returns the sender's {@linkplain GroupLog#getDigest digest} at the index that the message's type defines, or 0. */
    default long digest() {
        return 0;
    }

    /**
     * Entries, or a heartbeat.
     *
     * @param sequence increases with each message of the leader in this term
     * @param digest at {@code previousIndex}
     * @param confirmedIncarnation the incarnation of the receiver that the leader confirms, or 0
     * @param snapshot replaces the receiver's log if that lacks the entry at {@code previousIndex}
     */
    record Append(
            int groupId,
            long term,
            long sequence,
            long previousIndex,
            long previousTerm,
            long digest,
            long commitIndex,
            long confirmedIncarnation,
            @Nullable Snapshot snapshot,
            List<LogEntry> entries)
            implements Message {}

    /**
     * A follower's state after the append with {@code sequence}.
     *
     * @param incarnation a random number that changes whenever the follower may have lost state
     * @param index if accepted, the last durable entry that matches the leader; otherwise the last that might match
     * @param indexTerm if not accepted, the term of the entry at {@code index}. If accepted, 0, or the index until
     *     which the follower {@linkplain FollowerRole#isAbstaining abstains}.
     * @param digest if accepted, at {@code index}
     * @param flags see {@link MemberFlags}
     */
    record AppendResult(
            int groupId,
            long term,
            long sequence,
            long incarnation,
            boolean accepted,
            long index,
            long indexTerm,
            long digest,
            int flags)
            implements Message {}

    /**
     * Replaces the {@link AppendResult} of a follower that cannot sync its promises. It states only that the follower was in no later
     * term after the append with {@code sequence}, and abstains until {@code abstentionIndex}. A crash falsifies neither.
     */
    record Witness(int groupId, long term, long sequence, long abstentionIndex) implements Message {}

    /** What a voter has of a delegated log, whose last entry is of this term; see {@link Delegation}. {@code digest} is at {@code durableIndex}. */
    record Notice(int groupId, long term, long durableIndex, long digest, long lastIndex, int flags)
            implements Message {}

    /** Entries of this term from a follower that has them from the writer. {@code digest} is at {@code previousIndex}. */
    record Relay(int groupId, long term, long previousIndex, long digest, List<LogEntry> entries) implements Message {}

    /**
     * Asks for a vote in {@code term}, or if {@code preVote}, whether one would be granted in the next term.
     *
     * @param digest at {@code lastIndex}
     * @param firstDigestIndex the first entry whose digest the candidate needs
     */
    record VoteRequest(
            int groupId,
            long term,
            long electionId,
            boolean preVote,
            long lastIndex,
            long lastTerm,
            long digest,
            long firstDigestIndex)
            implements Message {}

    /**
     * Answers the request with {@code electionId}.
     *
     * @param unsynced whether the voter's disk is stalled, so that a crash can make it forget this vote
     * @param blank whether the voter has not been confirmed since its log was empty
     * @param learner whether it has no leader and, as far as its log says, no vote
     * @param missingEntries what the voter has after the last entry of the request. The vote counts once the candidate has them too.
     */
    record VoteResult(
            int groupId,
            long term,
            long electionId,
            boolean granted,
            boolean unsynced,
            boolean confirmed,
            boolean blank,
            boolean learner,
            List<LogEntry> missingEntries,
            @Nullable TailDigests tail)
            implements Message {}

    /** Tells a follower that has the leader's whole log to start an election now. */
    record TakeLeadership(int groupId, long term) implements Message {}

    /** Tells a node that it is no member in the leader's log, which is committed up to {@code commitIndex} in its term. */
    record Remove(int groupId, long term, long commitIndex) implements Message {}
}
