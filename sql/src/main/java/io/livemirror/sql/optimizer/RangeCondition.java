package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A join condition of equalities and one inequality. The first operand of each is from the outer input. */
record RangeCondition(List<Comparison> equalities, Comparison inequality) {
    private static final Set<ComparisonOperator> INEQUALITIES = Set.of(
            ComparisonOperator.LESS,
            ComparisonOperator.LESS_OR_EQUAL,
            ComparisonOperator.GREATER,
            ComparisonOperator.GREATER_OR_EQUAL);

    static @Nullable RangeCondition tryCreate(List<Expression> conjuncts, LogicalNode outer, LogicalNode inner) {
        List<Comparison> equalities = new ArrayList<>();
        Comparison inequality = null;
        for (Expression conjunct : conjuncts) {
            Comparison comparison =
                    JoinConditions.orientComparison(conjunct, outer.getOutputColumns(), inner.getOutputColumns());
            if (comparison != null && comparison.operator().isEquality()) {
                equalities.add(comparison);
            } else if (comparison != null && inequality == null && INEQUALITIES.contains(comparison.operator())) {
                inequality = comparison;
            } else {
                return null;
            }
        }
        return inequality == null ? null : new RangeCondition(equalities, inequality);
    }

    /** Returns whether an outer row matches the inner values above its own. */
    boolean matchesLargerValues() {
        return inequality.operator() == ComparisonOperator.LESS
                || inequality.operator() == ComparisonOperator.LESS_OR_EQUAL;
    }

    boolean matchesEqualValues() {
        return inequality.operator() == ComparisonOperator.LESS_OR_EQUAL
                || inequality.operator() == ComparisonOperator.GREATER_OR_EQUAL;
    }

    /** Returns whether both operands of each comparison can be values of one column. */
    boolean hasCommonTypes() {
        return Stream.concat(equalities.stream(), Stream.of(inequality))
                .allMatch(comparison -> findCommonType(comparison) != null);
    }

    static @Nullable DataType findCommonType(Comparison comparison) {
        DataType left = comparison.left().type();
        DataType right = comparison.right().type();
        if (left.equals(right)) {
            return left;
        } else if (left.kind().isInteger() && right.kind().isInteger()) {
            return DataType.BIGINT;
        }
        return left.removeModifiers().equals(right.removeModifiers()) ? left.removeModifiers() : null;
    }
}
