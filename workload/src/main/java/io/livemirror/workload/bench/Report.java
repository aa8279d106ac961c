package io.livemirror.workload.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.workload.history.CheckReport;
import io.livemirror.workload.history.Invariant;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The named figures of a run and the reasons for which it failed. Several threads may add to it. */
public final class Report {
    /** JSON has no infinity. Parsers that use doubles read this number as infinite. */
    private static final BigDecimal INFINITY = new BigDecimal("1e999");

    private final Map<String, @Nullable Object> figures = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();

    /** Returns {@code value} with two decimals, as a JSON number. Returns null for NaN, which means not measured. */
    public static @Nullable BigDecimal roundFigure(double value) {
        if (Double.isNaN(value)) {
            return null;
        }
        return Double.isInfinite(value) ? INFINITY : BigDecimal.valueOf(Math.round(value * 100), 2);
    }

    public synchronized void putFigure(String name, @Nullable Object value) {
        figures.put(name, value instanceof Double number ? roundFigure(number) : value);
    }

    public void putSeries(String name, DoubleStream values) {
        putFigure(name, values.mapToObj(Report::roundFigure).toList());
    }

    /** Adds an object with each of {@code values} divided by {@code divisor}. */
    public void putQuotients(String name, Map<String, Double> values, double divisor) {
        Map<String, @Nullable BigDecimal> quotients = new LinkedHashMap<>();
        values.forEach((key, value) -> quotients.put(key, roundFigure(value / divisor)));
        putFigure(name, quotients);
    }

    /** Fails the run with the formatted message unless {@code holds}. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    public synchronized void requireCondition(boolean holds, String failureFormat, Object... arguments) {
        if (!holds) {
            failures.add(failureFormat.formatted(arguments));
        }
    }

    /** Adds the counts of checked and wrong answers, and fails the run for each violation. */
    public synchronized void addChecks(CheckReport checks) {
        putFigure("checked_answer_count", checks.getCheckCount(Invariant.SNAPSHOT_IS_PREFIX));
        putFigure(
                "oracle_answer_count",
                checks.getCheckCount(Invariant.ANSWER_MATCHES_ORACLE)
                        + checks.getCheckCount(Invariant.FINAL_STATE_MATCHES));
        putFigure("wrong_answer_count", checks.getViolationCount());
        failures.addAll(checks.getMessages());
    }

    public synchronized boolean hasPassed() {
        return failures.isEmpty();
    }

    /** Prints one line per figure, or one JSON object whose fields with a single value come last. */
    public synchronized void printReport(PrintStream output, boolean asJson) throws IOException {
        if (!asJson) {
            figures.forEach((name, value) ->
                    output.printf("%-36s %s%n", name, String.valueOf(value).replace(INFINITY.toString(), "infinite")));
            failures.forEach(failure -> output.println("Failure: " + failure));
            output.println(hasPassed() ? "PASSED" : "FAILED");
            return;
        }
        Map<String, @Nullable Object> object = new LinkedHashMap<>();
        object.put("failures", failures);
        figures.forEach((name, value) -> {
            if (value instanceof Collection || value instanceof Map) {
                object.put(name, value);
            }
        });
        object.putAll(figures);
        object.put("passed", hasPassed());
        output.println(new ObjectMapper().writeValueAsString(object));
    }
}
