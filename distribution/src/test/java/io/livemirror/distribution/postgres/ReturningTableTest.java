package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that enter the publication after a time outside it gain no reader, and no excluded column. */
class ReturningTableTest extends MirrorTestBase {
    private static final String COLUMNS = "(id int PRIMARY KEY, note text, pin text)";
    private static final String CREATE_WAGE = "CREATE TABLE wage " + COLUMNS;
    private static final String CREATE_PARTITIONED_WAGE =
            CREATE_WAGE + " PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF wage DEFAULT";

    @BeforeEach
    void createRolesAndPublication() throws Exception {
        shard.execute("DROP PUBLICATION mirror; CREATE PUBLICATION mirror WITH (publish_via_partition_root)");
        cluster.execute(
                "CREATE USER clerk; CREATE USER intern; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk, intern");
    }

    @AfterEach
    void dropRoles() throws Exception {
        cluster.execute("DROP ROLE clerk; DROP ROLE intern");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wage", "salary"})
    void renamedExcludedColumnStaysOut(String name) throws Exception {
        mirrorWage(CREATE_WAGE);
        emptyWage();
        shard.execute(
                "ALTER TABLE old_wage DROP note; ALTER TABLE old_wage RENAME pin TO note; ALTER TABLE old_wage RENAME TO "
                        + name);
        publishTable(name);

        assertThat(queryMirror(shard, "TABLE " + name)).containsExactly("1");
    }

    @Test
    void newParentGainsNoReaderOrColumn() throws Exception {
        mirrorWage(CREATE_WAGE);
        emptyWage();
        shard.execute("CREATE TABLE pay %s PARTITION BY RANGE (id); ALTER TABLE pay ATTACH PARTITION old_wage DEFAULT"
                .formatted(COLUMNS));
        assertPublishedWithRestrictions("pay");
    }

    @Test
    void newParentOfAMirroredTableLacksItsExcludedColumn() throws Exception {
        mirrorWage(CREATE_WAGE);
        shard.execute("CREATE TABLE pay %s PARTITION BY RANGE (id); ALTER TABLE pay ATTACH PARTITION wage DEFAULT"
                .formatted(COLUMNS));
        assertPublishedWithRestrictions("pay");
    }

    @Test
    void existingParentLosesOnlyTheRevokedReader() throws Exception {
        shard.execute("CREATE TABLE pay %s PARTITION BY RANGE (id); ALTER PUBLICATION mirror ADD TABLE pay"
                .formatted(COLUMNS));
        mirrorWage(CREATE_WAGE);
        emptyWage();
        shard.execute("ALTER TABLE pay ATTACH PARTITION old_wage DEFAULT");
        assertTableFails(shard, "pay", "excluded columns");
        cluster.execute("ALTER TABLE pay DROP pin");
        waitUntilEqual(shard, "SELECT id FROM pay");

        assertThat(queryMirror(shard, "TABLE pay")).containsExactly("1|public");
        assertThat(listReaders("pay")).containsExactly("clerk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detachedPartitionGainsNoReaderOrColumn(boolean isParentRemoved) throws Exception {
        mirrorWage(CREATE_PARTITIONED_WAGE);
        if (isParentRemoved) {
            emptyWage();
        }
        shard.execute("ALTER TABLE %s DETACH PARTITION part".formatted(isParentRemoved ? "old_wage" : "wage"));
        waitUntil(() -> assertThat(queryMirror(shard, "TABLE wage")).isEmpty());
        assertPublishedWithRestrictions("part");
    }

    @Test
    void partitionReturnsToItsParentWithoutEndingAGrant() throws Exception {
        mirrorWage(CREATE_PARTITIONED_WAGE);
        shard.execute("ALTER TABLE wage DETACH PARTITION part");
        waitUntilEqual(shard, "SELECT id FROM wage");
        cluster.execute("GRANT SELECT (note) ON wage TO intern");
        shard.execute("ALTER TABLE wage ATTACH PARTITION part DEFAULT");
        assertEqualAfterLoad(shard, "SELECT id, note FROM wage");

        assertThat(listReaders("wage")).containsExactly("clerk", "intern");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropOfTheMirroredTableKeepsItsRestrictions(boolean isEmptied) throws Exception {
        mirrorWage(CREATE_WAGE);
        if (isEmptied) {
            emptyWage();
        } else {
            unpublishWage();
        }
        cluster.execute("DROP TABLE wage");
        waitUntil(() -> assertThat(queryStatus(shard, "error IS NULL")).isEqualTo("t"));
        assertPublishedWithRestrictions("old_wage");
    }

    @Test
    void grantOnTheNamesNextTableDoesNotCount() throws Exception {
        mirrorWage(CREATE_WAGE);
        unpublishWage();
        shard.execute(CREATE_WAGE);
        publishTable("wage");
        cluster.execute("GRANT SELECT ON wage TO intern");
        assertPublishedWithRestrictions("old_wage");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped", "excluded"})
    void omittedTableStaysOut(String name) throws Exception {
        for (String tableName : List.of(name, "first", "second", "third")) {
            shard.execute("CREATE TABLE %s (id int PRIMARY KEY)".formatted(tableName));
        }
        shard.execute("ALTER PUBLICATION mirror ADD TABLE " + name);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE " + name);
        cluster.execute(
                name.equals("dropped")
                        ? "DROP TABLE dropped"
                        : "ALTER SOURCE %s SET (excluded_tables = 'excluded')".formatted(shard.name()));
        // Each further table shows that the source has followed the preceding step.
        publishTable("first");
        shard.execute("ALTER PUBLICATION mirror DROP TABLE " + name);
        publishTable("second");
        shard.execute(
                "ALTER TABLE %1$s RENAME TO old_%1$s; ALTER PUBLICATION mirror ADD TABLE old_%1$s".formatted(name));
        publishTable("third");

        assertThatThrownBy(() -> cluster.execute("TABLE old_" + name)).hasMessageContaining("does not exist");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unpublishedTableOfAnyAgeGetsTheGrantsOnlyOnceItIsConfirmed(boolean isNewer) throws Exception {
        String creation = "CREATE TABLE raw_wage " + COLUMNS;
        mirrorWage(isNewer ? CREATE_WAGE : CREATE_WAGE + "; " + creation);
        if (isNewer) {
            shard.execute(creation);
        }
        shard.execute(
                "DROP TABLE wage; ALTER TABLE raw_wage RENAME TO wage; INSERT INTO wage VALUES (2); ALTER PUBLICATION mirror ADD TABLE wage");
        assertEqualAfterLoad(shard, "SELECT id FROM wage");

        String query = "SET ROLE clerk; SET snapshot_sources = '%s'; SELECT id FROM wage".formatted(shard.name());
        String confirmation = "ALTER SOURCE %s CONFIRM TABLE wage".formatted(shard.name());
        assertThatThrownBy(() -> cluster.execute(query)).hasMessageContaining(confirmation);
        assertThatThrownBy(() -> cluster.execute("SET ROLE clerk; " + confirmation))
                .hasMessageContaining("only a superuser");
        assertThat(cluster.queryRows("SELECT unnest(unconfirmed_tables) FROM system.sources"))
                .containsExactly("\"public\".\"wage\"");

        cluster.execute(confirmation);
        cluster.execute(query);
        assertThat(listReaders("wage")).containsExactly("clerk");
    }

    private void mirrorWage(String creation) throws Exception {
        shard.execute(
                creation, "INSERT INTO wage VALUES (1, 'public', 'secret'); ALTER PUBLICATION mirror ADD TABLE wage");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE wage");
        cluster.execute("REVOKE SELECT ON wage FROM intern; ALTER TABLE wage DROP pin");
    }

    private void unpublishWage() throws Exception {
        shard.execute("ALTER PUBLICATION mirror DROP TABLE wage; ALTER TABLE wage RENAME TO old_wage");
        assertTableFails(shard, "wage", "no longer published");
    }

    private void emptyWage() throws Exception {
        unpublishWage();
        cluster.execute("ALTER SOURCE %s RELOAD TABLE wage".formatted(shard.name()));
        waitUntil(() -> assertThat(queryMirror(shard, "TABLE wage")).isEmpty());
    }

    private void publishTable(String name) throws Exception {
        shard.execute("ALTER PUBLICATION mirror ADD TABLE " + name);
        waitUntilEqual(shard, "SELECT id FROM " + name);
    }

    private void assertPublishedWithRestrictions(String name) throws Exception {
        publishTable(name);

        assertThat(queryMirror(shard, "TABLE " + name)).containsExactly("1|public");
        assertThat(listReaders(name)).containsExactly("clerk");
    }

    private static List<String> listReaders(String tableName) throws Exception {
        return cluster.queryRows("SELECT DISTINCT role_name FROM system.grants WHERE object_name = '%s' ORDER BY 1"
                .formatted(tableName));
    }
}
