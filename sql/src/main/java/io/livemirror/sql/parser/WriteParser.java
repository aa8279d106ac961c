package io.livemirror.sql.parser;

import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.WriteStatement;
import io.livemirror.sql.ast.WriteStatement.Action;
import io.livemirror.sql.ast.WriteStatement.ActionKind;
import io.livemirror.sql.ast.WriteStatement.MatchKind;
import io.livemirror.sql.ast.WriteStatement.MergeClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE, MERGE, TRUNCATE and REFRESH MATERIALIZED VIEW. */
final class WriteParser {
    private static final Set<String> WRITE_KEYWORDS = Keywords.splitWords("insert update delete merge");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;
    private final Supplier<List<String>> hints;

    WriteParser(TokenStream tokens, QueryParser queries, Supplier<List<String>> hints) {
        this.tokens = tokens;
        this.queries = queries;
        this.hints = hints;
        expressions = queries.getExpressionParser();
    }

    /** Returns null, having read nothing, if the next statement is of another kind. */
    @Nullable
    WriteStatement parseStatement() {
        int savedIndex = tokens.getIndex();
        Query.With with = tokens.isAt("with") && mayWriteAfterWith() ? queries.parseWith() : null;
        WriteStatement statement = parseCommand(with);
        if (statement == null) {
            tokens.resetIndex(savedIndex);
        } else if (tokens.isAt("returning") || tokens.isAt("on", "conflict")) {
            throw tokens.createUnsupported(tokens.isAt("on") ? "ON CONFLICT (use MERGE)" : "RETURNING");
        }
        return statement;
    }

    /** Avoids parsing the WITH clause of a query twice. */
    private boolean mayWriteAfterWith() {
        for (int offset = 1;
                tokens.peekToken(offset).kind() != Token.Kind.END
                        && !tokens.peekToken(offset).is(";");
                offset++) {
            if (tokens.peekToken(offset - 1).is(")") && tokens.peekToken(offset).isAnyOf(WRITE_KEYWORDS)) {
                return true;
            }
        }
        return false;
    }

    private @Nullable WriteStatement parseCommand(Query.@Nullable With with) {
        if (tokens.accept("insert", "into")) {
            return parseInsert(with);
        } else if (tokens.accept("update")) {
            return new WriteStatement.Modify(
                    with, parseTarget(), parseAssignments(), parseFromItems("from"), parseWhere(), hints.get());
        } else if (tokens.accept("delete", "from")) {
            return new WriteStatement.Modify(
                    with,
                    parseTarget(),
                    new Action(ActionKind.DELETE, List.of(), List.of()),
                    parseFromItems("using"),
                    parseWhere(),
                    hints.get());
        } else if (tokens.accept("merge", "into")) {
            return parseMerge(with);
        } else if (tokens.accept("truncate")) {
            tokens.accept("table");
            List<QualifiedName> names = tokens.readList(() -> {
                tokens.accept("only");
                return tokens.readQualifiedName();
            });
            if (tokens.acceptAny("restart", "continue")) {
                tokens.expect("identity");
            }
            tokens.acceptAny("cascade", "restrict");
            return new WriteStatement.Truncate(names);
        } else if (tokens.accept("refresh", "materialized", "view")) {
            tokens.accept("concurrently");
            QualifiedName name = tokens.readQualifiedName();
            if (!tokens.accept("with", "data") && tokens.isAt("with")) {
                throw tokens.createUnsupported("a materialized view WITH NO DATA");
            }
            return new WriteStatement.Refresh(name);
        }
        return null;
    }

    private WriteStatement parseInsert(Query.@Nullable With with) {
        QualifiedName table = tokens.readQualifiedName();
        if (tokens.accept("as")) {
            tokens.readIdentifier();
        }
        List<String> columnNames = queries.isAtParenthesizedQuery() ? List.of() : tokens.readOptionalColumnNames();
        if (tokens.accept("default", "values")) {
            return new WriteStatement.Insert(with, table, columnNames, List.of(List.of()), null, hints.get());
        }
        int savedIndex = tokens.getIndex();
        if (tokens.accept("values")) {
            List<List<ExpressionNode>> rows = tokens.readList(() -> tokens.readParenthesizedList(this::parseValue));
            if (tokens.isAtStatementEnd() || tokens.isAt("on") || tokens.isAt("returning")) {
                return new WriteStatement.Insert(with, table, columnNames, rows, null, hints.get());
            }
            tokens.resetIndex(savedIndex);
        }
        return new WriteStatement.Insert(with, table, columnNames, List.of(), queries.parseQuery(), hints.get());
    }

