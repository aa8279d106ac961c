package io.livemirror.sql.physical;

import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.sql.logical.ColumnSet;
import io.livemirror.sql.logical.JoinConditions;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator.Exchange;
import io.livemirror.sql.logical.LogicalOperator.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts a logical join to a hash join, or to an Apply if it is dependent. */
record JoinConverter(PhysicalPlanner planner) {

    Layout convertJoin(LogicalNode node, Join join, ColumnSet required) {
        if (node.isDependentJoin()) {
            return convertDependentJoin(node, join, required);
        }
        List<Comparison> equalities = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression conjunct : join.conjuncts()) {
            Comparison equality = JoinConditions.orientEquality(
                    conjunct,
                    node.getInput().getOutputColumns(),
                    node.getSecondInput().getOutputColumns());
            if (equality == null) {
                conditions.add(conjunct);
            } else {
                equalities.add(equality);
            }
        }
        ColumnSet keptColumns = required.unite(ColumnSet.of(conditions));
        ColumnSet inputColumns =
                keptColumns.unite(ColumnSet.of(equalities)).unite(ColumnSet.of(join.membershipTests()));
        ProjectionBuilder left = projectInput(skipExchange(node.getInput()), inputColumns);
        ProjectionBuilder right = projectInput(skipExchange(node.getSecondInput()), inputColumns);
        List<JoinKey> keys = new ArrayList<>();
        for (Comparison equality : equalities) {
            keys.add(new JoinKey(
                    left.findOrAddValue(equality.left()),
                    right.findOrAddValue(equality.right()),
                    equality.operator() == ComparisonOperator.EQUAL
                            ? JoinKey.NullMode.NO_MATCH
                            : JoinKey.NullMode.EQUAL));
        }
        for (Expression test : join.membershipTests()) {
            keys.add(new JoinKey(
                    left.findOrAddValue(((Comparison) test).left()),
                    right.findOrAddValue(((Comparison) test).right()),
                    JoinKey.NullMode.UNKNOWN));
        }
        Layout leftLayout = buildInput(node.getInput(), left);
        Layout rightLayout = buildInput(node.getSecondInput(), right);
        Expression condition = conditions.isEmpty()
                ? null
                : Layout.resolveColumns(
                        Expressions.combineConjuncts(conditions),
                        Stream.concat(leftLayout.columnIds().stream(), rightLayout.columnIds().stream())
                                .toList());
        List<Integer> columnIds = getOutputIds(join, leftLayout, rightLayout);
        ColumnSet outputs = required.intersect(node.getOutputColumns());
        List<Integer> outputPositions = IntStream.range(0, columnIds.size())
                .filter(position -> columnIds.get(position) != Layout.TEMPORARY_COLUMN_ID
                        && outputs.containsId(columnIds.get(position)))
                .boxed()
                .toList();
        return new Layout(
                new PlanNode.Join(
                        leftLayout.plan(),
                        rightLayout.plan(),
                        join.type(),
                        keys,
                        condition,
                        outputPositions,
                        join.isColocated()),
                outputPositions.stream().map(columnIds::get).toList());
    }

    private static LogicalNode skipExchange(LogicalNode input) {
        return input.getOperator() instanceof Exchange ? input.getInput() : input;
    }

    /** A join runs the exchanges of its inputs itself, so no projection may be between them. */
    private static Layout buildInput(LogicalNode input, ProjectionBuilder projection) {
        return input.getOperator() instanceof Exchange exchange
                ? PhysicalPlanner.addExchange(exchange, projection)
                : projection.buildLayout();
    }

    private ProjectionBuilder projectInput(LogicalNode input, ColumnSet columns) {
        return new ProjectionBuilder(planner.convertNode(input, columns), columns);
    }

    private Layout convertDependentJoin(LogicalNode node, Join join, ColumnSet required) {
        if (!join.membershipTests().isEmpty()) {
            throw new IllegalStateException("a dependent join has membershipTests=" + join.membershipTests());
        }
        LogicalNode subquery = node.getSecondInput().addFilter(join.conjuncts());
        Layout input = projectInput(node.getInput(), node.findRequiredInputColumns(required))
                .buildLayout();
        Layout rows = projectInput(subquery, required.intersect(subquery.getOutputColumns()))
                .buildLayout();
        List<Integer> referenceIds = subquery.getFreeColumns()
                .intersect(node.getInput().getOutputColumns())
                .getIds();
        return new Layout(
                new PlanNode.Apply(
                        input.plan(),
                        rows.plan(),
                        join.type(),
                        referenceIds.stream().map(input.columnIds()::indexOf).toList(),
                        referenceIds),
                getOutputIds(join, input, rows));
    }

    private static List<Integer> getOutputIds(Join join, Layout left, Layout right) {
        List<Integer> columnIds = new ArrayList<>(join.type().hasLeftColumns() ? left.columnIds() : List.of());
        if (join.mark() != null) {
            columnIds.add(join.mark().index());
        } else if (join.type().hasRightColumns()) {
            columnIds.addAll(right.columnIds());
        }
        return columnIds;
    }
}
