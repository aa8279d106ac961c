package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source's DDL moves mirrored rows to a new schema or table, which must not give a role access to them. */
class MovedRightsTest extends MirrorTestBase {
    @Test
    void archivedSchemaKeepsItsUsageWhenItsNameIsReused() throws Exception {
        String creation = "CREATE SCHEMA pay; CREATE TABLE pay.bonus (id int PRIMARY KEY)";
        shard.execute(creation);
        cluster.execute("CREATE USER guest; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO guest");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE pay.bonus");
        cluster.execute("REVOKE USAGE ON SCHEMA pay FROM PUBLIC");
        shard.execute("ALTER SCHEMA pay RENAME TO old_pay; " + creation);
        assertEqualAfterLoad(shard, "TABLE old_pay.bonus");

        assertDenied("SET ROLE guest; TABLE old_pay.bonus");
    }

    @Test
    void snapshotChecksTheCurrentSchemaAndOpensNoReplacedTable() throws Exception {
        shard.execute(
                "CREATE SCHEMA legal; CREATE TABLE legal.claim (id int PRIMARY KEY); CREATE TABLE patient (id int PRIMARY KEY)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM legal.claim, patient");
        cluster.execute(
                "CREATE USER outsider; GRANT SELECT ON legal.claim TO outsider; REVOKE USAGE ON SCHEMA legal FROM PUBLIC");
        cluster.execute("CREATE SNAPSHOT nightly");
        shard.execute(
                "ALTER SCHEMA legal RENAME TO counsel; DROP TABLE patient; CREATE TABLE patient (id int PRIMARY KEY); INSERT INTO patient VALUES (1)");
        assertEqualAfterLoad(shard, "SELECT * FROM counsel.claim RIGHT JOIN patient USING (id)");
        cluster.execute("DROP SCHEMA legal; GRANT SELECT ON patient TO outsider");

        assertDenied("SET ROLE outsider; SET snapshot_name = nightly; TABLE legal.claim");
        assertDenied("SET ROLE outsider; SET snapshot_name = nightly; TABLE patient");
        cluster.execute("DROP SNAPSHOT nightly");
    }

    @Test
    void renamedSchemaKeepsItsUsage() throws Exception {
        shard.execute("CREATE SCHEMA hr; CREATE TABLE hr.salary (id int PRIMARY KEY)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE hr.salary");
        cluster.execute("""
                CREATE USER manager; CREATE USER visitor; GRANT SELECT ON hr.salary TO PUBLIC;
                REVOKE USAGE ON SCHEMA hr FROM PUBLIC; GRANT USAGE ON SCHEMA hr TO manager""");
        shard.execute("ALTER SCHEMA hr RENAME TO staff");
        assertEqualAfterLoad(shard, "TABLE staff.salary");

        cluster.execute("SET ROLE manager; TABLE staff.salary");
        assertDenied("SET ROLE visitor; TABLE staff.salary");
    }

    @Test
    void defaultPrivilegesCoverOnlyNewRows() throws Exception {
        shard.execute("""
                CREATE TABLE card (number int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE archive PARTITION OF event FOR VALUES FROM (0) TO (10)""");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM card, event");
        cluster.execute("CREATE USER analyst; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst");
        shard.execute("""
                ALTER TABLE event DETACH PARTITION archive; ALTER TABLE card RENAME TO old_card;
                CREATE TABLE card (number int CONSTRAINT new_key PRIMARY KEY); CREATE TABLE note (title text PRIMARY KEY)""");
        assertEqualAfterLoad(shard, "SELECT * FROM archive, old_card, note");

        cluster.execute("SET ROLE analyst; TABLE note");
        assertDenied("SET ROLE analyst; TABLE archive");
        assertDenied("SET ROLE analyst; TABLE old_card");
    }