    private ExpressionNode parseValue() {
        int position = tokens.getPosition();
        return tokens.accept("default")
                ? new ExpressionNode.ValueKeyword(WriteStatement.DEFAULT_KEYWORD, -1, position)
                : expressions.parseExpression();
    }

    private FromItem.Table parseTarget() {
        tokens.accept("only");
        QualifiedName name = tokens.readQualifiedName();
        boolean hasAlias = tokens.accept("as") || (tokens.isAtIdentifier() && !tokens.isAt("set"));
        return new FromItem.Table(
                name, hasAlias ? new FromItem.Alias(tokens.readIdentifier(), List.of(), List.of()) : null);
    }

    private Action parseAssignments() {
        tokens.expect("set");
        List<String> columnNames = new ArrayList<>();
        List<ExpressionNode> values = new ArrayList<>();
        do {
            if (tokens.isAt("(")) {
                columnNames.addAll(tokens.readOptionalColumnNames());
                tokens.expect("=");
                tokens.accept("row");
                if (queries.isAtParenthesizedQuery()) {
                    throw tokens.createUnsupported("assigning a subquery to a column list");
                }
                values.addAll(tokens.readParenthesizedList(this::parseValue));
                if (values.size() != columnNames.size()) {
                    throw tokens.createSyntaxError("number of columns does not match number of values");
                }
            } else {
                columnNames.add(tokens.readIdentifier());
                if (tokens.isAt("[")) {
                    throw tokens.createUnsupported("assigning to a subscript");
                }
                tokens.expect("=");
                values.add(parseValue());
            }
        } while (tokens.accept(","));
        return new Action(ActionKind.UPDATE, columnNames, values);
    }

    private List<FromItem> parseFromItems(String keyword) {
        return tokens.accept(keyword) ? new FromParser(tokens, queries, expressions).parseItems() : List.of();
    }

    private @Nullable ExpressionNode parseWhere() {
        if (tokens.isAt("where", "current", "of")) {
            throw tokens.createUnsupported("WHERE CURRENT OF");
        }
        return tokens.accept("where") ? expressions.parseExpression() : null;
    }

    private WriteStatement parseMerge(Query.@Nullable With with) {
        FromItem.Table target = parseTarget();
        List<FromItem> sources = parseFromItems("using");
        if (sources.size() != 1) {
            throw tokens.createSyntaxError();
        }
        tokens.expect("on");
        ExpressionNode condition = expressions.parseExpression();
        List<MergeClause> clauses = new ArrayList<>();
        do {
            MergeClause clause = parseMergeClause();
            if (clauses.stream()
                    .anyMatch(earlier -> earlier.match() == clause.match() && earlier.condition() == null)) {
                throw tokens.createSyntaxError("unreachable WHEN clause specified after unconditional WHEN clause");
            }
            clauses.add(clause);
        } while (tokens.isAt("when"));
        return new WriteStatement.Merge(with, target, sources.getFirst(), condition, clauses, hints.get());
    }

    private MergeClause parseMergeClause() {
        tokens.expect("when");
        MatchKind match = tokens.readEnum(MatchKind.class);
        if (match == MatchKind.NOT_MATCHED) {
            tokens.accept("by", "target");
        }
        ExpressionNode condition = tokens.accept("and") ? expressions.parseExpression() : null;
        tokens.expect("then");
        return new MergeClause(match, condition, parseMergeAction(match));
    }

    private Action parseMergeAction(MatchKind match) {
        if (tokens.accept("do", "nothing")) {
            return new Action(ActionKind.NOTHING, List.of(), List.of());
        }
        if (match == MatchKind.NOT_MATCHED) {
            tokens.expect("insert");
            if (tokens.accept("default", "values")) {
                return new Action(ActionKind.INSERT, List.of(), List.of());
            }
            List<String> columnNames = tokens.readOptionalColumnNames();
            tokens.expect("values");
            return new Action(ActionKind.INSERT, columnNames, tokens.readParenthesizedList(this::parseValue));
        }
        if (tokens.accept("delete")) {
            return new Action(ActionKind.DELETE, List.of(), List.of());
        }
        tokens.expect("update");
        return parseAssignments();
    }
}
