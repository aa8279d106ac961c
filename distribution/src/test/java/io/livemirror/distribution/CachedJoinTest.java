package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.model.Timestamps;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares cached aggregates over joins with scans at the same snapshots, through a seeded history of changes on both sides. */
class CachedJoinTest {
    private static final long SEED = Long.getLong("livemirror.seed", 1);
    private static final int SOURCE_COUNT = 4;
    private static final int ORDER_COUNT = 6_000;
    private static final int PARCEL_COUNT = 15_000;
    private static final int DEPOT_COUNT = 40;
    private static final long FIRST_SECOND = 1_700_000_000;

    private static final String DEFINITIONS = """
            CREATE TABLE orders (order_id bigint PRIMARY KEY, code text, channel text, amount numeric(12, 2), placed_at timestamptz,
                SHARD KEY (order_id));
            CREATE TABLE parcel (parcel_id bigint PRIMARY KEY, order_id integer, code text, depot_id integer, weight integer, price numeric,
                moved_at timestamptz, SHARD KEY (order_id));
            CREATE TABLE depot (depot_id integer PRIMARY KEY, region text, rate numeric);
            CREATE SOURCE s0; CREATE SOURCE s1; CREATE SOURCE s2; CREATE SOURCE s3;
            ALTER TABLE depot SET REFERENCE SOURCE s0;
            CREATE USER analyst; GRANT SELECT ON orders, parcel, depot TO analyst""";

    private static final String SHARD_KEY_JOIN =
            "SELECT channel, count(*), sum(weight), sum(amount) FROM parcel JOIN orders USING (order_id) GROUP BY 1";
    private static final String SOURCE_JOIN =
            "FROM parcel p JOIN orders o ON o._source = p._source AND o.order_id = p.order_id";

    /** The changes correct each of these. The parameter is a time that advances. */
    private static final List<String> CORRECTED_QUERIES = List.of(
            SHARD_KEY_JOIN,
            "SELECT region, channel, count(*), sum(weight + amount) FROM parcel JOIN orders USING (order_id) JOIN depot USING (depot_id)"
                    + " WHERE region <> 'r1' GROUP BY 1, 2",
            "SELECT p._source, count(*), avg(weight), max(amount) " + SOURCE_JOIN
                    + " WHERE weight > amount / 3 AND channel <> 'c1' GROUP BY 1",
            "SELECT count(*), sum(amount) FROM parcel p JOIN orders o ON o._source = p._source AND o.code = p.code WHERE depot_id IS NOT NULL",
            "SELECT channel, count(*), sum(weight) " + SOURCE_JOIN
                    + " WHERE moved_at > to_timestamp(%1$d) AND placed_at < to_timestamp(%1$d + 1800) GROUP BY 1",
            "SELECT a.depot_id %% 3, count(*), sum(b.weight) FROM parcel a JOIN parcel b ON a._source = b._source AND a.order_id = b.order_id"
                    + " AND a.parcel_id < b.parcel_id WHERE a.order_id > 100 GROUP BY 1",
            "SELECT region, count(*), sum(weight + length(region)) FROM parcel LEFT JOIN depot USING (depot_id) WHERE moved_at > to_timestamp(%d) GROUP BY 1",
            "SELECT count(*), sum(weight) FROM parcel WHERE depot_id NOT IN (SELECT depot_id FROM depot WHERE region = 'r2')");

    /** These need a scan at least sometimes. */
    private static final List<String> OTHER_QUERIES = List.of(
            "SELECT channel, sum(price), sum(weight::float8) FROM parcel JOIN orders USING (order_id) GROUP BY 1",
            "SELECT region, sum(weight * rate), max(rate::text) FROM parcel JOIN depot USING (depot_id) GROUP BY 1",
            "SELECT channel, count(*), count(o.order_id), sum(weight) FROM parcel LEFT JOIN orders o USING (order_id) GROUP BY 1",
            "SELECT channel, count(*), count(weight) FROM orders LEFT JOIN parcel p ON p.order_id = orders.order_id AND weight > 500 GROUP BY 1",
            "SELECT channel, count(*) FROM orders o WHERE EXISTS (SELECT FROM parcel p WHERE p.order_id = o.order_id AND weight > 900) GROUP BY 1",
            "SELECT channel, count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM parcel p WHERE p.order_id = o.order_id AND weight > 300) GROUP BY 1",
            "SELECT channel, depot_id, count(DISTINCT weight / 100), min(weight) " + SOURCE_JOIN
                    + " GROUP BY ROLLUP (1, 2)");

    private final Random random = new Random(SEED);
    private final List<SourceWriter> writers = new ArrayList<>();
    private final Map<String, TableSchema> schemasByName = new HashMap<>();
    private TestCluster cluster;
    private IngestClient client;
    private long sequence;
    private volatile long commitMicros;
    private int roundCount;

