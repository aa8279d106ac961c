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
    private static final Pattern UPPER_CASE_LETTER = Pattern.compile("[A-Z]");

    private Identifiers() {}

    /** Splits a qualified name, as {@code parse_ident} does. Unless {@code isStrict}, other text may follow it. */
    public static List<String> parseName(String text, boolean isStrict) {
        List<String> parts = new ArrayList<>();
        Matcher matcher = PART.matcher(text);
        while (matcher.find()) {
            parts.add(
                    matcher.group(1) != null
                            ? matcher.group(1).replace("\"\"", "\"")
                            : UPPER_CASE_LETTER
                                    .matcher(matcher.group(2))
                                    .replaceAll(letter ->
                                            Character.toString(letter.group().charAt(0) | 0x20)));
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
}
