package io.livemirror.execution.expression;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats one value. The vector is reused until the value changes or a larger batch arrives. */
final class ConstantEvaluator implements Evaluator {
    private final Supplier<Literal> valueSupplier;
    private @Nullable Literal value;
    private @Nullable ColumnVector vector;
    private int capacity;

    ConstantEvaluator(Supplier<Literal> valueSupplier) {
        this.valueSupplier = valueSupplier;
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        Literal current = valueSupplier.get();
        if (vector == null || batch.rowCount() > capacity || !current.equals(value)) {
            ThreadBudget.holdBytes((long) Long.BYTES * Math.max(0, batch.rowCount() - capacity));
            value = current;
            capacity = batch.rowCount();
            vector = Literals.toVector(current, capacity);
        }
        return vector;
    }
}
