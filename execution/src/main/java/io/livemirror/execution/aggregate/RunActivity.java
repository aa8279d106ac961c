package io.livemirror.execution.aggregate;

import io.livemirror.core.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Whether a cached query is running, and how its last run has ended. Thread-safe. */
final class RunActivity {
    private final Clock clock;
    private final List<Long> runningSnapshots = new ArrayList<>(1);
    private boolean wasInterrupted;
    private boolean hasSucceeded;
    private long successNanos;
    private boolean hasCompletedScan;

    RunActivity(Clock clock) {
        this.clock = clock;
    }

    synchronized void recordStart(Long snapshot) {
        runningSnapshots.add(snapshot);
    }

    synchronized void recordEnd(Long snapshot, boolean isSuccess) {
        runningSnapshots.remove(snapshot);
        wasInterrupted = !isSuccess;
        if (isSuccess) {
            hasSucceeded = true;
            successNanos = clock.getMonotonicNanos();
        }
    }

    /** Records that all partials have existed once. */
    synchronized void recordCompletedScan() {
        hasCompletedScan = true;
    }

    synchronized boolean hasCompletedScan() {
        return hasCompletedScan;
    }

    synchronized boolean isRunning() {
        return !runningSnapshots.isEmpty();
    }

    /** Returns whether a run would have to undo a correction to {@code timestamp}. */
    synchronized boolean hasRunBefore(long timestamp) {
        return !runningSnapshots.isEmpty() && Collections.min(runningSnapshots) < timestamp;
    }

    synchronized boolean hasSucceeded() {
        return hasSucceeded;
    }

    synchronized boolean wasInterrupted() {
        return wasInterrupted;
    }

    synchronized long getNanosSinceSuccess() {
        return hasSucceeded ? clock.getMonotonicNanos() - successNanos : Long.MAX_VALUE;
    }
}
