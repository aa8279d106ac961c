package io.livemirror.execution.operator;

import java.util.List;
import java.util.function.Supplier;

/** An operator's input, which pushes its rows when it is run. */
@FunctionalInterface
public interface RowProducer {
    /**
     * Passes all rows to sinks from {@code sinkFactory}, finishes those sinks, and returns. Ordered rows all go to one
     * sink. The producer may omit rows that one of {@code filters} rejects.
     */
    void produceRows(List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory);
}
