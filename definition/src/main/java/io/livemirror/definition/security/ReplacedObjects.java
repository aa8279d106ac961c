package io.livemirror.definition.security;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ColumnIdentities;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells whether what a query reads in one catalog is what the rights of another catalog were granted on. */
final class ReplacedObjects {
    private ReplacedObjects() {}

    /**
     * Describes a view, table or column of {@code reads} that {@code current} lacks or has replaced, or returns null. It ignores the
     * relations from {@code firstIgnoredId} on.
     */
    @SuppressWarnings("ReferenceEquality")
    static @Nullable String findObject(List<RelationRead> reads, Catalog planned, Catalog current, int firstIgnoredId) {
        if (planned == current) {
            return null;
        }
        for (RelationRead read : reads) {
            int relationId = SearchPath.getRelationId(planned, read.relation());
            String description = relationId >= firstIgnoredId
                    ? null
                    : switch (read.relation()) {
                        case Relation.MirroredTable table -> findInTable(table.schema(), read, planned, current);
                        case Relation.View view ->
                            isSameView(
                                            Objects.requireNonNull(
                                                    planned.views().get(relationId)),
                                            current.views().get(relationId))
                                    ? null
                                    : "view " + view.name();
                        case Relation.VirtualTable _ -> null;
                    };
            if (description != null) {
                return description;
            }
        }
        return null;
    }

    private static @Nullable String findInTable(
            TableSchema table, RelationRead read, Catalog planned, Catalog current) {
        TableSchema currentTable = current.findTableSchema(table.id());
        if (currentTable == null
                || !planned.bindings()
                        .getReplacingOids(table.id())
                        .equals(current.bindings().getReplacingOids(table.id()))) {
            return "table " + table.name();
        }
        TableSchema visible = HiddenColumns.removeFrom(currentTable);
        TableSchema formerlyVisible =
                HiddenColumns.removeFrom(Objects.requireNonNull(planned.findTableSchema(table.id())));
        ColumnIdentities identities = planned.bindings().getColumnIdentities(table.id());
        ColumnIdentities currentIdentities = current.bindings().getColumnIdentities(table.id());
        Set<Integer> sourceIds =
                identities.equals(currentIdentities) ? Set.of() : ColumnIdentities.listSourceIds(planned, table.id());
        return table.columns().stream()
                .filter(column -> read.columnNames().contains(column.name()))
                // A view can read a column that was hidden already.
                .filter(column -> formerlyVisible.findColumnIndex(column.id()) >= 0
                        && identities.listLaterIds(sourceIds, column.id(), currentIdentities).stream()
                                .anyMatch(id -> visible.findColumnIndex(id) < 0))
                .map(column -> "column " + column.name() + " of table " + table.name())
                .findFirst()
                .orElse(null);
    }

    private static boolean isSameView(ViewDefinition planned, @Nullable ViewDefinition current) {
        return current != null
                && planned.hasSameQuery(current)
                && planned.referencedRelationIds().equals(current.referencedRelationIds());
    }
}
