package io.livemirror.workload.bench;

/**
 * The resource use of all nodes at one time. A value that could not be measured is NaN.
 *
 * @param cpuSeconds cumulative, like {@code clientCpuSeconds}, {@code logBytes}, {@code diskWriteBytes} and {@code rewriteCount}
 * @param memoryBytes the resident anonymous memory of the node that has the most
 * @param logStallSeconds the cumulative duration of slow log writes, as a mean over the nodes
 * @param diskBytes the size of all the cluster's files
 * @param backlogRowCount the dead rows of the large tables in excess of half their live rows
 */
record ResourceSample(
        long timestampMicros,
        double cpuSeconds,
        double clientCpuSeconds,
        double memoryBytes,
        double logBytes,
        double logStallSeconds,
        double diskWriteBytes,
        double diskBytes,
        double liveRowCount,
        double deadRowCount,
        double backlogRowCount,
        double fileBytes,
        double rewriteCount) {}
