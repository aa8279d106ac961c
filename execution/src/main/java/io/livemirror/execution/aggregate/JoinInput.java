package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link JoinAggregate}.
 *
 * @param scan the scan without the conjuncts of {@code timeRange}
 * @param keyColumnIds the columns by which it joins the other table, or none
 * @param timeRange the filter's first range on a timestamp column, which a predicate on {@code now()} moves with each run
 */
record JoinInput(
        TableScan scan,
        List<Integer> keyColumnIds,
        @Nullable ColumnRange timeRange) {
    static JoinInput of(TableScan scan, List<Integer> keyColumnIds) {
        List<DataType> types = PlanNodes.getColumnTypes(scan);
        List<Expression> fixedConjuncts = new ArrayList<>();
        ColumnRange timeRange = null;
        for (Expression conjunct :
                scan.filter() == null ? List.<Expression>of() : Expressions.splitConjuncts(scan.filter())) {
            ScanFilter filter = ScanFilter.analyzeFilter(replaceFilter(scan, List.of(conjunct)));
            ColumnRange range = filter.predicates().isEmpty() ? ScanAggregate.findTimeRange(filter, types) : null;
            if (range != null && (timeRange == null || timeRange.column() == range.column())) {
                timeRange = timeRange == null ? range : timeRange.intersect(range);
            } else {
                fixedConjuncts.add(conjunct);
            }
        }
        return new JoinInput(replaceFilter(scan, fixedConjuncts), keyColumnIds, timeRange);
    }

    private static TableScan replaceFilter(TableScan scan, List<Expression> conjuncts) {
        return new TableScan(
                scan.table(),
                scan.columnIds(),
                scan.outputColumnCount(),
                conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts));
    }

    /** Returns what all runs of a query share. */
    JoinInput removeTimeBounds() {
        return new JoinInput(
                scan, keyColumnIds, timeRange == null ? null : ColumnRange.ofBounds(timeRange.column(), 0, 0));
    }

    KeyedTable getKeyedTable() {
        return new KeyedTable(scan.table(), keyColumnIds);
    }
}
