package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** A call of an aggregate function. */
public record AggregateCall(List<Expression> arguments, DataType resultType) {
    public List<DataType> getStateTypes() {
        return List.of(resultType);
    }

    public AggregateCall mapExpressions(UnaryOperator<Expression> mapper) {
        return new AggregateCall(arguments.stream().map(mapper).toList(), resultType);
    }
}
