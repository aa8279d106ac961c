package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.JsonValue.JsonArray;
import io.livemirror.core.type.JsonValue.JsonBoolean;
import io.livemirror.core.type.JsonValue.JsonNull;
import io.livemirror.core.type.JsonValue.JsonNumber;
import io.livemirror.core.type.JsonValue.JsonObject;
import io.livemirror.core.type.JsonValue.JsonString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Parses JSON with PostgreSQL's error codes, and splits a json value without changing the text of its parts. */
public final class JsonParser {
    public static final int MAX_DEPTH = 500;

    static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
    private static final Pattern NUMBER = Pattern.compile("-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][+-]?\\d++)?");
    /** Bounds the normalized text, in which a short number such as 1e100000 is long. */
    static final int MAX_DIGIT_COUNT = 1 << 24;

    private final String text;
    private int index;
    private int depth;
    private long digitCount;
    private long memberCount;

    /** The original text of an object's member, or of an array's element with an empty {@code key}. */
    public record Member(String key, String text) {}

    private JsonParser(String text) {
        this.text = text;
    }

    public static JsonValue parse(String text) {
        JsonParser parser = new JsonParser(text);
        JsonValue value = parser.readValue();
        parser.expectEnd();
        return value;
    }

    /** Checks the syntax only, as the json type does. */
    public static void validate(String text) {
        JsonParser parser = new JsonParser(text);
        parser.skipValue();
        parser.expectEnd();
    }

    /** Returns the members of the valid array or object {@code text}, in order and with duplicate keys. */
    public static List<Member> splitMembers(String text) {
        JsonParser parser = new JsonParser(text);
        List<Member> members = new ArrayList<>();
        parser.readContainer(true, key -> {
            parser.peekCharacter();
            int start = parser.index;
            parser.skipValue();
            members.add(new Member(key, text.substring(start, parser.index)));
        });
        return members;
    }

    private JsonValue readValue() {
        return switch (peekCharacter()) {
            case '{' -> {
                Map<String, JsonValue> members = new HashMap<>();
                readContainer(true, key -> members.put(key, readValue()));
                yield new JsonObject(members);
            }
            case '[' -> {
                List<JsonValue> elements = new ArrayList<>();
                readContainer(true, _ -> elements.add(readValue()));
                yield new JsonArray(elements);
            }
            case '"' -> new JsonString(readString(true));
            default -> convertToken(readToken());
        };
    }

    private JsonValue convertToken(String token) {
        return switch (token) {
            case "null" -> new JsonNull();
            case "true", "false" -> new JsonBoolean(token.equals("true"));
            default -> {
                Numeric number = NumberText.parseNumeric(token);
                digitCount += number.getScale() + 4L * Math.max(number.getWeight(), 0);
                if (digitCount > MAX_DIGIT_COUNT) {
                    throw new LivemirrorException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the numbers in a jsonb value have more than " + MAX_DIGIT_COUNT + " digits");
                }
                yield new JsonNumber(number);
            }
        };
    }

    private void skipValue() {
        switch (peekCharacter()) {
            case '{', '[' -> readContainer(false, _ -> skipValue());
            case '"' -> readString(false);
            default -> readToken();
        }
    }

    private void readContainer(boolean decodesKeys, Consumer<String> memberReader) {
        if (++depth > MAX_DEPTH) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX, "JSON is nested more than " + MAX_DEPTH + " levels deep");
        }
        boolean isObject = peekCharacter() == '{';
        char closer = isObject ? '}' : ']';
        index++;
        if (!acceptCharacter(closer)) {
            do {
                String key = "";
                if (isObject) {
                    key = readString(decodesKeys);
                    expectCharacter(':');
                }
                if (decodesKeys) {
                    // A member can be a map, with its wrapper, entry and key.
                    ThreadBudget.reserveForObjects(2 * ++memberCount);
                }
                memberReader.accept(key);
            } while (acceptCharacter(','));
            expectCharacter(closer);
        }
        depth--;
    }

    private String readToken() {
        int start = index;
        while (index < text.length() && ",]} \t\r\n".indexOf(text.charAt(index)) < 0) {
            index++;
        }
        String token = text.substring(start, index);
        if (!token.equals("null") && !token.equals("true") && !token.equals("false") && !isNumber(token)) {
            throw createInvalidSyntax();
        }
        return token;
    }

    private static boolean isNumber(String token) {
        boolean isShortInteger = !token.startsWith("0")
                && !token.startsWith("-0")
                && NumberText.parseShortDecimal(token, 0) != NumberText.NOT_SHORT;
        return isShortInteger || NUMBER.matcher(token).matches();
    }

    private String readString(boolean checksCodePoints) {
        expectCharacter('"');
        int start = index;
        while (index < text.length()
                && text.charAt(index) >= ' '
                && text.charAt(index) != '"'
                && text.charAt(index) != '\\') {
            index++;
        }
        if (text.startsWith("\"", index)) {
            return text.substring(start, index++);
        }
        StringBuilder value = new StringBuilder().append(text, start, index);
        boolean hasUnicodeEscape = false;
        for (char character = readCharacter(); character != '"'; character = readCharacter()) {
            if (character != '\\') {
                value.append(character);
                continue;
            }
            char letter = readCharacter();
            int escapeIndex = ESCAPE_LETTERS.indexOf(letter);
            if (escapeIndex >= 0) {
                value.append(ESCAPED_CHARACTERS.charAt(escapeIndex));
            } else if (letter == 'u'
                    && index + 4 <= text.length()
                    && text.substring(index, index + 4).chars().allMatch(HexFormat::isHexDigit)) {
                value.append((char) HexFormat.fromHexDigits(text, index, index + 4));
                index += 4;
                hasUnicodeEscape = true;
            } else {
                throw createInvalidSyntax();
            }
        }
        if (hasUnicodeEscape && checksCodePoints) {
            if (value.indexOf("\0") >= 0) {
                throw new LivemirrorException(
                        SqlState.UNTRANSLATABLE_CHARACTER,
                        "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
            }
            if (!UTF_8.newEncoder().canEncode(value)) {
                throw createInvalidSyntax();
            }
        }
        return value.toString();
    }

    private char readCharacter() {
        if (index >= text.length() || text.charAt(index) < ' ') {
            throw createInvalidSyntax();
        }
        return text.charAt(index++);
    }

    /** Skips whitespace, and returns the next character or 0 at the end. */
    private char peekCharacter() {
        while (index < text.length() && " \t\r\n".indexOf(text.charAt(index)) >= 0) {
            index++;
        }
        return index < text.length() ? text.charAt(index) : 0;
    }

    private boolean acceptCharacter(char expected) {
        boolean matches = peekCharacter() == expected;
        index += matches ? 1 : 0;
        return matches;
    }

    private void expectCharacter(char expected) {
        if (!acceptCharacter(expected)) {
            throw createInvalidSyntax();
        }
    }

    private void expectEnd() {
        peekCharacter();
        if (index < text.length()) {
            throw createInvalidSyntax();
        }
    }

    private LivemirrorException createInvalidSyntax() {
        return TextFormat.createInvalidSyntax(TypeKind.JSON, text);
    }
}
