package io.livemirror.execution.plan;

import java.util.Map;

/** The counters of a finished query, summed over all nodes, for EXPLAIN ANALYZE. */
@FunctionalInterface
public interface PlanStatistics {
    /** The name of the counter of output rows. */
    String ROW_COUNT = "Rows";
    /** The name of the counter of bytes written to spill files. */
    String SPILLED_BYTES = "Spilled bytes";

    /** Returns the counters of {@code node}, an instance from the submitted plan, by display name. */
    Map<String, Long> getCounters(PlanNode node);
}
