package io.livemirror.core.type;

/**
 * Recognizes the usual valid texts of some types in their UTF-8 bytes, without allocating. Every member validates every
 * value. A text that this does not accept can still be valid, which its type's parser decides.
 */
final class CommonForms {
    /** Replaces a position after a text that is not recognized. */
    private static final int UNKNOWN = Integer.MAX_VALUE;

    private static final int MAX_JSON_DEPTH = 32;

    private CommonForms() {}

    /** Accepts a canonical IPv4 address without a mask. */
    static boolean isHostAddress(byte[] data, int start, int end) {
        int position = start;
        for (int index = 0; index < Integer.BYTES && position != UNKNOWN; index++) {
            int octetStart = index == 0 ? position : skipText(data, position, end, ".");
            position = skipInteger(data, octetStart, end);
            if (position != UNKNOWN && position - octetStart >= 3) {
                int octet = 100 * data[octetStart] + 10 * data[octetStart + 1] + data[octetStart + 2] - 111 * '0';
                position = position - octetStart == 3 && octet <= 0xFF ? position : UNKNOWN;
            }
        }
        return position == end;
    }

    /** Accepts one dimension of integers that are too short to overflow, or of unlimited texts without escapes. */
    static boolean isFlatArray(DataType elementType, byte[] data, int start, int end) {
        int maxDigitCount = switch (elementType.kind()) {
            case SMALLINT -> 4;
            case INTEGER -> 9;
            case BIGINT -> 18;
            case TEXT, VARCHAR -> elementType.precision() == DataType.UNSPECIFIED ? 0 : UNKNOWN;
            default -> UNKNOWN;
        };
        if (maxDigitCount == UNKNOWN || !isAt(data, start, end, '{')) {
            return false;
        }
        int position = start + 1;
        if (!isAt(data, position, end, '}')) {
            position = skipElement(data, position, end, maxDigitCount);
            while (isAt(data, position, end, ',')) {
                position = skipElement(data, position + 1, end, maxDigitCount);
            }
        }
        return skipText(data, position, end, "}") == end;
    }

    /** Skips an integer, or a text if {@code maxDigitCount} is 0. */
    private static int skipElement(byte[] data, int start, int end, int maxDigitCount) {
        if (maxDigitCount > 0) {
            int digitsStart = isAt(data, start, end, '-') ? start + 1 : start;
            int digitsEnd = skipDigits(data, digitsStart, end);
            return digitsEnd - digitsStart <= maxDigitCount ? digitsEnd : UNKNOWN;
        }
        if (isAt(data, start, end, '"')) {
            return skipString(data, start, end);
        }
        int position = start;
        while (position < end && isUnquoted(data[position])) {
            position++;
        }
        return position > start ? position : UNKNOWN;
    }

    private static boolean isUnquoted(byte value) {
        return (value & 0xFF) > '"' && value != ',' && value != '\\' && value != '{' && value != '}';
    }

    /** Accepts JSON without escapes and exponents, whose only whitespace is one space after a colon or a comma. */
    static boolean isPlainJson(byte[] data, int start, int end) {
        return skipJsonValue(data, start, end, 0) == end;
    }

    private static int skipJsonValue(byte[] data, int start, int end, int depth) {
        if (start >= end || depth > MAX_JSON_DEPTH) {
            return UNKNOWN;
        }
        return switch (data[start]) {
            case '{' -> skipJsonMembers(data, start + 1, end, depth, '}');
            case '[' -> skipJsonMembers(data, start + 1, end, depth, ']');
            case '"' -> skipString(data, start, end);
            case 't' -> skipText(data, start, end, "true");
            case 'f' -> skipText(data, start, end, "false");
            case 'n' -> skipText(data, start, end, "null");
            default -> {
                int position = skipInteger(data, data[start] == '-' ? start + 1 : start, end);
                yield isAt(data, position, end, '.') ? skipDigits(data, position + 1, end) : position;
            }
        };
    }

    private static int skipJsonMembers(byte[] data, int start, int end, int depth, char closer) {
        int position = start;
        while (position != UNKNOWN && !isAt(data, position, end, closer)) {
            position = position == start ? start : skipSeparator(data, position, end, ',');
            if (closer == '}') {
                position = skipSeparator(data, skipString(data, position, end), end, ':');
            }
            position = skipJsonValue(data, position, end, depth + 1);
        }
        return position == UNKNOWN ? UNKNOWN : position + 1;
    }

    private static int skipSeparator(byte[] data, int start, int end, char separator) {
        return isAt(data, start, end, separator) ? start + (isAt(data, start + 1, end, ' ') ? 2 : 1) : UNKNOWN;
    }

    private static int skipString(byte[] data, int start, int end) {
        if (!isAt(data, start, end, '"')) {
            return UNKNOWN;
        }
        int position = start + 1;
        while (position < end && (data[position] & 0xFF) >= ' ' && data[position] != '"' && data[position] != '\\') {
            position++;
        }
        return isAt(data, position, end, '"') ? position + 1 : UNKNOWN;
    }

    /** Skips digits, but only the first if that is 0. */
    private static int skipInteger(byte[] data, int start, int end) {
        return isAt(data, start, end, '0') ? start + 1 : skipDigits(data, start, end);
    }

    private static int skipDigits(byte[] data, int start, int end) {
        int position = start;
        while (position < end && data[position] >= '0' && data[position] <= '9') {
            position++;
        }
        return position > start ? position : UNKNOWN;
    }

    private static int skipText(byte[] data, int start, int end, String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (!isAt(data, start + index, end, expected.charAt(index))) {
                return UNKNOWN;
            }
        }
        return start + expected.length();
    }

    private static boolean isAt(byte[] data, int position, int end, char expected) {
        return position < end && data[position] == expected;
    }
}
