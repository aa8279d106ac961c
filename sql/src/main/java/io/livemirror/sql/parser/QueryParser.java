package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.Query.CommonTable;
import io.livemirror.sql.ast.Query.GroupBy;
import io.livemirror.sql.ast.Query.SelectBody;
import io.livemirror.sql.ast.Query.SelectItem;
import io.livemirror.sql.ast.Query.SetOperation;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.ast.Query.SortItem;
import io.livemirror.sql.ast.Query.ValuesBody;
import io.livemirror.sql.ast.Query.With;
import io.livemirror.sql.ast.WindowDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses query expressions: WITH, SELECT, VALUES, set operations, ORDER BY and LIMIT. */
final class QueryParser {
    private static final Set<String> QUERY_KEYWORDS = Keywords.splitWords("select with table");
    private static final Set<String> CONTINUATION_KEYWORDS =
            Keywords.splitWords("union intersect except order limit offset fetch");
    private static final Set<String> WRITE_KEYWORDS = Keywords.splitWords("insert update delete merge truncate");
    private static final Set<String> SELECT_CLAUSE_KEYWORDS =
            Keywords.splitWords("from where group having window into for");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    QueryParser(TokenStream tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens, this);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    /**
     * Returns whether the next parentheses enclose a query, as in {@code ((SELECT 1) UNION SELECT 2)}, and not an
     * expression or a join that starts with one, as in {@code ((SELECT 1) + 2)}.
     */
    boolean isAtParenthesizedQuery() {
        int depth = 0;
        while (depth <= SqlParser.MAX_NESTING_DEPTH && tokens.peekToken(depth).is("(")) {
            depth++;
        }
        Token first = tokens.peekToken(depth);
        if (depth == 0
                || !(first.isAnyOf(QUERY_KEYWORDS)
                        || (first.is("values") && tokens.peekToken(depth + 1).is("(")))) {
            return false;
        }
        int queryDepth = depth;
        for (int offset = depth; queryDepth > 1 && tokens.peekToken(offset).kind() != Token.Kind.END; offset++) {
            depth += tokens.peekToken(offset).is("(")
                    ? 1
                    : tokens.peekToken(offset).is(")") ? -1 : 0;
            if (depth < queryDepth) {
                Token next = tokens.peekToken(offset + 1);
                if (!next.is(")") && !next.isAnyOf(CONTINUATION_KEYWORDS)) {
                    return false;
                }
                queryDepth = depth;
            }
        }
        return true;
    }

    Query parseParenthesizedQuery() {
        tokens.expect("(");
        Query query = parseQuery();
        tokens.expect(")");
        return query;
    }

    Query parseQuery() {
        int savedDepth = tokens.increaseDepth();
        With with = parseWith();
        Query query = parseClauses(with, parseUnion());
        tokens.restoreDepth(savedDepth);
        return query;
    }

    @Nullable
    With parseWith() {
        return tokens.accept("with")
                ? new With(tokens.accept("recursive"), tokens.readList(this::parseCommonTable))
                : null;
    }

    private CommonTable parseCommonTable() {
        int position = tokens.getPosition();
        String name = tokens.readIdentifier();
        List<String> columnNames = tokens.readOptionalColumnNames();
        tokens.expect("as");
        Boolean materialized = null;
        if (tokens.isAt("materialized") || tokens.isAt("not")) {
            materialized = !tokens.accept("not");
            tokens.expect("materialized");
        }
        Query query = parseParenthesizedQuery();
        if (tokens.isAt("search") || tokens.isAt("cycle")) {
            throw tokens.createUnsupportedClause("WITH RECURSIVE ...");
        }
        return new CommonTable(name, columnNames, materialized, query, position);
    }

    private Query parseUnion() {
        Query left = parseIntersection();
        while (tokens.isAt("union") || tokens.isAt("except")) {
            left = parseSetOperation(left, this::parseIntersection);
        }
        return left;
    }

