package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of a cached partial, and their conversion to the states that its query expects. */
final class PartialLayout {
    private static final AggregateCall ROW_COUNT_CALL =
            AggregateFunctions.createCall("count", List.of(), List.of(), false, AggregateCall.NO_FILTER, List.of());
    /** The query's calls, and {@code count(*)} to find the groups whose rows have all been removed. */
    private final AggregateLayout layout;

    private final int rowCountColumn;
    private final int stateColumnCount;

    PartialLayout(ScanAggregate.Shape shape) {
        this(new AggregateLayout(
                shape.inputTypes(),
                shape.groupColumns(),
                shape.calls(),
                EvaluationContext.ofTimeZone(shape.timeZone())));
    }

    PartialLayout(AggregateLayout query) {
        List<AggregateCall> calls = new ArrayList<>(query.calls());
        if (!calls.contains(ROW_COUNT_CALL)) {
            calls.add(ROW_COUNT_CALL);
        }
        layout = new AggregateLayout(query.inputTypes(), query.groupColumns(), calls, query.context());
        rowCountColumn = countStateColumns(query, calls.subList(0, calls.indexOf(ROW_COUNT_CALL)));
        stateColumnCount = countStateColumns(query, query.calls());
    }

    private static int countStateColumns(AggregateLayout query, List<AggregateCall> calls) {
        int count = query.groupColumns().size();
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
        aggregator.writeOutput(true, states -> outputUsedGroups(states, stateColumnCount, sink));
    }

    /** Returns the same groups for {@link Aggregator#importGroups}, or null if a copy could not remove rows. */
    @Nullable
    List<Batch> tryExportGroups(Aggregator aggregator) {
        List<Batch> batches = new ArrayList<>();
        return aggregator.tryExportGroups(states -> outputUsedGroups(states, states.columns().length, batches::add))
                ? batches
                : null;
    }

    private void outputUsedGroups(Batch states, int columnCount, BatchSink sink) {
        long[] rowCounts = ((LongVector) states.columns()[rowCountColumn]).values();
        int[] groupIds = new int[states.rowCount()];
        int keptCount = 0;
        for (int groupId = 0; groupId < groupIds.length; groupId++) {
            groupIds[keptCount] = groupId;
            keptCount += rowCounts[groupId] > 0 ? 1 : 0;
        }
        Batch output = states.keepLeadingColumns(columnCount);
        if (keptCount > 0) {
            sink.accept(keptCount == output.rowCount() ? output : output.select(groupIds, keptCount));
        }
    }
}
