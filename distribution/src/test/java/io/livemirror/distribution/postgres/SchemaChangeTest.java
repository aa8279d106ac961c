package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL on the sources. A change that follows the DDL must never be visible with the rows from before it. */
class SchemaChangeTest extends MirrorTestBase {
    private static final int ROW_COUNT = 200;
    private static final String CREATE_TABLE = """
            CREATE TYPE mood AS ENUM ('sad', 'ok');
            CREATE TABLE item (id int PRIMARY KEY, code varchar(4) NOT NULL, amount int, m mood, old text);
            INSERT INTO item SELECT i, 'c', i, 'ok', 'x' FROM generate_series(1, %d) i""".formatted(ROW_COUNT);
    private static final String TOUCH_ROW = "UPDATE item SET id = id WHERE id = 1";

    @BeforeEach
    void mirrorTable() throws Exception {
        shard.execute(CREATE_TABLE);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void shardsMigrateAtDifferentTimesWithoutAReload() throws Exception {
        Shard second = createShard();
        second.execute(CREATE_TABLE);
        cluster.execute(second.formatCreateSource());
        assertEqualAfterLoad(second, "TABLE item");
        String migration = """
                ALTER TABLE item ADD priority int NOT NULL DEFAULT 5, DROP old, ALTER code TYPE varchar(20), ALTER code DROP NOT NULL;
                ALTER TABLE item RENAME amount TO total;
                INSERT INTO item VALUES (-1, 'a longer code', 7, 'sad', 9), (-2, NULL, 8, 'ok', 1)""";
        shard.execute(migration);
        assertEqualNow(shard, "TABLE item");

        second.execute("INSERT INTO item VALUES (-5, 'new', 3, 'ok', 'y'); UPDATE item SET amount = 0 WHERE id = 2");
        assertThat(queryMirror(second, "SELECT id, total FROM item WHERE id IN (-5, 2)"))
                .containsExactlyInAnyOrder("-5|3", "2|0");
        assertThatThrownBy(() -> queryMirror(second, "SELECT priority FROM item"))
                .hasMessageContaining("run that migration on this source too");
        second.execute(migration);
        assertEqualNow(second, "TABLE item");
        assertThat(countChanges(shard) + countChanges(second)).isLessThan(2 * ROW_COUNT + 100);
    }

    @Test
    void ddlThatSendsNoRowsReloadsTheTable() throws Exception {
        for (String ddl : new String[] {
            "ALTER TABLE item ALTER amount TYPE int USING amount * 2",
            "ALTER TABLE item ALTER amount TYPE bigint USING amount * 10000000000",
            "ALTER TABLE item ADD noise float8 DEFAULT random()",
            "ALTER TABLE item DROP noise, ADD noise float8 DEFAULT 1",
            "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; ALTER TABLE item SET (fillfactor = 90)",
            "ALTER TABLE item RENAME amount TO spare; ALTER TABLE item RENAME id TO id2; ALTER TABLE item RENAME id2 TO id; ALTER TABLE item RENAME spare TO amount",
            "CREATE TABLE next (LIKE item INCLUDING ALL); INSERT INTO next SELECT * FROM item WHERE id < 10; DROP TABLE item; ALTER TABLE next RENAME TO item"
        }) {
            shard.execute(ddl + "; " + TOUCH_ROW);
            assertEqualAfterLoad(shard, "TABLE item");
        }
    }

    /** Each script is one transaction, so no reading of the catalog sees its first DDL statement alone. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item ADD extra int DEFAULT 5; UPDATE item SET amount = -1; ALTER TABLE item DROP extra, ADD extra int",
                "ALTER TABLE item RENAME old TO extra; UPDATE item SET amount = -1; ALTER TABLE item DROP extra, ADD extra text",
                "ALTER TABLE item SET UNLOGGED; UPDATE item SET amount = -1; ALTER TABLE item SET LOGGED",
                "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; UPDATE item SET amount = -1; ALTER TYPE mood RENAME VALUE 'fine' TO 'ok'",
                """
        CREATE UNIQUE INDEX other_key ON item (amount, code); ALTER TABLE item ALTER amount SET NOT NULL;
        ALTER TABLE item REPLICA IDENTITY USING INDEX other_key; UPDATE item SET id = -2 WHERE id = 2;
        ALTER TABLE item REPLICA IDENTITY DEFAULT""",
                """
        ALTER TABLE item REPLICA IDENTITY FULL, DROP CONSTRAINT item_pkey; INSERT INTO item VALUES (2, 'copy', -1);
        DELETE FROM item WHERE amount = -1; ALTER TABLE item ADD PRIMARY KEY (id)"""
            })
    void ddlThatIsUndoneReloadsTheTable(String script) throws Exception {
        shard.execute(script + "; " + TOUCH_ROW);
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void unloggedChangesOfATableWithoutToastAreLoaded() throws Exception {
        shard.execute("CREATE TABLE narrow (id int PRIMARY KEY); INSERT INTO narrow VALUES (1)");
        waitUntilEqual(shard, "TABLE narrow");
        shard.execute(
                "ALTER TABLE narrow SET UNLOGGED; INSERT INTO narrow VALUES (2); ALTER TABLE narrow SET LOGGED; INSERT INTO narrow VALUES (3)");
        assertEqualAfterLoad(shard, "TABLE narrow");
        shard.execute("TRUNCATE narrow; INSERT INTO narrow VALUES (4)");
        assertEqualNow(shard, "TABLE narrow");
    }

    @Test
    void newAttributeOfACompositeTypeReloadsItsText() throws Exception {
        shard.execute(
                "CREATE TYPE size AS (width int); CREATE TABLE box (id int PRIMARY KEY, s size); INSERT INTO box VALUES (1, ROW(2))");
        waitUntilEqual(shard, "TABLE box");
        shard.execute("ALTER TYPE size ADD ATTRIBUTE height int");
        waitUntilEqual(shard, "TABLE box");
    }

    @Test
    void changeOfANestedTypeReloadsItsText() throws Exception {
        shard.execute("""
                CREATE TYPE grade AS ENUM ('low', 'high');
                CREATE TYPE grade_range AS RANGE (subtype = grade);
                CREATE TYPE point_2d AS (x int, y int);
                CREATE TYPE route AS (stops point_2d[], grades grade_range);
                CREATE TABLE trip (id int PRIMARY KEY, r route);
                INSERT INTO trip VALUES (1, ROW(ARRAY[ROW(1, 2)::point_2d], '[low,high]'))""");
        waitUntilEqual(shard, "TABLE trip");
        shard.execute("ALTER TYPE grade RENAME VALUE 'low' TO 'minimal'");
        waitUntilEqual(shard, "TABLE trip");
        shard.execute("ALTER TYPE point_2d DROP ATTRIBUTE y");
        waitUntilEqual(shard, "TABLE trip");
    }

    @Test
    void changesOutsideThePublishedSchemaAreLoaded() throws Exception {
        Shard second = createShard();
        second.execute(CREATE_TABLE, "DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLES IN SCHEMA public");
        cluster.execute(second.formatCreateSource());
        assertEqualAfterLoad(second, "TABLE item");
        second.execute("""
                CREATE SCHEMA staging; ALTER TABLE item SET SCHEMA staging; UPDATE staging.item SET amount = -1;
                ALTER TABLE staging.item SET SCHEMA public;""" + TOUCH_ROW);
        assertEqualAfterLoad(second, "TABLE item");
    }

    @Test
    void ddlOnAnIdleTableIsNoticed() throws Exception {
        shard.execute("ALTER TABLE item ADD label text DEFAULT 'none'");
        waitUntilEqual(shard, "TABLE item");
        shard.execute("ALTER TABLE item ALTER amount TYPE int USING -amount");
        waitUntilEqual(shard, "TABLE item");
        shard.execute("CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)");
        waitUntilEqual(shard, "TABLE added");
    }

    @Test
    void lockedTableDelaysNoOther() throws Exception {
        shard.execute(
                "CREATE TABLE other (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE other_0 PARTITION OF other FOR VALUES WITH (MODULUS 1, REMAINDER 0)");
        waitUntilEqual(shard, "TABLE other");
        try (Connection migration = shard.connect()) {
            Sql.execute(migration, "BEGIN; LOCK other");
            shard.execute("ALTER TABLE item ADD label text DEFAULT 'none'; " + TOUCH_ROW);
            assertEqualNow(shard, "TABLE item");
        }
    }

    @Test
    void streamThatIsBehindTheCatalogKeepsItsOldColumns() throws Exception {
        cluster.getProcesses().kill();
        shard.execute(
                "INSERT INTO item VALUES (-1, 'old', 1, 'ok', 'y'); UPDATE item SET amount = -2 WHERE id = 2",
                "ALTER TABLE item DROP old, ADD label text DEFAULT 'none'; ALTER TABLE item RENAME amount TO total",
                "INSERT INTO item VALUES (-2, 'new', 2, 'ok', 'set')");
        cluster.startStoppedNodes();
        assertEqualNow(shard, "TABLE item");
        assertThat(countChanges(shard)).isLessThan(ROW_COUNT + 100);

        cluster.getProcesses().kill();
        shard.execute(
                "ALTER TABLE item ADD unseen int",
                "UPDATE item SET total = 7 WHERE id = 3",
                "ALTER TABLE item DROP unseen");
        cluster.startStoppedNodes();
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void maintenanceCausesNoReload() throws Exception {
        shard.execute(
                "VACUUM FULL item",
                "ANALYZE item",
                "REINDEX TABLE CONCURRENTLY item",
                "GRANT SELECT ON item TO PUBLIC",
                "CREATE INDEX ON item (code)",
                "ALTER TYPE mood ADD VALUE 'glad'",
                "UPDATE item SET m = 'glad' WHERE id = 1");
        assertEqualNow(shard, "TABLE item");
        assertThat(countChanges(shard)).isLessThan(ROW_COUNT + 100);
    }

    @Test
    void differentDefaultsOnTwoShardsAreBothRight() throws Exception {
        Shard second = createShard();
        second.execute(CREATE_TABLE);
        cluster.execute(second.formatCreateSource());
        assertEqualAfterLoad(second, "TABLE item");
        for (Shard migrated : new Shard[] {shard, second}) {
            migrated.execute("ALTER TABLE item ADD migrated_at timestamptz DEFAULT now(); " + TOUCH_ROW);
            assertEqualAfterLoad(migrated, "TABLE item");
        }
        assertEqualNow(shard, "TABLE item");
    }

    @Test
    void partitionChangesAreFollowed() throws Exception {
        shard.execute("""
                CREATE TABLE event (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
                CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
                INSERT INTO event VALUES (1, 1), (2, 2)""");
        waitUntilEqual(shard, "TABLE event");
        for (String ddl : new String[] {
            "TRUNCATE event_1",
            "CREATE TABLE event_3 (LIKE event INCLUDING ALL); INSERT INTO event_3 VALUES (3, 3); ALTER TABLE event ATTACH PARTITION event_3 FOR VALUES IN (3)",
            "ALTER TABLE event DETACH PARTITION event_2; INSERT INTO event_2 VALUES (2, 4); ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES IN (2)",
            "DROP TABLE event_2"
        }) {
            shard.execute(ddl);
            waitUntilEqual(shard, "TABLE event");
        }
    }

    @Test
    void newTypeOrKeyReplacesTheMirroredTable() throws Exception {
        shard.execute("ALTER TABLE item ALTER amount TYPE text");
        assertEqualAfterLoad(shard, "SELECT max(amount) FROM item");
        shard.execute(
                "ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id, code); INSERT INTO item VALUES (1, 'd')");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void tableWithRowsOfAFinishedSourceIsNotReplaced() throws Exception {
        Shard finished = createShard();
        finished.execute(CREATE_TABLE);
        cluster.execute(finished.formatCreateSource());
        assertEqualAfterLoad(finished, "TABLE item");
        cluster.execute("ALTER SOURCE %s FINISH".formatted(finished.name()));
        shard.execute("ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id, code)");
        assertTableFails(shard, "item", "drop the mirrored table and create it again");
        assertEqualNow(finished, "TABLE item");
    }

    @Test
    void droppedTableFailsUntilItsRowsAreRemoved() throws Exception {
        shard.execute("DROP TABLE item");
        assertTableFails(shard, "item", "no longer published");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        waitUntil(() ->
                assertThat(queryMirror(shard, "SELECT count(*) FROM item")).containsExactly("0"));
        assertThat(queryStatus(shard, "error")).isEqualTo("null");
    }
}
