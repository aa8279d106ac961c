package io.livemirror.workload.history;

import io.livemirror.workload.model.Timestamps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Tests a history against every {@link Invariant}. It needs no cluster. */
public final class HistoryChecker {
    /** A gateway learns of a source's clock through heartbeats and gossip, each of which can take this long. */
    private static final long CLOCK_PROPAGATION_MICROS = 10 * Timestamps.MICROS_PER_MILLI;

    private final History history;
    private final CheckReport report = new CheckReport();

    private HistoryChecker(History history) {
        this.history = history;
    }

    public static CheckReport checkHistory(History history) {
        HistoryChecker checker = new HistoryChecker(history);
        new Oracle(history, checker.report).checkAnswers();
        checker.checkFinalState();
        checker.checkAcknowledgements();
        checker.checkSnapshots();
        return checker.report;
    }

    private void checkFinalState() {
        long tableCount = report.getCheckCount(Invariant.FINAL_STATE_MATCHES);
        if (tableCount < history.workload().kind().getTables().size()) {
            report.recordCheck(
                    Invariant.FINAL_STATE_MATCHES,
                    false,
                    () -> "only %d of %d tables returned a checksum at the final snapshot"
                            .formatted(
                                    tableCount,
                                    history.workload().kind().getTables().size()));
        }
        report.recordCheck(
                Invariant.APPLIED_EXACTLY_ONCE,
                history.anomalyCount() == 0,
                () -> "anomaly_count=" + history.anomalyCount());
    }

    private void checkAcknowledgements() {
        Map<Integer, Acknowledgement> previousBySource = new HashMap<>();
        for (Acknowledgement current : sortAcknowledgements()) {
            Acknowledgement previous = previousBySource.put(current.sourceIndex(), current);
            if (previous != null) {
                report.recordCheck(
                        Invariant.SAVED_IS_DURABLE,
                        current.savedSequence() >= previous.savedSequence()
                                && current.watermarkMicros() >= previous.watermarkMicros(),
                        () -> "%s is behind the earlier %s".formatted(current, previous));
            }
        }
    }

    private void checkSnapshots() {
        // The source clock is the highest watermark that any sender had seen acknowledged at a given time.
        TreeMap<Long, Long> sourceClock = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        for (Acknowledgement acknowledgement : sortAcknowledgements()) {
            sourceClock.put(
                    acknowledgement.observedMicros(),
                    Math.max(sourceClock.lastEntry().getValue(), acknowledgement.watermarkMicros()));
        }
        Map<Integer, Long> snapshotByConnection = new HashMap<>();
        for (Observation observation : history.observations().stream()
                .sorted(Comparator.comparingLong(Observation::sentMicros))
                .toList()) {
            if (observation.answer() == null) {
                continue;
            }
            long snapshotMicros = observation.answer().snapshotMicros();
            long previousMicros = Objects.requireNonNullElse(
                    snapshotByConnection.put(observation.connectionId(), snapshotMicros), 1L);
            report.recordCheck(
                    Invariant.SNAPSHOT_IS_MONOTONIC,
                    snapshotMicros >= previousMicros,
                    () -> "%s follows snapshot %s"
                            .formatted(observation.formatDescription(), Timestamps.toInstant(previousMicros)));
            if (observation.maxStalenessMicros() > 0) {
                long lagMicros =
                        sourceClock.floorEntry(observation.sentMicros()).getValue() - snapshotMicros;
                report.recordCheck(
                        Invariant.STALE_IS_REFUSED,
                        lagMicros <= observation.maxStalenessMicros() + CLOCK_PROPAGATION_MICROS,
                        () -> "%s was answered with lagMicros=%d above maxStalenessMicros=%d"
                                .formatted(
                                        observation.formatDescription(), lagMicros, observation.maxStalenessMicros()));
            }
        }
    }

    private List<Acknowledgement> sortAcknowledgements() {
        return history.acknowledgements().stream()
                .sorted(Comparator.comparingLong(Acknowledgement::observedMicros))
                .toList();
    }
}
