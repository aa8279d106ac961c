package io.livemirror.query;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.RowMask;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Expression.Comparison;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/** Adds the {@link RowMask}s of a snapshot to the filters of a plan's scans. */
final class RowMasks {
    private final BindingRegistry bindings;
    private final QuerySnapshot snapshot;
    private final IdentityHashMap<PlanNode, PlanNode> copies = new IdentityHashMap<>();
    private boolean hasMask;

    RowMasks(BindingRegistry bindings, QuerySnapshot snapshot, PlanNode plan) {
        this.bindings = bindings;
        this.snapshot = snapshot;
        if (!bindings.origins().isEmpty()) {
            PlanNodes.visitNodes(
                    plan,
                    node -> hasMask |=
                            node instanceof TableScan scan && !listMasks(scan).isEmpty());
        }
        if (hasMask) {
            copyNode(plan);
        }
    }

    /** Returns the node that runs in place of {@code node} of the plan. */
    PlanNode getMaskedNode(PlanNode node) {
        return copies.getOrDefault(node, node);
    }

    private PlanNode copyNode(PlanNode node) {
        PlanNode copy = node instanceof TableScan scan
                ? maskScan(scan)
                : new PlanRewriter(this::copyNode, UnaryOperator.identity()).rewriteNode(node);
        copies.put(node, copy);
        return copy;
    }

    private TableScan maskScan(TableScan scan) {
        List<Integer> columnIds = new ArrayList<>(scan.columnIds());
        Expression filter = scan.filter();
        List<Expression> conjuncts = new ArrayList<>(filter == null ? List.of() : Expressions.splitConjuncts(filter));
        for (RowMask mask : listMasks(scan)) {
            for (SourceDefinition source : snapshot.getSources()) {
                if (source.id() == mask.sourceId()) {
                    conjuncts.add(createExclusion(scan.table(), columnIds, source.name(), mask.range()));
                }
            }
        }
        return new TableScan(
                scan.table(),
                columnIds,
                scan.outputColumnCount(),
                conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts),
                scan.sample());
    }

    private List<RowMask> listMasks(TableScan scan) {

        return bindings.getOrigin(scan.table().id()).masks().stream()
                .filter(mask -> {
                    long micros = snapshot.getTimestamps().getMicros(mask.sourceId());
                    return mask.fromMicros() <= micros && micros < mask.untilMicros();
                })
                .toList();
    }

    private static Expression createExclusion(
            TableSchema table, List<Integer> columnIds, String sourceName, RowMask.Range range) {
        DataType type =
                table.columns().get(table.findColumnIndex(range.columnId())).type();
        ColumnReference column = referenceColumn(columnIds, range.columnId(), type);
        List<Expression> alternatives = new ArrayList<>();
        alternatives.add(new Comparison(
                ComparisonOperator.NOT_EQUAL,
                referenceColumn(columnIds, TableScan.SOURCE_COLUMN_ID, DataType.TEXT),
                Literals.fromObject(DataType.TEXT, sourceName)));
        if (range.lower() != Long.MIN_VALUE) {
            alternatives.add(new Comparison(ComparisonOperator.LESS, column, Literal.ofLong(type, range.lower())));
        }
        if (range.upper() != Long.MAX_VALUE) {
            alternatives.add(new Comparison(ComparisonOperator.GREATER, column, Literal.ofLong(type, range.upper())));
        }
        return new Expression.Or(alternatives);
    }

    private static ColumnReference referenceColumn(List<Integer> columnIds, int columnId, DataType type) {
        if (!columnIds.contains(columnId)) {
            columnIds.add(columnId);
        }
        return new ColumnReference(columnIds.indexOf(columnId), type);
    }
}
