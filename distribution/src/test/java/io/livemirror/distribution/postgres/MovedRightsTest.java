package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    private static void assertDenied(String script) {
        assertThatThrownBy(() -> cluster.execute(script)).hasMessageContaining("permission denied");
    }
}
