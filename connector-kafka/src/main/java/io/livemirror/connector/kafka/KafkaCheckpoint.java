package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a session resumes. The saved offset is 1 more than that of the next record in the transaction topic.
 *
 * @param runStartMillis the start of the run of Debezium whose snapshot the tables come from, or 0 before one is found
 * @param offsets by partition, a record from which nothing unapplied is missed; empty until that snapshot is loaded
 * @param positions see {@link AppliedTransactions#getPositions}
 * @param truncations by topic and log name, the position of the last applied TRUNCATE outside a transaction
 * @param report the last one at the saved offset, or null for MySQL and before the snapshot is loaded
 */
record KafkaCheckpoint(
        int generation,
        long runStartMillis,
        Map<String, Long> offsets,
        Map<String, Long> positions,
        Map<String, Long> truncations,
        @Nullable CatalogReport report)
        implements SourceCheckpoint {
    static KafkaCheckpoint createUnloaded(int generation, long runStartMillis) {
        return new KafkaCheckpoint(generation, runStartMillis, Map.of(), Map.of(), Map.of(), null);
    }
}
