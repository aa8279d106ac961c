package io.livemirror.definition.setting;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a quantity: a number with an optional unit. */
final class Units {
    /** Microseconds. A number without a unit is milliseconds. */
    static final Units DURATION = new Units(
            new Unit("d", 86_400_000_000L, "day", "days"),
            new Unit("h", 3_600_000_000L, "hour", "hours"),
            new Unit("min", 60_000_000L, "minute", "minutes"),
            new Unit("s", 1_000_000L, "sec", "second", "seconds"),
            new Unit("ms", 1000L, "", "millisecond", "milliseconds"),
            new Unit("us", 1L, "microsecond", "microseconds"));

    /** Bytes. A number without a unit is kilobytes. */
    static final Units MEMORY = new Units(
            new Unit("TB", 1L << 40),
            new Unit("GB", 1L << 30),
            new Unit("MB", 1L << 20),
            new Unit("kB", 1L << 10, ""),
            new Unit("B", 1L));

    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18}(?:\\.\\d{0,18})?|\\.\\d{1,18})\\s*([a-z]*)");
    /** Small enough that a deadline in nanoseconds cannot overflow. */
    private static final BigDecimal MAX_VALUE = BigDecimal.valueOf(Long.MAX_VALUE / 4000);

    private record Unit(String symbol, long size, String... aliases) {}

    private final List<Unit> units;

    private Units(Unit... largestFirst) {
        units = List.of(largestFirst);
    }

    /** Throws {@link IllegalArgumentException} with the expected format if {@code text} is invalid. */
    long parseValue(String text) {
        Matcher matcher = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
        for (Unit unit : matcher.matches() ? units : List.<Unit>of()) {
            if (unit.symbol.equalsIgnoreCase(matcher.group(2))
                    || List.of(unit.aliases).contains(matcher.group(2))) {
                BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.size));
                if (value.compareTo(MAX_VALUE) > 0) {
                    throw new IllegalArgumentException("the maximum is " + MAX_VALUE + units.getLast().symbol);
                }
                return value.setScale(0, RoundingMode.HALF_EVEN).longValue();
            }
        }
        throw new IllegalArgumentException("expected a non-negative number with one of the units "
                + String.join(", ", units.stream().map(Unit::symbol).toList()));
    }

    /** Uses the largest unit that divides {@code value}, as SHOW does. */
    String formatValue(long value) {
        if (value == 0) {
            return "0";
        }
        Unit unit = units.stream()
                .filter(candidate -> value % candidate.size == 0)
                .findFirst()
                .orElseThrow();
        return value / unit.size + unit.symbol;
    }
}
