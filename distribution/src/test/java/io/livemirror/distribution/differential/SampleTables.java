package io.livemirror.distribution.differential;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.Waits;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Creates tables in PostgreSQL, and mirrors them through three sources that each publish a third of the rows. */
final class SampleTables {
    /** Holds the edge cases. Its ids are from 1 to {@link #EDGE_ROW_COUNT}. */
    static final String EDGE_TABLE = "edge";

    static final int EDGE_ROW_COUNT = 60;
    /** Holds several batches of ordinary values. */
    static final String LARGE_TABLE = "large";

    static final List<String> SMALL_TABLES = List.of("alpha", "beta", "gamma", "vacant");

    private static final Map<String, Integer> ROW_COUNTS = new TreeMap<>(
            Map.of(EDGE_TABLE, EDGE_ROW_COUNT, LARGE_TABLE, 7000, "alpha", 24, "beta", 15, "gamma", 6, "vacant", 0));
    private static final int SOURCE_COUNT = 3;
    private static final String TYPE_DEFINITIONS = """
            CREATE EXTENSION citext; CREATE TYPE address AS (street text, zip integer);
            CREATE TYPE status AS ENUM ('new', 'packed', 'shipped', 'delivered', 'On Hold', 'zurück', '');
            ALTER TYPE status ADD VALUE 'billed' BEFORE 'packed'; CREATE TYPE size AS ENUM ('small', 'new', 'large')""";

    private SampleTables() {}

    /** Returns a statement that makes a connection to the mirror wait for all the rows. */
    static String createTables(TestPostgres server, Connection postgres, Connection livemirror) throws SQLException {
        Random random = new Random(1);
        String columns = SampleColumn.ALL.stream()
                .map(column -> column.formatColumnName() + " " + column.sqlType())
                .collect(Collectors.joining(", "));
        Sql.execute(postgres, TYPE_DEFINITIONS);
        // Odd ids arrive in the initial load, and even ids in the stream.
        StringBuilder streamed = new StringBuilder();
        for (Map.Entry<String, Integer> table : ROW_COUNTS.entrySet()) {
            String name = table.getKey();
            StringBuilder loaded =
                    new StringBuilder("CREATE TABLE %s (id integer PRIMARY KEY, %s);".formatted(name, columns));
            for (int id = 0; id <= table.getValue(); id++) {
                (id % 2 == 0 ? streamed : loaded).append(generateInsert(random, name, id % 4 == 0 ? -id : id));
            }
            streamed.append("UPDATE %1$s SET id = -id WHERE id < 0; DELETE FROM %1$s WHERE id = 0; ANALYZE %1$s;"
                    .formatted(name));
            Sql.execute(postgres, loaded.toString());
        }
        for (int index = 0; index < SOURCE_COUNT; index++) {
            String filter = " WHERE (abs(id) %% %d = %d)".formatted(SOURCE_COUNT, index);
            Sql.execute(
                    postgres,
                    "CREATE PUBLICATION part_" + index + " FOR TABLE " + String.join(filter + ", ", ROW_COUNTS.keySet())
                            + filter);
            Sql.execute(
                    livemirror,
                    "CREATE SOURCE shard_%1$d FROM POSTGRES 'postgresql://postgres@127.0.0.1:%2$d/postgres' PUBLICATION 'part_%1$d'"
                            .formatted(index, server.getPort()));
        }
        Waits.waitUntil(() -> Sql.execute(
                livemirror,
                "SELECT FROM "
                        + String.join(
                                " NATURAL JOIN ",
                                ROW_COUNTS.keySet().stream()
                                        .map(name -> "(SELECT id FROM " + name + ")")
                                        .toList())));
        Sql.execute(postgres, streamed.toString());
        return "SET min_snapshot_timestamp = '"
                + Sql.queryRows(postgres, "SELECT clock_timestamp()").getFirst() + "'";
    }

    private static String generateInsert(Random random, String tableName, int id) {
        StringJoiner insert = new StringJoiner(", ", "INSERT INTO " + tableName + " VALUES (" + id + ", ", ");");
        for (SampleColumn column : SampleColumn.ALL) {
            List<String> values = tableName.equals(EDGE_TABLE) ? column.allValues() : column.ordinaryValues();
            insert.add(
                    random.nextInt(7) == 0
                            ? "NULL"
                            : SampleColumn.quoteText(values.get(random.nextInt(values.size()))));
        }
        return insert.toString();
    }
}
