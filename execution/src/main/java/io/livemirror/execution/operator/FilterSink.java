package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.function.ResultArrays;

/** Outputs the rows for which a predicate is true. */
public final class FilterSink extends StreamingSink {
    private final Evaluator predicate;
    private final ResultArrays resultArrays = new ResultArrays();
    private int[] selection = new int[0];

    public FilterSink(Evaluator predicate, BatchSink output) {
        super(output);
        this.predicate = predicate;
    }

    @Override
    public void accept(Batch batch) {
        if (selection.length < batch.rowCount()) {
            selection = new int[batch.rowCount()];
        }
        outputSelected(batch, selection, resultArrays.evaluateBatch(() -> predicate.filter(batch, selection)));
    }
}
