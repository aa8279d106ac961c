package io.livemirror.workload.history;

/**
 * An injected fault.
 *
 * @param repairedMicros when the repair began: the restart, SIGCONT or end of the partition
 * @param restartMicros how long restarted nodes took to answer a query, or 0
 * @param endMicros when service was restored and the next fault could start
 */
public record FaultWindow(String name, long injectedMicros, long repairedMicros, long restartMicros, long endMicros) {}
