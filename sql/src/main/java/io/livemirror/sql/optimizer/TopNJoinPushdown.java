package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits a large table before it is joined, if the query needs only the first rows in the order of that table's columns. Those rows
 * become the build side of each join, so their keys select the rows of the other tables.
 *
 * <p>If the joins can drop rows, that is only an attempt. Its result is the answer if it has enough rows, because every row that it has
 * left out sorts after them. Otherwise the original plan runs.
 */
final class TopNJoinPushdown {
    private static final int MAX_ROW_COUNT = 256;
    private static final int MAX_ATTEMPT_ROW_COUNT = 1024;
    private static final int MIN_REDUCTION = 100;
    private static final double SURPLUS_FACTOR = 1.5;

    private final ColumnAllocator allocator;
    private final CardinalityEstimator estimator;

    TopNJoinPushdown(ColumnAllocator allocator, CardinalityEstimator estimator) {
        this.allocator = allocator;
        this.estimator = estimator;
    }

    LogicalNode pushLimits(LogicalNode node, ColumnSet required) {
        if (node.getOperator() instanceof Limit limit
                && limit.tieKeys().isEmpty()
                && node.getInput().getOperator() instanceof Sort sort) {
            LogicalNode rows = tryLimitRows(
                    node.getInput().getInput(),
                    sort,
                    countRows(limit),
                    required.unite(node.getInput().getUsedColumns()));
            if (rows != null) {
                return node.withInputs(node.getInput().withInputs(rows));
            }
        }
        ColumnSet inputColumns = node.findRequiredInputColumns(required);
        return node.mapInputs(input -> pushLimits(input, inputColumns));
    }

    /** Returns the limit plus the offset, or 0 unless both are small constants. */
    private static long countRows(Limit limit) {
        long count = 0;
        for (Expression part :
                Arrays.asList(limit.limit(), Objects.requireNonNullElse(limit.offset(), createCount(0)))) {
            if (!(part instanceof Literal literal)
                    || literal.isNull()
                    || literal.longValue() < 0
                    || literal.longValue() > MAX_ROW_COUNT) {
                return 0;
            }
            count += literal.longValue();
        }
        return count;
    }

    private @Nullable LogicalNode tryLimitRows(LogicalNode joins, Sort sort, long rowCount, ColumnSet required) {
        List<Expression> keys = OrderKey.getValues(sort.keys());
        if (rowCount == 0
                || keys.isEmpty()
                || !hasJoin(joins)
                || !keys.stream().allMatch(ColumnReference.class::isInstance)
                || !isRepeatable(joins)) {
            return null;
        }
        List<LogicalNode> path = new ArrayList<>(List.of(joins));
        boolean dropsRows = false;
        while (hasJoin(path.getLast())) {
            LogicalNode node = path.getLast();
            LogicalNode input = node.getInputs().stream()
                    .filter(each ->
                            ColumnSet.of(keys).subtract(each.getOutputColumns()).isEmpty())
                    .findFirst()
                    .orElse(null);
            if (input == null) {
                return null;
            }
            if (node.getOperator() instanceof Join) {
                JoinType type = findTypeWithBuildSide(node, input);
                if (type == null) {
                    return null;
                }
                dropsRows |= type != JoinType.RIGHT;
            }
            dropsRows |= node.getOperator() instanceof Filter;
            path.add(input);
        }
        double tableRowCount = estimator.estimateRowCount(path.getLast());
        double attemptRowCount = dropsRows
                ? (SURPLUS_FACTOR * (double) rowCount + 2)
                        * Math.max(1, tableRowCount / estimator.estimateRowCount(joins))
                : (double) rowCount;
        if (!(attemptRowCount <= Math.min(MAX_ATTEMPT_ROW_COUNT, tableRowCount / MIN_REDUCTION))) {
            return null;
        }
        LogicalNode attempt = joinFirstRows(path, limitRows(path.getLast(), sort, createCount((long) attemptRowCount)));
        return dropsRows
                ? addFallback(
                        limitRows(attempt, sort, createCount(rowCount)),
                        LogicalNode.of(sort, joins),
                        rowCount,
                        required)
                : attempt;
    }

    private static LogicalNode joinFirstRows(List<LogicalNode> path, LogicalNode firstRows) {
        LogicalNode rows = firstRows;
        for (int index = path.size() - 2; index >= 0; index--) {
            LogicalNode node = path.get(index);
            LogicalNode input = path.get(index + 1);
            rows = node.getOperator() instanceof Join join
                    ? LogicalNode.of(
                            join.withType(Objects.requireNonNull(findTypeWithBuildSide(node, input))),
                            node.getInputs().get(1 - node.getInputs().indexOf(input)),
                            rows)
                    : node.withInputs(rows);
        }
        return rows;
    }

