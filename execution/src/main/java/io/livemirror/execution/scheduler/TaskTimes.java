package io.livemirror.execution.scheduler;

/**
 * Where the time of one query's task on one node went. The durations after {@code elapsedNanos} are sums over its threads.
 *
 * @param gatewayNodeId of a fragment, or {@link #GATEWAY_TASK}
 * @param queryStartMicros the same in all tasks of a query
 * @param slotWaitNanos in the queue for a slot
 * @param wakeUpNanos from the grant of a slot until the thread ran
 * @param offCpuNanos in a slot but not on a core: preempted, stolen by the host, or blocked on a lock or a page fault
 * @param ioWaitNanos without a slot, for the disk or the object store
 * @param otherWaitNanos without a slot, for anything else: other nodes, admission, memory, the client or its own threads
 * @param slotGrantCount how often a thread got a slot
 */
public record TaskTimes(
        int gatewayNodeId,
        int roleId,
        boolean hasFreshnessLimit,
        boolean isCancelled,
        long queryStartMicros,
        long startMicros,
        long elapsedNanos,
        long cpuNanos,
        long slotWaitNanos,
        long wakeUpNanos,
        long offCpuNanos,
        long ioWaitNanos,
        long otherWaitNanos,
        long slotGrantCount,
        long scannedRowCount) {
    public static final int GATEWAY_TASK = 0;
}
