package io.livemirror.connector.kafka;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a session resumes. The saved offset is 1 more than that of the next record in the transaction topic. The ignored properties are
 * those of release 0.5.0, whose sources have no {@code history}.
 *
 * @param runStartMillis the worker's time after which a snapshot must have started to be loaded
 * @param offsets by partition, a record from which nothing unapplied is missed
 * @param history null unless the tables continue a proven snapshot
 * @param hasUnsafeRuns whether the last reading of Debezium's settings was unsafe, so that later runs can have had them too
 */
@JsonIgnoreProperties({"positions", "truncations", "report"})
record KafkaCheckpoint(
        int generation,
        long runStartMillis,
        Map<String, Long> offsets,
        @JsonInclude(JsonInclude.Include.NON_NULL) StreamTracker.@Nullable State history,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasUnsafeRuns)
        implements SourceCheckpoint {
    static KafkaCheckpoint createUnloaded(int generation, long runStartMillis) {
        return new KafkaCheckpoint(generation, runStartMillis, Map.of(), null, false);
    }

    KafkaCheckpoint withUnsafeRuns(boolean isUnsafe) {
        return new KafkaCheckpoint(generation, runStartMillis, offsets, history, isUnsafe);
    }

    @Override
    public Set<String> listTableNames() {
        return history == null ? Set.of() : history.listProblemsByName().keySet();
    }
}
