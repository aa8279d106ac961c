package io.livemirror.query;

import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The permits of one query on its gateway: first that of its resource group, then that of its class of cost. Thread-safe. */
final class QueryAdmission {
    /** An idle cursor must not keep its group's other queries out, so it frees its permit after this long. */
    private static final int MAX_SUSPENDED_TICKS = 2;

    private final GroupPermits groupPermits;
    private final AdmissionQueue queue;
    private final QueryTask task;
    /** The highest cost that this or an earlier attempt of the query has reached. */
    private final AtomicLong reachedCostNanos;

    private final BooleanSupplier restarter;
    private volatile GroupPermits.@Nullable Permit groupPermit;
    private volatile AdmissionQueue.@Nullable Permit costPermit;
    private int suspendedTickCount;

    QueryAdmission(
            GroupPermits groupPermits,
            AdmissionQueue queue,
            QueryTask task,
            AtomicLong reachedCostNanos,
            BooleanSupplier restarter) {
        this.groupPermits = groupPermits;
        this.queue = queue;
        this.task = task;
        this.reachedCostNanos = reachedCostNanos;
        this.restarter = restarter;
    }

    /** Waits for the group's permit, if the query needs one and does not hold it. The wait also ends when the query {@code isExempt}. */
    void waitForGroup(BooleanSupplier isExempt) {
        QueryOwner owner = task.getOwner();
        if (owner.countsAsRunning() && groupPermits.hasLimit(owner.share())) {
            GroupPermits.Permit permit = requestGroupPermit();
            waitUntil(() -> permit.isGranted() || isExempt.getAsBoolean());
        }
    }

    /** Waits for the class's permit, once per query. Returns whether the query had to wait. */
    boolean waitForCostClass(LongSupplier expectedCostNanos) {
        if (costPermit != null) {
            return false;
        }
        costPermit = queue.requestPermit(
                task.getOwner().share(),
                Math.max(expectedCostNanos.getAsLong(), reachedCostNanos.get()),
                () -> reachedCostNanos.accumulateAndGet(task.getCostNanos(), Math::max),
                task::getHeldBytes,
                task::isRoleShortOfMemory,
                this::tryRestart,
                task::signalWaiters);
        return waitUntil(costPermit::isGranted);
    }

    boolean hasEnteredCostClass() {
        return costPermit != null && costPermit.isGranted();
    }

    boolean hasExceededExpectedCost() {
        return hasEnteredCostClass()
                && task.getCostNanos() > Objects.requireNonNull(costPermit).getExpectedCostNanos();
    }

    boolean isQueued() {
        GroupPermits.Permit permit = groupPermit;
        return (permit != null && !permit.isGranted()) || (costPermit != null && !costPermit.isGranted());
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

    void releaseCostPermit() {
        if (costPermit != null) {
            costPermit.release();
        }
    }

    void releasePermits() {
        releaseCostPermit();
        releaseGroupPermit();
    }

    /** A probe or a cached dashboard takes this long on a cold node, and a restart's delay would exceed its freshness limit. */
    private boolean tryRestart() {
        return !(task.hasFreshnessLimit() && task.getCostNanos() < AdmissionQueue.MAX_CHEAP_COST_NANOS)
                && restarter.getAsBoolean();
    }

    private synchronized GroupPermits.Permit requestGroupPermit() {
        suspendedTickCount = 0;
        if (groupPermit == null) {
            groupPermit = groupPermits.requestPermit(task.getOwner().share(), task::signalWaiters);
        }
        return groupPermit;
    }

    private synchronized void releaseGroupPermit() {
        if (groupPermit != null) {
            groupPermit.release();
            groupPermit = null;
        }
    }

    private boolean waitUntil(BooleanSupplier isGranted) {
        boolean mustWait = !isGranted.getAsBoolean();
        long startNanos = mustWait ? System.nanoTime() : 0;
        try {
            task.waitUntil(isGranted);
        } finally {
            task.recordQueuedTime(mustWait ? System.nanoTime() - startNanos : 0);
        }
        return mustWait;
    }
}
