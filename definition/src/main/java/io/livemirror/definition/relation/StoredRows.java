package io.livemirror.definition.relation;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans internal queries on the rows that a mirrored table stores, with its hidden columns and whatever its sources' definitions are. */
public final class StoredRows {
    private StoredRows() {}

    /** Returns the name that the column {@code columnId} has in such a query. */
    public static String formatColumnName(int columnId) {
        return "c" + columnId;
    }

    /** {@code sql} names {@code table} by {@link BindingRegistry#formatName}. A user's query must have chosen {@code snapshot} before. */
    public static QueryRequest createRequest(
            Catalog catalog,
            TableSchema table,
            String sql,
            SnapshotOptions options,
            @Nullable TransactionSnapshot snapshot) {
        List<ColumnSchema> columns = table.columns().stream()
                .map(column -> new ColumnSchema(
                        column.id(),
                        formatColumnName(column.id()),
                        // The bounds of a range partition are evaluated only in the collation C.
                        column.type().removeCollation(),
                        column.nullable(),
                        column.defaultText(),
                        column.formerScale()))
                .toList();
        CatalogEditor editor = new CatalogEditor(catalog);
        editor.putTable(new TableDefinition(
                new TableSchema(
                        table.id(), table.version(), table.schemaName(), table.name(), columns, table.keyColumnIds()),
                List.of(),
                0));
        // The bindings guard users' queries against the states that a connector's query helps to repair.
        editor.setBindings(BindingRegistry.EMPTY);
        for (SourceDefinition source : catalog.sources().values()) {
            if (source.origin() != null) {
                editor.putSource(source.withOrigin(source.origin().withUnpublishedByName(null)));
            }
        }
        Catalog edited = editor.getCatalog();
        RelationLookup lookup =
                new CatalogLookup(edited, new SearchPath(List.of()), _ -> new RelationStatistics(0, Map.of()));
        PlanNode plan = new CachingQueryPlanner()
                .planQuery(sql, SqlParser.parseSelect(sql), List.of(), lookup)
                .plan();
        return new QueryRequest(
                plan, edited, EvaluationContext.UTC, _ -> List.of(), options, _ -> 0, snapshot, false, 0, 0, false);
    }
}
