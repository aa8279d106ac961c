package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compares the queries that the optimizer's rewrites and run-time fallbacks apply to with PostgreSQL, after changes and without one node. */
class OptimizerTest {
    private static final List<String> SOURCE_NAMES = List.of("s0", "s1", "s2");
    private static final String DEFINITIONS = """
            CREATE TABLE sale (id bigint PRIMARY KEY, day_id integer, item_id integer, customer_id bigint, quantity integer,
                               price numeric(9,2), discount numeric, weight float8, big bigint, note text);
            CREATE TABLE day (id integer PRIMARY KEY, date date, year integer, week integer);
            CREATE TABLE item (id integer PRIMARY KEY, code integer, name text, category text, brand varchar(20), cost numeric)""";

    /** All sales are in one of the 30 years. Item codes repeat, and equal discounts and costs differ in their scales. */
    private static final String INSERTIONS = """
            SELECT setseed(0.25);
            INSERT INTO sale SELECT id, nullif(7305 + id / 200, 7400), nullif(floor(power(620, random())), 5), floor(random() * 9000),
                nullif(floor(random() * 10), 9), nullif(floor(random() * 5000), 7) / 100, round(id % 3, id % 2), id % 8 / 4.0,
                (9223372036854775807 - id::bigint * id) * CASE WHEN id % 5 = 0 THEN -1 WHEN id % 7 > 0 THEN 1 END,
                'note ' || repeat(md5((id % 30011)::text), 2)
            FROM generate_series(1, 60000) id;
            INSERT INTO day SELECT id, DATE '2000-01-01' + id, extract(year FROM DATE '2000-01-01' + id), id / 7 FROM generate_series(0, 10956) id;
            INSERT INTO item SELECT id, nullif(id % 500, 3), 'Item ' || id % 550, nullif('c' || id % 6, 'c0'), 'b' || id % 40, round(id % 4, id % 3)
            FROM generate_series(1, 600) id""";

    /** No estimate can evaluate this filter, which keeps all rows. */
    private static final String UNDERESTIMATED_SALES =
            "(SELECT * FROM sale WHERE note LIKE (SELECT 'n%') AND note LIKE (SELECT 'no%') AND note LIKE (SELECT 'not%'))";

    @Test
    void matchesPostgres() throws Exception {
        try (DifferentialDatabases databases = new DifferentialDatabases(3)) {
            loadRows(databases);
            compareQueries(databases);
            checkFallbacks(databases);
            checkEstimates(databases);
            checkPivotPlan(databases);
            changeRows(databases);
            Sql.execute(databases.livemirror, "SET exchange_min_rows = 0");
            compareQueries(databases);
            databases.cluster.getProcesses().killNode(3);
            Sql.execute(databases.livemirror, "SET exchange_min_rows = 20000");
            compareQueries(databases);
        }
    }

    private static void checkFallbacks(DifferentialDatabases databases) throws SQLException {
        Sql.execute(databases.livemirror, "SET query_memory_limit = '12MB'");
        Map<String, String> expectedCounters = Map.of(
                "SELECT i.name, s.note, s.id FROM item i JOIN %s s ON s.item_id = i.code AND s.quantity < i.id",
                        "Nodes that swapped the inputs",
                "SELECT s.note, i.name FROM item i LEFT JOIN %s s ON s.item_id + 1 = i.code AND s.note > i.name",
                        "Nodes that swapped the inputs",
                "SELECT name FROM item i WHERE NOT EXISTS (SELECT FROM %s s WHERE s.item_id = i.code AND s.note > i.name AND s.weight < i.id)",
                        "Nodes that swapped the inputs",
                "SELECT id, (note, weight) IN (SELECT note, nullif(weight, 1) FROM %s s) FROM sale WHERE id < 300",
                        "Broadcasts replaced by exchanges",
                "SELECT a.id, s.note FROM sale a JOIN %s s ON s.id = a.customer_id", "Broadcasts replaced by exchanges",
                "SELECT a.id, s.* FROM sale a JOIN (SELECT note, rank() OVER (ORDER BY id) FROM %s u) s ON s.rank = a.customer_id",
                        "Joins moved to the gateway");
        for (Map.Entry<String, String> entry : expectedCounters.entrySet()) {
            String query = entry.getKey().formatted(UNDERESTIMATED_SALES);
            assertThat(databases.explainQuery(query)).contains(entry.getValue(), "Estimated rows: ", "CPU time: ");
            databases.compareChecksums(query);
        }
        databases.checkComparisons();
        Sql.execute(databases.livemirror, "RESET query_memory_limit");
    }

