package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.TableSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The mirrored tables that connectors fill.
 *
 * @param origins by table id
 * @param droppedTables the published tables that an operator has dropped, by name, each with its excluded column names
 * @param releasedNames by the name that a source's table had before a rename, until another table takes it
 * @param replacingOids by table id and source id, the OID of the table that last replaced the source's, or 0 if none fills it
 *     since
 * @param publicationHistories by source id
 * @param columnIdentities by table id
 */
public record BindingRegistry(
        Map<Integer, TableOrigin> origins,
        Map<String, Set<String>> droppedTables,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, ReleasedName> releasedNames,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Map<Integer, Integer>> replacingOids,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, PublicationHistory> publicationHistories,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, ColumnIdentities> columnIdentities) {
    public static final BindingRegistry EMPTY =
            new BindingRegistry(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

    public BindingRegistry {
        columnIdentities = Map.copyOf(Objects.requireNonNullElse(columnIdentities, Map.of()));
        origins = Map.copyOf(origins);
        droppedTables = Map.copyOf(droppedTables);
        releasedNames = Map.copyOf(Objects.requireNonNullElse(releasedNames, Map.of()));
        replacingOids = Map.copyOf(Objects.requireNonNullElse(replacingOids, Map.of()));
        publicationHistories = Map.copyOf(Objects.requireNonNullElse(publicationHistories, Map.of()));
    }

    /** Returns the quoted, qualified name by which the registry knows a table. */
    public static String formatName(String schemaName, String name) {
        return '"' + schemaName.replace("\"", "\"\"") + "\".\"" + name.replace("\"", "\"\"") + '"';
    }

    public static String formatName(TableSchema table) {
        return formatName(table.schemaName(), table.name());
    }

    public TableOrigin getOrigin(int tableId) {
        return origins.getOrDefault(tableId, TableOrigin.EMPTY);
    }

    /** Returns the mirrored table that each of {@code sourceIds} fills from its table {@code name}, by source id. */
    public SortedMap<Integer, Integer> findTableIds(String name, Set<Integer> sourceIds) {
        SortedMap<Integer, Integer> tableIds = new TreeMap<>();
        origins.forEach((tableId, origin) -> {
            for (TableOrigin.Group group : origin.groups()) {
                if (group.binding().name().equals(name)) {
                    group.sourceIds().forEach(sourceId -> tableIds.put(sourceId, tableId));
                }
            }
        });
        tableIds.keySet().retainAll(sourceIds);
        return tableIds;
    }

    /** Returns the mirrored table that a dropped source filled from its table {@code name}, or 0. */
    public int findDroppedSourceTableId(String name) {
        return origins.entrySet().stream()
                .filter(entry -> entry.getValue().droppedSourceNames().contains(name))
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElse(0);
    }

    public BindingRegistry withOrigin(int tableId, TableOrigin origin) {
        if (origin.equals(getOrigin(tableId))) {
            return this;
        }
        Map<Integer, TableOrigin> changed = new HashMap<>(origins);
        changed.put(tableId, origin);
        changed.remove(tableId, TableOrigin.EMPTY);
        return new BindingRegistry(
                changed, droppedTables, releasedNames, replacingOids, publicationHistories, columnIdentities);
    }

    /** Records that the table {@code name} is dropped, or that it is not if {@code excludedColumnNames} is null. */
    public BindingRegistry withDroppedTable(String name, @Nullable Set<String> excludedColumnNames) {
        Map<String, Set<String>> changed = new HashMap<>(droppedTables);
        changed.compute(name, (_, _) -> excludedColumnNames);
        return new BindingRegistry(
                origins, changed, releasedNames, replacingOids, publicationHistories, columnIdentities);
    }

    public BindingRegistry withReleasedNames(Map<String, ReleasedName> names) {
        return new BindingRegistry(
                origins, droppedTables, names, replacingOids, publicationHistories, columnIdentities);
    }

    /** Returns a value that changes whenever a source replaces the table that fills {@code tableId}. */
    public Map<Integer, Integer> getReplacingOids(int tableId) {
        return replacingOids.getOrDefault(tableId, Map.of());
    }

    public BindingRegistry withReplacement(int tableId, int sourceId, int oid) {
        Map<Integer, Integer> oidsBySourceId = new HashMap<>(getReplacingOids(tableId));
        oidsBySourceId.put(sourceId, oid);
        Map<Integer, Map<Integer, Integer>> changed = new HashMap<>(replacingOids);
        changed.put(tableId, Map.copyOf(oidsBySourceId));
        return new BindingRegistry(
                origins, droppedTables, releasedNames, changed, publicationHistories, columnIdentities);
    }

    /** Removes the history of {@code sourceId} if {@code history} is null. */
    public BindingRegistry withPublicationHistory(int sourceId, @Nullable PublicationHistory history) {
        if (Objects.equals(history, publicationHistories.get(sourceId))) {
            return this;
        }
        Map<Integer, PublicationHistory> changed = new HashMap<>(publicationHistories);
        changed.compute(sourceId, (_, _) -> history);
        return new BindingRegistry(origins, droppedTables, releasedNames, replacingOids, changed, columnIdentities);
    }

    public ColumnIdentities getColumnIdentities(int tableId) {
        return columnIdentities.getOrDefault(tableId, ColumnIdentities.UNCHANGED);
    }

    public BindingRegistry withColumnIdentities(int tableId, ColumnIdentities identities) {
        if (identities.equals(getColumnIdentities(tableId))) {
            return this;
        }
        Map<Integer, ColumnIdentities> changed = new HashMap<>(columnIdentities);
        changed.put(tableId, identities);
        changed.remove(tableId, ColumnIdentities.UNCHANGED);
        return new BindingRegistry(origins, droppedTables, releasedNames, replacingOids, publicationHistories, changed);
    }

    BindingRegistry withoutReplacements(int tableId) {
        Map<Integer, Map<Integer, Integer>> changed = new HashMap<>(replacingOids);
        return (changed.remove(tableId) == null
                        ? this
                        : new BindingRegistry(
                                origins, droppedTables, releasedNames, changed, publicationHistories, columnIdentities))
                .withColumnIdentities(tableId, ColumnIdentities.UNCHANGED);
    }

    /** Returns the mirrored table that has replaced {@code tableId} and kept its column ids, or 0. */
    public int findSuccessorId(int tableId) {
        return origins.entrySet().stream()
                .filter(entry -> entry.getValue().formerTableIds().contains(tableId))
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }
}
