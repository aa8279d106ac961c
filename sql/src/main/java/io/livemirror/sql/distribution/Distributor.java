package io.livemirror.sql.distribution;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Broadcast;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Gather;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.TopN;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import io.livemirror.sql.logical.OperatorRewriter;
import io.livemirror.sql.optimizer.CardinalityEstimator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Inserts Gather and Broadcast operators. An operator stays beside the data while each source's rows can be processed
 * without the others', and is otherwise split into a part that reduces them there and a part on the gateway.
 */
public final class Distributor {
    /** A broadcast row crosses the network once to the gateway and once to each of several nodes. */
    private static final double BROADCAST_COST_RATIO = 3;

    private static final double MAX_SMALL_ROW_COUNT = 10_000;

    private final CardinalityEstimator estimator = new CardinalityEstimator();
    private final boolean hasSingleSource;

    public Distributor(int sourceCount) {
        hasSingleSource = sourceCount == 1;
    }

    /** Returns a plan whose output is on the gateway. */
    public LogicalNode distributePlan(LogicalNode plan) {
        return gatherRows(placeNode(plan));
    }

    private LogicalNode gatherRows(RowDistribution placement) {
        if (!placement.isDistributed()) {
            return placement.plan();
        }
        Set<String> sourceNames = placement.sourceNames();
        return LogicalNode.of(
                new Gather(sourceNames == null ? null : List.copyOf(sourceNames), hasSingleSource), placement.plan());
    }

    private RowDistribution placeNode(LogicalNode node) {
        if (node.getOperator() instanceof Filter filter
                && filter.conjuncts().stream().anyMatch(ExpressionProperties::requiresSession)) {
            Map<Boolean, List<Expression>> conjuncts = filter.conjuncts().stream()
                    .collect(Collectors.partitioningBy(ExpressionProperties::requiresSession));
            return RowDistribution.ofGateway(
                    distributePlan(node.getInput().addFilter(conjuncts.getOrDefault(false, List.of())))
                            .addFilter(conjuncts.getOrDefault(true, List.of())));
        } else if (OperatorRewriter.getExpressions(node.getOperator()).stream()
                .anyMatch(ExpressionProperties::requiresSession)) {
            return placeOnGateway(node);
        }
        return switch (node.getOperator()) {
            case Scan scan ->
                new RowDistribution(node, true, List.of(new SourceKey(scan.getSourceColumn(), false)), null);
            case Filter filter ->
                placeWithInput(node, placeNode(node.getInput())).restrictSources(filter.conjuncts());
            case Compute _, TableFunction _, GroupingSets _ -> placeWithInput(node, placeNode(node.getInput()));
            case Aggregate aggregate -> placeAggregate(aggregate, placeNode(node.getInput()));
            case Window window -> {
                RowDistribution input = placeNode(node.getInput());
                yield placeWithInput(
                        node,
                        isGroupedBySource(input, window.partitionKeys())
                                ? input
                                : RowDistribution.ofGateway(gatherRows(input)));
            }
            case Limit limit -> placeLimit(limit, node.getInput());
            case DistinctOn distinct
            when node.getInput().getOperator() instanceof Sort sort ->
                placeReduction(
                        node.getInput().getInput(), input -> LogicalNode.of(distinct, LogicalNode.of(sort, input)));
            case Join join when !node.isDependentJoin() -> placeJoin(join, node.getInput(), node.getSecondInput());
            case SetOperation operation ->
                placeSetOperation(
                        operation,
                        node.getInputs().stream().map(this::placeNode).toList());
            case With with -> {
                estimator.recordCommonTable(with, node.getInput());
                yield placeOnGateway(node);
            }
            default -> placeOnGateway(node);
        };
    }

    private RowDistribution placeOnGateway(LogicalNode node) {
        return RowDistribution.ofGateway(node.mapInputs(this::distributePlan));
    }

    private static RowDistribution placeWithInput(LogicalNode node, RowDistribution input) {
        return input.withPlan(node.withInputs(input.plan()));
    }

    private boolean isGroupedBySource(RowDistribution input, List<Expression> groupKeys) {
        return !input.isDistributed()
                || hasSingleSource
                || input.sourceKeys().stream().anyMatch(key -> key.isCoveredBy(groupKeys));
    }

    private RowDistribution placeAggregate(Aggregate aggregate, RowDistribution input) {
        List<Expression> keys = Assignment.getValues(aggregate.keys());
        if (isGroupedBySource(input, keys)) {
            LogicalNode plan = LogicalNode.of(aggregate, input.plan());
            return new RowDistribution(
                    plan,
                    input.isDistributed(),
                    selectVisibleKeys(input.sourceKeys().stream(), plan),
                    hasSingleSource ? null : input.sourceNames());
        }
        boolean isTwoPhase = aggregate.calls().stream().allMatch(AggregateInvocation::isSplittable);
        return RowDistribution.ofGateway(
                LogicalNode.of(new Aggregate(aggregate.keys(), aggregate.calls(), isTwoPhase), gatherRows(input)));
    }

    private static List<SourceKey> selectVisibleKeys(Stream<SourceKey> keys, LogicalNode plan) {
        return keys.filter(key -> plan.getOutputColumns().contains(key.column()))
                .toList();
    }

