package io.livemirror.workload.history;

import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history's answers by generating each source's log again and stopping at every reported snapshot. It runs
 * after the measurement, so it takes no processor time from the generator or the nodes.
 */
final class Oracle {
    /** The expected result of one answer, accumulated over the sources. */
    private record Expectation(
            Observation observation,
            Observation.Answer answer,
            WorkloadQuery query,
            AtomicLongArray totals,
            WorkloadQuery.@Nullable Evaluation evaluation) {}

    /** Something to do with each source when its generator reaches {@code timestampMicros}. */
    private record Stop(long timestampMicros, Consumer<SourceGenerator> action) {}

    private final History history;
    private final CheckReport report;
    private final List<Expectation> expectations = new ArrayList<>();
    private final List<Stop> commonStops = new ArrayList<>();

    Oracle(History history, CheckReport report) {
        this.history = history;
        this.report = report;
    }

    void checkAnswers() {
        for (Observation observation : history.observations()) {
            if (observation.answer() != null) {
                addExpectation(observation, observation.answer());
            }
        }
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            IntStream.range(0, history.workload().sourceCount())
                    .mapToObj(sourceIndex -> CompletableFuture.runAsync(() -> replaySource(sourceIndex), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        for (Expectation expectation : expectations) {
            compareTotals(expectation);
            if (expectation.evaluation() != null && expectation.answer().rows() != null) {
                compareRows(
                        expectation,
                        expectation.evaluation().getRows(),
                        expectation.answer().rows());
            }
        }
    }

    private void addExpectation(Observation observation, Observation.Answer answer) {
        WorkloadQuery query = observation.createQuery();
        AtomicLongArray totals = new AtomicLongArray(answer.totals().length);
        WorkloadQuery.Evaluation evaluation = answer.rows() == null ? null : query.createEvaluation(answer.nowMicros());
        expectations.add(new Expectation(observation, answer, query, totals, evaluation));
        commonStops.add(new Stop(answer.snapshotMicros(), source -> {
            if (!observation.includesSource(source.getSourceIndex())) {
                return;
            }
            long[] terms = query.computeExpectedTotals(source);
            for (int index = 0; index < terms.length; index++) {
                totals.addAndGet(index, terms[index]);
            }
            if (evaluation != null) {
                evaluation.addSource(source);
            }
        }));
    }

    private void replaySource(int sourceIndex) {
        List<Stop> stops = new ArrayList<>(commonStops);
        for (Acknowledgement acknowledgement : history.acknowledgements()) {
            if (acknowledgement.sourceIndex() == sourceIndex) {
                stops.add(new Stop(
                        acknowledgement.watermarkMicros(),
                        source -> report.recordCheck(
                                Invariant.SAVED_IS_DURABLE,
                                source.getSequence() <= acknowledgement.savedSequence(),
                                () -> "the watermark of %s passes sequence=%d"
                                        .formatted(acknowledgement, source.getSequence()))));
            }
        }
        stops.sort(Comparator.comparingLong(Stop::timestampMicros));
        SourceGenerator source = new SourceGenerator(history.workload(), sourceIndex);
        boolean hasStarted = false;
        for (Stop stop : stops) {
            if (!hasStarted && stop.timestampMicros() >= history.workload().epochMicros()) {
                source.generateUntil(history.workload().epochMicros(), ChangeSink.DISCARD);
                source.startChanges(history.startMicros());
                hasStarted = true;
            }
            source.generateUntil(Math.min(stop.timestampMicros(), history.endMicros()), ChangeSink.DISCARD);
            stop.action().accept(source);
        }
    }

    private void compareTotals(Expectation expectation) {
        long[] totals = expectation.answer().totals();
        boolean isExact = expectation.query().hasExactTotals();
        report.recordCheck(
                Invariant.SNAPSHOT_IS_PREFIX,
                IntStream.range(0, totals.length)
                        .allMatch(index -> isExact
                                ? totals[index] == expectation.totals().get(index)
                                : totals[index] <= expectation.totals().get(index)),
                () -> "%s has totals %s, expected %s%s"
                        .formatted(
                                expectation.observation().formatDescription(),
                                Arrays.toString(totals),
                                isExact ? "" : "at most ",
                                expectation.totals()));
    }

    private void compareRows(Expectation expectation, List<List<String>> expectedRows, List<List<String>> actualRows) {
        Observation observation = expectation.observation();
        Set<List<String>> expectedSet = new HashSet<>(expectedRows);
        Set<List<String>> actualSet = new HashSet<>(actualRows);
        boolean matches = expectation.query().isOrdered()
                ? expectedRows.equals(actualRows)
                : expectedRows.size() == actualRows.size() && expectedSet.equals(actualSet);
        boolean isFinal = observation.template() == QueryTemplate.CHECKSUM
                && expectation.answer().snapshotMicros() >= history.endMicros();
        report.recordCheck(
                isFinal ? Invariant.FINAL_STATE_MATCHES : Invariant.ANSWER_MATCHES_ORACLE,
                matches,
                () -> "%s has %d rows, expected %d; unexpected rows include %s; missing rows include %s"
                        .formatted(
                                observation.formatDescription(),
                                actualRows.size(),
                                expectedRows.size(),
                                listDifference(actualRows, expectedSet),
                                listDifference(expectedRows, actualSet)));
    }

    private static List<List<String>> listDifference(List<List<String>> rows, Set<List<String>> excludedRows) {
        return rows.stream()
                .filter(row -> !excludedRows.contains(row))
                .sorted(Comparator.comparing(List::toString))
                .limit(2)
                .toList();
    }
}
