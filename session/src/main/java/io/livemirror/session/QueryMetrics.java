package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts the executions of queries on this node since it started. Thread-safe. */
public final class QueryMetrics {
    /** How an execution ended. STALE is a refusal because of {@code max_staleness}. */
    public enum Outcome {
        SUCCEEDED,
        STALE,
        CANCELED,
        FAILED;

        static Outcome fromFailure(RuntimeException failure) {
            if (!(failure instanceof LivemirrorException error)) {
                return FAILED;
            }
            return switch (error.getSqlState()) {
                case SNAPSHOT_TOO_OLD -> STALE;
                case QUERY_CANCELED -> CANCELED;
                default -> FAILED;
            };
        }
    }

    private final LongAdder[] counts =
            Stream.of(Outcome.values()).map(_ -> new LongAdder()).toArray(LongAdder[]::new);
    private final LongAdder totalNanos = new LongAdder();
    private final LongAdder runningCount = new LongAdder();

    public long getQueryCount(Outcome outcome) {
        return counts[outcome.ordinal()].sum();
    }

    public double getTotalSeconds() {
        return totalNanos.sum() / 1e9;
    }

    public long getRunningCount() {
        return runningCount.sum();
    }

    void measureQuery(SessionActivity activity, Runnable execution) {
        Outcome outcome = Outcome.FAILED;
        runningCount.increment();
        try {
            execution.run();
            outcome = Outcome.SUCCEEDED;
        } catch (RuntimeException failure) {
            outcome = Outcome.fromFailure(failure);
            throw failure;
        } finally {
            runningCount.decrement();
            counts[outcome.ordinal()].increment();
            totalNanos.add(activity.getRunningNanos());
        }
    }
}
