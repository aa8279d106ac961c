package io.livemirror.sql.parser;

import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.FromItem.Alias;
import io.livemirror.sql.ast.FromItem.Functions;
import io.livemirror.sql.ast.FromItem.Join;
import io.livemirror.sql.ast.FromItem.JoinKind;
import io.livemirror.sql.ast.FromItem.Subquery;
import io.livemirror.sql.ast.FromItem.Table;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the items of a FROM clause. */
final class FromParser {
    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    FromParser(TokenStream tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
    }

    List<FromItem> parseItems() {
        // Each item adds a level to the join tree.
        int savedDepth = tokens.getDepth();
        List<FromItem> items = tokens.readList(this::parseJoins);
        tokens.restoreDepth(savedDepth);
        return items;
    }

    private FromItem parseJoins() {
        FromItem left = parsePrimary();
        while (true) {
            int position = tokens.getPosition();
            if (tokens.accept("cross", "join")) {
                left = new Join(JoinKind.INNER, left, parsePrimary(), null, List.of(), false, null, position);
                continue;
            }
            boolean natural = tokens.accept("natural");
            JoinKind kind = tokens.acceptEnum(JoinKind.class);
            if (kind == null && !natural && !tokens.isAt("join")) {
                return left;
            }
            kind = kind == null ? JoinKind.INNER : kind;
            if (kind != JoinKind.INNER) {
                tokens.accept("outer");
            }
            tokens.expect("join");
            left = natural
                    ? new Join(kind, left, parsePrimary(), null, List.of(), true, null, position)
                    : parseQualifiedJoin(kind, left, position);
        }
    }

    private FromItem parseQualifiedJoin(JoinKind kind, FromItem left, int position) {
        // In "a JOIN b JOIN c ON x ON y", the right side is itself a join.
        FromItem right = parseJoins();
        if (tokens.accept("on")) {
            return new Join(kind, left, right, expressions.parseExpression(), List.of(), false, null, position);
        }
        tokens.expect("using");
        List<String> columnNames = tokens.readParenthesizedList(tokens::readIdentifier);
        if (tokens.isAt("as")) {
            throw tokens.createUnsupported("an alias for a USING clause");
        }
        return new Join(kind, left, right, null, columnNames, false, null, position);
    }

    private FromItem parsePrimary() {
        tokens.increaseDepth();
        boolean lateral = tokens.accept("lateral");
        if (queries.isAtParenthesizedQuery()) {
            return new Subquery(queries.parseParenthesizedQuery(), lateral, parseAlias());
        }
        if (tokens.accept("(")) {
            if (!(parseJoins() instanceof Join join)) {
                throw tokens.createSyntaxError();
            }
            tokens.expect(")");
            Alias alias = parseAlias();
            return alias == null
                    ? join
                    : new Join(
                            join.kind(),
                            join.left(),
                            join.right(),
                            join.condition(),
                            join.usingColumns(),
                            join.natural(),
                            alias,
                            join.position());
        }
        if (tokens.accept("rows", "from")) {
            return parseFunctionSuffix(tokens.readParenthesizedList(this::parseRowsFromCall));
        }
        tokens.accept("only");
        if (!tokens.isAtIdentifier()
                || tokens.peekToken(tokens.peekToken(1).is(".") ? 3 : 1).is("(")) {
            return parseFunction();
        }
        QualifiedName name = tokens.readQualifiedName();
        tokens.accept("*");
        return new Table(name, parseAlias(), tokens.accept("tablesample") ? parseSample() : null);
    }

    private FromItem.Sample parseSample() {
        QualifiedName method = tokens.readQualifiedName();
        List<ExpressionNode> arguments = tokens.readParenthesizedList(expressions::parseExpression);
        if (!tokens.accept("repeatable")) {
            return new FromItem.Sample(method, arguments, null);
        }
        tokens.expect("(");
        ExpressionNode seed = expressions.parseExpression();
        tokens.expect(")");
        return new FromItem.Sample(method, arguments, seed);
    }

    private FromItem parseFunction() {
        int savedIndex = tokens.getIndex();
        ExpressionNode call = expressions.parseArithmetic();
        if (!(call instanceof ExpressionNode.FunctionCall
                || call instanceof ExpressionNode.ValueKeyword
                || call instanceof ExpressionNode.Cast)) {
            tokens.resetIndex(savedIndex);
            throw tokens.createSyntaxError();
        }
        return parseFunctionSuffix(List.of(call));
    }

    private ExpressionNode parseRowsFromCall() {
        ExpressionNode call = expressions.parseExpression();
        if (tokens.isAt("as")) {
            throw tokens.createUnsupported("a column definition list inside ROWS FROM");
        }
        return call;
    }

    private FromItem parseFunctionSuffix(List<ExpressionNode> calls) {
        boolean withOrdinality = tokens.accept("with", "ordinality");
        int savedIndex = tokens.getIndex();
        boolean hasKeyword = tokens.accept("as");
        String name = tokens.isAtIdentifier()
                ? tokens.readIdentifier()
                : hasKeyword && calls.getFirst() instanceof ExpressionNode.FunctionCall call
                        ? call.name().name()
                        : null;
        if (name == null
                || !tokens.isAt("(")
                || tokens.peekToken(2).is(",")
                || tokens.peekToken(2).is(")")) {
            tokens.resetIndex(savedIndex);
            return new Functions(calls, withOrdinality, parseAlias());
        }
        List<String> columnNames = new ArrayList<>();
        List<TypeName> columnTypes = tokens.readParenthesizedList(() -> {
            columnNames.add(tokens.readIdentifier());
            return new TypeParser(tokens).parseType();
        });
        return new Functions(calls, withOrdinality, new Alias(name, columnNames, columnTypes));
    }

    private @Nullable Alias parseAlias() {
        if (!tokens.accept("as") && !tokens.isAtIdentifier()) {
            return null;
        }
        String name = tokens.readIdentifier();

        return new Alias(name, tokens.readOptionalColumnNames(), List.of());
    }
}
