package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.Waits;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.model.Timestamps;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster and a PostgreSQL server, with the means to give them the same rows and to compare their answers. */
final class DifferentialDatabases implements AutoCloseable {
    private static final int MAX_DIFFERENCE_COUNT = 200;

    final Connection postgres;
    final Connection livemirror;
    final IngestClient client;

    private final TestPostgres server = new TestPostgres();
    final TestCluster cluster;
    private final QueryComparer comparer;
    private final Map<String, SourceWriter> writers = new LinkedHashMap<>();
    private final Map<Verdict, Long> verdictCounts = new TreeMap<>();
    private final List<String> differences = new ArrayList<>();

    DifferentialDatabases(int nodeCount) throws IOException, SQLException {
        cluster = new TestCluster(nodeCount, "1g");
        postgres = server.connect();
        livemirror = cluster.connect(1);
        client = cluster.createIngestClient();
        comparer = new QueryComparer(postgres, livemirror);
        // Loading a test's rows can exceed the comparer's timeout.
        executeOnBoth("SET client_min_messages = warning; SET statement_timeout = '60s'");
    }

    void executeOnBoth(String sql) throws SQLException {
        Sql.execute(postgres, sql);
        Sql.execute(livemirror, sql);
    }

    /** Runs {@code changes} in one transaction of each of {@code sourceNames}, and waits until queries see them. */
    void applyChanges(List<String> sourceNames, Changes changes) throws SQLException {
        List<SourceWriter> sources = sourceNames.stream()
                .map(name -> writers.computeIfAbsent(name, client::openSource))
                .toList();
        Instant now = Instant.now().truncatedTo(ChronoUnit.MICROS);
        sources.forEach(source -> source.beginTransaction(source.getSavedSequence() + 1, Timestamps.toMicros(now)));
        changes.writeChanges(sources);
        for (SourceWriter source : sources) {
            source.commit();
            source.heartbeat(Timestamps.toMicros(now));
            if (!source.awaitSaved(Duration.ofMinutes(1))) {
                throw new AssertionError("the changes were not saved within a minute");
            }
        }
        Sql.execute(livemirror, "SET min_snapshot_timestamp = '" + now + "'");
    }

    interface Changes {
        void writeChanges(List<SourceWriter> sources) throws SQLException;
    }

    /** Passes each row of a statement on PostgreSQL to {@code consumer} as a row of the mirrored table. */
    void forEachRow(String tableName, String sql, RowConsumer consumer) throws SQLException {
        ChangeRow row = new ChangeRow(client.getTable(tableName));
        try (Statement statement = postgres.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                for (int index = 0; index < row.getSchema().columns().size(); index++) {
                    String text = result.getString(index + 1);
                    if (text == null) {
                        row.setNull(index);
                    } else {
                        row.setText(index, text);
                    }
                }
                consumer.acceptRow(row, result);
            }
        }
    }

    interface RowConsumer {
        void acceptRow(ChangeRow row, ResultSet result) throws SQLException;
    }

    /** Runs a query on both servers, and records a difference unless its verdict is one of {@code accepted}. */
    void compareQuery(String sql, boolean isOrdered, Set<Verdict> accepted) throws SQLException {
        QueryComparer.Comparison comparison =
                comparer.compareAnswers(new GeneratedQuery(sql, "UTC", isOrdered, true, true));
        verdictCounts.merge(comparison.verdict(), 1L, Long::sum);
        if (!accepted.contains(comparison.verdict()) && differences.size() < MAX_DIFFERENCE_COUNT) {
            differences.add("%n%s: %s"
                    .formatted(comparison.verdict(), comparison.report().isEmpty() ? sql : comparison.report()));
        }
    }

    /** Like {@link #compareQuery}, but compares only the number of the rows and a checksum of their text. */
    void compareChecksums(String query) throws SQLException {
        try (PreparedStatement statement = postgres.prepareStatement(query)) {
            String columns = IntStream.range(0, statement.getMetaData().getColumnCount())
                    .mapToObj(index -> "c" + index)
                    .collect(Collectors.joining(", "));
            compareQuery(
                    "SELECT count(*), sum(hashtext(concat_ws('|', %1$s))) FROM (%2$s) q (%1$s)"
                            .formatted(columns, query),
                    false,
                    Set.of(Verdict.SAME_ROWS));
        }
    }

    /** Returns the cluster's EXPLAIN ANALYZE of {@code query}. */
    String explainQuery(String query) throws SQLException {
        return String.join("\n", Sql.queryRows(livemirror, "EXPLAIN ANALYZE " + query));
    }

    /** Waits until the EXPLAIN ANALYZE of {@code query} has {@code counterText}. */
    void waitForCounter(String query, String counterText) {
        Waits.waitUntil(() -> assertThat(explainQuery(query)).contains(counterText));
    }

    /** Fails if any difference was recorded, and returns the count of each verdict, since the previous call. */
    Map<Verdict, Long> checkComparisons() {
        Map<Verdict, Long> counts = new TreeMap<>(verdictCounts);
        String report = String.join("", differences);
        verdictCounts.clear();
        differences.clear();
        if (!report.isEmpty()) {
            throw new AssertionError(counts + report);
        }
        return counts;
    }

    @Override
    public void close() throws IOException, SQLException {
        try (server;
                cluster;
                postgres;
                livemirror;
                client) {
            writers.values().forEach(SourceWriter::close);
        }
    }
}
