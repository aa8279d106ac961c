package io.livemirror.sql.optimizer;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.relation.SampleEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Estimates about the rows of a scan that pass its filter, from the table's sample where that can evaluate an expression. */
final class ScanEstimate {
    /** Fewer sampled rows say less about a column's distribution than all of the table's do. */
    private static final int MIN_SAMPLED_ROW_COUNT = 50;

    /** A leading column of a composite primary key repeats, however wide its range is. */
    private static final double MIN_ROWS_PER_KEY_PREFIX = 4;

    private final Scan scan;
    private final List<Expression> conjuncts;
    private final @Nullable SampleEvaluator sample;
    private final double tableRowCount;
    private final Map<Expression, ColumnEstimate> columns = new HashMap<>();
    private final Map<List<Expression>, Double> distinctCounts = new HashMap<>();
    private final Map<List<Expression>, ScanEstimate> restrictions = new HashMap<>();

    /** The sampled rows that pass the filter. */
    private int[] rows;

    private double rowCount;

    ScanEstimate(Scan scan, List<Expression> conjuncts) {
        this.scan = scan;
        this.conjuncts = conjuncts;
        sample = scan.statistics().sample();
        tableRowCount = Math.max(1, (double) scan.statistics().rowCount());
        rows = listAllRows();
        int sampledCount = rows.length;
        List<Expression> evaluated = new ArrayList<>();
        List<Expression> others = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            LongVector results = findCodes(conjunct);
            (results == null ? others : evaluated).add(conjunct);
            rows = results == null ? rows : selectRange(results, 1, 1);
        }
        FilterSelectivity filters = new FilterSelectivity(this::getColumn);
        double fraction = evaluated.isEmpty()
                ? 1
                : rows.length > 0
                        ? (double) rows.length / sampledCount
                        : Math.min(0.5 / sampledCount, filters.estimateConjuncts(evaluated));
        if (scan.sample() != null
                && scan.sample().percent() instanceof Literal percent
                && Double.longBitsToDouble(percent.longValue()) >= 0) {
            fraction *= Math.min(1, Double.longBitsToDouble(percent.longValue()) / 100);
        }
        rowCount = Math.max(1, tableRowCount * fraction * filters.estimateConjuncts(others));
    }

    static int getColumnId(Scan scan, ColumnReference column) {
        int index = scan.columns().indexOf(column);
        List<ColumnSchema> columns = scan.table().schema().columns();
        return index == columns.size()
                ? PlanNode.TableScan.SOURCE_COLUMN_ID
                : columns.get(index).id();
    }

    double getRowCount() {
        return rowCount;
    }

    double getTableRowCount() {
        return tableRowCount;
    }

    boolean isUniqueKey(Expression value) {
        return value instanceof ColumnReference column
                && scan.findColumns(scan.table().schema().keyColumnIds()).equals(List.of(column));
    }

    /** Describes {@code value} in the whole table. */
    ColumnEstimate getColumn(Expression value) {
        return columns.computeIfAbsent(value, this::estimateColumn);
    }

    /** Returns the fraction of the distinct values of {@code value} that remains after the conjuncts that compare it with constants. */
    double estimateRemainingFraction(Expression value) {
        return new FilterSelectivity(this::getColumn)
                .estimateConjuncts(conjuncts.stream()
                        .filter(conjunct -> value.equals(PredicateInference.findRestrictedColumn(conjunct)))
                        .toList());
    }

    /** Returns the fraction of the rows that also satisfy {@code conjunct}, or NaN if the sample cannot tell. */
    double estimateSelectivity(Expression conjunct) {
        LongVector results = isRepresentative() ? findCodes(conjunct) : null;
        return results == null ? Double.NaN : Math.max(0.5, selectRange(results, 1, 1).length) / rows.length;
    }

    /** Estimates the distinct combinations of {@code values}, assuming at most {@code defaultCount} of a value about which nothing is known. */
    double estimateDistinctCount(List<Expression> values, ToDoubleFunction<Expression> defaultCount) {
        double count =
                distinctCounts.computeIfAbsent(values, _ -> isRepresentative() ? countDistinctValues(values) : 0);
        return count > 0
                ? count
                : Math.min(
                        rowCount,
                        values.stream()
                                .mapToDouble(value -> Math.max(
                                        1,
                                        getColumn(value).getDistinctCount(defaultCount.applyAsDouble(value))
                                                * estimateRemainingFraction(value)))
                                .reduce(1, (left, right) -> left * right));
    }

    /** The count for columns of the whole table is kept with its sample. */
    private double countDistinctValues(List<Expression> values) {
        DoubleSupplier counter = () -> extrapolateDistinctCount(values, rows, rowCount);
        return sample != null
                        && rows.length == sample.getRowCount()
                        && rowCount == tableRowCount
                        && scan.columns().containsAll(values)
                ? sample.memoizeEstimate(
                        List.of(values.stream()
                                .map(value -> getColumnId(scan, (ColumnReference) value))
                                .sorted()
                                .toList()),
                        sample,
                        counter)
                : counter.getAsDouble();
    }

    /** Returns the fraction of the pairs with {@code other} whose keys are equal, or NaN unless this table's sample has all its rows. */
    double estimateMatchingFraction(Expression key, ScanEstimate other, Expression otherKey) {
        if (sample != null
                && other.sample != null
                && conjuncts.isEmpty()
                && key instanceof ColumnReference column
                && otherKey instanceof ColumnReference otherColumn
                && (other.conjuncts.isEmpty()
                        || (!other.isRepresentative() && other.estimateRemainingFraction(otherKey) == 1))) {
            return sample.memoizeEstimate(
                    List.of(scan.columns().indexOf(column), other.scan.columns().indexOf(otherColumn)),
                    other.sample,
                    () -> computeMatchingFraction(key, other, otherKey));
        }
        return computeMatchingFraction(key, other, otherKey);
    }

    private double computeMatchingFraction(Expression key, ScanEstimate other, Expression otherKey) {
        LongVector codes = sample != null
                        && sample.isComplete()
                        && rows.length > 0
                        && key.type().scale() == otherKey.type().scale()
                ? findCodes(key)
                : null;
        LongVector otherCodes = codes == null ? null : other.findCodes(otherKey);
        if (codes == null
                || otherCodes == null
                || (!other.isRepresentative() && other.estimateRemainingFraction(otherKey) < 1)) {
            return Double.NaN;
        }
        int[] otherRows = other.isRepresentative() ? other.rows : other.listAllRows();
        long matchCount = rows.length < otherRows.length
                ? SampleCounts.countMatches(codes, rows, otherCodes, otherRows)
                : SampleCounts.countMatches(otherCodes, otherRows, codes, rows);
        double pairCount = (double) rows.length * otherRows.length;
        return matchCount > 0
                ? (double) matchCount / pairCount
                : Math.min(0.5 / pairCount, 1 / getColumn(key).getDistinctCount(tableRowCount));
    }

    /** Keeps the rows whose key is in the range of the other scan's keys. Facts cover few of a calendar's years, for example. */
    ScanEstimate restrictToRange(Expression key, ScanEstimate other, Expression otherKey) {
        LongVector codes = ValueFilter.supportsType(key.type()) && isRepresentative() && other.isRepresentative()
                ? findCodes(key)
                : null;
        LongVector otherCodes = codes == null ? null : other.findCodes(otherKey);
        return codes == null || otherCodes == null
                ? this
                : restrictions.computeIfAbsent(List.of(key, otherKey), _ -> {
                    LongSummaryStatistics range = new LongSummaryStatistics();
                    for (int row : other.rows) {
                        if (!otherCodes.isNull(row)) {
                            range.accept(otherCodes.values()[row]);
                        }
                    }
                    ScanEstimate restricted = new ScanEstimate(scan, List.of());
                    restricted.rows = selectRange(codes, range.getMin(), range.getMax());
                    restricted.rowCount = Math.max(1, rowCount * restricted.rows.length / rows.length);
                    return restricted;
                });
    }

    private boolean isRepresentative() {
        return rows.length >= (sample != null && sample.isComplete() ? 1 : MIN_SAMPLED_ROW_COUNT);
    }

    private ColumnEstimate estimateColumn(Expression value) {
        int index = value instanceof ColumnReference column ? scan.columns().indexOf(column) : -1;
        TableSchema schema = scan.table().schema();
        if (index == schema.columns().size()) {
            // Other join keys usually determine the source, so an equality of sources removes no further rows.
            return new ColumnEstimate(1, 1, 0, tableRowCount, List.of());
        }
        ColumnEstimate estimate = getRangeEstimate(value);
        List<ColumnReference> primaryKey = scan.findColumns(schema.keyColumnIds());
        boolean isKeyColumn = index >= 0 && primaryKey.contains(scan.columns().get(index));
        if (isKeyColumn && primaryKey.size() == 1) {
            // A key that repeats in every source has fewer values than the table has rows.
            return estimate.withUniqueKey(primaryKey, estimate.getDistinctCount(tableRowCount));
        }
        DoubleSupplier counter = () -> extrapolateDistinctCount(List.of(value), listAllRows(), tableRowCount);
        double sampledCount = sample == null
                ? 0
                : index < 0 ? counter.getAsDouble() : sample.memoizeEstimate(List.of(index), sample, counter);
        estimate = sampledCount > 0 ? estimate.withDistinctCount(sampledCount) : estimate;
        if (isKeyColumn && !primaryKey.getLast().equals(value)) {
            estimate = estimate.withDistinctCount(
                    Math.min(estimate.distinctCount(), tableRowCount / MIN_ROWS_PER_KEY_PREFIX));
        }
        return isKeyColumn ? estimate.withUniqueKey(primaryKey, tableRowCount) : estimate;
    }

    private ColumnEstimate getRangeEstimate(Expression value) {
        return switch (value) {
            case ColumnReference column
            when scan.columns().contains(column) ->
                ColumnEstimate.ofTableColumn(
                        column.type(), scan.statistics().columnRanges().get(getColumnId(scan, column)), tableRowCount);
            case Expression.Cast cast -> getRangeEstimate(cast.operand());
            default -> ColumnEstimate.ofUnknownValues(tableRowCount);
        };
    }

    /** Extrapolates from the values that occur once and twice in {@code sampledRows} of {@code totalCount}. Returns 0 if a value is unknown. */
    private double extrapolateDistinctCount(List<Expression> values, int[] sampledRows, double totalCount) {
        long[] hashes = new long[sampledRows.length];
        double maxCount = 1;
        for (Expression value : values) {
            LongVector codes = findCodes(value);
            if (codes == null) {
                return 0;
            }
            maxCount *= getRangeEstimate(value).getDistinctCount(tableRowCount);
            for (int index = 0; index < hashes.length; index++) {
                int row = sampledRows[index];
                hashes[index] = KeyHashes.hashLong(
                        hashes[index] + (codes.isNull(row) ? Long.MIN_VALUE : codes.values()[row]) + 1);
            }
        }
        int[] frequencies = SampleCounts.countFrequencies(hashes);
        double onceCount = frequencies[0] - frequencies[1];
        double twiceCount = frequencies[1] - frequencies[2];
        double unseenCount = onceCount == 0 || totalCount <= hashes.length
                ? 0
                : onceCount
                        * (onceCount - 1)
                        / (2 * twiceCount
                                + (2 * onceCount < hashes.length ? 2 : 0)
                                + onceCount * hashes.length / (totalCount - hashes.length));
        return Math.min(maxCount, frequencies[0] + unseenCount);
    }

    private int[] listAllRows() {
        return sample == null ? new int[0] : sample.getAllRows();
    }

    private int[] selectRange(LongVector codes, long minimum, long maximum) {
        int[] selected = new int[rows.length];
        long[] values = codes.values();
        int count = 0;
        for (int row : rows) {
            selected[count] = row;
            count += Long.compareUnsigned(values[row] - minimum, maximum - minimum) <= 0
                            && minimum <= maximum
                            && !codes.isNull(row)
                    ? 1
                    : 0;
        }
        return Arrays.copyOf(selected, count);
    }

    private @Nullable LongVector findCodes(Expression value) {
        return sample == null || !ColumnSet.of(scan.columns()).containsAll(ColumnSet.of(value))
                ? null
                : sample.findCodes(Expressions.rewriteBottomUp(
                        value,
                        node -> node instanceof ColumnReference column
                                ? new ColumnReference(getColumnId(scan, column) + 1, column.type())
                                : node));
    }
}
