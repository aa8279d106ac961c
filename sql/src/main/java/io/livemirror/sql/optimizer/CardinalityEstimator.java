package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.RecursiveUnion;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Values;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates the row counts of plans, and their distinct values by tracing those to table scans. */
public final class CardinalityEstimator {
    private static final double DEFAULT_ROW_COUNT = 100;
    private static final double DEFAULT_GROUP_COUNT = 100;

    /** HAVING usually selects outliers. */
    private static final double HAVING_SELECTIVITY = 0.05;

    /** Expressions over the output of {@code node}. */
    private record Projection(LogicalNode node, List<Expression> values) {}

    private record DistinctRequest(Projection projection, double defaultCount) {}

    private final IdentityHashMap<LogicalNode, Double> rowCounts = new IdentityHashMap<>();
    private final IdentityHashMap<LogicalNode, ScanEstimate> scansByNode = new IdentityHashMap<>();

    /** By the scan's columns and conjuncts, which outlast the nodes that rewrites replace. */
    private final Map<List<Object>, ScanEstimate> scans = new HashMap<>();

    private final Map<DistinctRequest, Double> distinctCounts = new HashMap<>();
    private final Map<Set<ValueOrigin>, Double> matchingFractions = new HashMap<>();
    private final Map<Integer, Projection> commonTables = new HashMap<>();

    /** For a column that is joined to a unique key, the number of that key's values. */
    private final Map<Expression, Double> foreignKeyCounts = new HashMap<>();

    public double estimateRowCount(LogicalNode node) {
        Double cached = rowCounts.get(node);
        if (cached != null) {
            return cached;
        }
        double rowCount = Math.clamp(computeRowCount(node), 1, Long.MAX_VALUE);
        rowCounts.put(node, rowCount);
        return rowCount;
    }

    /** Records the definition of a WITH query, for the estimates of its scans. */
    public void recordCommonTable(With with, LogicalNode definition) {
        commonTables.put(with.cteId(), new Projection(definition, with.values()));
    }

    void recordCommonTables(LogicalNode plan) {
        if (plan.getOperator() instanceof With with) {
            recordCommonTable(with, plan.getInput());
        }
        plan.getInputs().forEach(this::recordCommonTables);
    }

    /** Returns false for the scan of a recursive query's previous iteration, whose size is unknown. */
    public boolean hasDefinition(CteScan scan) {
        return commonTables.containsKey(scan.cteId());
    }

    /** Returns the groups of {@code keys} in {@code node}, assuming that a value without statistics is unique. */
    public double estimateMaxGroupCount(LogicalNode node, List<Expression> keys) {
        return estimateDistinctCount(node, keys, Double.MAX_VALUE);
    }

    /** Assumes few values if there are no statistics. */
    public double estimateGroupCount(LogicalNode node, List<Expression> keys) {
        return estimateDistinctCount(node, keys, DEFAULT_GROUP_COUNT);
    }

    /** Returns the number of integers in a column's range, or infinity if that is unknown. */
    double findRangeSize(LogicalNode node, ColumnReference column) {
        ColumnEstimate estimate = findOrigin(node, column).getColumn();
        return estimate.minimum() > estimate.maximum()
                ? Double.POSITIVE_INFINITY
                : estimate.maximum() - estimate.minimum() + 1;
    }

    /** Assumes that columns without statistics that are joined to a unique key are foreign keys, with as many values. */
    void recordEquivalence(List<ValueOrigin> equalValues) {
        equalValues.stream()
                .filter(ValueOrigin::isUniqueKey)
                .mapToDouble(origin -> origin.getColumn().tableRowCount())
                .max()
                .ifPresent(keyCount -> equalValues.forEach(origin -> foreignKeyCounts.put(origin.value(), keyCount)));
    }

