package io.livemirror.core.type;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;

/** The allocation-free parser of {@code YYYY-MM-DD[ HH:MM:SS[.ffffff][Z|+HH[:MM]]]}, which most input is. */
final class IsoTimestampParser {
    static final long NOT_ISO = Long.MIN_VALUE;

    private IsoTimestampParser() {}

    /** Returns the date or timestamp, or {@link #NOT_ISO} if the general parser must accept or reject the text. */
    static long parse(TypeKind kind, String text, ZoneId zone) {
        int year = readDigits(text, 0, 4);
        int month = readField(text, 4, '-');
        int day = readField(text, 7, '-');
        if (year < 1
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))) {
            return NOT_ISO;
        }
        long days = LocalDate.of(year, month, day).toEpochDay();
        if (kind == TypeKind.DATE) {
            return text.length() == 10 ? days : NOT_ISO;
        }
        int hour = Math.max(readField(text, 10, ' '), readField(text, 10, 'T'));
        int minute = readField(text, 13, ':');
        int second = readField(text, 16, ':');
        if (hour < 0 || hour > 23 || minute < 0 || minute > 59 || second < 0 || second > 59) {
            return NOT_ISO;
        }
        long local = (days * 86400 + hour * 3600L + minute * 60L + second) * DateTimes.MICROS_PER_SECOND;
        int index = 19;
        if (text.startsWith(".", index)) {
            index++;
            for (long unit = 100_000; unit > 0 && readDigits(text, index, 1) >= 0; unit /= 10) {
                local += unit * (text.charAt(index++) - '0');
            }
        }
        int remaining = text.length() - index;
        if (remaining == 0) {
            return kind == TypeKind.TIMESTAMPTZ ? TimeZones.toUtc(local, zone) : local;
        }
        if (remaining == 1 && text.charAt(index) == 'Z') {
            return local;
        }
        int offsetHour = Math.max(readField(text, index, '+'), readField(text, index, '-'));
        int offsetMinute = remaining == 3 ? 0 : remaining == 6 ? readField(text, index + 3, ':') : -1;
        if (offsetHour < 0 || offsetHour > 15 || offsetMinute < 0 || offsetMinute > 59) {
            return NOT_ISO;
        }
        long offset = (offsetHour * 60L + offsetMinute) * DateTimes.MICROS_PER_MINUTE;
        return kind == TypeKind.TIMESTAMP ? local : text.charAt(index) == '+' ? local - offset : local + offset;
    }

    /** Returns the two digits that follow {@code separator} at {@code index}, or -1. */
    private static int readField(String text, int index, char separator) {
        return index < text.length() && text.charAt(index) == separator ? readDigits(text, index + 1, 2) : -1;
    }

    private static int readDigits(String text, int start, int count) {
        if (start + count > text.length()) {
            return -1;
        }
        int value = 0;
        for (int index = start; index < start + count; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }
}
