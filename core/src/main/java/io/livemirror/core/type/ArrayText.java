package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Splits and joins the text of one-dimensional arrays. Elements are strings or null. */
final class ArrayText {
    private ArrayText() {}

    static List<@Nullable String> parse(String text) {
        String trimmed = TextFormat.trimWhitespace(text);
        if (trimmed.startsWith("[")) {
            throw LivemirrorException.createUnsupported("an array literal with explicit bounds");
        }
        if (!trimmed.startsWith("{") || !trimmed.endsWith("}")) {
            throw TextFormat.createInvalidSyntax(TypeKind.ARRAY, text);
        }
        String body = trimmed.substring(1, trimmed.length() - 1);
        List<@Nullable String> elements = new ArrayList<>();
        if (TextFormat.trimWhitespace(body).isEmpty()) {
            return elements;
        }
        for (int index = 0; index <= body.length(); ) {
            index = readElement(text, body, skipWhitespace(body, index), elements) + 1;
        }
        return elements;
    }

    /** Appends the element at {@code start}, and returns the index of the comma or the end that follows it. */
    private static int readElement(String text, String body, int start, List<@Nullable String> elements) {
        if (body.startsWith("{", start)) {
            throw LivemirrorException.createUnsupported("a multidimensional array");
        }
        boolean isQuoted = body.startsWith("\"", start);
        boolean hasEscape = false;
        StringBuilder element = new StringBuilder();
        int significantLength = 0;
        int index = isQuoted ? start + 1 : start;
        while (index < body.length() && (isQuoted ? "\"" : ",\"{}").indexOf(body.charAt(index)) < 0) {
            boolean isEscape = body.charAt(index) == '\\';
            if (isEscape && ++index == body.length()) {
                throw TextFormat.createInvalidSyntax(TypeKind.ARRAY, text);
            }
            char character = body.charAt(index++);
            element.append(character);
            hasEscape |= isEscape;
            significantLength =
                    isQuoted || isEscape || !TextFormat.isWhitespace(character) ? element.length() : significantLength;
        }
        boolean isComplete = isQuoted ? index < body.length() : significantLength > 0;
        int end = isQuoted ? skipWhitespace(body, index + 1) : index;
        if (!isComplete || (end < body.length() && body.charAt(end) != ',')) {
            throw TextFormat.createInvalidSyntax(TypeKind.ARRAY, text);
        }
        String value = element.substring(0, significantLength);
        elements.add(!isQuoted && !hasEscape && value.equalsIgnoreCase("null") ? null : value);
        return end;
    }

    private static int skipWhitespace(String text, int start) {
        int index = start;
        while (index < text.length() && TextFormat.isWhitespace(text.charAt(index))) {
            index++;
        }
        return index;
    }

    static String format(List<?> elements) {
        StringJoiner text = new StringJoiner(",", "{", "}");
        for (Object element : elements) {
            text.add(element == null ? "NULL" : quoteElement((String) element));
        }
        return text.toString();
    }

    private static String quoteElement(String element) {
        boolean needsQuotes = element.isEmpty()
                || element.equalsIgnoreCase("null")
                || element.chars()
                        .anyMatch(character -> TextFormat.isWhitespace(character) || ",\"{}\\".indexOf(character) >= 0);
        return needsQuotes ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : element;
    }
}
