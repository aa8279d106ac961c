package io.livemirror.workload.history;

import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query as its client saw it. Times are microseconds on the generator's clock.
 *
 * @param connectionId changes when the client reconnects
 * @param nodeIndex the gateway's index among the cluster's addresses
 * @param maxStalenessMicros the query's freshness limit, or 0
 * @param answer null if the query failed
 * @param sqlState the failure's code, or null
 * @param excludedSourceIndex the source that the query left out, or null
 */
public record Observation(
        QueryTemplate template,
        long parameter,
        int connectionId,
        int nodeIndex,
        long maxStalenessMicros,
        long scheduledMicros,
        long sentMicros,
        long receivedMicros,
        @Nullable Answer answer,
        @Nullable String sqlState,
        @Nullable String errorMessage,
        @Nullable Integer excludedSourceIndex) {
    public static final String STALENESS_STATE = "72000";

    /**
     * A query's result.
     *
     * @param snapshotMicros the reported snapshot timestamp, or 0 if the result reported none
     * @param nowMicros the value of {@code now()}, for a query that selects it
     * @param rows null unless the answer was sampled for comparison with the oracle
     */
    public record Answer(
            long snapshotMicros,
            long nowMicros,
            long[] totals,
            @Nullable List<List<String>> rows) {}

    /** Creates the observation of a query over all sources. */
    public Observation(
            QueryTemplate template,
            long parameter,
            int connectionId,
            int nodeIndex,
            long maxStalenessMicros,
            long scheduledMicros,
            long sentMicros,
            long receivedMicros,
            @Nullable Answer answer,
            @Nullable String sqlState,
            @Nullable String errorMessage) {
        this(
                template,
                parameter,
                connectionId,
                nodeIndex,
                maxStalenessMicros,
                scheduledMicros,
                sentMicros,
                receivedMicros,
                answer,
                sqlState,
                errorMessage,
                null);
    }

    public boolean includesSource(int sourceIndex) {
        return excludedSourceIndex == null || excludedSourceIndex != sourceIndex;
    }

    public WorkloadQuery createQuery() {
        return template.createQuery(parameter);
    }

    public boolean wasRefused() {
        return STALENESS_STATE.equals(sqlState);
    }

    public String formatDescription() {
        return "%s(%d) sent at %s".formatted(template.getName(), parameter, Timestamps.toInstant(sentMicros))
                + (answer == null ? "" : " with snapshot " + Timestamps.toInstant(answer.snapshotMicros()));
    }
}
