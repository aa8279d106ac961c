package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records a binding for each pushed source with rows in a table, before a migration drops or reuses one of its names. Such a
 * source then counts as a shard that has not migrated, so its values stay under their names.
 */
public final class PushedBindings {
    /** Reads the mirror. */
    @FunctionalInterface
    public interface ValueCounter {
        /**
         * Returns, by column id, the source's rows whose value is not the default. An unknown count is absent. Unless
         * {@code unfilledColumnId} is 0, only the rows with the default in that column count.
         */
        Map<Integer, Long> countValues(TableSchema table, String sourceName, int unfilledColumnId);
    }

    private PushedBindings() {}

    static void recordBindings(Input input, CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        List<SourceDefinition> pushedSources = catalog.sources().values().stream()
                .filter(source -> source.origin() == null)
                .toList();
        if (pushedSources.isEmpty()) {
            return;
        }
        Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
        input.publication().partitions().forEach(table -> tablesByOid.put(table.oid(), table));
        input.publication().tables().forEach(table -> tablesByOid.put(table.oid(), table));
        for (TableMapping mapping : input.mappings().values()) {
            TableDefinition table = catalog.tables().get(mapping.tableId());
            PublishedTable migrated = tablesByOid.get(mapping.source().oid());
            if (table == null || !releasesName(mapping, migrated)) {
                continue;
            }
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(catalog.bindings().getOrigin(mapping.tableId()), catalog);
            for (SourceDefinition source : pushedSources) {
                IntFunction<Map<Integer, Long>> counter =
                        columnId -> input.valueCounter().countValues(table.schema(), source.name(), columnId);
                Map<Integer, Long> valueCounts = counter.apply(0);
                TableBinding old = origin.bindings.getOrDefault(source.id(), TableBinding.NONE);
                Map<Integer, String> names = mapFilledColumns(table.schema(), origin, old, valueCounts);
                if (migrated != null) {
                    followBackfills(mapping, migrated, counter, names);
                }
                List<TableBinding.Column> columns = table.schema().columns().stream()
                        .filter(column -> names.containsKey(column.id()))
                        .map(column -> new TableBinding.Column(
                                Objects.requireNonNull(names.get(column.id())), column.type(), column.id(), null))
                        .toList();
                String tableName =
                        old.published() ? old.name() : mapping.source().formatName();
                origin.bindings.compute(
                        source.id(),
                        (_, _) -> columns.isEmpty()
                                ? null
                                : new TableBinding(tableName, columns, Set.of(), old.releasedColumnIds(), null, true));
            }
            editor.putOrigin(mapping.tableId(), origin.build());
        }
    }

    /** Returns whether the table or one of its columns was dropped or renamed. */
    private static boolean releasesName(TableMapping mapping, @Nullable PublishedTable migrated) {
        if (migrated == null) {
            return true;
        }
        return !migrated.formatName().equals(mapping.source().formatName())
                || mapping.source().columns().stream().anyMatch(column -> {
                    PublishedColumn current = migrated.findColumn(column.number());
                    return current == null || !current.name().equals(column.name());
                });
    }

    /** Returns, by column id, the name under which the pushed source has written values. */
    private static Map<Integer, String> mapFilledColumns(
            TableSchema table, TableOrigin.Builder origin, TableBinding old, Map<Integer, Long> valueCounts) {
        Map<Integer, String> names = new HashMap<>();
        old.columns().forEach(column -> names.put(column.columnId(), column.name()));
        names.keySet().removeIf(columnId -> table.findColumnIndex(columnId) < 0);
        for (ColumnSchema column : table.columns()) {
            String name = origin.sourceColumnNames.getOrDefault(column.id(), column.name());
            if (!HiddenColumns.isHidden(column) && !names.containsValue(name)) {
                names.putIfAbsent(column.id(), name);
            }
        }
        names.keySet().removeIf(columnId -> Objects.equals(valueCounts.get(columnId), 0L));
        return names;
    }

    /**
     * A sender has run the backfill too if the column that takes over a name has a value in each row in which the
     * column that had the name has one. Its values then move as those of the database do.
     */
    private static void followBackfills(
            TableMapping mapping,
            PublishedTable migrated,
            IntFunction<Map<Integer, Long>> counter,
            Map<Integer, String> names) {
        Map<Integer, String> newNames = new HashMap<>();
        migrated.columns()
                .forEach(column -> newNames.put(mapping.columnIds().getOrDefault(column.number(), 0), column.name()));
        Map.copyOf(names)
                .forEach((oldId, name) -> newNames.forEach((newId, newName) -> {
                    if (newName.equals(name)
                            && newId != 0
                            && !newId.equals(oldId)
                            && Objects.equals(counter.apply(newId).get(oldId), 0L)) {
                        names.compute(oldId, (_, _) -> newNames.get(oldId));
                        names.put(newId, name);
                    }
                }));
    }
}
