package io.livemirror.definition.setting;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;

/** The definition of a run-time setting whose values have type {@code T}. */
public final class Setting<T> {
    private static final int MAX_VALUE_LENGTH = 8192;

    /** How a setting is changed and reported. */
    enum Flag {
        READ_ONLY,
        /** A ParameterStatus message tells the client each new value. */
        REPORTED
    }

    private final String name;
    private final String key;
    private final SettingType<T> type;
    private final T defaultValue;
    private final String description;
    private final boolean readOnly;
    private final boolean reported;

    Setting(String name, SettingType<T> type, String defaultText, String description, Flag... flags) {
        this.name = name;
        this.key = name.toLowerCase(Locale.ROOT);
        this.type = type;
        this.defaultValue = type.parser().apply(defaultText, ZoneOffset.UTC);
        this.description = description;
        this.readOnly = List.of(flags).contains(Flag.READ_ONLY);
        this.reported = List.of(flags).contains(Flag.REPORTED);
    }

    public String getName() {
        return name;
    }

    /** Returns the lower-case name, which identifies the setting. */
    public String getKey() {
        return key;
    }

    public String getTypeName() {
        return type.name();
    }

    public String getDescription() {
        return description;
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public boolean isReported() {
        return reported;
    }

    public T parseValue(String text, ZoneId timeZone) {
        if (text.length() > MAX_VALUE_LENGTH) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the value of parameter \"%s\" has %d characters, and the limit is %d"
                            .formatted(name, text.length(), MAX_VALUE_LENGTH));
        }
        try {
            return type.parser().apply(text, timeZone);
        } catch (IllegalArgumentException exception) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"%s\": \"%s\": %s".formatted(name, text, exception.getMessage()),
                    exception);
        }
    }

    /** Validates a value for SET, and returns it as SHOW prints it. */
    public String normalizeValue(String text, ZoneId timeZone) {
        requireWritable();
        return formatValue(parseValue(text, timeZone));
    }

    public String formatDefault() {
        return formatValue(defaultValue);
    }

    void requireWritable() {
        if (readOnly) {
            throw new LivemirrorException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
        }
    }

    T getDefaultValue() {
        return defaultValue;
    }

    String formatValue(T value) {
        return type.formatter().apply(value);
    }
}
