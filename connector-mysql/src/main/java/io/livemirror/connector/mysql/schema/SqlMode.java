package io.livemirror.connector.mysql.schema;

/** The bits of the {@code sql_mode} under which a statement ran. */
public record SqlMode(long bits) {
    public static final SqlMode EMPTY = new SqlMode(0);
    private static final long ANSI_QUOTES = 1 << 2;
    private static final long NO_BACKSLASH_ESCAPES = 1 << 20;
    private static final long STRICT_MODES = 3 << 21;
    private static final long PAD_CHAR_TO_FULL_LENGTH = 1L << 31;

    boolean hasAnsiQuotes() {
        return (bits & ANSI_QUOTES) != 0;
    }

    boolean hasBackslashEscapes() {
        return (bits & NO_BACKSLASH_ESCAPES) == 0;
    }

    SqlMode withOtherEscapes() {
        return new SqlMode(bits ^ NO_BACKSLASH_ESCAPES);
    }

    boolean padsCharValues() {
        return (bits & PAD_CHAR_TO_FULL_LENGTH) != 0;
    }

    /** Returns whether a value that does not fit its column fails the statement, instead of being replaced. */
    boolean isStrict() {
        return (bits & STRICT_MODES) != 0;
    }
}
