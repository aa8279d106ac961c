package io.livemirror.workload.suite;

import io.livemirror.client.IngestClient;
import io.livemirror.server.cli.TextTable;
import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.peer.DuckDbPeer;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Times queries on a cluster and on DuckDB, one query at a time through JDBC, and compares their answers.
 *
 * @param runCount the timed runs of each query, of which the median counts
 */
public record SuiteBenchmark(SuiteData data, List<SuiteQuery> queries, int runCount, PrintStream progress) {
    /** One query's median time, its time in the first warm-up pass, and its rows. */
    public record Measurement(double milliseconds, double firstMilliseconds, List<List<String>> rows) {}

    /** Untimed passes over all queries, which fill caches and let the JVM compile. */
    private static final int WARM_UP_PASS_COUNT = 2;
    /** DuckDB divides numerics as doubles. */
    private static final double RELATIVE_TOLERANCE = 1e-9;

    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(30);

    public List<Measurement> measureCluster(ClusterEndpoints endpoints, int sourceCount, boolean isLoaded)
            throws IOException, SQLException {
        try (Connection connection = endpoints.openConnection(0, QUERY_TIMEOUT);
                IngestClient client = new IngestClient(endpoints.createClientOptions())) {
            if (!isLoaded) {
                SuiteLoader.loadCluster(data, connection, client, sourceCount, progress);
            }
            ResultReader.executeStatements(connection, List.of("SET aggregate_cache = off", "SET TimeZone = 'UTC'"));
            return measureQueries(connection, SuiteQuery::sql);
        }
    }

    public List<Measurement> measureDuckDb() throws IOException, SQLException {
        try (DuckDbPeer peer = new DuckDbPeer();
                Connection connection = peer.openConnection()) {

            SuiteLoader.loadDuckDb(data, peer, progress);
            return measureQueries(connection, SuiteQuery::duckDbSql);
        }
    }

    /** Prints each query's times, and returns a report that fails if any answers differ. */
    public Report compareMeasurements(List<Measurement> cluster, List<Measurement> duckDb) {
        Report report = new Report();
        TextTable table = new TextTable(List.of("query", "livemirror_ms", "duckdb_ms", "time_ratio"));
        double[] ratios = new double[cluster.size()];
        for (int index = 0; index < ratios.length; index++) {
            ratios[index] = cluster.get(index).milliseconds / duckDb.get(index).milliseconds;
            table.addRow(List.of(
                    queries.get(index).name(),
                    formatFigure(cluster.get(index).milliseconds),
                    formatFigure(duckDb.get(index).milliseconds),
                    formatFigure(ratios[index])));
            report.requireCondition(
                    areEqual(cluster.get(index).rows, duckDb.get(index).rows),
                    "the answer to query %s differs from DuckDB's",
                    queries.get(index).name());
        }
        progress.println(table.format());
        report.putFigure("scale_factor", data.scaleFactor());
        report.putSeries("livemirror_ms", cluster.stream().mapToDouble(Measurement::milliseconds));
        report.putSeries("duckdb_ms", duckDb.stream().mapToDouble(Measurement::milliseconds));
        report.putFigure(
                "geometric_mean_time_ratio",
                Math.exp(Arrays.stream(ratios).map(Math::log).average().orElseThrow()));
        report.putFigure("worst_time_ratio", Arrays.stream(ratios).max().orElseThrow());
        report.putFigure(
                "first_pass_time_ratio",
                cluster.stream().mapToDouble(Measurement::firstMilliseconds).sum()
                        / cluster.stream()
                                .mapToDouble(Measurement::milliseconds)
                                .sum());
        return report;
    }

    private List<Measurement> measureQueries(Connection connection, Function<SuiteQuery, String> dialect)
            throws SQLException {
        double[][] milliseconds = new double[queries.size()][WARM_UP_PASS_COUNT + runCount];
        List<List<List<String>>> answers = new ArrayList<>();
        for (int pass = 0; pass < WARM_UP_PASS_COUNT + runCount; pass++) {
            answers.clear();
            for (int index = 0; index < queries.size(); index++) {
                String sql = createNewText(dialect.apply(queries.get(index)));
                long startNanos = System.nanoTime();
                answers.add(ResultReader.queryRows(connection, sql));
                milliseconds[index][pass] = (System.nanoTime() - startNanos) / 1e6;
                progress.printf(
                        "%s%.0f",
                        index == 0 ? (pass < WARM_UP_PASS_COUNT ? "Warm-up" : "Run") + " times in ms: " : " ",
                        milliseconds[index][pass]);
            }
            progress.println();
        }
        return IntStream.range(0, queries.size())
                .mapToObj(index -> new Measurement(
                        Arrays.stream(milliseconds[index])
                                .skip(WARM_UP_PASS_COUNT)
                                .sorted()
                                .toArray()[runCount / 2],
                        milliseconds[index][0],
                        answers.get(index)))
                .toList();
    }

    /** Adds a unique comment inside {@code sql}, so that its time includes planning, as an analyst's query does. */
    private static String createNewText(String sql) {
        return sql.replaceFirst("(?i)\\bselect\\b", "$0 /* " + UUID.randomUUID() + " */");
    }

    /** Compares rows in the order of their first column's text, because some queries' sort keys have ties. */
    private static boolean areEqual(List<List<String>> first, List<List<String>> second) {
        Comparator<List<String>> order = Comparator.comparing(List::getFirst);
        List<String> firstValues =
                first.stream().sorted(order).flatMap(List::stream).toList();
        List<String> secondValues =
                second.stream().sorted(order).flatMap(List::stream).toList();
        return firstValues.size() == secondValues.size()
                && IntStream.range(0, firstValues.size())
                        .allMatch(index -> areEqual(firstValues.get(index), secondValues.get(index)));
    }

    private static boolean areEqual(String first, String second) {
        try {
            return first.equals(second)
                    || Math.abs(Double.parseDouble(first) - Double.parseDouble(second))
                            <= RELATIVE_TOLERANCE * Math.abs(Double.parseDouble(second));
        } catch (NumberFormatException exception) {
            return false;
        }
    }

    private static String formatFigure(double value) {
        return String.valueOf(Report.roundFigure(value));
    }
}
