package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.session.SourceReload;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.connector.runtime.table.TableMember;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.transport.FeatureRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Shards whose catalogs are reconciled with a mirror's, without servers or rows. */
final class MigrationModel {
    static final String REFUSED = "refused";
    private static final TableMember MEMBER = new TableMember(0, 0, false, null, List.of(), 0);

    final CatalogEditor editor = new CatalogEditor(Catalog.createInitial("cluster"));
    final List<Shard> shards;

    /** Each shard starts with {@code setup}; see {@link Shard#runMigration}. */
    MigrationModel(int shardCount, String setup) {
        this(shardCount, setup, 5);
    }

    MigrationModel(int shardCount, String setup, int featureLevel) {
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
        editor.registerFeatures(1, new FeatureRange(featureLevel, featureLevel));
        shards = IntStream.range(0, shardCount).mapToObj(Shard::new).toList();
        runOnAllShards(setup);
    }

    void runOnAllShards(String migration) {
        shards.forEach(shard -> shard.runMigration(migration));
    }

    /** Lets each connector follow the others' edits, which must end. */
    void reconcileShards() {
        Catalog previous = null;
        for (int round = 0; !editor.getCatalog().equals(previous); round++) {
            assertThat(round).as("rounds of reconciliation").isLessThan(6);
            previous = editor.getCatalog();
            shards.forEach(shard -> shard.mappings = shard.reconcileTables());
        }
    }

    TableDefinition findTable(String name) {
        return editor.getCatalog().findTable("public", name);
    }

    int getTableId(String name) {
        return findTable(name).schema().id();
    }

    List<String> listTableNames() {
        return editor.getCatalog().tables().values().stream()
                .map(table -> table.schema().name())
                .toList();
    }

    String describeTables() {
        StringBuilder text = new StringBuilder();
        for (String name : listTableNames()) {
            TableOrigin origin = editor.getBindings().getOrigin(getTableId(name));
            text.append("\n%s: formerNames=%s awaitedSourceIds=%s"
                    .formatted(name, origin.formerNames(), origin.awaitedSourceIds()));
            origin.groups()
                    .forEach(group -> text.append(" %s=%s published=%s"
                            .formatted(
                                    group.sourceIds(),
                                    group.binding().name(),
                                    group.binding().published())));
        }
        return text.toString();
    }

    List<ColumnSchema> listColumns(String tableName) {
        return HiddenColumns.removeFrom(findTable(tableName).schema()).columns();
    }

    int findColumnId(String tableName, String columnName) {
        return listColumns(tableName).stream()
                .filter(column -> column.name().equals(columnName))
                .mapToInt(ColumnSchema::id)
                .findFirst()
                .orElse(0);
    }

    /** Returns the name of the table that each shard contributes to the mirrored table, with - for none. */
    String queryTable(String name) {
        if (findTable(name) == null) {
            return REFUSED;
        }
        TableOrigin origin = editor.getBindings().getOrigin(getTableId(name));
        if (!origin.awaitedSourceIds().isEmpty()
                || origin.groups().stream().anyMatch(group -> group.binding().problem() != null)) {
            return REFUSED;
        }
        return String.join(
                " ",
                shards.stream()
                        .map(shard -> shard.findMapping(getTableId(name)))
                        .map(mapping -> mapping == null ? "-" : mapping.source().name())
                        .toList());
    }

    /** Returns the name of the column that each shard contributes to the mirrored column, with - for none. */
    String queryColumn(String tableName, String columnName) {
        int columnId = findColumnId(tableName, columnName);
        TableOrigin origin = editor.getBindings().getOrigin(getTableId(tableName));
        List<String> names = new ArrayList<>();
        for (Shard shard : shards) {
            TableBinding.Column column = origin.findBinding(shard.sourceId).findColumn(columnId);
            if (columnId == 0 || (column != null && column.problem() != null)) {
                return REFUSED;
            }
            names.add(column == null ? "-" : column.name());
        }
        return String.join(" ", names);
    }

    void excludeTable(String name) {
        editor.putOrigin(getTableId(name), TableOrigin.EMPTY);
        editor.removeObject(getTableId(name));
        editor.setBindings(editor.getBindings().withDroppedTable(BindingRegistry.formatName("public", name), Set.of()));
        reconcileShards();
    }

    final class Shard {
        final int sourceId;
        final SortedMap<String, Table> tables = new TreeMap<>();

        /** Whether the connector stops between each edit of the catalog and the log's entry, and so repeats the reading. */
        boolean repeatsReadings;

        /** Whether a reading lists the OIDs of the database's tables, as PostgreSQL's does. */
        boolean hasOids;

        private final Map<Integer, Integer> reloadCounts = new HashMap<>();
        Map<String, TableMapping> mappings = Map.of();
        private final Set<Integer> vanishedOids = new HashSet<>();
        private int nextOid = 16384;

        Shard(int index) {
            SourceOrigin origin = new SourceOrigin("postgres", "", Map.of(), Map.of(), null, 0);
            sourceId = editor.createSource("shard_" + index, false, origin).id();
        }

        /**
         * In {@code migration}, +t creates, -t drops and t>u renames a table, u=t replaces u by a copy of t, t@p attaches t to p, and t.+a, t.-a and t.a>b alter
         * the columns of t. A semicolon separates statements, and a space is also a reading.
         */
        void runMigration(String migration) {
            for (String transaction : migration.split(" ", -1)) {
                List.of(transaction.split(";", -1)).forEach(this::executeStatement);
                if (repeatsReadings) {
                    reconcileTables();
                }
                mappings = reconcileTables();
                reconcileShards();
            }
        }

