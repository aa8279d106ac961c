package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Project;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.KeyLookups;
import io.livemirror.execution.scan.ScanFilter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a projected table scan whose result for a row group depends only on the visible rows.
 *
 * @param timeRange the filter's first range on a timestamp column. A predicate on {@code now()} moves it with each run,
 *     so it is not part of the shape.
 * @param node the query that is running, which in a family selects some of the groups of the shape
 */
record ScanAggregate(Shape shape, @Nullable ColumnRange timeRange, Aggregate node) {
    /**
     * What all runs of a cached query share.
     *
     * @param scan the scan without its filter
     * @param projections the expressions of each projection, from the scan upward
     * @param parameterColumns the scan columns by which a {@linkplain QueryParameters family} also groups, or none
     * @param isTemplate whether the shape only identifies a {@link QueryTemplate}, and has no partials
     */
    record Shape(
            TableScan scan,
            ScanFilter filter,
            List<List<Expression>> projections,
            List<DataType> inputTypes,
            List<Integer> groupColumns,
            List<AggregateCall> calls,
            ZoneId timeZone,
            List<Integer> parameterColumns,
            boolean isTemplate) {
        private static final int BYTES_PER_CALL_OR_RANGE = 128;

        long estimateRetainedBytes() {
            List<Expression> expressions = new ArrayList<>(filter.predicates());
            projections.forEach(expressions::addAll);
            return PlanNodes.estimateRetainedBytes(new Project(scan, expressions))
                    + (long) BYTES_PER_CALL_OR_RANGE
                            * (calls.size() + filter.ranges().size());
        }
    }

    /** The cache projects and aggregates whole batches, which wider queries must split. */
    private static final int MAX_COLUMN_COUNT = 128;

    static @Nullable ScanAggregate tryCreate(Aggregate node, EvaluationContext context) {
        return tryCreate(node, node, List.of(), false, context);
    }

    @Nullable
    ScanAggregate tryCreateFamily(QueryParameters parameters, List<Integer> columns, boolean isTemplate) {
        return tryCreate(
                parameters.createFamilyQuery(node, columns),
                node,
                columns,
                isTemplate,
                EvaluationContext.ofTimeZone(shape.timeZone));
    }

    boolean isFamily() {
        return !shape.parameterColumns.isEmpty();
    }

    private static @Nullable ScanAggregate tryCreate(
            Aggregate node,
            Aggregate runningNode,
            List<Integer> parameterColumns,
            boolean isTemplate,
            EvaluationContext context) {
        List<List<Expression>> projections = new ArrayList<>();
        PlanNode input = node.input();
        while (input instanceof Project project) {
            projections.addFirst(project.expressions());
            input = project.input();
        }
        if (!(input instanceof TableScan scan)
                || scan.sample() != null
                || node.step() == Aggregate.Step.FINAL
                || node.calls().size() > MAX_COLUMN_COUNT
                || projections.stream().anyMatch(expressions -> expressions.size() > MAX_COLUMN_COUNT)) {
            return null;
        }
        AggregateLayout layout = AggregateLayout.of(node, context);
        Expression condition = scan.filter();
        if (!hasCorrectableGroups(layout)
                || (condition != null && ExpressionProperties.isVolatile(condition))
                || projections.stream().flatMap(List::stream).anyMatch(ExpressionProperties::isVolatile)
                || KeyLookups.isLookup(scan, List.of())) {
            return null;
        }
        ScanFilter filter = ScanFilter.analyzeFilter(scan);
        ColumnRange timeRange = findTimeRange(filter, PlanNodes.getColumnTypes(scan));
        List<ColumnRange> fixedRanges = new ArrayList<>(filter.ranges());
        fixedRanges.remove(timeRange);
        Shape shape = new Shape(
                new TableScan(scan.table(), scan.columnIds(), scan.outputColumnCount(), null),
                filter.replaceRanges(fixedRanges),
                projections,
                layout.inputTypes(),
                node.groupColumns(),
                node.calls(),
                context.getTimeZone(),
                parameterColumns,
                isTemplate);
        return new ScanAggregate(shape, timeRange, runningNode);
    }

    /** A group keeps the first of its equal keys, such as 1.0 and 1.00, even after that row has been deleted. */
    static boolean hasCorrectableGroups(AggregateLayout layout) {
        return layout.getKeyTypes().stream().map(ValueOrder::getEqualityType).allMatch(ValueOrder::isIdentity)
                && layout.hasMergeableStates();
    }

    static @Nullable ColumnRange findTimeRange(ScanFilter filter, List<DataType> columnTypes) {
        for (ColumnRange range : filter.ranges()) {
            TypeKind kind = columnTypes.get(range.column()).kind();
            if (!range.isNegated() && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)) {
                return range;
            }
        }
        return null;
    }

    /** Returns the ranges of the filter, with {@code range} as the time range. */
    List<ColumnRange> listRanges(@Nullable ColumnRange range) {
        if (range == null) {
            return shape.filter.ranges();
        }
        List<ColumnRange> ranges = new ArrayList<>(shape.filter.ranges());
        ranges.add(range);
        return ranges;
    }
}
