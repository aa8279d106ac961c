package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestMysql;
import java.sql.Connection;
import java.sql.SQLException;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two MySQL shards has migrated, or is finished. */
class MysqlShardDifferenceTest extends SourceTestBase {
    private static TestMysql server;
    private MysqlShard east;
    private MysqlShard west;

    @BeforeAll
    static void startServer() throws Exception {
        server = new TestMysql();
    }

    @AfterAll
    static void stopServer() {
        CloseHelper.close(server);
    }

    @BeforeEach
    void mirrorShards() throws Exception {
        east = mirrorShard();
        west = mirrorShard();
        waitForRows("SELECT count(*) FROM item", "2");
    }

    @Test
    void columnThatACutOverCanHaveRenamedFails() throws Exception {
        runCutOver(east, "CHANGE price amount int DEFAULT 0", "SELECT * FROM item");
        waitForRefusal("amount", "by a rename");
        runCutOver(west, "CHANGE price amount int DEFAULT 0", "SELECT * FROM item");
        waitForRows("SELECT sum(amount) FROM item", "200");
    }

    @Test
    void finishedShardKeepsTheValuesOfAColumnThatACutOverHasRenamed() throws Exception {
        finishWest();
        runCutOver(east, "CHANGE price amount int", "SELECT * FROM item");
        waitForRefusal("amount", "finished without");
        east.execute(
                "ALTER TABLE item RENAME COLUMN amount TO price",
                "ALTER TABLE item RENAME COLUMN price TO spare",
                "ALTER TABLE item RENAME COLUMN spare TO amount");
        waitForRows("SELECT sum(amount) FROM item", "200");
    }

    @Test
    void columnWithADefaultFailsUntilTheShardIsFinished() throws Exception {
        runCutOver(
                east,
                "ADD rate double DEFAULT 0.5, ADD note text AFTER id, ADD token datetime DEFAULT CURRENT_TIMESTAMP",
                "(id, price, paid_at) SELECT * FROM item");
        waitForRefusal("rate", "with a default");
        waitForRefusal("token", "with a default");
        finishWest();
        waitForRows("SELECT sum(rate), count(note) FROM item", "1|0");
        waitForRefusal("token", "finished without");
    }

    @Test
    void reloadingMigrationKeepsAConstantDefault() throws Exception {
        finishWest();
        east.execute(
                "ALTER TABLE item DROP paid_at, ADD priority int NOT NULL DEFAULT 3, ADD note text, MODIFY price smallint");
        waitForRows("SELECT sum(priority), count(note) FROM item", "6|0");
    }

    @Test
    void finishedShardHasADefaultWithABackslash() throws Exception {
        finishWest();
        east.execute("ALTER TABLE item ADD class_name varchar(20) NOT NULL DEFAULT 'App\\\\User'");
        waitForRows("SELECT class_name, count(*) FROM item GROUP BY 1", "App\\User|2");
    }

    @Test
    void datetimeFailsBesideATimestamp() throws Exception {
        String migration = "SET time_zone = '+09:00'; ALTER TABLE item MODIFY paid_at timestamp NULL";
        east.execute(migration);
        waitForRefusal("paid_at", "run the same migration");
        west.execute(migration);
        waitForRows("SELECT DISTINCT paid_at FROM item", "2025-06-01 03:00:00+00");
    }

    @Test
    void finishedShardFollowsOnlyAConversionToTimestampInUtc() throws Exception {
        finishWest();
        String migration = "SET time_zone = '%s'; ALTER TABLE item MODIFY paid_at %s NULL";
        east.execute(migration.formatted("+09:00", "timestamp"));
        waitForRefusal("paid_at", "its former types");
        east.execute(migration.formatted("+09:00", "datetime"));
        waitForRows("SELECT paid_at, count(*) FROM item GROUP BY 1", "2025-06-01 12:00:00|2");
        east.execute(migration.formatted("+00:00", "timestamp"));
        waitForRows("SELECT paid_at, count(*) FROM item GROUP BY 1", "2025-06-01 12:00:00+00|2");
    }

    @Test
    void finishIsRefusedUntilANewTableIsLoaded() throws Exception {
        west.execute("CREATE TABLE livemirror_absent_table (id int PRIMARY KEY)");
        waitForRows("SELECT count(*) FROM livemirror_absent_table", "0");
        try (Connection blocker = west.connect()) {
            // Each reading of the definitions ends with a query of this name.
            Sql.execute(blocker, "LOCK TABLES livemirror_absent_table WRITE");
            west.execute("CREATE TABLE refund (id int PRIMARY KEY)", "INSERT INTO refund VALUES (1)");
            assertThatThrownBy(this::finishWest).hasMessageContainingAll("has yet to load", "refund");
        }
        waitUntil(this::finishWest);
        waitForRows("TABLE refund", "1");
    }

    @Test
    void forcedFinishRecordsATableWithoutAKey() throws Exception {
        west.execute("CREATE TABLE refund (id int)", "INSERT INTO refund VALUES (1)");
        waitForError(west, "has no primary key");
        waitUntil(() -> cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(west.name())));
        east.execute("CREATE TABLE refund (id int PRIMARY KEY)");
        waitUntil(() -> assertThatThrownBy(() -> queryMirror("TABLE refund"))
                .hasMessageContaining("finished without its table"));
    }

    private MysqlShard mirrorShard() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, price int, paid_at datetime)",
                "INSERT INTO item VALUES (1, 100, '2025-06-01 12:00:00')");
        cluster.execute(shard.formatCreateSource());
        return shard;
    }

    private void finishWest() throws Exception {
        cluster.execute("ALTER SOURCE %s FINISH".formatted(west.name()));
    }

    private static void runCutOver(MysqlShard shard, String clauses, String copyClause) throws SQLException {
        shard.execute(
                "CREATE TABLE _item_gho LIKE item",
                "ALTER TABLE _item_gho " + clauses,
                "INSERT INTO _item_gho " + copyClause,
                "RENAME TABLE item TO _item_del, _item_gho TO item");
    }

    private static void waitForRows(String sql, String expectedRow) {
        waitUntil(() -> assertThat(queryMirror(sql)).containsExactly(expectedRow));
    }

    private static void waitForRefusal(String columnName, String cause) {
        waitUntil(() -> assertThatThrownBy(() -> queryMirror("SELECT %s FROM item".formatted(columnName)))
                .hasMessageContainingAll(columnName, cause));
    }
}
