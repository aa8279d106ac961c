package io.livemirror.catalog;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Compares the definitions of {@code known}, a node's own catalog, with those of {@code stored}, the object store's. */
public record CatalogComparison(Catalog known, Catalog stored) {
    private static final Placement NO_PLACEMENT = new Placement(List.of(), List.of(), List.of(), 0);

    /** Returns whether neither catalog was derived from the other. */
    public boolean isForked() {
        return !CatalogStore.hasSameHistory(known, stored);
    }

    /**
     * Returns whether {@code known} lacks a source, a table, a column, a snapshot or a writable table's file of {@code stored}. Finishing a
     * source, or giving a name to another table or column, counts too, because it hides the rows that were sent since.
     */
    public boolean dropsData() {
        return stored.sources().values().stream().anyMatch(source -> {
                    SourceDefinition current = known.sources().get(source.id());
                    return current == null || (current.finished() && !source.finished());
                })
                || stored.snapshots().stream()
                        .anyMatch(snapshot -> NamedSnapshot.findById(known, snapshot.id()) == null)
                || !Set.copyOf(known.getWorkspaces().listFileKeys())
                        .containsAll(stored.getWorkspaces().listFileKeys())
                || stored.tables().values().stream().anyMatch(table -> dropsTableData(table.schema()));
    }

    private boolean dropsTableData(TableSchema table) {
        TableSchema current = known.findTableSchema(table.id());
        TableDefinition named = known.findTable(table.schemaName(), table.name());
        return current == null
                || (named != null && named.schema().id() != table.id())
                || table.columns().stream().anyMatch(column -> dropsColumn(current, column));
    }

    private static boolean dropsColumn(TableSchema current, ColumnSchema column) {
        int index = current.findColumnIndex(column.id());
        return index < 0
                || (!current.columns().get(index).name().equals(column.name())
                        && current.columns().stream()
                                .anyMatch(other -> other.name().equals(column.name())));
    }

    /** Returns a line for each name whose definition differs. */
    public List<String> describeDifferences() {
        Map<String, Object> knownObjects = indexObjects(known);
        Map<String, Object> storedObjects = indexObjects(stored);
        SortedSet<String> names = new TreeSet<>(knownObjects.keySet());
        names.addAll(storedObjects.keySet());
        return names.stream()
                .filter(name -> !Objects.equals(knownObjects.get(name), storedObjects.get(name)))
                .map(name -> {
                    if (!storedObjects.containsKey(name)) {
                        return name + " is only on this node";
                    }
                    return name + (knownObjects.containsKey(name) ? " differs" : " is only in object_store");
                })
                .toList();
    }

    private static Map<String, Object> indexObjects(Catalog catalog) {
        Map<String, Object> objects = new TreeMap<>();
        for (TableDefinition table : catalog.tables().values()) {
            objects.put("table " + BindingRegistry.formatName(table.schema()), table);
        }
        for (WritableTable table : catalog.getWorkspaces().tables().values()) {
            objects.put("table " + BindingRegistry.formatName(table.getSchema()), table);
        }
        for (ViewDefinition view : catalog.views().values()) {
            objects.put("view " + BindingRegistry.formatName(view.schemaName(), view.name()), view);
        }
        for (SourceDefinition source : catalog.sources().values()) {
            objects.put("source \"" + source.name() + '"', source.withPlacement(NO_PLACEMENT));
        }
        catalog.indexes().forEach(index -> objects.put("index \"" + index.name() + '"', index));
        catalog.roles().values().forEach(role -> objects.put("role \"" + role.name() + '"', role));
        catalog.snapshots().forEach(snapshot -> objects.put("snapshot \"" + snapshot.name() + '"', snapshot));
        catalog.listResourceGroups().forEach(group -> objects.put("resource group \"" + group.name() + '"', group));
        catalog.schemaNames().forEach(name -> objects.put("schema \"" + name + '"', name));
        objects.put("the list of memberships, owners and schema privileges", catalog.getAccess());
        objects.put("the number of serving replicas", catalog.servingReplicaCount());
        return objects;
    }
}
