package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The types of a statement's parameters. As in PostgreSQL, the first use that needs a type decides it. */
final class ParameterTypes {
    private final List<DataType> types;
    private boolean hasUntypedUse;

    ParameterTypes(List<DataType> declaredTypes) {
        types = new ArrayList<>(declaredTypes);
    }

    Expression bindParameter(int index) {
        while (types.size() <= index) {
            types.add(DataType.UNKNOWN);
        }
        hasUntypedUse |= types.get(index).kind() == TypeKind.UNKNOWN;
        return new Expression.Parameter(index, types.get(index));
    }

    /** Records the types that coercion gave to the parameters among the operands of {@code expression}. */
    void inferFromOperands(Expression expression) {
        if (!types.isEmpty()) {
            inferType(expression);
            Expressions.getChildren(expression).forEach(this::inferFromOperand);
        }
    }

    /** A function that is defined by other calls has its operands inside those. */
    private void inferFromOperand(Expression operand) {
        inferType(operand);
        if (hasUntypedUse && (operand instanceof Expression.Call || operand instanceof Expression.Cast)) {
            Expressions.getChildren(operand).forEach(this::inferFromOperand);
        }
    }

    /** Returns {@code operands} for another use, with the types that their parameters have been given since. */
    List<Expression> applyTypes(List<Expression> operands) {
        return operands.stream()
                .map(operand -> operand instanceof Expression.Parameter parameter
                                && parameter.type().kind() == TypeKind.UNKNOWN
                        ? bindParameter(parameter.index())
                        : operand)
                .toList();
    }

    /** Returns the final types, given every expression of the statement. */
    List<DataType> resolveTypes(List<Expression> expressions) {
        BitSet usedIndexes = new BitSet();
        for (Expression expression : expressions) {
            Expressions.visitNodes(expression, node -> {
                if (node instanceof Expression.Parameter parameter) {
                    usedIndexes.set(parameter.index());
                    inferType(parameter);
                }
            });
        }
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index).kind() == TypeKind.UNKNOWN) {
                if (!usedIndexes.get(index)) {
                    throw new LivemirrorException(
                            SqlState.INDETERMINATE_DATATYPE,
                            "could not determine data type of parameter $" + (index + 1));
                }
                types.set(index, DataType.TEXT);
            }
        }
        return List.copyOf(types);
    }

    boolean isEmpty() {
        return types.isEmpty();
    }

    private void inferType(Expression expression) {
        if (expression instanceof Expression.Parameter parameter
                && types.get(parameter.index()).kind() == TypeKind.UNKNOWN) {
            types.set(parameter.index(), parameter.type().removeModifiers());
        }
    }
}
