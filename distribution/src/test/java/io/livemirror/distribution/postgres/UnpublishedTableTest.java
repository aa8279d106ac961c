package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second shard has a mirrored table, and its publication or {@code excluded_tables} omits it. */
class UnpublishedTableTest extends TwoShardTestBase {
    private static final String CREATE_REFUND =
            "CREATE TABLE refund (id int PRIMARY KEY); INSERT INTO refund VALUES (1)";
    private static final String PUBLISH_REFUND = "ALTER PUBLICATION mirror ADD TABLE refund";

    @BeforeEach
    void mirrorFirstShard() throws Exception {
        executeOnShards(
                "CREATE TABLE item (id int PRIMARY KEY); DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item");
        shard.execute(CREATE_REFUND, PUBLISH_REFUND);
        cluster.execute(shard.formatCreateSource());
        assertRowCount("refund", 1);
    }

    @Test
    void tableFailsFromItsCreationUntilItIsPublished() throws Exception {
        mirrorSecondShard("");
        assertThat(queryShards("TABLE refund")).hasSize(1);
        second.execute(CREATE_REFUND);
        assertRefused("refund");
        second.execute(PUBLISH_REFUND);
        assertRowCount("refund", 2);
    }

    @Test
    void comparisonBeforeTheLoadOfACopyAdmitsNoDashboard() throws Exception {
        String join = "SET max_staleness = '1h'; SELECT count(*) FROM refund a JOIN refund b USING (id)";
        mirrorSecondShard("");
        cluster.execute(join);
        second.execute(CREATE_REFUND, PUBLISH_REFUND);
        assertRowCount("refund", 2);
        assertThatThrownBy(() -> cluster.execute(join)).hasMessageContaining("has the same rows");
    }

    @Test
    void snapshotBeforeTheDropStaysRefused() throws Exception {
        mirrorSecondShard("");
        second.execute(CREATE_REFUND);
        String timestamp = second.queryRows("SELECT clock_timestamp()").getFirst();
        assertRefused("refund");
        second.execute("DROP TABLE refund");
        assertRowCount("refund", 1);
        assertThatThrownBy(() -> cluster.execute("SET as_of_timestamp = '%s'; TABLE refund".formatted(timestamp)))
                .hasMessageContaining("is incomplete");
    }

    @Test
    void newTableFailsUntilEachConnectorHasLookedItUp() throws Exception {
        mirrorSecondShard("");
        Shard maintenance = new Shard(second.port(), "postgres");
        maintenance.execute(
                "ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(second.name()),
                "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = '%s'"
                        .formatted(second.name()));
        shard.execute("CREATE TABLE note (id int PRIMARY KEY); ALTER PUBLICATION mirror ADD TABLE note");
        waitUntilEqual(shard, "TABLE note");
        assertThatThrownBy(() -> cluster.execute(
                        "SET max_staleness = off; SET snapshot_sources = %s; TABLE note".formatted(second.name())))
                .hasMessageContaining("has not yet checked");
        maintenance.execute("ALTER DATABASE %s ALLOW_CONNECTIONS true".formatted(second.name()));
        assertRowCount("note", 0);
    }

    @Test
    void tableThatTheOperatorNamesWaitsForTheLookup() throws Exception {
        second.execute(CREATE_REFUND.replace("refund", "credit"), CREATE_REFUND.replace("refund", "debit"));
        mirrorSecondShard("");
        cluster.execute("CREATE TABLE note (id int PRIMARY KEY); TABLE note");
        assertThatThrownBy(() -> cluster.execute("CREATE TABLE credit (id int PRIMARY KEY); TABLE credit"))
                .hasMessageContaining("does not publish");
        assertThatThrownBy(() -> cluster.execute("ALTER TABLE note RENAME TO debit; TABLE debit"))
                .hasMessageContaining("does not publish");
    }

    @Test
    void referenceSourceWithoutACopyFailsTheTable() throws Exception {
        mirrorSecondShard("");
        cluster.execute("ALTER TABLE refund SET REFERENCE SOURCE " + second.name());
        assertThatThrownBy(() -> queryShards("TABLE refund"))
                .hasMessageContainingAll(second.name(), "SET REFERENCE SOURCE");
        cluster.execute("ALTER TABLE refund SET REFERENCE SOURCE " + shard.name());
        assertRowCount("refund", 1);
        cluster.execute("ALTER TABLE refund DROP REFERENCE SOURCE");
    }

    @Test
    void refusalOutlastsARenameAndARestart() throws Exception {
        second.execute(CREATE_REFUND);
        mirrorSecondShard("");
        assertRefused("refund");
        shard.execute("ALTER TABLE refund RENAME TO credit");
        waitUntilEqual(shard, "TABLE credit");
        cluster.getProcesses().stop();
        cluster.startStoppedNodes();
        assertRowCount("item", 0);
        assertThat(queryStatus(second, "error")).contains("rename it to \"public\".\"credit\"");
        cluster.execute(assertRefused("credit"));
        assertRowCount("credit", 1);
        assertThat(queryStatus(second, "error, excluded_tables[1]")).isEqualTo("null|\"public\".\"refund\"");
    }

