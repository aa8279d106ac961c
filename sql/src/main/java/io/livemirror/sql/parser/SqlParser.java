package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ParsedStatement;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.ast.TypeName;
import io.livemirror.sql.ast.WriteStatement;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Parses scripts of statements in PostgreSQL's dialect. Errors carry a SQLSTATE and a position in the script. */
public final class SqlParser {
    /** The limit on the depth of a syntax tree. It bounds the stack that the parser and all later phases need. */
    public static final int MAX_NESTING_DEPTH = 400;
    /** The wire protocol's limit. */
    public static final int MAX_PARAMETER_COUNT = 65_535;

    private static final Set<String> UNSUPPORTED_COMMANDS = Keywords.splitWords("""
            call checkpoint cluster do import listen load lock notify reindex security""");

    private final TokenStream tokens;
    private final Deque<Lexer.Hint> hints;
    private final QueryParser queries;

    private SqlParser(String sql) {
        Lexer lexer = new Lexer(sql);
        tokens = new TokenStream(sql, lexer.readTokens());
        hints = new ArrayDeque<>(lexer.getHints());
        queries = new QueryParser(tokens);
    }

    /** Returns the statements of {@code sql}, none if it has only whitespace, comments and semicolons. */
    public static List<ParsedStatement> parseScript(String sql) {
        return new SqlParser(sql).parseStatements();
    }

    /** Parses text that must be exactly one query, such as a view's definition, and ignores its hints. */
    public static Statement.Select parseSelect(String sql) {
        SqlParser parser = new SqlParser(sql);
        parser.hints.clear();
        List<ParsedStatement> statements = parser.parseStatements();
        if (statements.size() == 1 && statements.getFirst().statement() instanceof Statement.Select select) {
            return select;
        }
        throw new LivemirrorException(SqlState.SYNTAX_ERROR, "expected exactly one query: " + sql);
    }

    /** Parses a stored column default. */
    public static ExpressionNode parseDefault(String sql) {
        return new SqlParser(sql).queries.getExpressionParser().parseExpression();
    }

    /** Returns {@code sql} with {@code mapper} applied to the value of each string constant. */
    public static String replaceStrings(String sql, UnaryOperator<String> mapper) {
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        for (Token token : new Lexer(sql).readTokens()) {
            if (token.kind() == Token.Kind.STRING) {
                result.append(sql, copiedLength, token.start())
                        .append(" '")
                        .append(mapper.apply(token.text()).replace("'", "''"))
                        .append('\'');
                copiedLength = token.end();
            }
        }
        return result.append(sql, copiedLength, sql.length()).toString().strip();
    }

    /** Returns {@code sql} without its comments and the values of its string constants. */
    public static String redactStrings(String sql) {
        StringBuilder result = new StringBuilder();
        int previousEnd = 0;
        for (Token token : new Lexer(sql).readTokens()) {
            result.append(token.start() > previousEnd ? " " : "")
                    .append(token.kind() == Token.Kind.STRING ? "'***'" : sql.substring(token.start(), token.end()));
            previousEnd = token.end();
        }
        return result.toString();
    }

    /** Parses a type name such as {@code character varying(20)}. */
    public static TypeName parseTypeName(String text) {
        TokenStream tokens = new SqlParser(text).tokens;
        TypeName type = new TypeParser(tokens).parseType();
        if (!tokens.isAtKind(Token.Kind.END)) {
            throw tokens.createSyntaxError();
        }
        return type;
    }

    /** Parses a comma-separated list, which can be empty. */
    public static List<QualifiedName> parseQualifiedNames(String text) {
        TokenStream tokens = new SqlParser(text).tokens;
        List<QualifiedName> names =
                tokens.isAtKind(Token.Kind.END) ? List.of() : tokens.readList(tokens::readQualifiedName);
        if (!tokens.isAtKind(Token.Kind.END)) {
            throw tokens.createSyntaxError();
        }
        return names;
    }

    private List<ParsedStatement> parseStatements() {
        List<ParsedStatement> statements = new ArrayList<>();
        while (!tokens.isAtKind(Token.Kind.END)) {
            if (tokens.accept(";")) {
                continue;
            }
            Token first = tokens.peekToken();
            Statement statement = parseStatement();
            if (!tokens.isAtStatementEnd()) {
                throw tokens.createSyntaxError();
            }
            statements.add(new ParsedStatement(statement, tokens.getTextFrom(first)));
            refuseUnusedHint();
        }
        refuseUnusedHint();
        return statements;
    }

    /** Ignoring a hint would let a query run without its limit. */
    private void refuseUnusedHint() {
        if (!consumeHints().isEmpty()) {
            throw tokens.createUnsupported("a max_staleness hint outside a query");
        }
    }

    private Statement parseStatement() {
        if (tokens.accept("explain")) {
            return parseExplain();
        } else if (tokens.accept("copy")) {
            return parseCopy();
        } else if (tokens.accept("vacuum")) {
            return parseMaintenance(true);
        } else if (tokens.acceptAny("analyze", "analyse")) {
            return parseMaintenance(false);
        } else if (tokens.peekToken().isAnyOf(UNSUPPORTED_COMMANDS)) {
            throw tokens.createUnsupported(tokens.peekToken().text().toUpperCase(Locale.ROOT));
        }
        Statement statement = new SessionStatementParser(
                        tokens, queries.getExpressionParser(), this::parseSelectOrSubscription)
                .parseStatement();
        if (statement == null) {
            statement = new DefinitionParser(tokens, queries.getExpressionParser(), this::parseSelect).parseStatement();
        }
        if (statement == null) {
            statement = new WriteParser(tokens, queries, this::consumeHints).parseStatement();
        }
        return statement == null ? parseSelectOrSubscription() : statement;
    }

