package io.livemirror.query;

import io.livemirror.execution.scheduler.QueryTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One query's {@link CostPermit}. A query that outgrows its class asks for a permit of the next, because underestimated queries would otherwise run without a
 * limit. If it has none a tick later, it is suspended on all nodes until it has. Where that would keep memory from others, or return an old snapshot to a
 * dashboard, it starts again instead, or continues if that would lose much work. Thread-safe.
 */
final class CostAdmission {
    /** A query keeps its class until this multiple of the class's cost, since predictions are not exact. */
    private static final int OVERRUN_FACTOR = 2;

    private static final long MAX_DISCARDED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final GatewayAdmission gateway;
    private final QueryTask task;

    /** The highest cost that this or an earlier attempt of the query has reached. */
    private final AtomicLong reachedCostNanos;

    private final BooleanSupplier restarter;
    private volatile @Nullable Request request;
    private volatile boolean hasStarted;
    private volatile long peakBytes;
    private boolean isReleased;
    private boolean holdsSuspension;

    private record Request(CostPermit permit, CostPermit.Issuer issuer) {}

    /** {@code restarter} makes the query start again, or returns false if it cannot. */
    CostAdmission(GatewayAdmission gateway, QueryTask task, AtomicLong reachedCostNanos, BooleanSupplier restarter) {
        this.gateway = gateway;
        this.task = task;
        this.reachedCostNanos = reachedCostNanos;
        this.restarter = restarter;
    }

    /** Blocks until the query may start. Returns whether it had to wait. */
    boolean waitForPermit(CostPermit.Lane lane, CostPrediction prediction) {
        CostPermit permit = new CostPermit(
                lane,
                task.getOwner().share(),
                task.getOwner().startMicros(),
                Math.max(prediction.costNanos(), reachedCostNanos.get()),
                prediction.nodeFraction());
        permit.grantBytes = prediction.heldBytes();
        permit.isShortOfMemory = permit.costNanos >= AdmissionQueue.MAX_CHEAP_COST_NANOS && isShortOfMemory();
        permit.grantListener = () -> task.setSuspended(false);
        requestPermit(permit);
        boolean mustWait = !permit.isGranted();
        if (mustWait) {
            long startNanos = System.nanoTime();
            try {
                long answerNanos = startNanos + ClusterAdmission.ANSWER_TIMEOUT_NANOS;
                task.waitUntil(
                        () -> permit.isGranted() || System.nanoTime() - answerNanos >= 0,
                        () -> answerNanos - System.nanoTime());
                gateway.cluster.grantIfUnanswered(permit);
                task.waitUntil(permit::isGranted);
            } finally {
                task.recordQueuedTime(System.nanoTime() - startNanos);
            }
        }
        hasStarted = true;
        return mustWait;
    }

    private synchronized void requestPermit(CostPermit permit) {
        if (!isReleased) {
            Request next = new Request(permit, gateway.chooseIssuer(permit));
            request = next;
            next.issuer.addPermit(permit);
        }
    }

    boolean hasStarted() {
        return hasStarted;
    }

    /** Returns the most memory that the query has held on a node at any tick. */
    long getPeakBytes() {
        return peakBytes;
    }

    boolean isQueued() {
        Request current = request;
        return current != null && !current.permit.isGranted();
    }

    /** A query {@code mayPause} unless it has side effects, or must finish for another role's sake. */
    synchronized void onTick(boolean mayPause) {
        Request current = request;
        if (current == null) {
            return;
        }
        CostPermit permit = current.permit;
        peakBytes = Math.max(peakBytes, task.getHeldBytes());
        permit.grantBytes = Math.max(permit.grantBytes, peakBytes);
        permit.isShortOfMemory = isShortOfMemory();
        long costNanos = reachedCostNanos.accumulateAndGet(task.getCostNanos(), Math::max);
        if (permit.isGranted()) {
            endSuspension();
            if (AdmissionQueue.findClassIndex(costNanos / OVERRUN_FACTOR)
                    > AdmissionQueue.findClassIndex(permit.costNanos)) {
                current.issuer.removePermit(permit);
                requestPermit(permit.createSuccessor(costNanos));
            }
        } else if (hasStarted && !(mayPause && (trySuspend(permit) || tryRestart(costNanos)))) {
            current.issuer.forceGrant(permit);
        }
    }

    private boolean trySuspend(CostPermit permit) {
        if (permit.isShortOfMemory || task.hasFreshnessLimit() || !gateway.canSuspendFragments()) {
            return false;
        }
        holdsSuspension = holdsSuspension || gateway.suspensions.tryAcquire();
        task.setSuspended(holdsSuspension);
        task.recordQueuedTime(holdsSuspension ? TimeUnit.MILLISECONDS.toNanos(QueryService.TICK_MILLIS) : 0);
        return holdsSuspension;
    }

    /** A probe or a cached dashboard can leave its class on a cold node, and a restart's delay would exceed its freshness limit. */
    private boolean tryRestart(long costNanos) {
        return costNanos < MAX_DISCARDED_NANOS
                && !(task.hasFreshnessLimit() && costNanos < AdmissionQueue.MAX_CHEAP_COST_NANOS)
                && restarter.getAsBoolean();
    }

    private void endSuspension() {
        if (holdsSuspension) {
            holdsSuspension = false;
            gateway.suspensions.release();
            task.setSuspended(false);
        }
    }

    private boolean isShortOfMemory() {
        return gateway.isUnderMemoryPressure() || task.isRoleShortOfMemory();
    }

    /** Leaves the queue or frees the permit, for good. */
    synchronized void releasePermit() {
        Request current = request;
        isReleased = true;
        request = null;
        if (current != null) {
            current.issuer.removePermit(current.permit);
        }
        endSuspension();
    }
}
