package io.livemirror.execution.scheduler;

/** Sums the time in which a task's threads did not compute, as {@link TaskTimes} reports it. Thread-safe. */
final class WaitTimes {
    private long slotWaitNanos;
    private long wakeUpNanos;
    private long offCpuNanos;
    private long ioWaitNanos;
    private long otherWaitNanos;
    private long slotGrantCount;

    synchronized void recordGrant(SlotRequest request, long runNanos) {
        slotWaitNanos += request.grantedNanos - request.createdNanos;
        wakeUpNanos += runNanos - request.grantedNanos;
        slotGrantCount++;
    }

    synchronized void recordOffCpuTime(long nanos) {
        offCpuNanos += nanos;
    }

    synchronized void recordWait(boolean isForIo, long nanos) {
        ioWaitNanos += isForIo ? nanos : 0;
        otherWaitNanos += isForIo ? 0 : nanos;
    }

    synchronized TaskTimes describeTask(QueryTask task, int gatewayNodeId, long startMicros, long elapsedNanos) {
        return new TaskTimes(
                gatewayNodeId,
                task.getOwner().share().roleId(),
                task.hasFreshnessLimit(),
                task.isCancelled(),
                task.priority.getStartMicros(),
                startMicros,
                elapsedNanos,
                task.getLocalCostNanos(),
                slotWaitNanos,
                wakeUpNanos,
                offCpuNanos,
                ioWaitNanos,
                otherWaitNanos,
                slotGrantCount,
                task.getUsage().scannedRowCount());
    }
}
