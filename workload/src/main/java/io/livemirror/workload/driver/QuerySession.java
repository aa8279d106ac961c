package io.livemirror.workload.driver;

import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One client's JDBC connection. It turns each query into an observation, and moves to the next node when it fails. */
public final class QuerySession implements AutoCloseable {
    private static final AtomicInteger NEXT_CONNECTION_ID = new AtomicInteger();
    private static final String TIMEOUT_STATE = "57014";
    private static final long FAILBACK_DELAY_MICROS = 5 * Timestamps.MICROS_PER_SECOND;

    /**
     * The settings of a session.
     *
     * @param timeout in whole seconds; bounds both the wait behind earlier queries and the execution
     * @param maxStaleness the freshness limit, or zero
     * @param excludedSourceIndex the source to leave out, or null
     */
    public record Settings(
            Duration timeout,
            Duration maxStaleness,
            boolean usesAggregateCache,
            @Nullable Integer excludedSourceIndex) {
        public Settings(Duration timeout, Duration maxStaleness, boolean usesAggregateCache) {
            this(timeout, maxStaleness, usesAggregateCache, null);
        }

        List<String> formatStatements() {
            List<String> statements =
                    new ArrayList<>(List.of("SET TimeZone = 'UTC'", "SET statement_timeout = " + timeout.toMillis()));
            if (maxStaleness.isPositive()) {
                statements.add("SET max_staleness = '%dms'".formatted(maxStaleness.toMillis()));
            }
            if (!usesAggregateCache) {
                statements.add("SET aggregate_cache = off");
            }
            if (excludedSourceIndex != null) {
                statements.add("SET excluded_sources = '%s'".formatted(Workload.formatSourceName(excludedSourceIndex)));
            }
            return statements;
        }
    }

    /** Executes a statement and returns its answer. */
    @FunctionalInterface
    public interface RowFetcher {
        List<List<String>> fetchRows(PreparedStatement statement) throws SQLException;
    }

    private final ClusterEndpoints endpoints;
    private final Settings settings;
    private final int homeNodeIndex;
    private int nodeIndex;
    private long failoverMicros;
    private int connectionId;
    private int maxAttemptCount = 1;
    private final AtomicInteger resendCount = new AtomicInteger();
    private volatile @Nullable Connection connection;

    public QuerySession(ClusterEndpoints endpoints, int nodeIndex, Settings settings) {
        this.endpoints = endpoints;
        this.homeNodeIndex = nodeIndex;
        this.nodeIndex = nodeIndex;
        this.settings = settings;
    }

    /** Sends a query whose connection is refused or dropped again, to each node in turn, as a connection pool does. */
    void enableResending() {
        maxAttemptCount = endpoints.sqlAddresses().size() + 1;
    }

    /** Returns the connection, after opening one if necessary. */
    public Connection getConnection() throws SQLException {
        Connection current = connection;
        if (current == null) {
            current = endpoints.openConnection(nodeIndex, settings.timeout().plusSeconds(1));
            connection = current;
            connectionId = NEXT_CONNECTION_ID.incrementAndGet();
            ResultReader.executeStatements(current, settings.formatStatements());
        }
        return current;
    }

    /** Runs a query that was due at {@code scheduledMicros}. It keeps the rows if {@code isSampled}. */
    public Observation executeQuery(QueryTemplate template, long parameter, long scheduledMicros, boolean isSampled) {
        return executeQuery(
                template,
                parameter,
                scheduledMicros,
                isSampled,
                statement -> ResultReader.readRows(statement.executeQuery()));
    }

    /** Runs a query whose answer {@code fetcher} produces. */
    public Observation executeQuery(
            QueryTemplate template, long parameter, long scheduledMicros, boolean isSampled, RowFetcher fetcher) {
        for (int attemptCount = 1; ; attemptCount++) {
            Observation observation = sendQuery(template, parameter, scheduledMicros, isSampled, fetcher);
            if (connection != null || attemptCount == maxAttemptCount) {
                return observation;
            }
            resendCount.incrementAndGet();
        }
    }

    int getResendCount() {
        return resendCount.get();
    }

    private Observation sendQuery(
            QueryTemplate template, long parameter, long scheduledMicros, boolean isSampled, RowFetcher fetcher) {
        WorkloadQuery query = template.createQuery(parameter);
        int gatewayIndex = Math.floorMod(nodeIndex, endpoints.sqlAddresses().size());
        long sentMicros = Timestamps.getCurrentMicros();
        Observation.Answer answer = null;
        SQLException failure = null;
        try {
            if (sentMicros - scheduledMicros > Timestamps.toMicros(settings.timeout())) {
                throw new SQLException(
                        "earlier queries occupied the connection beyond timeout=" + settings.timeout(), TIMEOUT_STATE);
            }
            // The driver caches prepared statements by their text.
            try (PreparedStatement statement = getConnection().prepareStatement(query.formatSql())) {
                for (int index = 0; index < query.listParameters().size(); index++) {
                    statement.setLong(index + 1, query.listParameters().get(index));
                }
                sentMicros = Timestamps.getCurrentMicros();
                List<List<String>> rows = fetcher.fetchRows(statement);
                answer = ResultReader.createAnswer(query, rows, readSnapshotMicros(), sentMicros, isSampled);
            }
        } catch (SQLException exception) {
            failure = exception;
            reconnectIfBroken();
        }
        return new Observation(
                template,
                parameter,
                connectionId,
                gatewayIndex,
                Timestamps.toMicros(settings.maxStaleness()),
                scheduledMicros,
                sentMicros,
                Timestamps.getCurrentMicros(),
                answer,
                failure == null ? null : failure.getSQLState(),
                failure == null ? null : failure.getMessage(),
                settings.excludedSourceIndex());
    }

    /** Returns the observation of an answer that the caller has just read from this session's connection. */
    public Observation createObservation(
            QueryTemplate template, long parameter, long sentMicros, Observation.Answer answer) {
        return new Observation(
                template,
                parameter,
                connectionId,
                Math.floorMod(nodeIndex, endpoints.sqlAddresses().size()),
                Timestamps.toMicros(settings.maxStaleness()),
                sentMicros,
                sentMicros,
                Timestamps.getCurrentMicros(),
                answer,
                null,
                null);
    }

    /** Returns the snapshot timestamp that the last result reported, or 0. */
    public long readSnapshotMicros() throws SQLException {
        String text = getConnection().unwrap(PGConnection.class).getParameterStatus("snapshot_timestamp");
        return text == null || text.isEmpty()
                ? 0
                : Timestamps.toMicros(
                        OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    }

    /** Makes the next query connect to the session's first node again, so that nodes get queries after a recovery. */
    void returnToHomeNode() {
        if (nodeIndex != homeNodeIndex && Timestamps.getCurrentMicros() - failoverMicros > FAILBACK_DELAY_MICROS) {
            close();
            connection = null;
            nodeIndex = homeNodeIndex;
        }
    }

    /** After a failure, makes the next query connect to the next node unless the connection is still open. */
    public void reconnectIfBroken() {
        Connection current = connection;
        try {
            if (current != null && !current.isClosed()) {
                return;
            }
        } catch (SQLException exception) {
            close();
        }
        connection = null;
        nodeIndex++;
        failoverMicros = Timestamps.getCurrentMicros();
    }

    /** Closes the socket without waiting for a running query. Any thread may call this. */
    @Override
    public void close() {
        Connection current = connection;
        try {
            if (current != null) {
                current.abort(Runnable::run);
            }
        } catch (SQLException exception) {
            throw new IllegalStateException("cannot abort connectionId=" + connectionId, exception);
        }
    }
}
