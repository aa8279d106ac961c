package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.Numeric;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** {@code generate_series}. Rows are produced on demand. */
final class SeriesFunctions {
    private SeriesFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("int4", "int8", "numeric")) {
            FunctionDefinition.RowGenerator generator =
                    type.equals("numeric") ? SeriesFunctions::generateNumerics : SeriesFunctions::generateIntegers;
            registry.addSetReturningFunction("generate_series(%1$s, %1$s) %1$s".formatted(type), generator);
            registry.addSetReturningFunction("generate_series(%1$s, %1$s, %1$s) %1$s".formatted(type), generator);
        }
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.addSetReturningFunction(
                    "generate_series(%1$s, %1$s, interval) %1$s".formatted(type),
                    row -> generateTimestamps(row, DateTimeFunctions.getZone(row.getResultType(), row.getContext())));
        }
        registry.addSetReturningFunction(
                "generate_series(timestamptz, timestamptz, interval, text) timestamptz",
                row -> generateTimestamps(row, row.getNamedZone(3).zone()));
    }

    private static Iterator<?> generateIntegers(Arguments row) {
        long start = row.getLong(0);
        long end = row.getLong(1);
        long step = row.getCount() > 2 ? row.getLong(2) : 1;
        checkArguments(step != 0);
        if (step > 0 ? start > end : start < end) {
            return Collections.emptyIterator();
        }
        long lastIndex = Long.divideUnsigned(step > 0 ? end - start : start - end, Math.abs(step));
        return Stream.iterate(0L, index -> Long.compareUnsigned(index, lastIndex) <= 0, index -> index + 1)
                .map(index -> start + index * step)
                .iterator();
    }

    private static Iterator<?> generateNumerics(Arguments row) {
        Numeric end = row.getNumeric(1);
        Numeric step = row.getCount() > 2 ? row.getNumeric(2) : Numeric.of(1);
        checkArguments(row.getNumeric(0).isFinite() && end.isFinite() && step.isFinite() && !step.isZero());
        return Stream.iterate(
                        row.getNumeric(0), value -> Integer.signum(value.compareTo(end)) != step.getSign(), step::add)
                .iterator();
    }

    private static Iterator<?> generateTimestamps(Arguments row, ZoneId zone) {
        long end = row.getLong(1);
        Interval step = row.getInterval(2);
        int direction = Integer.signum(step.compareTo(Interval.ZERO));
        checkArguments(direction != 0 && !step.isInfinite());
        return Stream.iterate(
                        row.getLong(0),
                        value -> direction > 0 ? value <= end : value >= end,
                        value -> DateTimeOperators.addInterval(value, step, zone))
                .iterator();
    }

    private static void checkArguments(boolean isValid) {
        if (!isValid) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "generate_series needs finite bounds and a finite step size other than zero");
        }
    }
}
