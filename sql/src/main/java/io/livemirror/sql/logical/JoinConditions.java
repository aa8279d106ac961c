package io.livemirror.sql.logical;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the conjuncts that can be the keys of a hash join. */
public final class JoinConditions {
    private JoinConditions() {}

    /**
     * Returns {@code conjunct} with its first operand from {@code left} and its second from {@code right}, or null if it
     * is not such an {@code =} or IS NOT DISTINCT FROM.
     */
    public static @Nullable Comparison orientEquality(Expression conjunct, ColumnSet left, ColumnSet right) {
        return conjunct instanceof Comparison comparison
                        && comparison.operator().isEquality()
                ? orientComparison(conjunct, left, right)
                : null;
    }

    /** Like {@link #orientEquality}, for any comparison operator. */
    public static @Nullable Comparison orientComparison(Expression conjunct, ColumnSet left, ColumnSet right) {
        if (!(conjunct instanceof Comparison(ComparisonOperator operator, Expression first, Expression second))
                || ExpressionProperties.isVolatile(conjunct)) {
            return null;
        } else if (readsOnly(first, left, right) && readsOnly(second, right, left)) {
            return new Comparison(operator, first, second);
        }
        return readsOnly(second, left, right) && readsOnly(first, right, left)
                ? new Comparison(operator.swapOperands(), second, first)
                : null;
    }

    /** Returns the two columns of a conjunct of the form {@code a = b}, and otherwise none. */
    public static List<ColumnReference> getEqualColumns(Expression conjunct) {
        return conjunct instanceof Comparison(ComparisonOperator operator, ColumnReference left, ColumnReference right)
                        && operator == ComparisonOperator.EQUAL
                        && !left.equals(right)
                ? List.of(left, right)
                : List.of();
    }

    /** Returns the sets of columns that the equalities among {@code conjuncts} make equal, directly or transitively. */
    public static List<Set<ColumnReference>> findEquivalenceClasses(Collection<Expression> conjuncts) {
        List<Set<ColumnReference>> classes = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            List<ColumnReference> columns = getEqualColumns(conjunct);
            if (!columns.isEmpty()) {
                Set<ColumnReference> merged = new LinkedHashSet<>();
                classes.removeIf(existing -> !Collections.disjoint(existing, columns) && merged.addAll(existing));
                merged.addAll(columns);
                classes.add(merged);
            }
        }
        return classes;
    }

    private static boolean readsOnly(Expression operand, ColumnSet side, ColumnSet otherSide) {
        ColumnSet columns = ColumnSet.of(operand);
        return columns.intersects(side) && !columns.intersects(otherSide);
    }
}
