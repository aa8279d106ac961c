package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.GroupingSets;
import io.livemirror.sql.logical.OperatorRewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rewrites an aggregation with DISTINCT calls as two aggregations, of which the first also groups by their arguments.
 * Both can be split into partial states, so duplicates are removed beside the data. If there are several arguments,
 * a table is scanned once for each, and the rows of any other input are repeated once per argument with the others null.
 */
record DistinctAggregateRewriter(ColumnAllocator allocator) {
    /** The functions for which a null argument is the same as no row. */
    private static final Set<String> NULL_IGNORING_FUNCTIONS = Set.of("count", "sum", "avg", "min", "max");

    private static final int MAX_SCAN_COUNT = 8;

    LogicalNode rewritePlan(LogicalNode plan) {
        return plan.rewriteBottomUp(node -> node.getOperator() instanceof Aggregate aggregate && isRewritable(aggregate)
                ? rewriteAggregate(aggregate, node.getInput())
                : node);
    }

    private static boolean isRewritable(Aggregate aggregate) {
        return aggregate.calls().stream().anyMatch(AggregateInvocation::isDistinct)
                && aggregate.calls().stream()
                        .allMatch(call -> call.isDistinct()
                                ? NULL_IGNORING_FUNCTIONS.contains(call.name())
                                        && call.orderKeys().isEmpty()
                                : AggregateDecomposition.isDecomposable(call))
                && OperatorRewriter.getExpressions(aggregate).stream().noneMatch(ExpressionProperties::isVolatile);
    }

    private LogicalNode rewriteAggregate(Aggregate aggregate, LogicalNode input) {
        List<AggregateInvocation> distinctCalls = aggregate.calls().stream()
                .filter(AggregateInvocation::isDistinct)
                .toList();
        List<Expression> values = distinctCalls.stream()
                .map(DistinctAggregateRewriter::getFilteredArgument)
                .distinct()
                .toList();
        if (values.size() > 1 && values.size() <= MAX_SCAN_COUNT && isRepeatableScan(input)) {
            return aggregateSeparately(aggregate, values, input);
        }
        List<Assignment> arguments = values.stream()
                .map(values.size() == 1 ? allocator::createKey : allocator::createAssignment)
                .toList();
        AggregateDecomposition decomposition = AggregateDecomposition.of(
                aggregate.calls().stream().filter(call -> !call.isDistinct()).toList(), allocator);
        List<AggregateInvocation> upperCalls = decomposition.upperCalls();
        List<Assignment> lowerKeys = new ArrayList<>(aggregate.keys());
        LogicalNode rows = input;
        if (arguments.size() == 1) {
            lowerKeys.addAll(arguments);
        } else {
            GroupingSets sets = new GroupingSets(
                    arguments,
                    IntStream.range(0, arguments.size()).mapToObj(List::of).toList(),
                    allocator.allocateColumn(DataType.INTEGER));
            rows = LogicalNode.of(sets, input);
            OperatorRewriter.getDefinedColumns(sets).forEach(column -> lowerKeys.add(allocator.createKey(column)));
            Expression isFirstCopy =
                    new Comparison(ComparisonOperator.EQUAL, sets.setIndex(), Literal.ofLong(DataType.INTEGER, 0));
            upperCalls.replaceAll(call -> new AggregateInvocation(
                    call.column(), call.name(), call.arguments(), false, isFirstCopy, List.of()));
        }
        distinctCalls.forEach(call -> upperCalls.add(AggregateInvocation.of(
                call.column(),
                call.name(),
                List.of(arguments.get(values.indexOf(getFilteredArgument(call))).column()))));
        return decomposition.buildPlan(rows, lowerKeys, aggregate.keys(), allocator);
    }

    static boolean isRepeatableScan(LogicalNode input) {
        return input.listOperators().stream()
                        .allMatch(operator -> operator instanceof LogicalOperator.Scan
                                || operator instanceof LogicalOperator.Filter
                                || operator instanceof LogicalOperator.Compute)
                && input.listExpressions().stream().noneMatch(ExpressionProperties::isVolatile);
    }

    /** Computes the calls of each DISTINCT argument, and the other calls, over their own scan, and merges each group's rows. */
    private LogicalNode aggregateSeparately(Aggregate aggregate, List<Expression> values, LogicalNode input) {
        List<ColumnReference> keyColumns = Assignment.getColumns(aggregate.keys());
        List<LogicalNode> branches = new ArrayList<>();
        List<List<Expression>> branchOutputs = new ArrayList<>();
        for (List<AggregateInvocation> calls : aggregate.calls().stream()
                .collect(Collectors.groupingBy(
                        call -> call.isDistinct() ? values.indexOf(getFilteredArgument(call)) : values.size()))
                .values()) {
            LogicalNode branch = LogicalNode.of(new Aggregate(aggregate.keys(), calls), input);
            ColumnRenaming renaming = ColumnRenaming.ofDefinedColumns(branch, allocator);
            branches.add(rewritePlan(renaming.copyPlan(branch)));
            List<Expression> outputs = new ArrayList<>(
                    keyColumns.stream().map(renaming::renameColumn).toList());
            aggregate
                    .calls()
                    .forEach(call -> outputs.add(
                            calls.contains(call)
                                    ? renaming.renameColumn(call.column())
                                    : Literal.ofNull(call.column().type())));
            branchOutputs.add(outputs);
        }
        List<ColumnReference> columns = new ArrayList<>(keyColumns);
        List<AggregateInvocation> mergingCalls = new ArrayList<>();
        for (AggregateInvocation call : aggregate.calls()) {
            columns.add(allocator.allocateColumn(call.column().type()));
            mergingCalls.add(AggregateInvocation.of(call.column(), "any_value", List.of(columns.getLast())));
        }
        return LogicalNode.of(
                new Aggregate(keyColumns.stream().map(allocator::createKey).toList(), mergingCalls),
                new LogicalNode(
                        new LogicalOperator.SetOperation(SetOperator.UNION, true, columns, branchOutputs), branches));
    }

    private static Expression getFilteredArgument(AggregateInvocation call) {
        Expression argument = call.arguments().getFirst();
        return call.filter() == null
                ? argument
                : new Expression.Case(
                        List.of(new Expression.When(call.filter(), argument)),
                        Literal.ofNull(argument.type()),
                        argument.type());
    }
}
