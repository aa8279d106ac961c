package io.livemirror.execution.expression;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import java.util.Arrays;

/** Evaluates an expression on some rows of a batch, so that the other rows cost nothing and cannot raise errors. */
final class SubsetEvaluator {
    private final int[] columnIndexes;
    private final Evaluator evaluator;

    SubsetEvaluator(Expression expression, ExpressionCompiler compiler) {
        int[] indexes = Expressions.findColumns(expression).stream().toArray();
        columnIndexes = indexes;
        evaluator = compiler.compileNode(
                Expressions.remapColumns(expression, index -> Arrays.binarySearch(indexes, index)));
    }

    /** Returns one value for each of the first {@code count} of the ascending {@code rowIndexes}. */
    ColumnVector evaluate(Batch batch, int[] rowIndexes, int count) {
        return evaluator.evaluate(selectRows(batch, rowIndexes, count));
    }

    /** Writes those of the rows for which the expression is true to {@code selection}, another array. */
    int filter(Batch batch, int[] rowIndexes, int count, int[] selection) {
        int selectedCount = evaluator.filter(selectRows(batch, rowIndexes, count), selection);
        for (int index = 0; count < batch.rowCount() && index < selectedCount; index++) {
            selection[index] = rowIndexes[selection[index]];
        }
        return selectedCount;
    }

    private Batch selectRows(Batch batch, int[] rowIndexes, int count) {
        ThreadBudget.checkCancellation();
        ColumnVector[] columns = new ColumnVector[columnIndexes.length];
        for (int index = 0; index < columns.length; index++) {
            ColumnVector column = batch.columns()[columnIndexes[index]];
            columns[index] = count == batch.rowCount() ? column : column.select(rowIndexes, count);
        }
        return new Batch(columns, count);
    }
}
