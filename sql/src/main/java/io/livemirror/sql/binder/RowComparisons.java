package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.ExpressionResolver;
import java.util.List;
import java.util.stream.IntStream;

/** Expands comparisons of rows into comparisons of their fields. A scalar is a row of one field. */
final class RowComparisons {
    private static final int MAX_ORDERED_FIELD_COUNT = 100;

    private RowComparisons() {}

    static Expression compareRows(ComparisonOperator operator, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size() || left.isEmpty()) {
            throw new LivemirrorException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        if (left.size() == 1) {
            return ExpressionResolver.resolveComparison(operator, left.getFirst(), right.getFirst());
        }
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> new Expression.And(compareFields(operator, left, right));
            case NOT_EQUAL, DISTINCT -> new Expression.Or(compareFields(operator, left, right));
            case LESS, LESS_OR_EQUAL -> compareInOrder(ComparisonOperator.LESS, operator, left, right);
            case GREATER, GREATER_OR_EQUAL -> compareInOrder(ComparisonOperator.GREATER, operator, left, right);
        };
    }

    static List<Expression> compareFields(ComparisonOperator operator, List<Expression> left, List<Expression> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> ExpressionResolver.resolveComparison(operator, left.get(index), right.get(index)))
                .toList();
    }

    /** The first pair of fields that is not equal decides, and a null in that pair makes the result null. */
    private static Expression compareInOrder(
            ComparisonOperator strictOperator,
            ComparisonOperator lastOperator,
            List<Expression> left,
            List<Expression> right) {
        if (left.size() > MAX_ORDERED_FIELD_COUNT) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "row comparison exceeds the limit of " + MAX_ORDERED_FIELD_COUNT + " fields");
        }
        checkRepeatable(left);
        checkRepeatable(right);
        List<Expression> orderings = compareFields(strictOperator, left, right);
        List<Expression> equalities = compareFields(ComparisonOperator.EQUAL, left, right);
        Expression result = ExpressionResolver.resolveComparison(lastOperator, left.getLast(), right.getLast());
        for (int index = left.size() - 2; index >= 0; index--) {
            result = new Expression.Case(
                    List.of(new Expression.When(equalities.get(index), result)),
                    orderings.get(index),
                    DataType.BOOLEAN);
        }
        // The implied bound on the first field lets a scan skip row groups.
        ComparisonOperator bound = strictOperator.swapOperands().negateResult();
        return new Expression.And(
                List.of(ExpressionResolver.resolveComparison(bound, left.getFirst(), right.getFirst()), result));
    }

    /** Refuses operands that an expansion would evaluate several times with different results. */
    static void checkRepeatable(List<Expression> operands) {
        if (operands.stream().anyMatch(ExpressionProperties::isVolatile)) {
            throw LivemirrorException.createUnsupported(
                    "a volatile function in the operand of a simple CASE or of a row comparison");
        }
    }
}
