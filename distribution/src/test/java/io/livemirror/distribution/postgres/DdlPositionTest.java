package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.Waits;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The connector knows only that DDL has committed between two readings of the catalog. Locks and settings fix each race. */
class DdlPositionTest extends MirrorTestBase {
    private static final String CREATE_PARTITION =
            "CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (100)";
    private static final String CREATE_EVENTS = """
            CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); %s;
            CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (100) TO (200);
            CREATE TABLE archive (id int PRIMARY KEY, amount int);
            INSERT INTO event VALUES (1, 10), (2, 20), (101, 30);""".formatted(CREATE_PARTITION);
    private static final String ARCHIVE_PARTITION = "INSERT INTO archive TABLE event_1; DROP TABLE event_1";
    private static final String ALL_EVENTS = "SELECT 'event', * FROM event UNION ALL SELECT 'archive', * FROM archive";
    private static final String CREATE_BULK = "CREATE TABLE bulk (id serial PRIMARY KEY, body text)";
    private static final String EVENTS_AND_BULK = ALL_EVENTS + " UNION ALL SELECT body, id, id FROM bulk";

    /** Its commit ends a batch. */
    private static final String INSERT_BULK =
            "INSERT INTO bulk (body) SELECT repeat('x', 1000) FROM generate_series(1, 600)";

    private static final String CREATE_ITEMS =
            "CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (1, 10)";

    @BeforeAll
    static void disableAutovacuum() throws Exception {
        postgres.disableAutovacuum();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void partitionThatIsCreatedAgainDuringAReadingKeepsItsRows(boolean isViaRoot) throws Exception {
        mirrorTables(CREATE_EVENTS + formatViaRoot(isViaRoot), "TABLE event");
        // A reading locks pg_range after it has taken its snapshot.
        try (Connection blocker = lockCatalog("pg_range")) {
            shard.execute("DROP TABLE event_1");
            waitForBlockedReading();
            shard.execute(CREATE_PARTITION, "INSERT INTO event VALUES (1, 11), (3, 33)");
            Sql.execute(blocker, "ROLLBACK");
        }
        assertEqualAfterLoad(shard, "TABLE event");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ARCHIVE_PARTITION,
                "INSERT INTO archive TABLE event_1; TRUNCATE event_1",
                "INSERT INTO archive VALUES (5, 5); ALTER TABLE event ALTER amount TYPE int USING -amount",
                "ALTER TABLE event DROP amount, ADD total int DEFAULT 1; UPDATE event SET total = 2"
            })
    void noSnapshotAroundDdlHasAPartOfIt(String script) throws Exception {
        mirrorTables(CREATE_EVENTS, ALL_EVENTS);
        // A Relation message would force a reading, so both tables have sent theirs before.
        shard.execute("UPDATE event SET amount = amount + 1; INSERT INTO archive VALUES (-1, 0)");
        assertEqualNow(shard, ALL_EVENTS);
        assertEachSnapshot(ALL_EVENTS, "UPDATE event SET amount = amount + 1", script);
    }

    @Test
    void snapshotWithATransientPartitionIsNotAnsweredWithoutIt() throws Exception {
        mirrorTables(CREATE_EVENTS + formatViaRoot(false), "TABLE event");
        assertEachSnapshot(
                "TABLE event",
                "CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (200) TO (300); INSERT INTO event VALUES (201, 1)",
                "DROP TABLE event_3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE event DETACH PARTITION spare",
                "ALTER TABLE event DETACH PARTITION spare; ALTER TABLE spare RENAME id TO old_id",
                "DROP TABLE spare; SELECT pg_stat_force_next_flush(), pg_sleep(1)"
            })
    void snapshotWithABrieflyAttachedPartitionIsNotAnsweredWithoutIt(String removal) throws Exception {
        mirrorTables(
                CREATE_EVENTS + "CREATE TABLE spare (LIKE event INCLUDING ALL); INSERT INTO spare VALUES (201, 1)",
                "TABLE event");
        assertEachSnapshot(
                "TABLE event", "ALTER TABLE event ATTACH PARTITION spare FOR VALUES FROM (200) TO (300)", removal);
    }

