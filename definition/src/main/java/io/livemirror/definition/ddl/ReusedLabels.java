package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.TableOrigin.EnumValues;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the enum labels that stand for two values: one source has renamed a value and reused its label, and another has yet to rename it. A
 * writable table stores only labels, so it could not follow that rename. See {@link TableOrigin#enumValues}.
 */
public final class ReusedLabels {
    private ReusedLabels() {}

    /**
     * Records the renames of the {@code migrations} of source {@code sourceId}, whose bindings have them, and removes the completed ones.
     * Returns the migrations of the types that {@code before} had merged from the definitions of a pending rename.
     */
    public static List<EnumColumns.Migration> updateRenames(
            Catalog before, CatalogEditor editor, int sourceId, List<EnumColumns.Migration> migrations) {
        Catalog catalog = editor.getCatalog();
        List<EnumColumns.Migration> mergedMigrations = new ArrayList<>();
        catalog.bindings().origins().forEach((tableId, origin) -> {
            Map<Integer, EnumColumns.Migration> migrationsByColumnId = new HashMap<>();
            TableBinding binding = isMigrating(catalog, sourceId) ? origin.findBinding(sourceId) : null;
            for (EnumColumns.Migration migration : migrations) {
                Objects.requireNonNullElse(binding, TableBinding.NONE).columns().stream()
                        .filter(column ->
                                migration.current().equals(column.type().details()))
                        .forEach(column -> migrationsByColumnId.put(column.columnId(), migration));
            }
            Set<Integer> columnIds = new HashSet<>(origin.enumValues().keySet());
            columnIds.addAll(migrationsByColumnId.keySet());
            columnIds.remove(0);
            Map<Integer, Set<EnumValues>> enumValues = new HashMap<>();
            for (int columnId : columnIds) {
                Set<EnumValues> stored = origin.enumValues().getOrDefault(columnId, Set.of());
                EnumColumns.Migration migration = migrationsByColumnId.get(columnId);
                List<EnumType> types = listDefinitions(catalog, origin, columnId);
                PendingRenames renames = new PendingRenames(stored);
                renames.updateDefinitions(
                        types.stream().map(EnumType::getLabels).collect(Collectors.toSet()), migration);
                enumValues.put(columnId, renames.listStoredValues());
                EnumType merged = findMirroredEnum(before, tableId, columnId);
                if (migration == null || merged == null || stored.isEmpty()) {
                    continue;
                }
                PendingRenames previous = new PendingRenames(stored);
                if (stored.stream().anyMatch(values -> values.labels().equals(merged.getLabels()))) {
                    // A copy with another source's definition must not take this source's meaning of a label.
                    if (types.contains(merged)
                            && !(previous.listReusedLabels().isEmpty()
                                    && renames.listReusedLabels().isEmpty())) {
                        mergedMigrations.add(new EnumColumns.Migration(merged, merged, Map.of()));
                    }
                } else {
                    Optional.ofNullable(followMergedType(
                                    merged,
                                    previous,
                                    renames,
                                    findMirroredEnum(catalog, tableId, columnId),
                                    migration.current(),
                                    types))
                            .ifPresent(mergedMigrations::add);
                }
            }
            enumValues.values().removeIf(Set::isEmpty);
            if (!enumValues.equals(origin.enumValues())) {
                TableOrigin.Builder builder = new TableOrigin.Builder(origin, catalog);
                builder.enumValues.clear();
                builder.enumValues.putAll(enumValues);
                editor.putOrigin(tableId, builder.build());
            }
        });
        return mergedMigrations;
    }

    /**
     * A copy with the type {@code merged} has a value under several labels. It takes the type {@code mirrored} if that has one meaning for
     * each label, and otherwise one of {@code sourceTypes}, whose migrations it then follows. Returns null if none has all its values.
     */
    private static EnumColumns.@Nullable Migration followMergedType(
            EnumType merged,
            PendingRenames previous,
            PendingRenames current,
            @Nullable EnumType mirrored,
            EnumType migrated,
            List<EnumType> sourceTypes) {
        Map<String, String> valueIds = new HashMap<>();
        for (String label : merged.getLabels()) {
            String valueId = previous.findValueId(label);
            if (valueId == null) {
                return null;
            }
            valueIds.put(label, valueId);
        }
        if (mirrored == null || !current.listReusedLabels().isEmpty()) {
            for (EnumType type :
                    Stream.concat(Stream.of(migrated), sourceTypes.stream()).toList()) {
                Map<String, String> labels = current.mapLabels(type.getLabels());
                if (labels.keySet().containsAll(valueIds.values())) {
                    return new EnumColumns.Migration(merged, type, mapRenamedLabels(valueIds, labels));
                }
            }
        }
        if (mirrored == null) {
            return null;
        }
        // A label stays while it has no other meaning, and a source still has it, even a finished one.
        valueIds.entrySet()
                .removeIf(entry -> mirrored.getLabels().contains(entry.getKey())
                        && current.listValueIds(entry.getKey()).stream().allMatch(entry.getValue()::equals));
        Map<String, String> labels = current.mapLabels(migrated.getLabels());
        return labels.keySet().containsAll(valueIds.values())
                ? new EnumColumns.Migration(merged, mirrored, mapRenamedLabels(valueIds, labels))
                : null;
    }

    private static Map<String, String> mapRenamedLabels(Map<String, String> valueIds, Map<String, String> labelsById) {
        Map<String, String> renamedLabels = new HashMap<>(valueIds);
        renamedLabels.replaceAll((label, valueId) -> labelsById.getOrDefault(valueId, label));
        renamedLabels.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
        return renamedLabels;
    }

    private static @Nullable EnumType findMirroredEnum(Catalog catalog, int tableId, int columnId) {
        TableSchema table = catalog.findTableSchema(tableId);
        int index = table == null ? -1 : table.findColumnIndex(columnId);
        return table != null && index >= 0 && table.columns().get(index).type().details() instanceof EnumType type
                ? type
                : null;
    }

    /** Fails with 55000 if a query with {@code reads} can return a reused label in a column of one of {@code resultTypes}. */
    public static void requireStorableLabels(Catalog catalog, List<RelationRead> reads, List<DataType> resultTypes) {
        for (RelationRead read : reads) {
            if (read.relation() instanceof Relation.MirroredTable table) {
                TableOrigin origin = catalog.bindings().getOrigin(table.schema().id());
                for (ColumnSchema column : table.schema().columns()) {
                    String problem = read.columnNames().contains(column.name())
                            ? findProblem(catalog, origin, column, resultTypes)
                            : null;
                    if (problem != null) {
                        throw new LivemirrorException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "cannot store column \"%s\" of table \"%s\", because only some sources have renamed %s; migrate the other sources first, or store it as text"
                                        .formatted(column.name(), table.schema().formatName(), problem));
                    }
                }
            }
        }
    }

    private static @Nullable String findProblem(
            Catalog catalog, TableOrigin origin, ColumnSchema column, List<DataType> resultTypes) {
        Set<EnumValues> stored = origin.enumValues().get(column.id());
        if (stored == null) {
            return null;
        }
        // A source can have been finished or dropped since.
        PendingRenames renames = new PendingRenames(stored);
        renames.updateDefinitions(
                listDefinitions(catalog, origin, column.id()).stream()
                        .map(EnumType::getLabels)
                        .collect(Collectors.toSet()),
                null);
        if (column.type().details() instanceof OpaqueType
                && resultTypes.contains(column.type())
                && !renames.listStoredValues().isEmpty()) {
            return "its values, so that the orders of their labels conflict";
        }
        return renames.listReusedLabels().stream()
                .filter(label -> resultTypes.stream().anyMatch(type -> hasLabel(type, label)))
                .map("its value \"%s\" and given that label to another"::formatted)
                .findFirst()
                .orElse(null);
    }

    private static boolean hasLabel(DataType type, String label) {
        return type.details() instanceof EnumType enumType
                && enumType.getLabels().contains(label);
    }

    /** Returns the column's enum on each source that can still migrate. */
    private static List<EnumType> listDefinitions(Catalog catalog, TableOrigin origin, int columnId) {
        List<EnumType> definitions = new ArrayList<>();
        for (TableOrigin.Group group : origin.groups()) {
            TableBinding.Column column = group.binding().findColumn(columnId);
            if (column != null
                    && column.type().details() instanceof EnumType type
                    && group.sourceIds().stream().anyMatch(sourceId -> isMigrating(catalog, sourceId))) {
                definitions.add(type);
            }
        }
        return definitions;
    }

    private static boolean isMigrating(Catalog catalog, int sourceId) {
        SourceDefinition source = catalog.sources().get(sourceId);
        return source != null && source.origin() != null && !source.finished() && !source.staged();
    }
}
