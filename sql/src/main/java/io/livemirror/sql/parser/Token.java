package io.livemirror.sql.parser;

import java.util.Set;

/**
 * A lexical unit.
 *
 * @param text the value: an identifier after case folding, or a string after escape processing
 * @param start the index of the first {@code char} in the SQL text
 * @param end the index after the last {@code char}
 * @param position the 1-based position in code points, as errors report it
 */
record Token(Kind kind, String text, int start, int end, int position) {
    enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        INTEGER,
        DECIMAL,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
    boolean is(String expected) {
        return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION) && text.equals(expected);
    }

    boolean isAnyOf(Set<String> keywords) {
        return kind == Kind.WORD && keywords.contains(text);
    }
}
