package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions and cursors return their first answer through random DDL, flushes, rewrites, restarts and moves of replicas. */
class RandomHeldSnapshotTest {
    private static final long SEED = Long.getLong("livemirror.seed", 1);
    private static final int ROUND_COUNT = 6;
    private static final int ROW_COUNT = 6000;
    private static final List<String> SOURCE_NAMES = List.of("east", "west");
    private static final List<String> TABLE_NAMES = List.of("parcel", "scan");
    private static final List<String> WIDER_TYPES = List.of("int", "numeric(14,2)", "numeric(30,4)", "numeric");

    private final Random random = new Random(SEED);
    private final List<Holder> holders = new ArrayList<>();
    private final List<String> history = new ArrayList<>();

    /** For each table, the index in {@link #WIDER_TYPES} of each column. */
    private final Map<String, TreeMap<String, Integer>> columnsByTable = new HashMap<>();

    private int columnCount;

    /** The padding keeps the cursor's scan running, because the gateway buffers only a few megabytes. */
    private static final class Holder {
        private static final String CURSOR_QUERY = "SELECT *, repeat('x', 2000 + id % 2) FROM parcel";

        final Connection connection;
        final Map<String, List<String>> expectedRowsByQuery = new LinkedHashMap<>();
        final List<Integer> expectedCursorHashes;
        final List<Integer> cursorHashes = new ArrayList<>();

        Holder(Connection connection) throws SQLException {
            this.connection = connection;
            Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            for (String table : TABLE_NAMES) {
                for (String query : List.of(
                        "SELECT * FROM " + table + " ORDER BY id, _source",
                        "SELECT * FROM " + table + " WHERE id = 7 ORDER BY _source")) {
                    expectedRowsByQuery.put(query, Sql.queryRows(connection, query));
                }
            }
            expectedCursorHashes = readHashes(CURSOR_QUERY);
            Sql.execute(connection, "DECLARE held CURSOR FOR " + CURSOR_QUERY);
        }

        List<Integer> readHashes(String query) throws SQLException {
            return Sql.queryRows(connection, query).stream()
                    .map(String::hashCode)
                    .toList();
        }
    }

    @Test
    void heldSnapshotsReturnTheirFirstAnswers() throws Exception {
        try (TestCluster cluster = new TestCluster()) {
            cluster.execute("CREATE SOURCE east; CREATE SOURCE west");
            for (String table : TABLE_NAMES) {
                cluster.execute(formatCreateTable(table));
            }
            try {
                for (int round = 1; round <= ROUND_COUNT; round++) {
                    runRound(cluster, round);
                }
                rewriteHeldFiles(cluster);
                for (Holder holder : holders) {
                    holder.cursorHashes.addAll(holder.readHashes("FETCH ALL FROM held"));
                    assertThat(holder.cursorHashes.stream().sorted().toList())
                            .as("%s", history)
                            .hasSize(SOURCE_NAMES.size() * ROW_COUNT)
                            .isEqualTo(holder.expectedCursorHashes.stream()
                                    .sorted()
                                    .toList());
                }
            } finally {
                for (Holder holder : holders) {
                    holder.connection.close();
                }
            }
        }
    }

    /** Returns the transactions' timestamp. */
    private static long sendChanges(TestCluster cluster, int round, Supplier<String[]> changes) throws Exception {
        long timestampMicros = 1_700_000_000_000_000L + round * 60_000_000L;
        for (String source : SOURCE_NAMES) {
            for (String table : TABLE_NAMES) {
                cluster.execute("ALTER TABLE %s SET SOURCE %s MIGRATED AT SEQUENCE %d".formatted(table, source, round));
            }
            cluster.ingest(
                            source,
                            formatTransaction(round, timestampMicros, changes.get()) + formatHeartbeat(timestampMicros))
                    .requireSuccess();
        }
        return timestampMicros;
    }

    private void addHolder(TestCluster cluster, int round) throws Exception {
        long timestampMicros = sendChanges(cluster, round, () -> formatRows(round));
        Connection connection = cluster.connect(1);
        Sql.execute(connection, "SET min_snapshot_timestamp = " + timestampMicros);
        waitUntil(() -> Sql.queryRows(connection, "SELECT count(*) FROM parcel"));
        holders.add(new Holder(connection));
    }

    private void runRound(TestCluster cluster, int round) throws Exception {
        addHolder(cluster, round);
        for (int count = 0; count < 4; count++) {
            history.add(formatRandomChange());
            cluster.execute(history.getLast());
        }
        injectFault(cluster, round);
        checkHolders();
    }