    @Test
    void tableThatReturnsUnderAnotherNameGainsNoReader() throws Exception {
        shard.execute("CREATE TABLE wage (id int PRIMARY KEY, pin text); INSERT INTO wage VALUES (1, 'secret')");
        cluster.execute("CREATE USER bursar; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bursar");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE wage");
        cluster.execute("ALTER TABLE wage ENABLE ROW LEVEL SECURITY; ALTER TABLE wage DROP pin");
        shard.execute("ALTER TABLE wage SET UNLOGGED; ALTER TABLE wage RENAME TO old_wage");
        assertTableFails(shard, "wage", "no longer published");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE wage".formatted(shard.name()));
        waitUntil(() -> assertThat(queryMirror(shard, "TABLE wage")).isEmpty());
        shard.execute("ALTER TABLE old_wage SET LOGGED");
        assertEqualAfterLoad(shard, "SELECT id FROM old_wage");

        assertDenied("SET ROLE bursar; TABLE old_wage");
        assertThat(queryMirror(shard, "TABLE old_wage")).containsExactly("1");
    }

    @Test
    void earlierSnapshotFollowsTheColumnsThatShardsHaveMoved() throws Exception {
        List<Shard> shards = List.of(shard, createShard());
        for (Shard source : shards) {
            for (String name : List.of("renamed", "filtered", "replaced", "swapped")) {
                source.execute("""
                        CREATE TABLE %1$s (id int PRIMARY KEY, %1$s_secret text, %1$s_note text);
                        INSERT INTO %1$s VALUES (1, 'secret', 'public')""".formatted(name));
            }
            cluster.execute(source.formatCreateSource());
            assertEqualAfterLoad(source, "SELECT 1 FROM renamed, filtered, replaced, swapped");
        }
        cluster.execute("""
                CREATE USER ana; GRANT SELECT ON filtered, swapped TO ana; GRANT SELECT (renamed_note) ON renamed TO ana;
                ALTER TABLE filtered ENABLE ROW LEVEL SECURITY; CREATE POLICY public_rows ON filtered USING (filtered_note = 'public')""");
        cluster.execute("CREATE SNAPSHOT unmigrated");
        try (Connection inSnapshot = cluster.connect(1);
                Connection inTransaction = cluster.connect(1)) {
            Sql.execute(inSnapshot, "SET ROLE ana; SET snapshot_name = unmigrated");
            Sql.execute(inTransaction, "SET ROLE ana");
            Sql.execute(inTransaction, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapshot_timestamp()");
            for (Shard source : shards) {
                source.execute("""
                        ALTER TABLE renamed DROP renamed_secret; ALTER TABLE renamed RENAME renamed_note TO renamed_secret;
                        ALTER TABLE filtered DROP filtered_secret; ALTER TABLE filtered RENAME filtered_note TO filtered_secret;
                        ALTER TABLE replaced DROP replaced_secret, ADD replaced_secret text;
                        ALTER TABLE swapped RENAME swapped_secret TO x; ALTER TABLE swapped RENAME swapped_note TO swapped_secret;
                        ALTER TABLE swapped RENAME x TO swapped_note""");
                assertEqualAfterLoad(
                        source,
                        "SELECT renamed_secret, filtered_secret, replaced_secret, swapped_secret FROM renamed, filtered, replaced, swapped");
            }
            cluster.execute(
                    "CREATE VIEW later AS SELECT renamed_secret FROM renamed; GRANT SELECT ON replaced, later TO ana");

            for (Connection reader : List.of(inSnapshot, inTransaction)) {
                assertThat(
                                Sql.queryRows(
                                        reader,
                                        "SELECT DISTINCT renamed_note, filtered_note, swapped_note FROM renamed, filtered, swapped"))
                        .containsExactly("public|public|public");
                assertThatThrownBy(() -> Sql.execute(reader, "SELECT renamed_secret FROM renamed"))
                        .hasMessageContaining("permission denied");
            }
            assertThatThrownBy(() -> Sql.execute(inSnapshot, "SELECT replaced_secret FROM replaced"))
                    .hasMessageContaining("dropped or replaced");
            assertThatThrownBy(() -> Sql.execute(inSnapshot, "TABLE later")).hasMessageContaining("has been replaced");
        } finally {
            cluster.execute("DROP SNAPSHOT unmigrated");
        }
    }

    private static void assertDenied(String script) {
        assertThatThrownBy(() -> cluster.execute(script)).hasMessageContaining("permission denied");
    }

    @Test
    void newParentGainsNoReaderOfItsMember() throws Exception {
        shard.execute("CREATE TABLE card (id int PRIMARY KEY); CREATE TABLE title (id int PRIMARY KEY)");
        cluster.execute("CREATE USER clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM card, title");
        cluster.execute("REVOKE SELECT ON card FROM clerk");
        for (String name : List.of("card", "title")) {
            shard.execute("""
                    CREATE TABLE all_%1$s (id int PRIMARY KEY) PARTITION BY RANGE (id);
                    ALTER TABLE all_%1$s ATTACH PARTITION %1$s DEFAULT""".formatted(name));
            assertEqualAfterLoad(shard, "TABLE all_" + name);
        }

        cluster.execute("SET ROLE clerk; TABLE all_title");
        assertDenied("SET ROLE clerk; TABLE all_card");
        assertThat(cluster.queryRows("SELECT object_name FROM system.grants WHERE role_name = 'clerk'"))
                .containsExactly("all_title");
    }

    @Test
    void existingParentLosesOnlyTheReadersFromWhichItsNewMemberWasHidden() throws Exception {
        shard.execute("""
                CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE incident (id int PRIMARY KEY);
                INSERT INTO incident VALUES (1)""");
        cluster.execute(
                "CREATE USER intern; CREATE USER auditor; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO intern");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM event, incident");
        cluster.execute("REVOKE SELECT ON incident FROM intern; GRANT SELECT ON event TO auditor");
        shard.execute("ALTER TABLE event ATTACH PARTITION incident DEFAULT");
        assertEqualAfterLoad(shard, "TABLE event");

        cluster.execute("SET ROLE auditor; TABLE event");
        assertDenied("SET ROLE intern; TABLE event");
    }

    @Test
    void partitionOfARevokedParentGainsNoReaderInAnother() throws Exception {
        shard.execute("""
                CREATE TABLE sealed (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE sealed_0 PARTITION OF sealed DEFAULT;
                CREATE TABLE listed (id int PRIMARY KEY) PARTITION BY RANGE (id); INSERT INTO sealed VALUES (1)""");
        cluster.execute("CREATE USER trainee; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO trainee");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM sealed, listed");
        cluster.execute("REVOKE SELECT ON sealed FROM trainee");
        shard.execute(
                "ALTER TABLE sealed DETACH PARTITION sealed_0; ALTER TABLE listed ATTACH PARTITION sealed_0 DEFAULT");
        assertEqualAfterLoad(shard, "TABLE listed");

        assertDenied("SET ROLE trainee; TABLE listed");
    }

    @Test
    void laterGrantOpensNoFormerTableInATransaction() throws Exception {
        String creation = "CREATE TABLE contact (note text PRIMARY KEY); INSERT INTO contact VALUES ('%s')";
        shard.execute(creation.formatted("confidential"));
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE contact");
        cluster.execute("CREATE USER partner");
        try (Connection partner = cluster.connect(1)) {
            Sql.execute(partner, "SET ROLE partner");
            Sql.execute(partner, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapshot_timestamp()");
            shard.execute("DROP TABLE contact; " + creation.formatted("anonymized"));
            assertEqualAfterLoad(shard, "TABLE contact");
            cluster.execute("GRANT SELECT ON contact TO partner");

            assertThatThrownBy(() -> Sql.execute(partner, "TABLE contact")).hasMessageContaining("dropped or replaced");
        }
    }

    @Test
    void revokeEndsACursorOfATableWhoseKeyWasRetyped() throws Exception {
        shard.execute("CREATE TABLE code (id int PRIMARY KEY); INSERT INTO code VALUES (1), (2), (3)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE code");
        cluster.execute("CREATE USER reader; GRANT SELECT ON code TO reader");
        try (Connection reader = cluster.connect(1)) {
            Sql.execute(reader, "SET ROLE reader; DECLARE result CURSOR WITH HOLD FOR TABLE code");
            shard.execute("ALTER TABLE code ALTER id TYPE text USING 'key ' || id");
            assertEqualAfterLoad(shard, "TABLE code");
            assertThat(Sql.queryRows(reader, "FETCH 1 result")).hasSize(1);
            cluster.execute("REVOKE SELECT ON code FROM reader");

            assertThatThrownBy(() -> Sql.execute(reader, "FETCH 1 result")).hasMessageContaining("permission denied");
        }
    }
}
