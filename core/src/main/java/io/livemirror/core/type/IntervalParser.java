package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses intervals in PostgreSQL's verbose, SQL standard and ISO 8601 designator formats. */
public final class IntervalParser {
    private static final Pattern TOKEN = Pattern.compile("""
            [\\s,@]*+(?:
              (?<sign>[+-])?\\s*+(?:
                (?<hour>\\d++):(?<minute>\\d++)(?::(?<second>\\d++))?(?<secondFraction>\\.\\d*+)?
              | (?<year>\\d++)-(?<month>\\d++)(?!-)
              | (?=\\.?\\d)(?<whole>\\d*+)(?<fraction>\\.\\d*+)?+(?!-)
              )\\s*+(?<unit>(?!ago)[a-z]++)?
            | (?<ago>ago)$
            )[\\s,]*+""", Pattern.COMMENTS);
    private static final Pattern ISO_FIELD = Pattern.compile("(T?)(-?)(?=\\.?\\d)(\\d*+)(\\.\\d*+)?([YMWDHS])");
    private static final int MAX_TEXT_LENGTH = 256;

    private final String text;
    private final Set<TimeUnit> seenUnits = EnumSet.noneOf(TimeUnit.class);
    private long months;
    private long days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    public static Interval parse(String text) {
        return parse(text, TimeUnit.SECOND, TimeUnit.SECOND);
    }

    /** Parses the literal {@code INTERVAL 'text' firstField TO lastField}, and drops what is below the last field. */
    public static Interval parse(String text, TimeUnit firstField, TimeUnit lastField) {
        String trimmed = DateTimeParser.normalizeText(text);
        if (trimmed.matches("[+-]?infinity")) {
            return Interval.ofInfinity(trimmed.startsWith("-") ? -1 : 1);
        }
        IntervalParser parser = new IntervalParser(text);
        if (trimmed.isEmpty() || text.length() > MAX_TEXT_LENGTH) {
            throw parser.createInvalidSyntax();
        }
        try {
            if (text.startsWith("P")) {
                parser.readIsoFields();
            } else {
                parser.readFields(trimmed, firstField == TimeUnit.MINUTE && lastField == TimeUnit.SECOND, lastField);
            }
        } catch (ArithmeticException | NumberFormatException overflow) {
            throw parser.createFieldOverflow();
        }
        Interval interval = Interval.ofFinite(parser.months, parser.days, parser.micros);
        return lastField == TimeUnit.SECOND ? interval : truncate(interval, lastField);
    }

    /** Drops the parts of a finite {@code interval} that are smaller than {@code unit}. */
    public static Interval truncate(Interval interval, TimeUnit unit) {
        if (unit.getMonths() > 0) {
            return new Interval(interval.months() / unit.getMonths() * unit.getMonths(), 0, 0);
        }
        long micros = unit == TimeUnit.DAY ? 0 : interval.micros() / unit.getMicros() * unit.getMicros();
        return new Interval(interval.months(), interval.days(), micros);
    }

    private void readIsoFields() {
        if (text.matches("P[\\dT.]*[\\d][-:][\\dT.:-]*|P[\\dT.]*\\d")) {
            throw LivemirrorException.createUnsupported("the ISO 8601 alternative interval format \"" + text + "\"");
        }
        Matcher field = ISO_FIELD.matcher(text);
        boolean isTimePart = false;
        int index = 1;
        do {
            if (!field.region(index, text.length()).lookingAt()) {
                throw createInvalidSyntax();
            }
            isTimePart |= !field.group(1).isEmpty();
            TimeUnit unit =
                    !isTimePart && field.group(5).equals("M") ? TimeUnit.MONTH : TimeUnit.findByName(field.group(5));
            if (unit == null || isTimePart != (unit.compareTo(TimeUnit.DAY) < 0)) {
                throw createInvalidSyntax();
            }
            seenUnits.clear();
            addQuantity(field.group(2).isEmpty() ? 1 : -1, field.group(3), field.group(4), unit);
            index = field.end();
        } while (index < text.length());
    }

