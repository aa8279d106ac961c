package io.livemirror.execution.operator;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.plan.PlanNode.ExpandGroupingSets;
import java.util.List;

/** Runs {@link ExpandGroupingSets}: outputs each batch once per grouping set. */
public final class GroupingSetSink extends StreamingSink {
    private final ExpandGroupingSets node;
    private final List<DataType> inputTypes;

    public GroupingSetSink(ExpandGroupingSets node, List<DataType> inputTypes, BatchSink output) {
        super(output);
        this.node = node;
        this.inputTypes = inputTypes;
    }

    @Override
    public void accept(Batch batch) {
        int groupColumnCount = node.groupColumns().size();
        if (batch.rowCount() > Batch.computeMaxRowCount(groupColumnCount)) {
            batch.splitByRowCount(Batch.computeMaxRowCount(groupColumnCount), this::accept);
            return;
        }
        for (int setIndex = 0; setIndex < node.groupingSets().size(); setIndex++) {
            ThreadBudget.checkCancellation();
            ColumnVector[] added = new ColumnVector[groupColumnCount + 1];
            for (int index = 0; index < groupColumnCount; index++) {
                int column = node.groupColumns().get(index);
                added[index] = node.groupingSets().get(setIndex).contains(column)
                        ? batch.columns()[column]
                        : Values.createNulls(inputTypes.get(column), batch.rowCount());
            }
            added[groupColumnCount] = Vectors.repeatLong(setIndex, batch.rowCount());
            output.accept(batch.appendColumns(added));
        }
    }
}
