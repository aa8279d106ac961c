package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views keep their answers, or fail, while their tables get random DDL that changes no existing value. */
class RandomViewTest extends MirrorTestBase {
    private static final long SEED = Long.getLong("livemirror.seed", 1);
    private static final int ROUND_COUNT = 6;
    private static final int STEP_COUNT = 6;
    private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d", "e", "f");

    /** {@code p} and {@code s} are the two tables. */
    private static final List<String> VIEW_QUERIES = List.of(
            "SELECT * FROM {p}",
            "SELECT p.*, s.d AS last FROM {p} p JOIN {s} s USING (id)",
            "SELECT a, d FROM {p} NATURAL JOIN {s}",
            "SELECT id FROM {p} WHERE c IN (SELECT c FROM {s} WHERE id > 1)",
            "SELECT id FROM {p} WHERE EXISTS (SELECT FROM {s} WHERE d > 10 * b)",
            "SELECT id FROM {p} WHERE a / 20 = 1",
            "SELECT y FROM {s} AS s (x, y)",
            "SELECT sum(b) FROM {v}");

    private final Random random = new Random(SEED);
    private final List<String> history = new ArrayList<>();
    private int answerCount;
    private int refusalCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewsKeepTheirAnswers(boolean isSourceAltered) throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            shard.execute("""
                    CREATE TABLE p%1$d (id int PRIMARY KEY, a int, b int, c int);
                    CREATE TABLE s%1$d (id int PRIMARY KEY, c int, d int);
                    INSERT INTO p%1$d VALUES (1, 20, 1, 7), (2, 30, 200, 8); INSERT INTO s%1$d VALUES (1, 7, 50), (2, 9, 60)""".formatted(round));
        }
        cluster.execute(shard.formatCreateSource());
        for (int round = 0; round < ROUND_COUNT; round++) {
            runRound(round, isSourceAltered);
        }
        assertThat(answerCount).isGreaterThan(ROUND_COUNT * STEP_COUNT);
        assertThat(refusalCount).isPositive();
    }

    @Test
    void viewFollowsABackfilledColumnButNoOtherWithItsName() throws Exception {
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, price int, cost int, fee int, tax int); INSERT INTO item VALUES (1, 100, 60, 5, 2)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.execute("CREATE VIEW report AS TABLE item");
        for (String script : List.of(
                "ALTER TABLE item ADD new_price bigint",
                "UPDATE item SET new_price = price",
                "ALTER TABLE item DROP price; ALTER TABLE item RENAME new_price TO price",
                "ALTER TABLE item DROP fee; ALTER TABLE item RENAME cost TO fee",
                "ALTER TABLE item DROP tax, ADD tax int DEFAULT 9")) {
            shard.execute(script);
            assertEqualAfterLoad(shard, "SELECT id, fee, tax, price FROM item");
        }

        assertThat(queryMirror(shard, "SELECT price, cost FROM report")).containsExactly("100|60");
        for (String column : List.of("fee", "tax")) {
            assertThatThrownBy(() -> queryMirror(shard, "SELECT " + column + " FROM report"))
                    .hasMessageContainingAll(column, "CREATE OR REPLACE VIEW");
        }
    }

    private void runRound(int round, boolean isSourceAltered) throws Exception {
        Map<String, Set<String>> columnsByTable = new TreeMap<>(Map.of(
                "p" + round, new TreeSet<>(List.of("a", "b", "c")), "s" + round, new TreeSet<>(List.of("c", "d"))));
        for (String table : columnsByTable.keySet()) {
            assertEqualAfterLoad(shard, "TABLE " + table);
        }
        Map<String, List<String>> expectedRowsByQuery = new LinkedHashMap<>();
        for (int index = 0; index < VIEW_QUERIES.size(); index++) {
            // Without some of the views, the mirror accepts more statements.
            if (index == 0 ? !isSourceAltered && round % 2 == 1 : !isSourceAltered && random.nextBoolean()) {
                continue;
            }
            String view = "v%d_%d".formatted(round, index);
            String inner = expectedRowsByQuery.containsKey("TABLE v" + round + "_0") ? "v" + round + "_0" : "p" + round;
            cluster.execute("CREATE VIEW " + view + " AS "
                    + VIEW_QUERIES
                            .get(index)
                            .replace("{p}", "p" + round)
                            .replace("{s}", "s" + round)
                            .replace("{v}", inner));
            expectedRowsByQuery.put("TABLE " + view, queryMirror(shard, "TABLE " + view));
        }
        Set<String> addedColumns = new HashSet<>();
        history.clear();
        for (int step = 0; step < STEP_COUNT; step++) {
            String table = (random.nextBoolean() ? "p" : "s") + round;
            alterTable(table, columnsByTable.get(table), addedColumns, isSourceAltered);
            for (Map.Entry<String, List<String>> view : expectedRowsByQuery.entrySet()) {
                try {
                    assertThat(queryMirror(shard, view.getKey()))
                            .as("%s after %s", view.getKey(), history)
                            .containsExactlyInAnyOrderElementsOf(view.getValue());
                    answerCount++;
                } catch (SQLException exception) {
                    assertThat(isSourceAltered && history.stream().anyMatch(sql -> sql.matches(".* (DROP|TYPE) .*")))
                            .as("%s after %s", exception, history)
                            .isTrue();
                    assertThat((Throwable) exception).as("%s", history).hasMessageContaining("CREATE OR REPLACE VIEW");
                    refusalCount++;
                }
            }
        }
    }

    /** An added column is never renamed, because it would then replace another without having been filled. */
    private void alterTable(String table, Set<String> columns, Set<String> addedColumns, boolean isSourceAltered)
            throws Exception {
        String column = COLUMN_NAMES.get(random.nextInt(COLUMN_NAMES.size()));
        String otherColumn = COLUMN_NAMES.get(random.nextInt(COLUMN_NAMES.size()));
        Set<String> newColumns = new TreeSet<>(columns);
        String action;
        int kind = random.nextInt(4);
        if (newColumns.add(column)) {
            addedColumns.add(table + column);
            action = "ADD " + column + " int DEFAULT 77";
        } else if (kind == 0) {
            newColumns.remove(column);
            action = "DROP " + column;
        } else if (kind == 1) {
            addedColumns.add(table + column);
            action = "DROP " + column + ", ADD " + column + " int DEFAULT 88";
        } else if (kind == 2 && !addedColumns.contains(table + column) && newColumns.add(otherColumn)) {
            newColumns.remove(column);
            action = "RENAME " + column + " TO " + otherColumn;
        } else {
            action = "ALTER " + column + " TYPE numeric";
        }
        String statement = "ALTER TABLE " + table + " " + action;
        history.add(statement);
        if (isSourceAltered) {
            shard.execute(statement);
            assertEqualAfterLoad(
                    shard,
                    "SELECT id, " + String.join(", ", newColumns.isEmpty() ? Set.of("id") : newColumns) + " FROM "
                            + table);
        } else {
            try {
                cluster.execute(statement);
            } catch (SQLException exception) {
                assertThat(exception.getSQLState()).as("%s", history).isEqualTo("2BP01");
                refusalCount++;
                return;
            }
            if (action.contains("ADD ")) {
                // Adding a column that the mirror had dropped, and that the source has, reloads the table.
                assertEqualAfterLoad(shard, "SELECT id FROM " + table);
            }
        }
        columns.clear();
        columns.addAll(newColumns);
    }
}
