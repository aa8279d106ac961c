package io.livemirror.execution.operator;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import java.util.List;

/** Computes one column per expression. One thread at a time uses it. */
public final class Projection {
    private final Evaluator[] evaluators;
    private final boolean[] isComputed;

    public Projection(List<Expression> expressions, EvaluationContext context) {
        evaluators = new Evaluator[expressions.size()];
        isComputed = new boolean[evaluators.length];
        for (int column = 0; column < evaluators.length; column++) {
            evaluators[column] = ExpressionCompiler.compile(expressions.get(column), context);
            isComputed[column] = !(expressions.get(column) instanceof Expression.ColumnReference);
        }
    }

    public Batch projectRows(Batch batch) {
        ColumnVector[] columns = new ColumnVector[evaluators.length];
        long computedBytes = 0;
        for (int column = 0; column < columns.length; column++) {
            columns[column] = evaluators[column].evaluate(batch);
            if (isComputed[column]) {
                // Columns that each need no reservation can together exceed the heap.
                computedBytes += Vectors.measureVector(columns[column], batch.rowCount());
                ThreadBudget.reserveForVector(computedBytes, 1);
            }
        }
        return new Batch(columns, batch.rowCount());
    }
}
