package io.livemirror.sql.optimizer;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionProperties;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.Query.SetOperator;
import io.livemirror.sql.logical.AggregateInvocation;
import io.livemirror.sql.logical.Assignment;
import io.livemirror.sql.logical.ColumnAllocator;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Aggregate;
import io.livemirror.sql.logical.LogicalOperator.Compute;
import io.livemirror.sql.logical.LogicalOperator.Join;
import io.livemirror.sql.logical.LogicalOperator.SetOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Rewrites a chain of INTERSECT and EXCEPT as one grouping of all inputs, whose partial step removes duplicates beside the data. */
record SetOperationRewriter(ColumnAllocator allocator) {
    /** An input, which a result row must be in if it {@code isRequired}, and otherwise must not. */
    private record Branch(LogicalNode plan, List<Expression> values, boolean isRequired) {}

    LogicalNode rewritePlan(LogicalNode node) {
        if (!(node.getOperator() instanceof SetOperation operation) || !isRewritable(operation)) {
            return node.mapInputs(this::rewritePlan);
        }
        List<Branch> branches = new ArrayList<>();
        collectBranches(new Branch(node, List.copyOf(operation.columns()), true), branches);
        List<ColumnReference> columns = new ArrayList<>(operation.columns());
        List<List<Expression>> inputValues = new ArrayList<>();
        List<AggregateInvocation> calls = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (int index = 0; index < branches.size(); index++) {
            List<Expression> values = new ArrayList<>(branches.get(index).values);
            values.addAll(Collections.nCopies(branches.size(), Literal.FALSE));
            values.set(columns.size(), Literal.TRUE);
            inputValues.add(values);
            columns.add(allocator.allocateColumn(DataType.BOOLEAN));
            // A group that no excluded input has must be from the only required one.
            if (index > 0 || branches.stream().filter(Branch::isRequired).count() > 1) {
                ColumnReference isPresent = allocator.allocateColumn(DataType.BOOLEAN);
                calls.add(AggregateInvocation.of(isPresent, "bool_or", List.of(columns.getLast())));
                conjuncts.add(branches.get(index).isRequired ? isPresent : new Expression.Not(isPresent));
            }
        }
        return LogicalNode.of(
                        new Aggregate(
                                operation.columns().stream()
                                        .map(allocator::createKey)
                                        .toList(),
                                calls),
                        new LogicalNode(
                                new SetOperation(SetOperator.UNION, true, columns, inputValues),
                                branches.stream().map(Branch::plan).toList()))
                .addFilter(conjuncts);
    }

    /** Equal values with several forms must come from the left input, which a grouping does not guarantee. */
    private static boolean isRewritable(SetOperation operation) {
        return operation.kind() != SetOperator.UNION
                && !operation.isAll()
                && !operation.columns().isEmpty()
                && operation.columns().stream().allMatch(column -> EqualValues.hasOneForm(column.type()));
    }

    private void collectBranches(Branch branch, List<Branch> branches) {
        LogicalNode node = branch.plan;
        if (branch.isRequired
                && node.getOperator() instanceof SetOperation operation
                && isRewritable(operation)
                && branch.values.equals(List.<Expression>copyOf(operation.columns()))) {
            collectBranches(new Branch(node.getInput(), operation.inputValues().getFirst(), true), branches);
            collectBranches(
                    new Branch(
                            node.getSecondInput(),
                            operation.inputValues().getLast(),
                            operation.kind() == SetOperator.INTERSECT),
                    branches);
        } else if (node.listOperators().stream()
                                .dropWhile(Compute.class::isInstance)
                                .findFirst()
                                .orElseThrow()
                        instanceof Join
                && branch.values.stream().noneMatch(ExpressionProperties::isVolatile)) {
            // Its own grouping can move below its joins.
            List<Assignment> keys =
                    branch.values.stream().map(allocator::createKey).toList();
            branches.add(new Branch(
                    LogicalNode.of(new Aggregate(keys.stream().distinct().toList(), List.of()), rewritePlan(node)),
                    List.copyOf(Assignment.getColumns(keys)),
                    branch.isRequired));
        } else {
            branches.add(new Branch(rewritePlan(node), branch.values, branch.isRequired));
        }
    }
}
