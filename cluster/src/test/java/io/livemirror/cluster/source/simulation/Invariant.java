package io.livemirror.cluster.source.simulation;

import java.util.function.Supplier;

/** What every simulation checks. */
enum Invariant {
    /** No two nodes, and no two processes of one node, lead a group in the same term. */
    SINGLE_LEADER_PER_TERM,
    /** All members commit the same entry at an index. */
    COMMITTED_ENTRIES_AGREE,
    /** A restarted member counts in quorums only once it has every entry that was committed before the restart. */
    CONFIRMED_MEMBER_HAS_CAUGHT_UP,
    /** A checkpoint is committed only while the store that wrote it is the latest uploader. */
    CHECKPOINT_HAS_LATEST_UPLOAD_TERM,
    /** A source can continue from a checkpoint alone, because none is cut inside a transaction. */
    CHECKPOINT_IS_AT_A_TRANSACTION_BOUNDARY,
    /** An acknowledged sequence is never lost, and a replica that has restarted answers only once it has it. */
    SAVED_DATA_SURVIVES,
    /** A saved watermark never passes a transaction that is not saved. */
    ONLY_SENT_DATA_IS_SAVED,
    /** Redelivery, fragments and out-of-order timestamps are not errors. */
    VALID_DATA_IS_ACCEPTED,
    /** Once a DDL statement has returned, no change that its old definition would round or drop is saved. */
    OUTDATED_DEFINITIONS_ARE_REFUSED,
    /** A snapshot holds exactly the transactions at or below its timestamp, on every replica and while it is pinned. */
    SNAPSHOT_IS_EXACT_PREFIX,
    /** A snapshot after the return of CREATE SOURCE or ACTIVATE reads that source, on every gateway. */
    SNAPSHOT_HAS_ALL_SOURCES,
    /** A gateway's snapshots never decrease, also when sources join. */
    SNAPSHOT_NEVER_DECREASES,
    /** No replica, even a restarted or a new one, loses a snapshot while its gateway's process holds the lease. */
    LEASED_SNAPSHOT_STAYS_READABLE,
    /** Whatever is saved can be replayed, and every committed checkpoint that still exists can be restored. */
    REPLAY_NEVER_FAILS,
    /** No object is deleted while a replica or a pin on a node that replies references it. */
    REFERENCED_OBJECTS_ARE_READABLE,
    /** No checkpoint omits a table because its uploader could not read it. */
    ONLY_AN_OPERATOR_DISCARDS_ROWS,
    /** No change finds an unexpected or a missing key, as a repeated one would. */
    NOTHING_IS_APPLIED_TWICE,
    /** The reported lag is at least the age of the oldest saved transaction that the snapshot excludes. */
    LAG_IS_AN_UPPER_BOUND,
    /** A log that accepts nothing writes almost nothing. */
    FULL_LOG_IS_IDLE,
    /** All processes that start on one store act on one history, and a disk changes its history only by an operator's command. */
    CATALOG_HAS_ONE_HISTORY,
    /** A DROP that a put-back has discarded never removes a source that has saved data since. */
    DISCARDED_DROP_STAYS_DISCARDED,
    /** Once a revocation has returned, no node confirms the earlier rights. */
    REVOKED_RIGHT_IS_NOT_APPLIED,
    /** Another endpoint of the same store does not stop a running node. */
    RUNNING_CLUSTER_KEEPS_ITS_INCARNATION,
    /** Once faults stop, everything is saved and served where the placement says, and the logs are truncated. */
    CLUSTER_CONVERGES;

    void check(boolean holds, Supplier<String> description) {
        if (!holds) {
            throw new AssertionError(this + ": " + description.get());
        }
    }
}
