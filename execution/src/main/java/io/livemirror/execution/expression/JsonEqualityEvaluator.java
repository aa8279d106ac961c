package io.livemirror.execution.expression;

import io.livemirror.core.type.StoredJson;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.function.RowKernels;

/** Tests jsonb values for equality on their stored text, which seldom needs parsing. */
record JsonEqualityEvaluator(ComparisonOperator operator, Evaluator leftEvaluator, Evaluator rightEvaluator)
        implements Evaluator {
    static boolean supportsComparison(Comparison comparison) {
        return comparison.left().type().kind() == TypeKind.JSONB
                && comparison.operator().acceptsOrder(-1)
                        == comparison.operator().acceptsOrder(1);
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        BytesVector left = Vectors.toBytes(leftEvaluator.evaluate(batch), rowCount);
        BytesVector right = Vectors.toBytes(rightEvaluator.evaluate(batch), rowCount);
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int leftStart = left.starts()[row];
            int rightStart = right.starts()[row];
            boolean isEqual = (left.isNull(row) || right.isNull(row))
                    ? left.isNull(row) == right.isNull(row)
                    : StoredJson.areEqual(
                            left.data(),
                            leftStart,
                            leftStart + left.lengths()[row],
                            right.data(),
                            rightStart,
                            rightStart + right.lengths()[row]);
            results[row] = operator.acceptsOrder(isEqual ? 0 : 1) ? 1 : 0;
        }
        return new LongVector(results, operator.isStrict() ? RowKernels.mergeNulls(left, right, rowCount) : null);
    }
}