    private RowDistribution placeLimit(Limit limit, LogicalNode input) {
        Expression count = limit.limit();
        if (count != null
                && limit.tieKeys().isEmpty()
                && input.getOperator() instanceof Sort sort
                && sort.keys().stream().noneMatch(key -> ExpressionProperties.requiresSession(key.value()))
                && OperatorRewriter.getExpressions(limit).stream().noneMatch(ExpressionProperties::isVolatile)) {
            TopN topN = new TopN(sort.keys(), count, limit.offset());
            return RowDistribution.ofGateway(LogicalNode.of(
                    limit,
                    placeReduction(input.getInput(), rows -> LogicalNode.of(topN, rows))
                            .plan()));
        }
        return limit.offset() == null && count != null && !ExpressionProperties.isVolatile(count)
                ? placeReduction(input, rows -> LogicalNode.of(limit, rows))
                : RowDistribution.ofGateway(LogicalNode.of(limit, distributePlan(input)));
    }

    /** Applies an idempotent {@code reduction} beside the data, and again to the gathered rows. */
    private RowDistribution placeReduction(LogicalNode input, UnaryOperator<LogicalNode> reduction) {
        RowDistribution rows = placeNode(input);
        return RowDistribution.ofGateway(reduction.apply(
                rows.isDistributed() ? gatherRows(rows.withPlan(reduction.apply(rows.plan()))) : rows.plan()));
    }

    private RowDistribution placeSetOperation(SetOperation operation, List<RowDistribution> inputs) {
        if ((operation.kind() == SetOperator.UNION || hasSingleSource)
                && inputs.stream().allMatch(RowDistribution::isDistributed)) {
            return RowDistribution.ofDistributed(
                    new LogicalNode(
                            operation,
                            inputs.stream().map(RowDistribution::plan).toList()),
                    List.of(),
                    inputs);
        }
        return RowDistribution.ofGateway(
                new LogicalNode(operation, inputs.stream().map(this::gatherRows).toList()));
    }

    private RowDistribution placeJoin(Join join, LogicalNode leftInput, LogicalNode rightInput) {
        RowDistribution left = placeNode(leftInput);
        RowDistribution right = placeNode(rightInput);
        boolean isJoinedOnSource = left.sourceKeys().stream()
                .anyMatch(leftKey -> right.sourceKeys().stream()
                        .anyMatch(rightKey -> leftKey.isJoinedTo(rightKey, join.conjuncts())));
        if (left.isDistributed() && right.isDistributed() && (hasSingleSource || isJoinedOnSource)) {
            LogicalNode plan = LogicalNode.of(
                    new Join(
                            join.type(),
                            removeSourceEqualities(join.conjuncts(), left, right),
                            join.membershipTests(),
                            join.mark(),
                            !hasSingleSource),
                    left.plan(),
                    right.plan());
            boolean padsLeft = join.type() == JoinType.RIGHT || join.type() == JoinType.FULL;
            boolean padsRight =
                    join.type() == JoinType.LEFT || join.type() == JoinType.FULL || join.type() == JoinType.SINGLE;
            Stream<SourceKey> keys = Stream.concat(
                    left.sourceKeys().stream().map(key -> padsLeft ? key.allowNulls() : key),
                    right.sourceKeys().stream().map(key -> padsRight ? key.allowNulls() : key));
            return RowDistribution.ofDistributed(plan, selectVisibleKeys(keys, plan), List.of(left, right));
        }
        // Every fragment has all broadcast rows, so none can tell which of them have no match.
        boolean preservesRight = join.type() == JoinType.RIGHT
                || join.type() == JoinType.FULL
                || !join.type().hasLeftColumns();
        if (left.isDistributed()
                && !preservesRight
                && !readsCommonTable(rightInput)
                && isBroadcastCheaper(leftInput, rightInput)) {
            return left.withPlan(LogicalNode.of(join, left.plan(), LogicalNode.of(new Broadcast(), gatherRows(right))));
        }
        return RowDistribution.ofGateway(LogicalNode.of(join, gatherRows(left), gatherRows(right)));
    }

    /** A co-located join sees one source at a time, so comparing {@code _source} would only read and hash it. */
    private static List<Expression> removeSourceEqualities(
            List<Expression> conjuncts, RowDistribution left, RowDistribution right) {
        return conjuncts.stream()
                .filter(conjunct -> {
                    List<ColumnReference> pair = JoinConditions.getEqualColumns(conjunct);
                    return pair.stream().noneMatch(left::isSourceColumn)
                            || pair.stream().noneMatch(right::isSourceColumn);
                })
                .toList();
    }

    private boolean isBroadcastCheaper(LogicalNode probe, LogicalNode build) {
        double buildRowCount = estimator.estimateRowCount(build);
        // Statistics lag behind a load, so a small estimate for the probe side is no reason to gather it.
        return buildRowCount <= MAX_SMALL_ROW_COUNT
                || buildRowCount * BROADCAST_COST_RATIO <= estimator.estimateRowCount(probe);
    }

    private static boolean readsCommonTable(LogicalNode plan) {
        return plan.listOperators().stream().anyMatch(CteScan.class::isInstance);
    }
}