    private Query parseIntersection() {
        Query left = parseTerm();
        while (tokens.isAt("intersect")) {
            left = parseSetOperation(left, this::parseTerm);
        }
        return left;
    }

    private Query parseSetOperation(Query left, Supplier<Query> rightParser) {
        int position = tokens.getPosition();
        tokens.increaseDepth();
        SetOperator operator = tokens.readEnum(SetOperator.class);
        boolean all = !tokens.accept("distinct") && tokens.accept("all");
        List<Query> operands = new ArrayList<>(List.of(left, rightParser.get()));
        // Generated SQL chains thousands of unions, so they share one level of the tree.
        while (operator == SetOperator.UNION && tokens.isAt("union") && tokens.isAt("union", "all") == all) {
            tokens.expect("union");
            tokens.acceptAny("all", "distinct");
            operands.add(rightParser.get());
        }
        return Query.of(new SetOperation(operator, all, operands, position));
    }

    private Query parseTerm() {
        if (tokens.isAt("(")) {
            return parseParenthesizedQuery();
        } else if (tokens.accept("values")) {
            return Query.of(
                    new ValuesBody(tokens.readList(() -> tokens.readParenthesizedList(expressions::parseExpression))));
        } else if (tokens.accept("table")) {
            return createTableQuery(tokens.readQualifiedName(), List.of());
        } else if (tokens.peekToken().isAnyOf(WRITE_KEYWORDS)) {
            throw tokens.createUnsupportedClause("a query that contains");
        }
        tokens.expect("select");
        return Query.of(parseSelect());
    }

    /** Creates the query that selects {@code columnNames} from a table, or all columns if the list is empty. */
    static Query createTableQuery(QualifiedName name, List<String> columnNames) {
        List<SelectItem> items = columnNames.isEmpty()
                ? List.of(new SelectItem(new ExpressionNode.Star(List.of(), name.position()), null))
                : columnNames.stream()
                        .map(columnName -> new SelectItem(
                                new ExpressionNode.ColumnName(List.of(columnName), name.position()), null))
                        .toList();
        return Query.of(new SelectBody(
                false, List.of(), items, List.of(new FromItem.Table(name, null)), null, null, null, Map.of()));
    }

    private SelectBody parseSelect() {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionNode> distinctOn = distinct && tokens.accept("on")
                ? tokens.readParenthesizedList(expressions::parseExpression)
                : List.of();
        Token next = tokens.peekToken();
        boolean isEmpty = tokens.isAtStatementEnd()
                || next.is(")")
                || next.isAnyOf(SELECT_CLAUSE_KEYWORDS)
                || next.isAnyOf(CONTINUATION_KEYWORDS);
        List<SelectItem> items = isEmpty && !distinct ? List.of() : tokens.readList(this::parseSelectItem);
        if (tokens.isAt("into")) {
            throw tokens.createUnsupported("SELECT INTO (use CREATE TABLE AS)");
        }
        List<FromItem> from =
                tokens.accept("from") ? new FromParser(tokens, this, expressions).parseItems() : List.of();
        ExpressionNode where = tokens.accept("where") ? expressions.parseExpression() : null;
        GroupBy groupBy = tokens.accept("group", "by") ? new GroupByParser(tokens, expressions).parseGroupBy() : null;
        ExpressionNode having = tokens.accept("having") ? expressions.parseExpression() : null;
        return new SelectBody(
                distinct && distinctOn.isEmpty(), distinctOn, items, from, where, groupBy, having, parseWindowClause());
    }

    private Map<String, WindowDefinition> parseWindowClause() {
        Map<String, WindowDefinition> windows = new LinkedHashMap<>();
        for (boolean hasNext = tokens.accept("window"); hasNext; hasNext = tokens.accept(",")) {
            String name = tokens.readIdentifier();
            tokens.expect("as");
            WindowDefinition definition = expressions.parseWindowDefinition();
            if (windows.put(name, definition) != null) {
                throw new LivemirrorException(
                        SqlState.WINDOWING_ERROR,
                        "window \"" + name + "\" is already defined",
                        definition.position(),
                        null);
            }
        }
        return windows;
    }

