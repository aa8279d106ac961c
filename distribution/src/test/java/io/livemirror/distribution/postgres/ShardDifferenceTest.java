package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.ChangeLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror shows no value that a source does not have, whatever the other sources, the types and the settings are. */
class ShardDifferenceTest extends TwoShardTestBase {
    private static final String CREATE_ITEMS =
            "CREATE TABLE item (id int PRIMARY KEY, note text, at timestamp); INSERT INTO item VALUES (1, 'old', '2027-01-08 09:00')";

    @Test
    void defaultOfOneShardIsNotShownForAnother() throws Exception {
        mirrorShards(CREATE_ITEMS);
        runWithoutLoads(() -> {
            shard.execute("ALTER TABLE item ADD region text DEFAULT 'east', ADD weight int");
            assertThat(queryShards("SELECT id, weight FROM item")).containsExactly("1|null", "1|null");
            assertThatThrownBy(() -> queryShards("SELECT id FROM item WHERE region = 'east'"))
                    .hasMessageContaining("run that migration on this source too");
            second.execute("ALTER TABLE item ADD region text DEFAULT 'west'");
            assertThat(queryShards("SELECT region FROM item")).containsExactlyInAnyOrder("east", "west");
        });
    }

    @Test
    void localTimeOfAnUnmigratedShardIsNotTakenForUtc() throws Exception {
        mirrorShards(CREATE_ITEMS);
        String migration = "ALTER TABLE item ALTER at TYPE timestamptz USING at AT TIME ZONE 'Asia/Tokyo'";
        shard.execute(migration);
        assertAllEqualAfterLoad("SELECT id, note FROM item");
        assertThatThrownBy(() -> queryShards("SELECT at FROM item"))
                .hasMessageContaining("run the same migration on the other sources");
        second.execute(migration);
        assertEqualAfterLoad(second, "TABLE item");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localTimeOfALaterShardIsNotTakenForUtc(boolean isStaged) throws Exception {
        executeOnShards(CREATE_ITEMS);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        if (isStaged) {
            cluster.execute(second.formatCreateSource() + " WITH (staged = true)");
            assertEqualAfterLoad(second, "TABLE item");
        }
        String migration = "ALTER TABLE item ALTER at TYPE timestamptz USING at AT TIME ZONE 'Asia/Tokyo'";
        shard.execute(migration);
        assertEqualAfterLoad(shard, "TABLE item");
        if (!isStaged) {
            cluster.execute(second.formatCreateSource());
        }
        assertTableFails(second, "item", "time zone is unknown");
        second.execute(migration);
        assertAllEqualAfterLoad("TABLE item");
    }

    @Test
    void localTimeOfAMigratedShardIsNotTakenForUtc() throws Exception {
        mirrorShards(CREATE_ITEMS + "; ALTER TABLE item ALTER at TYPE timestamptz");
        String migration = "ALTER TABLE item ALTER at TYPE timestamp USING at AT TIME ZONE 'Asia/Tokyo'";
        shard.execute(migration);
        assertAllEqualAfterLoad("SELECT id, note FROM item");
        assertThatThrownBy(() -> queryShards("SELECT at FROM item")).hasMessageContaining("time zone is unknown");
        second.execute(migration);
        assertEqualAfterLoad(second, "TABLE item");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void droppedValuesOfAFinishedSourceDoNotFillANewColumn() throws Exception {
        mirrorShards(CREATE_ITEMS);
        Shard finished = createShard();
        finished.execute(CREATE_ITEMS);
        cluster.execute(finished.formatCreateSource());
        assertEqualAfterLoad(finished, "TABLE item");
        cluster.execute("ALTER SOURCE %s FINISH".formatted(finished.name()));
        for (String step : List.of("DROP note", "ADD note text")) {
            shard.execute("ALTER TABLE item " + step);
            waitForLoads();
        }
        assertAllEqualAfterLoad("SELECT id, note FROM item");
        assertThat(queryShards("SELECT note FROM item")).containsExactlyInAnyOrder("null", "old", "null");
    }

    @Test
    void pushedSourceNeedsADeclarationAfterAShardReusesANameButNotAfterAConversion() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (1, 1)");
        cluster.execute(shard.formatCreateSource() + "; CREATE SOURCE pushed");
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.ingest("pushed", ChangeLog.formatHeartbeat(1)).requireSuccess();
        shard.execute("ALTER TABLE item ADD note text", "ALTER TABLE item ALTER amount TYPE text USING amount || 'a'");
        waitUntilEqual(shard, "TABLE item");
        String change = "{'op':'insert','table':'item','row':{'id':2,'amount':10}}";
        cluster.ingest("pushed", ChangeLog.formatTransaction(1, 1, change)).requireSuccess();

        shard.execute("ALTER TABLE item RENAME note TO old_note; ALTER TABLE item ADD note text");
        waitUntilEqual(shard, "SELECT old_note, note FROM item");
        assertThat(cluster.ingest("pushed", ChangeLog.formatTransaction(2, 2, change.replace("amount", "note")))
                        .requireFailure())
                .contains("may use the name \"note\"");
    }

    @Test
    void pushedInsertNeedsEachColumnThatHasADefaultOnAShard() throws Exception {
        shard.execute("""
                CREATE DOMAIN quantity AS int DEFAULT 1;
                CREATE TABLE item (id int PRIMARY KEY, a serial, b int DEFAULT 5, c int GENERATED ALWAYS AS IDENTITY,
                    d quantity, e int, note text)""");
        cluster.execute(shard.formatCreateSource() + "; CREATE SOURCE pushed");
        assertEqualAfterLoad(shard, "TABLE item");
        shard.execute("ALTER TABLE item ALTER e SET DEFAULT pg_backend_pid()");
        assertEqualNow(shard, "TABLE item");
        String change = "{'op':'insert','table':'item','row':{'id':1,'a':1,'b':1,'c':1,'d':1,'e':1}}";
        for (String name : List.of("a", "b", "c", "d", "e")) {
            String log = ChangeLog.formatTransaction(1, 1, change.replace(",'" + name + "':1", ""));
            assertThat(cluster.ingest("pushed", log).requireFailure()).contains('"' + name + '"', "send its value");
        }
        cluster.ingest("pushed", ChangeLog.formatTransaction(1, 1, change)).requireSuccess();
    }

    @Test
    void pushedValueSurvivesABackfillOfOtherRows() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY, amount int, cents int)");
        cluster.execute(shard.formatCreateSource() + "; CREATE SOURCE pushed");
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.ingest(
                        "pushed",
                        ChangeLog.formatTransaction(
                                1,
                                1,
                                "{'op':'insert','table':'item','row':{'id':1,'amount':10}}",
                                "{'op':'insert','table':'item','row':{'id':2,'cents':20}}"))
                .requireSuccess();
        cluster.execute("ALTER SOURCE pushed FINISH");
        waitUntil(() -> assertThat(queryShards("TABLE item")).hasSize(2));
        shard.execute("ALTER TABLE item DROP amount; ALTER TABLE item RENAME cents TO amount");
        assertThat(queryShards("SELECT amount FROM item WHERE id = 1")).containsExactly("10");
    }

    @Test
    void columnNameThatOnlyTheStreamShowsMatchesTheOtherShardsColumn() throws Exception {
        replaceColumnOnSecondShard();
        shard.execute(
                "ALTER TABLE item DROP a; ALTER TABLE item ADD a int; UPDATE item SET a = 100; ALTER TABLE item RENAME a TO b");
        assertEqualAfterLoad(shard, "TABLE item");
        assertThat(queryShards("SELECT id, b FROM item")).containsExactlyInAnyOrder("1|100", "1|200");
        second.execute("ALTER TABLE item RENAME a TO b");
        assertAllEqualAfterLoad("TABLE item");
    }

    @Test
    void columnThatMayHaveHadTheOtherShardsNameIsRefused() throws Exception {
        replaceColumnOnSecondShard();
        shard.execute("ALTER TABLE item DROP a; ALTER TABLE item ADD a int; ALTER TABLE item RENAME a TO b");
        assertEqualAfterLoad(shard, "TABLE item");
        assertThatThrownBy(() -> queryShards("SELECT b FROM item"))
                .hasMessageContaining("run that migration on this source too");
        second.execute("ALTER TABLE item RENAME a TO b");
        assertAllEqualAfterLoad("TABLE item");

        shard.execute("ALTER TABLE item DROP b, ADD c int");
        assertThat(queryShards("SELECT c FROM item")).containsExactly("null", "null");
    }

    @Test
    void objectNamesHaveTheSourcesText() throws Exception {
        mirrorShards("""
            CREATE SCHEMA s; CREATE VIEW s.v AS SELECT; CREATE VIEW v AS SELECT; CREATE VIEW pg_am AS SELECT; CREATE TYPE link AS (target regclass);
            CREATE TABLE item (target regclass PRIMARY KEY, types regtype[] DEFAULT '{link}', target_oid oid GENERATED ALWAYS AS (target::oid) STORED);
            CREATE TABLE nested (id int PRIMARY KEY, value link, target regclass GENERATED ALWAYS AS ((value).target) STORED);
            INSERT INTO item VALUES ('item'), ('s.v'); INSERT INTO nested VALUES (1, ROW('v'))""");
        executeOnShards(
                "INSERT INTO item VALUES ('v'), ('public.pg_am'); INSERT INTO nested VALUES (2, ROW('v'))",
                "ALTER TABLE item ADD origin regclass DEFAULT 'v'");
        assertAllEqualAfterLoad("TABLE item");
        assertAllEqualAfterLoad("TABLE nested");
        executeOnShards("ALTER VIEW v RENAME TO w");
        assertAllEqualAfterLoad("TABLE item");
        assertAllEqualAfterLoad("TABLE nested");
    }

    @Test
    void columnsThatExchangeTheirNamesHaveTheSourcesOrder() throws Exception {
        mirrorShards(
                "CREATE TABLE item (price int, id int PRIMARY KEY, cost int, note text); INSERT INTO item VALUES (100, 1, 60, 'a')");
        List<String> steps = List.of(
                "ALTER TABLE item RENAME price TO tmp",
                "ALTER TABLE item RENAME cost TO price",
                "ALTER TABLE item RENAME tmp TO cost");
        for (List<String> scripts : List.of(List.of(String.join("; ", steps)), steps)) {
            for (Shard source : shards) {
                for (String script : scripts) {
                    source.execute(script);
                    assertAllEqualAfterLoad("SELECT id FROM item");
                }
            }
            executeOnShards("INSERT INTO item SELECT 1, max(id) + 1, 2 FROM item");
            assertAllEqualAfterLoad("TABLE item");
        }
    }

    @Test
    void droppedObjectThatNoValueNamesNeedsNoLoad() throws Exception {
        mirrorShards("""
            CREATE VIEW v AS SELECT; CREATE VIEW w AS SELECT; CREATE TABLE item (id int PRIMARY KEY, target regclass, targets regclass[]);
            INSERT INTO item VALUES (1, 'pg_class', '{pg_class}')""");
        runWithoutLoads(() -> {
            executeOnShards("DROP VIEW v; ALTER VIEW w RENAME TO x");
            assertAllEqualNow("TABLE item");
        });
    }

    @Test
    void enumThatIsCreatedAndUsedInOneTransactionNeedsNoLoad() throws Exception {
        mirrorShards(CREATE_ITEMS);
        runWithoutLoads(() -> {
            executeOnShards("""
                CREATE TYPE state AS ENUM ('new', 'done'); CREATE TYPE kind AS ENUM ('only');
                ALTER TABLE item ADD state state, ADD kind kind; UPDATE item SET state = 'done', kind = 'only'""");
            assertAllEqualNow("TABLE item");
        });
    }

    @Test
    void objectIdentifierLosesTheNameOfADroppedObject() throws Exception {
        mirrorShards(
                "CREATE SCHEMA s; CREATE VIEW s.v AS SELECT; CREATE TABLE item (id int PRIMARY KEY, target regclass); INSERT INTO item VALUES (1, 's.v')");
        executeOnShards("DROP VIEW s.v");
        assertAllEqualAfterLoad("TABLE item");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item DETACH PARTITION archive",
                "DROP TABLE plain_child; CREATE TABLE archive_child (PRIMARY KEY (id)) INHERITS (plain)",
                "ALTER TABLE plain RENAME TO archive_plain; CREATE TABLE plain (LIKE archive_plain INCLUDING ALL)"
            })
    void excludedColumnStaysOutOfANewTableWithItsRows(String migration) throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, secret text) PARTITION BY RANGE (id);
                CREATE TABLE archive PARTITION OF item FOR VALUES FROM (0) TO (10); INSERT INTO item VALUES (1, 'x');
                CREATE TABLE plain (id int PRIMARY KEY, secret text); CREATE TABLE plain_child (PRIMARY KEY (id)) INHERITS (plain)""");
        cluster.execute(shard.formatCreateSource());
        waitForLoads();
        cluster.execute("ALTER TABLE item DROP secret; ALTER TABLE plain DROP secret");
        waitForLoads();
        shard.execute(migration);
        assertThat(queryShards("SELECT column_name FROM information_schema.columns WHERE table_name LIKE 'archive%'"))
                .containsExactly("id");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE item ATTACH PARTITION member DEFAULT|false
            ALTER TABLE sealed DETACH PARTITION sealed_0; ALTER TABLE item ATTACH PARTITION sealed_0 DEFAULT|true
            """)
    void parentFailsUntilItsNewMembersExclusionIsTakenOrEnded(String migration, boolean isEnded) throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, secret text) PARTITION BY RANGE (id);
                CREATE TABLE sealed (LIKE item INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE sealed_0 PARTITION OF sealed DEFAULT;
                CREATE TABLE member (LIKE item INCLUDING ALL); INSERT INTO member VALUES (1, 'x'); INSERT INTO sealed VALUES (1, 'x')""");
        cluster.execute(shard.formatCreateSource());
        waitForLoads();
        cluster.execute("ALTER TABLE member DROP secret; ALTER TABLE sealed DROP secret");
        waitForLoads();
        shard.execute(migration);
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"secret\"");
        shard.execute("ALTER TABLE item RENAME secret TO note");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"note\"");

        cluster.execute(isEnded ? "ALTER SOURCE " + shard.name() + " RELOAD TABLE item" : "ALTER TABLE item DROP note");
        waitForLoads();
        assertThat(queryShards("TABLE item")).containsExactly(isEnded ? "1|x" : "1");
    }

    @Test
    void parentFailsForAnExcludedColumnThatIsRenamedAsItsMemberJoins() throws Exception {
        mirrorMemberWithExclusion("CREATE TABLE item (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)");
        shard.execute(
                "BEGIN; ALTER TABLE member RENAME secret TO note; ALTER TABLE item ATTACH PARTITION member DEFAULT; COMMIT");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"note\"");
    }

    @Test
    void parentFailsOnlyForANewColumnThatItsChildExcludes() throws Exception {
        mirrorMemberWithExclusion("CREATE TABLE item (id int PRIMARY KEY)");
        shard.execute("ALTER TABLE member INHERIT item");
        waitUntilEqual(shard, "SELECT id FROM item");
        shard.execute("ALTER TABLE item ADD note text");
        waitUntilEqual(shard, "SELECT id, note FROM item");

        shard.execute("ALTER TABLE item ADD secret text");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"secret\"");
        cluster.execute("ALTER TABLE item DROP secret");
        waitUntilEqual(shard, "SELECT id, note FROM item");
    }

    @Test
    void memberKeepsItsExclusionWhenItLeavesTheFailedParent() throws Exception {
        mirrorMemberWithExclusion("CREATE TABLE item (id int PRIMARY KEY, secret text) PARTITION BY RANGE (id)");
        shard.execute("ALTER TABLE item ATTACH PARTITION member DEFAULT");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"secret\"");

        shard.execute("ALTER TABLE item DETACH PARTITION member");
        waitUntilEqual(shard, "SELECT id FROM member");
        assertThat(queryShards("TABLE member")).containsExactly("1");
    }

    @Test
    void memberKeepsItsExclusionOutsideThePublicationOfTheFailedParent() throws Exception {
        failPublishedParent();
        shard.execute("ALTER TABLE item DETACH PARTITION member");
        queryShards("SELECT snapshot_timestamp()");
        shard.execute("ALTER PUBLICATION mirror ADD TABLE member");
        waitUntilEqual(shard, "SELECT id FROM member");
        assertThat(queryShards("TABLE member")).containsExactly("1");
    }

    @Test
    void failedParentFailsAgainWhenItReturnsToThePublication() throws Exception {
        failPublishedParent();
        shard.execute("ALTER PUBLICATION mirror DROP TABLE item");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("no longer published");
        shard.execute("ALTER PUBLICATION mirror ADD TABLE item");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"secret\"");

        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        waitUntilEqual(shard, "TABLE item");
    }

    private void failPublishedParent() throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, secret text) PARTITION BY RANGE (id);
                CREATE TABLE member (id int PRIMARY KEY, secret text); INSERT INTO member VALUES (1, 'x');
                DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item, member""");
        cluster.execute(shard.formatCreateSource());
        waitForLoads();
        cluster.execute("ALTER TABLE member DROP secret");
        waitForLoads();
        shard.execute("ALTER TABLE item ATTACH PARTITION member DEFAULT; ALTER PUBLICATION mirror DROP TABLE member");
        assertThatThrownBy(() -> queryShards("TABLE item")).hasMessageContaining("excluded columns \"secret\"");
    }

    private void mirrorMemberWithExclusion(String parentDefinition) throws Exception {
        shard.execute(parentDefinition
                + "; CREATE TABLE member (id int PRIMARY KEY, secret text); INSERT INTO member VALUES (1, 'x')");
        cluster.execute(shard.formatCreateSource());
        waitForLoads();
        cluster.execute("ALTER TABLE member DROP secret");
        waitForLoads();
    }

    @Test
    void silentStagedSourceDoesNotMakeAConvertedColumnOpaque() throws Exception {
        shard.execute(
                "CREATE TYPE status AS ENUM ('new', 'done'); CREATE TABLE item (id int PRIMARY KEY, status text); INSERT INTO item VALUES (1, 'done'), (2, 'new')");
        cluster.execute(shard.formatCreateSource());
        cluster.execute("CREATE SOURCE silent WITH (staged = true)");
        try {
            waitForLoads();
            shard.execute("ALTER TABLE item ALTER status TYPE status USING status::status");
            waitForLoads();
            assertThat(queryShards("SELECT id FROM item ORDER BY status")).containsExactly("2", "1");
        } finally {
            cluster.execute("DROP SOURCE silent");
        }
    }

    @Test
    void boundOfADroppedPartitionSelectsOnlyItsRows() throws Exception {
        shard.execute("""
                CREATE TABLE listed (name text PRIMARY KEY) PARTITION BY LIST (name);
                CREATE TABLE listed_1 PARTITION OF listed FOR VALUES IN ('a\\b'); INSERT INTO listed VALUES ('a\\b');
                CREATE TABLE ranged (name text COLLATE "en-x-icu" NOT NULL) PARTITION BY RANGE (name COLLATE "C");
                CREATE TABLE ranged_1 PARTITION OF ranged FOR VALUES FROM ('A') TO ('Z');
                CREATE TABLE ranged_2 PARTITION OF ranged FOR VALUES FROM ('a') TO ('z');
                CREATE UNIQUE INDEX by_name ON ranged (name COLLATE "C"); ALTER TABLE ranged REPLICA IDENTITY USING INDEX by_name;
                ALTER TABLE ranged_1 REPLICA IDENTITY FULL; ALTER TABLE ranged_2 REPLICA IDENTITY FULL;
                INSERT INTO ranged VALUES ('Bob'), ('ann');
                CREATE TABLE scaled (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE scaled_1 PARTITION OF scaled FOR VALUES FROM (0) TO (100);
                CREATE TABLE scaled_2 PARTITION OF scaled FOR VALUES FROM (100) TO (1000); INSERT INTO scaled VALUES (5), (500);
                ALTER DATABASE %s SET standard_conforming_strings = off""".formatted(shard.name()));
        second.execute("CREATE TABLE scaled (id numeric(12,2) PRIMARY KEY)");
        cluster.execute(second.formatCreateSource());
        cluster.execute(shard.formatCreateSource());
        waitForLoads();
        shard.execute("DROP TABLE scaled_2; INSERT INTO scaled VALUES (6)");
        assertEqualAfterLoad(shard, "SELECT id::int FROM scaled");
        shard.execute("DROP TABLE listed_1, ranged_1");
        assertEqualAfterLoad(shard, "TABLE listed");
        assertEqualAfterLoad(shard, "TABLE ranged");
    }

    private void replaceColumnOnSecondShard() throws Exception {
        mirrorShards("CREATE TABLE item (id int PRIMARY KEY, a int); INSERT INTO item VALUES (1, 10)");
        for (String step :
                List.of("ALTER TABLE item DROP a", "ALTER TABLE item ADD a int", "UPDATE item SET a = 200")) {
            second.execute(step);
            waitForLoads();
        }
    }
}
