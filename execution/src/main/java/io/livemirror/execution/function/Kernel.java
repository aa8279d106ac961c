package io.livemirror.execution.function;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;

/** A function over vectors. It is used by one thread at a time and does not modify its arguments. */
@FunctionalInterface
public interface Kernel {
    ColumnVector apply(ColumnVector[] arguments, int rowCount);

    /** Creates the kernel for one call, whose argument types and constants it may inspect. */
    @FunctionalInterface
    interface Factory {
        Kernel createKernel(Call call, EvaluationContext context);
    }
}
