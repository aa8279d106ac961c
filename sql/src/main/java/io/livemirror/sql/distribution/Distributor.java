package io.livemirror.sql.distribution;

import io.livemirror.execution.aggregate.AggregateFunctions;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.join.ExchangeJoin;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Broadcast;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Gather;
import io.livemirror.sql.logical.LogicalOperator.GroupTopN;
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
import io.livemirror.storage.ColumnCondition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Inserts Gather, Broadcast and Exchange operators. An operator stays beside the data while each source's rows can be
 * processed without the others'. Otherwise it reduces them there, and finishes on the gateway or, if they are many, on all nodes.
 */
public final class Distributor {

    private static final double MAX_SMALL_ROW_COUNT = 10_000;

    public static final long DEFAULT_MIN_EXCHANGE_ROW_COUNT = 200_000;

    /** The gateway takes one node's groups, or a join's probe rows, up to this fraction of the minimum of an exchange. */
    private static final int GATHERED_ROW_DIVISOR = 4;

    /** A filter can keep this many times its estimate, and a needless exchange costs less than a missing one. */
    private static final int MAX_ESTIMATE_ERROR = 10;

    /** A scan is long from this multiple of the minimum of an exchange. */
    private static final int STRIPED_ROW_FACTOR = 20;

    private final CardinalityEstimator estimator;
    private final boolean hasSingleSource;

    private final long minExchangeRowCount;