    /** The table is never published by itself, and its sessions keep no statistics. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE event ATTACH PARTITION spare FOR VALUES FROM (200) TO (300)",
                "ALTER TABLE spare INHERIT archive"
            })
    void snapshotWithAMemberThatNoReadingSawIsNotAnsweredWithoutIt(String link) throws Exception {
        mirrorTables(
                CREATE_EVENTS + "DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE event, archive",
                ALL_EVENTS);
        shard.execute("ALTER DATABASE %s SET track_counts = off".formatted(shard.name()));
        assertEachSnapshot(
                ALL_EVENTS,
                "CREATE TABLE spare (LIKE event INCLUDING ALL); INSERT INTO spare VALUES (201, 1)",
                link,
                "DROP TABLE spare");
    }

    @Test
    void linksThatAddNoRowsRefuseNoSnapshot() throws Exception {
        mirrorTables(CREATE_EVENTS, "TABLE event");
        cluster.execute("CREATE SOURCE idle");
        Map<String, List<String>> expectedRows = Map.of(readClock(), shard.queryRows("TABLE event"));
        try (Connection writer = shard.connect()) {
            Sql.execute(writer, "BEGIN; CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (200) TO (300)");
            shard.execute("INSERT INTO archive VALUES (1)");
            assertEqualAfterLoad(shard, "SELECT 1");
            Sql.execute(writer, "COMMIT");
        }
        shard.execute("CREATE INDEX by_amount ON event (amount)");
        assertEqualNow(shard, "TABLE event");
        shard.execute(
                "DROP INDEX by_amount",
                "CREATE TABLE job (job_id serial PRIMARY KEY, state text DEFAULT 'new')",
                "ALTER TABLE job ADD note text");
        assertThat(assertSnapshots("TABLE event", expectedRows)).isZero();
    }

    @Test
    void deletedRowHasNoValueOfFalselyImmutableCompiledCode() throws Exception {
        mirrorTables("""
            CREATE FUNCTION get_process_id() RETURNS int IMMUTABLE LANGUAGE internal AS 'pg_backend_pid';
            CREATE TABLE job (id int PRIMARY KEY, writer_id int GENERATED ALWAYS AS (id + get_process_id()) STORED)""", "TABLE job");
        assertEachSnapshot("TABLE job", "INSERT INTO job VALUES (1)", "DELETE FROM job");
    }

    @Test
    void immutableCompiledCodeRefusesNoSnapshot() throws Exception {
        mirrorTables("""
            CREATE EXTENSION citext; CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE internal AS 'int4um';
            CREATE TABLE job (id int PRIMARY KEY, code int GENERATED ALWAYS AS (citext_hash(negate(id)::text::citext)) STORED)""", "TABLE job");
        assertThat(assertEachSnapshot("TABLE job", "INSERT INTO job VALUES (1)", "DELETE FROM job"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"REFRESH MATERIALIZED VIEW report, TABLE item", "DROP MATERIALIZED VIEW report, SELECT id FROM item"})
    void objectThatNoValueNamesRefusesNoOtherColumn(String ddl, String query) throws Exception {
        mirrorTables("""
                CREATE MATERIALIZED VIEW report AS SELECT 'x'::text;
                CREATE TABLE item (id int PRIMARY KEY, target regclass); INSERT INTO item VALUES (1, 'item')""", "TABLE item");
        assertThat(assertEachSnapshot(query, ddl)).isZero();
    }

    @Test
    void deletedRowDoesNotNameAnObjectAfterItsDrop() throws Exception {
        mirrorTables(
                "CREATE VIEW report AS SELECT; CREATE TABLE item (id int PRIMARY KEY, target regclass); INSERT INTO item VALUES (1, 'report')",
                "TABLE item");
        assertEachSnapshot("SELECT target FROM item", "DROP VIEW report", "DELETE FROM item");
    }

    @Test
    void renamedDictionaryHasItsNewName() throws Exception {
        mirrorTables("CREATE TABLE item (id int PRIMARY KEY, dictionary regdictionary)", "TABLE item");
        for (String script : List.of(
                "CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple); INSERT INTO item VALUES (1, 'words')",
                "ALTER TEXT SEARCH DICTIONARY words RENAME TO terms",
                "DROP TEXT SEARCH DICTIONARY terms")) {
            shard.execute(script);
            assertEqualAfterLoad(shard, "TABLE item");
        }
    }

    @Test
    void snapshotWithABriefChildIsNotAnsweredWithoutIt() throws Exception {
        mirrorTables(
                "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, extra int); INSERT INTO child VALUES (1)",
                "TABLE parent");
        assertEachSnapshot(
                "TABLE parent",
                "ALTER TABLE child INHERIT parent",
                "ALTER TABLE child NO INHERIT parent; ANALYZE parent");
    }

    @Test
    void renamedPublicationIsFollowedUntilAnotherTakesItsName() throws Exception {
        mirrorTables(CREATE_ITEMS, "TABLE item");
        shard.execute("ALTER PUBLICATION mirror RENAME TO former", "INSERT INTO item (id) VALUES (1001)");
        assertEqualAfterLoad(shard, "TABLE item");
        shard.execute("INSERT INTO item (id) VALUES (1002)");
        assertEqualNow(shard, "TABLE item");
        shard.execute("CREATE PUBLICATION mirror FOR TABLE item WHERE (id = 1001)");
        assertEqualAfterLoad(shard, "SELECT id FROM item WHERE id = 1001");
        assertThat(queryMirror(shard, "SELECT id FROM item")).containsExactly("1001");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "to_timestamp($1)::date::text; SET LOCAL TimeZone = 'America/Lima'; SELECT",
                "extract(hour FROM to_timestamp($1 * 21600)) BETWEEN 9 AND 17; SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT",
                "extract(epoch FROM to_timestamp($1) + interval '180 days'); SET LOCAL TimeZone = 'America/New_York'; SELECT",
                "($1 / 3::float8)::text; SET LOCAL extra_float_digits = -3; SELECT",
                "$1 || current_setting('app.tenant', true); SET LOCAL app.tenant = 'east'; SELECT",
                "$1::text; SELECT; CREATE OR REPLACE FUNCTION format_label(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT (-$1)::text'"
            })
    void deletedRowHasNoGeneratedValueThatItsWriterDidNotStore(String body, String setting, String laterDdl)
            throws Exception {
        mirrorTables("""
            CREATE FUNCTION format_label(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN %s; END$$;
            CREATE TABLE job (id int PRIMARY KEY, label text GENERATED ALWAYS AS (format_label(id)) STORED)""".formatted(body), "TABLE job");
        assertEachSnapshot("TABLE job", setting + "; INSERT INTO job VALUES (1)", "DELETE FROM job; " + laterDdl);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "is_paid(status)",
                "CASE status WHEN 'paid' THEN true END",
                "NULLIF(status, 'paid') IS NULL",
                "status IS DISTINCT FROM 'paid'",
                "(id, status) >= (1, 'paid')",
                "NULLIF(status, 'paid') IS NULL AND NULLIF(status::text, 'paid') IS NOT NULL"
            })
    void deletedRowHasNoValueOfAnotherSearchPath(String expression) throws Exception {
        mirrorTables("""
            CREATE EXTENSION citext; CREATE FUNCTION is_paid(citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 = 'paid'$$;
            CREATE TABLE job (id int PRIMARY KEY, status citext, paid bool GENERATED ALWAYS AS (%s) STORED)""".formatted(expression), "TABLE job");
        assertEachSnapshot("TABLE job", "INSERT INTO job VALUES (1, 'PAID')", "DELETE FROM job");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 LIKE 'P%'$$; CREATE EXTENSION pg_trgm",
                "(citext) RETURNS bool IMMUTABLE RETURN $1 = 'paid'",
                "(citext) RETURNS bool IMMUTABLE LANGUAGE sql SET search_path = public AS $$SELECT $1 = 'paid'$$",
                "(citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT starts_with(lower($1), 'p')$$",
                "(job text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT replace(job, 'P', 'L') = 'LAID'$$"
            })
    void functionThatNoSearchPathChangesRefusesNoSnapshot(String definition) throws Exception {
        mirrorTables("""
            CREATE EXTENSION citext; CREATE FUNCTION is_paid%s;
            CREATE TABLE job (id int PRIMARY KEY, status citext, paid bool GENERATED ALWAYS AS (is_paid(status)) STORED)""".formatted(definition), "TABLE job");
        assertThat(assertEachSnapshot("TABLE job", "INSERT INTO job VALUES (1, 'PAID')", "DELETE FROM job"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE status WHEN 'new' THEN 'WHEN (, '' END' WHEN 'paid' THEN CASE WHEN id > 0 THEN 'b' END ELSE 'c' END",
                "NULLIF(status, 'paid')",
                "status IS DISTINCT FROM 'paid'",
                "(ARRAY[NULLIF(status, 'new'), 'x'])[1] IS NOT DISTINCT FROM NULLIF(CASE status WHEN 'paid' THEN 'paid'::citext END, 'x')"
            })
    void implicitOperatorOfAnExtensionRefusesNoSnapshot(String expression) throws Exception {
        mirrorTables("""
            CREATE EXTENSION citext;
            CREATE TABLE job (id int PRIMARY KEY, status citext, label text GENERATED ALWAYS AS ((%s)::text) STORED)""".formatted(expression), "TABLE job");
        assertThat(assertEachSnapshot(
                        "TABLE job ORDER BY id",
                        "INSERT INTO job VALUES (1, 'PAID'), (2, 'New'), (3, 'other'), (4, NULL)",
                        "DELETE FROM job"))
                .isZero();
    }

    @Test
    void instantWithAnExplicitTimeZoneRefusesNoSnapshot() throws Exception {
        mirrorTables("""
            CREATE FUNCTION get_day(due_at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS $$SELECT (due_at AT TIME ZONE 'UTC')::date$$;
            CREATE TABLE job (id int PRIMARY KEY, due_at timestamptz, day date GENERATED ALWAYS AS (get_day(due_at)) STORED)""", "TABLE job");
        assertThat(assertEachSnapshot("SELECT day FROM job", "INSERT INTO job VALUES (1, now())", "DELETE FROM job"))
                .isZero();
    }

    @Test
    void refusalKeepsTheGeneratedValuesOfTheBacklog() throws Exception {
        int updateCount = 60;
        mirrorTables("""
            CREATE FUNCTION format_label(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 || current_database()::text';
            CREATE TABLE job (id int PRIMARY KEY, amount int, label text GENERATED ALWAYS AS (format_label(amount)) STORED);
            INSERT INTO job VALUES (1, 0)""", "TABLE job");
        runWithoutReadings(() -> {
            for (int index = 0; index < updateCount; index++) {
                shard.execute("UPDATE job SET amount = amount + 1; SELECT pg_sleep(0.02)");
            }
        });
        assertEqualAfterLoad(shard, "TABLE job");
        // A backend reports its statistics when it ends.
        cluster.execute("DROP SOURCE " + shard.name());
        waitUntil(() -> assertThat(
                        shard.queryRows("SELECT 1 FROM pg_stat_activity WHERE application_name = 'livemirror'"))
                .isEmpty());
        String lookupCount = shard.queryRows(
                        "SELECT seq_scan + idx_scan FROM pg_stat_user_tables WHERE relname = 'job'")
                .getFirst();
        assertThat(Integer.parseInt(lookupCount)).isBetween(updateCount, 4 * updateCount);
    }

    @Test
    void queryFailsIfItsTableKeepsRefusingNewerSnapshots() throws Exception {
        mirrorTables(CREATE_ITEMS + "; ALTER TABLE item ADD label varchar(1)", "TABLE item");
        Shard other = createShard();
        cluster.execute(other.formatCreateSource());
        waitUntil(() -> cluster.queryRows("TABLE item"));
        try (Connection blocker = other.connect();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            // The other source's blocked reading holds the cluster's snapshot before each ALTER.
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_config");
            waitForBlockedReading();
            Future<List<String>> query = null;
            for (int index = 0; query == null || !query.isDone(); index++) {
                shard.execute("ALTER TABLE item ALTER label TYPE varchar(%d)".formatted(index + 2));
                queryMirror(shard, "SELECT 1");
                query = query == null
                        ? executor.submit(() -> cluster.queryRows("SELECT count(label) FROM item"))
                        : query;
            }
            assertThatThrownBy(query::get).hasMessageContaining("is incomplete");
        }
    }

    @Test
    void updateThatOmitsTheInputOfAGeneratedColumnRefusesNoSnapshot() throws Exception {
        mirrorTables("""
            CREATE FUNCTION get_digest(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN md5($1); END';
            CREATE TABLE page (id int PRIMARY KEY, view_count int, body text, digest text GENERATED ALWAYS AS (get_digest(body)) STORED);
            ALTER TABLE page ALTER body SET STORAGE EXTERNAL; INSERT INTO page VALUES (1, 0, repeat('x', 9000))""", "TABLE page");
        assertThat(assertEachSnapshot(
                        "SELECT view_count, digest FROM page",
                        "UPDATE page SET view_count = 1",
                        "UPDATE page SET body = body || 'y'",
                        "BEGIN; SAVEPOINT nested; UPDATE page SET view_count = 2; COMMIT"))
                .isZero();
    }

    @Test
    void shortLivedCopyOfATableRefusesNoneOfItsSnapshots() throws Exception {
        mirrorTables(CREATE_ITEMS, "TABLE item");
        assertThat(assertEachSnapshot(
                        "TABLE item",
                        "CREATE TABLE staging (LIKE item); INSERT INTO staging (id) VALUES (1); DROP TABLE staging"))
                .isZero();
    }

    @Test
    void ddlThatInvalidatesNoPublishedTableIsInTheNextSnapshot() throws Exception {
        Shard other = createShard();
        other.execute(CREATE_ITEMS);
        cluster.execute(other.formatCreateSource());
        mirrorTables("""
                DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLES IN SCHEMA public;
                CREATE TYPE size AS (width int); CREATE TABLE box (id int PRIMARY KEY, s size); INSERT INTO box VALUES (1, ROW(2));
                CREATE SCHEMA staging; SET search_path = staging;""" + CREATE_ITEMS, "TABLE box");
        assertEachSnapshot("TABLE box", "ALTER TYPE size ADD ATTRIBUTE height int");
        shard.execute("ALTER TABLE staging.item SET SCHEMA public");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    /** The table is altered after the session's first reading, and a batch ends before any heartbeat follows. */
    @Test
    void batchBetweenHeartbeatsDoesNotPassDdl() throws Exception {
        shard.execute(CREATE_EVENTS + CREATE_BULK);
        cluster.execute(shard.formatCreateSource() + " WITH (heartbeat_interval_ms = 1000)");
        assertEqualAfterLoad(shard, EVENTS_AND_BULK);
        shard.execute(INSERT_BULK, "INSERT INTO archive VALUES (-1, 0)");
        assertEqualNow(shard, ALL_EVENTS);
        Map<String, List<String>> expectedRows = new LinkedHashMap<>();
        cluster.execute("CREATE SOURCE idle");
        for (String script : List.of(ARCHIVE_PARTITION, INSERT_BULK, INSERT_BULK)) {
            shard.execute(script);
            expectedRows.put(readClock(), shard.queryRows(ALL_EVENTS));
        }
        assertSnapshots(ALL_EVENTS, expectedRows);
    }

