package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.parser.Token.Kind;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Splits SQL text into tokens by PostgreSQL's rules, with {@code standard_conforming_strings} on. */
final class Lexer {
    /** A comment that starts with a plus sign. */
    record Hint(String text, int start) {}

    private static final int MAX_IDENTIFIER_BYTES = 63;
    private static final Pattern SECRET_STATEMENT = Pattern.compile(
            "\\b(?:create|alter)\\s++(?:source|role|user)\\b|\\bpassword\\b|://", Pattern.CASE_INSENSITIVE);
    private static final char BYTE_ORDER_MARK = 0xFEFF;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private final String sql;
    private final List<Token> tokens = new ArrayList<>();
    private final List<Hint> hints = new ArrayList<>();
    private int index;
    private int tokenStart;
    private int tokenPosition = 1;

    Lexer(String sql) {
        this.sql = sql;
        index = getCharacter(0) == BYTE_ORDER_MARK ? 1 : 0;
    }

    List<Token> readTokens() {
        for (skipSpaceAndComments(); index < sql.length(); skipSpaceAndComments()) {
            startToken();
            readToken();
        }
        startToken();
        addToken(Kind.END, "");
        return tokens;
    }

    List<Hint> getHints() {
        return hints;
    }

    private void startToken() {
        tokenPosition += sql.codePointCount(tokenStart, index);
        tokenStart = index;
    }

