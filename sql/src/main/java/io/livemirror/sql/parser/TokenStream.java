package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.parser.Token.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor over the tokens of a script, with the matching primitives and the nesting limit that all parsers share. */
final class TokenStream {
    private final String sql;
    private final List<Token> tokens;
    private int index;
    private int depth;

    TokenStream(String sql, List<Token> tokens) {
        this.sql = sql;
        this.tokens = tokens;
    }

    Token peekToken() {
        return peekToken(0);
    }

    Token peekToken(int offset) {
        return tokens.get(Math.min(index + offset, tokens.size() - 1));
    }

    Token readToken() {
        Token token = peekToken();
        if (token.kind() == Kind.END) {
            throw createSyntaxError();
        }
        index++;
        return token;
    }

    int getPosition() {
        return peekToken().position();
    }

    int getIndex() {
        return index;
    }

    void resetIndex(int savedIndex) {
        index = savedIndex;
    }

    /** Returns the SQL text from {@code first} through the last token read. */
    String getTextFrom(Token first) {
        return sql.substring(first.start(), tokens.get(index - 1).end());
    }

    boolean isAt(String... sequence) {
        for (int offset = 0; offset < sequence.length; offset++) {
            if (!peekToken(offset).is(sequence[offset])) {
                return false;
            }
        }
        return true;
    }

    boolean isAtKind(Kind kind) {
        return peekToken().kind() == kind;
    }

    boolean isAtStatementEnd() {
        return isAtKind(Kind.END) || isAt(";");
    }

    /** Reads {@code sequence} if all of it is next. */
    boolean accept(String... sequence) {
        boolean matches = isAt(sequence);
        if (matches) {
            index += sequence.length;
        }
        return matches;
    }

    /** Reads the next token if it is one of {@code alternatives}. */
    boolean acceptAny(String... alternatives) {
        for (String alternative : alternatives) {
            if (accept(alternative)) {
                return true;
            }
        }
        return false;
    }

    void expect(String... sequence) {
        for (String expected : sequence) {
            if (!accept(expected)) {
                throw createSyntaxError();
            }
        }
    }

    /** Reads the keyword that has the name of a constant of {@code type}. */
    <E extends Enum<E>> E readEnum(Class<E> type) {
        E constant = acceptEnum(type);
        if (constant == null) {
            throw createSyntaxError();
        }
        return constant;
    }

    /** Reads the keywords that spell a constant of {@code type}, if they are next. */
    <E extends Enum<E>> @Nullable E acceptEnum(Class<E> type) {
        for (E constant : type.getEnumConstants()) {
            if (accept(constant.name().toLowerCase(Locale.ROOT).split("_", -1))) {
                return constant;
            }
        }
        return null;
    }

    boolean isAtIdentifier() {
        return isAtKind(Kind.QUOTED_IDENTIFIER)
                || (isAtKind(Kind.WORD) && !Keywords.isReserved(peekToken().text()));
    }

    boolean isAtLabel() {
        return isAtKind(Kind.QUOTED_IDENTIFIER) || isAtKind(Kind.WORD);
    }

    String readIdentifier() {
        return readTextIf(isAtIdentifier());
    }

    /** Reads a name in a position where reserved words are allowed. */
    String readLabel() {
        return readTextIf(isAtLabel());
    }

    String readString() {
        return readTextIf(isAtKind(Kind.STRING));
    }

    long readSignedInteger() {
        boolean isNegative = accept("-");
        if (!isAtKind(Kind.INTEGER) || new BigInteger(peekToken().text()).bitLength() >= Integer.SIZE) {
            throw createSyntaxError();
        }
        long value = Long.parseLong(readToken().text());
        return isNegative ? -value : value;
    }

    /** Reads an option's value: a string, a word or a signed number. */
    String readOptionValue() {
        String sign = accept("-") ? "-" : "";
        boolean isSigned = !sign.isEmpty() || accept("+");
        boolean isNumber = isAtKind(Kind.INTEGER) || isAtKind(Kind.DECIMAL);
        return sign + readTextIf(isNumber || (!isSigned && (isAtLabel() || isAtKind(Kind.STRING))));
    }

    private String readTextIf(boolean isExpectedToken) {
        if (!isExpectedToken) {
            throw createSyntaxError();
        }
        return readToken().text();
    }

    QualifiedName readQualifiedName() {
        int position = getPosition();
        String schemaName = null;
        String name = readIdentifier();
        // The cluster has one database, so a leading database name selects nothing.
        for (int partCount = 1; partCount < 3 && accept("."); partCount++) {
            schemaName = name;
            name = readLabel();
        }
        return new QualifiedName(schemaName, name, position);
    }

    /** Reads one or more comma-separated items. */
    <T> List<T> readList(Supplier<T> itemReader) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemReader.get());
        } while (accept(","));
        return items;
    }

    <T> List<T> readParenthesizedList(Supplier<T> itemReader) {
        expect("(");
        List<T> items = readList(itemReader);
        expect(")");
        return items;
    }

    /** Reads a parenthesized list of identifiers, or nothing. */
    List<String> readOptionalColumnNames() {
        return isAt("(") ? readParenthesizedList(this::readIdentifier) : List.of();
    }

    /** Records one more level of the syntax tree and returns the previous depth, for {@link #restoreDepth}. */
    int increaseDepth() {
        if (depth == SqlParser.MAX_NESTING_DEPTH) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement exceeds the nesting limit of " + SqlParser.MAX_NESTING_DEPTH + " levels",
                    getPosition(),
                    null);
        }
        return depth++;
    }

    int getDepth() {
        return depth;
    }

    void restoreDepth(int savedDepth) {
        depth = savedDepth;
    }

    LivemirrorException createSyntaxError() {
        Token token = peekToken();
        return createSyntaxError(
                token.kind() == Kind.END
                        ? "syntax error at end of input"
                        : "syntax error" + Lexer.describeContext(sql, token.start(), token.end()));
    }

    LivemirrorException createSyntaxError(String message) {
        return new LivemirrorException(SqlState.SYNTAX_ERROR, message, getPosition(), null);
    }

    LivemirrorException createUnsupported(String feature) {
        return new LivemirrorException(
                SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported", getPosition(), null);
    }

    /** Creates the error for a clause of {@code statementName} that starts at the next token. */
    LivemirrorException createUnsupportedClause(String statementName) {
        return isAtKind(Kind.WORD)
                ? createUnsupported(statementName + " " + peekToken().text().toUpperCase(Locale.ROOT))
                : createSyntaxError();
    }

    LivemirrorException createReadOnlyError(String command) {
        return new LivemirrorException(
                SqlState.READ_ONLY_SQL_TRANSACTION,
                "cannot execute " + command.toUpperCase(Locale.ROOT) + ": mirrored tables are read-only");
    }
}