    /** The rounds leave whole files dead, which need no rewrite. This one deletes most rows of files that a holder reads. */
    private void rewriteHeldFiles(TestCluster cluster) throws Exception {
        String countQuery = "SELECT min(%s) > 0 FROM system.tables WHERE table_name = 'parcel'";
        int round = ROUND_COUNT + 1;
        cluster.execute("DROP TABLE parcel; " + formatCreateTable("parcel"));
        addHolder(cluster, round);
        waitUntil(() -> assertThat(cluster.queryRows(countQuery.formatted("file_count")))
                .containsExactly("t"));
        String[] deletions = IntStream.range(ROW_COUNT / 4, ROW_COUNT)
                .mapToObj("{'op':'delete','table':'parcel','key':{'id':%d}}"::formatted)
                .toArray(String[]::new);
        sendChanges(cluster, round + 1, () -> deletions);
        waitUntil(() -> assertThat(cluster.queryRows(countQuery.formatted("rewrite_count")))
                .containsExactly("t"));
        checkHolders();
    }

    private void checkHolders() throws SQLException {
        for (Holder holder : holders) {
            for (Map.Entry<String, List<String>> query : holder.expectedRowsByQuery.entrySet()) {
                assertThat(Sql.queryRows(holder.connection, query.getKey()))
                        .as("%s after %s", query.getKey(), history)
                        .isEqualTo(query.getValue());
            }
            holder.cursorHashes.addAll(holder.readHashes("FETCH 500 FROM held"));
        }
    }

    /** Node 1 is the gateway, and keeps running. */
    private void injectFault(TestCluster cluster, int round) throws Exception {
        if (round == ROUND_COUNT - 1) {
            history.add("drain node 1");
            cluster.growTo(4);
            Commands.runLivemirror(
                            "admin",
                            "drain",
                            "--server",
                            "127.0.0.1:" + cluster.getNode(1).httpPort(),
                            "1")
                    .requireSuccess();
            return;
        }
        int nodeId = 2 + random.nextInt(2);
        history.add("restart node " + nodeId);
        if (random.nextBoolean()) {
            cluster.getProcesses().killNode(nodeId);
        } else {
            cluster.getProcesses().stopNode(nodeId);
        }
        cluster.startStoppedNodes();
    }

    /** Replaces every row, so that the earlier files are rewritten or removed. */
    private String[] formatRows(int round) {
        List<String> changes = new ArrayList<>();
        for (String table : TABLE_NAMES) {
            for (int id = 0; id < ROW_COUNT; id++) {
                String values = columnsByTable.get(table).keySet().stream()
                        .map(column -> ",'%s':%d".formatted(column, round * 1000 + random.nextInt(1000)))
                        .collect(Collectors.joining());
                changes.add("{'op':'insert','table':'%s','row':{'id':%d%s}}".formatted(table, id, values));
            }
        }
        return changes.toArray(String[]::new);
    }

    private String formatRandomChange() {
        String table = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
        TreeMap<String, Integer> columns = columnsByTable.get(table);
        String column = List.copyOf(columns.keySet()).get(random.nextInt(columns.size()));
        String newColumn = "column_" + ++columnCount;
        String prefix = "ALTER TABLE " + table;
        return switch (random.nextInt(6)) {
            case 0 -> "DROP TABLE " + table + "; " + formatCreateTable(table);
            case 1 -> {
                columns.put(newColumn, columns.remove(column));
                yield prefix + " RENAME " + column + " TO " + newColumn;
            }
            case 2, 3 -> {
                int typeIndex =
                        columns.merge(column, 1, (index, step) -> Math.min(index + step, WIDER_TYPES.size() - 1));
                yield prefix + " ALTER " + column + " TYPE " + WIDER_TYPES.get(typeIndex);
            }
            default -> {
                columns.remove(column);
                columns.put(random.nextBoolean() ? column : newColumn, 0);
                yield prefix + " DROP " + column + ", ADD " + (columns.containsKey(column) ? column : newColumn)
                        + " int DEFAULT 5";
            }
        };
    }

    private String formatCreateTable(String table) {
        columnsByTable.put(table, new TreeMap<>(Map.of("weight", 0, "price", 0, "fee", 0)));
        return "CREATE TABLE " + table + " (id int PRIMARY KEY, weight int, price int, fee int)";
    }
}
