package io.livemirror.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads typed values from a TOML table, and collects a message for each wrong, missing or unknown key. */
final class ConfigTable {
    private final JsonNode table;
    private final String keyPrefix;
    private final List<String> errors;
    private final Set<String> knownKeys = new LinkedHashSet<>();
    private final List<ConfigTable> children = new ArrayList<>();

    ConfigTable(JsonNode table) {
        this(table, "", new ArrayList<>());
    }

    private ConfigTable(JsonNode table, String keyPrefix, List<String> errors) {
        this.table = table;
        this.keyPrefix = keyPrefix;
        this.errors = errors;
    }

    ConfigTable getTable(String key) {
        knownKeys.add(key);
        if (table.has(key) && !table.get(key).isObject()) {
            addError(key, "expected a [%s] section".formatted(key));
        }
        ConfigTable child = new ConfigTable(table.path(key), keyPrefix + key + ".", errors);
        children.add(child);
        return child;
    }

    List<String> listKeys() {
        return table.propertyStream().map(Map.Entry::getKey).toList();
    }

    void requireKey(String key) {
        if (!table.has(key)) {
            addError(key, "the key is required");
        } else if (table.get(key).isTextual() && table.get(key).asText().isBlank()) {
            addError(key, "the value is empty");
        }
    }

    /** Returns the parsed value, or null if the key is absent or {@code parser} rejects it. */
    <T> @Nullable T findValue(String key, Function<String, T> parser) {
        knownKeys.add(key);
        JsonNode value = table.get(key);
        if (value == null) {
            return null;
        }
        if (!value.isValueNode()) {
            addError(key, "expected a single value");
            return null;
        }
        try {
            return parser.apply(value.asText().strip());
        } catch (LivemirrorException | IllegalArgumentException e) {
            addError(key, String.valueOf(e.getMessage()));
            return null;
        }
    }

    <T> T getValue(String key, Function<String, T> parser, T defaultValue) {
        T value = findValue(key, parser);
        return value == null ? defaultValue : value;
    }

    @Nullable
    String findString(String key) {
        return findValue(key, text -> text);
    }

    String getString(String key, String defaultValue) {
        return getValue(key, text -> text, defaultValue);
    }

    int getInteger(String key, int minimum, int maximum, int defaultValue) {
        return getValue(
                key,
                text -> {
                    if (!text.matches("\\d{1,9}")
                            || Integer.parseInt(text) < minimum
                            || Integer.parseInt(text) > maximum) {
                        throw new IllegalArgumentException(
                                "\"%s\" is not an integer from %d to %d".formatted(text, minimum, maximum));
                    }
                    return Integer.parseInt(text);
                },
                defaultValue);
    }

    boolean getBoolean(String key, boolean defaultValue) {
        return getValue(
                key,
                text -> {
                    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
                        throw new IllegalArgumentException("\"%s\" is not true or false".formatted(text));
                    }
                    return Boolean.parseBoolean(text);
                },
                defaultValue);
    }

    void addError(String key, String message) {
        errors.add(keyPrefix + key + ": " + message);
    }

    /** Throws one error that lists every problem, including keys that nothing has read. */
    void checkErrors(String fileName) {
        reportUnknownKeys();
        if (!errors.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR, fileName + " is invalid:\n  " + String.join("\n  ", errors));
        }
    }

    private void reportUnknownKeys() {
        listKeys().stream()
                .filter(key -> !knownKeys.contains(key))
                .forEach(key -> addError(key, "the key is unknown; expected one of " + String.join(", ", knownKeys)));
        children.forEach(ConfigTable::reportUnknownKeys);
    }
}
