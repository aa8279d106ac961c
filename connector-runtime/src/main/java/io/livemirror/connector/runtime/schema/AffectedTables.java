package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.definition.ddl.TypeWidening;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the mirrored tables whose answers can depend on DDL that a source's mappings do not include. */
public final class AffectedTables {
    private final Catalog catalog;
    private final int sourceId;
    private final Map<String, TableMapping> mappings;

    public AffectedTables(Catalog catalog, int sourceId, Map<String, TableMapping> mappings) {
        this.catalog = catalog;
        this.sourceId = sourceId;
        this.mappings = mappings;
    }

    /** Returns the mapped tables whose name, columns or rows are others in {@code publication}. */
    public Set<Integer> findAlteredIds(PublishedTables publication, MemberSizes sizes) {
        Map<Integer, PublishedTable> tablesByOid = mapTablesByOid(publication);
        Set<Integer> tableIds = new HashSet<>();
        for (TableMapping mapping : mappings.values()) {
            PublishedTable current = tablesByOid.get(mapping.source().oid());
            // A table with a problem refuses every query.
            if (mapping.tableId() != 0
                    && mapping.problem() == null
                    && (current == null || new ChangeClassifier(mapping, current, sizes, _ -> true).changesAnswers())) {
                tableIds.add(mapping.tableId());
            }
        }
        return tableIds;
    }

    /** Returns the changes of those tables among {@link #findAlteredIds} that have kept their rows. */
    public List<DefinitionChange> listDefinitionChanges(PublishedTables publication, MemberSizes sizes) {
        Map<Integer, PublishedTable> tablesByOid = mapTablesByOid(publication);
        List<DefinitionChange> changes = new ArrayList<>();
        for (TableMapping mapping : mappings.values()) {
            PublishedTable current = tablesByOid.get(mapping.source().oid());
            if (current != null && mapping.isLoaded() && mapping.problem() == null) {
                ChangeClassifier classifier = new ChangeClassifier(mapping, current, sizes, _ -> true);
                if (classifier.changesAnswers() && !classifier.changesRows()) {
                    changes.add(new DefinitionChange(mapping, current));
                }
            }
        }
        return changes;
    }

    /** Returns the mappings whose stored values following {@code publication} can discard, with a table or a column. */
    public List<TableMapping> listDiscardedMappings(PublishedTables publication) {
        Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
        Map<String, Integer> oidsByName = new HashMap<>();
        for (PublishedTable table : publication.tables()) {
            tablesByOid.put(table.oid(), table);
            oidsByName.put(table.formatName(), table.oid());
        }
        return mappings.values().stream()
                .filter(mapping -> {
                    PublishedTable previous = mapping.source();
                    PublishedTable current = tablesByOid.get(previous.oid());
                    return oidsByName.getOrDefault(previous.formatName(), previous.oid()) != previous.oid()
                            || (mapping.isLoaded() && (current == null || !keepsColumns(previous, current)));
                })
                .toList();
    }

    /** Returns those tables among {@link #listDiscardedMappings} that are gone, or have kept their rows. */
    public Set<Integer> findDroppingIds(PublishedTables publication, MemberSizes sizes) {
        Map<Integer, PublishedTable> tablesByOid = mapTablesByOid(publication);
        return listDiscardedMappings(publication).stream()
                .filter(mapping -> {
                    PublishedTable current = tablesByOid.get(mapping.source().oid());
                    return current == null || !new ChangeClassifier(mapping, current, sizes, _ -> true).changesRows();
                })
                .map(TableMapping::tableId)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the tables of {@code publication}, with the mapped definitions in place of those that can discard stored values. If
     * such a table shares its name or a relation with another, it returns only mapped definitions.
     */
    public List<PublishedTable> listRetainingTables(PublishedTables publication) {
        List<PublishedTable> retained = listDiscardedMappings(publication).stream()
                .map(TableMapping::source)
                .toList();
        List<PublishedTable> tables = new ArrayList<>(publication.tables());
        tables.removeIf(table -> retained.stream().anyMatch(other -> other.oid() == table.oid()));
        Set<String> names = retained.stream().map(PublishedTable::formatName).collect(Collectors.toSet());
        Set<Long> oids = retained.stream()
                .flatMapToLong(table -> Arrays.stream(table.listRelationOids()))
                .boxed()
                .collect(Collectors.toSet());
        if (tables.stream()
                .anyMatch(table -> names.contains(table.formatName())
                        || Arrays.stream(table.listRelationOids()).anyMatch(oids::contains))) {
            return mappings.values().stream().map(TableMapping::source).toList();
        }
        tables.addAll(retained);
        return tables;
    }

    private static boolean keepsColumns(PublishedTable previous, PublishedTable current) {
        return !previous.skipsChanges()
                && previous.keyNames().equals(current.keyNames())
                && previous.columns().stream().allMatch(old -> {
                    PublishedColumn column = current.findColumn(old.number());
                    return column != null && TypeWidening.isWidening(old.type(), column.type());
                });
    }

    public static Map<Integer, PublishedTable> mapTablesByOid(PublishedTables publication) {
        Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
        publication.partitions().forEach(table -> tablesByOid.put(table.oid(), table));
        publication.tables().forEach(table -> tablesByOid.put(table.oid(), table));
        return tablesByOid;
    }

    /** Returns the tables that no mapping has, but that the source has filled, or that a new table of it can fill. */
    public Set<Integer> findUnmappedIds(PublishedTables publication) {
        Set<Integer> tableIds = new HashSet<>();
        catalog.bindings().origins().forEach((tableId, origin) -> {
            if (origin.findBinding(sourceId) != null) {
                tableIds.add(tableId);
            }
        });
        mappings.values().forEach(mapping -> tableIds.remove(mapping.tableId()));
        for (PublishedTable table : publication.tables()) {
            TableMapping mapping = mappings.get(table.formatName());
            if (mapping == null || mapping.source().oid() != table.oid()) {
                tableIds.addAll(findIdsByName(table.schemaName(), table.name()));
            }
        }
        return tableIds;
    }

    /** Returns the tables that can have included a relation which no longer exists: its namesakes and its possible parents. */
    public Set<Integer> findIncludingIds(String schemaName, String name, RowShape shape, Set<Long> parentOids) {
        Set<String> columnNames = Set.copyOf(shape.listNames());
        Set<Integer> tableIds = findIdsByName(schemaName, name);
        for (TableMapping mapping : mappings.values()) {
            if (Arrays.stream(mapping.source().listRelationOids()).anyMatch(parentOids::contains)
                    && mapping.layouts().stream()
                            .anyMatch(layout ->
                                    columnNames.containsAll(layout.shape().listNames()))) {
                tableIds.add(mapping.tableId());
            }
        }
        return tableIds;
    }

    private Set<Integer> findIdsByName(String schemaName, String name) {
        String qualifiedName = BindingRegistry.formatName(schemaName, name);
        Set<Integer> tableIds = new HashSet<>(catalog.bindings()
                .findTableIds(qualifiedName, catalog.sources().keySet())
                .values());
        TableDefinition namesake = catalog.findTable(schemaName, name);
        if (namesake != null) {
            tableIds.add(namesake.schema().id());
        }
        catalog.bindings().origins().forEach((tableId, origin) -> {
            if (origin.formerNames().contains(qualifiedName) && origin.findBinding(sourceId) == null) {
                tableIds.add(tableId);
            }
        });
        return tableIds;
    }
}
