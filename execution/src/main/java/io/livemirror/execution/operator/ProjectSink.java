package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.function.ResultArrays;
import java.util.List;

/** Outputs one column per expression. */
public final class ProjectSink extends StreamingSink {
    private final Projection projection;
    private final int maxRowCount;
    private final ResultArrays resultArrays = new ResultArrays();

    public ProjectSink(List<Expression> expressions, EvaluationContext context, BatchSink output) {
        super(output);
        projection = new Projection(expressions, context);
        maxRowCount = Batch.computeMaxRowCount((int) expressions.stream()
                .filter(expression -> !(expression instanceof Expression.ColumnReference))
                .count());
    }

    @Override
    public void accept(Batch batch) {
        if (batch.rowCount() > maxRowCount) {
            batch.splitByRowCount(maxRowCount, this::accept);
        } else {
            output.accept(resultArrays.evaluateBatch(() -> projection.projectRows(batch)));
        }
    }
}
