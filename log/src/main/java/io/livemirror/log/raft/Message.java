package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two members of one group. */
sealed interface Message {
    int groupId();

    /** Returns the sender's current term. */
    long term();

    /**
     * Entries, or a heartbeat.
     *
     * @param sequence increases with each message of the leader in this term
     * @param confirmedIncarnation the incarnation of the receiver that the leader confirms, or 0
     * @param snapshot replaces the receiver's log if that lacks the entry at {@code previousIndex}
     */
    record Append(
            int groupId,
            long term,
            long sequence,
            long previousIndex,
            long previousTerm,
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
     * @param indexTerm if not accepted, the term of the entry at {@code index}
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
            int flags)
            implements Message {}

    /** What a voter has of a delegated log, whose last entry is of this term; see {@link Delegation}. */
    record Notice(int groupId, long term, long durableIndex, long lastIndex, int flags) implements Message {}

    /** Entries of this term from a follower that has them from the writer. */
    record Relay(int groupId, long term, long previousIndex, List<LogEntry> entries) implements Message {}

    /** Asks for a vote in {@code term}, or if {@code preVote}, whether one would be granted in the next term. */
    record VoteRequest(int groupId, long term, long electionId, boolean preVote, long lastIndex, long lastTerm)
            implements Message {}

    /**
     * Answers the request with {@code electionId}.
     *
     * @param blank whether the voter's disk has no record of any vote or entry
     * @param learner whether it has no leader and, as far as its log says, no vote
     * @param missingEntries what the voter has after the last entry of the request. The vote counts once the candidate has them too.
     */
    record VoteResult(
            int groupId,
            long term,
            long electionId,
            boolean granted,
            boolean confirmed,
            boolean blank,
            boolean learner,
            List<LogEntry> missingEntries)
            implements Message {}

    /** Tells a follower that has the leader's whole log to start an election now. */
    record TakeLeadership(int groupId, long term) implements Message {}

    /** Tells a node that it is no member in the leader's log, which is committed up to {@code commitIndex} in its term. */
    record Remove(int groupId, long term, long commitIndex) implements Message {}
}