    /** Returns the join's type with {@code input} on the right, or null unless each output row comes from one row of {@code input}. */
    private static @Nullable JoinType findTypeWithBuildSide(LogicalNode node, LogicalNode input) {
        Join join = (Join) node.getOperator();
        boolean isLeft = node.getInput().equals(input);
        return !join.membershipTests().isEmpty()
                ? null
                : switch (join.type()) {
                    case INNER -> JoinType.INNER;
                    case LEFT -> isLeft ? JoinType.RIGHT : null;
                    case SEMI -> isLeft ? JoinType.RIGHT_SEMI : null;
                    case ANTI -> isLeft ? JoinType.RIGHT_ANTI : null;
                    case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> isLeft ? null : join.type();
                    default -> null;
                };
    }

    /** Unites both plans, of which one gets the limit 0. A top-N with that limit does not run its input. */
    private LogicalNode addFallback(LogicalNode attempt, LogicalNode sortedRows, long rowCount, ColumnSet required) {
        List<ColumnReference> columns = sortedRows.listOutputColumns(required);
        ColumnRenaming attemptColumns = ColumnRenaming.ofDefinedColumns(attempt, allocator);
        ColumnRenaming fallbackColumns = ColumnRenaming.ofDefinedColumns(sortedRows, allocator);
        int cteId = allocator.allocateId();
        CteScan countedScan = createScan(cteId, columns);
        CteScan resultScan = createScan(cteId, columns);
        ColumnReference count = allocator.allocateColumn(DataType.BIGINT);
        BindReference binding = new BindReference(allocator.allocateId(), count);
        Expression isComplete = new Expression.Comparison(
                ComparisonOperator.EQUAL,
                new Expression.OuterReference(binding.referenceId(), DataType.BIGINT),
                createCount(rowCount));
        LogicalNode union = LogicalNode.of(
                new SetOperation(
                        SetOperator.UNION,
                        true,
                        columns,
                        List.of(
                                List.copyOf(resultScan.columns()),
                                columns.stream()
                                        .map(fallbackColumns::renameColumns)
                                        .toList())),
                LogicalNode.of(createConditionalLimit(isComplete, rowCount, 0), LogicalNode.of(resultScan)),
                LogicalNode.of(createConditionalLimit(isComplete, 0, rowCount), fallbackColumns.copyPlan(sortedRows)));
        return LogicalNode.of(
                new With(
                        cteId,
                        columns.stream().map(attemptColumns::renameColumns).toList(),
                        true),
                attemptColumns.copyPlan(attempt),
                LogicalNode.of(
                        binding,
                        LogicalNode.of(
                                new Aggregate(List.of(), List.of(AggregateInvocation.of(count, "count", List.of()))),
                                LogicalNode.of(countedScan)),
                        union));
    }

    private CteScan createScan(int cteId, List<ColumnReference> columns) {
        return new CteScan(
                cteId,
                columns.stream()
                        .map(column -> allocator.allocateColumn(column.type()))
                        .toList());
    }

    private static Limit createConditionalLimit(Expression condition, long count, long otherCount) {
        return new Limit(
                new Expression.Case(
                        List.of(new Expression.When(condition, createCount(count))),
                        createCount(otherCount),
                        DataType.BIGINT),
                null,
                List.of());
    }

    private static LogicalNode limitRows(LogicalNode rows, Sort sort, Expression count) {
        return LogicalNode.of(new Limit(count, null, List.of()), LogicalNode.of(sort, rows));
    }

    private static Expression createCount(long count) {
        return Literal.ofLong(DataType.BIGINT, count);
    }

    private static boolean hasJoin(LogicalNode node) {
        return node.listOperators().stream().anyMatch(Join.class::isInstance);
    }

    private static boolean isRepeatable(LogicalNode node) {
        LogicalOperator operator = node.getOperator();
        return (operator instanceof Scan
                        || operator instanceof Filter
                        || operator instanceof Compute
                        || operator instanceof Join)
                && node.getFreeColumns().isEmpty()
                && OperatorRewriter.getExpressions(operator).stream().noneMatch(ExpressionProperties::isVolatile)
                && node.getInputs().stream().allMatch(TopNJoinPushdown::isRepeatable);
    }
}
