package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestMysql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requirements on a server, its histories that diverge from the mirror's, and interrupted loads. */
class MysqlServerTest extends SourceTestBase {
    private static final String ITEM =
            "CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (1, 0)";
    private static final String INCREMENT = "UPDATE item SET amount = amount + 1";
    private static TestMysql server;

    @BeforeAll
    static void startServer() throws Exception {
        server = new TestMysql();
    }

    @AfterAll
    static void stopServer() {
        CloseHelper.close(server);
    }

    @Test
    void checkNamesEachRemedy() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(
                ITEM,
                "CREATE TABLE keyless (id int); CREATE TABLE legacy (id int PRIMARY KEY) ENGINE = MyISAM; SET GLOBAL binlog_row_metadata = MINIMAL; REVOKE REPLICATION SLAVE ON *.* FROM mirror");
        String problems = checkSource(shard.formatUrl()).stderr();
        shard.execute("SET GLOBAL binlog_row_metadata = FULL; GRANT REPLICATION SLAVE ON *.* TO mirror");
        assertThat(problems)
                .contains(
                        "SET PERSIST binlog_row_metadata = 'FULL'",
                        "GRANT REPLICATION SLAVE",
                        "has no primary key",
                        "ENGINE = InnoDB");
        assertThatThrownBy(() -> cluster.execute(shard.formatCreateSource())).hasMessageContaining("excluded_tables");
        cluster.execute(shard.formatCreateSource() + " WITH (excluded_tables = 'keyless,legacy')");
        assertEqualAfterLoad(shard, "SELECT * FROM item");

