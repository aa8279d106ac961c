package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.LogicalNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the fraction of the pairs of rows that satisfy a join's conjuncts, whose columns are outputs of {@code relations}. */
final class JoinSelectivity {
    private static final double MIN_ANTI_JOIN_SELECTIVITY = 0.1;

    /** The keys of one join are usually correlated, so each after the most selective one removes few rows. */
    private static final double MAX_SECONDARY_KEY_VALUE_COUNT = 30;

    private final CardinalityEstimator estimator;
    private final List<LogicalNode> relations;
    private final Map<List<Expression>, Double> selectivities = new HashMap<>();
    private final Map<Expression, ValueOrigin> origins = new HashMap<>();

    JoinSelectivity(CardinalityEstimator estimator, List<LogicalNode> relations) {
        this.estimator = estimator;
        this.relations = relations;
    }

    double estimateJoin(JoinType type, double leftRowCount, double rightRowCount, List<Expression> conjuncts) {
        double pairCount =
                leftRowCount * rightRowCount * selectivities.computeIfAbsent(conjuncts, this::estimateSelectivity);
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

    private double estimateSelectivity(List<Expression> conjuncts) {
        List<List<ValueOrigin>> equalities = new ArrayList<>();
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Comparison comparison
                    && comparison.operator().isEquality()) {
                equalities.add(List.of(findOrigin(comparison.left()), findOrigin(comparison.right())));
            } else {
                others.add(conjunct);
            }
        }
        // Equalities that cover a composite unique key are assumed to follow a foreign key, so they are not
        // independent.
        List<ValueOrigin> operands = equalities.stream().flatMap(List::stream).toList();
        List<Expression> values = operands.stream().map(ValueOrigin::value).toList();
        ColumnEstimate key = equalities.size() < 2
                ? null
                : operands.stream()
                        .map(ValueOrigin::getColumn)
                        .filter(column -> column.uniqueKey().size() > 1 && values.containsAll(column.uniqueKey()))
                        .max(Comparator.comparingDouble(ColumnEstimate::tableRowCount))
                        .orElse(null);
        double valueCount = key == null ? 1 : key.tableRowCount();
        for (List<ValueOrigin> pair : equalities) {
            ValueOrigin keyColumn = pair.stream()
                    .filter(origin ->
                            key != null && origin.getColumn().uniqueKey().equals(key.uniqueKey()))
                    .findFirst()
                    .orElse(null);
            if (keyColumn == null) {
                double pairValueCount = estimator.estimateJoinValueCount(pair.getFirst(), pair.getLast());
                valueCount = Math.max(valueCount, pairValueCount)
                        * Math.min(Math.min(valueCount, pairValueCount), MAX_SECONDARY_KEY_VALUE_COUNT);
            } else {
                valueCount *= keyColumn.estimateRemainingFraction();
            }
        }
        if (equalities.size() > 1) {
            valueCount = Math.min(
                    valueCount,
                    operands.stream()
                            .mapToDouble(ValueOrigin::maxDistinctCount)
                            .max()
                            .orElseThrow());
        }
        return new FilterSelectivity(value -> findOrigin(value).getColumn()).estimateConjuncts(others)
                / Math.max(1, valueCount);
    }

    ValueOrigin findOrigin(Expression value) {
        return origins.computeIfAbsent(
                value,
                _ -> estimator.findOrigin(
                        relations.stream()
                                .filter(relation -> relation.getOutputColumns().isReadBy(value))
                                .findFirst()
                                .orElse(relations.getFirst()),
                        value));
    }
}
