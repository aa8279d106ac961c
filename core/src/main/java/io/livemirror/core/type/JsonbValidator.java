package io.livemirror.core.type;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks in one pass, without building a tree, that UTF-8 text is what {@link JsonValue#format} writes. */
final class JsonbValidator {
    private final byte[] data;
    private final int end;
    private int position;
    private long digitCount;
    private int escapeCount;

    private JsonbValidator(byte[] data, int start, int length) {
        this.data = data;
        position = start;
        end = start + length;
    }

    static boolean isNormalized(byte[] data, int start, int length) {
        JsonbValidator validator = new JsonbValidator(data, start, length);
        return validator.skipValue(1) && validator.position == validator.end;
    }

    private boolean skipValue(int depth) {
        if (position == end) {
            return false;
        }
        return switch (data[position]) {
            case '{' -> skipContainer(depth, "}");
            case '[' -> skipContainer(depth, "]");
            case '"' -> skipString(null);
            default -> skipText("null") || skipText("true") || skipText("false") || skipNumber();
        };
    }

    private boolean skipContainer(int depth, String closer) {
        boolean isObject = data[position++] == '{';
        if (depth > JsonParser.MAX_DEPTH) {
            return false;
        }
        if (skipText(closer)) {
            return true;
        }
        byte[] previousKey = null;
        do {
            if (isObject) {
                byte[] key = readKey();
                if (key == null || !skipText(": ")) {
                    return false;
                }
                if (previousKey != null && JsonValue.compareKeys(previousKey, key) >= 0) {
                    return false;
                }
                previousKey = key;
            }
            if (!skipValue(depth + 1)) {
                return false;
            }
        } while (skipText(", "));
        return skipText(closer);
    }

    /** Returns a decoded string, or null if it is invalid. */
    private byte @Nullable [] readKey() {
        int start = position;
        int previousEscapeCount = escapeCount;
        if (!skipString(null)) {
            return null;
        }
        if (escapeCount == previousEscapeCount) {
            return Arrays.copyOfRange(data, start + 1, position - 1);
        }
        position = start;
        ByteArrayOutputStream decoded = new ByteArrayOutputStream();
        return skipString(decoded) ? decoded.toByteArray() : null;
    }

    private boolean skipString(@Nullable ByteArrayOutputStream decoded) {
        if (!skipText("\"")) {
            return false;
        }
        while (true) {
            int start = position;
            while (position < end
                    && (data[position] & 0xFF) >= ' '
                    && data[position] != '"'
                    && data[position] != '\\') {
                position++;
            }
            if (decoded != null) {
                decoded.write(data, start, position - start);
            }
            if (!skipText("\\")) {
                return skipText("\"");
            }
            escapeCount++;
            int character = readEscapedCharacter();
            if (character == 0) {
                return false;
            }
            if (decoded != null) {
                decoded.write(character);
            }
        }
    }

    /** Returns 0 unless the escape is the shortest one of a character that needs it. */
    private int readEscapedCharacter() {
        if (!skipText("u00")) {
            int escapeIndex =
                    position == end || data[position] == '/' ? -1 : JsonParser.ESCAPE_LETTERS.indexOf(data[position++]);
            return escapeIndex < 0 ? 0 : JsonParser.ESCAPED_CHARACTERS.charAt(escapeIndex);
        }
        int high = end - position < 2 ? -1 : "01".indexOf(data[position++]);
        int low = high < 0 ? -1 : "0123456789abcdef".indexOf(data[position++]);
        return low < 0 || JsonParser.ESCAPED_CHARACTERS.indexOf(16 * high + low) >= 0 ? 0 : 16 * high + low;
    }

    private boolean skipNumber() {
        boolean isNegativeZero = skipText("-");
        int start = position;
        int integerDigitCount = skipDigits();
        boolean hasPoint = skipText(".");
        int scale = hasPoint ? skipDigits() : 0;
        for (int index = start; index < position && isNegativeZero; index++) {
            isNegativeZero = data[index] <= '0';
        }
        digitCount += scale + (integerDigitCount - 1) / 4 * 4L;
        return (integerDigitCount == 1 || (integerDigitCount > 1 && data[start] != '0'))
                && hasPoint == (scale > 0)
                && !isNegativeZero
                && integerDigitCount <= Numeric.MAX_INTEGER_DIGITS
                && scale <= Numeric.MAX_SCALE
                && digitCount <= JsonParser.MAX_DIGIT_COUNT;
    }

    private int skipDigits() {
        int start = position;
        while (position < end && data[position] >= '0' && data[position] <= '9') {
            position++;
        }
        return position - start;
    }

    private boolean skipText(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (position + index == end || data[position + index] != expected.charAt(index)) {
                return false;
            }
        }
        position += expected.length();
        return true;
    }
}