        /** Sets {@code excluded_tables}. */
        void excludeTable(String name) {
            SourceDefinition source = editor.getCatalog().sources().get(sourceId);
            editor.putSource(source.withOrigin(
                    source.origin().withExcludedTables(Set.of(BindingRegistry.formatName("public", name)))));
            reconcileShards();
        }

        /** Runs {@code transaction} in a part of MySQL's log that is lost, and reloads the source. */
        void runLostMigration(String transaction) {
            mappings = new TreeMap<>(mappings);
            SourceReload.discardOids(mappings);
            runMigration(transaction);
        }

        /** Runs {@code transaction} before the first reading of a new session. */
        void runMigrationDuringOutage(String transaction) {
            List.of(transaction.split(";", -1)).forEach(this::executeStatement);
            mappings.values()
                    .forEach(mapping -> vanishedOids.add(mapping.source().oid()));
            tables.values().forEach(table -> vanishedOids.remove(table.oid));
            if (repeatsReadings) {
                reconcileTables();
            }
            reconcileShards();
        }

        void reloadTable(String name) {
            int tableId = getTableId(name);
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), editor.getCatalog());
            origin.awaitedSourceIds.remove(sourceId);
            editor.putOrigin(tableId, origin.build());
            reloadCounts.merge(tableId, 1, Integer::sum);
            if (repeatsReadings) {
                reconcileTables();
            }
            reconcileShards();
        }

        private void executeStatement(String statement) {
            String[] operands = statement.split("[.>@]", 2);
            if (statement.contains("=")) {
                String[] names = statement.split("=", 2);
                Table copy = new Table(nextOid++);
                copy.columnNames.clear();
                copy.maxColumnNumber = 0;
                tables.get(names[1]).columnNames.values().forEach(name -> copy.alterColumn("+" + name));
                tables.put(names[0], copy);
            } else if (statement.contains(".")) {
                tables.get(operands[0]).alterColumn(operands[1]);
            } else if (statement.contains(">")) {
                tables.put(operands[1], tables.remove(operands[0]));
            } else if (statement.contains("@")) {
                tables.get(operands[1]).members.put((long) tables.remove(operands[0]).oid, MEMBER);
            } else if (statement.startsWith("+")) {
                tables.put(statement.substring(1), new Table(nextOid++));
            } else {
                tables.remove(statement.substring(1));
            }
        }

        private TableMapping findMapping(int tableId) {
            return mappings.values().stream()
                    .filter(mapping -> mapping.tableId() == tableId)
                    .findFirst()
                    .orElse(null);
        }

        private Map<String, TableMapping> reconcileTables() {
            List<PublishedTable> published = new ArrayList<>();
            tables.forEach((name, table) -> published.add(table.describeTable(name)));
            PublicationReconciler.Input input = new PublicationReconciler.Input(
                    sourceId,
                    hasOids ? new CatalogTables(published) : new TestTables(published),
                    new MemberSizes(Set.of(), Set.of(), 0, 0, Map.of()),
                    mappings,
                    null,
                    Map.of(),
                    tableId -> reloadCounts.getOrDefault(tableId, 0),
                    _ -> false,
                    (_, _, _) -> Map.of(),
                    (_, _, _) -> true,
                    (_, _, _) -> Set.of(),
                    (_, _) -> true,
                    true,
                    vanishedOids,
                    () -> 1);
            Map<String, TableMapping> results = new TreeMap<>();
            PublicationReconciler.reconcileTables(input, editor)
                    .forEach((name, result) -> results.put(
                            name, result.mapping().withLoaded(result.mapping().problem() == null)));
            return results;
        }
    }

    private record CatalogTables(List<PublishedTable> tables) implements PublishedTables {
        @Override
        public Set<Integer> findDatabaseOids() {
            return tables.stream().map(PublishedTable::oid).collect(Collectors.toSet());
        }
    }

    static final class Table {
        final SortedMap<Integer, String> columnNames = new TreeMap<>(Map.of(1, "id", 2, "amount", 3, "secret"));

        private final int oid;
        private final Map<Long, TableMember> members = new HashMap<>();
        private int maxColumnNumber = columnNames.size();

        Table(int oid) {
            this.oid = oid;
        }

        private void alterColumn(String action) {
            String[] operands = action.split(">", -1);
            switch (action.charAt(0)) {
                case '+' -> columnNames.put(++maxColumnNumber, action.substring(1));
                case '-' -> columnNames.values().remove(action.substring(1));
                default -> columnNames.replaceAll((_, name) -> name.equals(operands[0]) ? operands[1] : name);
            }
        }

        private PublishedTable describeTable(String name) {
            List<PublishedColumn> columns = new ArrayList<>();
            columnNames.forEach((number, columnName) -> columns.add(
                    new PublishedColumn(number, columnName, 23, -1, DataType.INTEGER, null, "1", List.of(), false)));
            return new PublishedTable(
                    oid,
                    "public",
                    name,
                    !members.isEmpty(),
                    columns,
                    List.of("id"),
                    null,
                    0,
                    "",
                    Map.of(),
                    Map.of(),
                    false,
                    List.of(),
                    new TableHierarchy(Map.copyOf(members), false, false, List.of(), Set.of(), Set.of()),
                    maxColumnNumber);
        }
    }
}
