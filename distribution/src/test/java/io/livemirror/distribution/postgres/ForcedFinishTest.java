package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FINISH FORCE behind DDL that changes rows. A single node keeps the connector's session, whose WAL sender is paused. */
class ForcedFinishTest {
    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static int shardCount;

    private Shard shard;
    private String senderPid;

    @BeforeAll
    static void startServers() throws IOException {
        postgres = new TestPostgres();
        cluster = new TestCluster(1, "1g");
    }

    @AfterAll
    static void stopServers() {
        CloseHelper.closeAll(cluster, postgres);
    }

    @BeforeEach
    void mirrorTablesAndPauseSender() throws Exception {
        shard = Shard.create(postgres, "shard_" + ++shardCount);
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
                CREATE TABLE item_1 PARTITION OF item FOR VALUES FROM (0) TO (10);
                CREATE TABLE item_2 PARTITION OF item FOR VALUES FROM (10) TO (20); INSERT INTO item VALUES (1, 10), (11, 10);
                ALTER PUBLICATION mirror SET (publish_via_partition_root = false);
                CREATE TABLE pause (id int PRIMARY KEY, dictionary regdictionary, body text)""");
        cluster.execute(shard.formatCreateSource());
        waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE item; TABLE pause"));
        // The stream describes each partition at its first change, which would reload the table after a drop.
        shard.execute("UPDATE item SET amount = 10");
        cluster.execute(shard.formatBarrier() + "; TABLE item");
        senderPid = shard.queryRows("SELECT active_pid FROM pg_replication_slots WHERE database = current_database()")
                .getFirst();
        signalSender("STOP");
        waitForReading("SELECT", "pause_marker");
        MirrorTestBase.waitForStalledSnapshot(cluster);
    }

    @AfterEach
    void emptyMirror() throws Exception {
        signalSender("CONT");
        cluster.execute("DROP SOURCE " + shard.name());
        cluster.execute("DROP TABLE IF EXISTS item, item_1, pause");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item DETACH PARTITION item_1",
                "ALTER TABLE item ALTER amount TYPE bigint USING -amount",
                "DROP TABLE item"
            })
    void stalledStreamKeepsTheRowsFromBeforeTheDdl(String ddl) throws Exception {
        waitForReading(ddl, "marker");
        // Dropping the slot would wait for the paused process.
        try (Connection connection = postgres.connect()) {
            Sql.execute(connection, "ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(shard.name()));
        }
        cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    @Test
    void streamThatEndsBeforeADropKeepsThePartition() throws Exception {
        finishAfterTransaction("UPDATE item SET amount = 20 WHERE id = 11", "DROP TABLE item_1");
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|20");
    }

    /** The mirror skips a change to a partition that it knows is dropped, and cannot tell which transaction has the DDL. */
    @ParameterizedTest
    @CsvSource({"UPDATE item SET amount = 20 WHERE id = 1, DROP TABLE item_1", "DROP TABLE item_1, SELECT"})
    void tableThatCanHaveAPartOfTheDdlFailsUntilItIsAccepted(String script, String laterDdl) throws Exception {
        finishAfterTransaction(script, laterDdl);
        assertThat(cluster.queryRows("SELECT count(*) FROM pause")).containsExactly("600");
        assertThatThrownBy(() -> cluster.queryRows("TABLE item")).hasMessageContaining("accepts them");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        assertThat(cluster.queryRows("TABLE item")).containsExactly("11|10");
    }

    /** Lets the stream continue through {@code script}, after the mirror has read {@code laterDdl}. */
    private void finishAfterTransaction(String script, String laterDdl) throws Exception {
        shard.execute(script + "; INSERT INTO pause VALUES (-1); DELETE FROM pause");
        String barrier = shard.formatBarrier();
        // The commit of the large rows ends a batch. The WAL sender then stops at the row whose text is in pg_ts_dict.
        shard.execute(
                "INSERT INTO pause SELECT n, NULL, repeat('x', 1000) FROM generate_series(1, 600) n",
                "INSERT INTO pause VALUES (0, 'simple')");
        waitForReading("SELECT", "first_marker");
        waitForReading(laterDdl, "second_marker");
        try (Connection blocker = shard.connect()) {
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
            signalSender("CONT");
            cluster.execute(barrier + "; SELECT snapshot_timestamp()");
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        }
    }

    private void waitForReading(String ddl, String markerName) throws Exception {
        shard.execute("%s; ALTER TABLE pause ADD %s int".formatted(ddl, markerName));
        waitUntil(() -> assertThat(cluster.queryRows(
                        "SELECT column_name FROM information_schema.columns WHERE table_name = 'pause'"))
                .contains(markerName));
    }

    private void signalSender(String signalName) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -%s %s".formatted(signalName, senderPid))
                .start()
                .waitFor();
    }
}
