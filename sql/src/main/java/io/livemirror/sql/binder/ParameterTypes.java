package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Locales;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The types of a statement's parameters. As in PostgreSQL, the first use that needs a type decides it. */
final class ParameterTypes {
    private final List<DataType> types;

    ParameterTypes(List<DataType> declaredTypes) {
        types = new ArrayList<>(declaredTypes);
    }

    Expression bindParameter(int index) {
        while (types.size() <= index) {
            types.add(DataType.UNKNOWN);
        }
        return new Expression.Parameter(index, types.get(index));
    }

    List<DataType> copyTypes() {
        return List.copyOf(types);
    }

    /** Undoes the inferences since {@code previousTypes}, of a clause that PostgreSQL binds later. The result repeats them. */
    Runnable deferInferences(List<DataType> previousTypes) {
        List<Expression> inferred = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            if (index >= previousTypes.size() || !previousTypes.get(index).equals(types.get(index))) {
                inferred.add(new Expression.Parameter(index, types.set(index, DataType.UNKNOWN)));
            }
        }
        return () -> inferred.forEach(this::inferType);
    }

    /** Returns {@code operands} for another use, with the types that their parameters have been given since. */
    List<Expression> applyTypes(List<Expression> operands) {
        return operands.stream()
                .map(operand -> {
                    Expression.Parameter parameter = Coercions.findUntypedParameter(operand);
                    return parameter == null
                            ? operand
                            : Locales.applyCollation(
                                    bindParameter(parameter.index()),
                                    operand.type().findCollation());
                })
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

    void inferType(Expression expression) {
        if (expression instanceof Expression.Parameter parameter
                && types.get(parameter.index()).kind() == TypeKind.UNKNOWN) {
            types.set(parameter.index(), parameter.type().removeModifiers());
        }
    }
}
