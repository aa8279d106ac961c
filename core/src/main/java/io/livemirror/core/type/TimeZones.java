package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Time zone names and conversion between local and UTC timestamps, by PostgreSQL's rules. */
public final class TimeZones {
    private static final Pattern POSIX_OFFSET =
            Pattern.compile("(?:[a-z]+|<[^>]*>)?([+-]?)(\\d{1,3})(?::(\\d{1,2})(?::(\\d{1,2}))?)?");
    private static final Pattern POSIX_RULE = Pattern.compile("[^\\d,+-]*+[+-]?\\d{1,2}+[^\\d,+:-].*");
    private static final Map<String, String> REGION_NAMES = ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
    private static final Map<String, ZoneOffset> ABBREVIATIONS = parseAbbreviations("""
            utc +00 ut +00 uct +00 gmt +00 z +00 zulu +00 wet +00 bst +01 cet +01 cest +02 met +01 mest +02 mez +01
            mesz +02 eet +02 eest +03 msk +03 ist +02 idt +03 sast +02 wat +01 eat +03 pkt +05 hkt +08 sgt +08 pht +08
            ict +07 jst +09 kst +09 awst +08 acst +09:30 acdt +10:30 aest +10 aedt +11 nzst +12 nzdt +13 nst -03:30
            ndt -02:30 ast -04 adt -03 est -05 edt -04 cst -06 cdt -05 mst -07 mdt -06 pst -08 pdt -07 akst -09 akdt -08
            hst -10 brt -03 art -03""");

    private TimeZones() {}

    private static Map<String, ZoneOffset> parseAbbreviations(String table) {
        String[] words = table.split("\\s+", -1);
        Map<String, ZoneOffset> offsets = new HashMap<>();
        for (int index = 0; index < words.length; index += 2) {
            offsets.put(words[index], ZoneOffset.of(words[index + 1]));
        }
        return Map.copyOf(offsets);
    }

    /** Resolves the value of the TimeZone setting: a region, an abbreviation, or a POSIX offset (positive is west). */
    public static ZoneId resolveZone(String name) {
        String lowerName = name.toLowerCase(Locale.ROOT);
        String regionName = REGION_NAMES.get(lowerName);
        if (regionName != null) {
            return ZoneId.of(regionName);
        }
        ZoneOffset abbreviation = ABBREVIATIONS.get(lowerName);
        if (abbreviation != null) {
            return abbreviation;
        }
        Matcher matcher = POSIX_OFFSET.matcher(lowerName);
        if (!matcher.matches()) {
            if (POSIX_RULE.matcher(lowerName).matches()) {
                throw LivemirrorException.createUnsupported("the POSIX time zone rule \"" + name + "\"");
            }
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
        }
        int seconds = 0;
        for (int group = 2; group <= 4; group++) {
            seconds = seconds * 60 + (matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)));
        }
        return createOffset(matcher.group(1).equals("-") ? seconds : -seconds);
    }

    /** Resolves a {@link NamedZone} that no region defines. An abbreviation such as CET is then a fixed offset. */
    static ZoneId resolveAbbreviationOrZone(String name) {
        ZoneOffset abbreviation = ABBREVIATIONS.get(name.toLowerCase(Locale.ROOT));
        return abbreviation != null ? abbreviation : resolveZone(name);
    }

    public static ZoneOffset createOffset(long seconds) {
        if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
            throw LivemirrorException.createUnsupported(
                    "a time zone offset of " + seconds + " seconds (more than 18 hours)");
        }
        return ZoneOffset.ofTotalSeconds((int) seconds);
    }

    public static boolean isZoneName(String lowerName) {
        return ABBREVIATIONS.containsKey(lowerName) || REGION_NAMES.containsKey(lowerName);
    }

    /** Returns the zone's offset east of UTC, in seconds, at the instant {@code timestamp}. */
    public static int getOffsetSeconds(ZoneId zone, long timestamp) {
        ZoneOffset offset = zone instanceof ZoneOffset fixed
                ? fixed
                : zone.getRules()
                        .getOffset(Instant.ofEpochSecond(Math.floorDiv(timestamp, DateTimes.MICROS_PER_SECOND)));
        return offset.getTotalSeconds();
    }

    public static long toLocal(long timestamp, ZoneId zone) {
        return DateTimes.isInfinite(timestamp)
                ? timestamp
                : timestamp + getOffsetSeconds(zone, timestamp) * DateTimes.MICROS_PER_SECOND;
    }

    /** A skipped local time takes the offset before the transition, and a repeated one the offset after it. */
    public static long toUtc(long localTimestamp, ZoneId zone) {
        if (DateTimes.isInfinite(localTimestamp)) {
            return localTimestamp;
        }
        ZoneOffset offset;
        if (zone instanceof ZoneOffset fixed) {
            offset = fixed;
        } else {
            LocalDateTime local = LocalDateTime.ofEpochSecond(
                    Math.floorDiv(localTimestamp, DateTimes.MICROS_PER_SECOND), 0, ZoneOffset.UTC);
            ZoneOffsetTransition transition = zone.getRules().getTransition(local);
            offset = transition != null && transition.isOverlap()
                    ? transition.getOffsetAfter()
                    : zone.getRules().getOffset(local);
        }
        return DateTimes.addMicros(localTimestamp, -offset.getTotalSeconds() * DateTimes.MICROS_PER_SECOND);
    }
}
