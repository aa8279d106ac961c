package io.livemirror.core.type;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The zone that a value or AT TIME ZONE names. As in PostgreSQL 18, an abbreviation has the meaning that the session's zone gives
 * it, if that zone has ever used it.
 *
 * @param offsets by the timestamp from which an abbreviation has had each of several offsets in {@code zone}; otherwise empty
 */
public record NamedZone(ZoneId zone, NavigableMap<Long, ZoneOffset> offsets) {
    private static final String NUMERIC_ZONE_PREFIX = "UT";
    private static final Pattern WORD = Pattern.compile("[A-Za-z]{3,}");

    /** The abbreviations that follow a region in the other sessions. */
    private static final Map<String, String> DEFAULT_REGIONS =
            Map.of("msk", "Europe/Moscow", "art", "America/Argentina/Buenos_Aires", "sgt", "Asia/Singapore");

    /** The JDK has no abbreviations of the tz database. */
    private static final Map<String, Map<String, NavigableMap<Long, ZoneOffset>>> OFFSETS_BY_NAME_AND_REGION =
            loadOffsets();

    public static NamedZone of(ZoneId zone) {
        return new NamedZone(zone, Collections.emptyNavigableMap());
    }

    /** Returns the zone of {@code SET TIME ZONE 3}, whose abbreviation is {@code +03}. Its id tells it from a POSIX offset. */
    public static ZoneId createNumericZone(ZoneOffset offset) {
        return offset.getTotalSeconds() == 0 ? offset : ZoneId.ofOffset(NUMERIC_ZONE_PREFIX, offset);
    }

    public static NamedZone resolveName(String name, ZoneId sessionZone) {
        if (hasSign(name)
                && sessionZone.getId().equals(NUMERIC_ZONE_PREFIX + name + (name.length() == 3 ? ":00" : ""))
                && !name.endsWith(":00")) {
            return of(sessionZone.normalized());
        }
        String lowerName = name.toLowerCase(Locale.ROOT);
        Map<String, NavigableMap<Long, ZoneOffset>> offsetsByRegion =
                OFFSETS_BY_NAME_AND_REGION.getOrDefault(lowerName, Map.of());
        String region =
                offsetsByRegion.containsKey(sessionZone.getId()) ? sessionZone.getId() : DEFAULT_REGIONS.get(lowerName);
        if (region == null) {
            return of(TimeZones.resolveAbbreviationOrZone(name));
        }
        NavigableMap<Long, ZoneOffset> offsets = offsetsByRegion.getOrDefault(region, Collections.emptyNavigableMap());
        return offsets.size() == 1 ? of(offsets.firstEntry().getValue()) : new NamedZone(ZoneId.of(region), offsets);
    }

    public static boolean dependsOnSession(String name) {
        return hasSign(name) || OFFSETS_BY_NAME_AND_REGION.containsKey(name.toLowerCase(Locale.ROOT));
    }

    private static boolean hasSign(String name) {
        return name.startsWith("+") || name.startsWith("-");
    }

    /** Returns whether the text of a timestamp, or of an array of them, has an abbreviation that depends on the session. */
    public static boolean hasSessionDependentWord(String text) {
        return WORD.matcher(text).results().anyMatch(word -> dependsOnSession(word.group()));
    }

    public long toLocal(long timestamp) {
        return TimeZones.toLocal(timestamp, offsets.isEmpty() ? zone : getOffset(timestamp));
    }

    public long toUtc(long localTimestamp) {
        long timestamp = TimeZones.toUtc(localTimestamp, zone);
        return offsets.isEmpty() ? timestamp : TimeZones.toUtc(localTimestamp, getOffset(timestamp));
    }

    private ZoneOffset getOffset(long timestamp) {
        return Objects.requireNonNull(offsets.floorEntry(timestamp)).getValue();
    }

    private static Map<String, Map<String, NavigableMap<Long, ZoneOffset>>> loadOffsets() {
        Map<String, Map<String, NavigableMap<Long, ZoneOffset>>> table = new HashMap<>();
        try (InputStream input =
                Objects.requireNonNull(NamedZone.class.getResourceAsStream("zone-abbreviations.txt"))) {
            String[] paragraphs = new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\r?\n\r?\n", -1);
            for (int index = 1; index < paragraphs.length; index++) {
                String[] words = paragraphs[index].strip().split("\\s+", -1);
                NavigableMap<Long, ZoneOffset> offsets = parseOffsets(words[1]);
                for (int wordIndex = 2; wordIndex < words.length; wordIndex++) {
                    table.computeIfAbsent(words[0], _ -> new HashMap<>()).put(words[wordIndex], offsets);
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return table;
    }

    private static NavigableMap<Long, ZoneOffset> parseOffsets(String text) {
        NavigableMap<Long, ZoneOffset> offsets = new TreeMap<>();
        for (String entry : text.split(",", -1)) {
            String[] fields = entry.split("@", -1);
            offsets.put(
                    fields.length == 1 ? Long.MIN_VALUE : Long.parseLong(fields[1]) * DateTimes.MICROS_PER_SECOND,
                    ZoneOffset.ofTotalSeconds(Integer.parseInt(fields[0])));
        }
        return Collections.unmodifiableNavigableMap(offsets);
    }
}
