package io.livemirror.sql.optimizer;

import io.livemirror.core.type.Numeric;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Estimates the fraction of rows that satisfy a predicate. Columns are assumed independent and uniform. */
record FilterSelectivity(Function<Expression, ColumnEstimate> columns) {
    /** A column without statistics that is compared with a constant is usually a category. */
    private static final double DEFAULT_CATEGORY_COUNT = 20;
    /** Too low an estimate for a large table makes it the hash table of a join, which costs more than the opposite error. */
    private static final double LARGE_TABLE_CATEGORY_COUNT = 5;

    private static final double MIN_LARGE_ROW_COUNT = 1_000_000;

    private static final double RANGE_SELECTIVITY = 1 / 3.0;
    private static final double PATTERN_SELECTIVITY = 0.05;
    private static final double NULL_SELECTIVITY = 0.1;
    private static final double DEFAULT_SELECTIVITY = 0.5;
    private static final double MIN_SELECTIVITY = 1e-9;

    double estimateConjuncts(List<Expression> conjuncts) {
        double selectivity = 1;
        // The lower and upper bounds of one column are not independent: each excludes a part of its range.
        Map<Expression, Double> excludedFractions = new LinkedHashMap<>();
        for (Expression conjunct : conjuncts) {
            double fraction = conjunct instanceof Comparison comparison ? estimateRange(comparison) : Double.NaN;
            if (Double.isNaN(fraction)) {
                selectivity *= estimatePredicate(conjunct);
            } else {
                excludedFractions.merge(((Comparison) conjunct).left(), 1 - fraction, Double::sum);
            }
        }
        for (Map.Entry<Expression, Double> entry : excludedFractions.entrySet()) {
            selectivity *= Math.max(estimateEquality(entry.getKey()), 1 - entry.getValue());
        }
        return Math.max(MIN_SELECTIVITY, selectivity);
    }

    private double estimatePredicate(Expression predicate) {
        return switch (predicate) {
            case Literal literal -> literal.equals(Literal.TRUE) ? 1 : 0;
            case Or or ->
                1
                        - or.operands().stream()
                                .mapToDouble(branch -> 1 - estimateConjuncts(Expressions.splitConjuncts(branch)))
                                .reduce(1, (left, right) -> left * right);
            case Not not -> Math.max(NULL_SELECTIVITY, 1 - estimatePredicate(not.operand()));
            case IsNull _ -> NULL_SELECTIVITY;
            case InList inList -> Math.min(1, inList.values().size() * estimateEquality(inList.operand()));
            case Call call when call.name().startsWith("~") -> PATTERN_SELECTIVITY;
            case Call call when call.name().startsWith("!~") -> 1 - PATTERN_SELECTIVITY;
            case Comparison comparison ->
                switch (comparison.operator()) {
                    case EQUAL, NOT_DISTINCT -> estimateEquality(comparison.left());
                    case NOT_EQUAL, DISTINCT -> Math.max(DEFAULT_SELECTIVITY, 1 - estimateEquality(comparison.left()));
                    case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> RANGE_SELECTIVITY;
                };
            default -> DEFAULT_SELECTIVITY;
        };
    }

    private double estimateEquality(Expression operand) {
        ColumnEstimate column = columns.apply(operand);
        return 1
                / column.getDistinctCount(
                        column.tableRowCount() >= MIN_LARGE_ROW_COUNT
                                ? LARGE_TABLE_CATEGORY_COUNT
                                : DEFAULT_CATEGORY_COUNT);
    }

    /** Returns the fraction of a column's range that an inequality with a literal keeps, or NaN if it is unknown. */
    private double estimateRange(Comparison comparison) {
        ComparisonOperator operator = comparison.operator();
        ColumnEstimate column = columns.apply(comparison.left());
        if (operator.acceptsOrder(-1) == operator.acceptsOrder(1)
                || column.minimum() >= column.maximum()
                || !(comparison.left() instanceof ColumnReference)
                || !(comparison.right() instanceof Literal literal)
                || literal.isNull()) {
            return Double.NaN;
        }
        double bound = switch (Literals.toObject(literal)) {
            case Long value -> value.doubleValue();
            case Numeric value when value.isFinite() -> value.toBigDecimal().doubleValue();
            case null, default -> Double.NaN;
        };
        double fractionBelow = (bound - column.minimum()) / (column.maximum() - column.minimum());
        return Double.isNaN(bound)
                ? bound
                : Math.clamp(operator.acceptsOrder(-1) ? fractionBelow : 1 - fractionBelow, 0, 1);
    }
}