    /** Returns the inverse of the fraction of the pairs in which two values are equal. */
    double estimateJoinValueCount(ValueOrigin left, ValueOrigin right) {
        double valueCount = estimateTableValueCount(left, right);
        // The joins below an aggregation have often selected the same values that the other input has.
        return left.groupedCount() == null && right.groupedCount() == null
                ? valueCount
                : Math.min(valueCount, Math.max(left.estimateDistinctCount(), right.estimateDistinctCount()));
    }

    private double estimateTableValueCount(ValueOrigin left, ValueOrigin right) {
        double fraction = matchingFractions.computeIfAbsent(
                Set.copyOf(List.of(left, right)), _ -> left.estimateMatchingFraction(right));
        if (!Double.isNaN(fraction)) {
            return 1 / fraction;
        }
        return Stream.of(left, right)
                .filter(origin -> origin.isUniqueKey() || !(left.isUniqueKey() || right.isUniqueKey()))
                .mapToDouble(origin -> origin.getColumn()
                                .getDistinctCount(foreignKeyCounts.getOrDefault(origin.value(), Double.MAX_VALUE))
                        * origin.estimateRemainingFraction())
                .reduce(1, Math::max);
    }

    ValueOrigin findOrigin(LogicalNode node, Expression value) {
        Projection current = new Projection(node, List.of(value));
        double maxCount = Double.MAX_VALUE;
        Double groupedCount = null;
        for (Projection next = traceToInput(current); next != null; next = traceToInput(current)) {
            if (current.node.getOperator() instanceof Aggregate && groupedCount == null) {
                maxCount = estimateRowCount(current.node);
                groupedCount = estimateMaxGroupCount(current.node, current.values);
            }
            current = next;
        }
        ScanEstimate scan = findScan(current.node);
        return new ValueOrigin(
                current.values.getFirst(),
                scan,
                Math.min(maxCount, scan == null ? estimateRowCount(current.node) : scan.getTableRowCount()),
                groupedCount);
    }

    private double computeRowCount(LogicalNode node) {
        ScanEstimate table = findScan(node);
        if (table != null) {
            return table.getRowCount();
        }
        double inputRowCount = node.getInputs().isEmpty() ? DEFAULT_ROW_COUNT : estimateRowCount(node.getInput());
        return switch (node.getOperator()) {
            case Values values -> values.rows().size();
            case CteScan scan -> {
                Projection definition = commonTables.get(scan.cteId());
                yield definition == null ? DEFAULT_ROW_COUNT : estimateRowCount(definition.node);
            }
            case Filter filter -> inputRowCount * estimateFilter(filter, node.getInput());
            case Aggregate aggregate -> estimateGroupCount(node.getInput(), Assignment.getValues(aggregate.keys()));
            case GroupingSets sets -> inputRowCount * sets.sets().size();
            case Join join ->
                new JoinSelectivity(this, node.getInputs())
                        .estimateJoin(
                                join.type(), inputRowCount, estimateRowCount(node.getSecondInput()), join.conjuncts());
            case Limit limit
            when limit.limit() instanceof Literal count && !count.isNull() ->
                Math.min(inputRowCount, (double) count.longValue());
            case LogicalOperator.TopN topN
            when topN.offset() == null && topN.limit() instanceof Literal count && !count.isNull() ->
                Math.min(inputRowCount, (double) count.longValue());
            case TableFunction _, RecursiveUnion _ -> inputRowCount * DEFAULT_ROW_COUNT;
            case SetOperation operation
            when operation.kind() == SetOperator.UNION ->
                node.getInputs().stream().mapToDouble(this::estimateRowCount).sum();
            case With with -> {
                recordCommonTable(with, node.getInput());
                yield estimateRowCount(node.getSecondInput());
            }
            case BindReference _ -> estimateRowCount(node.getSecondInput());
            default -> inputRowCount;
        };
    }

