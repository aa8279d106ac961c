package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.TableSample;
import io.livemirror.execution.scan.GatewayTables;
import io.livemirror.sql.ast.FromItem;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.binder.FromBinder.BoundFrom;
import io.livemirror.sql.logical.LogicalNode;
import io.livemirror.sql.logical.LogicalOperator;
import io.livemirror.sql.logical.LogicalOperator.Scan;
import io.livemirror.sql.logical.LogicalOperator.VirtualScan;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a name in a FROM clause to a WITH query, a table or a view, and records what the query reads of it. */
final class RelationBinder {
    private static final String SOURCE_COLUMN_NAME = "_source";
    /** The syntax tree, bound expressions and plan of a view, which exist once for each reference to it. */
    private static final int BYTES_PER_VIEW_CHARACTER = 32;

    private final BindingContext context;

    RelationBinder(BindingContext context) {
        this.context = context;
    }

    BoundFrom bindTable(FromItem.Table table, Scope scope) {
        context.allocator.reserveColumnSets();
        QualifiedName name = table.name();
        Scope.CommonTable commonTable = name.schemaName() == null ? scope.findCommonTable(name.name()) : null;
        if (commonTable != null) {
            refuseSample(table);
            return BoundFrom.of(
                    CommonTableBinder.bindScan(commonTable, context.allocator), null, name.name(), table.alias());
        }
        Relation relation = context.getLookup().findRelation(name.schemaName(), name.name());
        if (relation == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
        }
        Set<String> readColumnNames = new LinkedHashSet<>();
        context.reads.add(new RelationRead(
                relation,
                Collections.unmodifiableSet(readColumnNames),
                context.openViews.reversed().stream()
                        .filter(open -> !context.openPolicies.contains(open))
                        .findFirst()
                        .map(ViewExpansion::getView)
                        .orElse(null),
                context.openPolicies.contains(context.openViews.peekLast())));
        List<Relation.Policy> policies = relation instanceof Relation.MirroredTable secured ? secured.policies() : null;
        ViewExpansion enclosingView = context.openViews.peekLast();
        ViewBinding.Reference reference = enclosingView == null || relation instanceof Relation.VirtualTable
                ? null
                : enclosingView.findReference(name);
        if (enclosingView != null && reference != null && relation instanceof Relation.MirroredTable mirroredTable) {
            relation = enclosingView.addDroppedColumns(mirroredTable, reference);
        }
        if (!(relation instanceof Relation.MirroredTable)) {
            refuseSample(table);
        }
        TableSample sample =
                table.sample() == null ? null : new SampleBinder(context, scope).bindSample(table.sample());
        BoundQuery query = switch (relation) {
            case Relation.MirroredTable writableTable
            when writableTable.isWritable() -> bindWritableTable(writableTable.schema(), sample);
            case Relation.MirroredTable mirroredTable -> bindMirroredTable(mirroredTable, sample);
            case Relation.VirtualTable virtualTable -> bindVirtualTable(virtualTable);
            case Relation.View view -> bindView(view, name.position());
        };
        if (policies != null) {
            query = query.withPlan(addBarrier(
                    new PolicyBinder(context).filterRows((Relation.MirroredTable) relation, query, policies)));
        }
        List<NamedColumn> columns = query.columns().stream()
                .map(column -> new NamedColumn(
                        column.name(),
                        column.value(),
                        column.fields(),
                        column.isHidden(),
                        () -> readColumnNames.add(column.name())))
                .toList();
        if (enclosingView != null && reference != null) {
            columns = enclosingView.restoreColumns(name, relation, columns, reference);
        }
        String schemaName = switch (relation) {
            case Relation.MirroredTable mirroredTable -> mirroredTable.schema().schemaName();
            case Relation.VirtualTable virtualTable -> virtualTable.schemaName();
            case Relation.View view -> view.schemaName();
        };
        return BoundFrom.of(new BoundQuery(query.plan(), columns), schemaName, name.name(), table.alias());
    }

