package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.ChangeLog;
import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that reach one shard after the other, staged sources, and an operator's DDL on the mirror. */
class ShardMigrationTest extends TwoShardTestBase {
    private static final String CREATE_TABLES = """
            CREATE TABLE item (id int PRIMARY KEY, amount int, email text, at timestamp);
            CREATE TABLE person (id int PRIMARY KEY); INSERT INTO person VALUES (1);
            INSERT INTO item SELECT i, i, 'mail', timestamp '2027-01-06' + i * interval '1 hour' FROM generate_series(1, 10) i""";

    @BeforeEach
    void mirrorTables() throws Exception {
        mirrorShards(CREATE_TABLES);
    }

    @Test
    void pushedRowsKeepTheirValuesThroughAMigration() throws Exception {
        List<String> tableNames = List.of("replaced", "backfilled", "renamed", "swapped");
        for (String name : tableNames) {
            shard.execute("CREATE TABLE %1$s (id int PRIMARY KEY, amount int); INSERT INTO %1$s VALUES (1, 10)"
                    .formatted(name));
        }
        waitUntilEqual(shard, "TABLE swapped");
        shard.execute(
                "ALTER TABLE replaced ADD cents bigint; UPDATE replaced SET cents = 11",
                "ALTER TABLE backfilled ADD cents bigint; UPDATE backfilled SET cents = 11");
        waitForLoads();
        cluster.execute("CREATE SOURCE pushed");
        cluster.ingest(
                        "pushed",
                        ChangeLog.formatTransaction(
                                1,
                                1,
                                tableNames.stream()
                                        .map(name -> "{'op':'insert','table':'%s','row':{'id':2,'amount':77%s}}"
                                                .formatted(name, name.equals("backfilled") ? ",'cents':78" : ""))
                                        .toArray(String[]::new)))
                .requireSuccess();
        cluster.execute("ALTER SOURCE pushed FINISH");
        waitUntil(() -> assertThat(queryShards("TABLE renamed")).contains("2|77"));

        for (String step : List.of("DROP amount", "RENAME cents TO amount")) {
            shard.execute("ALTER TABLE replaced " + step, "ALTER TABLE backfilled " + step);
            waitForLoads();
        }
        shard.execute(
                "ALTER TABLE renamed RENAME amount TO old_amount; ALTER TABLE renamed ADD amount int DEFAULT 5",
                "CREATE TABLE copied (LIKE swapped INCLUDING ALL); INSERT INTO copied VALUES (1, 12)");
        waitUntilEqual(shard, "TABLE copied");
        shard.execute("ALTER TABLE swapped RENAME TO retired; ALTER TABLE copied RENAME TO swapped");

        waitUntil(() -> {
            assertThat(queryShards("TABLE replaced")).containsExactlyInAnyOrder("1|11", "2|77");
            assertThat(queryShards("TABLE backfilled")).containsExactlyInAnyOrder("1|11", "2|78");
            assertThat(queryShards("TABLE renamed")).containsExactlyInAnyOrder("1|5", "2|77");
            assertThat(queryShards("TABLE swapped")).containsExactlyInAnyOrder("1|12", "2|77");
        });
        cluster.execute("ALTER SOURCE pushed RELOAD TABLE retired");
        waitUntil(() -> assertThat(queryShards("TABLE retired")).containsExactly("1|10"));
    }

    @Test
    void renamedTableAndNewTimeZoneTypeNeedNoLoad() throws Exception {
        runWithoutLoads(() -> {
            for (Shard migrated : shards) {
                migrated.execute(
                        "SET TimeZone = 'UTC'; ALTER TABLE item ALTER at TYPE timestamptz; ALTER TABLE item RENAME TO article");
                second.execute("UPDATE %s SET at = at".formatted(migrated.equals(second) ? "article" : "item"));
                assertThat(queryShards(
                                "SELECT count(*), max(at) = '2027-01-06 10:00+00', pg_typeof(max(at)) FROM article"))
                        .containsExactly("20|t|timestamp with time zone");
            }
        });
        assertThat(cluster.queryRows(TABLE_NAMES_QUERY)).containsExactlyInAnyOrder("article", "person");
    }

    @Test
    void tableThatTakesOverARenamedOneIsCompleteOrFails() throws Exception {
        String migration = "ALTER TABLE item RENAME TO archive; CREATE TABLE item (LIKE archive INCLUDING ALL)";
        shard.execute(migration);
        assertAllEqualAfterLoad("TABLE item");
        assertThatThrownBy(() -> queryShards("TABLE archive"))
                .hasMessageContaining("run that migration on this source too");
        second.execute(migration);
        assertAllEqualAfterLoad("TABLE archive");
    }