    private @Nullable ScanEstimate findScan(LogicalNode node) {
        List<Expression> conjuncts = node.getOperator() instanceof Filter filter ? filter.conjuncts() : List.of();
        return (conjuncts.isEmpty() ? node : node.getInput()).getOperator() instanceof Scan scan
                ? scansByNode.computeIfAbsent(
                        node,
                        _ -> scans.computeIfAbsent(
                                List.of(scan.columns(), Set.copyOf(conjuncts)), _ -> new ScanEstimate(scan, conjuncts)))
                : null;
    }

    private double estimateFilter(Filter filter, LogicalNode input) {
        if (input.getOperator() instanceof Aggregate) {
            return HAVING_SELECTIVITY;
        }
        double selectivity = 1;
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : filter.conjuncts()) {
            ValueOrigin origin = findOrigin(input, conjunct);
            ScanEstimate scan = origin.scan();
            // The nulls of an outer join are in no sample.
            double fraction = scan == null
                            || Expressions.containsNode(
                                    conjunct,
                                    part -> part instanceof Expression.IsNull || part instanceof Expression.Coalesce)
                    ? Double.NaN
                    : scan.estimateSelectivity(origin.value());
            if (Double.isNaN(fraction)) {
                others.add(conjunct);
            } else {
                selectivity *= fraction;
            }
        }
        return selectivity
                * new FilterSelectivity(value -> findOrigin(input, value).getColumn()).estimateConjuncts(others);
    }

    private double estimateDistinctCount(LogicalNode node, List<Expression> values, double defaultCount) {
        DistinctRequest request = new DistinctRequest(
                new Projection(
                        node,
                        values.stream()
                                .filter(node.getOutputColumns()::isReadBy)
                                .distinct()
                                .toList()),
                defaultCount);
        Double count = distinctCounts.get(request);
        if (count == null) {
            double rowCount = estimateRowCount(node);
            count = request.projection.values.isEmpty()
                    ? 1
                    : Math.clamp(computeDistinctCount(request.projection, defaultCount), 1, rowCount);
            distinctCounts.put(request, count);
        }
        return count;
    }

    private double computeDistinctCount(Projection projection, double defaultCount) {
        LogicalNode node = projection.node;
        List<Expression> values = projection.values;
        ScanEstimate scan = findScan(node);
        if (scan != null) {
            return scan.estimateDistinctCount(values, value -> foreignKeyCounts.getOrDefault(value, defaultCount));
        } else if (node.getOperator() instanceof Join join) {
            double leftCount = estimateJoinedCount(join, node, 0, values, defaultCount);
            double rightCount = estimateJoinedCount(join, node, 1, values, defaultCount);
            return Math.max(
                    Math.max(leftCount, rightCount),
                    -leftCount * rightCount * Math.expm1(-estimateRowCount(node) / leftCount / rightCount));
        }
        Projection input = traceToInput(projection);
        if (input != null) {
            double count = estimateDistinctCount(input.node, input.values, defaultCount);
            double ratio = estimateRowCount(node) / estimateRowCount(input.node);
            return node.getOperator() instanceof SetOperation
                    ? count * Math.sqrt(ratio)
                    : estimateRemainingCount(count, estimateRowCount(input.node), ratio);
        }
        Map<Boolean, List<Expression>> byTraceability = values.stream()
                .collect(
                        Collectors.partitioningBy(value -> traceToInput(new Projection(node, List.of(value))) != null));
        List<Expression> traceable = byTraceability.getOrDefault(true, List.of());
        return traceable.size() == values.size()
                ? Double.MAX_VALUE
                : estimateDistinctCount(node, traceable, defaultCount)
                        * Math.pow(defaultCount, values.size() - traceable.size());
    }

    /** Estimates the distinct combinations of those {@code values} that come from one input of a join, among its rows that have a match. */
    private double estimateJoinedCount(
            Join join, LogicalNode node, int inputIndex, List<Expression> values, double defaultCount) {
        LogicalNode input = node.getInputs().get(inputIndex);
        LogicalNode other = node.getInputs().get(1 - inputIndex);
        List<Expression> ownValues = values.stream()
                .filter(input.getOutputColumns()::isReadBy)
                .flatMap(value -> other.getOutputColumns().isReadBy(value)
                        ? input.listOutputColumns(ColumnSet.of(value)).stream()
                        : Stream.of(value))
                .map(Expression.class::cast)
                .toList();
        if (ownValues.isEmpty()) {
            return 1;
        }
        List<Comparison> keys = join.conjuncts().stream()
                .map(conjunct ->
                        JoinConditions.orientEquality(conjunct, input.getOutputColumns(), other.getOutputColumns()))
                .filter(Objects::nonNull)
                .toList();
        ScanEstimate scan = findScan(input);
        if (scan == null || keys.size() != 1) {
            return estimateRemainingCount(
                    estimateDistinctCount(input, ownValues, defaultCount),
                    estimateRowCount(input),
                    estimateRowCount(node) / estimateRowCount(input));
        }
        Comparison key = keys.getFirst();
        ValueOrigin otherKey = findOrigin(other, key.right());
        ScanEstimate otherScan = otherKey.scan();
        if (scan.isUniqueKey(key.left()) && !otherKey.isUniqueKey()) {
            if (values.contains(key.right())) {
                return 1;
            }
            scan = otherScan == null || join.type() != JoinType.INNER
                    ? scan
                    : scan.restrictToRange(key.left(), otherScan, otherKey.value());
        }
        return estimateRemainingCount(
                scan.estimateDistinctCount(ownValues, value -> foreignKeyCounts.getOrDefault(value, defaultCount)),
                scan.getRowCount(),
                estimateRowCount(node) / scan.getRowCount());
    }

    /** Returns how many of {@code distinctCount} values occur in a random {@code fraction} of their rows. */
    private static double estimateRemainingCount(double distinctCount, double rowCount, double fraction) {
        return fraction >= 1
                ? distinctCount
                : Math.max(1, distinctCount * (1 - Math.pow(1 - fraction, rowCount / distinctCount)));
    }

    /** Expresses the values in terms of one input. Returns null for a scan with its filter, or if the operator itself produces one of them. */
    private @Nullable Projection traceToInput(Projection projection) {
        LogicalNode node = projection.node;
        return findScan(node) != null
                ? null
                : switch (node.getOperator()) {
                    case Compute compute -> trySubstitute(projection, compute.assignments(), node.getInput());
                    case Aggregate aggregate -> trySubstitute(projection, aggregate.keys(), node.getInput());
                    case GroupingSets sets -> trySubstitute(projection, sets.keys(), node.getInput());
                    case CteScan scan -> {
                        Projection definition = commonTables.get(scan.cteId());
                        yield definition == null
                                        || definition.values.size()
                                                != scan.columns().size()
                                ? null
                                : trySubstitute(
                                        projection,
                                        Assignment.pairValues(scan.columns(), definition.values),
                                        definition.node);
                    }
                    case SetOperation operation -> {
                        LogicalNode largest =
                                Collections.max(node.getInputs(), Comparator.comparingDouble(this::estimateRowCount));
                        yield trySubstitute(
                                projection,
                                Assignment.pairValues(
                                        operation.columns(),
                                        operation
                                                .inputValues()
                                                .get(node.getInputs().indexOf(largest))),
                                largest);
                    }
                    case RecursiveUnion _ -> null;
                    default ->
                        node.getInputs().reversed().stream()
                                .map(input -> trySubstitute(projection, List.of(), input))
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse(null);
                };
    }

    private static @Nullable Projection trySubstitute(
            Projection projection, List<Assignment> assignments, LogicalNode input) {
        List<Expression> values = projection.values;
        if (!assignments.isEmpty()) {
            if (!values.stream().allMatch(value -> PredicatePushdown.canSubstitute(value, assignments))) {
                return null;
            }
            values = values.stream()
                    .map(value -> Assignment.substituteValues(value, assignments))
                    .toList();
        }
        return input.getOutputColumns().containsAll(ColumnSet.of(values)) ? new Projection(input, values) : null;
    }
}