        shard.execute("REVOKE SELECT ON * FROM mirror; GRANT SELECT ON item TO mirror");
        assertThat(checkSource(shard.formatUrl()).requireFailure()).contains("cannot read every table");
        assertThat(checkSource(shard.formatUrl().replace("word@", "secret@")).requireFailure())
                .contains("Access denied")
                .doesNotContain("secret");
        assertThat(checkSource("mysql://user:sec/ret@127.0.0.1").requireFailure())
                .contains("percent-encoded")
                .doesNotContain("sec/ret");
    }

    @Test
    void tlsFollowsTheUrl() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(
                "CREATE USER secure IDENTIFIED BY 'p@ss word' REQUIRE SSL; GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO secure; FLUSH PRIVILEGES");
        checkSource(shard.formatUrl() + "?ssl-mode=disabled").requireSuccess();
        String url = shard.formatUrl().replace("mirror:", "secure:");
        String verifyingUrl = url + "?ssl-ca=" + server.getDataDirectory();
        checkSource(verifyingUrl + "/ca.pem").requireSuccess();
        assertThat(checkSource(url + "?ssl-mode=DISABLED").requireFailure()).contains("Access denied");
        assertThat(checkSource(verifyingUrl + "/client-cert.pem").requireFailure())
                .contains("PKIX");
        assertThat(checkSource(verifyingUrl + "/ca.pem&ssl-mode=VERIFY_IDENTITY")
                        .requireFailure())
                .contains("subject alternative");
        assertThat(checkSource(verifyingUrl + "/ca.pem&ssl-mode=DISABLED").requireFailure())
                .contains("remove one of the two");
    }

    @Test
    void unverifiableOrMultiPrimaryServerIsRefused() throws Exception {
        try (TestMysql other = new TestMysql("8.4", "--tls-version=")) {
            String url = MysqlShard.create(other).formatUrl();
            assertThat(checkSource(url + "?ssl-mode=PREFERRED&ssl-ca=" + server.getDataDirectory() + "/ca.pem")
                            .requireFailure())
                    .contains("no TLS, which ssl-ca needs");
            other.execute(
                    "INSTALL PLUGIN group_replication SONAME 'group_replication.so'; SET GLOBAL group_replication_group_name = 'aaaaaaaa-0000-0000-0000-000000000000'");
            MysqlShard shard = MysqlShard.create(other);
            shard.execute(ITEM);
            cluster.execute(shard.formatCreateSource());
            assertEqualAfterLoad(shard, "SELECT * FROM item");
            other.execute("SET GLOBAL group_replication_single_primary_mode = OFF");
            waitForError(shard, "multi-primary");
            assertThat(checkSource(url).requireFailure()).contains("multi-primary");
        }
    }

    @Test
    void failoverReloadsTheTablesOfErrantTransactions() throws Exception {
        try (TestMysql primary = new TestMysql();
                TestMysql replica = new TestMysql()) {
            MysqlShard shard = MysqlShard.create(primary);
            MysqlShard promoted = new MysqlShard(replica, shard.name());
            shard.execute(ITEM, ITEM.replace("item", "untouched"), "CREATE TABLE batch (id int PRIMARY KEY)");
            replica.replicateFrom(primary);
            replica.waitForPrimary(primary);
            cluster.execute(shard.formatCreateSource(replica));
            assertEqualAfterLoad(
                    shard, "SELECT id FROM item UNION ALL SELECT id FROM untouched UNION ALL SELECT id FROM batch");
            promoted.execute(INCREMENT, "CREATE DATABASE unrelated", "TRUNCATE batch");
            cluster.execute("CREATE VIEW batch_id AS SELECT id FROM batch");
            promoted.execute("ALTER TABLE batch RENAME COLUMN id TO number");
            shard.execute(INCREMENT, INCREMENT, "INSERT INTO batch VALUES (1)");
            replica.waitForPrimary(primary);
            assertEqualAfterLoad(shard, "SELECT * FROM batch");

            replica.promote();
            waitForError(shard, "several hosts accept writes");
            primary.kill();
            promoted.execute("UPDATE untouched SET amount = 1");
            for (String name : List.of("item", "batch", "untouched")) {
                assertEqualAfterLoad(promoted, "SELECT * FROM " + name);
            }
            assertThat(queryMirror("TABLE batch_id")).containsExactly("1");
            cluster.execute("DROP VIEW batch_id");
            replica.kill();
            replica.start();
            promoted.execute(INCREMENT);
            assertEqualAfterLoad(promoted, "SELECT * FROM item");
        }
    }

    @Test
    void divergedOrPurgedHistoryNeedsReload() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(ITEM);
        server.saveCopy();
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM item");
        shard.execute(INCREMENT, INCREMENT);
        assertEqualAfterLoad(shard, "SELECT * FROM item");

        // The first transaction's file position is stored, and must not outlast the restore.
        waitUntil(() -> assertThat(cluster.getDirectory()).isDirectoryRecursivelyContaining("glob:**/mysql-hints/*"));
        server.restoreCopy();
        waitForError(shard, "it lacks the transactions");
        shard.execute("INSERT INTO item VALUES (2, 0)", INCREMENT, INCREMENT);
        waitForError(shard, "another transaction has the GTID");
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
        assertEqualAfterLoad(shard, "SELECT * FROM item");

        executeAndPurge(shard, INCREMENT);
        MysqlShard other = MysqlShard.create(server);
        other.execute(ITEM);
        String change = "ALTER SOURCE %s CONNECTION '%s'".formatted(shard.name(), other.formatUrl());
        assertThatThrownBy(() -> cluster.execute(change)).hasMessageContaining("the source mirrors database");
        cluster.execute(change + " RELOAD");
        assertEqualAfterLoad(other, "SELECT * FROM item");
    }

    @Test
    void purgedRenamesOpenNoOtherData() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(ITEM, """
                CREATE TABLE report (id int PRIMARY KEY, body text); CREATE TABLE draft LIKE report; INSERT INTO draft VALUES (1, 'secret');
                CREATE TABLE customer (id int PRIMARY KEY, phone text, private_phone text); INSERT INTO customer VALUES (1, 'public', 'secret')""");
        cluster.execute(shard.formatCreateSource());
        queryAfterLoad("SELECT 1 FROM item, report, draft, customer");
        cluster.execute(
                "CREATE ROLE analyst; GRANT SELECT ON item, report TO analyst; GRANT SELECT (phone) ON customer TO analyst");
        executeAndPurge(shard, """
                RENAME TABLE report TO swapped, draft TO report, swapped TO draft; ALTER TABLE item ADD note text;
                ALTER TABLE customer DROP phone; ALTER TABLE customer RENAME COLUMN private_phone TO phone""");
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
        queryAfterLoad("SELECT 1 FROM item, report, draft, customer");

        for (String name : List.of("report", "customer", "item")) {
            assertThatThrownBy(() -> cluster.execute("SET ROLE analyst; SELECT 1 FROM " + name))
                    .hasMessageContaining("CONFIRM TABLE " + name);
            cluster.execute("ALTER SOURCE %s RELOAD TABLE %s".formatted(shard.name(), name));
            assertEqualAfterLoad(shard, "SELECT * FROM " + name);
        }
        cluster.execute("SET ROLE analyst; SELECT note, body, phone FROM item, report, customer");
    }

    @Test
    void purgedExchangeOfNamesAndPositionsOpensNoOtherColumn() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        List<String> exchangedNames = List.of("granted", "viewed", "excluded", "filtered", "open");
        shard.execute("CREATE TABLE unchanged (id int PRIMARY KEY, phone text, private_phone text)");
        for (String name : exchangedNames) {
            shard.execute(
                    "CREATE TABLE %1$s (%1$s_id int PRIMARY KEY, phone text, private_phone text)".formatted(name));
        }
        cluster.execute(shard.formatCreateSource());
        queryAfterLoad("SELECT 1 FROM unchanged, granted, viewed, excluded, filtered, open");
        cluster.execute("""
                CREATE ROLE caller; GRANT SELECT (phone) ON unchanged, granted TO caller; GRANT SELECT ON open, filtered TO caller;
                CREATE VIEW phones AS SELECT phone FROM viewed; CREATE VIEW open_phones AS SELECT phone FROM open;
                GRANT SELECT ON phones, open_phones TO caller; ALTER TABLE excluded DROP private_phone;
                ALTER TABLE filtered ENABLE ROW LEVEL SECURITY; CREATE POLICY listed ON filtered USING (phone <> '')""");

        executeAndPurge(
                shard,
                exchangedNames.stream()
                        .map(
                                "ALTER TABLE %1$s RENAME COLUMN phone TO private_phone, RENAME COLUMN private_phone TO phone; ALTER TABLE %1$s MODIFY private_phone text AFTER phone"
                                        ::formatted)
                        .collect(Collectors.joining(";")));
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
        // Each table has a column with the name of the excluded one.
        for (String name : exchangedNames) {
            waitUntil(() -> assertThatThrownBy(() -> queryMirror("TABLE " + name))
                    .hasMessageContaining("CONFIRM TABLE " + name));
        }
        cluster.execute("ALTER SOURCE %s CONFIRM ALL TABLES".formatted(shard.name()));
        queryAfterLoad("SELECT 1 FROM unchanged, granted, phones, excluded, filtered, open");
    }

    private static void executeAndPurge(MysqlShard shard, String script) throws Exception {
        shard.execute("SET GLOBAL read_only = ON");
        waitForError(shard, "read-only");
        shard.execute(script, "FLUSH BINARY LOGS");
        String lastFileName = shard.queryRows("SHOW BINARY LOGS").getLast().replaceFirst("\\|.*", "");
        waitUntil(() -> {
            shard.execute("PURGE BINARY LOGS TO '" + lastFileName + "'");
            assertThat(shard.queryRows("SHOW BINARY LOGS")).hasSize(1);
        });
        shard.execute("SET GLOBAL read_only = OFF");
        waitForError(shard, "has purged the transactions");
    }

    @Test
    void resetLogOfTheSameSizeStopsTheSource() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        String resetAndCommit = "RESET BINARY LOGS AND GTIDS; " + INCREMENT;
        shard.execute(ITEM, resetAndCommit);
        // With this interval, a fence rarely sees the shorter log between the two statements.
        cluster.execute(shard.formatCreateSource() + " WITH (heartbeat_interval_ms = 1000)");
        assertEqualAfterLoad(shard, "SELECT * FROM item");
        shard.execute(resetAndCommit);
        Instant commitTime = Instant.now();
        waitForError(shard, "history has diverged");
        assertThat(queryStatus(shard, "watermark < '%s'".formatted(commitTime))).isEqualTo("t");
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
        assertEqualAfterLoad(shard, "SELECT * FROM item");
    }

    @Test
    void semiSynchronousCommitIsInvisibleUntilItsAcknowledgment() throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(ITEM, "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'");
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            cluster.execute(shard.formatCreateSource());
            assertEqualAfterLoad(shard, "SELECT * FROM item");
            server.execute(
                    "SET GLOBAL rpl_semi_sync_source_timeout = 3600000, GLOBAL rpl_semi_sync_source_enabled = ON");
            Future<?> commit = executor.submit(() -> {
                shard.execute(INCREMENT);
                return null;
            });
            try {
                waitUntil(() -> assertThat(
                                shard.queryRows("SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source_wait_sessions'"))
                        .containsExactly("Rpl_semi_sync_source_wait_sessions|1"));
                assertThat(queryMirror("TABLE item")).containsExactly("1|0");
            } finally {
                server.execute("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
            }
            commit.get();
            assertThat(queryMirror("TABLE item")).containsExactly("1|1");
        } finally {
            server.execute("UNINSTALL PLUGIN rpl_semi_sync_source");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadIsExactBesideWritesThatMoveKeys(boolean isInterrupted) throws Exception {
        MysqlShard shard = MysqlShard.create(server);
        shard.execute(
                "CREATE TABLE item (region varchar(5), day date, id int, amount int, PRIMARY KEY (region, day, id), UNIQUE (id)); SET cte_max_recursion_depth = 200000",
                "INSERT INTO item WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT elt(i % 4 + 1, 'a', 'B', 'é', 'Z'), DATE '2020-01-01' + INTERVAL i % 7 DAY, i, 0 FROM n; ANALYZE TABLE item");
        Random random = new Random(1);

        boolean hasChunks = loadBesideWrites(shard, random, isInterrupted);
        // A load takes 4 s, so on a busy machine it can end before the KILL, or between two polls.
        for (int attemptCount = 1; isInterrupted && !hasChunks && attemptCount < 5; attemptCount++) {
            emptyMirror();
            hasChunks = loadBesideWrites(shard, random, true);
        }

        assertThat(hasChunks).isEqualTo(isInterrupted);
    }

    /** Creates the source, requires that its load ends with equal rows, and returns whether a poll saw it copy in chunks. */
    private static boolean loadBesideWrites(MysqlShard shard, Random random, boolean isInterrupted) throws Exception {
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 50000)");
        boolean hasChunks = false;
        int returnCount = 0;
        try (Connection writer = shard.connect()) {
            for (String status = "";
                    !status.startsWith("active");
                    status = queryStatus(shard, "state, load_progress")) {
                hasChunks |= status.contains("in chunks");
                if (isInterrupted && !hasChunks && status.contains(" rows, ")) {
                    // A change of leader can restart the load, and then this repeats.
                    killLoadConnection(shard);
                    waitUntil(() ->
                            assertThat(queryStatus(shard, "load_progress")).doesNotContain(" rows, "));
                }
                Sql.execute(
                        writer,
                        "UPDATE item SET amount = amount + 1, region = '%s' WHERE id >= %d ORDER BY id LIMIT 20; DELETE FROM item WHERE id = %d"
                                .formatted(
                                        "AbEz".charAt(random.nextInt(4)),
                                        random.nextInt(200000),
                                        random.nextInt(200000)));
                // Beside chunks, each changed key costs the stream a round trip, so a faster writer would never let the
                // load end.
                if (hasChunks) {
                    waitUntil(() -> assertThat(queryStatus(shard, "coalesce(lag_ms, 0) < 500"))
                            .startsWith("t"));
                }
                // From 50,000 rows on, the first region is loaded.
                if (status.matches(".*, ([5-9]\\d{4}|\\d{6}) rows in this attempt.*") && returnCount++ < 40) {
                    moveRowsAndBack(writer, random);
                }
            }
        }
        queryAfterLoad("SELECT count(*) FROM item");
        assertThat(compareSource(shard).requireSuccess()).contains("equal");
        return hasChunks;
    }

    /** Some of these rows leave the loaded keys for the current chunk, and return before it is applied. */
    private static void moveRowsAndBack(Connection writer, Random random) throws SQLException {
        String update = "UPDATE item SET region = %s WHERE id >= " + random.nextInt(200000) + " ORDER BY id LIMIT 40;";
        Sql.execute(writer, update.formatted("'b'") + update.formatted("elt(mod(id, 4) + 1, 'a', 'B', 'é', 'Z')"));
    }

    /** Kills the mirror's oldest connection with an open transaction, which has the load's snapshot. */
    private static void killLoadConnection(MysqlShard shard) throws SQLException {
        for (String connectionId : shard.queryRows("""
                SELECT id FROM information_schema.processlist JOIN information_schema.innodb_trx ON trx_mysql_thread_id = id
                WHERE user = 'mirror' ORDER BY id LIMIT 1""")) {
            try {
                shard.execute("KILL " + connectionId);
            } catch (SQLException e) {
                assertThat(e.getMessage()).contains("Unknown thread id");
            }
        }
    }

    private static CommandResult checkSource(String url) {
        return Commands.runLivemirror("source", "check", url);
    }
}