    @Test
    void tableThatIsSwappedInTwoCommitsKeepsItsViewAndExclusion() throws Exception {
        cluster.execute("ALTER TABLE item DROP email; CREATE VIEW total AS SELECT sum(amount) FROM item");
        shard.execute(
                "CREATE TABLE copied (amount int, email text, id int PRIMARY KEY); INSERT INTO copied VALUES (100, 'mail', 1)");
        waitForLoads();
        shard.execute("ALTER TABLE item RENAME TO retired");
        waitForLoads();
        shard.execute("ALTER TABLE copied RENAME TO item");
        assertEqualAfterLoad(shard, "SELECT id, amount FROM item");
        assertThatThrownBy(() -> queryShards("TABLE total"))
                .hasMessageContaining("run that migration on this source too");

        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(second.name()));
        assertEqualAfterLoad(second, "SELECT id, amount FROM item");
        assertThat(queryShards("TABLE total")).containsExactly("155");
        assertThatThrownBy(() -> queryShards("SELECT email FROM item")).hasMessageContaining("does not exist");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void columnThatTakesTheNameOfARenamedOneHasEachShardsValues(boolean isOneTransaction) throws Exception {
        String rename = "ALTER TABLE item RENAME amount TO old_amount";
        String addition = "ALTER TABLE item ADD amount int DEFAULT 100";
        if (isOneTransaction) {
            shard.execute(rename + "; " + addition);
        } else {
            shard.execute(rename);
            assertThat(queryShards("SELECT sum(old_amount) FROM item")).containsExactly("110");
            shard.execute(addition);
        }
        assertAllEqualAfterLoad("SELECT id, amount FROM item");
        assertThatThrownBy(() -> queryShards("SELECT old_amount FROM item")).hasMessageContaining("does not exist");
        second.execute(rename + "; " + addition);
        assertEqualAfterLoad(second, "SELECT id, amount, old_amount FROM item");
        assertEqualAfterLoad(shard, "SELECT id, amount, old_amount FROM item");
    }

    @Test
    void backfilledColumnAndKeyReplaceTheOldOnes() throws Exception {
        runWithoutLoads(() -> {
            for (Shard migrated : shards) {
                for (String script : List.of(
                        "ALTER TABLE item ADD migrated_at timestamptz DEFAULT now()",
                        "ALTER TABLE item ADD cents bigint, ADD new_id bigint",
                        "UPDATE item SET cents = amount * 100, new_id = id",
                        "ALTER TABLE item DROP amount",
                        "ALTER TABLE item RENAME cents TO amount",
                        "ALTER TABLE item DROP id, ADD PRIMARY KEY (new_id); ALTER TABLE item RENAME new_id TO id",
                        "INSERT INTO item (id, amount) VALUES (5000000000, 6000000000)")) {
                    migrated.execute(script);
                    assertAllEqualNow("SELECT id, email FROM item");
                }
                assertAllEqualNow("SELECT id, amount FROM item");
                assertEqualNow(migrated, "SELECT id, migrated_at FROM item");
                assertThat(queryShards("SELECT id, amount, email, at FROM item WHERE id = 5000000000"))
                        .contains("5000000000|6000000000|null|null");
            }
        });
    }

    @Test
    void columnIsReplacedWithoutALoadInTheMiddleOfATransaction() throws Exception {
        runWithoutLoads(() -> {
            shard.execute(
                    "ALTER TABLE item ADD cents int",
                    "UPDATE item SET cents = amount * 100; UPDATE person SET id = id");
            assertEqualNow(shard, "TABLE item");
            shard.execute(
                    "UPDATE item SET cents = 1 WHERE id = 1",
                    "INSERT INTO person VALUES (2); ALTER TABLE item DROP amount; ALTER TABLE item RENAME cents TO amount; UPDATE item SET amount = 2 WHERE id = 2");
            assertAllEqualNow("SELECT id, amount FROM item");
        });
    }

    @Test
    void differentTypeFailsOnlyItsColumnUntilTheLastShardMigrates() throws Exception {
        cluster.execute("CREATE ROLE reader; GRANT SELECT ON item TO reader");
        shard.execute("ALTER TABLE item ALTER amount TYPE text");
        assertAllEqualAfterLoad("SELECT id, email FROM item");
        assertThatThrownBy(() -> queryShards("TABLE item"))
                .hasMessageContaining("run the same migration on the other sources");
        second.execute("ALTER TABLE item ALTER amount TYPE text");
        assertAllEqualAfterLoad("TABLE item");
        assertThat(queryShards("SELECT has_table_privilege('reader', 'item', 'SELECT')"))
                .containsExactly("t");
    }

