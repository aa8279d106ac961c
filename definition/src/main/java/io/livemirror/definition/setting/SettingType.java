package io.livemirror.definition.setting;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.LongVector;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Converts a setting's value from and to text.
 *
 * @param name PostgreSQL's {@code vartype}
 * @param parser receives the session's time zone, and throws {@link IllegalArgumentException} with the expected format
 */
record SettingType<T>(String name, BiFunction<String, ZoneId, T> parser, Function<T, String> formatter) {
    static final SettingType<String> STRING = ofString(text -> text);
    static final SettingType<Boolean> BOOLEAN =
            new SettingType<>("bool", (text, _) -> parseBoolean(text), value -> value ? "on" : "off");
    static final SettingType<Long> DURATION =
            new SettingType<>("string", (text, _) -> Units.DURATION.parseValue(text), Units.DURATION::formatValue);
    static final SettingType<Long> ROW_COUNT =
            new SettingType<>("integer", (text, _) -> parseRowCount(text), String::valueOf);
    static final SettingType<Long> BYTE_COUNT =
            new SettingType<>("string", (text, _) -> Units.MEMORY.parseValue(text), Units.MEMORY::formatValue);
    static final SettingType<Long> OPTIONAL_DURATION = new SettingType<>(
            "string",
            (text, _) -> isOff(text) ? Settings.OFF : Units.DURATION.parseValue(text),
            micros -> micros == Settings.OFF ? "off" : Units.DURATION.formatValue(micros));
    static final SettingType<Long> OPTIONAL_TIMESTAMP = new SettingType<>(
            "string", SettingType::parseTimestamp, micros -> micros == Settings.OFF ? "" : formatTimestamp(micros));
    static final SettingType<List<String>> NAME_LIST =
            new SettingType<>("string", (text, _) -> splitList(text), names -> String.join(", ", names));
    static final SettingType<SchemaList> SCHEMA_LIST =
            new SettingType<>("string", (text, _) -> SchemaList.parseText(text), SchemaList::text);
    static final SettingType<SessionTimeZone> TIME_ZONE =
            new SettingType<>("string", (text, _) -> SessionTimeZone.parse(text), SessionTimeZone::name);

    static SettingType<String> ofString(Function<String, String> normalizer) {
        return new SettingType<>("string", (text, _) -> normalizer.apply(text), text -> text);
    }

    static SettingType<String> ofChoice(String... choices) {
        return new SettingType<>("enum", (text, _) -> selectChoice(text, choices), text -> text);
    }

    /** Returns the type of a setting of which PostgreSQL has more values than {@code supportedValues}. */
    static SettingType<String> ofSupportedValues(String settingName, String... supportedValues) {
        return ofString(text -> Arrays.stream(supportedValues)
                .filter(text.strip()::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> LivemirrorException.createUnsupported(settingName + " = '" + text + "'")));
    }

    static List<String> splitList(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList();
    }

    static String formatTimestamp(long micros) {
        byte[] text =
                TextFormat.format(DataType.TIMESTAMPTZ, new LongVector(new long[] {micros}, null), 0, ZoneOffset.UTC);
        return new String(text, StandardCharsets.UTF_8);
    }

    private static String selectChoice(String text, String[] choices) {
        return Arrays.stream(choices)
                .filter(text.strip()::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected one of " + String.join(", ", choices)));
    }

    private static boolean parseBoolean(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> true;
            case "off", "false", "f", "no", "n", "0" -> false;
            default -> throw new IllegalArgumentException("expected on or off");
        };
    }

    private static long parseRowCount(String text) {
        if (!text.strip().matches("[0-9]{1,18}")) {
            throw new IllegalArgumentException("expected a non-negative integer");
        }
        return Long.parseLong(text.strip());
    }

    private static boolean isOff(String text) {
        return text.isBlank() || text.strip().equalsIgnoreCase("off");
    }

    private static long parseTimestamp(String text, ZoneId timeZone) {
        if (isOff(text)) {
            return Settings.OFF;
        }
        if (text.strip().matches("\\d{1,18}")) {
            return Long.parseLong(text.strip());
        }
        try {
            return TextFormat.parseLong(DataType.TIMESTAMPTZ, text, timeZone);
        } catch (LivemirrorException exception) {
            throw new IllegalArgumentException("expected a timestamp or integer microseconds since 1970", exception);
        }
    }
}
