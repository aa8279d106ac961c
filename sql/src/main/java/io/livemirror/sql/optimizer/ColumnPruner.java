package io.livemirror.sql.optimizer;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.BindReference;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.CteScan;
import io.livemirror.sql.logical.LogicalOperator.DistinctOn;
import io.livemirror.sql.logical.LogicalOperator.Filter;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.Limit;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import io.livemirror.sql.logical.LogicalOperator.Sort;
import io.livemirror.sql.logical.LogicalOperator.TableFunction;
import io.livemirror.sql.logical.LogicalOperator.Window;
import io.livemirror.sql.logical.LogicalOperator.With;
import java.util.List;
import java.util.stream.IntStream;

/** Removes the computed columns, subqueries and sorts that do not affect a query's result. */
final class ColumnPruner {
    private ColumnPruner() {}

    static LogicalNode prunePlan(LogicalNode plan, ColumnSet outputs) {
        return pruneNode(plan, outputs, true);
    }

    private static LogicalNode pruneNode(LogicalNode node, ColumnSet required, boolean isOrderRequired) {
        if (node.getOperator() instanceof With with && with.isPairwise()) {
            return prunePairwiseInput(
                    with, node.getInput(), pruneNode(node.getSecondInput(), required, false), required);
        }
        LogicalOperator operator = pruneOperator(node.getOperator(), required);
        if (isRedundant(operator, node, required, isOrderRequired)) {
            return pruneNode(node.getInput(), required, isOrderRequired);
        }
        if (operator instanceof Aggregate aggregate
                && aggregate.keys().isEmpty()
                && aggregate.calls().isEmpty()) {
            return LogicalNode.createEmptyRow();
        }
        LogicalNode pruned = new LogicalNode(operator, node.getInputs());
        ColumnSet inputColumns = pruned.findRequiredInputColumns(required);
        boolean isInputOrderRequired = switch (operator) {
            case Limit limit -> isOrderRequired || !limit.equals(Limit.BARRIER);
            case DistinctOn _ -> true;
            case Filter _, Compute _, TableFunction _, With _, BindReference _ -> isOrderRequired;
            case Join _ -> isOrderRequired && node.joinsSideEffectPerRow();
            default -> false;
        };
        pruned = pruned.mapInputs(input -> pruneNode(input, inputColumns, isInputOrderRequired));
        return operator instanceof BindReference bind
                        && pruned.getSecondInput().listExpressions().stream().noneMatch(bind::isReadBy)
                ? pruned.getSecondInput()
                : pruned;
    }

    /** Materializes only the columns of {@code input} that {@code body} or its consumer reads. */
    private static LogicalNode prunePairwiseInput(With with, LogicalNode input, LogicalNode body, ColumnSet required) {
        ColumnSet usedColumns = required.unite(ColumnSet.of(body.listExpressions()));
        List<CteScan> scans = body.listOperators().stream()
                .filter(operator -> operator instanceof CteScan scan && scan.cteId() == with.cteId())
                .map(CteScan.class::cast)
                .toList();
        List<Integer> indexes = IntStream.range(0, with.values().size())
                .filter(index -> scans.stream()
                        .anyMatch(scan -> usedColumns.contains(scan.columns().get(index))))
                .boxed()
                .toList();
        List<Expression> values = indexes.stream().map(with.values()::get).toList();
        return LogicalNode.of(
                new With(with.cteId(), values, true, true),
                pruneNode(input, ColumnSet.of(values), false),
                body.rewriteBottomUp(node -> node.getOperator() instanceof CteScan scan && scans.contains(scan)
                        ? LogicalNode.of(new CteScan(
                                scan.cteId(),
                                indexes.stream().map(scan.columns()::get).toList()))
                        : node));
    }

    private static LogicalOperator pruneOperator(LogicalOperator operator, ColumnSet required) {
        return switch (operator) {
            case Compute compute ->
                new Compute(compute.assignments().stream()
                        .filter(assignment -> required.contains(assignment.column())
                                || ExpressionProperties.hasSideEffect(assignment.value()))
                        .toList());
            case Aggregate aggregate ->
                new Aggregate(
                        aggregate.keys(),
                        aggregate.calls().stream()
                                .filter(call -> required.contains(call.column()))
                                .toList());
            case Window window ->
                new Window(
                        window.partitionKeys(),
                        window.orderKeys(),
                        window.calls().stream()
                                .filter(call -> required.contains(call.call().column()))
                                .toList());
            case TableFunction function
            when function.ordinality() != null && !required.contains(function.ordinality()) ->
                new TableFunction(function.call(), function.columns(), null);
            case SetOperation union
            when union.kind() == SetOperator.UNION -> {
                List<Integer> indexes = IntStream.range(0, union.columns().size())
                        .filter(index -> required.contains(union.columns().get(index)))
                        .boxed()
                        .toList();
                yield new SetOperation(
                        SetOperator.UNION,
                        true,
                        indexes.stream().map(union.columns()::get).toList(),
                        union.inputValues().stream()
                                .map(values -> indexes.stream().map(values::get).toList())
                                .toList());
            }
            default -> operator;
        };
    }

    private static boolean isRedundant(
            LogicalOperator operator, LogicalNode node, ColumnSet required, boolean isOrderRequired) {
        return switch (operator) {
            case Compute compute -> compute.assignments().isEmpty();
            case Window window -> window.calls().isEmpty();
            case Sort _ -> !isOrderRequired;
            case Join join ->
                (join.type() == JoinType.MARK || join.type() == JoinType.SINGLE)
                        && !required.intersects(
                                node.getOutputColumns().subtract(node.getInput().getOutputColumns()));
            default -> false;
        };
    }
}
