package io.livemirror.cluster.query;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.HiddenColumns;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableBinding;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.catalog.TableOrigin;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Refuses a scan of a table or a column that one of the query's PostgreSQL sources has, but does not fill. */
final class BindingChecker {
    private BindingChecker() {}

    /** {@code latest} was read after the snapshot was chosen, so it has every definition that the snapshot's rows need. */
    static void checkScans(QueryRequest request, Catalog latest, QuerySnapshot snapshot) {
        Catalog planned = request.catalog();
        Catalog catalog = latest.version() > planned.version() ? latest : planned;
        PlanNodes.visitNodes(request.plan(), node -> {
            if (node instanceof TableScan scan
                    && (planned.bindings().origins().containsKey(scan.table().id())
                            || catalog.bindings()
                                    .origins()
                                    .containsKey(scan.table().id()))) {
                checkScan(scan, catalog, snapshot);
            }
        });
    }

    private static void checkScan(TableScan scan, Catalog catalog, QuerySnapshot snapshot) {
        String tableName = scan.table().formatName();
        TableOrigin origin = catalog.bindings().getOrigin(scan.table().id());
        if (origin.isHiddenFrom(snapshot.getSources())) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s\" does not exist until its staged source is activated".formatted(tableName));
        }
        Map<String, Integer> columnIds = mapSourceNames(scan, catalog, origin);
        IdentityHashMap<TableBinding, Optional<String>> problems = new IdentityHashMap<>();
        for (SourceDefinition source : snapshot.getSources()) {
            TableBinding binding = origin.findBinding(source.id());
            String problem = binding == null
                    ? null
                    : problems.computeIfAbsent(binding, _ -> findProblem(binding, columnIds))
                            .orElse(null);
            if (origin.awaitedSourceIds().contains(source.id())) {
                problem =
                        "another source got it in a migration that renamed a table; run that migration on this source too, or run ALTER SOURCE ... RELOAD TABLE if it will not have the table";
            }
            if (problem != null
                    || snapshot.getTimestampMicros()
                            < origin.validFromMicros().getOrDefault(source.id(), Long.MIN_VALUE)) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the load of table \"%s\" from source \"%s\" is incomplete%s"
                                .formatted(tableName, source.name(), problem == null ? "" : ": " + problem));
            }
        }
    }

    /** Returns the ids of the scanned columns by their names on the sources. */
    private static Map<String, Integer> mapSourceNames(TableScan scan, Catalog catalog, TableOrigin origin) {
        TableDefinition table = catalog.tables().get(scan.table().id());
        if (table == null) {
            throw createChangedDefinition(scan);
        }
        Map<String, Integer> columnIds = new HashMap<>();
        for (int columnId : scan.columnIds()) {
            if (columnId == TableScan.SOURCE_COLUMN_ID) {
                continue;
            }
            int index = table.schema().findColumnIndex(columnId);
            ColumnSchema column = index < 0 ? null : table.schema().columns().get(index);
            if (column == null
                    || (HiddenColumns.isHidden(column)
                            && !table.schema().keyColumnIds().contains(columnId))) {
                throw createChangedDefinition(scan);
            }
            columnIds.put(origin.sourceColumnNames().getOrDefault(columnId, column.name()), columnId);
        }
        return columnIds;
    }

    private static Optional<String> findProblem(TableBinding binding, Map<String, Integer> columnIds) {
        if (binding.problem() != null) {
            return Optional.of(binding.problem());
        }
        for (TableBinding.Column column : binding.columns()) {
            boolean fillsAnother = columnIds.getOrDefault(column.name(), column.columnId()) != column.columnId();
            if (fillsAnother || (column.problem() != null && columnIds.containsValue(column.columnId()))) {
                return Optional.of("column \"%s\" %s"
                        .formatted(column.name(), Objects.requireNonNullElse(column.problem(), "is not loaded yet")));
            }
        }
        return Optional.empty();
    }

    private static LivemirrorException createChangedDefinition(TableScan scan) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the definition of table \"%s\" changed while the query waited for its snapshot; run the query again"
                        .formatted(scan.table().formatName()));
    }
}
