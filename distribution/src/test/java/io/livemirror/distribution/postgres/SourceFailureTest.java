package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores, switchovers, copies of the cluster, and values, messages and settings that could stop a source. */
class SourceFailureTest extends MirrorTestBase {
    private static final String CREATE_TABLE =
            "CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'a')";
    private static final String LIST_SLOTS =
            "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()";
    private static TestPostgres oldestPostgres;

    @BeforeAll
    static void startOldestVersion() throws Exception {
        oldestPostgres = new TestPostgres(TestPostgres.OLDEST_VERSION);
    }

    @AfterAll
    static void stopOldestVersion() {
        oldestPostgres.close();
    }

    @Test
    void viewKeepsItsColumnAndLabelOnAServerFromTheSameImage() throws Exception {
        String schema = """
                CREATE TYPE status AS ENUM (%s); CREATE TABLE item (id int PRIMARY KEY, status status, %s name text, iban text);
                INSERT INTO item (id, status, name, iban) VALUES (1, 'open', 'a', 'x'), (2, 'paid', 'b', 'y')""";
        try (TestPostgres server = new TestPostgres();
                TestPostgres clone = server.createClone()) {
            Shard original = Shard.create(server, "moved");
            original.execute(schema.formatted("'open', 'paid'", "fax text,"), "ALTER TABLE item DROP fax");
            cluster.execute(original.formatCreateSource());
            assertEqualAfterLoad(original, "TABLE item");
            cluster.execute("CREATE VIEW report AS SELECT name FROM item WHERE status = 'paid'");
            cluster.execute("CREATE VIEW names AS SELECT name FROM item WHERE id = 2");
            Shard moved = Shard.create(clone, "moved");
            moved.execute(schema.formatted("'paid', 'open'", ""));
            for (Shard each : List.of(original, moved)) {
                each.execute("ALTER TYPE status RENAME VALUE 'paid' TO 'settled'");
            }
            assertEqualAfterLoad(original, "TABLE item");

            cluster.execute("ALTER SOURCE moved CONNECTION '%s' RELOAD".formatted(moved.formatUrl()));
            // An exchange of the two labels would give the same definition.
            waitUntilEqual(moved, "SELECT enum_range(status) FROM item");
            assertThatThrownBy(() -> queryMirror(moved, "TABLE report")).hasMessageContaining("CREATE OR REPLACE VIEW");
            cluster.execute("CREATE OR REPLACE VIEW report AS SELECT name FROM item WHERE status = 'settled'");
            for (String ddl :
                    List.of("ALTER TABLE item ADD note text", "ALTER TYPE status RENAME VALUE 'settled' TO 'closed'")) {
                moved.execute(ddl);
                waitUntilEqual(moved, "TABLE item");
                assertThat(queryMirror(moved, "TABLE report")).containsExactly("b");
                assertThat(queryMirror(moved, "TABLE names")).containsExactly("b");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT", "UPDATE item SET note = 'lost'", "ALTER TABLE item DROP note"})
    void promotedStandbyMayLackOnlyHeartbeats(String lostStatement) throws Exception {
        try (TestPostgres server = new TestPostgres()) {
            Shard primary = Shard.create(server, "failover");
            primary.execute(CREATE_TABLE);
            cluster.execute(primary.formatCreateSource());
            assertEqualAfterLoad(primary, "TABLE item");
            try (Standby standby = new Standby(server, primary.name())) {
                standby.disconnectWithSlot();
                primary.execute(
                        "ALTER SYSTEM RESET synchronized_standby_slots", "SELECT pg_reload_conf()", lostStatement);
                for (int count = 0; count < 3; count++) {
                    primary.execute("SELECT pg_current_xact_id()");
                    assertEqualNow(primary, "TABLE item");
                }
                try (TestPostgres promotedServer = standby.promote()) {
                    Shard promoted = new Shard(promotedServer.getPort(), primary.name());
                    promoted.execute("INSERT INTO item VALUES (2, 'promoted')");
                    cluster.execute("ALTER SOURCE failover CONNECTION '%s'".formatted(promoted.formatUrl()));
                    if (lostStatement.equals("SELECT")) {
                        assertEqualNow(promoted, "TABLE item");
                        promoted.execute(
                                "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots",
                                "DELETE FROM item WHERE id = 1");
                        assertEqualNow(promoted, "TABLE item");
                    } else {
                        waitUntil(
                                () -> assertThat(queryStatus(promoted, "error")).contains("diverged", "RELOAD"));
                    }
                }
            }
        }
    }

    @Test
    void forcedFinishAfterAPromotionKeepsWhatLaterDdlDrops() throws Exception {
        try (TestPostgres server = new TestPostgres()) {
            Shard primary = Shard.create(server, "failover");
            primary.execute(CREATE_TABLE, "CREATE TABLE pause (id int PRIMARY KEY, dictionary regdictionary)");
            cluster.execute(primary.formatCreateSource());
            assertEqualAfterLoad(primary, "SELECT id FROM item UNION ALL SELECT id FROM pause");
            List<String> expectedRows = primary.queryRows("TABLE item");
            try (Standby standby = new Standby(server, primary.name())) {
                standby.disconnectWithSlot();
                try (TestPostgres promotedServer = standby.promote()) {
                    promotedServer.disableAutovacuum();
                    Shard promoted = new Shard(promotedServer.getPort(), primary.name());
                    promoted.execute("INSERT INTO pause VALUES (1, 'simple')", "ALTER TABLE item DROP note");
                    try (Connection blocker = promoted.connect()) {
                        // The WAL sender stops at the row of pause, whose text is in this catalog.
                        Sql.execute(blocker, "BEGIN; LOCK pg_ts_dict");
                        cluster.execute("ALTER SOURCE failover CONNECTION '%s'".formatted(promoted.formatUrl()));
                        waitForSession(promoted, "-infinity");
                        cluster.execute("ALTER SOURCE failover FINISH FORCE");
                    }
                    assertThat(cluster.queryRows("TABLE item")).isEqualTo(expectedRows);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void idleSourceStaysFreshWithoutNewWal(int version) throws Exception {
        startMirroring(version);
        waitUntil(() -> {
            List<String> lsn = shard.queryRows("SELECT pg_current_wal_insert_lsn()");
            assertEqualNow(shard, "TABLE item");
            assertThat(shard.queryRows("SELECT pg_current_wal_insert_lsn()")).isEqualTo(lsn);
        });
        for (String statement : List.of(
                "ALTER TABLE item ADD rating int DEFAULT 5", "SET synchronous_commit = off; DELETE FROM item")) {
            shard.execute(statement);
            assertEqualNow(shard, "TABLE item");
        }
    }

    @Test
    void twoIdleSourcesOfOneServerStopWritingHeartbeats() throws Exception {
        Shard other = Shard.create(startMirroring(TestPostgres.NEWEST_VERSION), "idle_neighbor");
        cluster.execute(other.formatCreateSource());
        waitUntil(() -> {
            List<String> lsn = shard.queryRows("SELECT pg_current_wal_insert_lsn()");
            for (int count = 0; count < 5; count++) {
                assertEqualNow(shard, "TABLE item");
                assertEqualNow(other, "SELECT 1");
            }
            assertThat(shard.queryRows("SELECT pg_current_wal_insert_lsn()")).isEqualTo(lsn);
        });
        shard.execute("SET synchronous_commit = off; DELETE FROM item");
        assertEqualNow(shard, "TABLE item");
    }

    @Test
    void idleSourcesDoNotAnswerTheTransactionalHeartbeatsOfTheOldestVersion() throws Exception {
        Shard other = Shard.create(startMirroring(TestPostgres.OLDEST_VERSION), "idle_oldest_neighbor");
        cluster.execute(other.formatCreateSource());
        cluster.execute(
                "CREATE SOURCE same_database FROM POSTGRES '%s' PUBLICATION 'mirror'".formatted(other.formatUrl()));
        waitUntil(() -> {
            List<String> lsn = shard.queryRows("SELECT pg_current_wal_insert_lsn()");
            for (int count = 0; count < 5; count++) {
                assertEqualNow(shard, "TABLE item");
                cluster.execute(shard.formatBarrier() + "; SELECT snapshot_timestamp()");
            }
            assertThat(shard.queryRows("SELECT pg_current_wal_insert_lsn()")).isEqualTo(lsn);
        });
        // The stream has no message for DDL.
        for (String ddl : List.of("ALTER TABLE item ADD label text DEFAULT 'a'", "ALTER TABLE item DROP label")) {
            shard.execute(ddl);
            assertEqualNow(shard, "TABLE item");
        }
    }

    @Test
    void enumValueThatTakesTheOidOfALostOneIsNoRename() throws Exception {
        TestPostgres server = startMirroring(TestPostgres.NEWEST_VERSION);
        shard.execute("CREATE TYPE status AS ENUM ('open'); ALTER TABLE item ADD status status");
        server.saveCopy();
        shard.execute("ALTER TYPE status ADD VALUE 'paid'", "UPDATE item SET status = 'paid'");
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.execute("CREATE VIEW report AS SELECT id FROM item WHERE status = 'paid'");
        server.restoreCopy();
        shard.execute("ALTER TYPE status ADD VALUE 'void'", "UPDATE item SET status = 'void'");
        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        waitUntilEqual(shard, "TABLE item");
        assertThatThrownBy(() -> queryMirror(shard, "TABLE report")).hasMessageContaining("paid");
    }

    @Test
    void keptDdlOfALaterTransactionDoesNotProveALostColumn() throws Exception {
        TestPostgres server = startMirroring(TestPostgres.NEWEST_VERSION);
        try (Connection migration = shard.connect()) {
            Sql.execute(migration, "BEGIN; ALTER TABLE item ADD rating int DEFAULT 5");
            shard.execute("CREATE TABLE other (id int PRIMARY KEY)");
            try (TestPostgres standby = server.createStandby()) {
                standby.promote();
                Sql.execute(migration, "COMMIT");
                assertEqualAfterLoad(shard, "SELECT rating FROM item UNION ALL TABLE other");
                cluster.execute("CREATE VIEW report AS SELECT id, rating FROM item");
                Shard promoted = new Shard(standby.getPort(), shard.name());
                promoted.execute(
                        "ALTER TABLE item ADD salary int DEFAULT 90000", "ALTER TABLE item RENAME id TO item_id");
                cluster.execute("ALTER SOURCE %s CONNECTION '%s' RELOAD".formatted(shard.name(), promoted.formatUrl()));
                waitUntilEqual(promoted, "SELECT item_id, salary FROM item");
                assertThatThrownBy(() -> queryMirror(promoted, "SELECT rating FROM report"))
                        .hasMessageContaining("dropped");
                assertThat(queryMirror(promoted, "SELECT id FROM report")).containsExactly("1");
            }
        }
    }

    @Test
    void columnThatTakesTheNumberOfALostOneIsNoRename() throws Exception {
        TestPostgres server = startMirroring(TestPostgres.NEWEST_VERSION);
        server.saveCopy();
        shard.execute("ALTER TABLE item ADD rating int DEFAULT 5");
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.execute("CREATE VIEW report AS SELECT id, rating FROM item");
        server.restoreCopy();
        shard.execute("ALTER TABLE item ADD salary int DEFAULT 90000", "ALTER TABLE item RENAME id TO item_id");
        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        assertEqualAfterLoad(shard, "SELECT count(*) FROM item");
        assertEqualAfterLoad(shard, "TABLE item");
        assertThatThrownBy(() -> queryMirror(shard, "SELECT rating FROM report"))
                .hasMessageContaining("dropped");
        assertThat(queryMirror(shard, "SELECT id FROM report")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void restoredServerIsAnErrorUntilTheSourceIsReloaded(int version) throws Exception {
        TestPostgres server = startMirroring(version);
        server.saveCopy();
        shard.execute("INSERT INTO item VALUES (2, 'lost')");
        assertEqualNow(shard, "TABLE item");
        server.restoreCopy();
        shard.execute(
                "INSERT INTO item VALUES (3, 'new')",
                "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 4000000))");

        waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("diverged", "lacks the record", "RELOAD"));
        cluster.getProcesses().kill();
        cluster.startStoppedNodes();
        waitUntil(() -> assertThat(queryStatus(shard, "state, error"))
                .startsWith("error|")
                .contains("lacks the record"));

        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        assertEqualAfterLoad(shard, "TABLE item");
        assertThat(queryMirror(shard, "SELECT id FROM item")).containsExactlyInAnyOrder("1", "3");
        assertThat(shard.queryRows(LIST_SLOTS)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void oneStatementRepairsASwitchoverWithoutASlot(int version) throws Exception {
        try (TestPostgres standby = startMirroring(version).createStandby()) {
            standby.promote();
            Shard promoted = new Shard(standby.getPort(), shard.name());
            promoted.execute("UPDATE item SET note = 'promoted'");
            String statement = "ALTER SOURCE %s CONNECTION '%s'".formatted(shard.name(), promoted.formatUrl());
            assertThatThrownBy(() -> cluster.execute(statement)).hasMessageContainingAll("does not exist", "RELOAD");

            cluster.execute(statement + " RELOAD");
            assertEqualAfterLoad(promoted, "TABLE item");
            promoted.execute("INSERT INTO item VALUES (2, 'b')");
            assertEqualNow(promoted, "TABLE item");
            assertThat(shard.queryRows(LIST_SLOTS)).isEmpty();
        }
    }

    @Test
    void sourceLeavesAFormerPrimaryThatKeepsRunning() throws Exception {
        try (TestPostgres primary = new TestPostgres();
                TestPostgres standby = primary.createStandby()) {
            shard = Shard.create(primary, shard.name());
            shard.execute(CREATE_TABLE);
            Shard promoted = new Shard(standby.getPort(), shard.name());
            waitUntil(() -> promoted.execute("TABLE item"));
            cluster.execute(shard.formatCreateSource().replace("@", "@127.0.0.1:" + standby.getPort() + ","));
            assertEqualAfterLoad(shard, "TABLE item");
            standby.promote();
            waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("RELOAD"));
        }
    }

    @Test
    void promotedStandbyWithTheSlotContinuesWithoutAReload() throws Exception {
        try (TestPostgres primary = new TestPostgres();
                TestPostgres standby = primary.createStandby()) {
            shard = Shard.create(primary, shard.name());
            shard.execute(
                    CREATE_TABLE,
                    "SELECT pg_create_physical_replication_slot('standby')",
                    "ALTER SYSTEM SET synchronized_standby_slots = standby",
                    "SELECT pg_reload_conf()");
            Shard promoted = new Shard(standby.getPort(), shard.name());
            waitUntil(() -> promoted.execute(
                    "ALTER SYSTEM SET primary_slot_name = standby",
                    "ALTER SYSTEM SET hot_standby_feedback = on",
                    "ALTER SYSTEM SET sync_replication_slots = on",
                    "SELECT pg_reload_conf()"));
            cluster.execute(shard.formatCreateSource());
            assertEqualAfterLoad(shard, "TABLE item");
            waitUntil(() -> {
                shard.execute("SELECT pg_log_standby_snapshot()");
                assertThat(promoted.queryRows(LIST_SLOTS + " AND NOT temporary"))
                        .hasSize(1);
            });

            primary.kill();
            standby.promote();
            waitUntil(() -> assertThat(queryStatus(shard, "state")).isEqualTo("error"));
            long changeCount = countChanges(shard);
            promoted.execute("INSERT INTO item VALUES (2, 'b')");
            cluster.execute("ALTER SOURCE %s CONNECTION '%s'".formatted(shard.name(), promoted.formatUrl()));
            assertEqualNow(promoted, "TABLE item");
            waitUntil(() -> assertThat(countChanges(shard)).isEqualTo(changeCount + 1));
        }
    }

    @Test
    void databaseMovesToAServerWhoseOidsMeanOtherTables() throws Exception {
        try (TestPostgres first = new TestPostgres();
                TestPostgres second = new TestPostgres()) {
            shard = Shard.create(first, shard.name());
            shard.execute(CREATE_TABLE, CREATE_TABLE.replace("item", "other"));
            cluster.execute(shard.formatCreateSource() + "; CREATE USER reader; GRANT SELECT ON item TO reader");
            assertEqualAfterLoad(shard, "TABLE item UNION ALL TABLE other");
            Shard moved = Shard.create(second, shard.name());
            moved.execute(
                    CREATE_TABLE.replace("item", "other"),
                    "CREATE TABLE item (note text, id int PRIMARY KEY); INSERT INTO item VALUES ('moved', 5)");

            cluster.execute("ALTER SOURCE %s CONNECTION '%s' RELOAD".formatted(shard.name(), moved.formatUrl()));
            assertEqualAfterLoad(moved, "SELECT item.id, item.note, other.* FROM item, other");
            assertThat(
                            cluster.queryRows(
                                    "SELECT has_table_privilege('reader', 'item', 'SELECT'), has_table_privilege('reader', 'other', 'SELECT')"))
                    .containsExactly("t|f");
        }
    }

    @Test
    void viewKeepsItsColumnOnAServerWithOtherColumnNumbers() throws Exception {
        try (TestPostgres first = new TestPostgres();
                TestPostgres second = new TestPostgres()) {
            String script =
                    "CREATE TABLE item (id int PRIMARY KEY, %s); INSERT INTO item (id, price, cost) VALUES (1, 100, 60)";
            shard = Shard.create(first, shard.name());
            shard.execute(script.formatted("price int, cost int"));
            cluster.execute(shard.formatCreateSource());
            assertEqualAfterLoad(shard, "TABLE item");
            cluster.execute("CREATE VIEW report AS SELECT price FROM item");
            Shard moved = Shard.create(second, shard.name());
            moved.execute(script.formatted("cost int, price int"), "UPDATE item SET price = 101");

            cluster.execute("ALTER SOURCE %s CONNECTION '%s' RELOAD".formatted(shard.name(), moved.formatUrl()));
            assertEqualAfterLoad(moved, "SELECT price, cost FROM item");
            assertThat(queryMirror(moved, "TABLE report")).containsExactly("101");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiedClusterTouchesOnlyItsOwnSlot(boolean isFromBackup) throws Exception {
        startMirroring(18);
        List<String> originalSlots = shard.queryRows(LIST_SLOTS);
        String leaderNodeId = queryStatus(shard, "leader_node_id");
        String listSenders = LIST_SLOTS.replace("slot_name", "active_pid");
        List<String> senderPids = shard.queryRows(listSenders);
        Path directory = Files.createTempDirectory("livemirror-copy");
        if (isFromBackup) {
            String backups = directory.resolve("backups").toString();
            Commands.runLivemirror(
                            "backup",
                            "--server",
                            "127.0.0.1:" + cluster.getNode(1).httpPort(),
                            "--to",
                            backups)
                    .requireSuccess();
            Commands.runLivemirror(
                            "restore",
                            "--from",
                            backups,
                            "--to",
                            directory.resolve("objects").toString())
                    .requireSuccess();
        } else {
            String objects = cluster.getDirectory().resolve("objects").toString();
            Commands.run(new ProcessBuilder("cp", "-a", objects, directory.toString()), "")
                    .requireSuccess();
        }
        try (TestCluster copy = new TestCluster(directory, 3, "1g")) {
            assertThat(copy.queryRows("SELECT state, error FROM system.sources").getFirst())
                    .startsWith("paused|")
                    .contains("RESUME");
            assertThatThrownBy(() -> copy.execute("ALTER SOURCE %s RELOAD".formatted(shard.name())))
                    .hasMessageContaining("is paused");
            assertThat(shard.queryRows(LIST_SLOTS)).isEqualTo(originalSlots);

            Commands.runLivemirror(
                            "admin",
                            "recover",
                            "--server",
                            "127.0.0.1:" + copy.getNode(1).httpPort())
                    .requireSuccess();
            copy.execute("ALTER SOURCE %s RESUME".formatted(shard.name()));
            shard.execute("INSERT INTO item VALUES (2, 'b')");
            waitUntil(() -> assertThat(copy.queryRows("TABLE item")).containsExactlyInAnyOrder("1|a", "2|b"));
            assertThat(shard.queryRows(LIST_SLOTS)).hasSize(2);
            copy.execute("DROP SOURCE " + shard.name());
        }
        assertThat(shard.queryRows(LIST_SLOTS)).isEqualTo(originalSlots);
        assertEqualNow(shard, "TABLE item");
        if (!shard.queryRows(listSenders).equals(senderPids)) {
            assertThat(queryStatus(shard, "leader_node_id"))
                    .as("only a new leader replaces the WAL sender")
                    .isNotEqualTo(leaderNodeId);
        }
    }

    @ParameterizedTest
    @CsvSource({"15, SQL_ASCII, e9", "18, SQL_ASCII, e9", "18, WIN1252, 81"})
    void invalidByteFailsOnlyItsTable(int version, String encoding, String invalidByte) throws Exception {
        shard = new Shard(getServer(version).getPort(), shard.name() + "_encoded");
        try (Connection connection = getServer(version).connect()) {
            Sql.execute(
                    connection,
                    "CREATE DATABASE %s TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C' ENCODING '%s'"
                            .formatted(shard.name(), encoding));
        }
        shard.execute(
                "CREATE PUBLICATION mirror FOR ALL TABLES",
                CREATE_TABLE,
                "CREATE TABLE other (id int PRIMARY KEY, größe text)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item UNION ALL TABLE other");

        shard.execute(
                "INSERT INTO item VALUES (2, convert_from('\\x63%s', '%s'))".formatted(invalidByte, encoding),
                "INSERT INTO other VALUES (1, 'café €')");
        assertEqualNow(shard, "TABLE other");
        assertTableFails(shard, "item", "byte sequence");
        shard.execute("UPDATE item SET note = 'é'");
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(shard.name()));
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void snapshotAdvancesWithoutThePublicationAndTheRowsReturnWithIt(int version) throws Exception {
        startMirroring(version);
        shard.execute(
                "DROP PUBLICATION mirror",
                "INSERT INTO item VALUES (2, 'b')",
                "CREATE PUBLICATION mirror FOR ALL TABLES");
        waitUntilEqual(shard, "TABLE item");

        shard.execute("DROP PUBLICATION mirror", "DELETE FROM item WHERE id = 1");
        assertTableFails(shard, "item", "does not exist");
        shard.execute("CREATE PUBLICATION mirror FOR ALL TABLES");
        assertEqualAfterLoad(shard, "TABLE item");
        waitUntil(() -> assertThat(queryStatus(shard, "state")).isEqualTo("active"));
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void foreignMessagesAreIgnoredAndAnOversizedRowFailsOnlyItsTable(int version) throws Exception {
        startMirroring(version);
        shard.execute(
                """
                SELECT pg_logical_emit_message(is_transactional, slot_name, content)
                FROM pg_replication_slots, unnest('{t,f}'::bool[]) is_transactional,
                     unnest(ARRAY['', 'text', '99999999999999999']) content""",
                "SELECT pg_logical_emit_message(false, 'large', repeat('x', 70000000))",
                "INSERT INTO item VALUES (2, 'b')");
        assertEqualNow(shard, "TABLE item");

        shard.execute("INSERT INTO item VALUES (3, repeat('x', 500000000))");
        assertTableFails(shard, "item", "exceeds the limit");
        shard.execute("DELETE FROM item WHERE id = 3");
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 18})
    void commitsFinishWhenEveryReceiverCanBeTheSynchronousStandby(int version) throws Exception {
        startMirroring(version);
        shard.execute("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()");
        try (Connection connection = shard.connect()) {
            assertThat(Commands.runLivemirror("source", "check", shard.formatUrl())
                            .requireFailure())
                    .contains("synchronous_standby_names");
            connection.setNetworkTimeout(Runnable::run, 60_000);
            // The session ends as soon as it has released the commit, which must not have advanced the slot.
            Sql.execute(
                    connection,
                    "BEGIN; INSERT INTO item VALUES (2, 'b'); COMMIT; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'livemirror'");
            Sql.execute(connection, "ALTER TABLE item ADD size int DEFAULT 4; INSERT INTO item VALUES (3, 'c', 5)");
            Sql.execute(connection, "ALTER TABLE item ADD doubled int GENERATED ALWAYS AS (2 * id) STORED");
            waitUntilEqual(shard, "TABLE item");
            Sql.execute(connection, "INSERT INTO item VALUES (4)");
            Sql.execute(connection, "INSERT INTO item VALUES (5)");
            waitUntil(() -> assertThat(shard.queryRows("SELECT DISTINCT sync_state FROM pg_stat_replication"))
                    .containsExactly("async"));
            assertEqualAfterLoad(shard, "TABLE item");
        } finally {
            shard.execute("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "jsonb; repeat('[', 5000) || repeat(']', 5000)",
                "json; '\"\\u0000\\ud800\"'",
                "numeric; repeat('9', 131072)",
                "text; repeat('x', 40000000)",
                "int[]; '[-5:-5][2:3]={{1,NULL}}'",
                "interval; '-infinity'",
                "date; '5874897-12-31'"
            })
    void extremeValueLeavesOtherTablesCurrent(String type, String value) throws Exception {
        startMirroring(18);
        shard.execute("CREATE TABLE extreme (id int PRIMARY KEY, value %s)".formatted(type));
        waitUntilEqual(shard, "TABLE extreme");
        shard.execute(
                "INSERT INTO extreme VALUES (1, (%s)::%s)".formatted(value, type), "INSERT INTO item VALUES (2, 'b')");
        assertEqualNow(shard, "TABLE item");
    }

    @Test
    void sourceIsActivatedOnlyWhenQueriesCanReadIt() throws Exception {
        cluster.execute("CREATE SOURCE idle WITH (staged = true)");
        waitUntil(() -> assertThatThrownBy(() -> cluster.execute("ALTER SOURCE idle ACTIVATE"))
                .hasMessageContaining("no watermark"));

        String activate = "ALTER SOURCE %s ACTIVATE".formatted(shard.name());
        shard.execute(
                "CREATE TABLE event (id int PRIMARY KEY, due timestamp); INSERT INTO event SELECT generate_series(1, 5000)");
        cluster.execute(shard.formatCreateSource() + " WITH (staged = true, load_rows_per_second = 10)");
        assertThatThrownBy(() -> cluster.execute(activate)).hasMessageContaining("cannot be activated");
        waitUntil(() ->
                assertThatThrownBy(() -> cluster.execute(activate)).hasMessageContainingAll("it is loading", "event"));

        // The load holds a lock on the table, and must release it.
        shard.execute("SET lock_timeout = '1min'; TRUNCATE event; INSERT INTO event VALUES (1, '294270-01-01')");
        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        waitUntil(() -> assertThatThrownBy(() -> cluster.execute(activate)).hasMessageContaining("it has failed"));
        shard.execute("UPDATE event SET due = NULL");
        waitUntil(() -> cluster.execute(activate));
        assertEqualNow(shard, "TABLE event");
    }

    private static TestPostgres getServer(int version) {
        return version == TestPostgres.OLDEST_VERSION ? oldestPostgres : postgres;
    }

    private TestPostgres startMirroring(int version) throws Exception {
        shard = Shard.create(getServer(version), shard.name() + "_" + version);
        shard.execute(CREATE_TABLE);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        return getServer(version);
    }
}
