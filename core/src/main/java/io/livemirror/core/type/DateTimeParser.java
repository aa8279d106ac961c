package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the date, time and timestamp spellings that PostgreSQL accepts with {@code DateStyle = 'ISO, MDY'}. */
final class DateTimeParser {
    private static final Pattern TOKEN = Pattern.compile("""
            \\s*+(?:
              t?(?<time>(?<hour>\\d++):(?<minute>\\d++)(?::(?<second>\\d++))?(?<fraction>\\.\\d*+)?)
            | (?<date>(?:\\d++|[a-z]{3,9}+)(?<separator>[-/.])(?:\\d++|[a-z]{3,9}+)\\k<separator>\\d++|\\d++-[a-z]{3,9}+)
            | (?<compact>t)?(?<number>\\d++)(?<numberFraction>\\.\\d++)?
            | (?<sign>[+-])\\s*+(?<offset>\\d++)(?::(?<offsetMinute>\\d++)(?::(?<offsetSecond>\\d++))?)?
            | (?<zone>[a-z_]++/[a-z0-9_/+-]++|(?:utc|gmt)[+-][\\d:]++)
            | (?<word>[a-z]++)\\.?
            )\\s*+""", Pattern.COMMENTS);
    private static final Pattern PUNCTUATION = Pattern.compile("[,(){}\"\\[\\]]");
    private static final int MAX_TEXT_LENGTH = 128;
    private static final long UNSET = -1;

    private final TypeKind kind;
    private final String text;
    private final ZoneId sessionZone;
    private final List<String> dateNumbers = new ArrayList<>();
    private int namedMonth;
    private long timeMicros = UNSET;
    private @Nullable NamedZone zone;
    private String meridiem = "";
    private boolean isBeforeChrist;
    private boolean hasWeekday;

    private DateTimeParser(TypeKind kind, String text, ZoneId sessionZone) {
        this.kind = kind;
        this.text = text;
        this.sessionZone = sessionZone;
    }

    static long parse(TypeKind kind, String text, ZoneId sessionZone) {
        long value =
                kind == TypeKind.TIME ? IsoTimestampParser.NOT_ISO : IsoTimestampParser.parse(kind, text, sessionZone);
        return value != IsoTimestampParser.NOT_ISO ? value : new DateTimeParser(kind, text, sessionZone).parseValue();
    }

    /** Returns {@code text} in lower case, without the punctuation that only separates the fields of a date or an interval. */
    static String normalizeText(String text) {
        return TextFormat.trimWhitespace(PUNCTUATION.matcher(text).replaceAll(" "))
                .toLowerCase(Locale.ROOT);
    }

    private long parseValue() {
        String lowerText = normalizeText(text);
        if (lowerText.length() > MAX_TEXT_LENGTH) {
            throw createInvalidSyntax();
        }
        if (lowerText.equals(kind == TypeKind.TIME ? "allballs" : "epoch")) {
            return 0;
        }
        if (kind != TypeKind.TIME && lowerText.matches("[+-]?infinity")) {
            return lowerText.startsWith("-") ? DateTimes.NEGATIVE_INFINITY : DateTimes.POSITIVE_INFINITY;
        }
        Matcher token = TOKEN.matcher(lowerText);
        for (int index = 0; index < lowerText.length(); index = token.end()) {
            if (!token.region(index, lowerText.length()).lookingAt()) {
                throw createInvalidSyntax();
            }
            readToken(token);
        }
        applyMeridiem();
        if (kind == TypeKind.TIME) {
            if (!dateNumbers.isEmpty() || namedMonth != 0) {
                resolveDate();
            }
            if (timeMicros == UNSET) {
                throw createInvalidSyntax();
            }
            return timeMicros;
        }
        long days = resolveDate();
        if (kind == TypeKind.DATE) {
            return DateTimes.checkDate(days);
        }
        long local = DateTimes.toTimestamp(days, Math.max(timeMicros, 0));
        return kind == TypeKind.TIMESTAMP ? local : (zone == null ? NamedZone.of(sessionZone) : zone).toUtc(local);
    }

    private void readToken(Matcher token) {
        if (token.group("time") != null) {
            String fraction = token.group("fraction");
            if (token.group("second") == null && fraction != null) {
                setTime("0", token.group("hour"), token.group("minute"), fraction);
            } else {
                setTime(token.group("hour"), token.group("minute"), token.group("second"), fraction);
            }
        } else if (token.group("date") != null) {
            if (timeMicros != UNSET || hasWeekday || isBeforeChrist || !meridiem.isEmpty()) {
                // Only a time zone may precede a date whose fields are joined by separators.
                throw createInvalidSyntax();
            }
            for (String part : token.group("date").split("[-/.]", -1)) {
                if (Character.isDigit(part.charAt(0))) {
                    dateNumbers.add(part);
                } else {
                    readWord(part);
                }
            }
        } else if (token.group("number") != null) {
            readNumber(token.group("number"), token.group("numberFraction"), token.group("compact") != null);
        } else if (token.group("offset") != null) {
            readOffset(token);
        } else if (token.group("zone") != null) {
            setZone(NamedZone.of(TimeZones.resolveZone(token.group("zone"))));
        } else {
            readWord(token.group("word"));
        }
    }

