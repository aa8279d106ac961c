package io.livemirror.sql.planner;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.binder.ConstantBinder;
import io.livemirror.sql.explain.PlanFormatter;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tables from CREATE TABLE statements, with chosen row counts, for tests that plan queries without running them. */
final class TestCatalog implements RelationLookup {
    private final Map<String, Relation> relations = new HashMap<>();
    private final Map<Integer, Long> rowCounts = new HashMap<>();
    int sourceCount = 48;

    static TestCatalog createLogisticsCatalog() {
        TestCatalog catalog = new TestCatalog();
        catalog.addTable(100_000_000, """
                CREATE TABLE parcel (parcel_id bigint PRIMARY KEY, order_id bigint NOT NULL, status text, hub_id integer,
                  weight numeric(7,3), updated_at timestamptz, SHARD KEY (order_id))""");
        catalog.addTable(
                40_000_000,
                "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, channel text, SHARD KEY (order_id))");
        catalog.addTable(500, "CREATE TABLE hub (hub_id integer PRIMARY KEY, region_id integer, name text)");
        catalog.addTable(5, "CREATE TABLE region (region_id integer PRIMARY KEY, name text)");
        return catalog;
    }

    void addTable(long rowCount, String definition) {
        DefinitionStatement.CreateTable table = (DefinitionStatement.CreateTable)
                SqlParser.parseScript(definition).getFirst().statement();
        List<ColumnSchema> columns = new ArrayList<>();
        table.columns()
                .forEach(column -> columns.add(new ColumnSchema(
                        columns.size(),
                        column.name(),
                        ConstantBinder.resolveType(column.type()),
                        !column.notNull() && !table.primaryKey().contains(column.name()),
                        null)));
        List<String> names = columns.stream().map(ColumnSchema::name).toList();
        TableSchema schema = new TableSchema(
                rowCounts.size(),
                1,
                "public",
                table.name().name(),
                columns,
                table.primaryKey().stream().map(names::indexOf).toList());
        rowCounts.put(schema.id(), rowCount);
        relations.put(
                schema.name(),
                new Relation.MirroredTable(
                        schema, table.shardKey().stream().map(names::indexOf).toList(), null));
    }

    void addView(String name, String queryText, String... columnNames) {
        relations.put(name, new Relation.View("public", name, List.of(columnNames), queryText));
    }

    void setRowCount(String tableName, long rowCount) {
        rowCounts.put(
                ((Relation.MirroredTable) relations.get(tableName)).schema().id(), rowCount);
    }

    PlannedQuery planQuery(String sql, DataType... parameterTypes) {
        return new CachingQueryPlanner().planQuery(sql, SqlParser.parseSelect(sql), List.of(parameterTypes), this);
    }

    String explainQuery(String sql) {
        return String.join("\n", PlanFormatter.formatPlan(planQuery(sql).plan(), null));
    }

    @Override
    public Relation findRelation(String schemaName, String name) {
        return relations.get(name);
    }

    @Override
    public RelationStatistics getStatistics(int tableId) {
        return new RelationStatistics(rowCounts.get(tableId), Map.of());
    }

    @Override
    public int getSourceCount() {
        return sourceCount;
    }
}
