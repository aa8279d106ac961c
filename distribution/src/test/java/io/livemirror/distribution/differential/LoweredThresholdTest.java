package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.Thresholds;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.server.local.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Compares dashboards and large queries with PostgreSQL through a random history of changes, truncations and a restart, while each node has its
 * own low {@link Thresholds}. Their system property selects another seed.
 */
class LoweredThresholdTest {
    private static final String ORIGINAL_SEED = System.getProperty(Thresholds.SEED_PROPERTY);
    private static final long SEED = Long.getLong(Thresholds.SEED_PROPERTY, 1);
    private static final List<String> SOURCE_NAMES = List.of("s0", "s1", "s2");
    private static final int ROW_COUNT = 45_000;
    private static final int MIN_ROUND_COUNT = 2;

    /** Background paths depend on timing, so the history continues until all have run. */
    private static final int MAX_ROUND_COUNT = 12;

    /** Longer than a lowered refresh lasts after a run. */
    private static final long IDLE_MILLIS = 1500;

    private static final long RUN_INTERVAL_MILLIS = 250;

    private static final String DISCARDED_HISTORY_PATH = "SharedPartial: Earlier history discarded";

    private static final List<String> EXPECTED_PATHS = List.of(
            "Join: Spilled bytes",
            "Aggregate: Spilled bytes",
            "Window: Spilled bytes",
            "Join: Sent rows",
            "Exchange: Sent rows",
            "Gather: Striped fragments",
            "Gather: Broadcasts replaced by exchanges",
            "Aggregate: Row groups cached",
            "SharedPartial: Corrected",
            DISCARDED_HISTORY_PATH,
            "CacheRefresh: Source refreshed",
            "ContinuousRefresh: Source refreshed",
            "MissedRunRefresh: Source refreshed");

    private static final String DEFINITIONS = """
            CREATE TABLE item (id bigint PRIMARY KEY, owner_id integer, depot_id integer, amount bigint, label text, changed_at timestamptz);
            CREATE TABLE depot (id bigint PRIMARY KEY, region integer);
            CREATE TABLE target (id bigint PRIMARY KEY, region integer)""";

    private static final String ITEM_INSERTION = """
            INSERT INTO item SELECT id, floor(random() * 3000), floor(random() * 50), floor(random() * 1e9), md5(random()::text),
              to_timestamp(1.7e9 + random() * 3600) FROM generate_series(1, %d) id WHERE %s ON CONFLICT DO NOTHING RETURNING *""";

    /** The parameter is a number of seconds that increases with each run. */
    private static final String DASHBOARDS = """
            SELECT owner_id, count(*), sum(amount) FROM item GROUP BY 1
            SELECT depot_id %% 7, count(*), min(amount), max(label) FROM item GROUP BY 1
            SELECT depot_id %% 5, sum(amount) FROM item WHERE changed_at > to_timestamp(1.7e9 + %d) GROUP BY 1
            """;

    /** No target has a depot's region, so the runtime filter of a join that does not spill empties the lower join's table. */
    private static final String FILTERED_EXCHANGE = """
            SELECT t.owner_id, t.total FROM (SELECT owner_id, depot_id, sum(amount) AS total FROM item GROUP BY 1, 2) t
            JOIN depot d ON d.id = t.depot_id WHERE (t.owner_id, d.region) IN (SELECT id, region FROM target WHERE id <= %d)
            UNION ALL SELECT owner_id, sum(id) FROM item GROUP BY owner_id, depot_id""";

    private static final String OVERSIZED_BROADCAST =
            "SELECT a.id, b.* FROM item a JOIN item b ON b.id = a.amount % 50000 WHERE b.id <= 8000";

    /** The parameter is a random row count. */
    private static final String LARGE_QUERIES = """
            SELECT a.id, b.label FROM item a JOIN item b ON b.id = a.amount %% 50000 WHERE b.id <= %d
            SELECT a.id, b.label FROM item a LEFT JOIN item b ON b.id = a.owner_id * 7 AND b.id <= %d
            SELECT id FROM item WHERE owner_id NOT IN (SELECT amount %% 9000 FROM item WHERE id <= %d / 9)
            SELECT label, repeat(label, 4), count(*), max(amount) FROM item WHERE id > %d / 9 GROUP BY 1, 2
            SELECT id, sum(amount) OVER (PARTITION BY owner_id ORDER BY repeat(label, 6)) FROM item WHERE id > %d / 9
            SELECT id, label FROM item ORDER BY repeat(label, 3) LIMIT %d
            SELECT owner_id, depot_id FROM item EXCEPT SELECT amount %% 3000, depot_id FROM item WHERE id <= %d
            SELECT owner_id, count(*) FROM item WHERE id <= %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
            SELECT depot_id, count(DISTINCT owner_id), sum(amount) FROM item WHERE id > %d / 9 GROUP BY 1
            SELECT region, sum(amount), count(*) FROM item JOIN depot ON depot.id = depot_id WHERE amount > %d GROUP BY 1
            """;

