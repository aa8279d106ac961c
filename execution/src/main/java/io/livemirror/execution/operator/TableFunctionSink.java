package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.SetReturningCall;
import java.util.Iterator;
import java.util.stream.LongStream;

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
        for (int row = 0; row < batch.rowCount(); row++) {
            long nextOrdinal = 1;
            for (Iterator<Batch> results = call.evaluateRow(batch, row); results.hasNext(); ) {
                Batch result = results.next();
                int count = result.rowCount();
                if (hasOrdinality) {
                    long[] ordinals =
                            LongStream.range(nextOrdinal, nextOrdinal + count).toArray();
                    result = result.appendColumns(new LongVector(ordinals, null));
                    nextOrdinal += count;
                }
                if (count > 0) {
                    output.accept(batch.repeatRow(row, count).appendColumns(result.columns()));
                }
                context.yieldToScheduler();
            }
        }
    }
}