    @Test
    void cachedJoinsEqualScans() throws Exception {
        try (TestCluster started = new TestCluster(3, "2g");
                IngestClient ingest = started.createIngestClient()) {
            cluster = started;
            client = ingest;
            cluster.execute(DEFINITIONS);
            IntStream.range(0, SOURCE_COUNT).forEach(source -> writers.add(client.openSource("s" + source)));
            commitChanges(this::loadRows);
            requireCorrections(CORRECTED_QUERIES);
            compareThroughChanges(6);
            compareConcurrently();

            // Equal rates with other scales are other values.
            commitChanges(_ -> writeDepots("1.50"));
            compareThroughChanges(2);

            cluster.execute("VACUUM FULL parcel; VACUUM FULL orders");
            compareThroughChanges(2);

            commitChanges(source -> {
                if (source == 1) {
                    writers.get(source).truncate(client.getTable("orders"));
                    writeOrders(source);
                }
            });
            compareThroughChanges(2);

            cluster.execute(
                    "ALTER TABLE parcel ALTER weight TYPE bigint; ALTER TABLE orders ADD note text DEFAULT 'x'");
            schemasByName.clear();
            compareThroughChanges(2);

            compareUnderPolicies();
            compareWhileTenantMoves();

            cluster.getProcesses().killNode(3);
            compareThroughChanges(2);
            cluster.startStoppedNodes();
            compareThroughChanges(2);
            requireCorrections(CORRECTED_QUERIES);
            writers.forEach(SourceWriter::close);
        }
    }

    /** Waits until a run of each query has applied changes and scanned no source. */
    private void requireCorrections(List<String> queries) {
        for (String query : queries) {
            waitUntil(() -> {
                commitChanges(this::changeRows);
                try (Connection connection = openSnapshot(1, "")) {
                    assertThat(String.join("\n", Sql.queryRows(connection, "EXPLAIN ANALYZE " + formatQuery(query))))
                            .contains("Changed rows")
                            .doesNotContainPattern("Sources scanned: [1-9]");
                }
            });
        }
    }

    /** Each round also returns to an earlier snapshot, which is within a chunk of the logs. */
    private void compareThroughChanges(int count) throws Exception {
        for (int round = 0; round < count; round++) {
            commitChanges(this::changeRows);
            try (Connection earlier = openSnapshot(1, "")) {
                commitChanges(this::changeRows);
                try (Connection later = openSnapshot(2, "")) {
                    roundCount++;
                    compareQueries(later);
                    compareQueries(earlier);
                }
            }
        }
    }

