package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.sql.logical.ColumnSet;
import java.util.List;

/**
 * Decides where a rewrite may replace a value with an equal one. Equal values can have several forms, such as 1.0 and 1.00,
 * 0 and -0, '1 day' and '24 hours', or citext in another letter case, and most functions and casts distinguish them.
 */
final class EqualValues {
    private EqualValues() {}

    static boolean hasOneForm(DataType type) {
        return switch (type.getScalarKind()) {
            case REAL, DOUBLE, INTERVAL, JSON, JSONB, JSONPATH, CITEXT -> false;
            case NUMERIC, CHAR -> type.precision() != DataType.UNSPECIFIED;
            default -> true;
        };
    }

    /** Returns the columns among {@code keys} in which equal values give {@code conjunct} the same result. */
    static ColumnSet selectInterchangeableKeys(List<? extends Expression> keys, Expression conjunct) {
        return ColumnSet.of(keys.stream()
                .filter(key -> key instanceof ColumnReference column && !distinguishesForms(conjunct, column))
                .map(Expression.class::cast)
                .toList());
    }

    private static boolean distinguishesForms(Expression expression, ColumnReference column) {
        if (hasOneForm(column.type())) {
            return false;
        } else if (expression instanceof ColumnReference other) {
            return other.index() == column.index();
        }
        boolean comparesOperands = comparesOperands(expression);
        return Expressions.getChildren(expression).stream()
                .anyMatch(
                        child -> !(comparesOperands && preservesEquality(child)) && distinguishesForms(child, column));
    }

    /** Returns whether the result of {@code expression} is the same for equal operands. */
    private static boolean comparesOperands(Expression expression) {
        return switch (expression) {
            case Expression.Comparison _, Expression.InList _, Expression.IsNull _ -> true;
            case Expression.ArrayComparison comparison ->
                comparison.predicate() instanceof Expression.Comparison test
                        && preservesEquality(test.left())
                        && preservesEquality(test.right());
            default -> false;
        };
    }

    /** Returns whether {@code operand} is a column, or a conversion of one that maps equal values to equal values. */
    private static boolean preservesEquality(Expression operand) {
        if (!(operand instanceof Expression.Cast cast)) {
            return operand instanceof ColumnReference;
        }
        TypeKind from = cast.operand().type().kind();
        TypeKind to = cast.type().kind();
        boolean isPreserving = switch (from) {
            case NUMERIC, REAL, DOUBLE -> to == TypeKind.NUMERIC || to.isFloatingPoint() || to.isInteger();
            case CHAR -> to == TypeKind.TEXT;
            default ->
                cast.type().removeCollation().equals(cast.operand().type().removeCollation());
        };
        return isPreserving && preservesEquality(cast.operand());
    }
}