    private void readNumber(String digits, @Nullable String fraction, boolean followsTimeMarker) {
        int length = digits.length();
        if (followsTimeMarker || kind == TypeKind.TIME || dateNumbers.size() + Integer.signum(namedMonth) == 3) {
            if (length != 4 && length != 6) {
                throw createInvalidSyntax();
            }
            setTime(digits.substring(0, 2), digits.substring(2, 4), length == 6 ? digits.substring(4) : null, fraction);
        } else if (fraction != null) {
            throw length == 4 && fraction.length() == 4 ? createUnsupported() : createInvalidSyntax();
        } else if (length >= 6 && dateNumbers.isEmpty() && namedMonth == 0) {
            String year = digits.substring(0, length - 4);
            dateNumbers.add(length == 6 ? Long.toString(expandYear(year)) : year);
            dateNumbers.add(digits.substring(length - 4, length - 2));
            dateNumbers.add(digits.substring(length - 2));
        } else {
            dateNumbers.add(digits);
        }
    }

    private void readOffset(Matcher token) {

        long hour = token.group("offset").length() > 8 ? Integer.MAX_VALUE : parseField(token.group("offset"));
        long minute = parseField(token.group("offsetMinute"));
        long second = parseField(token.group("offsetSecond"));
        if (token.group("offsetMinute") == null && token.group("offset").length() > 2) {
            minute = hour % 100;
            hour /= 100;
        }
        if (hour > 15 || minute > 59 || second > 59) {
            throw new LivemirrorException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"" + text + "\"");
        }

        long seconds = hour * 3600 + minute * 60 + second;
        setZone(NamedZone.of(TimeZones.createOffset(token.group("sign").equals("-") ? -seconds : seconds)));
    }

    private void readWord(String word) {
        for (Month month : Month.values()) {
            if (matchesName(word, month.name()) || (month == Month.SEPTEMBER && word.equals("sept"))) {
                if (namedMonth != 0) {
                    throw createInvalidSyntax();
                }
                namedMonth = month.getValue();
                return;
            }
        }
        switch (word) {
            case "am", "pm" -> meridiem = word;
            case "bc" -> isBeforeChrist = true;
            case "ad", "at", "on" -> {}
            case "tues", "weds", "thur", "thurs" -> hasWeekday = true;
            case "now", "today", "tomorrow", "yesterday", "j", "jd", "julian", "dst" -> throw createUnsupported();
            default -> {
                if (Arrays.stream(DayOfWeek.values()).anyMatch(day -> matchesName(word, day.name()))) {
                    hasWeekday = true;
                } else if (TimeZones.isZoneName(word)) {
                    setZone(NamedZone.resolveName(word, sessionZone));
                } else {
                    throw createInvalidSyntax();
                }
            }
        }
    }

    private static boolean matchesName(String word, String name) {
        return word.equalsIgnoreCase(name) || word.equalsIgnoreCase(name.substring(0, 3));
    }

    private void setZone(NamedZone newZone) {
        if (zone != null) {
            throw createInvalidSyntax();
        }
        zone = newZone;
    }

    private void setTime(String hour, String minute, @Nullable String second, @Nullable String fraction) {
        if (timeMicros != UNSET) {
            throw createInvalidSyntax();
        }
        long fractionMicros = fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * 1e6);
        timeMicros =
                (parseField(hour) * 3600 + parseField(minute) * 60 + parseField(second)) * DateTimes.MICROS_PER_SECOND
                        + fractionMicros;
        if (parseField(minute) > 59 || parseField(second) > 60 || timeMicros > DateTimes.MICROS_PER_DAY) {
            throw createFieldOverflow();
        }
    }

    private void applyMeridiem() {
        if (meridiem.isEmpty()) {
            return;
        }
        long hour = Math.max(timeMicros, 0) / DateTimes.MICROS_PER_HOUR;
        if (hour > 12) {
            throw createFieldOverflow();
        }
        timeMicros = Math.max(timeMicros, 0)
                + (hour % 12 + (meridiem.equals("pm") ? 12 : 0) - hour) * DateTimes.MICROS_PER_HOUR;
    }

    private long resolveDate() {
        if (dateNumbers.size() + Integer.signum(namedMonth) != 3) {
            // PostgreSQL checks the range of a leading month before it notices the missing fields.
            boolean hasInvalidMonth = namedMonth == 0
                    && dateNumbers.size() == 1
                    && dateNumbers.getFirst().matches("0?0|1[3-9]|[2-9]\\d");
            throw hasInvalidMonth ? createFieldOverflow() : createInvalidSyntax();
        }
        boolean isYearFirst = dateNumbers.getFirst().length() > 2;
        long year = expandYear(isYearFirst ? dateNumbers.getFirst() : dateNumbers.getLast());
        long month = namedMonth != 0 ? namedMonth : parseField(dateNumbers.get(isYearFirst ? 1 : 0));
        long day = parseField(dateNumbers.get(dateNumbers.size() - (isYearFirst ? 1 : 2)));
        long prolepticYear = isBeforeChrist ? 1 - year : year;
        if (year == 0
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of((int) month).length(Year.isLeap(prolepticYear))) {
            throw createFieldOverflow();
        }
        return LocalDate.of((int) prolepticYear, (int) month, (int) day).toEpochDay();
    }

    private long expandYear(String digits) {
        long year = parseField(digits);
        return digits.length() > 2 || isBeforeChrist ? year : year + (year < 70 ? 2000 : 1900);
    }

    private long parseField(@Nullable String digits) {
        if (digits != null && digits.length() > 8) {
            throw createFieldOverflow();
        }
        return digits == null ? 0 : Long.parseLong(digits);
    }

    private LivemirrorException createInvalidSyntax() {
        return TextFormat.createInvalidSyntax(kind, text);
    }

    private LivemirrorException createUnsupported() {
        return LivemirrorException.createUnsupported("the date/time spelling \"" + text + "\"");
    }

    private LivemirrorException createFieldOverflow() {
        return new LivemirrorException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
}
