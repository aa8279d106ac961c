package io.livemirror.distribution.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The states of the table {@code item} on each shard, and answers of the mirror that must equal them at their snapshots. */
final class TableHistory implements AutoCloseable {
    /** The rows after a statement that committed between two times. */
    private record State(Instant start, Instant end, String sql, List<Map<String, String>> rows) {}

    private record Answer(String sourceName, Instant snapshot, List<Map<String, String>> rows) {}

    private final Map<String, List<State>> statesBySourceName = new ConcurrentHashMap<>();
    private final List<Answer> answers = new ArrayList<>();
    private final FutureTask<Void> sampler = new FutureTask<>(this::sampleAnswers);
    private volatile boolean isStopped;

    TableHistory() {
        Thread.ofPlatform().daemon().start(sampler);
    }

    /** {@code sql} changes the table in at most one commit. */
    void executeAndRecord(SourceShard shard, String sql) throws SQLException {
        try (Connection connection = shard.connect()) {
            Instant start = Instant.now();
            Sql.execute(connection, sql);
            statesBySourceName
                    .computeIfAbsent(shard.name(), _ -> new ArrayList<>())
                    .add(new State(start, Instant.now(), sql, readRows(connection, "SELECT * FROM item")));
        }
    }

    /** Stops the sampling, and requires at least {@code minCount} answers. */
    void checkAnswers(int minCount) throws Exception {
        close();
        sampler.get();
        assertThat(answers).hasSizeGreaterThanOrEqualTo(minCount);
        for (Answer answer : answers) {
            List<State> states = statesBySourceName.get(answer.sourceName);
            List<State> candidates = IntStream.range(0, states.size())
                    .filter(index -> !states.get(index).start.isAfter(answer.snapshot)
                            && (index + 1 == states.size()
                                    || !states.get(index + 1).end.isBefore(answer.snapshot)))
                    .mapToObj(states::get)
                    .toList();
            assertThat(candidates)
                    .as("the states that %s can have", answer)
                    .anyMatch(state -> hasSameRows(state.rows, answer.rows));
        }
    }

    @Override
    public void close() {
        isStopped = true;
    }

    /** Compares the columns that both have, because the mirrored table follows the first shard that migrates. */
    private static boolean hasSameRows(List<Map<String, String>> expected, List<Map<String, String>> actual) {
        if (expected.isEmpty() || expected.size() != actual.size()) {
            return expected.size() == actual.size();
        }
        List<String> names = expected.getFirst().keySet().stream()
                .filter(actual.getFirst()::containsKey)
                .toList();
        Function<Map<String, String>, String> formatter =
                row -> names.stream().map(row::get).collect(Collectors.joining("|"));
        return expected.stream()
                .map(formatter)
                .sorted()
                .toList()
                .equals(actual.stream().map(formatter).sorted().toList());
    }

    private Void sampleAnswers() throws Exception {
        while (!isStopped) {
            try (Connection mirror = SourceTestBase.cluster.connect(1)) {
                for (String sourceName : statesBySourceName.keySet()) {
                    sampleAnswer(mirror, sourceName);
                }
            } catch (SQLException exception) {
                requireRefusal(exception);
            }
            Thread.sleep(5);
        }
        return null;
    }

    private void sampleAnswer(Connection mirror, String sourceName) throws SQLException {
        try {
            Sql.execute(mirror, "SET statement_timeout = '200ms'; SET snapshot_sources = " + sourceName);
            // The outer join returns the snapshot of an empty table too.
            List<Map<String, String>> rows = readRows(
                    mirror, "SELECT * FROM (SELECT snapshot_timestamp() AS snapshot) s LEFT JOIN item ON true");
            Instant snapshot = OffsetDateTime.parse(
                            rows.getFirst().get("snapshot").replace(' ', 'T'))
                    .toInstant();
            answers.add(new Answer(
                    sourceName,
                    snapshot,
                    rows.stream().filter(row -> row.get("id") != null).toList()));
        } catch (SQLException exception) {
            requireRefusal(exception);
        }
    }

    /** Faults and DDL cause errors of many kinds, but never an internal one or a syntax error. */
    private static void requireRefusal(SQLException exception) throws SQLException {
        if (List.of("XX000", "42601").contains(String.valueOf(exception.getSQLState()))) {
            throw exception;
        }
    }

    private static List<Map<String, String>> readRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<Map<String, String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(new TreeMap<>());
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    rows.getLast().put(result.getMetaData().getColumnLabel(index), result.getString(index));
                }
            }
            return rows;
        }
    }
}