    /** {@code minExchangeRowCount} is the estimated input from which an operator finishes on all nodes. */
    public Distributor(int sourceCount, long minExchangeRowCount, CardinalityEstimator estimator) {
        this.estimator = estimator;
        this.minExchangeRowCount = minExchangeRowCount;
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
            case Scan scan
            when !scan.table().isWritable() ->
                new RowDistribution(
                        node, true, List.of(new SourceKey(scan.getSourceColumn(), false)), null, NodeKeys.ofScan(scan));
            case Filter filter ->
                placeWithInput(node, placeNode(node.getInput())).restrictSources(filter.conjuncts());
            case Compute _, TableFunction _, GroupingSets _, GroupTopN _ ->
                placeWithInput(node, placeNode(node.getInput()));
            case Aggregate aggregate -> placeAggregate(aggregate, node.getInput());
            case Window window ->
                placeWithInput(node, groupRows(placeNode(node.getInput()), node.getInput(), window.partitionKeys()));
            case Limit limit -> placeLimit(limit, node.getInput());
            case DistinctOn distinct
            when node.getInput().getOperator() instanceof Sort sort ->
                placeReduction(
                        node.getInput().getInput(), input -> LogicalNode.of(distinct, LogicalNode.of(sort, input)));
            case Join join when !node.isDependentJoin() -> placeJoin(join, node.getInput(), node.getSecondInput());
            case SetOperation operation ->
                placeSetOperation(
                        node,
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

    private boolean isGrouped(RowDistribution input, List<Expression> groupKeys) {
        return !input.isDistributed()
                || hasSingleSource
                || input.nodeKeys().isPartitionedBy(groupKeys)
                || input.sourceKeys().stream().anyMatch(key -> key.isCoveredBy(groupKeys));
    }

    private boolean isLarge(LogicalNode rows) {
        return hasRows(rows, minExchangeRowCount)
                || (hasRows(rows, minExchangeRowCount / MAX_ESTIMATE_ERROR)
                        && rows.listOperators().stream()
                                .anyMatch(operator -> operator instanceof Scan scan
                                        && scan.statistics().rowCount() >= minExchangeRowCount));
    }

    /** A correlated subquery runs once per outer row, which the estimate does not describe. */
    private boolean hasRows(LogicalNode rows, long minRowCount) {
        return estimator.estimateRowCount(rows) >= (double) minRowCount
                && rows.getFreeColumns().isEmpty();
    }

    /** Moves {@code input}, which is the placement of {@code rows}, so that equal {@code keys} are on one node. */
    private RowDistribution groupRows(RowDistribution input, LogicalNode rows, List<Expression> keys) {
        if (isGrouped(input, keys)) {
            return input;
        }
        if (ColumnSet.of(keys).isEmpty()
                || !isLarge(rows)
                || keys.stream().anyMatch(ExpressionProperties::isVolatile)) {
            return RowDistribution.ofGateway(gatherRows(input));
        }
        Exchange exchange = new Exchange(keys, input.nodeKeys().findShardKey(keys), 0, 0);
        return input.withExchangedPlan(
                LogicalNode.of(exchange, input.plan()), input.nodeKeys().applyExchange(exchange, keys));
    }

    private RowDistribution placeAggregate(Aggregate aggregate, LogicalNode rows) {
        RowDistribution input = placeNode(rows);
        List<Expression> keys = Assignment.getValues(aggregate.keys());
        List<Expression> outputKeys = List.copyOf(Assignment.getColumns(aggregate.keys()));
        boolean hasLargeState =
                aggregate.calls().stream().anyMatch(call -> AggregateFunctions.hasLargeState(call.name()));
        if ((isGrouped(input, keys) && (hasLargeState || !needsStripes(input, rows, keys)))
                || !aggregate.calls().stream().allMatch(AggregateInvocation::isSplittable)) {
            RowDistribution grouped = groupRows(input, rows, keys);
            LogicalNode plan = LogicalNode.of(aggregate, grouped.plan());
            return new RowDistribution(
                    plan,
                    grouped.isDistributed(),
                    selectVisibleKeys(grouped.sourceKeys().stream(), plan),
                    hasSingleSource ? null : grouped.sourceNames(),
                    grouped.nodeKeys());
        }

        Aggregate twoPhase = new Aggregate(aggregate.keys(), aggregate.calls(), true);
        long maxGroupCount = minExchangeRowCount / GATHERED_ROW_DIVISOR;
        if (hasSingleSource
                || keys.isEmpty()
                || !isLarge(rows)
                || (estimator.estimateMaxGroupCount(rows, keys) <= (double) maxGroupCount && !hasLargeState)) {
            return RowDistribution.ofGateway(LogicalNode.of(twoPhase, gatherRows(input)));
        }
        boolean hasManySampledGroups = rows.listOperators().stream()
                        .anyMatch(operator -> operator instanceof Scan scan
                                && scan.statistics().sample() != null)
                && estimator.estimateGroupCount(rows, keys) > 1.5 * (double) maxGroupCount;
        Exchange exchange =
                new Exchange(keys, input.nodeKeys().findShardKey(keys), hasManySampledGroups ? 0 : maxGroupCount, 0);
        return input.withExchangedPlan(
                LogicalNode.of(twoPhase, LogicalNode.of(exchange, input.plan())),
                input.nodeKeys().applyExchange(exchange, outputKeys));
    }

    /** A long scan of the only source can run on several nodes if the gateway merges its few groups. */
    private boolean needsStripes(RowDistribution input, LogicalNode rows, List<Expression> keys) {
        return hasSingleSource
                && input.isDistributed()
                && rows.getFreeColumns().isEmpty()
                && rows.listOperators().stream()
                        .anyMatch(operator -> operator instanceof Scan scan
                                && scan.statistics().rowCount() / STRIPED_ROW_FACTOR >= minExchangeRowCount)
                && (keys.isEmpty()
                        || estimator.estimateGroupCount(rows, keys)
                                <= Math.max(MAX_SMALL_ROW_COUNT, (double) minExchangeRowCount));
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
        RowDistribution rows = placeNode(input);
        // A node that reaches the limit leaves its exchanges, which the gateway must recognize from the row count.
        boolean isPushed = rows.isDistributed()
                && limit.offset() == null
                && count != null
                && !ExpressionProperties.isVolatile(count)
                && (count instanceof Literal || !rows.hasExchange());
        return RowDistribution.ofGateway(LogicalNode.of(
                limit, gatherRows(isPushed ? rows.withPlan(LogicalNode.of(limit, rows.plan())) : rows)));
    }

    /** Applies an idempotent {@code reduction} beside the data, and again to the gathered rows. */
    private RowDistribution placeReduction(LogicalNode input, UnaryOperator<LogicalNode> reduction) {
        RowDistribution rows = placeNode(input);
        return RowDistribution.ofGateway(reduction.apply(
                rows.isDistributed() ? gatherRows(rows.withPlan(reduction.apply(rows.plan()))) : rows.plan()));
    }

    private RowDistribution placeSetOperation(LogicalNode node, SetOperation operation, List<RowDistribution> inputs) {
        if ((operation.kind() == SetOperator.UNION || hasSingleSource)
                && inputs.stream().allMatch(RowDistribution::isDistributed)
                // A union would keep the gateway from finishing small groupings itself.
                && (isLarge(node) || inputs.stream().noneMatch(RowDistribution::hasExchange))) {
            return RowDistribution.ofDistributed(
                    new LogicalNode(
                            operation,
                            inputs.stream().map(RowDistribution::plan).toList()),
                    List.of(),
                    NodeKeys.NONE,
                    inputs);
        }
        if (inputs.stream().allMatch(RowDistribution::isDistributed)
                && node.getInputs().stream().anyMatch(this::isLarge)
                && hasEqualHashes(operation)) {
            List<LogicalNode> exchanged = IntStream.range(0, inputs.size())
                    .mapToObj(index -> LogicalNode.of(
                            new Exchange(operation.inputValues().get(index), List.of(), 0, 0),
                            inputs.get(index).plan()))
                    .toList();
            return RowDistribution.ofDistributed(
                    new LogicalNode(operation, exchanged), List.of(), NodeKeys.NONE, inputs);
        }
        return RowDistribution.ofGateway(
                new LogicalNode(operation, inputs.stream().map(this::gatherRows).toList()));
    }

    /** Each input is hashed by its own types, and computes its values again after the exchange. */
    private static boolean hasEqualHashes(SetOperation operation) {
        return !operation.columns().isEmpty()
                && operation.inputValues().stream()
                                .map(values ->
                                        values.stream().map(Expression::type).toList())
                                .distinct()
                                .count()
                        == 1
                && OperatorRewriter.getExpressions(operation).stream().noneMatch(ExpressionProperties::isVolatile);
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
            return RowDistribution.ofDistributed(
                    plan,
                    selectVisibleKeys(keys, plan),
                    new NodeKeys(NodeKeys.uniteShardKeys(left, right), List.of()),
                    List.of(left, right));
        }
        boolean prefersBroadcast = left.isDistributed()
                && join.type().canReplicateRight()
                && !readsRecursiveTable(rightInput)
                && isBroadcastCheaper(leftInput, rightInput);
        long probeRowCount = (long) estimator.estimateRowCount(leftInput);
        JoinExchanges exchanges = new JoinExchanges(join, left, right);
        boolean avoidsTransfer = (!prefersBroadcast && !isLookupJoin(join, leftInput, rightInput))
                || (exchanges.isOnShardKey() && estimator.estimateRowCount(rightInput) > MAX_SMALL_ROW_COUNT);
        if (exchanges.isPossible()
                && (isLarge(rightInput)
                        || (avoidsTransfer && hasRows(leftInput, minExchangeRowCount / GATHERED_ROW_DIVISOR)))) {
            return exchanges.placeJoin(
                    probeRowCount / ExchangeJoin.REPLICATION_COST_RATIO, prefersBroadcast, probeRowCount);
        }
        if (prefersBroadcast) {
            return left.withPlan(LogicalNode.of(
                    join, left.plan(), LogicalNode.of(new Broadcast(probeRowCount, true), gatherRows(right))));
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

    /** Returns whether the few keys of {@code build}, which a join on the gateway passes to the scan of {@code probe}, leave it few rows. */
    private boolean isLookupJoin(Join join, LogicalNode probe, LogicalNode build) {
        return estimator.estimateRowCount(build) * MAX_ESTIMATE_ERROR <= ColumnCondition.MAX_VALUE_COUNT
                && join.type() != JoinType.FULL
                && join.conjuncts().stream()
                        .anyMatch(conjunct ->
                                !JoinConditions.getEqualColumns(conjunct).isEmpty())
                && probe.listOperators().stream()
                        .allMatch(operator ->
                                operator instanceof Scan || operator instanceof Filter || operator instanceof Compute)
                && estimator.estimateRowCount(LogicalNode.of(join.withType(JoinType.INNER), probe, build))
                        <= MAX_SMALL_ROW_COUNT;
    }

    private boolean isBroadcastCheaper(LogicalNode probe, LogicalNode build) {
        double buildRowCount = estimator.estimateRowCount(build);
        // Statistics lag behind a load, so a small estimate for the probe side is no reason to gather it.
        return buildRowCount <= MAX_SMALL_ROW_COUNT
                || buildRowCount * ExchangeJoin.REPLICATION_COST_RATIO <= estimator.estimateRowCount(probe);
    }

    private boolean readsRecursiveTable(LogicalNode plan) {
        return plan.listOperators().stream()
                .anyMatch(operator -> operator instanceof CteScan scan && !estimator.hasDefinition(scan));
    }
}