    @Test
    void exchangeOfNamesGivesNoRoleTheDataOfAnotherTableOrColumn() throws Exception {
        executeOnShards(
                "CREATE TABLE secret (id int PRIMARY KEY); INSERT INTO secret VALUES (7); ALTER TABLE item ADD salary int");
        waitForLoads();
        cluster.execute("""
            CREATE VIEW people AS TABLE person; CREATE ROLE clerk; CREATE ROLE auditor;
            GRANT SELECT ON person, people TO clerk; GRANT SELECT (id, amount) ON item TO clerk;
            GRANT SELECT ON person, people, secret TO auditor; GRANT SELECT (id, amount, salary) ON item TO auditor""");
        shard.execute("""
            ALTER TABLE person RENAME TO spare; ALTER TABLE secret RENAME TO person; ALTER TABLE spare RENAME TO secret;
            ALTER TABLE item RENAME amount TO spare; ALTER TABLE item RENAME salary TO amount; ALTER TABLE item RENAME spare TO salary""");
        assertEqualAfterLoad(shard, "TABLE person");
        String query = """
            SELECT has_table_privilege('%1$s', 'person', 'SELECT'), has_table_privilege('%1$s', 'people', 'SELECT'),
                   has_column_privilege('%1$s', 'item', 'amount', 'SELECT'), has_column_privilege('%1$s', 'item', 'id', 'SELECT')""";
        assertThat(queryShards(query.formatted("clerk"))).containsExactly("f|f|f|t");
        assertThat(queryShards(query.formatted("auditor"))).containsExactly("t|t|t|t");
    }

    @Test
    void recreatedTableIsNeverEmpty() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            runWithoutLoads(() -> {
                Sql.execute(connection, "DROP TABLE person");
                Sql.execute(connection, "CREATE TABLE person (id int PRIMARY KEY)");
                for (int count = 0; count < 200; count++) {
                    assertThatThrownBy(() -> Sql.queryRows(connection, "TABLE person"))
                            .hasMessageContaining("is incomplete");
                }
            });
        }
        assertAllEqualAfterLoad("TABLE person");
    }

    @Test
    void columnThatOneShardDoesNotPublishFails() throws Exception {
        Shard third = createShard();
        third.execute(
                CREATE_TABLES, "DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item (id, email, at)");
        cluster.execute(third.formatCreateSource());
        assertEqualAfterLoad(third, "SELECT id, email FROM item");
        assertThatThrownBy(() -> queryShards("SELECT sum(amount) FROM item"))
                .hasMessageContaining("\"amount\" is not published");
        third.execute("ALTER PUBLICATION mirror SET TABLE item");
        assertEqualAfterLoad(third, "TABLE item");
    }

    @Test
    void droppedColumnAndTableStayDropped() throws Exception {
        cluster.execute("ALTER TABLE item DROP email; DROP TABLE person");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        second.execute("ALTER TABLE item RENAME email TO address; ALTER TABLE person RENAME TO customer");
        mirrorStagedShard("SELECT");
        waitForLoads();
        assertThat(cluster.queryRows(TABLE_NAMES_QUERY)).containsExactly("item");
        assertThat(queryShards("SELECT DISTINCT * FROM item WHERE id = 1")).containsExactly("1|1|2027-01-06 01:00:00");

        cluster.execute("ALTER TABLE item ADD email text; CREATE TABLE person (id int PRIMARY KEY)");
        assertEqualAfterLoad(shard, "TABLE person");
        assertEqualAfterLoad(shard, "SELECT id, email FROM item");
    }

    @Test
    void stagedSourceChangesNothingUntilItIsActivated() throws Exception {
        String columnsQuery =
                "SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema = 'public'";
        List<String> expectedColumns = cluster.queryRows(columnsQuery);
        Shard staged =
                mirrorStagedShard("ALTER TABLE item ADD extra int DEFAULT 1; CREATE TABLE added (id int PRIMARY KEY)");
        staged.execute(
                "ALTER TABLE item DROP email; ALTER TABLE item RENAME amount TO total; ALTER TABLE person ALTER id TYPE bigint");
        assertTableFails(staged, "person", "a staged source does not alter a mirrored table");
        assertThat(cluster.queryRows(columnsQuery)).isEqualTo(expectedColumns);
        assertAllEqualNow("TABLE item");
        assertThatThrownBy(() -> queryShards("TABLE added")).hasMessageContaining("does not exist");

        staged.execute("ALTER TABLE person ALTER id TYPE int");
        assertEqualAfterLoad(staged, "TABLE person UNION ALL TABLE added");
        waitUntil(() -> cluster.execute("ALTER SOURCE %s ACTIVATE".formatted(staged.name())));
        waitUntilEqual(staged, "SELECT id, extra FROM item");
        assertThat(queryShards("TABLE added")).isEmpty();
    }

    private static Shard mirrorStagedShard(String script) throws Exception {
        Shard staged = createShard();
        staged.execute(CREATE_TABLES, script);
        cluster.execute(staged.formatCreateSource() + " WITH (staged = true)");
        assertEqualAfterLoad(staged, "SELECT id FROM item");
        return staged;
    }
}
