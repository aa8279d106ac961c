package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression.ArrayComparison;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ANY and ALL over an array. Each row's elements are tested together as one batch. */
final class ArrayComparisonEvaluator implements Evaluator {
    private final DataType arrayType;
    private final boolean isAll;
    private final Evaluator operand;
    private final Evaluator array;
    private final Evaluator predicate;

    ArrayComparisonEvaluator(ArrayComparison comparison, ExpressionCompiler compiler) {
        arrayType = comparison.array().type();
        isAll = comparison.all();
        operand = compiler.compileNode(comparison.operand());
        array = compiler.compileNode(comparison.array());
        predicate = compiler.compileNode(comparison.predicate());
    }

    @Override
    public ColumnVector evaluate(Batch batch) {
        ColumnVector operands = operand.evaluate(batch);
        ColumnVector arrays = array.evaluate(batch);
        @Nullable Object[] results = new Object[batch.rowCount()];
        for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
            if (Values.readNullable(arrayType, arrays, rowIndex) instanceof List<?> elements) {
                int count = elements.size();
                ColumnVector[] columns = {
                    Vectors.repeatValue(operands, rowIndex, count),
                    Values.createVector(arrayType.getElementType(), elements.toArray(), count)
                };
                results[rowIndex] = combineTests((LongVector) predicate.evaluate(new Batch(columns, count)), count);
            }
        }
        return Values.createVector(DataType.BOOLEAN, results, results.length);
    }

    private @Nullable Boolean combineTests(LongVector tests, int count) {
        boolean sawNull = false;
        for (int index = 0; index < count; index++) {
            if (tests.isNull(index)) {
                sawNull = true;
            } else if ((tests.values()[index] == 0) == isAll) {
                return !isAll;
            }
        }
        return sawNull ? null : isAll;
    }
}
