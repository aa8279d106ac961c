package io.livemirror.workload.bench;

import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The resource use of all nodes at one time. A value that could not be measured is NaN.
 *
 * @param cpuSeconds cumulative, like {@code clientCpuSeconds}, {@code logBytes}, {@code diskWriteBytes} and {@code rewriteCount}
 * @param memoryBytes the resident anonymous memory of the node that has the most
 * @param logStallSeconds the cumulative duration of slow log writes, as a mean over the nodes
 * @param diskBytes the size of all the cluster's files
 * @param backlogRowCount the dead rows of the large tables in excess of half their live rows
 * @param diskReadBytes the cumulative bytes that the nodes read from the device, not from the page cache
 * @param labeledCounters the nodes' sums of {@link #LABELED_COUNTER_NAMES}, by name and label; empty if a node did not answer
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
        double rewriteCount,
        double diskReadBytes,
        double poolLoadBytes,
        Map<String, Map<String, Double>> labeledCounters) {
    static final String SPILL_KIND = "spill";

    static final String STORAGE_BYTES = "livemirror_storage_written_bytes_total";
    static final String DIRECT_READ_BYTES = "livemirror_direct_read_bytes_total";
    static final List<String> LABELED_COUNTER_NAMES = List.of(
            STORAGE_BYTES,
            DIRECT_READ_BYTES,
            "livemirror_snapshot_age_seconds_total",
            "livemirror_snapshot_samples_total",
            "livemirror_late_snapshot_age_seconds_total",
            "livemirror_late_snapshot_samples_total");

    double getCounter(String name, String label) {
        Map<String, Double> valuesByLabel = labeledCounters.get(name);
        return valuesByLabel == null ? Double.NaN : valuesByLabel.getOrDefault(label, 0.0);
    }

    double getSpillBytes() {
        Map<String, Double> bytesByKind = labeledCounters.get(STORAGE_BYTES);
        return bytesByKind == null
                ? Double.NaN
                : bytesByKind.entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith(SPILL_KIND))
                        .mapToDouble(Map.Entry::getValue)
                        .sum();
    }

    /**
     * Returns the increase per second of a cumulative field. On a loaded machine one sample can take longer than a short
     * {@code window}. If that has fewer than two, the nearest sample on each side of it is used as well.
     */
    static double computeRate(List<ResourceSample> samples, TimeWindow window, ToDoubleFunction<ResourceSample> field) {
        List<ResourceSample> measured = samples.stream()
                .filter(sample -> Double.isFinite(field.applyAsDouble(sample)))
                .toList();
        int firstIndex = countSamplesBefore(measured, window.startMicros());
        int lastIndex = countSamplesBefore(measured, window.endMicros()) - 1;
        if (lastIndex <= firstIndex) {
            firstIndex = Math.max(0, firstIndex - 1);
            lastIndex = Math.min(measured.size() - 1, lastIndex + 1);
        }
        if (lastIndex <= firstIndex) {
            return Double.NaN;
        }
        double increase = 0;
        for (int index = firstIndex; index < lastIndex; index++) {
            // A restart resets a node's counters.
            increase += Math.max(
                    0, field.applyAsDouble(measured.get(index + 1)) - field.applyAsDouble(measured.get(index)));
        }
        return increase * 1e6 / (measured.get(lastIndex).timestampMicros - measured.get(firstIndex).timestampMicros);
    }

    private static int countSamplesBefore(List<ResourceSample> samples, long micros) {
        return (int) samples.stream()
                .filter(sample -> sample.timestampMicros < micros)
                .count();
    }
}
