package io.livemirror.execution.executor;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyList;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.KeyLookups;
import java.util.ArrayList;
import java.util.List;

/** Gives a fragment the few keys of a join on the gateway, as an IN list in its scan. */
record KeyListPushdown(GatewayServices gateway) {
    PlanNode addKeyLists(PlanNode node, List<ColumnFilter> filters) {
        if (filters.isEmpty()) {
            return node;
        }
        return switch (node) {
            case PlanNode.Project project ->
                new PlanNode.Project(
                        addKeyLists(
                                project.input(),
                                ColumnFilter.remapColumns(
                                        filters, column -> PlanNodes.findInputColumn(project, column))),
                        project.expressions());
            case PlanNode.Filter filter ->
                new PlanNode.Filter(addKeyLists(filter.input(), filters), filter.predicate());
            case PlanNode.TableScan scan -> restrictScan(scan, filters);
            default -> node;
        };
    }

    private PlanNode restrictScan(PlanNode.TableScan scan, List<ColumnFilter> filters) {
        List<Expression> conjuncts = new ArrayList<>();
        for (ColumnFilter filter : filters) {
            if (filter.values() instanceof KeyList keys) {
                List<Expression> values = List.copyOf(keys.toLiterals());
                conjuncts.add(new Expression.InList(
                        new Expression.ColumnReference(
                                filter.column(), PlanNodes.getColumnTypes(scan).get(filter.column())),
                        values.isEmpty() ? List.of(Literal.ofNull(keys.type())) : values));
            }
        }
        if (conjuncts.isEmpty()) {
            return scan;
        }
        if (scan.filter() != null) {
            conjuncts.addAll(Expressions.splitConjuncts(scan.filter()));
        }
        PlanNode.TableScan restricted = new PlanNode.TableScan(
                scan.table(),
                scan.columnIds(),
                scan.outputColumnCount(),
                Expressions.combineConjuncts(conjuncts),
                scan.sample());
        // A key set filters longs faster than an IN list does.
        return filters.stream().noneMatch(filter -> filter.values() instanceof KeySet)
                        || KeyLookups.isLookup(
                                restricted,
                                gateway.listIndexedColumnIds(scan.table().id()))
                ? restricted
                : scan;
    }
}
