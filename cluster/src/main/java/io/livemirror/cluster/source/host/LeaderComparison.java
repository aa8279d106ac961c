package io.livemirror.cluster.source.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether a follower's replay is at most a second behind the leader's. Its own backlog cannot show that, because a sender with
 * queued input keeps a window of saved entries ahead of every replica. For the log thread.
 */
final class LeaderComparison {
    private static final long MAX_DELAY_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final LongSupplier leaderSequences;
    private long targetSequence;
    private long expiryMicros = Long.MIN_VALUE;

    /** {@code leaderSequences} returns the last transaction that the leader has applied, or {@link Long#MAX_VALUE}. */
    LeaderComparison(LongSupplier leaderSequences) {
        this.leaderSequences = leaderSequences;
    }

    boolean hasReachedLeader(long appliedSequence, long nowMicros) {
        if (nowMicros >= expiryMicros) {
            targetSequence = leaderSequences.getAsLong();
            expiryMicros = nowMicros + MAX_DELAY_MICROS;
        }
        return appliedSequence >= targetSequence;
    }
}
