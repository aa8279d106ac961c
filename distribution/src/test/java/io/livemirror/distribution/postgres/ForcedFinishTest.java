package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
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
    /** The WAL sender stops at this row while {@code pg_ts_dict} is locked. */
    private static final String BLOCKING_INSERT = "INSERT INTO pause VALUES (0, 'simple')";

    /** It exceeds the messages that the connector prefetches, and its second transaction makes the first visible. */
    private static final String BACKLOG_INSERT =
            "BEGIN; INSERT INTO pause VALUES (1); COMMIT; INSERT INTO pause SELECT n, NULL, repeat('x', 1000) FROM generate_series(2, 6000) n";

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static int shardCount;

    private Shard shard;
    private String senderPid;

    @BeforeAll
    static void startServers() throws Exception {
        postgres = new TestPostgres();
        postgres.disableAutovacuum();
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
        cluster.execute("DROP TABLE IF EXISTS item, item_1, old_item, pause");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item DETACH PARTITION item_1",
                "ALTER TABLE item ALTER amount TYPE bigint USING -amount"
            })
    void stalledStreamKeepsTheRowsFromBeforeTheDdl(String ddl) throws Exception {
        waitForReading(ddl, "marker");
        finishStalledSource();
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE item ADD total bigint; UPDATE item SET total = amount; ALTER TABLE item DROP amount; ALTER TABLE item RENAME total TO amount",
                "ALTER TABLE item ALTER amount TYPE text",
                "DROP TABLE item"
            })
    void stalledStreamKeepsTheValuesOfAReplacedColumn(String ddl) throws Exception {
        shard.execute(ddl);
        waitForPolls();
        finishStalledSource();
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    @Test
    void viewFollowsABackfillWhoseDeferredReadingsAreLost() throws Exception {
        cluster.execute("CREATE VIEW report AS SELECT amount FROM item");
        try {
            waitForReading("ALTER TABLE item ADD total bigint", "marker");
            shard.execute(
                    "UPDATE item SET total = amount + 1",
                    "ALTER TABLE item DROP amount",
                    "ALTER TABLE item RENAME total TO amount");
            shard.execute(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'livemirror'");
            signalSender("CONT");
            waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE item"));
            assertThat(cluster.queryRows("TABLE report")).containsExactly("11", "11");
        } finally {
            cluster.execute("DROP VIEW report");
        }
    }

    @Test
    void deferredReadingsSpareAReload() throws Exception {
        shard.execute("ALTER TABLE item DROP amount", "INSERT INTO item VALUES (2)");
        waitForPolls();
        shard.execute("ALTER TABLE item ADD note text", "INSERT INTO item VALUES (3, 'a')");
        waitForPolls();
        try (Connection writer = shard.connect()) {
            // A load would wait for this transaction.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            signalSender("CONT");
            cluster.execute(shard.formatBarrier() + "; SELECT snapshot_timestamp()");
            assertThat(cluster.queryRows("TABLE item ORDER BY 1")).isEqualTo(shard.queryRows("TABLE item ORDER BY 1"));
        }
    }

    @Test
    void tableThatHasTakenTheNameOfAnotherFailsUntilItIsAccepted() throws Exception {
        waitForReading("ALTER TABLE item RENAME TO old_item", "marker");
        shard.execute("ALTER TABLE pause RENAME TO item");
        waitUntil(() ->
                assertThat(cluster.queryRows("SELECT tablename FROM pg_tables")).contains("item"));
        finishStalledSource();
        assertThatThrownBy(() -> cluster.queryRows("TABLE item")).hasMessageContaining("accepts them");
    }

    private void finishStalledSource() throws Exception {
        // Dropping the slot would wait for the paused process.
        try (Connection connection = postgres.connect()) {
            Sql.execute(connection, "ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(shard.name()));
        }
        cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
    }

    @Test
    void streamThatEndsBeforeADropKeepsThePartition() throws Exception {
        finishAfterTransaction("UPDATE item SET amount = 20 WHERE id = 11", "DROP TABLE item_1");
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|20");
    }

    /** The first reading after the last transactions has the drop too. */
    @ParameterizedTest
    @CsvSource({
        "true, SELECT",
        "false, SELECT",
        "true, ALTER TABLE pause ADD note text",
        "false, CREATE TABLE old_item (id int PRIMARY KEY); INSERT INTO old_item VALUES (1)"
    })
    void streamThatEndsJustBeforeADropKeepsTheColumn(boolean waitsForPolls, String earlierScript) throws Exception {
        String barrier;
        try (Connection writer = shard.connect();
                Connection readingBlocker = shard.connect()) {
            // The stream describes the partition again, so it needs a reading that includes the update.
            Sql.execute(writer, "ANALYZE item");
            Sql.execute(writer, "UPDATE item SET amount = 20 WHERE id = 11");
            barrier = shard.formatBarrier();
            // A reading without the drop would be applied, and start a load of old_item that the stream cannot end.
            Sql.execute(readingBlocker, "BEGIN; LOCK pg_enum");
            waitUntil(() -> assertThat(
                            Sql.queryRows(
                                    writer,
                                    "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'"))
                    .isNotEmpty());
            Sql.execute(writer, earlierScript);
            Sql.execute(writer, "INSERT INTO pause SELECT n, NULL, repeat('x', 1000) FROM generate_series(1, 600) n");
            Sql.execute(writer, "INSERT INTO pause VALUES (0, 'simple')");
            Sql.execute(writer, "ALTER TABLE item DROP amount");
        }
        if (waitsForPolls) {
            waitForPolls();
        }
        try (Connection blocker = shard.connect()) {
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
            signalSender("CONT");
            cluster.execute(barrier + "; SELECT snapshot_timestamp()");
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        }
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|20");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ALTER TABLE item ADD note text; INSERT INTO item VALUES (2, 20, NULL) | ALTER TABLE item DROP amount",
                "ALTER TABLE pause DROP body; INSERT INTO pause VALUES (-1) | ALTER TABLE item DROP amount",
                "BEGIN; ALTER TABLE item DROP amount; INSERT INTO item VALUES (2) | COMMIT"
            })
    void streamThatEndsAfterAChangeThatNeedsTheDropsReadingKeepsTheValues(String script, String laterScript)
            throws Exception {
        runInOneReading(script, BLOCKING_INSERT, laterScript);
        try (Connection blocker = shard.connect()) {
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
            signalSender("CONT");
            waitUntil(() -> assertThat(
                            shard.queryRows("SELECT wait_event FROM pg_stat_activity WHERE pid = " + senderPid))
                    .containsExactly("relation"));
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        }
        assertThat(cluster.queryRows("SELECT id, amount FROM item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    /** The generated column makes each change need the reading, so the catalog has the drop before the log has its transaction. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT | ALTER TABLE item ADD total bigint; UPDATE item SET total = amount; ALTER TABLE item DROP amount; ALTER TABLE item RENAME total TO amount; INSERT INTO item (id) VALUES (2) | 10 | true",
                "UPDATE item SET amount = 20 | ALTER TABLE item DROP amount | 20 | false"
            })
    void forcedFinishRestoresAColumnWhoseDropIsNotSaved(
            String savedScript, String lostScript, int expectedAmount, boolean awaitsReload) throws Exception {
        signalSender("CONT");
        shard.execute(
                "ALTER TABLE item ADD twice int GENERATED ALWAYS AS (id * 2) VIRTUAL",
                "CREATE TABLE old_item (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)");
        waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE old_item; TABLE item"));
        // The rows of pause fill a batch, which saves savedScript. The evaluation of the last rows keeps the connector
        // in lostScript.
        runInOneReading(
                "ANALYZE item; " + savedScript,
                "INSERT INTO pause SELECT n, NULL, repeat('x', 1000) FROM generate_series(1, 2000) n",
                lostScript + "; INSERT INTO old_item SELECT generate_series(30000, 31000)");
        String evaluations = "FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'";
        waitUntil(() -> assertThat(shard.queryRows("SELECT pid " + evaluations)).isNotEmpty());
        try {
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        } finally {
            shard.execute("SELECT pg_terminate_backend(pid) " + evaluations);
        }
        if (awaitsReload) {
            assertThatThrownBy(() -> cluster.execute("TABLE item")).hasMessageContaining("RELOAD TABLE");
            cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        }
        assertThat(cluster.queryRows("TABLE item ORDER BY 1"))
                .containsExactly("1|" + expectedAmount + "|2", "11|" + expectedAmount + "|22");
    }

    /** The saved update cannot fill the generated column, whose expression is gone. */
    @Test
    void forcedFinishKeepsOutdatedColumnsUnderOtherNames() throws Exception {
        signalSender("CONT");
        shard.execute(
                "ALTER TABLE item ADD twice int GENERATED ALWAYS AS (amount * 2) VIRTUAL",
                "CREATE TABLE old_item (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)");
        waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE old_item; TABLE item"));
        runInOneReading(
                "ANALYZE item; UPDATE item SET amount = 20",
                "INSERT INTO pause SELECT n, NULL, repeat('x', 1000) FROM generate_series(1, 2000) n",
                "ALTER TABLE item DROP amount CASCADE; INSERT INTO old_item SELECT generate_series(30000, 31000)");
        String evaluations = "FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'";
        waitUntil(() -> assertThat(shard.queryRows("SELECT pid " + evaluations)).isNotEmpty());
        try {
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        } finally {
            shard.execute("SELECT pg_terminate_backend(pid) " + evaluations);
        }
        assertThatThrownBy(() -> cluster.execute("TABLE item")).hasMessageContaining("RELOAD TABLE");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        assertThat(cluster.queryRows("SELECT id, amount_retained, twice_retained FROM item ORDER BY 1"))
                .containsExactly("1|20|20", "11|20|20");
    }

    @Test
    void streamThatEndsInAReceivedBackfillKeepsTheValues() throws Exception {
        signalSender("CONT");
        shard.execute(
                "CREATE TABLE old_item (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)");
        waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE old_item"));
        // The evaluation of the last rows keeps the connector in this transaction.
        shard.execute("""
                ALTER TABLE item ADD total bigint; UPDATE item SET total = amount; ALTER TABLE item DROP amount;
                ALTER TABLE item RENAME total TO amount; INSERT INTO old_item SELECT generate_series(30000, 31000)""");
        String evaluations = "FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'";
        waitUntil(() -> assertThat(shard.queryRows("SELECT pid " + evaluations)).isNotEmpty());
        try {
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        } finally {
            shard.execute("SELECT pg_terminate_backend(pid) " + evaluations);
        }
        assertThat(cluster.queryRows("SELECT id, amount FROM item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE item DROP amount, DROP note", "DROP TABLE item"})
    void tableThatSkipsChangesDuringABacklogKeepsItsValuesUntilItIsAccepted(String ddl) throws Exception {
        runInOneReading(
                "ALTER TABLE item ADD note text; INSERT INTO item VALUES (2, 20, NULL)",
                BACKLOG_INSERT,
                BLOCKING_INSERT,
                ddl);
        try (Connection blocker = shard.connect()) {
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
            signalSender("CONT");
            waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM pause WHERE id = 1"))
                    .isNotEmpty());
            cluster.execute("ALTER SOURCE %s FINISH FORCE".formatted(shard.name()));
        }
        assertThatThrownBy(() -> cluster.queryRows("TABLE item")).hasMessageContaining("accepts them");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1|10", "11|10");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableThatSkipsChangesIsReloadedOnceTheStreamHasPassedTheDrop(boolean reconnects) throws Exception {
        runInOneReading(
                "ALTER TABLE item ADD note text; INSERT INTO item VALUES (2, 20, 'a')",
                BACKLOG_INSERT,
                BLOCKING_INSERT,
                "ALTER TABLE item DROP amount, DROP note");
        try (Connection blocker = shard.connect()) {
            Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
            signalSender("CONT");
            waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM pause WHERE id = 1"))
                    .isNotEmpty());
            assertThatThrownBy(() -> cluster.queryRows("SET statement_timeout = '1s'; SELECT id FROM item"))
                    .isInstanceOf(SQLException.class);
            if (reconnects) {
                shard.execute("SELECT pg_terminate_backend(%s)".formatted(senderPid));
            }
        }
        waitUntil(() -> cluster.execute(shard.formatBarrier() + "; TABLE item"));
        assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1", "2", "11");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ALTER TABLE item DROP amount; INSERT INTO item VALUES (2) | SELECT",
                "ALTER TABLE item DROP amount | INSERT INTO item VALUES (2); INSERT INTO pause SELECT -n, NULL, repeat('x', 1000) FROM generate_series(1, 6000) n"
            })
    void dropBeforeABacklogNeedsNoReload(String ddl, String script) throws Exception {
        runInOneReading(ddl, script, BACKLOG_INSERT, "ALTER TABLE pause DROP body");
        try (Connection writer = shard.connect()) {
            // A load would wait for this transaction.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            signalSender("CONT");
            cluster.execute(shard.formatBarrier() + "; SELECT snapshot_timestamp()");
            assertThat(cluster.queryRows("TABLE item ORDER BY 1")).containsExactly("1", "2", "11");
        }
    }

    /** Runs {@code scripts} while the connector cannot read the catalog. */
    private void runInOneReading(String... scripts) throws Exception {
        try (Connection writer = shard.connect();
                Connection readingBlocker = shard.connect()) {
            Sql.execute(readingBlocker, "BEGIN; LOCK pg_enum");
            for (String script : scripts) {
                Sql.execute(writer, script);
            }
        }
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

    /** Each periodic reading ends with a query of the slot's retained WAL. */
    private void waitForPolls() {
        Set<String> startTimes = new HashSet<>();
        waitUntil(() -> {
            startTimes.addAll(
                    shard.queryRows(
                            "SELECT query_start FROM pg_stat_activity WHERE application_name = 'livemirror' AND state = 'idle' AND query ~ 'restart_lsn'"));
            assertThat(startTimes).hasSizeGreaterThan(2);
        });
    }

    private void signalSender(String signalName) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -%s %s".formatted(signalName, senderPid))
                .start()
                .waitFor();
    }
}
