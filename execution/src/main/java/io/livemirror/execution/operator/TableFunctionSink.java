package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.SetReturningCall;

/** Runs {@link TableFunction}: outputs each input row with each row of a set-returning call. */
public final class TableFunctionSink extends StreamingSink {

    private final SetReturningCall call;
    private final boolean hasOrdinality;
    private final OperatorContext context;

    public TableFunctionSink(Expression.Call call, boolean hasOrdinality, OperatorContext context, BatchSink output) {
        super(output);
        this.call = new SetReturningCall(call, context.getEvaluationContext());
        this.hasOrdinality = hasOrdinality;
        this.context = context;
    }

    @Override
    public void accept(Batch batch) {
        int start = 0;
        while (start < batch.rowCount()) {
            int count = Math.min(call.getPreferredRowCount(), batch.rowCount() - start);
            Batch slice = batch.select(Vectors.createRange(start, count), count);
            call.evaluateRows(slice, (results, inputRows, ordinals) -> {
                Batch rows = slice.select(inputRows, results.rowCount()).appendColumns(results.columns());
                output.accept(hasOrdinality ? rows.appendColumns(new LongVector(ordinals, null)) : rows);
                context.yieldToScheduler();
            });
            start += count;
        }
    }
}
