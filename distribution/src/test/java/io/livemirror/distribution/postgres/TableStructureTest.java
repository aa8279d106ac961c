package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitioned tables, inheritance and generated columns have the source's rows. */
class TableStructureTest extends TwoShardTestBase {
    private static final String CREATE_EVENTS = """
            CREATE TABLE event (day date, id int, code text NOT NULL, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
            CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (MINVALUE) TO ('2027-01-02');
            CREATE TABLE event_2 (code text NOT NULL, id int NOT NULL, day date NOT NULL);
            ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM ('2027-01-02') TO ('2027-01-03');
            CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM ('2027-01-03') TO ('2027-01-04');
            INSERT INTO event SELECT date '2027-01-01' + i % 3, i, i FROM generate_series(1, 300) i;""";
    private static final String CREATE_PARTITION =
            "CREATE TABLE event_4 PARTITION OF event FOR VALUES FROM ('2027-01-04') TO ('2027-01-05')";
    private static final String CREATE_UNATTACHED = "CREATE TABLE event_4 (LIKE event INCLUDING ALL); ";
    private static final String ATTACH_PARTITION =
            "ALTER TABLE event ATTACH PARTITION event_4 FOR VALUES FROM ('2027-01-04') TO ('2027-01-05')";
    private static final String INSERT_EVENT = "INSERT INTO event VALUES ('2027-01-04', 1, 'new')";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void partitionRotationAndNewColumnsNeedNoLoad(boolean isViaRoot) throws Exception {
        mirrorEvents(isViaRoot);
        runWithoutLoads(() -> {
            for (String script : List.of(
                    "ALTER TABLE event ADD zone text NOT NULL DEFAULT 'none', ADD area box DEFAULT '(1,1),(0,0)', ADD tags int[] DEFAULT '{1,2}'",
                    "UPDATE event SET day = day + 1, code = 'moved' WHERE id IN (3, 4)",
                    CREATE_PARTITION + "; " + INSERT_EVENT,
                    "DROP TABLE event_1",
                    "CREATE TABLE event_5 (LIKE event INCLUDING ALL)",
                    "ALTER TABLE event ATTACH PARTITION event_5 FOR VALUES FROM ('2027-01-05') TO (MAXVALUE)",
                    "ALTER TABLE event DETACH PARTITION event_2 CONCURRENTLY",
                    "DROP TABLE event_2; INSERT INTO event VALUES ('2027-02-01', 1, 'last')",
                    "TRUNCATE event_3")) {
                executeOnShards(script);
                assertAllEqualNow("TABLE event");
            }
        });
        assertThat(cluster.queryRows(TABLE_NAMES_QUERY)).containsExactly("event");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void insertsRightAfterAnAttachNeedNoLoad(boolean isViaRoot) throws Exception {
        mirrorEvents(isViaRoot);
        runWithoutLoads(() -> {
            executeInOneReading(
                    CREATE_UNATTACHED + ATTACH_PARTITION + "; " + INSERT_EVENT,
                    "INSERT INTO event_4 VALUES ('2027-01-04', 2, 'é'), ('2027-01-04', 3, '')");
            assertAllEqualNow("TABLE event");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void partitionWithRowsThatTheStreamLacksIsLoaded(boolean isViaRoot) throws Exception {
        mirrorEvents(isViaRoot);
        String insertUnsent =
                "ALTER TABLE event_4 SET UNLOGGED; INSERT INTO event_4 VALUES ('2027-01-04', 9, 'old'); ALTER TABLE event_4 SET LOGGED; ";
        for (String script : List.of(
                insertUnsent + ATTACH_PARTITION + "; " + INSERT_EVENT,
                insertUnsent + ATTACH_PARTITION + "; UPDATE event SET id = 10 WHERE code = 'old'",
                ATTACH_PARTITION + "; " + INSERT_EVENT
                        + "; ALTER TABLE event DETACH PARTITION event_4; ALTER TABLE event_4 SET UNLOGGED; UPDATE event_4 SET code = 'other'"
                        + "; ALTER TABLE event_4 SET LOGGED; " + ATTACH_PARTITION)) {
            executeInOneReading(CREATE_UNATTACHED + script);
            assertAllEqualAfterLoad("TABLE event");
            executeOnShards("DROP TABLE event_4");
            assertAllEqualAfterLoad("TABLE event");
        }
    }

    @Test
    void rowOfADetachedPartitionIsNotMirroredBeforeADeferredReading() throws Exception {
        mirrorShards(
                CREATE_EVENTS
                        + "ALTER PUBLICATION mirror SET (publish_via_partition_root = false); CREATE TABLE other (id int PRIMARY KEY, note text)");
        executeOnShards(
                "ALTER TABLE event DETACH PARTITION event_3; INSERT INTO event_3 VALUES ('2027-01-04', 1, 'new'); ALTER TABLE other DROP note");
        assertAllEqualAfterLoad("TABLE event");
    }

    /** Runs {@code scripts} on each shard while its connector cannot read the catalog. */
    private void executeInOneReading(String... scripts) throws Exception {
        for (Shard source : shards) {
            try (Connection writer = source.connect();
                    Connection readingBlocker = source.connect()) {
                Sql.execute(readingBlocker, "BEGIN; LOCK pg_ts_config");
                for (String script : scripts) {
                    Sql.execute(writer, script);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowsWrittenJustBeforeTheirPartitionIsDroppedAreRemoved(boolean isViaRoot) throws Exception {
        mirrorEvents(isViaRoot);
        for (String script : List.of(
                CREATE_PARTITION + "; " + INSERT_EVENT + "; DROP TABLE event_4",
                "UPDATE event SET code = 'known'",
                "INSERT INTO event VALUES ('2027-01-01', -1, 'late'); DROP TABLE event_1",
                "DROP TABLE event_2; CREATE TABLE rest PARTITION OF event DEFAULT; INSERT INTO event VALUES ('2027-01-02', 1, 'again')")) {
            executeOnShards(script);
            assertAllEqualAfterLoad("TABLE event");
        }
    }

    @Test
    void largePartitionDisappearsAtOnceAndItsRangeCanBeUsedAgain() throws Exception {
        mirrorShards(
                CREATE_EVENTS
                        + "CREATE TABLE rest PARTITION OF event DEFAULT; INSERT INTO event SELECT '2026-01-01', i, '' FROM generate_series(1, 100000) i");
        String query = "SELECT count(*), sum(id) FROM event";
        try (Connection earlier = cluster.connect(1)) {
            Sql.execute(earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> expectedEarlierRows = Sql.queryRows(earlier, query);
            runWithoutLoads(() -> {
                for (Shard source : shards) {
                    source.execute("DROP TABLE event_1");
                    assertAllEqualNow(query);
                }
                second.execute("INSERT INTO event VALUES ('2026-01-01', 99999, 'late')");
                assertAllEqualNow(query);
                waitUntil(() -> assertThat(cluster.queryRows("SELECT sum(live_row_count) FROM system.tables"))
                        .containsExactly("401"));
                assertAllEqualNow("TABLE event");
            });
            assertThat(Sql.queryRows(earlier, query)).isEqualTo(expectedEarlierRows);
        }
    }

    @Test
    void partitionsThatChangeWhileTheMirrorIsStoppedAreFollowed() throws Exception {
        mirrorEvents(true);
        cluster.getProcesses().kill();
        executeOnShards(CREATE_PARTITION, INSERT_EVENT, "DROP TABLE event_4");
        cluster.startStoppedNodes();
        assertAllEqualAfterLoad("TABLE event");
    }

    @Test
    void partitionWhoseChangesAreIncompleteFailsUntilItsRemedy() throws Exception {
        mirrorEvents(true);
        executeOnShards("ALTER TABLE event_1 SET UNLOGGED", "UPDATE event_1 SET code = 'x' || id");
        shards.forEach(source -> assertTableFails(source, "event", "SET LOGGED"));
        executeOnShards("ALTER TABLE event_1 SET LOGGED");
        assertAllEqualAfterLoad("TABLE event");

        executeOnShards(
                "CREATE UNIQUE INDEX by_code ON event (code, day); ALTER TABLE event REPLICA IDENTITY USING INDEX by_code");
        shards.forEach(source -> assertTableFails(source, "event", "set its REPLICA IDENTITY"));
        for (int number = 1; number <= 3; number++) {
            executeOnShards("ALTER TABLE event_%d REPLICA IDENTITY FULL".formatted(number));
        }
        assertAllEqualAfterLoad("TABLE event");
        executeOnShards("UPDATE event SET code = 'other' WHERE id = 1");
        assertAllEqualNow("TABLE event");
    }

    @Test
    void partitionsWithKeysOfTheirOwnFormOneTable() throws Exception {
        mirrorShards("""
                ALTER PUBLICATION mirror SET (publish_via_partition_root = false);
                CREATE TABLE event (day int, id int) PARTITION BY LIST (day);
                CREATE TABLE event_1 PARTITION OF event (PRIMARY KEY (id)) FOR VALUES IN (1);
                CREATE TABLE event_2 PARTITION OF event (PRIMARY KEY (id)) FOR VALUES IN (2);
                INSERT INTO event VALUES (1, 1), (2, 1), (1, 2), (2, 2)""");
        executeOnShards("DELETE FROM event_1 WHERE id = 1");
        assertAllEqualNow("TABLE event");
    }

    @Test
    void parentHasTheRowsOfItsChildren() throws Exception {
        mirrorShards(
                "CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'parent'), (2, 'parent')");
        cluster.execute("CREATE VIEW notes AS SELECT note FROM item");
        executeOnShards(
                "CREATE TABLE child (extra int, PRIMARY KEY (id)) INHERITS (item); INSERT INTO child VALUES (1, 'child', 7)");
        waitForLoads();
        assertThat(queryShards("SELECT count(*) FROM notes")).containsExactly("6");
        executeOnShards(
                "INSERT INTO child VALUES (2, 'child', 8); UPDATE item SET id = 3 WHERE id = 1; DELETE FROM ONLY item WHERE id = 2");
        assertAllEqualNow("TABLE item");
        assertAllEqualNow("TABLE child");
        runWithoutLoads(() -> {
            executeOnShards("ALTER TABLE child NO INHERIT item");
            assertAllEqualNow("TABLE item");
        });
    }

    @Test
    void unpublishedChildFailsItsParentUntilItIsPublished() throws Exception {
        mirrorShards(
                "CREATE TABLE item (id int PRIMARY KEY); DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item");
        executeOnShards("CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item); INSERT INTO child VALUES (1)");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("ADD TABLE public.child");
        executeOnShards("ALTER PUBLICATION mirror ADD TABLE child");
        assertAllEqualAfterLoad("TABLE item");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "stored"})
    void generatedColumnsHaveTheirValues(String publishedKind) throws Exception {
        shard.execute("ALTER PUBLICATION mirror SET (publish_generated_columns = %s)".formatted(publishedKind));
        mirrorShards("""
                CREATE TABLE item (id int PRIMARY KEY, total numeric(9,1) GENERATED ALWAYS AS (price * id) STORED, price numeric(7,2),
                    title text, body text, digest text GENERATED ALWAYS AS (md5(title || body)) STORED,
                    is_long bool GENERATED ALWAYS AS (length(body) > 5) STORED);
                INSERT INTO item (id, price, title, body) SELECT 1, 1.26, 't', string_agg(md5(i::text), '') FROM generate_series(1, 1000) i""");
        runWithoutLoads(() -> {
            executeOnShards(
                    "INSERT INTO item (id, price, title, body) SELECT i, i / 7.0, E'it''s \\\\ ?', nullif(i, 9) FROM generate_series(2, 9000) i",
                    "UPDATE item SET title = 'new' WHERE id < 4; UPDATE item SET id = -id WHERE id < 3; DELETE FROM item WHERE id = 5");
            assertAllEqualNow("TABLE item");
        });
        executeOnShards("ALTER TABLE item ALTER total DROP EXPRESSION; UPDATE item SET total = 0 WHERE id = 3");
        assertAllEqualAfterLoad("TABLE item");
        for (String script : List.of(
                "ALTER TABLE item ADD half int GENERATED ALWAYS AS (id / 2) VIRTUAL",
                "UPDATE item SET id = 20000 WHERE id = 3",
                "ALTER TABLE item ALTER half SET EXPRESSION AS (id / 3)")) {
            shard.execute(script);
            assertEqualAfterLoad(shard, "TABLE item");
        }
    }

    /** A transaction of 5,000 rows exceeds a batch, so the mirror cannot supply the values of its later updates. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void generatedValueOfUnchangedLargeInputIsExactInEverySnapshot(int bulkRowCount) throws Exception {
        String body = "(SELECT string_agg(md5(i || '-' || pg_current_xact_id()), '') FROM generate_series(1, 300) i)";
        mirrorShards("""
                CREATE TABLE item (id int PRIMARY KEY, version int, body text, digest text GENERATED ALWAYS AS (md5(version::text || body)) STORED);
                CREATE TABLE commit_time (value timestamptz PRIMARY KEY);
                INSERT INTO item SELECT -i, 0, '' FROM generate_series(1, %d) i;
                INSERT INTO item VALUES (1, 0, %s)""".formatted(bulkRowCount, body));
        assertAllEqualAfterLoad("TABLE item");
        String commit =
                "; COMMIT; INSERT INTO commit_time VALUES (clock_timestamp()); PERFORM pg_sleep(0.001 * (n % 4)); ";
        String update = "UPDATE item SET version = n WHERE id < 0; UPDATE item SET version = version + 1 WHERE id > 0";
        String steps = String.join(
                commit,
                update,
                "UPDATE item SET body = " + body + " WHERE id = 1",
                update,
                "UPDATE item SET id = 2 WHERE id = 1",
                update,
                "DELETE FROM item WHERE id = 2",
                "INSERT INTO item VALUES (1, 0, " + body + ")",
                "");
        String query = "SELECT id, version FROM item WHERE digest IS DISTINCT FROM md5(version::text || body)";
        // A source without a watermark holds the horizon back, so every later snapshot stays readable.
        cluster.execute("CREATE SOURCE idle");
        try (Connection reader = cluster.connect(1)) {
            Sql.execute(reader, "SET excluded_sources = idle");
            shard.execute(
                    "DO $$ BEGIN FOR n IN 1..%d LOOP %s END LOOP; END $$".formatted(bulkRowCount == 0 ? 12 : 1, steps));
            assertAllEqualNow("TABLE commit_time");
            for (String timestamp : shard.queryRows("TABLE commit_time")) {
                Sql.execute(reader, "SET as_of_timestamp = '" + timestamp + "'");
                try {
                    assertThat(Sql.queryRows(reader, query)).isEmpty();
                } catch (SQLException exception) {
                    if (bulkRowCount == 0 || !exception.getSQLState().equals("55000")) {
                        throw exception;
                    }
                }
            }
        }
        assertAllEqualNow("TABLE item");
    }

    @Test
    void longDefaultReloadsItsTableAndIsRefusedOnTheMirror() throws Exception {
        mirrorShards("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)");
        String addColumn = "ALTER TABLE item ADD %s text DEFAULT '%s'";
        executeOnShards(addColumn.formatted("longest", "x".repeat(16_384)));
        assertAllEqualNow("SELECT id, md5(longest) FROM item");
        executeOnShards(addColumn.formatted("body", "x".repeat(100_000)));
        assertAllEqualAfterLoad("SELECT id, md5(body) FROM item");
        assertThatThrownBy(() -> cluster.execute(addColumn.formatted("note", "x".repeat(16_385))))
                .hasMessageContaining("the default of column \"note\" exceeds 16384 bytes");
    }

    private void mirrorEvents(boolean isViaRoot) throws Exception {
        mirrorShards(
                CREATE_EVENTS + "ALTER PUBLICATION mirror SET (publish_via_partition_root = %s)".formatted(isViaRoot));
    }
}
