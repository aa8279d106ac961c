package io.livemirror.execution.plan;

import java.util.LinkedHashMap;
import java.util.Map;

/** The counters of a finished query, summed over all nodes, for EXPLAIN ANALYZE. */
@FunctionalInterface
public interface PlanStatistics {
    /** The name of the counter of output rows. */
    String ROW_COUNT = "Rows";
    /** The name of the counter of bytes written to spill files. */
    String SPILLED_BYTES = "Spilled bytes";

    /** The name of the counter of an operator's own CPU time. */
    String CPU_NANOS = "CPU nanoseconds";

    /** Returns the counters of {@code node}, an instance from the submitted plan, by display name. */
    Map<String, Long> getCounters(PlanNode node);

    /** Returns these counters, followed by those of {@code other}. */
    default PlanStatistics appendCounters(PlanStatistics other) {
        return node -> {
            Map<String, Long> counters = new LinkedHashMap<>(getCounters(node));
            counters.putAll(other.getCounters(node));
            return counters;
        };
    }
}
