package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds the enum labels that stand for two values: one source has renamed a value and reused its label, and another has yet to rename it. A
 * writable table stores only labels, so it could not follow that rename. See {@link TableOrigin#pendingLabelRenames}.
 */
public final class ReusedLabels {
    private ReusedLabels() {}

    /** Records the renames of the {@code migrations} of source {@code sourceId}, whose bindings have them, and removes the completed ones. */
    public static void updateRenames(CatalogEditor editor, int sourceId, List<EnumColumns.Migration> migrations) {
        Catalog catalog = editor.getCatalog();
        if (!catalog.features().hasLevel4()) {
            return;
        }
        catalog.bindings().origins().forEach((tableId, origin) -> {
            Map<Integer, Map<String, String>> renames = new HashMap<>(origin.pendingLabelRenames());
            TableBinding binding = isMigrating(catalog, sourceId) ? origin.findBinding(sourceId) : null;
            for (EnumColumns.Migration migration : migrations) {
                Objects.requireNonNullElse(binding, TableBinding.NONE).columns().stream()
                        .filter(column ->
                                migration.current().equals(column.type().details()))
                        .forEach(column -> renames.merge(
                                column.columnId(), migration.renamedLabels(), ReusedLabels::appendRenames));
            }
            renames.replaceAll(
                    (columnId, labels) -> removeCompletedRenames(labels, listDefinitions(catalog, origin, columnId)));
            renames.values().removeIf(Map::isEmpty);
            if (!renames.equals(origin.pendingLabelRenames())) {
                TableOrigin.Builder builder = new TableOrigin.Builder(origin, catalog);
                builder.pendingLabelRenames.clear();
                builder.pendingLabelRenames.putAll(renames);
                editor.putOrigin(tableId, builder.build());
            }
        });
    }

    /** Fails with 55000 if a query with {@code reads} can return a reused label in a column of one of {@code resultTypes}. */
    public static void requireStorableLabels(Catalog catalog, List<RelationRead> reads, List<DataType> resultTypes) {
        for (RelationRead read : reads) {
            if (read.relation() instanceof Relation.MirroredTable table) {
                for (ColumnSchema column : table.schema().columns()) {
                    for (String label : findRenames(catalog, table.schema().id(), column.id())
                            .keySet()) {
                        if (read.columnNames().contains(column.name())
                                && resultTypes.stream().anyMatch(type -> hasLabel(type, label))) {
                            throw new LivemirrorException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "cannot store column \"%s\" of table \"%s\", because only some sources have renamed its value \"%s\" and given that label to another; migrate the other sources first, or store it as text"
                                            .formatted(
                                                    column.name(),
                                                    table.schema().formatName(),
                                                    label));
                        }
                    }
                }
            }
        }
    }

    /** Returns, by each reused label of a mirrored column, the new label of the value that had it first. */
    static Map<String, String> findRenames(Catalog catalog, int tableId, int columnId) {
        TableOrigin origin = catalog.bindings().getOrigin(tableId);
        if (!origin.pendingLabelRenames().containsKey(columnId)) {
            return Map.of();
        }
        Set<List<String>> definitions = listDefinitions(catalog, origin, columnId);
        Map<String, String> renames = new HashMap<>(origin.pendingLabelRenames().get(columnId));
        // One definition has the label together with its successor, and another without it.
        renames.entrySet()
                .removeIf(rename -> definitions.stream()
                                .filter(labels -> labels.contains(rename.getKey()))
                                .map(labels -> labels.contains(rename.getValue()))
                                .distinct()
                                .count()
                        < 2);
        return renames;
    }

    private static boolean hasLabel(DataType type, String label) {
        return type.details() instanceof EnumType enumType
                && enumType.getLabels().contains(label);
    }

    private static Map<String, String> appendRenames(Map<String, String> earlier, Map<String, String> later) {
        Map<String, String> labels = new HashMap<>(later);
        earlier.forEach((label, newLabel) -> labels.put(label, later.getOrDefault(newLabel, newLabel)));
        return labels;
    }

    private static Map<String, String> removeCompletedRenames(
            Map<String, String> renames, Set<List<String>> definitions) {
        Map<String, String> pending = new HashMap<>(renames);
        pending.values()
                .removeIf(newLabel ->
                        definitions.size() < 2 || definitions.stream().allMatch(labels -> labels.contains(newLabel)));
        return Map.copyOf(pending);
    }

    /** Returns the labels of the column's enum on each source that can still migrate. */
    static Set<List<String>> listDefinitions(Catalog catalog, TableOrigin origin, int columnId) {
        Set<List<String>> definitions = new HashSet<>();
        for (TableOrigin.Group group : origin.groups()) {
            TableBinding.Column column = group.binding().findColumn(columnId);
            if (column != null
                    && column.type().details() instanceof EnumType type
                    && group.sourceIds().stream().anyMatch(sourceId -> isMigrating(catalog, sourceId))) {
                definitions.add(type.getLabels());
            }
        }
        return definitions;
    }

    private static boolean isMigrating(Catalog catalog, int sourceId) {
        SourceDefinition source = catalog.sources().get(sourceId);
        return source != null && source.origin() != null && !source.finished() && !source.staged();
    }
}
