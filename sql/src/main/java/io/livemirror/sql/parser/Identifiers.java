package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses names that are given as text values. */
public final class Identifiers {
    private static final Pattern PART =
            Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([a-zA-Z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*+(\\.?)");
    private static final Pattern LIST_ITEM =
            Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"][^\\s,]*+))\\s*+(,|\\z)");
    private static final Pattern UPPER_CASE_LETTER = Pattern.compile("[A-Z]");

    private Identifiers() {}

    /** Splits a qualified name, as {@code parse_ident} does. Unless {@code isStrict}, other text may follow it. */
    public static List<String> parseName(String text, boolean isStrict) {
        List<String> parts = new ArrayList<>();
        Matcher matcher = PART.matcher(text);
        while (matcher.find()) {
            parts.add(decodeIdentifier(matcher));
            if (matcher.group(3).isEmpty()) {
                if (isStrict && matcher.end() < text.length()) {
                    break;
                }
                return parts;
            }
        }
        throw new LivemirrorException(
                SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + text + "\"");
    }

    /**
     * Splits the value of a setting such as {@code search_path}, as PostgreSQL's {@code SplitIdentifierString} does.
     *
     * @throws IllegalArgumentException if {@code text} is not such a list
     */
    public static List<String> parseList(String text) {
        if (text.isBlank()) {
            return List.of();
        }
        List<String> names = new ArrayList<>();
        Matcher matcher = LIST_ITEM.matcher(text);
        while (matcher.find()) {
            names.add(Lexer.truncateIdentifier(decodeIdentifier(matcher)));
            if (matcher.group(3).isEmpty()) {
                return List.copyOf(names);
            }
        }
        throw new IllegalArgumentException(
                "expected names between commas, in double quotes if they contain a space or a comma");
    }

    /** Group 1 of {@code match} is a quoted identifier, and group 2 an unquoted one. */
    private static String decodeIdentifier(Matcher match) {
        return match.group(1) != null
                ? match.group(1).replace("\"\"", "\"")
                : UPPER_CASE_LETTER
                        .matcher(match.group(2))
                        .replaceAll(letter -> Character.toString(letter.group().charAt(0) | 0x20));
    }
}
