package io.livemirror.cluster.query;

import io.livemirror.execution.scheduler.QueryTask;
import java.util.ArrayDeque;
import java.util.Deque;

/** Limits how many queries of one class a gateway runs at a time. The others wait in arrival order. Thread-safe. */
final class AdmissionQueue {
    private final Deque<Permit> waitingPermits = new ArrayDeque<>();
    private int freeCount;

    /** One query's position in the queue, and then its right to run. */
    final class Permit {
        private final QueryTask task;
        private volatile boolean isGranted;
        private boolean isReleased;

        private Permit(QueryTask task) {
            this.task = task;
        }

        boolean isGranted() {
            return isGranted;
        }

        /** Leaves the queue or frees the permit. Idempotent. */
        void release() {
            releasePermit(this);
        }
    }

    AdmissionQueue(int maxRunningCount) {
        freeCount = maxRunningCount;
    }

    /** Returns a permit that is granted now or later, in which case the task's waiters are signalled. */
    synchronized Permit requestPermit(QueryTask task) {
        Permit permit = new Permit(task);
        if (freeCount > 0) {
            freeCount--;
            permit.isGranted = true;
        } else {
            waitingPermits.add(permit);
        }
        return permit;
    }

    private synchronized void releasePermit(Permit permit) {
        if (permit.isReleased) {
            return;
        }
        permit.isReleased = true;
        if (!permit.isGranted) {
            waitingPermits.remove(permit);
            return;
        }
        Permit next = waitingPermits.poll();
        if (next == null) {
            freeCount++;
        } else {
            next.isGranted = true;
            next.task.signalWaiters();
        }
    }
}