    private void readToken() {
        char first = getCharacter(0);
        char prefix = Character.toLowerCase(first);
        char second = getCharacter(1);
        if (first == '\'') {
            addToken(Kind.STRING, readString(false));
        } else if (second == '\'' && (prefix == 'e' || prefix == 'n')) {
            index++;
            addToken(Kind.STRING, readString(prefix == 'e'));
        } else if (second == '\'' && (prefix == 'b' || prefix == 'x')) {
            throw LivemirrorException.createUnsupported("a bit string constant");
        } else if (prefix == 'u' && second == '&' && (getCharacter(2) == '\'' || getCharacter(2) == '"')) {
            throw LivemirrorException.createUnsupported("the U& escape syntax");
        } else if (first == '"') {
            readQuotedIdentifier();
        } else if (isDigit(first) || (first == '.' && isDigit(second))) {
            readNumber();
        } else if (isIdentifierStart(first)) {
            readWord();
        } else if (first == '$') {
            readDollarToken();
        } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
            readOperator();
        } else {
            index += first == ':' && (second == ':' || second == '=') ? 2 : 1;
            addToken(Kind.PUNCTUATION, sql.substring(tokenStart, index));
        }
    }

    private void readWord() {
        StringBuilder word = new StringBuilder();
        for (char next = getCharacter(0);
                isIdentifierStart(next) || isDigit(next) || next == '$';
                next = getCharacter(0)) {
            word.append(next >= 'A' && next <= 'Z' ? Character.toLowerCase(next) : next);
            index++;
        }
        addToken(Kind.WORD, truncateIdentifier(word.toString()));
    }

    private void readQuotedIdentifier() {
        String name = readQuoted('"', false, "unterminated quoted identifier");
        if (name.isEmpty()) {
            throw createError("zero-length delimited identifier");
        }
        addToken(Kind.QUOTED_IDENTIFIER, truncateIdentifier(name));
    }

    static String truncateIdentifier(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        if (bytes.length <= MAX_IDENTIFIER_BYTES) {
            return name;
        }
        int length = MAX_IDENTIFIER_BYTES;
        while ((bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }

    /** Reads a string and its continuations, which are separated from it by whitespace that contains a newline. */
    private String readString(boolean hasEscapes) {
        StringBuilder value = new StringBuilder();
        while (true) {
            value.append(readQuoted('\'', hasEscapes, "unterminated quoted string"));
            int offset = 0;
            boolean hasNewline = false;
            for (; isSpace(getCharacter(offset)); offset++) {
                hasNewline |= isNewline(getCharacter(offset));
            }
            if (!hasNewline || getCharacter(offset) != '\'') {
                return hasEscapes ? StringEscapes.decodeEscapes(value.toString()) : value.toString();
            }
            index += offset;
        }
    }

    private String readQuoted(char quote, boolean hasEscapes, String unterminatedMessage) {
        StringBuilder value = new StringBuilder();
        for (index++; index < sql.length(); index++) {
            char next = getCharacter(0);
            if (next == quote && getCharacter(1) != quote) {
                index++;
                return value.toString();
            }
            if (next == quote) {
                index++;
            } else if (hasEscapes && next == '\\') {
                value.append(next);
                index++;
            }
            value.append(getCharacter(0));
        }
        throw createError(unterminatedMessage);
    }

    private void readNumber() {
        int radix = getCharacter(0) != '0'
                ? 10
                : switch (Character.toLowerCase(getCharacter(1))) {
                    case 'x' -> 16;
                    case 'o' -> 8;
                    case 'b' -> 2;
                    default -> 10;
                };
        boolean isDecimal = false;
        String text;
        if (radix != 10 && isDigit(getCharacter(2), radix)) {
            index += 2;
            skipDigits(radix);
            text = new BigInteger(sql.substring(tokenStart + 2, index).replace("_", ""), radix).toString();
        } else {
            skipDigits(10);
            if (getCharacter(0) == '.' && getCharacter(1) != '.') {
                isDecimal = true;
                index++;
                skipDigits(10);
            }
            int signLength = getCharacter(1) == '+' || getCharacter(1) == '-' ? 1 : 0;
            if (Character.toLowerCase(getCharacter(0)) == 'e' && isDigit(getCharacter(1 + signLength))) {
                isDecimal = true;
                index += 1 + signLength;
                skipDigits(10);
            }
            text = sql.substring(tokenStart, index).replace("_", "");
        }
        if (isIdentifierStart(getCharacter(0))) {
            index++;
            throw createError("trailing junk after numeric literal");
        }
        addToken(isDecimal ? Kind.DECIMAL : Kind.INTEGER, text);
    }

    private void skipDigits(int radix) {
        while (isDigit(getCharacter(0), radix)) {
            index += getCharacter(1) == '_' && isDigit(getCharacter(2), radix) ? 2 : 1;
        }
    }

    private void readDollarToken() {
        index++;
        if (isDigit(getCharacter(0))) {
            while (isDigit(getCharacter(0))) {
                index++;
            }
            addToken(Kind.PARAMETER, sql.substring(tokenStart + 1, index));
            return;
        }
        while (isIdentifierStart(getCharacter(0)) || isDigit(getCharacter(0))) {
            index++;
        }
        if (getCharacter(0) != '$') {
            index = tokenStart + 1;
            throw createError("syntax error");
        }
        String delimiter = sql.substring(tokenStart, ++index);
        int end = sql.indexOf(delimiter, index);
        if (end < 0) {
            index = sql.length();
            throw createError("unterminated dollar-quoted string");
        }
        String value = sql.substring(index, end);
        index = end + delimiter.length();
        addToken(Kind.STRING, value);
    }

    private void readOperator() {
        boolean isStandard = true;
        while (OPERATOR_CHARACTERS.indexOf(getCharacter(0)) >= 0
                && !sql.startsWith("--", index)
                && !sql.startsWith("/*", index)) {
            isStandard &= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(getCharacter(0)) < 0;
            if (++index - tokenStart > MAX_IDENTIFIER_BYTES) {
                throw createError("operator too long");
            }
        }
        // "a=-1" is "=" followed by "-": only a non-standard operator can end with a sign.
        while (isStandard && index - tokenStart > 1 && (getCharacter(-1) == '+' || getCharacter(-1) == '-')) {
            index--;
        }
        String symbol = sql.substring(tokenStart, index);
        addToken(symbol.equals("=>") ? Kind.PUNCTUATION : Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol);
    }

    private void skipSpaceAndComments() {
        while (index < sql.length()) {
            if (isSpace(getCharacter(0))) {
                index++;
            } else if (sql.startsWith("--", index)) {
                int commentStart = index;
                while (index < sql.length() && !isNewline(getCharacter(0))) {
                    index++;
                }
                recordHint(commentStart);
            } else if (sql.startsWith("/*", index)) {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipBlockComment() {
        startToken();
        int depth = 0;
        do {
            if (index >= sql.length()) {
                throw createError("unterminated /* comment");
            }
            int depthChange = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
            depth += depthChange;
            index += depthChange == 0 ? 1 : 2;
        } while (depth > 0);
        recordHint(tokenStart);
    }

    private void recordHint(int commentStart) {
        String comment = sql.substring(commentStart, index);
        if (Hints.isHint(comment)) {
            hints.add(new Hint(comment, commentStart));
        }
    }

    private void addToken(Kind kind, String text) {
        tokens.add(new Token(kind, text, tokenStart, index, tokenPosition));
    }

    /** Returns the character at {@code offset} from the current index, or NUL after the end of the text. */
    private char getCharacter(int offset) {
        return index + offset < sql.length() ? sql.charAt(index + offset) : 0;
    }

    private LivemirrorException createError(String message) {
        String context = describeContext(sql, tokenStart, Math.min(index, sql.length()));
        return new LivemirrorException(SqlState.SYNTAX_ERROR, message + context, tokenPosition, null);
    }

    /** Quotes the text of a syntax error, unless it can be a password or a URL. The error still has its position. */
    static String describeContext(String sql, int start, int end) {
        String context = sql.substring(start, end);
        boolean mayBeSecret = SECRET_STATEMENT.matcher(sql).region(0, end).find();
        return mayBeSecret && !Keywords.isReserved(context.toLowerCase(Locale.ROOT))
                ? ""
                : " at or near \"" + context + "\"";
    }

    private static boolean isDigit(char character) {
        return isDigit(character, 10);
    }

    private static boolean isDigit(char character, int radix) {
        return character < 0x80 && Character.digit(character, radix) >= 0;
    }

    private static boolean isIdentifierStart(char character) {
        return character >= 0x80 || character == '_' || Character.isLetter(character);
    }

    private static boolean isSpace(char character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    private static boolean isNewline(char character) {
        return character == '\n' || character == '\r';
    }
}