    @Test
    void commitThatWaitsForAStandbyIsMirroredUnlessItHasDdl() throws Exception {
        mirrorTables(CREATE_EVENTS + CREATE_ITEMS, ALL_EVENTS);
        shard.execute("INSERT INTO archive VALUES (-1, 0)");
        assertEqualNow(shard, ALL_EVENTS);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            try {
                setParameter("synchronous_standby_names", "absent");
                startWaitingCommit(executor, "INSERT INTO archive VALUES (-2, 0)", 1);
                assertThat(queryMirror(shard, "SELECT count(*) FROM archive")).containsExactly("2");
                // This change follows a Relation message, as each table's first one after a reconnection does.
                startWaitingCommit(executor, "INSERT INTO item VALUES (2, 0)", 2);
                assertThat(queryMirror(shard, "SELECT count(*) FROM item")).containsExactly("2");

                startWaitingCommit(executor, ARCHIVE_PARTITION, 3);
                assertThatThrownBy(() -> cluster.execute(
                                shard.formatBarrier() + "; SET statement_timeout = '1s'; " + ALL_EVENTS))
                        .hasMessageContaining("statement timeout");
            } finally {
                setParameter("synchronous_standby_names", "");
            }
        }
        assertEqualNow(shard, ALL_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item DROP amount; ALTER TABLE item ADD amount int; UPDATE item SET amount = 100; ALTER TABLE item ADD note text",
                "ALTER TABLE item DROP amount, ADD amount int; UPDATE item SET amount = 100; ALTER TABLE item RENAME amount TO total",
                """
        DO $$ BEGIN ALTER TABLE item DROP amount, ADD amount int DEFAULT 1; UPDATE item SET amount = 100;
        ALTER TABLE item RENAME amount TO total; EXCEPTION WHEN division_by_zero THEN END $$"""
            })
    void replacedColumnKeepsItsValuesThroughMoreDdl(String script) throws Exception {
        mirrorTables(CREATE_ITEMS, "TABLE item");
        shard.execute(script);
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void columnsThatShiftUnderTheSameNamesKeepTheirValues() throws Exception {
        mirrorTables(CREATE_ITEMS + "; ALTER TABLE item ADD total int", "TABLE item");
        shard.execute("""
                ALTER TABLE item DROP amount; ALTER TABLE item RENAME total TO amount; ALTER TABLE item ADD total int;
                UPDATE item SET amount = 1, total = 2; ALTER TABLE item DROP total""");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(strings = {"level, '%s'", "level[], '{low,%s}'", "reading, '(%s)'"})
    void enumLabelThatIsUsedAndRenamedBetweenReadingsHasItsNewText(String typeAndValue) throws Exception {
        String[] parts = typeAndValue.split(", ", 2);
        mirrorTables(
                "CREATE TYPE level AS ENUM ('low'); CREATE TYPE reading AS (l level); CREATE TABLE item (id int PRIMARY KEY, v %s)"
                        .formatted(parts[0]),
                "TABLE item");
        // In the second round, a new value takes the former label.
        for (String lastStep : List.of("SELECT", "ALTER TYPE level ADD VALUE 'typo'")) {
            runWithoutReadings(() -> shard.execute(
                    "ALTER TYPE level ADD VALUE 'typo'",
                    "INSERT INTO item VALUES (%d, %s)".formatted(lastStep.length(), parts[1].formatted("typo")),
                    "ALTER TYPE level RENAME VALUE 'typo' TO 'high_%d'".formatted(lastStep.length()),
                    lastStep));
            assertEqualAfterLoad(shard, "SELECT id, v::text FROM item");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"FULL", "USING INDEX by_amount"})
    void keysThatRepeatWithoutTheIdentityIndexAreReloaded(String identity) throws Exception {
        String addKey = "CREATE UNIQUE INDEX by_id ON item (id); ALTER TABLE item REPLICA IDENTITY USING INDEX by_id";
        mirrorTables("""
                CREATE TABLE item (id int NOT NULL, amount int NOT NULL); CREATE UNIQUE INDEX by_amount ON item (id, amount);
                INSERT INTO item SELECT i, i FROM generate_series(1, 5) i;""" + addKey, "TABLE item");
        shard.execute("REINDEX INDEX CONCURRENTLY by_id", "UPDATE item SET amount = 0 WHERE id = 1");
        assertEqualNow(shard, "TABLE item");
        shard.execute("ALTER TABLE item REPLICA IDENTITY %s; DROP INDEX by_id; UPDATE item SET id = id + 1; %s"
                .formatted(identity, addKey));
        assertEqualAfterLoad(shard, "TABLE item");
    }

    /** The copy is a standby that lags. The mirror reads the DDL, and saves a position that the copy has. */
    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE event_1", "ALTER TABLE event DROP amount"})
    void ddlThatTheServerLosesIsUndone(String ddl) throws Exception {
        mirrorTables(
                CREATE_EVENTS + CREATE_BULK + "; CREATE TABLE pause (id int PRIMARY KEY, d regdictionary)",
                EVENTS_AND_BULK + " UNION ALL SELECT '', id, id FROM pause");
        cluster.getProcesses().kill();
        String barrier = shard.formatBarrier();
        shard.execute(INSERT_BULK, "INSERT INTO pause VALUES (1, 'simple')");
        postgres.saveCopy();
        shard.execute(ddl);
        // The WAL sender stops at the row of pause, whose text is in this catalog.
        try (Connection _ = lockCatalog("pg_ts_dict")) {
            cluster.startStoppedNodes();
            waitUntil(() -> cluster.execute(barrier + "; TABLE archive"));
            postgres.restoreCopy();
        }
        assertEqualAfterLoad(shard, "TABLE event");
    }

    @Test
    void tableThatIsNewToAReloadingSourceIsRefused() throws Exception {
        Shard other = createShard();
        cluster.execute(other.formatCreateSource());
        mirrorTables(CREATE_EVENTS, "TABLE event");
        allowConnections(shard, false);
        try (Connection connection = postgres.connect()) {
            waitUntil(() -> Sql.execute(
                    connection,
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = '%s'"
                            .formatted(shard.name())));
        }
        allowConnections(shard, true);
        shard.execute(CREATE_ITEMS);
        other.execute(CREATE_ITEMS);
        waitUntilEqual(other, "TABLE item");
        try (Connection writer = shard.connect()) {
            // A new slot waits for this transaction.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            String barrier = shard.formatBarrier();
            cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
            waitUntil(() -> cluster.execute(barrier + "; SELECT snapshot_timestamp()"));
            assertThatThrownBy(() -> cluster.execute(barrier + "; TABLE item")).hasMessageContaining("is incomplete");
        }
        assertEqualAfterLoad(shard, "TABLE item");
    }

    private void mirrorTables(String script, String query) throws Exception {
        shard.execute(script);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, query);
    }

    /** Runs {@code scripts} between two readings, and checks the snapshots before and after each. Returns how many were refused. */
    private int assertEachSnapshot(String query, String... scripts) throws Exception {
        Map<String, List<String>> expectedRows = new LinkedHashMap<>();
        cluster.execute("CREATE SOURCE idle");
        runWithoutReadings(() -> {
            expectedRows.put(readClock(), shard.queryRows(query));
            for (String script : scripts) {
                shard.execute(script);
                expectedRows.put(readClock(), shard.queryRows(query));
            }
        });
        return assertSnapshots(query, expectedRows);
    }

    /** The source {@code idle} has no watermark, so it has kept each snapshot since its creation readable. */
    private int assertSnapshots(String query, Map<String, List<String>> expectedRows) throws Exception {
        int refusedCount = 0;
        assertEqualAfterLoad(shard, query);
        try (Connection reader = cluster.connect(1)) {
            Sql.execute(reader, "SET snapshot_sources = " + shard.name());
            for (Map.Entry<String, List<String>> expected : expectedRows.entrySet()) {
                Sql.execute(reader, "SET as_of_timestamp = '" + expected.getKey() + "'");
                try {
                    assertThat(Sql.queryRows(reader, query)).containsExactlyInAnyOrderElementsOf(expected.getValue());
                } catch (SQLException exception) {
                    assertThat(exception.getMessage()).contains("is incomplete");
                    refusedCount++;
                }
            }
        }
        cluster.execute("DROP SOURCE idle");
        return refusedCount;
    }

    private void runWithoutReadings(Waits.Assertion action) throws Exception {
        try (Connection blocker = lockCatalog("pg_ts_config")) {
            waitForBlockedReading();
            action.check();
            Sql.execute(blocker, "ROLLBACK");
        }
    }

    private Connection lockCatalog(String name) throws SQLException {
        Connection connection = shard.connect();
        Sql.execute(connection, "BEGIN; LOCK " + name);
        return connection;
    }

    private void waitForBlockedReading() {
        waitUntil(() -> assertThat(
                        shard.queryRows(
                                "SELECT 1 FROM pg_stat_activity WHERE application_name = 'livemirror' AND wait_event = 'relation'"))
                .isNotEmpty());
    }

    private void startWaitingCommit(ExecutorService executor, String script, int waitingCount) {
        var _ = executor.submit(() -> {
            shard.execute(script);
            return null;
        });
        waitUntil(() -> assertThat(shard.queryRows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
                .hasSize(waitingCount));
    }

    private String readClock() throws SQLException {
        return shard.queryRows("SELECT clock_timestamp()").getFirst();
    }

    private void setParameter(String name, String value) throws SQLException {
        shard.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value), "SELECT pg_reload_conf()");
        waitUntil(() -> assertThat(shard.queryRows("SHOW " + name)).containsExactly(value));
        // The checkpointer tells the other processes whether a synchronous standby is required.
        shard.execute("CHECKPOINT");
    }

    private static void allowConnections(Shard source, boolean isAllowed) throws SQLException {
        try (Connection connection = postgres.connect()) {
            Sql.execute(connection, "ALTER DATABASE %s ALLOW_CONNECTIONS %s".formatted(source.name(), isAllowed));
            if (!isAllowed) {
                Sql.execute(
                        connection,
                        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = '%s'"
                                .formatted(source.name()));
            }
        }
    }

    private static String formatViaRoot(boolean isViaRoot) {
        return "ALTER PUBLICATION mirror SET (publish_via_partition_root = %s)".formatted(isViaRoot);
    }
}
