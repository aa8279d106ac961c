package io.livemirror.workload.lookup;

import io.livemirror.workload.bench.Report;
import io.livemirror.workload.driver.ResultReader;
import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.model.Hashing;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each {@link SelectiveRead} as a prepared statement from clients that do not pause, while changes arrive. A client records a
 * checksum of each answer, which is compared with the model after the timed run.
 *
 * @param rate the changes per second
 */
public record LookupBenchmark(
        LookupData data,
        List<SelectiveRead> reads,
        int clientCount,
        long rate,
        Duration warmUp,
        Duration duration,
        Report report) {
    private static final int CHANGES_PER_STEP = 2;

    private record Answer(long parcelId, long checksum, long sentNanos, long receivedNanos, boolean isWarmUp) {}

    /** Adds the figures of {@code target}, whose rows are loaded, to the report. */
    public void measureTarget(LookupTarget target, boolean createsIndexes) throws SQLException, InterruptedException {
        long stepCount;
        // The last loaded rows reach a new connection's snapshots after the lag.
        long deadlineNanos = System.nanoTime() + StepWriter.MAX_STALENESS_NANOS;
        try (Connection connection = target.openConnection(0)) {
            if (createsIndexes) {
                long startNanos = System.nanoTime();
                ResultReader.executeStatements(connection, LookupData.INDEX_DEFINITIONS);
                report.putFigure(target.getName() + "_index_seconds", (System.nanoTime() - startNanos) / 1e9);
            }
            do {
                stepCount = Long.parseLong(ResultReader.queryRows(connection, "SELECT count(*) FROM event")
                                .getFirst()
                                .getFirst())
                        - data.countInitialRows(LookupData.EVENT);
            } while (stepCount < 0 && System.nanoTime() - deadlineNanos < 0);
        }
        report.requireCondition(stepCount >= 0, "%s lacks %d events", target.getName(), -stepCount);
        try (StepWriter writer =
                        new StepWriter(target, data, Math.max(0, stepCount), (double) rate / CHANGES_PER_STEP);
                ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
            for (SelectiveRead read : reads) {
                measureRead(target, read, writer, clients);
            }
        } catch (ExecutionException e) {
            throw new SQLException(target.getName() + " failed: " + e.getMessage(), e);
        }
    }

    private void measureRead(LookupTarget target, SelectiveRead read, StepWriter writer, ExecutorService clients)
            throws InterruptedException, ExecutionException {
        List<Answer> answers = new ArrayList<>();
        for (Future<List<Answer>> client : clients.invokeAll(IntStream.range(0, clientCount)
                .<Callable<List<Answer>>>mapToObj(index -> () -> runClient(target, read, index))
                .toList())) {
            answers.addAll(client.get());
        }
        double[] millis = answers.stream()
                .filter(answer -> !answer.isWarmUp)
                .mapToDouble(answer -> (answer.receivedNanos - answer.sentNanos) / 1e6)
                .toArray();
        Distribution latencies = Distribution.ofMillis(Arrays.stream(millis));
        List<Answer> wrongAnswers = answers.parallelStream()
                .filter(answer -> !matchesModel(read, answer, writer))
                .toList();
        Map<String, @Nullable Object> figures = new LinkedHashMap<>();
        figures.put("per_second", Report.roundFigure(millis.length * 1e9 / duration.toNanos()));
        figures.put("p50_ms", Report.roundFigure(latencies.getPercentile(50)));
        figures.put("p99_ms", Report.roundFigure(latencies.getPercentile(99)));
        figures.put("wrong_answer_count", wrongAnswers.size());
        report.putFigure(target.getName() + "_" + read, figures);
        report.requireCondition(
                wrongAnswers.isEmpty(),
                "%s answered %s wrongly for the parcel ids %s",
                target.getName(),
                read,
                wrongAnswers.stream().limit(5).map(Answer::parcelId).toList());
    }

    /** The warm-up starts once the client is connected, so a slow login does not shorten the measurement. */
    private List<Answer> runClient(LookupTarget target, SelectiveRead read, int clientIndex) throws SQLException {
        List<Answer> answers = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(
                (long) clientIndex << Integer.SIZE | read.name().hashCode() >>> 1);
        try (Connection connection = target.openConnection(clientIndex);
                PreparedStatement statement = connection.prepareStatement(read.sql)) {
            long startNanos = System.nanoTime() + warmUp.toNanos();
            do {
                long parcelId = random.nextLong(data.countInitialRows(LookupData.PARCEL));
                int parameterNumber = 1;
                for (Object parameter : read.createParameters(parcelId)) {
                    statement.setObject(parameterNumber++, parameter);
                }
                long sentNanos = System.nanoTime();
                try (ResultSet result = statement.executeQuery()) {
                    long receivedNanos = System.nanoTime();
                    answers.add(new Answer(
                            parcelId,
                            computeChecksum(read, readRows(result)),
                            sentNanos,
                            receivedNanos,
                            sentNanos - startNanos < 0));
                }
            } while (System.nanoTime() - startNanos < duration.toNanos());
        }
        return answers;
    }

    private static List<List<@Nullable Object>> readRows(ResultSet result) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        int columnCount = result.getMetaData().getColumnCount();
        while (result.next()) {
            List<@Nullable Object> row = new ArrayList<>(columnCount);
            for (int number = 1; number <= columnCount; number++) {
                Object value = result.getObject(number);
                row.add(value instanceof Timestamp time ? time.toInstant() : value);
            }
            rows.add(row);
        }
        return rows;
    }

    private boolean matchesModel(SelectiveRead read, Answer answer, StepWriter writer) {
        for (long stepCount : writer.listStepCounts(answer.sentNanos, answer.receivedNanos)) {
            if (computeChecksum(
                            read,
                            read.computeRows(data, answer.parcelId, stepCount).toList())
                    == answer.checksum) {
                return true;
            }
        }
        return false;
    }

    private static long computeChecksum(SelectiveRead read, List<List<@Nullable Object>> rows) {
        long checksum = rows.size();
        for (List<@Nullable Object> row : rows) {
            long hash = read.isOrdered() ? checksum : 0;
            for (Object value : row) {
                hash = Hashing.mixBits(hash + Objects.hashCode(value));
            }
            checksum += hash;
        }
        return checksum;
    }
}
