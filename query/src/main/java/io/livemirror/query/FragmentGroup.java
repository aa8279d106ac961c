package io.livemirror.query;

import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The remote fragments of one {@link GatherExecution} that have progress for its thread. A group of small fragments
 * wakes that thread once, after the last has completed, unless one of them needs it earlier. Thread-safe.
 */
final class FragmentGroup {
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Fragments are short if half of them end within this time. */
    private static final long MAX_SHORT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MIN_LONG_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final QueryTask task;

    private final long startNanos = System.nanoTime();
    private int endedCount;
    /** How many parts must end before the others are timed, or 0 if they are not or no longer. */
    private int hedgeQuorum;

    /** The time after the start at which the running fragments are late. The waiting thread observes it, which saves a timer's wake-up. */
    private volatile long hedgeDelayNanos = Long.MAX_VALUE;

    private boolean isLong;
    private final boolean defersCompletions;
    private List<RemoteFragment> progressedFragments = new ArrayList<>();
    private int runningCount;
    private volatile boolean isReady;

    FragmentGroup(QueryTask task, boolean defersCompletions) {
        this.task = task;
        this.defersCompletions = defersCompletions;
    }

    QueryTask getTask() {
        return task;
    }

    synchronized void recordStart() {
        runningCount++;
    }

    /** Records results of {@code fragment}, or its end. The caller then calls {@link #signalIfReady} without a lock. */
    synchronized void recordProgress(RemoteFragment fragment, boolean hasEnded, boolean isUrgent) {
        progressedFragments.add(fragment);
        if (hasEnded) {
            runningCount--;
            recordEnd();
        }
        if (isUrgent || !defersCompletions || runningCount == 0) {
            isReady = true;
        }
    }

    /** Makes the fragments late that take twice as long as half of the {@code partCount} local and remote parts. */
    synchronized void enableHedging(int partCount) {
        hedgeQuorum = Math.ceilDiv(partCount, 2);
        if (partCount == 1) {
            scheduleHedge(defersCompletions ? 0 : MAX_SHORT_NANOS / 2);
        } else {
            checkHedgeQuorum();
        }
    }

    /** The same for long fragments, which are late a second after that. */
    synchronized void enableLongHedging(int partCount) {
        isLong = true;
        hedgeQuorum = Math.ceilDiv(partCount, 2);
        checkHedgeQuorum();
    }

    /** Records the end of a local or a remote part. */
    synchronized void recordEnd() {
        endedCount++;
        checkHedgeQuorum();
        if (runningCount == 0) {
            hedgeDelayNanos = Long.MAX_VALUE;
        }
    }

    /** Returns true, once, when the running fragments are late. */
    synchronized boolean takeHedgeSignal() {
        boolean isDue = getNanosUntilHedge() <= 0;
        if (isDue) {
            hedgeDelayNanos = Long.MAX_VALUE;
        }
        return isDue;
    }

    private void checkHedgeQuorum() {
        if (hedgeQuorum > 0 && endedCount >= hedgeQuorum) {
            scheduleHedge(System.nanoTime() - startNanos);
        }
    }

    private void scheduleHedge(long typicalNanos) {
        hedgeQuorum = 0;
        if (runningCount > 0) {
            hedgeDelayNanos = Math.max(MIN_HEDGE_DELAY_NANOS, 2 * typicalNanos)
                    + (isLong || typicalNanos > MAX_SHORT_NANOS ? MIN_LONG_HEDGE_DELAY_NANOS : 0);
            // A thread that already waits has no timeout yet.
            task.signalWaiters();
        }
    }

    private long getNanosUntilHedge() {
        long delayNanos = hedgeDelayNanos;
        return delayNanos == Long.MAX_VALUE ? delayNanos : delayNanos - (System.nanoTime() - startNanos);
    }

    /** Stops deferring the results that have arrived, so that a slow node does not delay a satisfied LIMIT. */
    void releaseDeferredResults() {
        synchronized (this) {
            // The thread of a ready group has been signalled, and may be waiting for its client.
            if (isReady || progressedFragments.isEmpty()) {
                return;
            }
            isReady = true;
        }
        task.signalWaiters();
    }

    void signalIfReady() {
        if (isReady) {
            task.signalWaiters();
        }
    }

    /** Blocks the task's thread until there is progress. A fragment can be in the result several times. */
    List<RemoteFragment> waitForProgress() {
        task.waitUntil(() -> isReady || getNanosUntilHedge() <= 0, this::getNanosUntilHedge);
        return takeProgress();
    }

    /** Like {@link #waitForProgress}, for a thread that starts further fragments. It also returns after {@code timeoutNanos}. */
    List<RemoteFragment> waitToDispatch(long timeoutNanos) {
        long waitStartNanos = System.nanoTime();
        LongSupplier remainingNanos = () -> timeoutNanos - (System.nanoTime() - waitStartNanos);
        task.waitToDispatch(() -> isReady || remainingNanos.getAsLong() <= 0, remainingNanos);
        return takeProgress();
    }

    private synchronized List<RemoteFragment> takeProgress() {
        List<RemoteFragment> fragments = progressedFragments;
        progressedFragments = new ArrayList<>();
        isReady = false;
        return fragments;
    }
}
