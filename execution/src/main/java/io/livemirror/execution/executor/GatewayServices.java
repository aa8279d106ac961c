package io.livemirror.execution.executor;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.Gather;
import java.util.List;
import java.util.function.Supplier;

/** What the part of a plan that runs on the gateway needs from outside the executor. */
public interface GatewayServices {
    /** Returns the rows of a {@link VirtualScan}. It may block. */
    List<Batch> readVirtualTable(String qualifiedName);

    /** Runs {@code fragment} over the sources of {@code gather}, and passes every row exactly once to the sinks. */
    void runFragment(Gather gather, Fragment fragment, OperatorContext context, Supplier<BatchSink> sinkFactory);

    /** Returns the names of the sources in the query's snapshot. */
    List<String> listSourceNames();

    /** Returns the first column of each secondary index of a table. */
    default List<Integer> listIndexedColumnIds(int tableId) {
        return List.of();
    }
}
