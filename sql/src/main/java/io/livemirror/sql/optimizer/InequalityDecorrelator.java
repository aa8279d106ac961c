package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Coercions;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.Guard;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the dependent joins of an aggregate or a LIMIT whose correlation is more than equalities. It merges the inputs if
 * it can, and otherwise numbers the outer rows, joins, and groups by that number. It runs after predicate pushdown, because
 * a few outer rows are faster one by one.
 */
record InequalityDecorrelator(ColumnAllocator allocator, FallibleSubqueries subqueries) {
    // Costs in about nanoseconds of CPU time. A scanned row costs 1.
    private static final double SUBQUERY_RUN_COST = 1_000_000;
    private static final double MERGED_ROW_COST = 200;
    private static final double JOINED_ROW_COST = 20;

    /** Estimates of pairs can be far too low, so a join replaces a merge only if it should touch this fraction of the inner rows. */
    private static final double MAX_JOINED_FRACTION = 0.1;

    /** Statistics lag behind a load, so small estimates are no reason to run a subquery per row. */
    private static final double MAX_SMALL_ROW_COUNT = 100_000;

    private static final Set<TypeKind> EXTREMUM_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.REAL,
            TypeKind.DOUBLE,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    LogicalNode decorrelatePlan(LogicalNode node, ColumnSet required) {
        ColumnSet inputColumns = node.findRequiredInputColumns(required);
        LogicalNode rewritten = node.mapInputs(input -> decorrelatePlan(input, inputColumns));
        if (!(node.getOperator() instanceof Join join)) {
            return rewritten;
        } else if (!rewritten.isDependentJoin()) {
            return reduceToExtremes(join, rewritten);
        } else if (rewritten.joinsSideEffectPerRow()) {
            return rewritten;
        }
        LogicalNode joined = join.type() == JoinType.INNER
                        || (join.type() == JoinType.LEFT && join.conjuncts().isEmpty())
                ? joinSubquery(
                        join.type(),
                        rewritten.getInput(),
                        rewritten.getSecondInput(),
                        required.unite(node.getUsedColumns()))
                : null;
        return joined == null ? rewritten : joined.addFilter(join.conjuncts());
    }

    /** Whether any row satisfies an inequality depends only on the minimum or the maximum. */
    private LogicalNode reduceToExtremes(Join join, LogicalNode node) {
        RangeCondition condition =
                join.type().hasRightColumns() || !join.membershipTests().isEmpty()
                        ? null
                        : RangeCondition.tryCreate(join.conjuncts(), node.getInput(), node.getSecondInput());
        if (condition == null
                || !EXTREMUM_KINDS.contains(
                        condition.inequality().right().type().kind())) {
            return node;
        }
        List<Assignment> keys = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (Comparison equality : condition.equalities()) {
            keys.add(allocator.createKey(equality.right()));
            conjuncts.add(new Comparison(
                    equality.operator(), equality.left(), keys.getLast().column()));
        }
        Comparison inequality = condition.inequality();
        DataType type = inequality.right().type();
        String name = condition.matchesLargerValues() ? "max" : "min";
        ColumnReference extremum = allocator.allocateColumn(AggregateFunctions.getResultType(name, List.of(type)));
        conjuncts.add(
                new Comparison(inequality.operator(), inequality.left(), Coercions.castExplicitly(extremum, type)));
        Aggregate aggregate = new Aggregate(
                keys.stream().distinct().toList(),
                List.of(AggregateInvocation.of(extremum, name, List.of(inequality.right()))));
        return LogicalNode.of(
                join.withConjuncts(conjuncts), node.getInput(), LogicalNode.of(aggregate, node.getSecondInput()));
    }

    private @Nullable LogicalNode joinSubquery(
            JoinType type, LogicalNode outer, LogicalNode subquery, ColumnSet required) {
        return switch (subquery.getOperator()) {
            case Filter _, Compute _
            when type == JoinType.INNER -> {
                LogicalNode joined =
                        joinSubquery(type, outer, subquery.getInput(), subquery.findRequiredInputColumns(required));
                yield joined == null ? null : subquery.withInputs(joined);
            }
            case Compute _
            when subquery.getUsedColumns().isEmpty() && subquery.getInput().getOperator() instanceof Limit limit ->
                joinFirstRows(
                        type,
                        outer,
                        limit,
                        subquery.withInputs(subquery.getInput().getInput()),
                        required);
            case Limit limit -> joinFirstRows(type, outer, limit, subquery.getInput(), required);
            case Aggregate aggregate
            when aggregate.keys().isEmpty() -> joinAggregate(outer, aggregate.calls(), subquery, required);
            default -> null;
        };
    }

