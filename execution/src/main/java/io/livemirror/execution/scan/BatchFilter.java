package io.livemirror.execution.scan;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.ScanFilter.NullTest;
import java.util.ArrayList;
import java.util.List;

/** One thread's evaluation of a scan's filter on decoded batches of all the scan's columns. */
public final class BatchFilter {
    private final TableScan scan;
    private final ScanFilter filter;
    private final EvaluationContext context;
    private final List<Evaluator> evaluators = new ArrayList<>(0);

    /** Creates an evaluator of all but the ranges of {@code filter}, which are arguments of each call. */
    public BatchFilter(TableScan scan, ScanFilter filter, EvaluationContext context) {
        this.scan = scan;
        this.filter = filter;
        this.context = context;
    }

    /** Passes the scan's output columns of the accepted rows to {@code sink}. */
    public void outputAcceptedRows(Batch input, List<ColumnRange> ranges, BatchSink sink) {
        if (ranges.isEmpty()
                && filter.nullTests().isEmpty()
                && filter.predicates().isEmpty()) {
            sink.accept(input.keepLeadingColumns(scan.outputColumnCount()));
            return;
        }
        int[] rowIndexes = Vectors.createRange(0, input.rowCount());
        int count = input.rowCount();
        for (ColumnRange range : ranges) {
            count = filterRange((LongVector) input.columns()[range.column()], range, rowIndexes, count);
        }
        for (NullTest test : filter.nullTests()) {
            count = filterNulls(input.columns()[test.column()], test.isNullKept(), rowIndexes, count);
        }
        Batch batch = input;
        // A predicate can fail, so it sees only the rows that the earlier conjuncts accept.
        for (int index = 0; index < filter.predicates().size() && count > 0; index++) {
            if (index == evaluators.size()) {
                evaluators.add(ExpressionCompiler.compile(filter.predicates().get(index), context));
            }
            batch = selectRows(batch, rowIndexes, count);
            count = evaluators.get(index).filter(batch, rowIndexes);
        }
        if (count > 0) {
            sink.accept(selectRows(batch.keepLeadingColumns(scan.outputColumnCount()), rowIndexes, count));
        }
    }

    private static Batch selectRows(Batch batch, int[] rowIndexes, int count) {
        return count == batch.rowCount() ? batch : batch.select(rowIndexes, count);
    }

    private static int filterRange(LongVector vector, ColumnRange range, int[] rowIndexes, int count) {
        long[] values = vector.values();
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            rowIndexes[keptCount] = rowIndex;
            keptCount += range.acceptsValue(values[rowIndex]) ? 1 : 0;
        }
        return vector.nulls() == null ? keptCount : filterNulls(vector, false, rowIndexes, keptCount);
    }

    private static int filterNulls(ColumnVector vector, boolean isNullKept, int[] rowIndexes, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            rowIndexes[keptCount] = rowIndex;
            keptCount += vector.isNull(rowIndex) == isNullKept ? 1 : 0;
        }
        return keptCount;
    }
}
