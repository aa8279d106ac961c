package io.livemirror.query;

import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One query's permit under its resource group's {@code max_running_queries}, which it needs before its {@link CostAdmission}. Thread-safe. */
final class GroupAdmission {
    /** An idle cursor must not keep its group's other queries out, so it frees its permit after this long. */
    private static final int MAX_SUSPENDED_TICKS = 2;

    private final GroupPermits groupPermits;

    private final QueryTask task;

    private volatile GroupPermits.@Nullable Permit groupPermit;

    private int suspendedTickCount;

    GroupAdmission(GroupPermits groupPermits, QueryTask task) {
        this.groupPermits = groupPermits;
        this.task = task;
    }

    /** Waits for the group's permit, if the query needs one and does not hold it. The wait also ends when the query {@code isExempt}. */
    void waitForGroup(BooleanSupplier isExempt) {
        QueryOwner owner = task.getOwner();
        if (owner.countsAsRunning() && groupPermits.hasLimit(owner.share())) {
            GroupPermits.Permit permit = requestGroupPermit();
            waitUntil(() -> permit.isGranted() || isExempt.getAsBoolean());
        }
    }

    boolean isQueued() {
        GroupPermits.Permit permit = groupPermit;
        return permit != null && !permit.isGranted();
    }

    synchronized boolean isSuspended() {
        return suspendedTickCount >= MAX_SUSPENDED_TICKS;
    }

    synchronized void onTick(boolean isWaitingForClient) {
        suspendedTickCount = isWaitingForClient && !isQueued() ? suspendedTickCount + 1 : 0;
        if (isSuspended()) {
            releaseGroupPermit();
        }
    }

    private synchronized GroupPermits.Permit requestGroupPermit() {
        suspendedTickCount = 0;
        if (groupPermit == null) {
            groupPermit = groupPermits.requestPermit(task.getOwner().share(), task::signalWaiters);
        }
        return groupPermit;
    }

    synchronized void releaseGroupPermit() {
        if (groupPermit != null) {
            groupPermit.release();
            groupPermit = null;
        }
    }

    private void waitUntil(BooleanSupplier isGranted) {
        boolean mustWait = !isGranted.getAsBoolean();
        long startNanos = mustWait ? System.nanoTime() : 0;
        try {
            task.waitUntil(isGranted);
        } finally {
            task.recordQueuedTime(mustWait ? System.nanoTime() - startNanos : 0);
        }
    }
}
