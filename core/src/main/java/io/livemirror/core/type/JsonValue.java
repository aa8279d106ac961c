package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A parsed jsonb value. {@link #format} gives PostgreSQL's normalized text. */
public sealed interface JsonValue {
    /** The order of an object's keys: shorter first, then by UTF-8 bytes. */
    Comparator<String> KEY_ORDER = (left, right) -> isAscii(left) && isAscii(right)
            ? left.length() != right.length() ? left.length() - right.length() : left.compareTo(right)
            : compareKeys(left.getBytes(UTF_8), right.getBytes(UTF_8));

    record JsonNull() implements JsonValue {}

    record JsonBoolean(boolean value) implements JsonValue {}

    record JsonNumber(Numeric value) implements JsonValue {}

    record JsonString(String value) implements JsonValue {}

    record JsonArray(List<JsonValue> elements) implements JsonValue {}

    /** An object. Its members iterate in {@link #KEY_ORDER}. */
    record JsonObject(Map<String, JsonValue> members) implements JsonValue {
        public JsonObject {
            if (!(members instanceof StoredJson.Members)) {
                Map<String, JsonValue> sorted = new TreeMap<>(KEY_ORDER);
                sorted.putAll(members);
                members = Collections.unmodifiableMap(sorted);
            }
        }
    }

    private static boolean isAscii(String text) {
        int bits = 0;
        for (int index = 0; index < text.length(); index++) {
            bits |= text.charAt(index);
        }
        return bits < 0x80;
    }

    /** Returns whether {@code text} has a character that a JSON string escapes. */
    private static boolean needsEscapes(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character == '"' || character == '\\') {
                return true;
            }
        }
        return false;
    }

    static int compareKeys(byte[] left, byte[] right) {
        return left.length != right.length ? left.length - right.length : Arrays.compareUnsigned(left, right);
    }

    /** Returns {@code text} as a JSON string literal. */
    static String quoteString(String text) {
        if (!needsEscapes(text)) {
            return '"' + text + '"';
        }
        StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            int escapeIndex = character == '/' ? -1 : JsonParser.ESCAPED_CHARACTERS.indexOf(character);
            if (escapeIndex >= 0) {
                quoted.append('\\').append(JsonParser.ESCAPE_LETTERS.charAt(escapeIndex));
            } else if (character < ' ') {
                Values.checkByteCount(quoted.length());
                quoted.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                quoted.append(character);
            }
        }
        return quoted.append('"').toString();
    }

    /** Returns the result of {@code jsonb_typeof}. */
    default String getTypeName() {
        return switch (this) {
            case JsonNull _ -> "null";
            case JsonBoolean _ -> "boolean";
            case JsonNumber _ -> "number";
            case JsonString _ -> "string";
            case JsonArray _ -> "array";
            case JsonObject _ -> "object";
        };
    }

    default String format() {
        StringBuilder text = new StringBuilder();
        appendValue(text, this);
        return text.toString();
    }

    private static void appendValue(StringBuilder text, JsonValue json) {
        // A document can refer to one subtree many times, so its text has no bound in its size.
        Values.checkByteCount(text.length());
        String separator = "";
        switch (json) {
            case JsonNull _ -> text.append("null");
            case JsonBoolean(boolean value) -> text.append(value);
            case JsonNumber(Numeric value) -> text.append(value);
            case JsonString(String value) -> text.append(quoteString(value));
            case JsonArray(List<JsonValue> elements)
            when elements instanceof StoredJson.Container stored -> stored.appendText(text);
            case JsonObject(Map<String, JsonValue> members)
            when members instanceof StoredJson.Container stored -> stored.appendText(text);
            case JsonArray(List<JsonValue> elements) -> {
                text.append('[');
                for (JsonValue element : elements) {
                    appendValue(text.append(separator), element);
                    separator = ", ";
                }
                text.append(']');
            }
            case JsonObject(Map<String, JsonValue> members) -> {
                text.append('{');
                for (Map.Entry<String, JsonValue> member : members.entrySet()) {
                    appendValue(
                            text.append(separator)
                                    .append(quoteString(member.getKey()))
                                    .append(": "),
                            member.getValue());
                    separator = ", ";
                }
                text.append('}');
            }
        }
    }
}
