package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the conjuncts on one input of a join that its condition implies. */
final class PredicateInference {
    private PredicateInference() {}

    /** Returns implied conjuncts that are not among {@code conjuncts}. Each reads only one of the two inputs. */
    static List<Expression> inferConjuncts(List<Expression> conjuncts, ColumnSet left, ColumnSet right) {
        Set<Expression> inferred = new LinkedHashSet<>();
        List<Set<ColumnReference>> classes = JoinConditions.findEquivalenceClasses(conjuncts);
        for (Expression conjunct : conjuncts) {
            ColumnReference restricted = findRestrictedColumn(conjunct);
            for (Set<ColumnReference> equalColumns : classes) {
                if (restricted != null && equalColumns.contains(restricted)) {
                    // A collation or another definition of an enum orders equal values differently.
                    equalColumns.stream()
                            .filter(column -> haveSameOrder(column, restricted)
                                    || (!dependsOnOrder(conjunct)
                                            && column.type().kind().isString()))
                            .forEach(column -> inferred.add(Assignment.substituteValues(
                                    conjunct, List.of(new Assignment(restricted, column)))));
                }
            }
            if (conjunct instanceof Expression.Or or && left.isReadBy(or) && right.isReadBy(or)) {
                inferred.addAll(Expressions.splitConjuncts(projectDisjunction(or, right)));
                inferred.addAll(Expressions.splitConjuncts(projectDisjunction(or, left)));
            }
        }
        conjuncts.forEach(inferred::remove);
        return List.copyOf(inferred);
    }

    /** Returns the column that {@code conjunct} compares with constants, or null. */
    static @Nullable ColumnReference findRestrictedColumn(Expression conjunct) {
        return switch (conjunct) {
            case Comparison(ComparisonOperator _, ColumnReference column, Expression value)
            when ColumnSet.of(value).isEmpty() -> column;
            case Expression.InList(ColumnReference column, List<Expression> values)
            when ColumnSet.of(values).isEmpty() -> column;
            default -> null;
        };
    }

    /** Weakens each branch to the tests that do not read {@code excluded} and cannot fail. */
    private static Expression projectDisjunction(Expression.Or disjunction, ColumnSet excluded) {
        return ExpressionSimplifier.createOr(disjunction.operands().stream()
                .map(branch -> Expressions.combineConjuncts(Expressions.splitConjuncts(branch).stream()
                        .filter(conjunct -> !excluded.isReadBy(conjunct) && findRestrictedColumn(conjunct) != null)
                        .toList()))
                .toList());
    }

    private static boolean haveSameOrder(ColumnReference first, ColumnReference second) {
        return Objects.equals(first.type().details(), second.type().details());
    }

    private static boolean dependsOnOrder(Expression conjunct) {
        return conjunct instanceof Comparison comparison
                && comparison.operator().dependsOnOrder();
    }
}