    @Test
    void stagedSourceIsNeitherActivatedNorFinished() throws Exception {
        second.execute(CREATE_REFUND);
        mirrorSecondShard("WITH (staged)");
        assertThat(queryShards("TABLE refund")).hasSize(1);
        assertThatThrownBy(() -> alterSecondSource("ACTIVATE")).hasMessageContaining("does not publish");
        assertThatThrownBy(() -> alterSecondSource("FINISH")).hasMessageContaining("does not publish");
        cluster.execute("ALTER TABLE refund SET REFERENCE SOURCE " + shard.name());
        alterSecondSource("ACTIVATE");
        assertRowCount("refund", 1);
        cluster.execute("BEGIN; DROP TABLE refund; CREATE TABLE refund (id int PRIMARY KEY); COMMIT");
    }

    @Test
    void finishedSourceFailsATableThatIsPublishedLater() throws Exception {
        executeOnShards("CREATE TABLE refund_note (id int PRIMARY KEY); INSERT INTO refund_note VALUES (1)");
        mirrorSecondShard("");
        alterSecondSource("FINISH");
        shard.execute("ALTER PUBLICATION mirror ADD TABLE refund_note");
        waitUntilEqual(shard, "TABLE refund_note");
        cluster.execute(assertRefused("refund_note"));
        assertRowCount("refund_note", 1);
        assertRowCount("refund", 1);
        assertThatThrownBy(() -> alterSecondSource("SET (excluded_tables = 'item')"))
                .hasMessageContaining("cannot be removed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void forcedFinishFailsATableThatIsPublishedLater(boolean isReachable) throws Exception {
        executeOnShards("CREATE TABLE refund_note (id int PRIMARY KEY); INSERT INTO refund_note VALUES (1)");
        mirrorSecondShard("");
        new Shard(second.port(), "postgres")
                .execute("ALTER DATABASE %s ALLOW_CONNECTIONS %s".formatted(second.name(), isReachable));
        alterSecondSource("FINISH FORCE");
        shard.execute("ALTER PUBLICATION mirror ADD TABLE refund_note; ALTER TABLE refund RENAME TO credit");
        waitUntilEqual(shard, "TABLE refund_note");
        cluster.execute(assertRefused("refund_note"));
        assertRowCount("refund_note", 1);
        assertRowCount("credit", 1);
    }

    @Test
    void reloadDoesNotAcceptATableThatLeftThePublication() throws Exception {
        second.execute(CREATE_REFUND, PUBLISH_REFUND);
        mirrorSecondShard("");
        assertRowCount("refund", 2);
        second.execute("ALTER PUBLICATION mirror DROP TABLE refund");
        assertTableFails(second, "refund", "no longer published");
        alterSecondSource("RELOAD TABLE refund");
        waitUntil(() -> cluster.execute(assertRefused("refund")));
        assertRowCount("refund", 1);
    }

    @Test
    void exclusionOmitsAPublishedTable() throws Exception {
        second.execute(CREATE_REFUND, "CREATE TABLE \"No,Key\" (id int)", PUBLISH_REFUND + ", \"No,Key\"");
        mirrorSecondShard("WITH (excluded_tables = 'Refund, public.\"No,Key\"')");
        second.execute("INSERT INTO refund VALUES (2); INSERT INTO \"No,Key\" VALUES (1)");
        assertThat(queryShards("TABLE refund")).hasSize(1);
        assertThat(cluster.queryRows(TABLE_NAMES_QUERY)).containsExactlyInAnyOrder("item", "refund");
        alterSecondSource("SET (excluded_tables = '\"No,Key\"')");
        assertRowCount("refund", 3);
        alterSecondSource("SET (excluded_tables = 'refund,\"No,Key\"')");
        assertRowCount("refund", 1);
        assertThatThrownBy(() -> alterSecondSource("SET (excluded_tables = 'a b')"))
                .hasMessageContaining("list of table names");
        assertThatThrownBy(() -> alterSecondSource("SET (staged = true)")).hasMessageContaining("cannot be changed");
    }

    private void mirrorSecondShard(String options) throws Exception {
        cluster.execute(second.formatCreateSource() + " " + options);
        assertEqualAfterLoad(second, "TABLE item");
    }

    private void alterSecondSource(String action) throws Exception {
        cluster.execute("ALTER SOURCE %s %s".formatted(second.name(), action));
    }

    /** Returns the statement that the error offers as a remedy. */
    private String assertRefused(String tableName) {
        SQLException refusal = catchThrowableOfType(SQLException.class, () -> queryShards("TABLE " + tableName));
        assertThat((Throwable) refusal).hasMessageContainingAll(second.name(), tableName, "excluded_tables");
        assertThat(refusal.getSQLState()).isEqualTo("55000");
        return refusal.getMessage().substring(refusal.getMessage().indexOf("ALTER SOURCE"));
    }

    /** The query may fail at first, but its first answer must have {@code expectedCount} rows. */
    private void assertRowCount(String tableName, int expectedCount) {
        int[] rowCount = new int[1];
        waitUntil(() -> rowCount[0] = queryShards("TABLE " + tableName).size());
        assertThat(rowCount[0]).isEqualTo(expectedCount);
    }
}