    private Statement parseMaintenance(boolean isVacuum) {
        Map<String, String> options = tokens.isAt("(") ? parseOptions() : Map.of();
        for (String name : options.keySet()) {
            if (!(isVacuum ? Set.of("full", "freeze", "verbose", "analyze") : Set.of("verbose")).contains(name)) {
                throw tokens.createUnsupported("the option " + name.toUpperCase(Locale.ROOT));
            }
        }
        boolean isFull = options.containsKey("full")
                ? TextFormat.parseLong(DataType.BOOLEAN, options.get("full"), ZoneOffset.UTC) != 0
                : isVacuum && tokens.accept("full");
        tokens.accept("freeze");
        tokens.accept("verbose");
        tokens.acceptAny("analyze", "analyse");
        List<QualifiedName> tables = tokens.isAtStatementEnd()
                ? List.of()
                : tokens.readList(() -> {
                    QualifiedName name = tokens.readQualifiedName();
                    tokens.readOptionalColumnNames();
                    return name;
                });
        return isFull ? new Statement.VacuumFull(tables) : new Statement.Maintenance(isVacuum, tables);
    }

    private Statement.Select parseSelect() {
        return new Statement.Select(queries.parseQuery(), consumeHints());
    }

    private Statement.Select parseSelectOrSubscription() {
        if (!tokens.accept("subscribe")) {
            return parseSelect();
        }
        Query query = tokens.isAt("(")
                ? queries.parseParenthesizedQuery()
                : QueryParser.createTableQuery(tokens.readQualifiedName(), List.of());
        String interval = "1s";
        if (tokens.accept("with")) {
            tokens.expect("(", "interval", "=");
            interval = tokens.readString();
            tokens.expect(")");
        }
        return new Statement.Select(query, consumeHints(), interval);
    }

    /** Removes the hints that precede the end of the current statement, and returns their staleness limits. */
    private List<String> consumeHints() {
        int offset = 0;
        while (tokens.peekToken(offset).kind() != Token.Kind.END
                && !tokens.peekToken(offset).is(";")) {
            offset++;
        }
        List<String> limits = new ArrayList<>();
        while (!hints.isEmpty()
                && hints.getFirst().start() < tokens.peekToken(offset).start()) {
            limits.addAll(Hints.parseLimits(hints.removeFirst().text(), tokens));
        }
        return List.copyOf(limits);
    }

    private Statement parseExplain() {
        Map<String, String> options = tokens.isAt("(") && !queries.isAtParenthesizedQuery() ? parseOptions() : Map.of();
        String format = options.getOrDefault("format", "text");
        if (!format.equalsIgnoreCase("text")) {
            throw tokens.createUnsupported("EXPLAIN format " + format);
        }
        boolean analyze = tokens.acceptAny("analyze", "analyse")
                || Set.of("true", "on", "1").contains(options.getOrDefault("analyze", "false"));
        tokens.accept("verbose");
        if (tokens.isAt("execute") || tokens.isAt("declare") || tokens.isAt("create")) {
            throw tokens.createUnsupportedClause("EXPLAIN");
        }
        return new Statement.Explain(parseSelect(), analyze);
    }

    private Statement parseCopy() {
        Statement.Select select;
        if (tokens.peekToken(1).is("subscribe") && tokens.accept("(")) {
            select = parseSelectOrSubscription();
            tokens.expect(")");
        } else if (tokens.isAt("(")) {
            select = new Statement.Select(queries.parseParenthesizedQuery(), consumeHints());
        } else {
            QualifiedName table = tokens.readQualifiedName();
            List<String> columnNames = tokens.readOptionalColumnNames();
            if (tokens.accept("from", "stdin")) {
                return new WriteStatement.CopyFrom(table, columnNames, parseCopyOptions());
            } else if (tokens.isAt("from")) {
                throw tokens.createUnsupported("COPY from a source other than STDIN");
            }
            select = new Statement.Select(QueryParser.createTableQuery(table, columnNames), consumeHints());
        }
        tokens.expect("to");
        if (!tokens.accept("stdout")) {
            throw tokens.createUnsupported("COPY to a destination other than STDOUT");
        }
        return new Statement.CopyTo(select, parseCopyOptions());
    }

    private Map<String, String> parseCopyOptions() {
        tokens.accept("with");
        Map<String, String> options = tokens.isAt("(") ? parseOptions() : parseLegacyCopyOptions();
        if (tokens.isAt("where")) {
            throw tokens.createUnsupported("COPY ... WHERE");
        }
        return options;
    }

    private Map<String, String> parseOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expect("(");
        do {
            String name = tokens.readLabel();
            if (tokens.isAt(",") || tokens.isAt(")")) {
                options.put(name, "true");
            } else if (tokens.isAt("(")) {
                options.put(name, String.join(Statement.CopyTo.NAME_SEPARATOR, tokens.readOptionalColumnNames()));
            } else {
                options.put(name, tokens.accept("*") ? "*" : tokens.readOptionValue());
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return options;
    }

    private Map<String, String> parseLegacyCopyOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
            String name = tokens.readLabel();
            switch (name) {
                case "csv", "binary" -> options.put("format", name);
                case "header" -> options.put(name, "true");
                case "force" -> {
                    options.put(
                            tokens.accept("not", "null") ? "force_not_null" : "force_" + tokens.readLabel(),
                            tokens.accept("*")
                                    ? "*"
                                    : String.join(
                                            Statement.CopyTo.NAME_SEPARATOR, tokens.readList(tokens::readIdentifier)));
                }
                default -> {
                    tokens.accept("as");
                    options.put(name, tokens.readString());
                }
            }
        }
        return options;
    }
}
