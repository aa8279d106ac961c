package io.livemirror.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.InjectedDefect;
import io.livemirror.workload.generator.MapMirror;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records histories against a mirror made of maps, and corrupts them in known ways. */
class HistoryCheckerTest {
    private static final long EPOCH = 1_767_225_600_000_000L;
    private static final Workload WORKLOAD = new Workload(5, 1, 4_000, 2_000, ChangeMix.DEFAULT, EPOCH);
    private static final long END = EPOCH + 4 * Timestamps.MICROS_PER_SECOND;
    private static final long STEP_MICROS = 500 * Timestamps.MICROS_PER_MILLI;

    @Test
    void acceptsACorrectMirror() {
        CheckReport report = HistoryChecker.checkHistory(recordHistory(null));
        assertThat(report.getMessages()).isEmpty();
        assertThat(report.getCheckCount(Invariant.SNAPSHOT_IS_PREFIX)).isGreaterThan(40);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsAnInjectedDefect(InjectedDefect defect) {
        CheckReport report = HistoryChecker.checkHistory(recordHistory(defect));
        assertThat(report.getViolationCount(
                        defect == InjectedDefect.REPEATED
                                ? Invariant.APPLIED_EXACTLY_ONCE
                                : Invariant.SNAPSHOT_IS_PREFIX))
                .isPositive();
    }

    @Test
    void rejectsAWrongRowInASampledAnswer() {
        Observation sample = createObservation(
                QueryTemplate.CHECKSUM,
                Table.HUB_LOAD.ordinal(),
                1,
                EPOCH,
                new long[] {500},
                List.of(List.of("500", "1")));
        assertThat(checkWith(List.of(sample), List.of()).getMessages())
                .singleElement()
                .asString()
                .startsWith("ANSWER_MATCHES_ORACLE");
    }

    @Test
    void rejectsADecreasingSnapshot() {
        List<Observation> answers =
                List.of(createTopAnswer(EPOCH + 20, EPOCH + 10, 0), createTopAnswer(EPOCH + 30, EPOCH + 9, 0));
        assertThat(checkWith(answers, List.of()).getMessages())
                .singleElement()
                .asString()
                .startsWith("SNAPSHOT_IS_MONOTONIC");
    }

    @Test
    void rejectsAStaleAnswer() {
        List<Acknowledgement> saved =
                List.of(new Acknowledgement(0, EPOCH + 100_000, Long.MAX_VALUE, EPOCH + 99_000, false));
        assertThat(checkWith(List.of(createTopAnswer(EPOCH + 100_001, EPOCH + 50_000, 50_000)), saved)
                        .getMessages())
                .isEmpty();
        assertThat(checkWith(List.of(createTopAnswer(EPOCH + 100_001, EPOCH + 30_000, 50_000)), saved)
                        .getMessages())
                .singleElement()
                .asString()
                .startsWith("STALE_IS_REFUSED");
    }

    @Test
    void rejectsAForgottenOrUnearnedPosition() {
        List<Acknowledgement> forgotten =
                List.of(new Acknowledgement(0, 1, 900, EPOCH, false), new Acknowledgement(0, 2, 899, EPOCH, true));
        assertThat(checkWith(List.of(), forgotten).getMessages())
                .singleElement()
                .asString()
                .startsWith("SAVED_IS_DURABLE");
        List<Acknowledgement> unearned = List.of(new Acknowledgement(0, 1, 3, END, false));
        assertThat(checkWith(List.of(), unearned).getMessages())
                .singleElement()
                .asString()
                .startsWith("SAVED_IS_DURABLE");
    }

    @Test
    void readsTheHistoryThatItWrote(@TempDir Path directory) throws IOException {
        History history = recordHistory(null);
        history.writeFile(directory.resolve("history.json.gz"));
        assertThat(History.readFile(directory.resolve("history.json.gz")))
                .usingRecursiveComparison()
                .isEqualTo(history);
    }

    private static CheckReport checkWith(List<Observation> observations, List<Acknowledgement> acknowledgements) {
        List<Observation> all = Stream.concat(recordHistory(null).observations().stream(), observations.stream())
                .toList();
        return HistoryChecker.checkHistory(
                new History(History.FORMAT_VERSION, WORKLOAD, EPOCH, END, all, acknowledgements, List.of(), 0));
    }

    private static Observation createTopAnswer(long sentMicros, long snapshotMicros, long maxStalenessMicros) {
        return new Observation(
                QueryTemplate.TOP_PARCELS,
                0,
                1,
                0,
                maxStalenessMicros,
                sentMicros,
                sentMicros,
                sentMicros,
                new Observation.Answer(snapshotMicros, 0, new long[] {0}, null),
                null,
                null);
    }

    private static Observation createObservation(
            QueryTemplate template,
            int parameter,
            int connectionId,
            long micros,
            long[] totals,
            List<List<String>> rows) {
        return new Observation(
                template,
                parameter,
                connectionId,
                0,
                0,
                micros,
                micros,
                micros,
                new Observation.Answer(micros, micros, totals, rows),
                null,
                null);
    }

    /** Applies the log to maps, and records the totals that dashboards would return at each step. */
    private static History recordHistory(InjectedDefect defect) {
        MapMirror mirror = new MapMirror();
        ChangeSink sink = defect == null ? mirror : defect.wrapSink(mirror, EPOCH + STEP_MICROS);
        SourceGenerator generator = new SourceGenerator(WORKLOAD, 0);
        generator.generateUntil(EPOCH, sink);
        generator.startChanges(EPOCH);
        List<Observation> observations = new ArrayList<>();
        for (long micros = EPOCH; micros <= END; micros += STEP_MICROS) {
            generator.generateUntil(micros, sink);
            for (int serviceLevel = 0; serviceLevel < QueryTemplate.PARAMETER_SET_COUNT; serviceLevel++) {
                long[] totals = {mirror.countRows(Table.PARCEL, ParcelRows.SERVICE_LEVEL, serviceLevel)};
                observations.add(
                        createObservation(QueryTemplate.PARCELS_BY_STATUS, serviceLevel, 0, micros, totals, null));
            }
        }
        for (Table table : WorkloadKind.DEFAULT.getTables()) {
            WorkloadQuery.Evaluation checksum =
                    QueryTemplate.CHECKSUM.createQuery(table.ordinal()).createEvaluation(END);
            checksum.addSource(generator);
            observations.add(createObservation(
                    QueryTemplate.CHECKSUM,
                    table.ordinal(),
                    0,
                    END,
                    new long[] {mirror.getRows(table).size()},
                    checksum.getRows()));
        }
        return new History(
                History.FORMAT_VERSION,
                WORKLOAD,
                EPOCH,
                END,
                observations,
                List.of(),
                List.of(),
                mirror.getAnomalyCount());
    }
}