    private @Nullable LogicalNode joinAggregate(
            LogicalNode outer, List<AggregateInvocation> calls, LogicalNode subquery, ColumnSet required) {
        CorrelationExtractor.Extraction inner = extractPredicates(outer, subquery.getInput());
        if (inner == null
                || CorrelationExtractor.hasVolatileCall(OperatorRewriter.getExpressions(subquery.getOperator()))) {
            return null;
        }
        List<ColumnReference> outerColumns = outer.listOutputColumns(required);
        boolean hasFallibleCall = Guard.isFallible(subquery.getOperator());
        RangeCondition condition = findMergeCondition(outer, inner);
        if (condition != null
                && !subquery.getUsedColumns().intersects(outer.getOutputColumns())
                && calls.stream()
                        .allMatch(call -> AggregateDecomposition.isDecomposable(call)
                                || (call.name().equals("avg") && call.isSplittable()))) {
            return isPerRowCheaper(outer, inner, true)
                    ? null
                    : joinRestrictedRows(
                            outer,
                            inner,
                            required.unite(subquery.getFreeColumns()),
                            hasFallibleCall,
                            (outerRows, innerRows) -> new MergedInputs(
                                            outerRows, outerColumns, innerRows, condition, allocator)
                                    .aggregateMatches(calls));
        }
        if (isPerRowCheaper(outer, inner, false)
                || !outerColumns.stream().allMatch(column -> ValueOrder.isComparable(column.type()))) {
            return null;
        }

        ColumnReference rowNumber = allocator.allocateColumn(DataType.BIGINT);
        Assignment hasMatch = allocator.createAssignment(Literal.TRUE);
        Aggregate aggregate = new Aggregate(
                Stream.concat(Stream.of(rowNumber), outerColumns.stream())
                        .map(allocator::createKey)
                        .toList(),
                calls.stream()
                        .map(call -> skipPaddedRows(call, hasMatch.column()))
                        .toList());
        return joinRestrictedRows(
                outer,
                inner,
                required.unite(subquery.getFreeColumns()),
                hasFallibleCall,
                (outerRows, innerRows) -> LogicalNode.of(
                        aggregate,
                        LogicalNode.of(
                                new Join(JoinType.LEFT, inner.predicates()),
                                outerRows.addRowNumber(rowNumber, List.of(), List.of()),
                                innerRows.addColumns(List.of(hasMatch)))));
    }

    /** Passes the outer rows and the inner ones to {@code joinBuilder}, with a {@link SubqueryRestriction} if one is needed. */
    private LogicalNode joinRestrictedRows(
            LogicalNode outer,
            CorrelationExtractor.Extraction inner,
            ColumnSet required,
            boolean isOutputFallible,
            BinaryOperator<LogicalNode> joinBuilder) {
        SubqueryRestriction restriction =
                subqueries.createRestriction(outer, inner.plan(), required.unite(ColumnSet.of(inner.predicates())));
        if (restriction == null) {
            return joinBuilder.apply(outer, inner.plan());
        }
        LogicalNode innerRows = restriction
                .restrictRows(inner.plan(), inner.predicates(), isOutputFallible)
                .rewriteBottomUp(node -> node.getOperator() instanceof Join join && !node.isDependentJoin()
                        ? reduceToExtremes(join, node)
                        : node);
        return restriction.joinOuterRows(outerRows -> joinBuilder.apply(outerRows, innerRows));
    }

    private static AggregateInvocation skipPaddedRows(AggregateInvocation call, Expression hasMatch) {
        UnaryOperator<Expression> guard = value -> value instanceof ColumnReference
                        || ColumnSet.of(value).isEmpty()
                ? value
                : new Expression.Case(
                        List.of(new Expression.When(hasMatch, value)), Literal.ofNull(value.type()), value.type());
        return new AggregateInvocation(
                call.column(),
                call.name(),
                call.arguments().stream().map(guard).toList(),
                call.isDistinct(),
                call.filter() == null
                        ? hasMatch
                        : Expressions.combineConjuncts(List.of(hasMatch, guard.apply(call.filter()))),
                call.orderKeys().stream()
                        .map(key -> key.withValue(guard.apply(key.value())))
                        .toList());
    }