    private void readFields(String lowerText, boolean isMinuteToSecond, TimeUnit defaultUnit) {
        List<MatchResult> tokens = new ArrayList<>();
        Matcher matcher = TOKEN.matcher(lowerText);
        for (int index = 0; index < lowerText.length(); index = matcher.end()) {
            if (!matcher.region(index, lowerText.length()).lookingAt()) {
                throw createInvalidSyntax();
            }
            tokens.add(matcher.toMatchResult());
        }
        // A number without a unit takes its meaning from the field that follows it.
        TimeUnit impliedUnit = defaultUnit;
        long direction = 1;
        for (MatchResult token : tokens.reversed()) {
            long sign = "-".equals(token.group("sign")) ? -direction : direction;
            if (token.group("unit") != null && TimeUnit.findByName(token.group("unit")) == null) {
                throw createInvalidSyntax();
            }
            if (token.group("ago") != null) {
                direction = -1;
                impliedUnit = null;
            } else if (token.group("hour") != null) {
                addTime(sign, token, isMinuteToSecond);
                impliedUnit = TimeUnit.DAY;
            } else if (token.group("year") != null) {
                if (Long.parseLong(token.group("month")) > 11) {
                    throw createFieldOverflow();
                }
                addQuantity(sign, token.group("month"), null, TimeUnit.MONTH);
                months = Math.addExact(months, Math.multiplyExact(sign * 12, Long.parseLong(token.group("year"))));
                impliedUnit = TimeUnit.MONTH;
            } else {
                TimeUnit unit = token.group("unit") == null ? impliedUnit : TimeUnit.findByName(token.group("unit"));
                if (unit == null || unit == TimeUnit.QUARTER) {
                    throw createInvalidSyntax();
                }
                addQuantity(sign, token.group("whole"), token.group("fraction"), unit);
                impliedUnit = unit == TimeUnit.HOUR ? TimeUnit.DAY : unit;
            }
        }
        if (seenUnits.isEmpty()) {
            throw createInvalidSyntax();
        }
    }

    private void addTime(long sign, MatchResult token, boolean isMinuteToSecond) {
        String fraction = token.group("secondFraction");
        boolean hasHour = token.group("second") != null || (fraction == null && !isMinuteToSecond);
        String minute = token.group(hasHour ? "minute" : "hour");
        String second = Objects.requireNonNullElse(token.group(hasHour ? "second" : "minute"), "0");
        if (Long.parseLong(minute) > 59 || Long.parseLong(second) > 60) {
            throw createFieldOverflow();
        }
        addQuantity(sign, hasHour ? token.group("hour") : "0", null, TimeUnit.HOUR);
        addQuantity(sign, minute, null, TimeUnit.MINUTE);
        addQuantity(sign, second, fraction, TimeUnit.SECOND);
    }

    private void addQuantity(long sign, String wholeDigits, @Nullable String fractionDigits, TimeUnit unit) {
        if (!seenUnits.add(unit)) {
            throw createInvalidSyntax();
        }
        long whole = Long.parseLong((sign < 0 ? "-0" : "0") + wholeDigits);
        double fraction = fractionDigits == null ? 0 : (double) sign * Double.parseDouble("0" + fractionDigits);
        if (unit.getMonths() > 0) {
            if (whole != (int) whole) {
                throw createFieldOverflow();
            }
            months = Math.addExact(months, whole * unit.getMonths());
            if (unit == TimeUnit.MONTH) {
                addDays(0, fraction * Interval.DAYS_PER_MONTH);
            } else {
                months += (long) Math.rint(fraction * unit.getMonths());
            }
        } else if (unit.compareTo(TimeUnit.DAY) >= 0) {
            long dayCount = unit.getMicros() / DateTimes.MICROS_PER_DAY;
            addDays(Math.multiplyExact(whole, dayCount), fraction * (double) dayCount);
        } else {
            addMicros(Math.multiplyExact(whole, unit.getMicros()), fraction * (double) unit.getMicros());
        }
    }

    private void addDays(long whole, double fractional) {
        days = Math.toIntExact(Math.addExact(days + (long) fractional, whole));
        addMicros(0, (fractional - (long) fractional) * (double) DateTimes.MICROS_PER_DAY);
    }

    private void addMicros(long whole, double fractional) {
        long rounded = (long) fractional + (long) Math.rint(fractional - (long) fractional);
        micros = Math.addExact(micros, Math.addExact(whole, rounded));
    }

    private LivemirrorException createInvalidSyntax() {
        return TextFormat.createInvalidSyntax(TypeKind.INTERVAL, text);
    }

    private LivemirrorException createFieldOverflow() {
        return new LivemirrorException(
                SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
}
