package io.livemirror.cluster.query;

import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayList;
import java.util.List;

/**
 * The remote fragments of one {@link GatherExecution} that have progress for its thread. A group of small fragments
 * wakes that thread once, after the last has completed, unless one of them needs it earlier. Thread-safe.
 */
final class FragmentGroup {
    private final QueryTask task;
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
        runningCount -= hasEnded ? 1 : 0;
        if (isUrgent || !defersCompletions || runningCount == 0) {
            isReady = true;
        }
    }

    /** Stops deferring the results that have arrived, so that a slow node does not delay a satisfied LIMIT. */
    synchronized void releaseDeferredResults() {
        isReady = !progressedFragments.isEmpty();
    }

    void signalIfReady() {
        if (isReady) {
            task.signalWaiters();
        }
    }

    /** Blocks the task's thread until there is progress. A fragment can be in the result several times. */
    List<RemoteFragment> waitForProgress() {
        task.waitUntil(() -> isReady);
        synchronized (this) {
            List<RemoteFragment> fragments = progressedFragments;
            progressedFragments = new ArrayList<>();
            isReady = false;
            return fragments;
        }
    }
}