    private final Random random = new Random(SEED);
    private DifferentialDatabases databases;
    private int runCount;

    @AfterEach
    void restoreSeed() {
        if (ORIGINAL_SEED == null) {
            System.clearProperty(Thresholds.SEED_PROPERTY);
        }
    }

    @Test
    void answersDoNotDependOnThresholds() throws Exception {
        System.setProperty(Thresholds.SEED_PROPERTY, String.valueOf(SEED));
        try (DifferentialDatabases created = new DifferentialDatabases(3)) {
            databases = created;
            loadRows();
            for (int round = 0;
                    round < MIN_ROUND_COUNT
                            || (round < MAX_ROUND_COUNT && !listPaths().containsAll(EXPECTED_PATHS));
                    round++) {
                compareDashboardsThroughChanges();
                compareLargeQueries();
                if (round == 0) {
                    int nodeId = 2 + random.nextInt(2);
                    databases.cluster.getProcesses().killNode(nodeId);
                    compareDashboards(2);
                    compareAfterRefreshOfTruncatedSource(nodeId);
                    databases.cluster.startStoppedNodes();
                }
            }
            System.out.println("Code paths of seed " + SEED + ": " + listPaths());
            assertThat(listPaths()).containsAll(EXPECTED_PATHS);
        }
    }

    private void loadRows() throws SQLException {
        databases.executeOnBoth("SET TimeZone = 'UTC'; " + DEFINITIONS);
        Sql.execute(databases.postgres, "SELECT setseed(%s)".formatted(random.nextDouble()));
        for (String sourceName : SOURCE_NAMES) {
            Sql.execute(databases.livemirror, "CREATE SOURCE " + sourceName);
        }
        writeRows("depot", "INSERT INTO depot SELECT id, id % 5 FROM generate_series(0, 49) id RETURNING *");
        writeRows("target", "INSERT INTO target SELECT id, 5 + id % 5 FROM generate_series(1, 10000) id RETURNING *");
        writeRows("item", ITEM_INSERTION.formatted(ROW_COUNT, "true"));
        Sql.execute(databases.postgres, "ANALYZE");
        Sql.execute(databases.livemirror, "SET exchange_min_rows = 30000");
        databases.waitForCounter(FILTERED_EXCHANGE.formatted(1), "Sent rows");
    }

    /** Sends the rows that {@code sql} returns as insertions, which replace the rows with their keys. */
    private void writeRows(String tableName, String sql) throws SQLException {
        databases.applyChanges(
                SOURCE_NAMES,
                sources -> databases.forEachRow(
                        tableName,
                        sql,
                        (row, result) -> sources.get(result.getInt("id") % sources.size())
                                .insert(row)));
    }

    private void changeRows() throws SQLException {
        String condition = "id %% 97 = %d".formatted(random.nextInt(97));
        switch (random.nextInt(3)) {
            case 0 -> writeRows("item", ITEM_INSERTION.formatted(ROW_COUNT + 300 * runCount, "random() < 0.5"));
            case 1 ->
                writeRows(
                        "item",
                        "UPDATE item SET amount = floor(random() * 1e9), owner_id = floor(random() * 3000) WHERE %s RETURNING *"
                                .formatted(condition));
            default ->
                databases.applyChanges(
                        SOURCE_NAMES,
                        sources -> databases.forEachRow(
                                "item",
                                "DELETE FROM item WHERE %s RETURNING *".formatted(condition),
                                (row, result) -> sources.get(result.getInt("id") % sources.size())
                                        .delete(row)));
        }
    }

    private void compareDashboardsThroughChanges() throws SQLException, InterruptedException {
        Sql.execute(
                databases.livemirror,
                "SET aggregate_cache = on; SET exchange_min_rows = 200000; RESET scan_stripe_rows");
        for (int step = 0; step < 5; step++) {
            changeRows();
            compareDashboards(1);
        }
        int sourceIndex = random.nextInt(SOURCE_NAMES.size());
        String condition = "id %% %d = %d".formatted(SOURCE_NAMES.size(), sourceIndex);
        Sql.execute(databases.postgres, "DELETE FROM item WHERE " + condition);
        databases.applyChanges(
                SOURCE_NAMES, sources -> sources.get(sourceIndex).truncate(databases.client.getTable("item")));
        writeRows("item", ITEM_INSERTION.formatted(ROW_COUNT, condition));
        Thread.sleep(IDLE_MILLIS);
        compareDashboards(4);
    }

