package io.livemirror.sql.optimizer;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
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
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Estimates row counts. Estimating a node also records what is known about the columns that it defines. */
public final class CardinalityEstimator {
    private static final double DEFAULT_ROW_COUNT = 100;
    private static final double DEFAULT_GROUP_COUNT = 100;
    /** HAVING usually selects outliers. */
    private static final double HAVING_SELECTIVITY = 0.05;

    private static final double MIN_ANTI_JOIN_SELECTIVITY = 0.1;
    /** The keys of one join are usually correlated, so each after the most selective one removes few rows. */
    private static final double MAX_SECONDARY_KEY_VALUE_COUNT = 30;

    /** A leading column of a composite primary key repeats, however wide its range is. */
    private static final double MIN_ROWS_PER_KEY_PREFIX = 4;

    private final IdentityHashMap<LogicalNode, Double> rowCounts = new IdentityHashMap<>();
    private final Map<Integer, ColumnEstimate> columns = new HashMap<>();
    /** The fraction of each column's distinct values that remains after the filters on that column. */
    private final Map<Integer, Double> remainingFractions = new HashMap<>();

    private final Map<Integer, Double> commonTableRowCounts = new HashMap<>();
    private final FilterSelectivity filters = new FilterSelectivity(this::getColumn);

    public double estimateRowCount(LogicalNode node) {
        Double cached = rowCounts.get(node);
        if (cached != null) {
            return cached;
        }
        double rowCount = Math.clamp(computeRowCount(node), 1, Long.MAX_VALUE);
        rowCounts.put(node, rowCount);
        OperatorRewriter.getDefinedColumns(node.getOperator())
                .forEach(column -> columns.putIfAbsent(column.index(), ColumnEstimate.ofUnknownValues(rowCount)));
        return rowCount;
    }

    /** Records the size of a WITH query, for the estimates of its scans. */
    public void recordCommonTable(With with, LogicalNode definition) {
        commonTableRowCounts.put(with.cteId(), estimateRowCount(definition));
    }

    private double computeRowCount(LogicalNode node) {
        double inputRowCount = node.getInputs().isEmpty() ? DEFAULT_ROW_COUNT : estimateRowCount(node.getInput());
        return switch (node.getOperator()) {
            case Scan scan -> estimateScan(scan);
            case Values values -> values.rows().size();
            case CteScan scan -> commonTableRowCounts.getOrDefault(scan.cteId(), DEFAULT_ROW_COUNT);
            case Filter filter ->
                inputRowCount
                        * (node.getInput().getOperator() instanceof Aggregate
                                ? HAVING_SELECTIVITY
                                : estimateFilter(filter));
            case Compute compute -> {
                compute.assignments().stream()
                        .filter(assignment -> assignment.value() instanceof ColumnReference)
                        .forEach(assignment -> columns.put(assignment.column().index(), getColumn(assignment.value())));
                yield inputRowCount;
            }
            case Aggregate aggregate -> estimateGroups(aggregate.keys(), inputRowCount);
            case GroupingSets sets -> inputRowCount * sets.sets().size();
            case Join join ->
                estimateJoin(join.type(), inputRowCount, estimateRowCount(node.getSecondInput()), join.conjuncts());
            case Limit limit
            when limit.limit() instanceof Literal count && !count.isNull() ->
                Math.min(inputRowCount, (double) count.longValue());
            case TableFunction _, RecursiveUnion _ -> inputRowCount * DEFAULT_ROW_COUNT;
            case SetOperation operation
            when operation.kind() == SetOperator.UNION ->
                node.getInputs().stream().mapToDouble(this::estimateRowCount).sum();
            case LogicalOperator.TopN topN
            when topN.offset() == null && topN.limit() instanceof Literal count && !count.isNull() ->
                Math.min(inputRowCount, (double) count.longValue());
            case With with -> {
                recordCommonTable(with, node.getInput());
                yield estimateRowCount(node.getSecondInput());
            }
            case BindReference _ -> estimateRowCount(node.getSecondInput());
            default -> inputRowCount;
        };
    }

