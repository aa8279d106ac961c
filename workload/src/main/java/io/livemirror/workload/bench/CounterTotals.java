package io.livemirror.workload.bench;

import java.util.HashMap;
import java.util.Map;

/** Sums counters over processes, and keeps what a process had counted when it stopped. */
final class CounterTotals {
    private record Series(String name, long ownerId) {}

    private final Map<Series, Double> lastValues = new HashMap<>();
    private final Map<String, Double> totals = new HashMap<>();

    /** Records a reading of a process or a node. NaN means that it did not answer, and a lower value that it has restarted. */
    void addReading(String name, long ownerId, double value) {
        if (!Double.isNaN(value)) {
            Double previous = lastValues.put(new Series(name, ownerId), value);
            totals.merge(name, previous == null || value < previous ? value : value - previous, Double::sum);
        }
    }

    /** Returns NaN before the first reading. */
    double getTotal(String name) {
        return totals.getOrDefault(name, Double.NaN);
    }
}
