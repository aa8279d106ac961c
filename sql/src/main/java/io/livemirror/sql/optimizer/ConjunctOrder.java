package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.Cast;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.Comparator;
import java.util.List;

/**
 * Orders the conjuncts of each filter and join as PostgreSQL does: by their operator count, then with equalities last,
 * then as written. A cheap conjunct therefore guards an expression that can fail in the same queries as there.
 */
final class ConjunctOrder {
    private ConjunctOrder() {}

    static LogicalNode orderConjuncts(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> switch (node.getOperator()) {
            case Filter filter -> node.getInput().addFilter(sortByCost(filter.conjuncts()));
            case Join join -> new LogicalNode(join.withConjuncts(sortByCost(join.conjuncts())), node.getInputs());
            default -> node;
        });
    }

    private static List<Expression> sortByCost(List<Expression> conjuncts) {
        return conjuncts.stream()
                .sorted(Comparator.comparingDouble(ConjunctOrder::countOperators)
                        .thenComparing(ConjunctOrder::isEquality))
                .toList();
    }

    private static double countOperators(Expression expression) {
        double count = switch (expression) {
            case Call _, Cast _, Comparison _ -> 1;
            // A search is expected to end halfway.
            case InList inList -> inList.values().size() / 2.0;
            default -> 0;
        };
        return count
                + Expressions.getChildren(expression).stream()
                        .mapToDouble(ConjunctOrder::countOperators)
                        .sum();
    }

    private static boolean isEquality(Expression conjunct) {
        return conjunct instanceof Comparison comparison && comparison.operator() == ComparisonOperator.EQUAL;
    }
}