    private double estimateScan(Scan scan) {
        TableSchema schema = scan.table().schema();
        double rowCount = Math.max(1, (double) scan.statistics().rowCount());
        List<ColumnReference> primaryKey = scan.findColumns(schema.keyColumnIds());
        for (int index = 0; index < schema.columns().size(); index++) {
            ColumnReference column = scan.columns().get(index);
            ColumnEstimate estimate = ColumnEstimate.ofTableColumn(
                    column.type(),
                    scan.statistics()
                            .columnRanges()
                            .get(schema.columns().get(index).id()),
                    rowCount);
            if (primaryKey.contains(column) && !primaryKey.getLast().equals(column)) {
                estimate = estimate.withDistinctCount(
                        Math.min(estimate.distinctCount(), rowCount / MIN_ROWS_PER_KEY_PREFIX));
            }
            // A key that repeats in every source has fewer values than the table has rows.
            double keyCount = primaryKey.size() == 1 ? estimate.getDistinctCount(rowCount) : rowCount;
            columns.put(
                    column.index(),
                    primaryKey.contains(column) ? estimate.withUniqueKey(primaryKey, keyCount) : estimate);
        }
        // Other join keys usually determine the source, so an equality of sources removes no further rows.
        columns.put(scan.getSourceColumn().index(), new ColumnEstimate(1, 1, 0, rowCount, List.of()));
        return rowCount;
    }

    private double estimateFilter(Filter filter) {
        filter.conjuncts().stream()
                .map(PredicateInference::findRestrictedColumn)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(column -> {
                    List<Expression> restrictions = filter.conjuncts().stream()
                            .filter(conjunct -> column.equals(PredicateInference.findRestrictedColumn(conjunct)))
                            .toList();
                    remainingFractions.put(column.index(), filters.estimateConjuncts(restrictions));
                });
        return filters.estimateConjuncts(filter.conjuncts());
    }

    private double estimateGroups(List<Assignment> keys, double inputRowCount) {
        double keyCount = keys.stream()
                .mapToDouble(key -> estimateDistinctCount(key.value()))
                .reduce(1, (left, right) -> left * right);
        return Math.min(inputRowCount, keyCount);
    }

    /** Returns the number of integers in a column's range, or infinity if that is unknown. */
    double findRangeSize(ColumnReference column) {
        ColumnEstimate estimate = getColumn(column);
        return estimate.minimum() > estimate.maximum()
                ? Double.POSITIVE_INFINITY
                : estimate.maximum() - estimate.minimum() + 1;
    }

    /** Assumes few values if there are no statistics. */
    double estimateDistinctCount(Expression value) {
        return getColumn(value).getDistinctCount(DEFAULT_GROUP_COUNT) * getRemainingFraction(value);
    }

    /** Returns the most groups that the statistics allow for {@code keys}, whose input this estimator has seen. */
    public double findMaxGroupCount(List<Expression> keys) {
        double groupCount = 1;
        for (int columnId : ColumnSet.of(keys).getIds()) {
            groupCount *= columns.getOrDefault(columnId, ColumnEstimate.UNKNOWN).getDistinctCount(Double.MAX_VALUE);
        }
        return groupCount;
    }

    /** Estimates the groups of one input of {@code join}. A join key without statistics is assumed to be a foreign key. */
    double estimateJoinGroups(List<Assignment> keys, LogicalNode join, LogicalNode input) {
        join.getInputs().forEach(this::estimateRowCount);
        double keyCount = 1;
        for (Assignment key : keys) {
            double valueCount = estimateGroups(List.of(key), Double.MAX_VALUE);
            for (Expression conjunct : OperatorRewriter.getExpressions(join.getOperator())) {
                List<ColumnReference> pair = JoinConditions.getEqualColumns(conjunct);
                if (pair.contains(key.column()) && getColumn(key.value()).distinctCount() == 0) {
                    valueCount = Math.min(getJoinValueCount(pair.getFirst()), getJoinValueCount(pair.getLast()));
                }
            }
            keyCount *= valueCount;
        }
        return Math.min(keyCount, estimateRowCount(input));
    }

