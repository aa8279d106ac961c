package io.livemirror.workload.shards;

import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.model.Timestamps;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** The probes and dashboards of the benchmark, which check each answer. Thread-safe. */
final class MirrorClients {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final String PROBE_QUERY = """
            SELECT _source, number, written_at <= snapshot_timestamp(), (extract(epoch FROM snapshot_timestamp()) * 1000000)::int8
            FROM {schema}.marker""";
    private static final String DASHBOARD_QUERY = """
            SELECT p.parcel_count = h.parcel_count AND p.weight_kg = h.weight_kg
            FROM (SELECT count(*) AS parcel_count, sum(weight_kg) AS weight_kg FROM {schema}.parcel) p,
                 (SELECT sum(parcel_count) AS parcel_count, sum(weight_kg) AS weight_kg FROM {schema}.hub_load) h""";

    /** A probe's lag or a dashboard's latency, which is infinite if the query failed. */
    record Sample(long scheduledMicros, double millis) {}

    @FunctionalInterface
    interface Measurement {
        /** Runs a query, and returns its figure in microseconds. */
        long measureMicros(Connection connection, long scheduledMicros) throws SQLException;
    }

    final LongAdder checkedAnswerCount = new LongAdder();
    final LongAdder wrongAnswerCount = new LongAdder();
    final Set<String> errors = ConcurrentHashMap.newKeySet();

    private final ClusterEndpoints endpoints;
    private final String probeQuery;
    private final String dashboardQuery;
    private final Map<String, ShardLoad> shardsByName;

    MirrorClients(ClusterEndpoints endpoints, List<ShardLoad> shards) {
        this.endpoints = endpoints;
        probeQuery = PROBE_QUERY.replace("{schema}", shards.getFirst().mirroredSchemaName);
        dashboardQuery = DASHBOARD_QUERY.replace("{schema}", shards.getFirst().mirroredSchemaName);
        shardsByName = shards.stream().collect(Collectors.toMap(shard -> shard.sourceName, shard -> shard));
    }

    /** Runs {@code measurement} on a fixed schedule. After a failure it continues on the next node. */
    List<Sample> runClient(
            int firstNodeIndex, long startMicros, long intervalMicros, long endMicros, Measurement measurement) {
        List<Sample> samples = new ArrayList<>();
        long scheduledMicros = startMicros;
        for (int nodeIndex = firstNodeIndex; scheduledMicros < endMicros; nodeIndex++) {
            try (Connection connection = endpoints.openConnection(nodeIndex, TIMEOUT)) {
                for (; scheduledMicros < endMicros; scheduledMicros += intervalMicros) {
                    Timestamps.sleepUntil(scheduledMicros);
                    samples.add(new Sample(
                            scheduledMicros, measurement.measureMicros(connection, scheduledMicros) / 1000.0));
                }
            } catch (SQLException exception) {
                errors.add(String.valueOf(exception.getSQLState()));
                samples.add(new Sample(scheduledMicros, Double.POSITIVE_INFINITY));
                scheduledMicros += intervalMicros;
            }
        }
        return samples;
    }

    /** Each shard's marker must be no older than its commits before the snapshot, and not from after the snapshot. */
    long measureLag(Connection connection, long scheduledMicros) throws SQLException {
        long sentMicros = Math.max(scheduledMicros, Timestamps.getCurrentMicros());
        long snapshotMicros = 0;
        int rightCount = 0;
        try (PreparedStatement statement = connection.prepareStatement(probeQuery);
                ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                snapshotMicros = rows.getLong(4);
                ShardLoad shard = Objects.requireNonNull(shardsByName.get(rows.getString(1)));
                rightCount += rows.getBoolean(3) && rows.getLong(2) >= shard.getCommittedMarker(snapshotMicros) ? 1 : 0;
            }
        }
        countAnswer(rightCount == shardsByName.size());
        return sentMicros - snapshotMicros;
    }

    long measureDashboard(Connection connection, long scheduledMicros) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(dashboardQuery);
                ResultSet rows = statement.executeQuery()) {
            countAnswer(rows.next() && rows.getBoolean(1));
        }
        return Timestamps.getCurrentMicros() - scheduledMicros;
    }

    private void countAnswer(boolean isRight) {
        checkedAnswerCount.increment();
        wrongAnswerCount.add(isRight ? 0 : 1);
    }
}
