package io.livemirror.connector.trino;

/** Quotes names and values for Livemirror, where {@code standard_conforming_strings} is always on. */
final class SqlText {
    private SqlText() {}

    static String quoteIdentifier(String name) {
        return "\"" + name.replace("\"", "\"\"") + "\"";
    }

    static String quoteLiteral(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
