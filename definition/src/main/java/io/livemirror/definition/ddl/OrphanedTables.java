package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Fails a table that a later source lacks, but can have under another name. Its queries would silently omit that source's rows. */
public final class OrphanedTables {
    private OrphanedTables() {}

    /** {@code before} is the catalog to which {@code editor} has added the source {@code sourceId} and its tables. */
    static void checkCreatedTables(Catalog before, CatalogEditor editor, int sourceId, Consumer<String> notices) {
        Catalog after = editor.getCatalog();
        awaitSource(
                editor,
                sourceId,
                listTables(after, id -> before.tables().containsKey(id)),
                listTables(after, id -> !before.tables().containsKey(id)),
                notices);
    }

    /** A later source replaces a dropped one if it is staged, or has shared a table with it. */
    static void checkDroppedSources(Catalog before, CatalogEditor editor, Consumer<String> notices) {
        Catalog after = editor.getCatalog();
        for (int droppedId : before.sources().keySet()) {
            if (after.sources().containsKey(droppedId)) {
                continue;
            }
            List<TableSchema> oldTables = listTables(after, id -> hasBinding(before, id, droppedId));
            for (SourceDefinition source : after.sources().values()) {
                if (source.id() > droppedId
                        && source.origin() != null
                        && (source.staged()
                                || oldTables.stream().anyMatch(table -> hasBinding(after, table.id(), source.id())))) {
                    List<TableSchema> newTables = listTables(
                            after, id -> hasBinding(after, id, source.id()) && !hasBinding(before, id, droppedId));
                    awaitSource(editor, source.id(), oldTables, newTables, notices);
                }
            }
        }
    }

    /** Returns the mirrored tables that a database with the tables {@code publishedNames} lacks, and can have renamed to {@code table}. */
    public static List<Integer> listPredecessorIds(Catalog catalog, TableSchema table, Set<String> publishedNames) {
        // With a schema for each tenant, the other shards' tables of this name are those of other tenants.
        boolean hasTenantSchemas = catalog.schemaNames().stream()
                .anyMatch(name -> !name.equals(table.schemaName())
                        && publishedNames.contains(BindingRegistry.formatName(name, table.name())));
        List<Integer> tableIds = new ArrayList<>();
        for (TableSchema other : listTables(catalog, id -> id != table.id())) {
            TableOrigin origin = catalog.bindings().getOrigin(other.id());
            if (origin.groups().stream()
                            .noneMatch(group -> group.binding().published()
                                    && publishedNames.contains(group.binding().name()))
                    && Collections.disjoint(origin.droppedSourceNames(), publishedNames)
                    && !publishedNames.contains(BindingRegistry.formatName(other))
                    && (hasTenantSchemas
                            ? other.schemaName().equals(table.schemaName())
                            : sharesSchemaOrName(table, other))
                    && hasMostColumns(
                            table, Set.copyOf(origin.sourceColumnNames().values()))) {
                tableIds.add(other.id());
            }
        }
        return tableIds;
    }

    /** If other sources fill {@code predecessorId} instead of the table that {@code sourceId} fills, each awaits the other's sources. */
    public static void awaitRename(CatalogEditor editor, int sourceId, int tableId, int predecessorId) {
        Catalog catalog = editor.getCatalog();
        for (SourceDefinition peer : catalog.sources().values()) {
            TableBinding binding = catalog.bindings().getOrigin(predecessorId).findBinding(peer.id());
            if (peer.origin() != null
                    && !peer.staged()
                    && binding != null
                    && binding.published()
                    && !binding.columns().isEmpty()
                    && !hasBinding(catalog, tableId, peer.id())) {
                addAwaitedSource(editor, predecessorId, sourceId);
                addAwaitedSource(editor, tableId, peer.id());
            }
        }
    }

    private static void addAwaitedSource(CatalogEditor editor, int tableId, int sourceId) {
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), editor.getCatalog());
        origin.awaitedSourceIds.add(sourceId);
        editor.putOrigin(tableId, origin.build());
    }

    private static void awaitSource(
            CatalogEditor editor,
            int sourceId,
            List<TableSchema> oldTables,
            List<TableSchema> newTables,
            Consumer<String> notices) {
        if (newTables.isEmpty()) {
            return;
        }
        Catalog catalog = editor.getCatalog();
        for (TableSchema table : oldTables) {
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(catalog.bindings().getOrigin(table.id()), catalog);
            Set<String> columnNames = Set.copyOf(origin.sourceColumnNames.values());
            if (columnNames.isEmpty() || !origin.bindings.isEmpty()) {
                continue;
            }
            newTables.stream()
                    .filter(other -> sharesSchemaOrName(table, other) && hasMostColumns(other, columnNames))
                    .findFirst()
                    .ifPresent(other -> {
                        addAwaitedSource(editor, table.id(), sourceId);
                        notices.accept(
                                "table %s has no source, and %s can be its new name; queries on it fail until you drop it, or run ALTER SOURCE ... RELOAD TABLE"
                                        .formatted(table.formatName(), other.formatName()));
                    });
        }
    }

    /** RENAME TO keeps a table's schema, and SET SCHEMA keeps its name. */
    private static boolean sharesSchemaOrName(TableSchema table, TableSchema other) {
        return other.schemaName().equals(table.schemaName()) || other.name().equals(table.name());
    }

    private static boolean hasMostColumns(TableSchema table, Set<String> columnNames) {
        return 2
                        * table.columns().stream()
                                .filter(column -> columnNames.contains(column.name()))
                                .count()
                > columnNames.size();
    }

    private static boolean hasBinding(Catalog catalog, int tableId, int sourceId) {
        return catalog.bindings().getOrigin(tableId).findBinding(sourceId) != null;
    }

    private static List<TableSchema> listTables(Catalog catalog, IntPredicate idFilter) {
        return catalog.tables().values().stream()
                .map(TableDefinition::schema)
                .filter(table -> idFilter.test(table.id()))
                .toList();
    }
}