    /** Makes a background refresh meet a truncation before a query discards the shared partial. Leaves the same rows. */
    private void compareAfterRefreshOfTruncatedSource(int stoppedNodeId)
            throws SQLException, IOException, InterruptedException {
        // With one replica left, each run uses the same cache, and no hedge interrupts it.
        String sourceName = Sql.queryRows(
                        databases.livemirror,
                        "SELECT name FROM system.sources WHERE %d = ANY (serving_node_ids) ORDER BY 1"
                                .formatted(stoppedNodeId))
                .getFirst();
        int sourceIndex = SOURCE_NAMES.indexOf(sourceName);
        String condition = "id %% %d = %d".formatted(SOURCE_NAMES.size(), sourceIndex);
        String dashboard = "SELECT owner_id, count(*), sum(id) FROM item WHERE %s GROUP BY 1";
        String query = dashboard.formatted("_source = '" + sourceName + "'");
        List<String> expectedRows = Sql.queryRows(databases.postgres, dashboard.formatted(condition));
        Sql.execute(
                databases.livemirror,
                "SET aggregate_cache = on; SET exchange_min_rows = 200000; RESET scan_stripe_rows");
        for (int attempt = 0;
                attempt < MAX_ROUND_COUNT && (attempt == 0 || !listPaths().contains(DISCARDED_HISTORY_PATH));
                attempt++) {
            databases.waitForCounter(query, "Row groups cached");
            // Only a run after the previous refresh has ended starts one that adds its sources. A loaded node ends it
            // late.
            Thread.sleep(IDLE_MILLIS * (attempt + 1));
            databases.applyChanges(SOURCE_NAMES, sources -> {
                sources.get(sourceIndex).truncate(databases.client.getTable("item"));
                databases.forEachRow(
                        "item",
                        "SELECT * FROM item WHERE " + condition,
                        (row, _) -> sources.get(sourceIndex).insert(row));
            });
            // This run bypasses the partial, and no other follows until the refresh has had time.
            assertThat(Sql.queryRows(databases.livemirror, query)).containsExactlyInAnyOrderElementsOf(expectedRows);
            Thread.sleep(IDLE_MILLIS * (attempt + 1));
            assertThat(Sql.queryRows(databases.livemirror, query)).containsExactlyInAnyOrderElementsOf(expectedRows);
        }
    }

    private void compareDashboards(int count) throws SQLException, InterruptedException {
        for (int index = 0; index < count; index++) {
            for (String query : DASHBOARDS.lines().toList()) {
                databases.compareChecksums(query.formatted(600 + runCount));
            }
            runCount++;
            databases.checkComparisons();
            Thread.sleep(RUN_INTERVAL_MILLIS);
        }
    }

    private void compareLargeQueries() throws SQLException {
        Sql.execute(databases.livemirror, "SET aggregate_cache = off; SET exchange_min_rows = 30000");
        // Some of these sizes are between the limits of the nodes' hash tables.
        for (int rowCount = 2000 + random.nextInt(500); rowCount <= 10_000; rowCount += rowCount / 4) {
            databases.compareChecksums(FILTERED_EXCHANGE.formatted(rowCount));
        }
        Sql.execute(databases.livemirror, "RESET exchange_min_rows");
        databases.compareChecksums(OVERSIZED_BROADCAST);
        for (String query : LARGE_QUERIES.lines().toList()) {
            Sql.execute(
                    databases.livemirror,
                    "SET aggregate_cache = %s; SET exchange_min_rows = %d; SET scan_stripe_rows = %d"
                            .formatted(
                                    random.nextBoolean(),
                                    List.of(0, 30_000, 200_000).get(random.nextInt(3)),
                                    random.nextInt(3) * 1000));
            databases.compareChecksums(query.formatted(random.nextInt(ROW_COUNT)));
        }
        // An idle replica takes stripes of the only selected source.
        Sql.execute(databases.livemirror, "SET aggregate_cache = off; SET scan_stripe_rows = 1000");
        String sum = "SELECT max(label), sum(amount) FROM item WHERE ";
        assertThat(Sql.queryRows(databases.livemirror, sum + "_source = 's0'"))
                .isEqualTo(Sql.queryRows(databases.postgres, sum + "id % 3 = 0"));
        databases.checkComparisons();
    }

    private Set<String> listPaths() throws IOException {
        Set<String> paths = new TreeSet<>();
        for (NodeStatus node : databases.cluster.getProcesses().getStatus()) {
            for (String line : Files.readAllLines(node.logFile())) {
                int index = line.indexOf(Thresholds.PATH_MESSAGE);
                if (index >= 0) {
                    paths.add(line.substring(index + Thresholds.PATH_MESSAGE.length()));
                }
            }
        }
        return paths;
    }
}
