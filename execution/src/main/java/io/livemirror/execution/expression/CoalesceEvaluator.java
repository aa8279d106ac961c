package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Coalesce;
import java.util.List;

/** COALESCE. Each operand is evaluated only for the rows in which the earlier ones are null. */
final class CoalesceEvaluator implements Evaluator {
    private final DataType type;
    private final List<SubsetEvaluator> operands;

    CoalesceEvaluator(Coalesce coalesce, ExpressionCompiler compiler) {
        type = coalesce.type();
        operands = coalesce.operands().stream()
                .map(operand -> new SubsetEvaluator(operand, compiler))
                .toList();
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int count = batch.rowCount();
        ResultMerger merger = new ResultMerger(type, count);
        int[] remaining = Vectors.createRange(0, count);
        for (int operandIndex = 0; count > 0; operandIndex++) {
            ColumnVector values = operands.get(operandIndex).evaluate(batch, remaining, count);
            boolean[] nulls = values.nulls();
            if (nulls == null || operandIndex == operands.size() - 1) {
                merger.addPart(values, remaining, count);
                break;
            }
            int[] valueIndexes = new int[count];
            int[] rowIndexes = new int[count];
            int valueCount = 0;
            for (int index = 0; index < count; index++) {
                valueIndexes[valueCount] = index;
                rowIndexes[valueCount] = remaining[index];
                remaining[index - valueCount] = remaining[index];
                valueCount += nulls[index] ? 0 : 1;
            }
            if (valueCount > 0) {
                merger.addPart(values.select(valueIndexes, valueCount), rowIndexes, valueCount);
            }
            count -= valueCount;
        }
        return merger.mergeParts();
    }
}
