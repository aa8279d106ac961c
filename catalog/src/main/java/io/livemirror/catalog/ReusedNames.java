package io.livemirror.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The names whose meaning in a pushed log depends on whether its shard has migrated.
 *
 * @param formerTableIds by qualified name, the table that had it before a rename or a drop, until another table takes it
 */
public record ReusedNames(Map<String, Integer> formerTableIds, List<Entry> entries) {
    static final ReusedNames EMPTY = new ReusedNames(Map.of(), List.of());

    /** The migration sequence of a source that has not declared one. */
    public static final long UNDECLARED = Long.MAX_VALUE;

    /** A reuse, with the first sequence in which the name has its new meaning, by source id. */
    public record Entry(NameReuse reuse, Map<Integer, Long> migrationSequences) {
        public Entry {
            migrationSequences = Map.copyOf(migrationSequences);
        }

        public long findMigrationSequence(int sourceId) {
            return migrationSequences.getOrDefault(sourceId, UNDECLARED);
        }
    }

    public ReusedNames {
        formerTableIds = Map.copyOf(formerTableIds);
        entries = List.copyOf(entries);
    }

    public static List<Entry> listEntries(Catalog catalog, int tableId) {
        ReusedNames names = catalog.reusedNames();
        return names == null ? List.of() : names.listEntries(tableId);
    }

    private List<Entry> listEntries(int tableId) {
        return entries.stream()
                .filter(entry -> entry.reuse.tableId() == tableId)
                .toList();
    }

    /**
     * Declares that a source's log has the table's current names from {@code sequence}. That sets the undeclared entries, or corrects
     * the latest declaration if there are none.
     */
    public ReusedNames withMigration(int tableId, int sourceId, long sequence) {
        long latestSequence = listEntries(tableId).stream()
                .mapToLong(entry -> entry.findMigrationSequence(sourceId))
                .max()
                .orElse(UNDECLARED);
        List<Entry> changed = new ArrayList<>();
        for (Entry entry : entries) {
            Map<Integer, Long> sequences = new HashMap<>(entry.migrationSequences);
            if (entry.reuse.tableId() == tableId
                    && entry.findMigrationSequence(sourceId) >= Math.min(latestSequence, sequence)) {
                sequences.put(sourceId, sequence);
            }
            changed.add(new Entry(entry.reuse, sequences));
        }
        return new ReusedNames(formerTableIds, changed);
    }

    ReusedNames withFormerName(TableSchema table) {
        Map<String, Integer> changed = new HashMap<>(formerTableIds);
        changed.put(BindingRegistry.formatName(table), table.id());
        return new ReusedNames(changed, entries);
    }

    /** Records the names that {@code table} reuses. {@code previous} is its earlier definition, possibly with another id. */
    ReusedNames withTable(@Nullable TableDefinition previous, TableDefinition table) {
        TableSchema schema = table.schema();
        int previousId = previous == null ? schema.id() : previous.schema().id();
        List<Entry> changed = new ArrayList<>(entries);
        changed.replaceAll(entry -> entry.reuse.tableId() == previousId
                ? new Entry(entry.reuse.withTableId(schema.id()), entry.migrationSequences)
                : entry);
        Map<String, Integer> tableIds =
                new HashMap<>((previous == null ? this : withFormerName(previous.schema())).formerTableIds);
        // A sender tries a name that matches nothing in lower case.
        String tableName = BindingRegistry.formatName(schema);
        List<Integer> formerIds = Set.copyOf(tableIds.keySet()).stream()
                .filter(name ->
                        name.equals(tableName) || name.toLowerCase(Locale.ROOT).equals(tableName))
                .map(tableIds::remove)
                .toList();
        if (formerIds.stream().anyMatch(formerId -> formerId != previousId)) {
            changed.removeIf(entry -> entry.reuse.tableId() == schema.id() && entry.reuse.namesTable());
            changed.add(new Entry(new NameReuse(schema.id(), schema.version(), schema.formatName(), 0, 0), Map.of()));
        }
        Map<String, Integer> previousColumnIds = previous == null ? Map.of() : resolveColumnNames(previous);
        resolveColumnNames(table).forEach((name, columnId) -> {
            int formerId = previousColumnIds.getOrDefault(
                    name, previousColumnIds.getOrDefault(name.toLowerCase(Locale.ROOT), columnId));
            if (formerId != columnId && !HiddenColumns.isHiddenName(name)) {
                changed.add(
                        new Entry(new NameReuse(schema.id(), schema.version(), name, columnId, formerId), Map.of()));
            }
        });
        // The values of a dropped column are ignored, so two dropped columns need not be distinguished.
        changed.removeIf(entry -> entry.reuse.tableId() == schema.id()
                && !entry.reuse.namesTable()
                && schema.findColumnIndex(entry.reuse.columnId()) < 0
                && schema.findColumnIndex(entry.reuse.formerColumnId()) < 0);
        return new ReusedNames(tableIds, changed);
    }

    ReusedNames retainTables(Set<Integer> tableIds) {
        return new ReusedNames(
                formerTableIds,
                entries.stream()
                        .filter(entry -> tableIds.contains(entry.reuse.tableId()))
                        .toList());
    }

    /** Returns the column id to which a sender resolves each name. */
    private static Map<String, Integer> resolveColumnNames(TableDefinition table) {
        Map<String, Integer> columnIds = new TreeMap<>(table.formerColumnIds());
        table.schema().columns().forEach(column -> columnIds.put(column.name(), column.id()));
        return columnIds;
    }
}
