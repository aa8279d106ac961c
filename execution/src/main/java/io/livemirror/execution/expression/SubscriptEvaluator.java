package io.livemirror.execution.expression;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.function.Kernel;
import java.util.List;

/** Subscripts of an array or of jsonb. As in PostgreSQL, those of a null value are not evaluated, and so cannot fail. */
final class SubscriptEvaluator implements Evaluator {
    private final DataType type;
    private final Kernel kernel;
    private final Evaluator container;
    private final boolean isContainerComputed;
    private final List<SubsetEvaluator> subscripts;

    SubscriptEvaluator(Call call, Kernel kernel, ExpressionCompiler compiler) {
        type = call.type();
        this.kernel = kernel;
        container = compiler.compileNode(call.arguments().getFirst());
        isContainerComputed =
                !Expressions.getChildren(call.arguments().getFirst()).isEmpty();
        subscripts = call.arguments().stream()
                .skip(1)
                .map(subscript -> new SubsetEvaluator(subscript, compiler))
                .toList();
    }

    static boolean hasComputedSubscript(Call call) {
        boolean isSubscript = switch (call.name()) {
            case "array_element", "array_slice" -> true;
            case "#>" ->
                call.arguments().getLast() instanceof Call path && path.name().equals("array");
            default -> false;
        };
        return isSubscript
                && call.arguments().stream()
                        .skip(1)
                        .anyMatch(
                                subscript -> !Expressions.getChildren(subscript).isEmpty());
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        ColumnVector containers = container.evaluate(batch);
        int[] rowIndexes = new int[batch.rowCount()];
        int[] nullIndexes = new int[batch.rowCount()];
        int count = 0;
        int nullCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (containers.isNull(rowIndex)) {
                nullIndexes[nullCount++] = rowIndex;
            } else {
                rowIndexes[count++] = rowIndex;
            }
        }
        ResultMerger merger = new ResultMerger(type, batch.rowCount());
        if (nullCount > 0) {
            merger.addPart(Literals.toVector(Literal.ofNull(type), nullCount), nullIndexes, nullCount);
        }
        if (count > 0) {
            ColumnVector[] arguments = new ColumnVector[subscripts.size() + 1];
            arguments[0] = nullCount == 0 ? containers : containers.select(rowIndexes, count);
            long heldBytes = isContainerComputed && containers instanceof BytesVector bytes ? bytes.data().length : 0;
            ThreadBudget.holdBytes(heldBytes);
            try {
                for (int index = 1; index < arguments.length; index++) {
                    arguments[index] = subscripts.get(index - 1).evaluate(batch, rowIndexes, count);
                }
                merger.addPart(kernel.apply(arguments, count), rowIndexes, count);
            } finally {
                ThreadBudget.holdBytes(-heldBytes);
            }
        }
        return merger.mergeParts();
    }
}
