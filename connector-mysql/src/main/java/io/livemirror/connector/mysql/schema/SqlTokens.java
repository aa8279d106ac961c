package io.livemirror.connector.mysql.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The tokens of a MySQL statement, and a cursor over them. */
final class SqlTokens {
    private static final Pattern NUMBER = Pattern.compile("(\\d+\\.\\d*|\\d+)([eE][-+]?\\d+)?(?![\\w$\\P{ASCII}])");
    private static final Pattern VERSION_COMMENT = Pattern.compile("/\\*!(\\d{5}(\\d(?=\\s))?)?");
    private static final Token END = new Token(Kind.SYMBOL, "");

    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        SYMBOL
    }

    /** {@code hasBackslash} tells whether the statement spells a quoted token with a backslash. */
    record Token(Kind kind, String text, boolean hasBackslash) {
        Token(Kind kind, String text) {
            this(kind, text, false);
        }

        /** Returns a word in upper case or a symbol, and otherwise a text that is neither. */
        String getKeyword() {
            return kind == Kind.WORD || kind == Kind.SYMBOL ? text.toUpperCase(Locale.ROOT) : " ";
        }
    }

    /** The statement has a form whose effect the interpreter does not know. */
    static final class UnknownSyntaxException extends RuntimeException {}

    private final List<Token> tokens;
    private int index;

    private SqlTokens(List<Token> tokens) {
        this.tokens = tokens;
    }

    static SqlTokens parse(String sql, SqlMode mode) {
        List<Token> tokens = new ArrayList<>();
        Matcher number = NUMBER.matcher(sql);
        Matcher versionComment = VERSION_COMMENT.matcher(sql);
        for (int start = 0, end; start < sql.length(); start = end) {
            char first = sql.charAt(start);
            end = start + 1;
            if (first == '/' && versionComment.region(start, sql.length()).lookingAt()) {
                // The server logs a version comment that it has skipped as a plain comment.
                end = versionComment.end();
            } else if (sql.startsWith("*/", start)) {
                end++;
            } else if (sql.startsWith("/*", start)) {
                end = findEnd(sql, "*/", start + 2);
            } else if (first == '#'
                    || (sql.startsWith("--", start) && (start + 2 == sql.length() || sql.charAt(start + 2) <= ' '))) {
                end = findEnd(sql, "\n", start);
            } else if (first == '`' || first == '"' || first == '\'') {
                boolean isName = first == '`' || (first == '"' && mode.hasAnsiQuotes());
                StringBuilder text = new StringBuilder();
                end = readQuoted(sql, start, !isName && mode.hasBackslashEscapes(), text);
                tokens.add(new Token(
                        isName ? Kind.QUOTED_NAME : Kind.STRING, text.toString(), sql.indexOf('\\', start, end) >= 0));
            } else if (number.region(start, sql.length()).lookingAt()) {
                end = number.end();
                tokens.add(new Token(Kind.NUMBER, number.group()));
            } else if (isWordPart(first)) {
                while (end < sql.length() && isWordPart(sql.charAt(end))) {
                    end++;
                }
                tokens.add(new Token(Kind.WORD, sql.substring(start, end)));
            } else if (first > ' ' && first != ';') {
                tokens.add(new Token(Kind.SYMBOL, String.valueOf(first)));
            }
        }
        return new SqlTokens(tokens);
    }

    /**
     * The server parses a prepared statement under the sql_mode of PREPARE, and logs that of EXECUTE. Returns whether {@code sql} can be
     * valid, with other boundaries of its strings, if NO_BACKSLASH_ESCAPES is the opposite of that in {@code mode}.
     */
    static boolean hasAmbiguousStrings(String sql, SqlMode mode) {
        if (sql.indexOf('\\') < 0) {
            return false;
        }
        // An unterminated string includes the last token.
        String marked = sql + "\n END";
        List<String> other = parse(marked, mode.withOtherEscapes()).listKeywords();
        return other.getLast().equals("END")
                && !other.contains("\\")
                && !other.equals(parse(marked, mode).listKeywords());
    }

    private List<String> listKeywords() {
        return tokens.stream().map(Token::getKeyword).toList();
    }

    boolean isAtEnd() {
        return index >= tokens.size();
    }

    int getIndex() {
        return index;
    }

    /** Returns whether one of the tokens that were consumed since {@link #getIndex} returned {@code startIndex} is {@code keyword}. */
    boolean hasReadKeyword(String keyword, int startIndex) {
        return new SqlTokens(tokens.subList(startIndex, index)).containsKeyword(keyword);
    }

    /** Returns another cursor over the remaining tokens. */
    SqlTokens copyRemainder() {
        return new SqlTokens(tokens.subList(index, tokens.size()));
    }

    Token peekToken() {
        return isAtEnd() ? END : tokens.get(index);
    }

    String peekKeyword() {
        return peekToken().getKeyword();
    }

    Token readToken() {
        requireSyntax(!isAtEnd());
        return tokens.get(index++);
    }

    String readKeyword() {
        return readToken().getKeyword();
    }

    String readName() {
        Token token = readToken();
        requireSyntax(token.kind == Kind.WORD || token.kind == Kind.QUOTED_NAME);
        return token.text;
    }

    int readInteger() {
        String text = readToken().text;
        requireSyntax(text.matches("\\d{1,9}"));
        return Integer.parseInt(text);
    }

    /** Consumes {@code keywords} if the next tokens are all of them. */
    boolean acceptKeywords(String... keywords) {
        for (int offset = 0; offset < keywords.length; offset++) {
            if (index + offset >= tokens.size()
                    || !tokens.get(index + offset).getKeyword().equals(keywords[offset])) {
                return false;
            }
        }
        index += keywords.length;
        return true;
    }

    void requireKeywords(String... keywords) {
        requireSyntax(acceptKeywords(keywords));
    }

    /** Returns whether one of the remaining tokens is one of {@code keywords}. */
    boolean containsKeyword(String... keywords) {
        return tokens.stream().skip(index).map(Token::getKeyword).anyMatch(Set.of(keywords)::contains);
    }

    /** Returns whether any part of the statement is qualified by {@code name}. */
    boolean containsQualifier(String name) {
        return IntStream.range(1, tokens.size())
                .anyMatch(next -> tokens.get(next).getKeyword().equals(".")
                        && tokens.get(next - 1).text.equalsIgnoreCase(name));
    }

    /** Consumes the remaining tokens, and splits them at the commas outside parentheses. */
    List<SqlTokens> splitAtCommas() {
        List<SqlTokens> parts = new ArrayList<>();
        int start = index;
        for (int depth = 0; !isAtEnd(); ) {
            String keyword = readKeyword();
            depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
            if (depth == 0 && keyword.equals(",")) {
                parts.add(new SqlTokens(tokens.subList(start, index - 1)));
                start = index;
            }
        }
        parts.add(new SqlTokens(tokens.subList(start, index)));
        return parts;
    }

    /** Consumes a parenthesized group, and returns its content. */
    SqlTokens readGroup() {
        requireKeywords("(");
        int start = index;
        for (int depth = 1; depth > 0; ) {
            String keyword = readKeyword();
            depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
        }
        return new SqlTokens(tokens.subList(start, index - 1));
    }

    static void requireSyntax(boolean isKnown) {
        if (!isKnown) {
            throw new UnknownSyntaxException();
        }
    }

    private static boolean isWordPart(char character) {
        return character >= 0x80 || Character.isLetterOrDigit(character) || character == '_' || character == '$';
    }

    private static int findEnd(String sql, String terminator, int start) {
        int terminatorIndex = sql.indexOf(terminator, start);
        return terminatorIndex < 0 ? sql.length() : terminatorIndex + terminator.length();
    }

    /** Appends the content of the quoted token at {@code start} to {@code text}, and returns the token's end. */
    private static int readQuoted(String sql, int start, boolean hasEscapes, StringBuilder text) {
        char quote = sql.charAt(start);
        int next = start + 1;
        while (next < sql.length()) {
            char character = sql.charAt(next++);
            if (character == quote && (next == sql.length() || sql.charAt(next) != quote)) {
                break;
            } else if (character == '\\' && hasEscapes && next < sql.length()) {
                char escaped = sql.charAt(next++);
                int escapeIndex = "0bnrtZ".indexOf(escaped);
                text.append(escaped == '%' || escaped == '_' ? "\\" : "")
                        .append(escapeIndex < 0 ? escaped : "\0\b\n\r\t\032".charAt(escapeIndex));
            } else {
                text.append(character);
                next += character == quote ? 1 : 0;
            }
        }
        return next;
    }
}
