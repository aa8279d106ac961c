package io.livemirror.execution.scan;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The conjuncts of a scan's filter, by how they are evaluated.
 *
 * @param ranges at most one per column that is not negated
 * @param predicates the remaining conjuncts, in the order of the plan
 */
public record ScanFilter(List<ColumnRange> ranges, List<NullTest> nullTests, List<Expression> predicates) {
    /** Accepts the rows in which {@code column} is null if {@code isNullKept}, and otherwise the other rows. */
    public record NullTest(int column, boolean isNullKept) {}

    public static ScanFilter analyzeFilter(TableScan scan) {
        Expression filter = scan.filter();
        if (filter == null) {
            return new ScanFilter(List.of(), List.of(), List.of());
        }
        List<DataType> columnTypes = PlanNodes.getColumnTypes(scan);
        RangeExtractor extractor = new RangeExtractor(columnTypes);
        Map<Integer, ColumnRange> rangesByColumn = new TreeMap<>();
        List<ColumnRange> ranges = new ArrayList<>();
        List<NullTest> nullTests = new ArrayList<>();
        List<Expression> predicates = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            ColumnRange range = extractor.findEquivalentRange(conjunct);
            if (conjunct instanceof IsNull(ColumnReference column)) {
                nullTests.add(new NullTest(column.index(), true));
            } else if (conjunct instanceof Not(IsNull(ColumnReference column))) {
                nullTests.add(new NullTest(column.index(), false));
            } else if (range == null) {
                predicates.add(conjunct);
                range = extractor.findEnclosingRange(conjunct);
            }
            if (range != null && range.isNegated()) {
                ranges.add(range);
            } else if (range != null) {
                rangesByColumn.merge(range.column(), range, ColumnRange::intersect);
            }
        }
        ranges.addAll(0, rangesByColumn.values());
        return new ScanFilter(List.copyOf(ranges), List.copyOf(nullTests), List.copyOf(predicates));
    }

    public ScanFilter replaceRanges(List<ColumnRange> newRanges) {
        return new ScanFilter(newRanges, nullTests, predicates);
    }
}
