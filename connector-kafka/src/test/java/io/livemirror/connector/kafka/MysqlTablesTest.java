package io.livemirror.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.BindingRegistry;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The records have the spellings that Debezium 3.8 sends with and without {@code lower_case_table_names}. */
class MysqlTablesTest {
    private static final String LONG_NAME = "n".repeat(64);

    private MysqlTables tables = new MysqlTables(List.of(), DebeziumSettings.UNVERIFIED);

    @Test
    void tablesThatDifferOnlyInCaseStayApart() {
        createFilledTable("item");
        createFilledTable("ITEM");
        applyStatement("DROP TABLE item");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("item"));
        applyStatement("DROP TABLE ITEM");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("item"), formatName("ITEM"));
    }

    @Test
    void renameBesideANamesakeFailsOnlyItsTarget() {
        createFilledTable("item");
        createFilledTable("draft");
        applyStatement("RENAME TABLE draft TO Item", "Item");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("draft"), formatName("Item"));
    }

    @Test
    void temporaryNameOfASwapKeepsItsTable() {
        Stream.of("item", "draft").forEach(this::createFilledTable);
        applyStatement("RENAME TABLE item TO spare");
        applyStatement("RENAME TABLE draft TO item", "item");
        assertThat(applyStatement("RENAME TABLE spare TO draft", "draft").newIds())
                .isEqualTo(Map.of("shop.spare", "shop.draft"));
        assertThat(tables.containsTable("shop.spare")).isFalse();
    }

    @Test
    void foldedTableHasTheNameOfItsRows() {
        applyStatement("CREATE TABLE Item (id int PRIMARY KEY)", "Item");
        tables.addRows(createShape("item", "id"));
        applyStatement("ALTER TABLE ITEM ADD INDEX (id)", "Item");
        assertThat(tables.listProblemsByName()).isEmpty();
        assertThat(tables.findFilledName(createShape("ITEM", "id"))).isEqualTo(formatName("item"));
        applyStatement("DROP TABLE iTem");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("item"));
    }

    @Test
    void statementsThatDebeziumIgnoresFailTheirTables() {
        Stream.of("a", "b", "c").forEach(this::createFilledTable);
        applyStatement("TRUNCATE SHOP.a");
        applyStatement("ALTER TABLE SHOP.b MODIFY id bigint");
        applyStatement("CREATE INDEX i ON c (id)");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("a"), formatName("b"));
    }

    @Test
    void commentsThatDebeziumSkipsFailTheirTables() {
        Stream.of("a", "b", "c", "e").forEach(this::createFilledTable);
        applyStatement("ALTER TABLE a COMMENT 'x' /*!80200 , FORCE */", "a");
        applyStatement("ALTER TABLE b ADD INDEX (id) /*!80400 , ALGORITHM = INPLACE, LOCK NONE */", "b");
        applyStatement("ALTER TABLE c MODIFY id int NOT NULL /*!80201 FIRST */, FORCE", "c");
        applyStatement("CREATE TABLE d (id int /*!100000 UNSIGNED */ PRIMARY KEY)", "d");
        applyStatement("ALTER TABLE shop.`e`", "e");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("c"), formatName("d"), formatName("e"));
    }

    @Test
    void alterationWithoutAClauseFailsItsTableInAnySpelling() {
        Stream.of("größe", "a", "b").forEach(this::createFilledTable);
        applyStatement("ALTER TABLE größe", "größe");
        applyStatement("ALTER TABLE`shop` . /* migration */ a", "a");
        applyStatement("ALTER TABLE shop.b FORCE", "b");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("größe"), formatName("a"));
    }

    @Test
    void copyOfADefinitionKeepsItsExpressions() {
        applyStatement("CREATE TABLE a (id int AS (unix_timestamp('2020-01-01')) STORED PRIMARY KEY)", "a");
        applyStatement("CREATE TABLE b LIKE shop.a", "b");
        applyStatement("RENAME TABLE b TO c", "c");
        tables.addRows(createShape("c", "id"));
        applyStatement("ALTER TABLE c COMMENT 'in place'", "c");
        assertThat(tables.listProblemsByName()).isEmpty();
        applyStatement("ALTER TABLE c ADD CHECK (id > 0)", "c");
        assertThat(tables.listProblemsByName()).containsOnlyKeys(formatName("c"));
    }

    @Test
    void longNamesAreTruncatedAndCollisionsFail() {
        String truncatedName = LONG_NAME.substring(1);
        RecordShape shape = createShape(LONG_NAME, LONG_NAME);
        assertThat(shape.formatName()).isEqualTo(formatName(truncatedName));
        assertThat(shape.columns()).containsOnlyKeys(truncatedName);
        assertThat(shape.listKeyFieldNames()).containsExactly(LONG_NAME);
        assertThat(shape.problem()).isNull();
        assertThat(createShape("item", LONG_NAME, truncatedName).problem()).contains("first 63 bytes");

        createFilledTable(LONG_NAME);
        assertThat(tables.listProblemsByName()).isEmpty();
        createFilledTable(truncatedName);
        assertThat(tables.listProblemsByName().get(shape.formatName())).contains("first 63 bytes");
    }

    @Test
    void tinyintThatArrivesAsABooleanIsLeftOut() {
        Map<String, String> parameters = Map.of("__debezium.source.column.type", "BOOLEAN");
        assertThat(DebeziumColumn.parse(
                                toJson(Map.of("field", "flag", "type", "boolean", "parameters", parameters)), true)
                        .problem())
                .contains("tinyint(1)");
    }

    private void createFilledTable(String name) {
        applyStatement("CREATE TABLE %s (id int PRIMARY KEY)".formatted(name), name);
        tables.addRows(createShape(name, "id"));
    }

    /** Debezium reports the definitions of {@code reportedNames}. The tables then pass through a checkpoint. */
    private MysqlTables.Renames applyStatement(String sql, String... reportedNames) {
        Map<String, Object> definition = Map.of(
                "primaryKeyColumnNames", List.of("id"), "columns", List.of(Map.of("name", "id", "typeName", "INT")));
        List<Map<String, Object>> changes = Stream.of(reportedNames)
                .map(name -> Map.of("id", "\"shop\".\"%s\"".formatted(name), "table", definition))
                .toList();
        MysqlTables.Renames renames = tables.applyStatement(
                toJson(Map.of("databaseName", "shop", "ddl", sql, "tableChanges", changes)), true, false, Map.of());
        tables = new MysqlTables(
                List.of(RecordParser.MAPPER.convertValue(toJson(tables.listTables()), MysqlTables.Table[].class)),
                DebeziumSettings.UNVERIFIED);
        return renames;
    }

    /** The first column is the key. */
    static RecordShape createShape(String name, String... columnNames) {
        List<Map<String, Object>> fields = Stream.of(columnNames)
                .map(columnName -> Map.of(
                        "field",
                        columnName,
                        "type",
                        "int32",
                        "parameters",
                        Map.of("__debezium.source.column.type", "INT")))
                .toList();
        return RecordShape.parse(
                toJson(Map.of("fields", List.of(Map.of("field", "after", "fields", fields)))),
                toJson(Map.of("connector", "mysql", "version", "3.8.0.Final", "db", "shop", "table", name)),
                toJson(Map.of("fields", fields.subList(0, 1))));
    }

    private static String formatName(String name) {
        return BindingRegistry.formatName("public", name);
    }

    private static JsonNode toJson(Object value) {
        return RecordParser.MAPPER.valueToTree(value);
    }
}
