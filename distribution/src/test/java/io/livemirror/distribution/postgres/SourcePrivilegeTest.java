package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role with restricted privileges is either mirrored, or refused by the check with a remedy. */
class SourcePrivilegeTest extends MirrorTestBase {
    private String createStatement;

    @BeforeEach
    void createRole() throws Exception {
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (0)",
                "CREATE ROLE %s LOGIN REPLICATION PASSWORD 'secret' IN ROLE pg_read_all_data".formatted(shard.name()));
        createStatement = shard.formatCreateSource().replace("//postgres:", "//" + shard.name() + ":");
    }

    @Test
    void loadWithoutPgSleepCompletesAndYieldsToDdl() throws Exception {
        shard.execute(
                "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC",
                "INSERT INTO item SELECT id, repeat('x', 1000) FROM generate_series(1, 50000) id");
        cluster.execute(createStatement + " WITH (load_rows_per_second = 100)");
        waitUntil(() -> assertThat(shard.queryRows("SELECT 1 FROM pg_stat_progress_copy"))
                .isNotEmpty());
        shard.execute("SET lock_timeout = '1min'; TRUNCATE item; INSERT INTO item VALUES (1)");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pg_terminate_backend(integer,bigint)", "pg_blocking_pids(integer)"})
    void checkNamesARevokedFunction(String signature) throws Exception {
        shard.execute("REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC".formatted(signature));
        assertRemedyWorks("GRANT EXECUTE ON FUNCTION %s TO %s".formatted(signature, shard.name()));
    }

    @Test
    void checkRefusesADefaultRoleWithoutReplication() throws Exception {
        shard.execute("ALTER ROLE %s SET role = pg_read_all_data".formatted(shard.name()));
        assertRemedyWorks("ALTER ROLE %1$s IN DATABASE %1$s SET role = none".formatted(shard.name()));
    }

    private void assertRemedyWorks(String remedy) throws Exception {
        assertThatThrownBy(() -> cluster.execute(createStatement)).hasMessageContaining(remedy);
        shard.execute(remedy);
        cluster.execute(createStatement);
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @Test
    void newTableGetsDefaultPrivilegesAndHidesNoWritableTable() throws Exception {
        cluster.execute(
                "CREATE ROLE analysts; ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO analysts; CREATE TABLE later AS SELECT 5 AS id");
        cluster.execute(shard.formatCreateSource());
        waitUntilEqual(shard, "TABLE item");
        shard.execute("CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)");
        waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("later", "is taken"));
        cluster.execute("ALTER TABLE later RENAME TO saved");
        waitUntilEqual(shard, "TABLE later");
        assertThat(cluster.queryRows("TABLE saved")).containsExactly("5");
        assertThat(cluster.queryRows("SELECT object_name FROM system.grants WHERE role_name = 'analysts'"))
                .containsExactlyInAnyOrder("item", "later", "saved");
    }

    @Test
    void rowPoliciesFollowMigrations() throws Exception {
        shard.execute("ALTER TABLE item ADD hub int DEFAULT 1; INSERT INTO item VALUES (1, NULL, 2)");
        cluster.execute(shard.formatCreateSource());
        waitUntilEqual(shard, "TABLE item");
        cluster.execute("""
                CREATE ROLE clerk; GRANT SELECT ON item TO clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk;
                ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON item USING (hub = 1)""");
        for (String migration : List.of(
                "CREATE TABLE copy (LIKE item INCLUDING ALL); INSERT INTO copy TABLE item; INSERT INTO copy VALUES (2, NULL, 2); ALTER TABLE item RENAME TO old; ALTER TABLE copy RENAME TO item",
                "ALTER TABLE item RENAME TO renamed",
                "CREATE TABLE item (LIKE renamed INCLUDING ALL); INSERT INTO item TABLE renamed; INSERT INTO item VALUES (3, NULL, 2)",
                "ALTER TABLE item RENAME hub TO zone",
                "ALTER TABLE item ADD hub int DEFAULT 1",
                "ALTER TABLE item ALTER id TYPE text; INSERT INTO item VALUES ('x', NULL, 2)")) {
            shard.execute(migration);
            String name = migration.endsWith("renamed") ? "renamed" : "item";
            waitUntilEqual(shard, "TABLE " + name);
            if (migration.startsWith("CREATE TABLE")) {
                // Only its name relates the new table to the policy.
                assertThatThrownBy(() -> queryAsClerk("SELECT id FROM item"), "%s", migration)
                        .hasMessageContainingAll("permission denied", "CONFIRM TABLE item");
                cluster.execute("ALTER SOURCE %s CONFIRM TABLE item".formatted(shard.name()));
            }
            assertThat(queryAsClerk("SELECT id FROM " + name)).as(migration).containsExactly("0");
        }
        assertThat(queryAsClerk("SELECT id FROM renamed")).containsExactly("0");
        assertThatThrownBy(() -> queryAsClerk("SELECT id FROM old")).hasMessageContaining("permission denied");
        shard.execute("ALTER TABLE item DROP zone");
        waitUntilEqual(shard, "TABLE item");
        assertThatThrownBy(() -> queryAsClerk("SELECT id FROM item")).hasMessageContaining("in policy");
    }

    private List<String> queryAsClerk(String sql) throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET ROLE clerk");
            return Sql.queryRows(connection, sql);
        }
    }
}