    private SelectItem parseSelectItem() {
        int position = tokens.getPosition();
        if (tokens.accept("*")) {
            return new SelectItem(new ExpressionNode.Star(List.of(), position), null);
        }
        ExpressionNode expression = expressions.parseExpression();
        boolean hasAlias = tokens.accept("as")
                || (tokens.isAtLabel() && !tokens.peekToken().isAnyOf(Keywords.LABELS_REQUIRING_AS));
        return new SelectItem(expression, hasAlias ? tokens.readLabel() : null);
    }

    List<SortItem> parseOrderBy() {
        return tokens.accept("order", "by") ? tokens.readList(this::parseSortItem) : List.of();
    }

    SortItem parseSortItem() {
        ExpressionNode expression = expressions.parseExpression();
        boolean descending = !tokens.accept("asc")
                && !tokens.accept("using", "<")
                && (tokens.accept("desc") || tokens.accept("using", ">"));
        if (tokens.isAt("using")) {
            throw tokens.createUnsupported("ORDER BY USING with an operator other than < or >");
        }
        boolean nullsFirst = tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
        return new SortItem(expression, descending, nullsFirst);
    }

    /** Parses the clauses after {@code inner} and merges them with those that it has inside its parentheses. */
    private Query parseClauses(@Nullable With with, Query inner) {
        checkSingleClause(with != null && inner.with() != null, "WITH");
        checkSingleClause(tokens.isAt("order") && !inner.orderBy().isEmpty(), "ORDER BY");
        List<SortItem> orderBy = inner.orderBy().isEmpty() ? parseOrderBy() : inner.orderBy();
        ExpressionNode limit = inner.limit();
        ExpressionNode offset = inner.offset();
        boolean withTies = inner.withTies();
        while (true) {
            int position = tokens.getPosition();
            if (tokens.accept("limit")) {
                checkSingleClause(limit != null, "LIMIT");
                limit = tokens.accept("all")
                        ? new ExpressionNode.Constant(ExpressionNode.ConstantKind.NULL, "null", position)
                        : expressions.parseExpression();
            } else if (tokens.accept("offset")) {
                checkSingleClause(offset != null, "OFFSET");
                offset = expressions.parseExpression();
                tokens.acceptAny("row", "rows");
            } else if (tokens.accept("fetch")) {
                checkSingleClause(limit != null, "LIMIT");
                limit = parseFetchCount(position);
                withTies = tokens.accept("with", "ties");
                if (!withTies) {
                    tokens.expect("only");
                } else if (orderBy.isEmpty()) {
                    throw tokens.createSyntaxError("WITH TIES cannot be specified without ORDER BY clause");
                }
            } else if (tokens.isAt("for") && !tokens.accept("for", "read", "only")) {
                throw tokens.createReadOnlyError("SELECT FOR UPDATE or FOR SHARE");
            } else {
                return new Query(with == null ? inner.with() : with, inner.body(), orderBy, limit, offset, withTies);
            }
        }
    }

    private ExpressionNode parseFetchCount(int position) {
        if (!tokens.acceptAny("first", "next")) {
            throw tokens.createSyntaxError();
        }
        ExpressionNode count = tokens.isAt("row") || tokens.isAt("rows")
                ? new ExpressionNode.Constant(ExpressionNode.ConstantKind.INTEGER, "1", position)
                : expressions.parseExpression();
        if (!tokens.acceptAny("row", "rows")) {
            throw tokens.createSyntaxError();
        }
        return count;
    }

    private void checkSingleClause(boolean isDuplicate, String clause) {
        if (isDuplicate) {
            throw tokens.createSyntaxError("multiple " + clause + " clauses not allowed");
        }
    }
}
