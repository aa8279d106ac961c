package io.livemirror.distribution.postgres;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.postgres.ShardHistory.Rows;
import io.livemirror.distribution.postgres.ShardHistory.State;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Queries the mirror while sequences run. Each answer must equal the shards at its snapshot; a refusal is no answer. */
final class AnswerSampler {
    private static final int RECENT_SEQUENCE_COUNT = 6;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private record Answer(
            ChangeSequence sequence,
            String tableName,
            List<Integer> shardIndexes,
            OffsetDateTime snapshot,
            Rows rows) {}

    private final List<ChangeSequence> sequences;
    private final Callable<Connection> connector;
    private final Random random;
    private final List<Answer> answers = new ArrayList<>();
    private final FutureTask<Void> task = new FutureTask<>(this::sampleAnswers);
    private int refusalCount;
    private volatile boolean isStopped;

    AnswerSampler(List<ChangeSequence> sequences, Callable<Connection> connector, long seed) {
        this.sequences = sequences;
        this.connector = connector;
        random = new Random(seed);
        Thread.ofPlatform().daemon().start(task);
    }

    void stopSampling() throws InterruptedException, ExecutionException {
        isStopped = true;
        task.get();
    }

    /** Reports each wrong answer, and adds the numbers of answers and refusals to {@code counts}. Sampling must have stopped. */
    void checkAnswers(BiConsumer<ChangeSequence, String> reporter, Map<String, Integer> counts) {
        counts.merge("during migrations: ANSWERED", answers.size(), Integer::sum);
        counts.merge("during migrations: REFUSED", refusalCount, Integer::sum);
        for (Answer answer : answers) {
            for (int shardIndex : answer.shardIndexes) {
                String sourceName = "shard_" + shardIndex;
                List<State> states =
                        answer.sequence.shardHistories.get(shardIndex).listStatesAt(answer.snapshot);
                if (!states.isEmpty() && states.stream().noneMatch(state -> matchesState(answer, sourceName, state))) {
                    reporter.accept(
                            answer.sequence,
                            "at %s table %s had %s, but %s had %s"
                                    .formatted(
                                            answer.snapshot,
                                            answer.tableName,
                                            answer.rows.values(),
                                            sourceName,
                                            states));
                }
            }
        }
    }

    /** A table or a column that the shard has under the same name must have its values. {@link SequenceChecker} follows renames. */
    private static boolean matchesState(Answer answer, String sourceName, State state) {
        Rows expected = state.tables().get(answer.tableName);
        if (expected == null) {
            return true;
        }
        List<String> names = expected.columnNames().stream()
                .filter(answer.rows.columnNames()::contains)
                .toList();
        List<Map<String, String>> actual = answer.rows.values().stream()
                .filter(row -> row.get("_source").equals(sourceName))
                .toList();
        return formatRows(actual, names).equals(formatRows(expected.values(), names));
    }

    /** Another shard can have widened a numeric's scale, or a timestamp to timestamptz. */
    private static List<String> formatRows(List<Map<String, String>> rows, List<String> names) {
        return rows.stream()
                .map(row -> names.stream()
                        .map(name -> row.get(name)
                                .replaceFirst("^(-?\\d+\\.\\d\\d)00$", "$1")
                                .replaceFirst("\\+00( BC)?$", "$1"))
                        .toList()
                        .toString())
                .sorted()
                .toList();
    }

    private Void sampleAnswers() throws Exception {
        while (!isStopped) {
            try (Connection mirror = connector.call()) {
                Sql.execute(mirror, "SET statement_timeout = '100ms'");
                while (!isStopped && !mirror.isClosed()) {
                    LockSupport.parkNanos(PAUSE_NANOS);
                    sampleAnswer(mirror);
                }
            } catch (SQLException exception) {
                requireRefusal(exception);
                LockSupport.parkNanos(10 * PAUSE_NANOS);
            }
        }
        return null;
    }

    /** Reads a sequence that has just changed, at the newest snapshot or at one just before or after a commit. */
    private void sampleAnswer(Connection mirror) throws SQLException {
        ChangeSequence sequence = chooseItem(sequences.stream()
                        .map(candidate -> Map.entry(candidate, candidate.changeNanos - System.nanoTime()))
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .limit(RECENT_SEQUENCE_COUNT)
                        .toList())
                .getKey();
        List<Integer> allIndexes =
                IntStream.range(0, sequence.shardHistories.size()).boxed().toList();
        int shardIndex = chooseItem(allIndexes);
        State state = sequence.shardHistories.get(shardIndex).getStates().getLast();
        if (state.tables().isEmpty()) {
            return;
        }
        String tableName = chooseItem(state.tables().keySet().stream().sorted().toList());
        String asOf = chooseItem(List.of("DEFAULT", "'" + state.start() + "'", "'" + state.end() + "'"));
        // Another shard's load refuses most queries on all of them.
        List<Integer> shardIndexes = random.nextBoolean() ? allIndexes : List.of(shardIndex);
        String sources = shardIndexes.stream().map(index -> "shard_" + index).collect(Collectors.joining(","));
        Sql.execute(mirror, "SET as_of_timestamp = %s; SET snapshot_sources = '%s'".formatted(asOf, sources));
        try {
            // The outer join returns the snapshot of an empty table too.
            Rows rows = Rows.readRows(
                    mirror,
                    "SELECT * FROM (SELECT snapshot_timestamp() AS snapshot) s LEFT JOIN (SELECT _source, * FROM %s.%s) t ON true"
                            .formatted(sequence.schemaName, tableName));
            String snapshot = rows.values().getFirst().get("snapshot");
            answers.add(new Answer(
                    sequence, tableName, shardIndexes, OffsetDateTime.parse(snapshot.replace(' ', 'T')), rows));
        } catch (SQLException exception) {
            requireRefusal(exception);
            refusalCount++;
        }
    }

    /** Faults and DDL cause errors of many kinds, but never an internal one or a syntax error. */
    private static void requireRefusal(SQLException exception) throws SQLException {
        if (List.of("XX000", "42601").contains(String.valueOf(exception.getSQLState()))) {
            throw exception;
        }
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
