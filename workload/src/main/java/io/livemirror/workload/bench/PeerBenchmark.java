package io.livemirror.workload.bench;

import io.livemirror.workload.driver.ChangeDriver;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QueryDriver;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.driver.SourceFeed;
import io.livemirror.workload.driver.Waiting;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.peer.Peer;
import io.livemirror.workload.peer.PostgresPeer;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import io.livemirror.workload.query.WorkloadQuery;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Sends the workload's change stream to a peer and measures its lag. The peer runs no dashboards or analyst scans, and
 * its probe reads only the appliers' watermarks, so the conditions favor it.
 */
public final class PeerBenchmark {
    private static final long PROBE_PERIOD_MICROS = 5 * Timestamps.MICROS_PER_MILLI;

    private final Peer peer;
    private final Workload workload;
    private final PrintStream progress;

    public PeerBenchmark(Peer peer, Workload workload, PrintStream progress) {
        this.peer = peer;
        this.workload = workload;
        this.progress = progress;
    }

    public Report runBenchmark(Duration warmUp, Duration duration, Duration tick)
            throws SQLException, InterruptedException {
        int applierCount = Math.min(peer.getApplierCount(), workload.sourceCount());
        List<PeerApplier> appliers = IntStream.range(0, applierCount)
                .mapToObj(index -> new PeerApplier(peer, index))
                .toList();
        List<SourceFeed> feeds = IntStream.range(0, workload.sourceCount())
                .mapToObj(index -> new SourceFeed(
                        workload,
                        index,
                        appliers.get(index % applierCount).openDestination(index, workload.epochMicros())))
                .toList();
        List<SourceGenerator> sources =
                feeds.stream().map(SourceFeed::getGenerator).toList();
        Report report = new Report();
        try (ChangeDriver changes = new ChangeDriver(workload, feeds, tick);
                Connection connection = peer.openConnection()) {
            changes.sendPreload(_ -> {});
            progress.printf("Loading %,d rows%n", workload.rowCount());
            peer.loadRows(sources);
            peer.createIndexes();
            ResultReader.executeStatements(
                    connection,
                    List.of(
                            "CREATE TABLE %s (applier_index integer, watermark bigint)"
                                    .formatted(PeerApplier.WATERMARK_TABLE),
                            "INSERT INTO %s SELECT i, 0 FROM generate_series(0, %d) t(i)"
                                    .formatted(PeerApplier.WATERMARK_TABLE, applierCount - 1)));
            appliers.forEach(PeerApplier::startApplying);
            long startMicros = Timestamps.getCurrentMicros();
            long endMicros = startMicros + Timestamps.toMicros(warmUp.plus(duration));
            changes.startChanges(startMicros);
            changes.scheduleEnd(endMicros);
            Distribution lag = Distribution.ofLag(
                    probeLag(connection, new TimeWindow(startMicros + Timestamps.toMicros(warmUp), endMicros)));
            Waiting.waitUntil(
                    "the peer has applied all changes", LoadRun.DRAIN_TIMEOUT, () -> changes.isSavedUntil(endMicros));
            report.putFigure("offered_rate", workload.rate());
            report.putFigure(
                    "achieved_rate",
                    Math.round(changes.getChangeCount() * 1e6 / (Timestamps.getCurrentMicros() - startMicros)));
            report.putFigure("lag_p50_ms", lag.getPercentile(50));
            report.putFigure("lag_p99_ms", lag.getPercentile(99));
            report.requireCondition(
                    lag.getPercentile(99) < QueryDriver.FRESHNESS_LIMIT.toMillis(),
                    "p99 lag was %.0f ms",
                    lag.getPercentile(99));
            checkFinalAnswers(connection, sources, report);
        } finally {
            for (PeerApplier applier : appliers) {
                applier.close();
            }
        }
        return report;
    }

    private static List<Observation> probeLag(Connection connection, TimeWindow window) throws SQLException {
        List<Observation> probes = new ArrayList<>();
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT min(watermark) FROM " + PeerApplier.WATERMARK_TABLE)) {
            for (long scheduledMicros = window.startMicros();
                    window.containsTime(scheduledMicros);
                    scheduledMicros += PROBE_PERIOD_MICROS) {
                Timestamps.sleepUntil(scheduledMicros);
                long sentMicros = Timestamps.getCurrentMicros();
                if (window.containsTime(sentMicros)) {
                    long watermarkMicros = WorkloadQuery.sumColumn(ResultReader.readRows(statement.executeQuery()), 0);
                    probes.add(new Observation(
                            QueryTemplate.PROBE,
                            0,
                            0,
                            0,
                            0,
                            scheduledMicros,
                            sentMicros,
                            Timestamps.getCurrentMicros(),
                            new Observation.Answer(watermarkMicros, 0, new long[0], null),
                            null,
                            null));
                }
            }
        }
        return probes;
    }

    /** Compares one answer of each probe, dashboard and analyst template with the oracle's, and PostgreSQL's hash of all parcels. */
    private void checkFinalAnswers(Connection connection, List<SourceGenerator> sources, Report report)
            throws SQLException {
        int wrongAnswerCount = 0;
        for (QueryTemplate template : QueryTemplate.values()) {
            if ((template.getKind() == WorkloadKind.DEFAULT
                            && template.getRole() != QueryRole.AUDIT
                            && template.getRole() != QueryRole.MIX
                            && template.getRole() != QueryRole.ADDED)
                    || (template == QueryTemplate.CHECKSUM && peer instanceof PostgresPeer)) {
                WorkloadQuery query = template.createQuery(0);
                List<List<String>> rows = ResultReader.queryRows(connection, query.formatSql());
                WorkloadQuery.Evaluation evaluation = query.createEvaluation(
                        ResultReader.createAnswer(query, rows, 0, Timestamps.getCurrentMicros(), true)
                                .nowMicros());
                sources.parallelStream().forEach(evaluation::addSource);
                boolean matches = Set.copyOf(rows).equals(Set.copyOf(evaluation.getRows()));
                report.requireCondition(
                        matches, "the peer's answer to %s differs from the oracle's", template.getName());
                wrongAnswerCount += matches ? 0 : 1;
            }
        }
        report.putFigure("wrong_answer_count", wrongAnswerCount);
    }
}
