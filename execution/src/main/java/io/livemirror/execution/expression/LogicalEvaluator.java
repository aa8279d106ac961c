package io.livemirror.execution.expression;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** AND and OR. Each operand is evaluated only for the rows that the earlier ones left undecided. */
final class LogicalEvaluator implements Evaluator {
    private final List<SubsetEvaluator> operands;
    private final boolean isAnd;

    LogicalEvaluator(List<Expression> operands, boolean isAnd, ExpressionCompiler compiler) {
        this.operands = operands.stream()
                .map(operand -> new SubsetEvaluator(operand, compiler))
                .toList();
        this.isAnd = isAnd;
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        long neutralValue = isAnd ? 1 : 0;
        int[] undecided = Vectors.createRange(0, rowCount);
        int count = rowCount;
        boolean[] sawNull = null;
        for (int operandIndex = 0; operandIndex < operands.size() && count > 0; operandIndex++) {
            LongVector operand = (LongVector) operands.get(operandIndex).evaluate(batch, undecided, count);
            long[] values = operand.values();
            boolean[] nulls = operand.nulls();
            sawNull = sawNull == null && nulls != null ? new boolean[rowCount] : sawNull;
            int remainingCount = 0;
            for (int index = 0; index < count; index++) {
                int rowIndex = undecided[index];
                undecided[remainingCount] = rowIndex;
                if (nulls != null && sawNull != null && nulls[index]) {
                    sawNull[rowIndex] = true;
                    remainingCount++;
                } else {
                    remainingCount += (int) (values[index] ^ neutralValue ^ 1);
                }
            }
            count = remainingCount;
        }
        long[] results = new long[rowCount];
        Arrays.fill(results, 1 - neutralValue);
        boolean[] resultNulls = sawNull == null ? null : new boolean[rowCount];
        for (int index = 0; index < count; index++) {
            results[undecided[index]] = neutralValue;
            if (resultNulls != null && sawNull != null) {
                resultNulls[undecided[index]] = sawNull[undecided[index]];
            }
        }
        return new LongVector(results, resultNulls);
    }

    @Override
    public int filter(Batch batch, int[] selection) {
        if (!isAnd) {
            return Evaluator.super.filter(batch, selection);
        }
        int count = batch.rowCount();
        int[] candidates = Vectors.createRange(0, count);
        System.arraycopy(candidates, 0, selection, 0, count);
        for (int operandIndex = 0; operandIndex < operands.size() && count > 0; operandIndex++) {
            count = operands.get(operandIndex).filter(batch, candidates, count, selection);
            System.arraycopy(selection, 0, candidates, 0, count);
        }
        return count;
    }
}