    /** A role that reads the tables only through a view sees no estimates, and gets the same plan whether a value occurs or not. */
    private static void checkEstimates(DifferentialDatabases databases) throws SQLException {
        Sql.execute(
                databases.livemirror, "CREATE VIEW dated AS SELECT year, note FROM sale JOIN day ON day.id = day_id");
        Sql.execute(databases.livemirror, "CREATE ROLE analyst; GRANT SELECT ON dated TO analyst");
        String query = "EXPLAIN SELECT * FROM dated WHERE year = 2020 AND note LIKE 'note%'";
        // The first plan may have been made before the samples arrived.
        Waits.waitUntil(() -> assertThat(Sql.queryRows(databases.livemirror, query).stream()
                        .filter(line -> line.contains("Estimated"))
                        .findFirst()
                        .orElseThrow())
                .matches(".*: (59|60)[0-9]{3}"));
        Sql.execute(databases.livemirror, "SET ROLE analyst");
        assertThat(Sql.queryRows(databases.livemirror, query).toString())
                .doesNotContain("Estimated")
                .isEqualTo(Sql.queryRows(databases.livemirror, query.replace("note%", "none%"))
                        .toString()
                        .replace("none%", "note%"));
        Sql.execute(databases.livemirror, "RESET ROLE");
    }

    private static void checkPivotPlan(DifferentialDatabases databases) {
        String query = """
                EXPLAIN SELECT sum(price) FILTER (WHERE quantity = 1), sum(CASE WHEN category = 'c1' THEN price END)
                FROM sale JOIN item ON code = item_id""";
        Waits.waitUntil(() -> assertThat(Sql.queryRows(databases.livemirror, query))
                .anyMatch(line -> line.contains("Group Key: quantity, category")));
    }

    private static void compareQueries(DifferentialDatabases databases) throws IOException, SQLException {
        try (InputStream input = OptimizerTest.class.getResourceAsStream("optimizer.sql")) {
            for (String line : new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList()) {
                if (!line.isBlank() && !line.startsWith("--")) {
                    databases.compareChecksums(line);
                }
            }
        }
        databases.checkComparisons();
    }

    private static void loadRows(DifferentialDatabases databases) throws SQLException {
        databases.executeOnBoth(DEFINITIONS);
        Sql.execute(databases.postgres, INSERTIONS + "; ANALYZE");
        for (String sourceName : SOURCE_NAMES) {
            Sql.execute(databases.livemirror, "CREATE SOURCE " + sourceName);
        }
        databases.applyChanges(SOURCE_NAMES, sources -> {
            for (String tableName : List.of("sale", "day", "item")) {
                databases.forEachRow(
                        tableName,
                        "SELECT * FROM " + tableName + " ORDER BY id",
                        (row, result) -> sources.get(result.getInt("id") % sources.size())
                                .insert(row));
            }
        });
    }

    /** Too few rows change for a new plan, so the cached plans' statistics become outdated. */
    private static void changeRows(DifferentialDatabases databases) throws SQLException {
        databases.applyChanges(SOURCE_NAMES, sources -> {
            databases.forEachRow(
                    "sale",
                    "UPDATE sale SET day_id = id % 11000, item_id = id % 700 WHERE id % 4 = 0 RETURNING *",
                    (row, result) ->
                            sources.get(result.getInt("id") % sources.size()).update(row));
            databases.forEachRow(
                    "item",
                    "DELETE FROM item WHERE id % 10 = 1 RETURNING *",
                    (row, result) ->
                            sources.get(result.getInt("id") % sources.size()).delete(row));
        });
    }
}
