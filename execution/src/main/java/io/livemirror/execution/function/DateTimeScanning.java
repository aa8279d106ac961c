package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TimeZones;
import io.livemirror.execution.function.DateTimeTemplate.Token;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** {@code to_date} and {@code to_timestamp} of text, with PostgreSQL's lenient treatment of separators. */
final class DateTimeScanning {

    private static final Map<String, Integer> DIGIT_COUNTS =
            Map.of("YYYY", 4, "YY", 2, "MM", 2, "DD", 2, "HH24", 2, "HH12", 2, "MI", 2, "SS", 2, "MS", 3, "US", 6);

    private final String text;
    private final Map<String, Integer> fields = new HashMap<>();
    private int index;

    private DateTimeScanning(String text, List<Token> template) {
        this.text = text;
        readTokens(template);
    }

    static void register(FunctionRegistry registry) {
        addFunction(registry, "to_date(text, text) date", (scanning, _) -> {
            scanning.resolveTime();
            return DateTimes.checkDate(scanning.resolveDate());
        });
        addFunction(registry, "to_timestamp(text, text) timestamptz", (scanning, row) -> {
            long time = scanning.resolveTime();
            return TimeZones.toUtc(DateTimes.toTimestamp(scanning.resolveDate(), time), row.getZone());
        });
    }

    private static void addFunction(
            FunctionRegistry registry, String signature, BiFunction<DateTimeScanning, Arguments, Object> function) {
        registry.addKernel(signature, (call, context) -> {
            LastValueCache<String, List<Token>> templates = new LastValueCache<>(DateTimeTemplate::parseTemplate);
            return RowKernels.fromRowFunction(
                            row -> function.apply(
                                    new DateTimeScanning(row.getString(0), templates.computeValue(row.getString(1))),
                                    row),
                            true)
                    .createKernel(call, context);
        });
    }

    private static boolean hasDigit(String text, int index) {
        return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }

    private void readTokens(List<Token> tokens) {
        // The count of whitespace skipped beyond the template's separators, which literal characters then stand for.
        int skippedCount = 0;
        for (int tokenIndex = 0; tokenIndex < tokens.size() && index < text.length(); tokenIndex++) {
            Token token = tokens.get(tokenIndex);
            if (tokenIndex == 0 || !token.keyword().isEmpty()) {
                skippedCount += skipWhitespace();
            }
            if (!token.keyword().isEmpty()) {
                Token next = tokenIndex + 1 < tokens.size() ? tokens.get(tokenIndex + 1) : null;
                boolean precedesDigits = next != null
                        && (next.keyword().isEmpty()
                                ? hasDigit(next.text(), 0)
                                : DIGIT_COUNTS.containsKey(normalizeKeyword(next)));
                readField(token, precedesDigits && !token.prefix().equals("FM"));
                skippedCount = skipWhitespace();
            } else if (token.suffix().isEmpty() && isSeparator(token.text().charAt(0))) {
                skippedCount -= index < text.length() && isSeparator(text.charAt(index)) ? 0 : 1;
                index += index < text.length() && isSeparator(text.charAt(index)) ? 1 : 0;
            } else {
                int absorbedCount = Math.clamp(skippedCount, 0, token.text().length());
                skippedCount -= absorbedCount;
                index += token.text().length() - absorbedCount;
            }
        }
    }

    private static boolean isSeparator(char character) {
        return character < 0x7F && !Character.isLetterOrDigit(character);
    }

    private int skipWhitespace() {
        int start = index;
        while (index < text.length() && text.charAt(index) <= ' ') {
            index++;
        }
        return index - start;
    }

    private static String normalizeKeyword(Token token) {
        return token.keyword().equals("HH") ? "HH12" : token.keyword();
    }

