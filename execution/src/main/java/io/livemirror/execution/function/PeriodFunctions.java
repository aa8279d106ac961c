package io.livemirror.execution.function;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code (start, end) OVERLAPS (start, end)}. A period includes its start but not its end, and either may be null. */
final class PeriodFunctions {
    /** {@code start} is null only if both are. */
    private record Period(@Nullable Long start, @Nullable Long end) {
        static Period readPeriod(Arguments row, int firstIndex) {
            Long first = (Long) row.findValue(firstIndex);
            Long second = (Long) row.findValue(firstIndex + 1);
            return first == null || (second != null && second < first)
                    ? new Period(second, first)
                    : new Period(first, second);
        }
    }

    private PeriodFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("timestamptz", "timestamp", "time")) {
            registry.addNullableFunction(
                    "overlaps(%1$s, %1$s, %1$s, %1$s) bool".formatted(type), PeriodFunctions::testOverlap);
            registry.addUnsupported(
                    "overlaps(%1$s, interval, %1$s, interval)".formatted(type),
                    "overlaps(%1$s, interval, %1$s, %1$s)".formatted(type),
                    "overlaps(%1$s, %1$s, %1$s, interval)".formatted(type));
        }
    }

    private static @Nullable Boolean testOverlap(Arguments row) {
        Period first = Period.readPeriod(row, 0);
        Period second = Period.readPeriod(row, 2);
        if (first.start == null || second.start == null) {
            return null;
        }
        int order = first.start.compareTo(second.start);
        Long earlierEnd = order < 0 ? first.end : second.end;
        if (order != 0 && earlierEnd != null && Math.max(first.start, second.start) < earlierEnd) {
            return true;
        }
        return (first.end == null || second.end == null) ? null : order == 0;
    }
}