    private void compareConcurrently() throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> readers = IntStream.rangeClosed(1, 3)
                    .mapToObj(nodeId -> executor.submit(() -> {
                        for (int round = 0; round < 4; round++) {
                            try (Connection connection = openSnapshot(nodeId, "")) {
                                compareQueries(connection);
                            }
                        }
                        return true;
                    }))
                    .toList();
            while (!readers.stream().allMatch(Future::isDone)) {
                commitChanges(source -> changeRows(source, 2));
            }
            for (Future<Boolean> reader : readers) {
                reader.get();
            }
        }
    }

    private void compareUnderPolicies() throws Exception {
        cluster.execute(
                "ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON orders TO analyst USING (true)");
        for (String channel : List.of("c0", "c2")) {
            cluster.execute("DROP POLICY own ON orders; CREATE POLICY own ON orders TO analyst USING (channel = '%s')"
                    .formatted(channel));
            for (int round = 0; round < 4; round++) {
                commitChanges(this::changeRows);
                try (Connection connection = openSnapshot(1, "SET ROLE analyst")) {
                    assertThat(compareQuery(connection, SHARD_KEY_JOIN))
                            .singleElement()
                            .asString()
                            .startsWith(channel);
                }
            }
        }
    }

    /** A parcel of the first source belongs to an order of the second, so joining source by source would lose it. */
    private void compareWhileTenantMoves() throws Exception {
        requireCorrections(List.of(SHARD_KEY_JOIN));
        long orderId = toId(1, 2 * ORDER_COUNT);
        ChangeRow parcel = createParcel(0, 2 * PARCEL_COUNT);
        parcel.setLong(1, orderId);
        commitChanges(source -> {
            if (source < 2) {
                writers.get(source).insert(source == 0 ? parcel : createOrder(1, 2 * ORDER_COUNT));
            }
        });
        compareThroughChanges(2);
        commitChanges(source -> {
            if (source == 0) {
                writers.get(source).delete(parcel);
            }
        });
        requireCorrections(List.of(SHARD_KEY_JOIN));
    }

    private void compareQueries(Connection connection) throws SQLException {
        for (String query : Stream.concat(CORRECTED_QUERIES.stream(), OTHER_QUERIES.stream())
                .toList()) {
            compareQuery(connection, formatQuery(query));
        }
    }

    private String formatQuery(String query) {
        return query.formatted(FIRST_SECOND + 600 + 3L * roundCount);
    }

    private List<String> compareQuery(Connection connection, String query) throws SQLException {
        Sql.execute(connection, "SET aggregate_cache = on");
        List<String> rows = Sql.queryRows(connection, query);
        Sql.execute(connection, "SET aggregate_cache = off");
        assertThat(rows)
                .as("%s, with seed %d in round %d", query, SEED, roundCount)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(Sql.queryRows(connection, query));
        return rows;
    }

    /** Returns a connection in a transaction that sees the last commit. */
    private Connection openSnapshot(int nodeId, String setting) throws Exception {
        Connection connection = cluster.connect(nodeId);
        Sql.execute(
                connection,
                "SET exchange_min_rows = 2000; SET min_snapshot_timestamp = '%s'; %s"
                        .formatted(Timestamps.toInstant(commitMicros), setting));
        Sql.execute(
                connection,
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM depot, orders WHERE order_id = 0");
        return connection;
    }

    private void commitChanges(IntConsumer changes) {
        long micros = Math.max(commitMicros + 1, Timestamps.getCurrentMicros());
        sequence++;
        for (int source = 0; source < SOURCE_COUNT; source++) {
            writers.get(source).beginTransaction(sequence, micros);
        }
        IntStream.range(0, SOURCE_COUNT).forEach(changes);
        for (SourceWriter writer : writers) {
            writer.commit();
            writer.heartbeat(micros);
        }
        writers.forEach(
                writer -> assertThat(writer.awaitSaved(Duration.ofMinutes(1))).isTrue());
        commitMicros = micros;
    }

    private void loadRows(int source) {
        writeOrders(source);
        IntStream.range(0, PARCEL_COUNT).forEach(number -> writers.get(source).insert(createParcel(source, number)));
        writeDepots("1.5");
    }

    private void writeOrders(int source) {
        IntStream.range(0, ORDER_COUNT).forEach(number -> writers.get(source).insert(createOrder(source, number)));
    }

    private void writeDepots(String rate) {
        for (int depotId = 0; depotId < DEPOT_COUNT - 2; depotId++) {
            writers.getFirst().insert(createRow("depot", depotId, "r" + depotId % 4, rate));
        }
    }

    private void changeRows(int source) {
        changeRows(source, 30);
    }

    /** An insertion replaces the row with its key. A third of the changes are to few rows, so both sides of a pair change together. */
    private void changeRows(int source, int count) {
        for (int index = 0; index < count; index++) {
            boolean isHot = random.nextInt(3) == 0;
            ChangeRow row = random.nextBoolean()
                    ? createOrder(source, random.nextInt(isHot ? 4 : ORDER_COUNT + 100))
                    : createParcel(source, random.nextInt(isHot ? 10 : PARCEL_COUNT + 200));
            if (random.nextInt(4) == 0) {
                writers.get(source).delete(row);
            } else {
                writers.get(source).insert(row);
            }
        }
    }

    private ChangeRow createOrder(int source, int number) {
        return createRow(
                "orders",
                toId(source, number),
                chooseNullable("k" + number / 2),
                chooseNullable("c" + random.nextInt(4)),
                BigDecimal.valueOf(random.nextInt(200_000), 2),
                chooseTime());
    }

    /** One order of each source has a hundredth of the parcels. */
    private ChangeRow createParcel(int source, int number) {
        int orderNumber = random.nextInt(100) == 0 ? 7 : number * 2 / 5 + random.nextInt(2);
        return createRow(
                "parcel",
                toId(source, number),
                chooseNullable(toId(source, orderNumber)),
                chooseNullable("k" + orderNumber / 2),
                chooseNullable(random.nextInt(DEPOT_COUNT)),
                random.nextInt(1000),
                BigDecimal.valueOf(random.nextInt(1000), random.nextInt(2000) == 0 ? 3 : 1),
                chooseTime());
    }

    private static long toId(int source, int number) {
        return (long) number * SOURCE_COUNT + source;
    }

    private Object chooseNullable(Object value) {
        return random.nextInt(50) == 0 ? null : value;
    }

    private Object chooseTime() {
        return chooseNullable(Instant.ofEpochSecond(FIRST_SECOND + random.nextInt(3600)));
    }

    private ChangeRow createRow(String tableName, Object... values) {
        ChangeRow row = new ChangeRow(schemasByName.computeIfAbsent(tableName, client::getTable));
        for (int column = 0; column < values.length; column++) {
            if (values[column] == null) {
                row.setNull(column);
            } else {
                row.setText(column, values[column].toString());
            }
        }
        return row;
    }
}
