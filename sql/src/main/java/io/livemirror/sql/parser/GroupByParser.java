package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Parses a GROUP BY clause and expands ROLLUP, CUBE and GROUPING SETS into a list of grouping sets. */
final class GroupByParser {
    /** PostgreSQL's limit. */
    private static final int MAX_GROUPING_SET_COUNT = 4096;

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    GroupByParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    Query.GroupBy parseGroupBy() {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<List<ExpressionNode>> sets = List.of(List.of());
        do {
            sets = multiplySets(sets, parseElement());
        } while (tokens.accept(","));
        return new Query.GroupBy(sets, distinct);
    }

    private List<List<ExpressionNode>> parseElement() {
        int savedDepth = tokens.increaseDepth();
        List<List<ExpressionNode>> sets = new ArrayList<>();
        if (tokens.accept("(", ")")) {
            sets.add(List.of());
        } else if (tokens.accept("grouping", "sets")) {
            tokens.readParenthesizedList(this::parseElement).forEach(sets::addAll);
        } else if (tokens.isAt("rollup", "(") || tokens.isAt("cube", "(")) {
            boolean isCube = tokens.readToken().is("cube");
            sets.add(List.of());
            for (List<ExpressionNode> unit :
                    tokens.readParenthesizedList(this::parseUnit).reversed()) {
                List<List<ExpressionNode>> extended = multiplySets(List.of(unit), sets);
                extended.addAll(isCube ? sets : List.of(List.of()));
                sets = extended;
            }
        } else {
            sets.add(parseUnit());
        }
        tokens.restoreDepth(savedDepth);
        return sets;
    }

    private List<ExpressionNode> parseUnit() {
        ExpressionNode expression = expressions.parseExpression();
        return expression instanceof ExpressionNode.Row row ? row.fields() : List.of(expression);
    }

    private List<List<ExpressionNode>> multiplySets(
            List<List<ExpressionNode>> leftSets, List<List<ExpressionNode>> rightSets) {
        if ((long) leftSets.size() * rightSets.size() > MAX_GROUPING_SET_COUNT) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "too many grouping sets present (maximum " + MAX_GROUPING_SET_COUNT + ")",
                    tokens.getPosition(),
                    null);
        }
        List<List<ExpressionNode>> product = new ArrayList<>();
        for (List<ExpressionNode> left : leftSets) {
            for (List<ExpressionNode> right : rightSets) {
                product.add(Stream.concat(left.stream(), right.stream()).toList());
            }
        }
        return product;
    }
}