    private void readField(Token token, boolean hasFixedWidth) {
        String keyword = normalizeKeyword(token);
        if (!token.suffix().isEmpty()) {
            throw LivemirrorException.createUnsupported("the template suffix " + token.suffix() + " in input");
        }
        switch (keyword) {
            case "MONTH", "MON" ->
                setField(
                        "MM",
                        1 + readName(token, Arrays.stream(Month.values()).map(Month::name), keyword.equals("MONTH")));
            case "DAY", "DY" ->
                setField(
                        "DAY",
                        readName(token, Arrays.stream(DayOfWeek.values()).map(DayOfWeek::name), keyword.equals("DAY")));
            case "AM", "PM" -> setField("PM", readName(token, Stream.of("AM", "PM"), true));
            default -> readNumber(token, keyword, hasFixedWidth);
        }
    }

    private int readName(Token token, Stream<String> names, boolean isFull) {
        List<String> candidates =
                names.map(name -> isFull ? name : name.substring(0, 3)).toList();
        for (String candidate : candidates) {
            if (text.regionMatches(true, index, candidate, 0, candidate.length())) {
                index += candidate.length();
                return candidates.indexOf(candidate);
            }
        }
        throw createInvalidValue(token.text());
    }

    private void readNumber(Token token, String keyword, boolean hasFixedWidth) {
        Integer width = DIGIT_COUNTS.get(keyword);
        if (width == null) {
            throw LivemirrorException.createUnsupported("the template pattern " + token.text() + " in input");
        }
        int start = index;
        int end = hasFixedWidth ? Math.min(start + width, text.length()) : text.length();
        int digitStart = text.startsWith("+", start) || text.startsWith("-", start) ? start + 1 : start;
        index = digitStart;
        while (index < end && hasDigit(text, index)) {
            index++;
        }
        int length = index - start;
        if (index == digitStart || (hasFixedWidth && length < width)) {
            throw createInvalidValue(token.text());
        }
        if (length > 9) {
            throw createOutOfRange();
        }
        int value = Integer.parseInt(text, start, index, 10);
        switch (keyword) {
            case "MS", "US" -> setField(keyword, value * (int) Numeric.getPowerOfTen(Math.max(width - length, 0)));
            case "YY" ->
                setField(
                        "YYYY",
                        length >= 4
                                ? value
                                : value + (value < 70 ? 2000 : value < 100 ? 1900 : value < 520 ? 2000 : 1000));
            case "HH12", "HH24" -> {
                setField("HH", value);
                fields.put(keyword, value);
            }
            default -> setField(keyword, value);
        }
    }

    private void setField(String name, int value) {
        Integer previous = fields.put(name, value);
        if (previous != null && previous != 0 && previous != value) {
            throw createInvalidValue(name);
        }
    }

    private int getField(String name) {
        return fields.getOrDefault(name, 0);
    }

    /** A field that is missing or zero takes its first value: 1 BC, January or day 1. */
    private long resolveDate() {
        return DateTimeFunctions.makeDate(
                getField("YYYY") == 0 ? -1 : getField("YYYY"),
                getField("MM") == 0 ? 1 : getField("MM"),
                getField("DD") == 0 ? 1 : getField("DD"));
    }

    private long resolveTime() {
        long hour = getField("HH");
        if (fields.containsKey("HH12") || fields.containsKey("PM")) {
            if (hour < 1 || hour > 12) {
                throw createInvalidValue("the 12-hour clock");
            }
            hour = hour % 12 + 12L * getField("PM");
        }
        long minute = getField("MI");
        long second = getField("SS");
        long fraction = getField("MS") * 1000L + getField("US");
        if ((hour | minute | second | fraction) < 0
                || hour > 23
                || minute > 59
                || second > 59
                || fraction >= DateTimes.MICROS_PER_SECOND) {
            throw createOutOfRange();
        }
        return (hour * 3600 + minute * 60 + second) * DateTimes.MICROS_PER_SECOND + fraction;
    }

    private LivemirrorException createInvalidValue(String field) {
        return new LivemirrorException(
                SqlState.INVALID_DATETIME_FORMAT, "invalid value for \"" + field + "\" in \"" + text + "\"");
    }

    private LivemirrorException createOutOfRange() {
        return new LivemirrorException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
}
