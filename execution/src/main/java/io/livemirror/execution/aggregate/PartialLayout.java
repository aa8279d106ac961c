package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The columns of a cached partial, and their conversion to the states that its query expects. */
final class PartialLayout {
    private static final AggregateCall ROW_COUNT_CALL =
            AggregateFunctions.createCall("count", List.of(), List.of(), false, AggregateCall.NO_FILTER, List.of());
    /** The query's calls, and {@code count(*)} to find the groups whose rows have all been removed. */
    private final AggregateLayout layout;

    private final int rowCountColumn;
    private final int stateColumnCount;

    PartialLayout(ScanAggregate.Shape shape) {
        List<AggregateCall> calls = new ArrayList<>(shape.calls());
        if (!calls.contains(ROW_COUNT_CALL)) {
            calls.add(ROW_COUNT_CALL);
        }
        layout = new AggregateLayout(
                shape.inputTypes(), shape.groupColumns(), calls, EvaluationContext.ofTimeZone(shape.timeZone()));
        rowCountColumn = countStateColumns(shape, calls.subList(0, calls.indexOf(ROW_COUNT_CALL)));
        stateColumnCount = countStateColumns(shape, shape.calls());
    }

    private static int countStateColumns(ScanAggregate.Shape shape, List<AggregateCall> calls) {
        int count = shape.groupColumns().size();
        for (AggregateCall call : calls) {
            count += call.stateTypes().size();
        }
        return count;
    }

    Aggregator createAggregator() {
        return Aggregator.createCorrectable(layout);
    }

    /** Outputs the groups that still have rows. */
    void writeStates(Aggregator aggregator, BatchSink sink) {
        aggregator.writeOutput(true, states -> {
            long[] rowCounts = ((LongVector) states.columns()[rowCountColumn]).values();
            int[] groupIds = new int[states.rowCount()];
            int keptCount = 0;
            for (int groupId = 0; groupId < groupIds.length; groupId++) {
                groupIds[keptCount] = groupId;
                keptCount += rowCounts[groupId] > 0 ? 1 : 0;
            }
            Batch output = new Batch(Arrays.copyOf(states.columns(), stateColumnCount), states.rowCount());
            if (keptCount > 0) {
                sink.accept(keptCount == output.rowCount() ? output : output.select(groupIds, keptCount));
            }
        });
    }
}
