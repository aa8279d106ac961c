package io.livemirror.workload.bench;

import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import io.livemirror.workload.query.QueryTemplate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The clients that a scenario adds during {@code window}. */
record ConcurrentScans(LoadRun run, TimeWindow window, int clientCount, Report report) {
    /** Each client sends its next query when the last has ended, and stops at a failure other than a stale snapshot. */
    List<Observation> runClients(QueryRole role, QuerySession.Settings settings, List<String> setupStatements) {
        List<QueryTemplate> templates =
                QueryTemplate.listByRole(run.getWorkload().kind(), role);
        AtomicLong nextScanNumber = new AtomicLong();
        List<Observation> scans = runInParallel(clientCount, index -> {
            List<Observation> completed = new ArrayList<>();
            waitForConnectionTurn(index);
            try (QuerySession session = new QuerySession(run.getEndpoints(), index, settings)) {
                if (!setupStatements.isEmpty()) {
                    ResultReader.executeStatements(session.getConnection(), setupStatements);
                }
                while (window.containsTime(Timestamps.getCurrentMicros())) {
                    long scanNumber = nextScanNumber.incrementAndGet();
                    long parameter =
                            role == QueryRole.ANALYST ? -scanNumber : scanNumber % QueryTemplate.PARAMETER_SET_COUNT;
                    Observation scan = session.executeQuery(
                            templates.get((int) (scanNumber % templates.size())),
                            parameter,
                            Timestamps.getCurrentMicros(),
                            scanNumber <= templates.size());
                    completed.add(scan);
                    if (scan.wasRefused()) {
                        Timestamps.sleepUntil(scan.receivedMicros() + Timestamps.MICROS_PER_SECOND);
                    } else if (scan.answer() == null) {
                        break;
                    }
                }
            } catch (SQLException e) {
                throw new IllegalStateException("client %d failed: %s".formatted(index, e.getMessage()), e);
            }
            return completed;
        });
        scans.forEach(run::recordObservation);
        requireAnswers(scans.stream().filter(scan -> !scan.wasRefused()).toList());
        return scans;
    }

    static double computeAnswerRate(List<Observation> scans, TimeWindow measured) {
        long answerCount = scans.stream()
                .filter(scan -> scan.answer() != null && measured.containsTime(scan.receivedMicros()))
                .count();
        return answerCount * 1e6 / (measured.endMicros() - measured.startMicros());
    }

    /** Spreads the clients' connections over the first tenth of the measurement. */
    void waitForConnectionTurn(int clientIndex) {
        Timestamps.sleepUntil(window.interpolateTime(0.1 * clientIndex / clientCount));
    }

    void requireAnswers(List<Observation> scans) {
        scans.stream()
                .filter(scan -> scan.answer() == null)
                .limit(1)
                .forEach(scan -> report.requireCondition(
                        false,
                        "%s failed with %s: %s",
                        scan.formatDescription(),
                        String.valueOf(scan.sqlState()),
                        String.valueOf(scan.errorMessage())));
    }

    static List<Observation> runInParallel(int clientCount, IntFunction<List<Observation>> client) {
        try (ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
            List<CompletableFuture<List<Observation>>> results = IntStream.range(0, clientCount)
                    .mapToObj(index -> CompletableFuture.supplyAsync(() -> client.apply(index), executor))
                    .toList();
            return results.stream().flatMap(result -> result.join().stream()).toList();
        }
    }
}
