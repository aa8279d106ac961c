package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import java.util.List;
import java.util.function.Supplier;

/** Applies a join's key set to materialized rows, as a table scan would. It may pass rows whose key is null. */
public final class KeyFilterSink extends StreamingSink {
    private final int column;
    private final KeySet keys;
    private int[] selection = {};

    private KeyFilterSink(int column, KeySet keys, BatchSink output) {
        super(output);
        this.column = column;
        this.keys = keys;
    }

    /** Returns sinks that apply the key sets among {@code filters} before those of {@code sinkFactory}. */
    public static Supplier<BatchSink> applyFilters(List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory) {
        return () -> {
            BatchSink sink = sinkFactory.get();
            for (ColumnFilter filter : filters.reversed()) {
                if (filter.values() instanceof KeySet keys) {
                    sink = new KeyFilterSink(filter.column(), keys, sink);
                }
            }
            return sink;
        };
    }

    @Override
    public void accept(Batch batch) {
        ValueFilter.MemberTest test = keys.findMemberTest();
        if (test == null || !(batch.columns()[column] instanceof LongVector values) || values.scale() != 0) {
            output.accept(batch);
            return;
        }
        if (selection.length < batch.rowCount()) {
            selection = new int[batch.rowCount()];
        }
        outputSelected(batch, selection, test.filterValues(values.values(), batch.rowCount(), selection));
    }
}
