package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.DateTimeTemplate.Token;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of timestamps and intervals. */
final class DateTimeFormatting {
    private static final int NAME_WIDTH = 9;
    private static final List<String> ROMAN_MONTHS =
            List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

    private DateTimeFormatting() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("timestamp", "timestamptz", "interval")) {
            registry.addKernel("to_char(" + type + ", text) text", (call, context) -> {
                LastValueCache<String, List<Token>> templates = new LastValueCache<>(DateTimeTemplate::parseTemplate);
                return RowKernels.fromRowFunction(
                                row -> formatValue(row, templates.computeValue(row.getString(1))), true)
                        .createKernel(call, context);
            });
        }
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.addSpecialization("to_char(" + type + ", text) text", DateTimeFormatting::createMemoizingKernel);
        }
    }

    /** Timestamps within the smallest unit that the template prints have the same text. */
    private static Kernel createMemoizingKernel(Arguments row, Kernel general) {
        long unitMicros = DateTimeTemplate.parseTemplate(row.getString(1)).stream()
                .mapToLong(DateTimeFormatting::getUnitMicros)
                .min()
                .orElse(1);
        ZoneId zone = DateTimeFunctions.getZone(row.getType(0), row.getContext());
        return unitMicros == 1
                ? general
                : new MemoizingKernel(
                        general,
                        value -> DateTimes.isInfinite(value)
                                ? value
                                : Math.floorDiv(TimeZones.toLocal(value, zone), unitMicros));
    }

    private static long getUnitMicros(Token token) {
        return switch (token.keyword()) {
            case "HH", "HH12", "HH24", "AM", "PM", "A.M.", "P.M." -> DateTimes.MICROS_PER_HOUR;
            case "MI" -> DateTimes.MICROS_PER_MINUTE;
            case "SS", "SSSS", "SSSSS" -> DateTimes.MICROS_PER_SECOND;
            case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "TZ", "TZH", "TZM", "OF" -> 1;
            default -> DateTimes.MICROS_PER_DAY;
        };
    }

    private static @Nullable String formatValue(Arguments row, List<Token> tokens) {
        if (row.getString(1).isEmpty()
                || (row.getValue(0) instanceof Interval interval
                        ? interval.isInfinite()
                        : DateTimes.isInfinite(row.getLong(0)))) {
            return null;
        }
        ZoneId zone = row.getType(0).kind() == TypeKind.TIMESTAMPTZ ? row.getZone() : null;
        StringBuilder text = new StringBuilder();
        for (Token token : tokens) {
            text.append(
                    token.keyword().isEmpty()
                            ? token.text()
                            : row.getValue(0) instanceof Interval interval
                                    ? formatInterval(token, interval)
                                    : formatTimestamp(token, row.getLong(0), zone));
        }
        return text.toString();
    }

    private static String formatInterval(Token token, Interval interval) {
        if (interval.months() < 0 || interval.days() < 0 || interval.micros() < 0) {
            throw LivemirrorException.createUnsupported("to_char of a negative interval");
        }
        return switch (token.keyword()) {
            case "YYYY" -> formatNumber(token, interval.months() / 12, 4);
            case "MM" -> formatNumber(token, interval.months() % 12, 2);
            case "DD" -> formatNumber(token, interval.days(), 2);
            default -> formatTime(token, interval.micros());
        };
    }

    private static String formatTimestamp(Token token, long timestamp, @Nullable ZoneId zone) {
        int offsetSeconds = zone == null ? 0 : TimeZones.getOffsetSeconds(zone, timestamp);
        long local = timestamp + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        LocalDate date = DateTimes.toLocalDate(local);
        int year = Math.abs(DateTimeFields.skipZero(date.getYear()));
        String keyword = token.keyword();
        return switch (keyword) {
            case "YYYY", "YYY", "YY", "Y" -> formatYear(token, year);
            case "IYYY", "IYY", "IY", "I" ->
                formatYear(token, Math.abs(DateTimeFields.skipZero(date.get(IsoFields.WEEK_BASED_YEAR))));
            case "Y,YYY" -> year / 1000 + "," + padNumber(year % 1000, 3) + formatOrdinal(token, year);
            case "CC" -> (date.getYear() > 0 ? "" : "-") + formatNumber(token, Math.ceilDiv(year, 100), 2);
            case "AD", "BC" -> matchCase(token, date.getYear() > 0 ? "AD" : "BC");
            case "A.D.", "B.C." -> matchCase(token, date.getYear() > 0 ? "A.D." : "B.C.");
            case "MONTH", "MON" -> formatName(token, date.getMonth().name(), keyword.equals("MONTH"));
            case "DAY", "DY" -> formatName(token, date.getDayOfWeek().name(), keyword.equals("DAY"));
            case "RM" ->
                padName(
                        matchCase(token, ROMAN_MONTHS.get(date.getMonthValue() - 1)),
                        token.prefix().equals("FM") ? 0 : 4);
            case "MM" -> formatNumber(token, date.getMonthValue(), 2);
            case "Q" -> formatNumber(token, (date.getMonthValue() + 2) / 3, 1);
            case "DDD" -> formatNumber(token, date.getDayOfYear(), 3);
            case "IDDD" ->
                formatNumber(
                        token,
                        (date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1L) * 7
                                + date.getDayOfWeek().getValue(),
                        3);
            case "DD" -> formatNumber(token, date.getDayOfMonth(), 2);
            case "D" -> formatNumber(token, date.getDayOfWeek().getValue() % 7 + 1, 1);
            case "ID" -> formatNumber(token, date.getDayOfWeek().getValue(), 1);
            case "W" -> formatNumber(token, Math.ceilDiv(date.getDayOfMonth(), 7), 1);
            case "WW" -> formatNumber(token, Math.ceilDiv(date.getDayOfYear(), 7), 2);
            case "IW" -> formatNumber(token, date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "J" -> formatNumber(token, date.toEpochDay() - DateTimes.MIN_DATE, 1);
            case "TZ", "TZH", "TZM", "OF" -> formatZone(token, zone, offsetSeconds);
            default -> formatTime(token, DateTimes.toTimeOfDay(local));
        };
    }

    private static String formatZone(Token token, @Nullable ZoneId zone, int offsetSeconds) {
        String sign = offsetSeconds < 0 ? "-" : "+";
        int minutes = Math.abs(offsetSeconds) / 60;
        return switch (token.keyword()) {
            case "TZH" -> sign + padNumber(minutes / 60, 2);
            case "TZM" -> padNumber(minutes % 60, 2);
            case "OF" ->
                sign
                        + padNumber(minutes / 60, token.prefix().equals("FM") ? 0 : 2)
                        + (offsetSeconds % 3600 == 0 ? "" : ":" + padNumber(minutes % 60, 2));
            default -> {
                if (zone != null && !zone.getId().matches("Z|(Etc/)?UTC")) {
                    throw LivemirrorException.createUnsupported("the template pattern TZ in time zone " + zone);
                }
                yield zone == null ? "" : matchCase(token, "UTC");
            }
        };
    }

    private static String formatTime(Token token, long micros) {
        long hour = micros / DateTimes.MICROS_PER_HOUR;
        return switch (token.keyword()) {
            case "HH24" -> formatNumber(token, hour, 2);
            case "HH", "HH12" -> formatNumber(token, (hour + 11) % 12 + 1, 2);
            case "MI" -> formatNumber(token, micros / DateTimes.MICROS_PER_MINUTE % 60, 2);
            case "SS" -> formatNumber(token, micros / DateTimes.MICROS_PER_SECOND % 60, 2);
            case "SSSS", "SSSSS" -> formatNumber(token, micros / DateTimes.MICROS_PER_SECOND, 1);
            case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
                int digitCount = token.keyword().equals("MS")
                        ? 3
                        : token.keyword().equals("US") ? 6 : token.keyword().charAt(2) - '0';
                long fraction = micros % DateTimes.MICROS_PER_SECOND / Numeric.getPowerOfTen(6 - digitCount);
                yield padNumber(fraction, digitCount) + formatOrdinal(token, fraction);
            }
            case "AM", "PM" -> matchCase(token, hour % 24 < 12 ? "AM" : "PM");
            case "A.M.", "P.M." -> matchCase(token, hour % 24 < 12 ? "A.M." : "P.M.");
            case "FX" -> "";
            default ->
                throw LivemirrorException.createUnsupported(
                        "the template pattern " + token.text() + " for an interval");
        };
    }

    private static String formatYear(Token token, int year) {
        int width = token.keyword().length();
        return formatNumber(token, width == 4 ? year : year % Numeric.getPowerOfTen(width), width);
    }

    private static String formatNumber(Token token, long value, int width) {
        return padNumber(value, token.prefix().equals("FM") ? 0 : width) + formatOrdinal(token, value);
    }

    private static String padNumber(long value, int width) {
        String digits = Long.toString(value);
        return "0".repeat(Math.max(width - digits.length(), 0)) + digits;
    }

    private static String formatOrdinal(Token token, long value) {
        if (!token.suffix().equalsIgnoreCase("th")) {
            return "";
        }
        String ordinal =
                List.of("th", "st", "nd", "rd").get(value % 100 / 10 == 1 || value % 10 > 3 ? 0 : (int) (value % 10));
        return token.suffix().equals("TH") ? ordinal.toUpperCase(Locale.ROOT) : ordinal;
    }

    private static String formatName(Token token, String name, boolean isFull) {
        return padName(
                matchCase(token, isFull ? name : name.substring(0, 3)),
                isFull && token.prefix().isEmpty() ? NAME_WIDTH : 0);
    }

    private static String padName(String name, int width) {
        return name + " ".repeat(Math.max(width - name.length(), 0));
    }

    private static String matchCase(Token token, String upperName) {
        if (token.text().equals(token.keyword())) {
            return upperName;
        }
        int upperCount = Character.isUpperCase(token.text().charAt(0)) ? 1 : 0;
        return upperName.substring(0, upperCount)
                + upperName.substring(upperCount).toLowerCase(Locale.ROOT);
    }
}