    private @Nullable LogicalNode joinFirstRows(
            JoinType type, LogicalNode outer, Limit limit, LogicalNode rows, ColumnSet required) {
        Literal count = limit.findPlainCount();
        CorrelationExtractor.Extraction inner = extractPredicates(outer, rows);
        if (count == null || count.longValue() == 0 || inner == null) {
            return null;
        }
        List<OrderKey> ordering = rows.findOrdering();
        RangeCondition condition = findMergeCondition(outer, inner);
        if (condition != null
                && count.longValue() == 1
                && !ordering.isEmpty()
                && ordering.getFirst().value().equals(condition.inequality().right())
                && ordering.getFirst().isDescending() != condition.matchesLargerValues()) {
            return isPerRowCheaper(outer, inner, true)
                    ? null
                    : joinRestrictedRows(
                            outer,
                            inner,
                            required.unite(rows.getFreeColumns()),
                            false,
                            (outerRows, innerRows) -> new MergedInputs(
                                            outerRows,
                                            outer.listOutputColumns(required),
                                            innerRows,
                                            condition,
                                            allocator)
                                    .joinNearestMatch(
                                            innerRows.listOutputColumns(required),
                                            ordering.subList(1, ordering.size()),
                                            type == JoinType.LEFT));
        }
        if (isPerRowCheaper(outer, inner, false)) {
            return null;
        }

        ColumnReference rowNumber = allocator.allocateColumn(DataType.BIGINT);
        ColumnReference matchNumber = allocator.allocateColumn(DataType.BIGINT);
        return joinRestrictedRows(
                outer,
                inner,
                required.unite(rows.getFreeColumns()),
                false,
                (outerRows, innerRows) -> LogicalNode.of(
                                new Join(type, inner.predicates()),
                                outerRows.addRowNumber(rowNumber, List.of(), List.of()),
                                innerRows)
                        .addRowNumber(matchNumber, List.of(rowNumber), ordering)
                        .addFilter(List.of(new Comparison(ComparisonOperator.LESS_OR_EQUAL, matchNumber, count))));
    }

    private CorrelationExtractor.@Nullable Extraction extractPredicates(LogicalNode outer, LogicalNode rows) {
        return new CorrelationExtractor(allocator, outer.getOutputColumns()).extractPredicates(rows);
    }

    private static @Nullable RangeCondition findMergeCondition(
            LogicalNode outer, CorrelationExtractor.Extraction inner) {
        RangeCondition condition = RangeCondition.tryCreate(inner.predicates(), outer, inner.plan());
        Sizes sizes = Sizes.estimate(outer, inner);
        boolean isSelective =
                sizes.innerCount > MAX_SMALL_ROW_COUNT && sizes.pairCount < MAX_JOINED_FRACTION * sizes.innerCount;
        return condition != null && condition.hasCommonTypes() && !isSelective ? condition : null;
    }

    private static boolean isPerRowCheaper(LogicalNode outer, CorrelationExtractor.Extraction inner, boolean isMerge) {
        Sizes sizes = Sizes.estimate(outer, inner);
        double cost =
                isMerge ? MERGED_ROW_COST * sizes.innerCount : JOINED_ROW_COST * (sizes.innerCount + sizes.pairCount);
        return sizes.innerCount > MAX_SMALL_ROW_COUNT
                && sizes.outerCount * (SUBQUERY_RUN_COST + sizes.innerCount) < cost;
    }

    /** The estimated rows of both inputs, and the pairs that satisfy the equalities between them. */
    private record Sizes(double outerCount, double innerCount, double pairCount) {
        static Sizes estimate(LogicalNode outer, CorrelationExtractor.Extraction inner) {
            CardinalityEstimator estimator = new CardinalityEstimator();
            double outerCount = estimator.estimateRowCount(outer);
            double innerCount = estimator.estimateRowCount(inner.plan());
            double keyCount = inner.predicates().stream()
                    .map(predicate -> JoinConditions.orientEquality(
                            predicate, outer.getOutputColumns(), inner.plan().getOutputColumns()))
                    .filter(Objects::nonNull)
                    .mapToDouble(equality -> Math.max(
                            estimator.estimateGroupCount(outer, List.of(equality.left())),
                            estimator.estimateGroupCount(inner.plan(), List.of(equality.right()))))
                    .max()
                    .orElse(1);
            return new Sizes(outerCount, innerCount, outerCount * innerCount / keyCount);
        }
    }
}
