package io.livemirror.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.mysql.schema.DeclaredTable;
import io.livemirror.connector.mysql.schema.TableTraits;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first snapshot of MySQL has the tables t and u, with the OIDs 1 and 2 and the columns id, a and b. */
class TableSuccessionTest {
    private static final long FIRST_MILLIS = 1000;
    private static final long SECOND_MILLIS = 2000;
    private static final String[] COLUMN_NAMES = {"id", "a", "b"};

    private Map<String, PublishedTable> tables = Stream.of(createTable(1, "t"), createTable(2, "u"))
            .collect(Collectors.toMap(PublishedTable::formatName, table -> table, (first, _) -> first, TreeMap::new));
    private Map<String, String> problemsByName = Map.of();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t RENAME COLUMN a TO c, RENAME COLUMN b TO a | id c a | 1=id 2=c 3=a
            ALTER TABLE t CHANGE A b int, CHANGE b a int | id b a | 1=id 2=b 3=a
            ALTER TABLE t CHANGE a b int AFTER a, CHANGE b a int | id a b | 1=id 3=a 2=b
            ALTER TABLE t DROP a, RENAME COLUMN b TO a | id a | 1=id 3=a
            ALTER TABLE t DROP a, ADD a int | id b a | 1=id 3=b 4=a
            ALTER TABLE t MODIFY a int AFTER b | id b a | 1=id 3=b 2=a
            ALTER TABLE t ADD c int FIRST | id c a b | 1=id 2=a 3=b
            """)
    void columnsKeepTheirNumbers(String sql, String columnNames, String expectedColumns) {
        applyStatement(sql, COLUMN_NAMES);
        matchSnapshot(SECOND_MILLIS, List.of("t", "u"), columnNames.split(" ", -1));
        assertThat(formatColumns(1)).isEqualTo(expectedColumns);
        assertThat(problemsByName).isEmpty();
    }

    @Test
    void renamesOfSeveralStatementsCompose() {
        applyStatement("ALTER TABLE t RENAME COLUMN a TO x", COLUMN_NAMES);
        applyStatement("ALTER TABLE t RENAME COLUMN b TO a", "id", "x", "b");
        applyStatement("ALTER TABLE t RENAME COLUMN x TO b, RENAME TO v", "id", "x", "a");
        matchSnapshot(SECOND_MILLIS, List.of("v", "u"), "id", "b", "a");
        assertThat(getTable(1).name()).isEqualTo("v");
        assertThat(formatColumns(1)).isEqualTo("1=id 2=b 3=a");
        assertThat(problemsByName).isEmpty();
    }

    @Test
    void renamedTableTakesAKnownNameWhileANewTableTakesItsOwn() {
        applyStatement("RENAME TABLE u TO v, t TO u", COLUMN_NAMES);
        matchSnapshot(SECOND_MILLIS, List.of("t", "u", "v"), COLUMN_NAMES);
        assertThat(List.of(getTable(1).name(), getTable(2).name())).containsExactly("u", "v");
    }

    @Test
    void secondLoadOfASnapshotIgnoresTheRenamesAfterIt() {
        for (long millis : List.of(FIRST_MILLIS, SECOND_MILLIS)) {
            boolean isNew = millis == SECOND_MILLIS;
            applyStatement("RENAME TABLE t TO x, u TO t, x TO u", COLUMN_NAMES);
            applyStatement("ALTER TABLE u RENAME COLUMN a TO b, RENAME COLUMN b TO a", COLUMN_NAMES);
            matchSnapshot(millis, List.of("t", "u"), COLUMN_NAMES);
            assertThat(List.of(getTable(1).name(), getTable(2).name()))
                    .isEqualTo(isNew ? List.of("u", "t") : List.of("t", "u"));
            assertThat(formatColumns(1)).isEqualTo(isNew ? "1=id 2=b 3=a" : "1=id 2=a 3=b");
        }
    }

    @Test
    void snapshotOfMysqlProvesNoTable() {
        List<PublishedTable> saved = List.copyOf(tables.values());
        Snapshot snapshot = matchSnapshot(SECOND_MILLIS, List.of("t", "u"), COLUMN_NAMES);
        assertThat(TableSuccession.listUnprovenOids(saved, tables.values(), snapshot))
                .containsOnly(1, 2);
        assertThat(TableSuccession.listUnprovenOids(List.of(), tables.values(), snapshot))
                .isEmpty();
    }

    @Test
    void unseenRenameOfATableFailsBothNames() {
        matchSnapshot(SECOND_MILLIS, List.of("v", "u"), COLUMN_NAMES);
        assertThat(getTable(1).keyProblem()).contains("can have been renamed");
        assertThat(problemsByName)
                .containsOnlyKeys(MysqlTablesTest.createShape("v", "id").formatName());
    }

    /** Both tables have {@code columnNames} before the statement. */
    private void applyStatement(String sql, String... columnNames) {
        MysqlTables.Renames renames = new MysqlTables(
                        List.of(declareTable("t", columnNames), declareTable("u", columnNames)),
                        DebeziumSettings.UNVERIFIED)
                .applyStatement(
                        RecordParser.MAPPER.valueToTree(Map.of("databaseName", "shop", "ddl", sql)),
                        true,
                        false,
                        tables);
        tables.replaceAll((_, table) -> TableSuccession.recordRenames(table, renames, FIRST_MILLIS));
    }

    /** The first of {@code names} has {@code columnNames}. */
    private Snapshot matchSnapshot(long millis, List<String> names, String... columnNames) {
        MysqlTracker.Position position = new MysqlTracker.Position(
                "",
                0,
                0,
                Map.of(),
                Map.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                null,
                Map.of(),
                names.stream()
                        .map(name -> declareTable(name, name.equals(names.getFirst()) ? columnNames : COLUMN_NAMES))
                        .toList());
        List<RecordShape> shapes = names.stream()
                .map(name ->
                        MysqlTablesTest.createShape(name, name.equals(names.getFirst()) ? columnNames : COLUMN_NAMES))
                .toList();
        Snapshot snapshot = new Snapshot(new SnapshotScan(millis, millis, Map.of()), shapes, position);
        // The tracker opens no connection.
        try (StreamTracker tracker = position.openTracker(
                KafkaCluster.parse("kafka://localhost/shop"),
                DebeziumSettings.UNVERIFIED,
                new TopicPosition(snapshot, Map.of()))) {
            tables = TableSuccession.matchTables(tables, snapshot, tracker);
            problemsByName = tracker.getProblemsByName();
        }
        return snapshot;
    }

    private PublishedTable getTable(int oid) {
        return tables.values().stream()
                .filter(table -> table.oid() == oid)
                .findFirst()
                .orElseThrow();
    }

    private String formatColumns(int oid) {
        return getTable(oid).columns().stream()
                .map(column -> column.number() + "=" + column.name())
                .collect(Collectors.joining(" "));
    }

    private static PublishedTable createTable(int oid, String name) {
        List<PublishedColumn> columns = IntStream.range(0, COLUMN_NAMES.length)
                .mapToObj(index -> PublishedColumn.createPlain(index + 1, COLUMN_NAMES[index], DataType.INTEGER, null))
                .toList();
        return TableSuccession.withMembership(
                PublishedTable.createPlain(oid, "public", name, columns, List.of("id"), null, 0, columns.size()),
                "shop." + name);
    }

    private static MysqlTables.Table declareTable(String name, String... columnNames) {
        List<DeclaredTable.Column> columns = Stream.of(columnNames)
                .map(columnName -> new DeclaredTable.Column(columnName, "INT", null, !columnName.equals("id"), false))
                .toList();
        return new MysqlTables.Table(
                "shop", name, new DeclaredTable(columns, List.of("id"), null, TableTraits.UNKNOWN), true, null);
    }
}
