package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns of an aggregation. An input batch has {@code inputTypes}; a state batch has the keys followed by the state
 * columns of each call.
 */
record AggregateLayout(
        List<DataType> inputTypes, List<Integer> groupColumns, List<AggregateCall> calls, EvaluationContext context) {
    static AggregateLayout of(Aggregate node, EvaluationContext context) {
        return new AggregateLayout(PlanNodes.getOutputTypes(node.input()), node.groupColumns(), node.calls(), context);
    }

    List<DataType> getKeyTypes() {
        return PlanNodes.selectTypes(inputTypes, groupColumns);
    }

    List<DataType> getStateTypes() {
        List<DataType> types = new ArrayList<>(getKeyTypes());
        calls.forEach(call -> types.addAll(call.stateTypes()));
        return types;
    }

    /** Returns how many groups one batch may create or output. */
    int computeMaxRowCount() {
        int columnCount = groupColumns.size();
        for (AggregateCall call : calls) {
            columnCount += Math.max(1, call.stateTypes().size());
        }
        return groupColumns.isEmpty() ? Integer.MAX_VALUE : Batch.computeMaxRowCount(columnCount);
    }

    /** Returns whether every call has a state that can be written and merged. */
    boolean hasMergeableStates() {
        return calls.stream().noneMatch(call -> call.stateTypes().isEmpty());
    }
}