    /** Assumes that columns without statistics that are joined to a unique key are foreign keys, with as many values. */
    void recordEquivalence(Collection<ColumnReference> equalColumns) {
        double keyCount = equalColumns.stream()
                .map(this::getColumn)
                .filter(column -> column.uniqueKey().size() == 1)
                .mapToDouble(ColumnEstimate::tableRowCount)
                .max()
                .orElse(0);
        for (ColumnReference column : equalColumns) {
            ColumnEstimate estimate = getColumn(column);
            if (estimate.distinctCount() == 0) {
                columns.put(column.index(), estimate.withDistinctCount(Math.min(keyCount, estimate.tableRowCount())));
            }
        }
    }

    /** Estimates a join from the estimates of inputs whose columns this estimator has seen. */
    double estimateJoin(JoinType type, double leftRowCount, double rightRowCount, List<Expression> conjuncts) {
        double selectivity = estimateJoinSelectivity(conjuncts);
        double pairCount = leftRowCount * rightRowCount * selectivity;
        return Math.max(
                1,
                switch (type) {
                    case INNER -> pairCount;
                    case LEFT -> Math.max(leftRowCount, pairCount);
                    case RIGHT -> Math.max(rightRowCount, pairCount);
                    case FULL -> Math.max(Math.max(leftRowCount, rightRowCount), pairCount);
                    case SINGLE, MARK -> leftRowCount;
                    case SEMI -> Math.min(leftRowCount, pairCount);
                    case RIGHT_SEMI -> Math.min(rightRowCount, pairCount);
                    case ANTI, NULL_AWARE_ANTI ->
                        Math.max(leftRowCount * MIN_ANTI_JOIN_SELECTIVITY, leftRowCount - pairCount);
                    case RIGHT_ANTI -> Math.max(rightRowCount * MIN_ANTI_JOIN_SELECTIVITY, rightRowCount - pairCount);
                });
    }

    private double estimateJoinSelectivity(List<Expression> conjuncts) {
        List<List<Expression>> equalities = new ArrayList<>();
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Comparison comparison
                    && comparison.operator().isEquality()) {
                equalities.add(List.of(comparison.left(), comparison.right()));
            } else {
                others.add(conjunct);
            }
        }
        // Equalities that cover a unique key are assumed to follow a foreign key, so they are not independent.
        List<Expression> operands = equalities.stream().flatMap(List::stream).toList();
        ColumnEstimate key = operands.stream()
                .map(this::getColumn)
                .filter(column -> !column.uniqueKey().isEmpty() && operands.containsAll(column.uniqueKey()))
                .max(Comparator.comparingDouble(ColumnEstimate::tableRowCount))
                .orElse(null);
        double valueCount = key == null
                ? 1
                : key.uniqueKey().stream()
                        .mapToDouble(this::getRemainingFraction)
                        .reduce(key.tableRowCount(), (left, right) -> left * right);
        for (List<Expression> pair : equalities) {
            if (key == null || Collections.disjoint(pair, key.uniqueKey())) {
                double pairValueCount = Math.max(getJoinValueCount(pair.getFirst()), getJoinValueCount(pair.getLast()));
                valueCount = Math.max(valueCount, pairValueCount)
                        * Math.min(Math.min(valueCount, pairValueCount), MAX_SECONDARY_KEY_VALUE_COUNT);
            }
        }
        return filters.estimateConjuncts(others) / Math.max(1, valueCount);
    }

    private double getJoinValueCount(Expression operand) {
        return Math.max(1, getColumn(operand).getDistinctCount(Double.MAX_VALUE) * getRemainingFraction(operand));
    }

    private double getRemainingFraction(Expression value) {
        return value instanceof ColumnReference column ? remainingFractions.getOrDefault(column.index(), 1.0) : 1;
    }

    private ColumnEstimate getColumn(Expression value) {
        return switch (value) {
            case ColumnReference column -> columns.getOrDefault(column.index(), ColumnEstimate.UNKNOWN);
            case Expression.Cast cast -> getColumn(cast.operand());
            default -> ColumnEstimate.UNKNOWN;
        };
    }
}
