package io.livemirror.distribution.differential;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.distribution.fixture.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates the same tables in PostgreSQL and in Livemirror, where three sources insert, update and delete the rows. */
final class SampleTables {
    /** Holds the edge cases. Its ids are from 1 to {@link #EDGE_ROW_COUNT}. */
    static final String EDGE_TABLE = "edge";

    static final int EDGE_ROW_COUNT = 60;
    /** Holds several batches of ordinary values. */
    static final String LARGE_TABLE = "large";

    static final List<String> SMALL_TABLES = List.of("alpha", "beta", "gamma", "vacant");
    static final String COMMIT_TIMESTAMP = "2020-01-01T00:00:00Z";
    private static final Map<String, Integer> ROW_COUNTS = new TreeMap<>(
            Map.of(EDGE_TABLE, EDGE_ROW_COUNT, LARGE_TABLE, 7000, "alpha", 24, "beta", 15, "gamma", 6, "vacant", 0));
    private static final int SOURCE_COUNT = 3;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Sends a JSON Lines change log to a source. */
    interface Ingester {
        void ingest(String sourceName, String changeLog) throws IOException;
    }

    private SampleTables() {}

    static void createTables(Connection postgres, Connection livemirror, Ingester ingester)
            throws IOException, SQLException {
        Random random = new Random(1);
        List<StringBuilder> changeLogs = Stream.generate(() -> new StringBuilder(
                        "{\"op\":\"begin\",\"sequence\":1,\"commit_timestamp\":\"" + COMMIT_TIMESTAMP + "\"}\n"))
                .limit(SOURCE_COUNT)
                .toList();
        String columns = SampleColumn.ALL.stream()
                .map(column -> column.formatColumnName() + " " + column.sqlType())
                .collect(Collectors.joining(", "));
        for (Map.Entry<String, Integer> table : ROW_COUNTS.entrySet()) {
            String name = table.getKey();
            String definition = "CREATE TABLE %s (id integer PRIMARY KEY, %s)".formatted(name, columns);
            Sql.execute(postgres, definition);
            Sql.execute(livemirror, definition);
            StringBuilder inserts = new StringBuilder();
            for (int id = 1; id <= table.getValue(); id++) {
                StringBuilder changeLog = changeLogs.get(id % SOURCE_COUNT);
                Map<String, String> row = generateRow(random, name, id);
                if (id % 4 == 0) {
                    appendChange(
                            changeLog, Map.of("op", "insert", "table", name, "row", generateRow(random, name, -id)));
                    appendChange(
                            changeLog, Map.of("op", "update", "table", name, "key", Map.of("id", -id), "row", row));
                } else {
                    appendChange(changeLog, Map.of("op", "insert", "table", name, "row", row));
                }
                inserts.append(row.values().stream()
                        .map(value -> value == null ? "NULL" : SampleColumn.quoteText(value))
                        .collect(Collectors.joining(", ", "INSERT INTO " + name + " VALUES (", ");")));
            }
            appendChange(
                    changeLogs.getFirst(), Map.of("op", "insert", "table", name, "row", generateRow(random, name, 0)));
            appendChange(changeLogs.getFirst(), Map.of("op", "delete", "table", name, "key", Map.of("id", 0)));
            Sql.execute(postgres, inserts + "ANALYZE " + name);
        }
        for (int index = 0; index < SOURCE_COUNT; index++) {
            Sql.execute(livemirror, "CREATE SOURCE shard_" + index);
            ingester.ingest("shard_" + index, changeLogs.get(index) + "{\"op\":\"commit\"}\n");
        }
    }

    private static Map<String, String> generateRow(Random random, String tableName, int id) {
        Map<String, String> row = new LinkedHashMap<>();
        row.put("id", Integer.toString(id));
        for (SampleColumn column : SampleColumn.ALL) {
            List<String> values = tableName.equals(EDGE_TABLE) ? column.allValues() : column.ordinaryValues();
            row.put(
                    column.formatColumnName(),
                    random.nextInt(7) == 0 ? null : values.get(random.nextInt(values.size())));
        }
        return row;
    }

    private static void appendChange(StringBuilder changeLog, Map<String, Object> change) throws IOException {
        changeLog.append(JSON.writeValueAsString(change)).append('\n');
    }
}
