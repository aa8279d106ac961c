package io.livemirror.connector.mysql.schema;

import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** What a column's definition adds to {@link TableTraits}. Unlike {@link ColumnClause}, it accepts every definition. */
final class ColumnDeclaration {
    /** The suffix of the {@link #expression} of a stored column. */
    static final String STORED_MARKER = "stored";

    private static final Set<String> OPERATORS =
            Set.of("AND", "OR", "XOR", "NOT", "IN", "BETWEEN", "LIKE", "CASE", "WHEN", "THEN", "ELSE");
    private static final String ESCAPED_CHARACTERS = "\\\0\n\r\032";

    /** In lower case. */
    final String name;

    /** Null if it is unknown. */
    final @Nullable MysqlType type;

    /** The generation expression, in the form that {@link GenerationExpression} classifies, or null. */
    @Nullable
    String expression;

    /** Whether an attribute makes the server compute or check a value for each existing row. */
    boolean evaluatesRows;

    boolean isMoved;
    boolean isNullable = true;
    boolean isAutoIncrement;
    final boolean isUnsigned;
    private @Nullable String characterSetName;
    private @Nullable String collationName;
    private boolean isBinary;

    ColumnDeclaration(SqlTokens tokens) {
        name = tokens.readToken().text().toLowerCase(Locale.ROOT);
        isUnsigned = tokens.containsKeyword("UNSIGNED", "ZEROFILL");
        type = parseType(tokens);
        while (!tokens.isAtEnd()) {
            parseAttribute(tokens);
        }
    }

    /** Returns the collation of a column with a character set, in the form of {@link TableTraits#collationName}. */
    String resolveCollationName(String tableCollationName) {
        String inherited =
                characterSetName == null ? tableCollationName : TableTraits.formatDefaultCollation(characterSetName);
        return collationName != null
                ? collationName
                : isBinary ? ColumnClause.normalizeCharacterSetName(inherited) + "_bin" : inherited;
    }

    private void parseAttribute(SqlTokens tokens) {
        if (tokens.acceptKeywords("CHARACTER", "SET") || tokens.acceptKeywords("CHARSET")) {
            characterSetName = tokens.readToken().text();
        } else if (tokens.acceptKeywords("NOT", "NULL")) {
            isNullable = false;
        } else if (tokens.acceptKeywords("AS")) {
            expression = formatExpression(tokens.readGroup());
        } else if (tokens.peekKeyword().equals("(")) {
            // A CHECK, a default expression or a reference.
            evaluatesRows = true;
            tokens.readGroup();
        } else {
            switch (tokens.readKeyword()) {
                case "COLLATE" -> collationName = tokens.readToken().text().toLowerCase(Locale.ROOT);
                case "AUTO_INCREMENT" -> {
                    // It implies NOT NULL, which only a later NULL overrides.
                    isAutoIncrement = true;
                    isNullable = false;
                }
                case "NULL" -> isNullable |= isAutoIncrement;
                case "BINARY" -> isBinary = true;
                case "STORED" -> {
                    evaluatesRows = true;
                    expression = expression == null ? null : expression + STORED_MARKER;
                }
                case "FIRST" -> isMoved = true;
                case "AFTER" -> {
                    isMoved = true;
                    tokens.readToken();
                }
                case "CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP" -> {
                    if (tokens.peekKeyword().equals("(")) {
                        tokens.readGroup();
                    }
                }
                default -> {}
            }
        }
    }

    private static @Nullable MysqlType parseType(SqlTokens tokens) {
        try {
            return MysqlType.parse(tokens);
        } catch (SqlTokens.UnknownSyntaxException _) {
            return null;
        }
    }

    /**
     * Under NO_BACKSLASH_ESCAPES, each backslash in the statement is part of the value. An escaped quote does not count, because the
     * server rejects its stored form in that mode.
     */
    private static boolean mayHaveEscapeSequence(SqlTokens.Token literal) {
        return literal.text().chars().anyMatch(character -> ESCAPED_CHARACTERS.indexOf(character) >= 0)
                || (literal.hasBackslash()
                        && literal.text().chars().noneMatch(character -> character == '\'' || character == '"'));
    }

    /** Keeps the divisions, the calls, the literals that the server stores with an escape sequence, and each name whose value counts beyond being NULL. */
    private static String formatExpression(SqlTokens tokens) {
        StringJoiner text = new StringJoiner(" ", " ", " ");
        while (!tokens.isAtEnd()) {
            SqlTokens.Token token = tokens.readToken();
            boolean isName = token.kind() == SqlTokens.Kind.WORD || token.kind() == SqlTokens.Kind.QUOTED_NAME;
            if (token.getKeyword().equals("/")) {
                text.add("/");
            } else if (token.kind() == SqlTokens.Kind.STRING && mayHaveEscapeSequence(token)) {
                text.add(GenerationExpression.ESCAPE_MARKER);
            } else if (isName
                    && !OPERATORS.contains(token.getKeyword())
                    && !tokens.acceptKeywords("IS", "NULL")
                    && !tokens.acceptKeywords("IS", "NOT", "NULL")) {
                text.add(tokens.peekKeyword().equals("(") ? token.text() + "(" : "`" + token.text() + "`");
            }
        }
        return text.toString().toLowerCase(Locale.ROOT);
    }
}
