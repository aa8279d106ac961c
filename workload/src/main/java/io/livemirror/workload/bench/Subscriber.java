package io.livemirror.workload.bench;

import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Applies the differences of one subscription, and turns each resulting state into an observation. */
final class Subscriber {
    private static final int LEADING_COLUMN_COUNT = 2;

    private final Map<List<String>, Long> countsByRow = new HashMap<>();
    private long snapshotMicros;

    private Subscriber() {}

    /** Subscribes until {@code endMicros}. With {@code samplesLastState}, the oracle compares all rows of the last state. */
    static List<Observation> recordStates(
            QuerySession session,
            QueryTemplate template,
            long parameter,
            Duration interval,
            long endMicros,
            boolean samplesLastState)
            throws SQLException {
        WorkloadQuery query = template.createQuery(parameter);
        Connection connection = session.getConnection();
        ResultReader.executeStatements(
                connection,
                List.of("DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE (%s) WITH (interval = '%dms')"
                        .formatted(query.formatSql(), interval.toMillis())));
        Subscriber subscriber = new Subscriber();
        List<Observation> states = new ArrayList<>();
        for (boolean isLast = false; !isLast; ) {
            long sentMicros = Timestamps.getCurrentMicros();
            isLast = sentMicros >= endMicros;
            ResultReader.queryRows(connection, "FETCH ALL changes").forEach(subscriber::applyDifference);
            states.add(session.createObservation(
                    template,
                    parameter,
                    sentMicros,
                    ResultReader.createAnswer(
                            query,
                            subscriber.listRows(),
                            subscriber.snapshotMicros,
                            sentMicros,
                            isLast && samplesLastState)));
        }
        return states;
    }

    /** Returns how long a commit in each millisecond of {@code window} took to arrive in one of {@code states}. */
    static Distribution computeDelays(List<Observation> states, TimeWindow window) {
        NavigableMap<Long, Long> arrivalsBySnapshot = new TreeMap<>();
        states.forEach(state -> arrivalsBySnapshot.putIfAbsent(
                Objects.requireNonNull(state.answer()).snapshotMicros(), state.receivedMicros()));
        return Distribution.ofMillis(LongStream.iterate(
                        window.startMicros(), window::containsTime, micros -> micros + Timestamps.MICROS_PER_MILLI)
                .mapToDouble(commitMicros -> {
                    Map.Entry<Long, Long> arrival = arrivalsBySnapshot.ceilingEntry(commitMicros);
                    return arrival == null ? Double.POSITIVE_INFINITY : (arrival.getValue() - commitMicros) / 1e3;
                }));
    }

    private void applyDifference(List<String> row) {
        long difference = Long.parseLong(row.get(1));
        if (difference == 0) {
            snapshotMicros = Timestamps.toMicros(Instant.parse(row.getFirst()));
        } else {
            countsByRow.merge(
                    row.subList(LEADING_COLUMN_COUNT, row.size()),
                    difference,
                    (count, added) -> count + added == 0 ? null : count + added);
        }
    }

    private List<List<String>> listRows() {
        List<List<String>> rows = new ArrayList<>();
        countsByRow.forEach((row, count) -> {
            if (count != 1) {
                throw new IllegalStateException(
                        "a subscription to distinct groups has count=%d for row=%s".formatted(count, row));
            }
            rows.add(new ArrayList<>(row));
        });
        return rows;
    }
}
