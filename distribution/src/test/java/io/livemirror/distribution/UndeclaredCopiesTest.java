package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sources have one parcel each. The first two have equal copies of depot. */
class UndeclaredCopiesTest {
    private static final List<String> SOURCE_NAMES = List.of("east", "west", "north");
    private static long startSeconds;
    private static TestCluster cluster;
    private static int sequence;

    @BeforeAll
    static void startCluster() throws Exception {
        startSeconds = Instant.now().getEpochSecond() - 3600;
        cluster = new TestCluster();
        cluster.execute("""
                CREATE TABLE parcel (id int PRIMARY KEY, note text); CREATE TABLE depot (id int PRIMARY KEY, note text);
                CREATE SOURCE east; CREATE SOURCE west; CREATE SOURCE north""");
        insertRows("parcel", 1, (source, _) -> source);
        insertRows("depot", 20, (source, id) -> source.equals("north") ? null : "depot " + id);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM parcel JOIN depot USING (id)",
                "SELECT p._source FROM parcel p LEFT JOIN depot d ON d.id = p.id",
                "SELECT * FROM depot a, depot b",
                "SELECT DISTINCT count(*) FROM parcel JOIN depot USING (id) GROUP BY parcel.note",
                "SELECT * FROM depot JOIN (VALUES (1)) v (id) USING (id)",
                "SELECT (SELECT count(*) FROM depot d WHERE d.id = p.id) FROM parcel p",
                "SELECT * FROM parcel p, LATERAL (SELECT note FROM depot WHERE id >= p.id LIMIT 2) d",
                "WITH d AS MATERIALIZED (TABLE depot) SELECT * FROM parcel JOIN d USING (id) JOIN d e USING (id)",
                "SELECT count(*) FROM parcel JOIN (SELECT *, _source AS shard FROM depot) d USING (id)",
                "SELECT count(*) FROM parcel p JOIN depot USING (id) WHERE p._source = 'east'",
                "SELECT count(*) FROM parcel p JOIN depot d USING (id) JOIN parcel q ON q.id = d.id AND q._source = p._source",
                "CREATE TEMP TABLE result AS SELECT id FROM parcel JOIN depot USING (id)"
            })
    void joinWithCopiesFails(String sql) {
        assertRefused(sql, "depot");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM parcel WHERE id IN (SELECT id FROM depot)",
                "SELECT count(*) FROM parcel JOIN (SELECT DISTINCT id FROM depot) d USING (id)",
                "SELECT count(*) FROM parcel p JOIN depot d ON d.id = p.id AND d._source = 'east'",
                "SELECT count(*) FROM parcel LEFT JOIN depot USING (id, _source)",
                "SELECT count(*) FROM parcel JOIN (SELECT *, _source AS shard FROM depot) d USING (id) WHERE shard = 'west'",
                "SELECT count(*) + 2 FROM parcel p JOIN depot d USING (id, _source) WHERE p._source = 'east'",
                "SELECT count(*) + 1 FROM parcel p JOIN depot d USING (id, _source) JOIN depot e USING (id, _source)",
                "SELECT DISTINCT id + 2 FROM parcel JOIN depot USING (id)",
                "SELECT count(*) + 1 FROM depot WHERE id = 1"
            })
    void queryThatRepeatsNoRowIsAnswered(String sql) throws Exception {
        assertThat(cluster.queryRows(sql)).containsExactly("3");
    }

    @Test
    void refusalFollowsTheRowsUntilTheTableIsDeclared() throws Exception {
        String join = "SELECT count(*) FROM parcel JOIN rate USING (id)";
        cluster.execute("CREATE TABLE rate (id int PRIMARY KEY, note text)");
        assertThat(cluster.queryRows(join)).containsExactly("0");

        // The sources reuse their ids, and differ only in the last of many rows.
        insertRows("rate", 3000, (source, id) -> id == 3000 ? source : "it's equal");
        assertThat(cluster.queryRows(join)).containsExactly("9");

        insertRows("rate", 3000, (_, _) -> "it's equal");
        waitUntil(() -> assertRefused(join, "rate"));
        cluster.execute("ALTER TABLE rate SET SHARDED; ALTER TABLE rate ADD size int");
        assertThat(cluster.queryRows(join)).containsExactly("9");
        cluster.execute("ALTER TABLE rate SET REFERENCE SOURCE west");
        assertThat(cluster.queryRows(join)).containsExactly("3");
        cluster.execute("ALTER TABLE rate DROP REFERENCE SOURCE");
        assertRefused(join, "rate");
    }

    @Test
    void dashboardIsRefusedAfterAComparisonInTheBackground() throws Exception {
        String join = "SET max_staleness = '24h'; SELECT count(*) FROM parcel JOIN tariff USING (id)";
        cluster.execute("CREATE TABLE tariff (id int PRIMARY KEY, note text)");
        insertRows("tariff", 2, (source, _) -> source);
        cluster.execute(join);
        insertRows("tariff", 2, (_, _) -> "equal");
        waitUntil(() -> assertRefused(join, "tariff"));
        insertRows("tariff", 2, (source, _) -> source);
        waitUntil(() -> cluster.execute(join));
    }

    @Test
    void compositeKeysWithManyCombinationsAreCompared() throws Exception {
        String join = "SELECT count(*) FROM parcel JOIN route USING (id)";
        cluster.execute("CREATE TABLE route (id int, note text, PRIMARY KEY (id, note))");
        insertRows("route", 8, (source, id) -> source.equals("north") ? source + id : "stop " + id);
        assertRefused(join, "route");
    }

    @Test
    void transactionComparesItsOwnSnapshotAfterLaterDdl() throws Exception {
        cluster.execute("CREATE TABLE zone (id int PRIMARY KEY, note text)");
        insertRows("zone", 1, (source, _) -> source);
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE parcel");
            insertRows("zone", 1, (_, _) -> "equal");
            cluster.execute("ALTER TABLE parcel ADD weight int");
            assertThat(Sql.queryRows(connection, "SELECT count(*) FROM parcel JOIN zone USING (id)"))
                    .containsExactly("9");
        }
        waitUntil(() -> assertRefused("SELECT count(*) FROM parcel JOIN zone USING (id)", "zone"));
    }

    @Test
    void keysAndColumnsOfEachTypeAreCompared() throws Exception {
        cluster.execute("""
                CREATE TABLE typed (id int, note text, day date DEFAULT '2020-01-02', at timestamptz DEFAULT '2020-01-02 03:04:05+01',
                  flag bool DEFAULT true, code char(3) DEFAULT 'a', bytes bytea DEFAULT '\\x00ff', ratio real DEFAULT 0.1, span interval DEFAULT '1 day',
                  amount numeric DEFAULT 1.50, document json DEFAULT '{"a": 1}', tags int[] DEFAULT '{1}', missing uuid,
                  PRIMARY KEY (id, note, day, at, flag, code, bytes, ratio, span, amount))""");
        insertRows("typed", 10, (_, id) -> "it's " + id);
        assertRefused("SELECT count(*) FROM parcel JOIN typed USING (id)", "typed");
    }

    private static void assertRefused(String sql, String tableName) {
        assertThatThrownBy(() -> cluster.execute(sql))
                .hasMessageContainingAll(tableName + " SET REFERENCE SOURCE east", tableName + " SET SHARDED");
    }

    /** {@code notes} gives the note for a source and an id, or null for no row. */
    private static void insertRows(String tableName, int rowCount, BiFunction<String, Integer, String> notes)
            throws Exception {
        sequence++;
        for (String source : SOURCE_NAMES) {
            String[] changes = IntStream.rangeClosed(1, rowCount)
                    .filter(id -> notes.apply(source, id) != null)
                    .mapToObj(id -> "{'op':'insert','table':'%s','row':{'id':%d,'note':'%s'}}"
                            .formatted(tableName, id, notes.apply(source, id).replace("'", "\\u0027")))
                    .toArray(String[]::new);
            cluster.ingest(source, formatTransaction(sequence, (startSeconds + sequence) * 1_000_000L, changes))
                    .requireSuccess();
        }
        waitUntil(() -> assertThat(cluster.queryRows("SELECT extract(epoch FROM snapshot_timestamp())::bigint"))
                .containsExactly(Long.toString(startSeconds + sequence)));
    }
}
