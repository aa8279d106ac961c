package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionCompiler;
import java.util.List;

/** Outputs one column per expression. */
public final class ProjectSink extends StreamingSink {
    private final Evaluator[] evaluators;

    public ProjectSink(List<Expression> expressions, EvaluationContext context, BatchSink output) {
        super(output);
        evaluators = new Evaluator[expressions.size()];
        for (int column = 0; column < evaluators.length; column++) {
            evaluators[column] = ExpressionCompiler.compile(expressions.get(column), context);
        }
    }

    @Override
    public void accept(Batch batch) {
        ColumnVector[] columns = new ColumnVector[evaluators.length];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = evaluators[column].evaluate(batch);
        }
        output.accept(new Batch(columns, batch.rowCount()));
    }
}
