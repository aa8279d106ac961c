package io.livemirror.workload.history;

/** A property of a history that the product promises. */
public enum Invariant {
    /** Every answer's totals are those of exactly the transactions at or below its snapshot timestamp. */
    SNAPSHOT_IS_PREFIX,
    /** Sampled answers equal the oracle's, so flushes, rewrites and collection changed no result. */
    ANSWER_MATCHES_ORACLE,
    /** At the end, each table's row count and hash equal the generator's. */
    FINAL_STATE_MATCHES,
    /** No change hit an existing or missing key, as a repeated or lost change would. */
    APPLIED_EXACTLY_ONCE,
    /** A watermark passes only saved transactions, and the cluster never forgets a position that it acknowledged. */
    SAVED_IS_DURABLE,
    /** Every result reports a snapshot timestamp, and these never decrease on a connection. */
    SNAPSHOT_IS_MONOTONIC,
    /** No answer is staler than its query's limit. */
    STALE_IS_REFUSED
}