    private static void refuseSample(FromItem.Table table) {
        if (table.sample() != null) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "TABLESAMPLE clause can only be applied to tables and materialized views");
        }
    }

    private BoundQuery bindMirroredTable(Relation.MirroredTable table, @Nullable TableSample sample) {
        TableSchema schema = table.schema();
        List<NamedColumn> columns = new ArrayList<>();
        schema.columns().forEach(column -> columns.add(createColumn(column.name(), column.type())));
        columns.add(new NamedColumn(
                SOURCE_COLUMN_NAME, context.allocator.allocateColumn(DataType.TEXT), List.of(), true, () -> {}));
        Scan scan = new Scan(table, context.getLookup().getStatistics(schema.id()), getReferences(columns), sample);
        recordPrimaryKey(scan);
        String referenceSourceName = table.referenceSourceName();
        List<Expression> conjuncts = referenceSourceName == null
                ? List.of()
                : List.of(new Expression.Comparison(
                        ComparisonOperator.EQUAL, scan.getSourceColumn(), Literal.ofText(referenceSourceName)));
        return new BoundQuery(LogicalNode.of(scan).addFilter(conjuncts), columns);
    }

    private BoundQuery bindWritableTable(TableSchema schema, @Nullable TableSample sample) {
        List<NamedColumn> columns = new ArrayList<>();
        schema.columns().forEach(column -> columns.add(createColumn(column.name(), column.type())));
        columns.add(new NamedColumn(
                GatewayTables.ROW_ID_COLUMN.name(),
                context.allocator.allocateColumn(DataType.BIGINT),
                List.of(),
                true,
                () -> {}));
        TableSchema scanned = new TableSchema(
                schema.id(),
                schema.version(),
                schema.schemaName(),
                schema.name(),
                Stream.concat(schema.columns().stream(), Stream.of(GatewayTables.ROW_ID_COLUMN))
                        .toList(),
                schema.keyColumnIds());
        // A scan ends with the source column, which no name refers to here.
        Scan scan = new Scan(
                new Relation.MirroredTable(scanned, List.of(), null, true),
                context.getLookup().getStatistics(schema.id()),
                Stream.concat(
                                getReferences(columns).stream(),
                                Stream.of(context.allocator.allocateColumn(DataType.TEXT)))
                        .toList(),
                sample);
        recordPrimaryKey(scan);
        return new BoundQuery(LogicalNode.of(scan), columns);
    }

    private void recordPrimaryKey(Scan scan) {
        TableSchema schema = scan.table().schema();
        List<ColumnReference> primaryKey = scan.findColumns(schema.keyColumnIds());
        if (!primaryKey.isEmpty()) {
            scan.columns()
                    .subList(0, schema.columns().size())
                    .forEach(column -> context.primaryKeys.put(column.index(), primaryKey));
        }
    }

    private BoundQuery bindVirtualTable(Relation.VirtualTable table) {
        List<NamedColumn> columns = table.columns().stream()
                .map(column -> createColumn(column.name(), column.type()))
                .toList();
        return new BoundQuery(
                LogicalNode.of(new VirtualScan(table.schemaName() + "." + table.name(), getReferences(columns))),
                columns);
    }

    private BoundQuery bindView(Relation.View view, int position) {
        if (context.openViews.stream().anyMatch(open -> open.getView().equals(view))) {
            throw new LivemirrorException(
                    SqlState.INVALID_RECURSION, "infinite recursion detected in view \"" + view.name() + "\"");
        }
        ThreadBudget.holdBytes(
                (long) BYTES_PER_VIEW_CHARACTER * view.queryText().length());
        ViewExpansion expansion = new ViewExpansion(context, view);
        context.openViews.addLast(expansion);
        try {

            BoundQuery query = expansion.bindQuery();

            List<NamedColumn> columns = NamedColumn.renameColumns(view.name(), query.columns(), view.columnNames());
            return new BoundQuery(
                    addBarrier(query.plan()),
                    columns.subList(0, view.columnNames().size()));
        } catch (LivemirrorException exception) {
            // The error's own position is in the view's text, which the client does not have.
            throw new LivemirrorException(
                    exception.getSqlState(),
                    exception.getMessage() + " (in view \"" + view.name() + "\")",
                    position,
                    exception);
        } finally {
            context.openViews.removeLast();
        }
    }

    private static LogicalNode addBarrier(LogicalNode view) {
        boolean filtersRows = view.listOperators().stream()
                .anyMatch(operator -> operator instanceof LogicalOperator.Filter
                        || operator instanceof LogicalOperator.Join
                        || operator instanceof LogicalOperator.TableFunction);
        return filtersRows && !view.hasExactlyOneRow() ? LogicalNode.of(LogicalOperator.Limit.BARRIER, view) : view;
    }

    private NamedColumn createColumn(String name, DataType type) {
        return NamedColumn.of(name, context.allocator.allocateColumn(type));
    }

    private static List<ColumnReference> getReferences(List<NamedColumn> columns) {
        return columns.stream().map(column -> (ColumnReference) column.value()).toList();
    }
}
