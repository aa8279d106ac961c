package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checking, staging, moving, comparing, finishing and dropping a source, and the loss of its slot. */
class SourceLifeCycleTest extends MirrorTestBase {
    private static final String COUNT_SLOTS =
            "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()";

    @BeforeEach
    void createTable() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'a'), (2, 'b')");
    }

    @Test
    void checkNamesEachProblemAndItsFix() throws Exception {
        assertThat(Commands.runLivemirror("source", "check", shard.formatUrl()).requireSuccess())
                .contains("Published tables: 1");
        shard.execute(
                "CREATE TABLE keyless (id int); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE); CREATE USER weak");
        String url = shard.formatUrl().replace("postgres:", "weak:");
        assertThat(Commands.runLivemirror("source", "check", url).requireFailure())
                .contains("\"keyless\" has no key", "NOT DEFERRABLE", "ALTER ROLE weak REPLICATION", "grant it SELECT")
                .doesNotContain("secret");
        assertThatThrownBy(() -> cluster.execute(shard.formatCreateSource()))
                .hasMessageContaining("\"keyless\" has no key");
        assertThatThrownBy(() -> cluster.execute(shard.formatCreateSource().replace("'mirror'", "'other'")))
                .hasMessageContaining("CREATE PUBLICATION");
        assertThatThrownBy(() -> cluster.execute(shard.formatCreateSource().replace("/shard", "/missing")))
                .hasMessageContaining("does not exist")
                .hasMessageNotContaining("secret");
        assertThat(shard.queryRows(COUNT_SLOTS)).containsExactly("0");
    }

    @Test
    void copyOfTheClusterCannotDropTheSlotOfAnIdleServer() throws Exception {
        cluster.execute(shard.formatCreateSource());
        waitUntil(() -> assertThat(cluster.queryRows("SELECT id FROM item")).hasSize(2));
        String[] nameParts = shard.queryRows(
                        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()")
                .getFirst()
                .split("_", -1);
        ReplicationSlot slot = new ReplicationSlot(nameParts[1], Integer.parseInt(nameParts[2]), 0);
        try (SourceConnection connection = new SourceServer(shard.formatUrl()).connect(SourceServer.Purpose.CONTROL)) {
            assertThatThrownBy(() -> slot.dropSlot(connection))
                    .hasMessageContaining("in use by a copy of this cluster");
        }
    }

    @Test
    void checkAndCreateNameReferenceTablesOpaqueColumnsAndCollations() throws Exception {
        Shard second = createShard();
        for (Shard database : List.of(shard, second)) {
            database.execute("""
    CREATE COLLATION german (provider = icu, locale = 'de');
    CREATE TABLE depot (id int PRIMARY KEY, city text COLLATE german, code text, area box);
    INSERT INTO depot VALUES (1, 'Ulm', 'U');
    CREATE TABLE parcel (id text PRIMARY KEY, depot_id int REFERENCES depot);
    INSERT INTO parcel VALUES (current_database(), 1)""");
        }
        assertThat(Commands.runLivemirror("source", "check", shard.formatUrl()).stderr())
                .contains("\"depot\" looks like a reference table", "opaque type box")
                .doesNotContain("parcel", "\"code\"", "\"city\"");

        cluster.execute(shard.formatCreateSource());
        String port = Integer.toString(cluster.getNode(1).sqlPort());
        assertThat(Commands.runLivemirror("sql", "--port", port, "-c", second.formatCreateSource())
                        .stderr())
                .contains("\"depot\" SET REFERENCE SOURCE " + shard.name(), "opaque type box")
                .doesNotContain("parcel");
    }

    @Test
    void stagedSourceJoinsAndLeaves() throws Exception {
        cluster.execute(shard.formatCreateSource() + " WITH (staged = true)");
        waitUntil(() -> assertThat(cluster.queryRows("SELECT state, live_row_count FROM system.tables"))
                .containsExactly("ready|2"));
        assertThat(cluster.queryRows("TABLE item")).isEmpty();
        cluster.execute("ALTER SOURCE %s ACTIVATE".formatted(shard.name()));
        assertEqualAfterLoad(shard, "TABLE item");

        cluster.execute("ALTER SOURCE %s FINISH".formatted(shard.name()));
        assertThat(shard.queryRows(COUNT_SLOTS)).containsExactly("0");
        shard.execute("DELETE FROM item");
        assertThat(cluster.queryRows("TABLE item")).hasSize(2);
    }

    @Test
    void slotAdvancesWhileTheTablesAreIdleAndIsDroppedWithItsSource() throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        createShard().execute("CREATE TABLE elsewhere AS SELECT generate_series(1, 100000)");
        String lsn = shard.queryRows("SELECT pg_current_wal_lsn()").getFirst();
        waitUntil(() -> assertThat(shard.queryRows(COUNT_SLOTS + " AND confirmed_flush_lsn >= '" + lsn + "'"))
                .containsExactly("1"));
        waitUntil(() -> assertThat(queryStatus(shard, "retained_wal_bytes > 0")).isEqualTo("t"));
        cluster.execute("DROP SOURCE " + shard.name());
        assertThat(shard.queryRows(COUNT_SLOTS)).containsExactly("0");
    }

    @Test
    void lostOrAdvancedSlotIsAnErrorAndNeverAGap() throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        String slotName = shard.queryRows(
                        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()")
                .getFirst();
        String stopSender =
                "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = '" + slotName
                        + "'";
        waitUntil(() -> shard.execute(stopSender + "; SELECT pg_drop_replication_slot('" + slotName + "')"));
        shard.execute("DELETE FROM item WHERE id = 1");
        waitUntil(() -> assertThat(queryStatus(shard, "state, error"))
                .startsWith("error|")
                .contains(slotName + " does not exist"));
        shard.execute("SELECT pg_create_logical_replication_slot('" + slotName + "', 'pgoutput')");
        waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("after the saved position"));
        assertThatThrownBy(() -> cluster.queryRows("SELECT /*+ max_staleness(1ms) */ * FROM item"))
                .hasMessageContaining(shard.name());
    }

    @Test
    void pushedValuesSurviveTheReplacementOfTheirColumn() throws Exception {
        cluster.execute(shard.formatCreateSource() + "; CREATE SOURCE pushed");
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.ingest("pushed", """
        {"op":"begin","sequence":1,"commit_timestamp":1}
        {"op":"insert","table":"item","row":{"id":7,"note":"pushed"}}
        {"op":"commit"}
        """).requireSuccess();
        cluster.execute("ALTER SOURCE pushed FINISH");

        for (String step : List.of(
                "ALTER TABLE item ADD next text",
                "UPDATE item SET next = upper(note)",
                "ALTER TABLE item DROP note",
                "ALTER TABLE item RENAME next TO note")) {
            shard.execute(step);
            assertEqualAfterLoad(shard, "TABLE item");
        }
        waitUntil(() ->
                assertThat(cluster.queryRows("TABLE item ORDER BY id")).containsExactly("1|A", "2|B", "7|pushed"));
    }

    @Test
    void objectIdentifiersFollowARename() throws Exception {
        shard.execute(
                "CREATE SCHEMA s; CREATE VIEW s.v AS TABLE item; ALTER TABLE item ADD target regclass; UPDATE item SET target = 's.v'");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        shard.execute("ALTER VIEW s.v RENAME TO w");
        waitUntilEqual(shard, "TABLE item");
    }

    @Test
    void damagedStateIsRepairedOrReplacedByAReload() throws Exception {
        shard.execute("CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE other");
        assertEqualAfterLoad(shard, "TABLE item");
        damageStates();
        waitUntil(() -> assertThat(listStates()).anyMatch(path -> path.toFile().length() > 1));

        cluster.getProcesses().stop();
        damageStates();
        shard.execute("DELETE FROM item WHERE id = 1; DROP TABLE other");
        cluster.startStoppedNodes();
        waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("missing or damaged", "RELOAD"));
        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        assertEqualAfterLoad(shard, "TABLE item");
        assertThat(queryMirror(shard, "TABLE other")).isEmpty();
    }

    @Test
    void reloadOfALostStateFailsAnUnpublishedTable() throws Exception {
        shard.execute("CREATE TABLE refund (id int PRIMARY KEY); INSERT INTO refund VALUES (1)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE refund");
        cluster.getProcesses().stop();
        damageStates();
        shard.execute("DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR TABLE item");
        cluster.startStoppedNodes();
        cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        assertEqualAfterLoad(shard, "TABLE item");
        assertThatThrownBy(() -> queryMirror(shard, "TABLE refund")).hasMessageContaining("is incomplete");
        assertTableFails(shard, "refund", "does not publish");
    }

    @Test
    void reloadOfALostStateContinuesAfterAnInterruption() throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        cluster.getProcesses().stop();
        damageStates();
        cluster.startStoppedNodes();
        try (Connection writer = shard.connect()) {
            // The new slot waits for this transaction, and is completed without its session.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("missing or damaged"));
            cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
            waitUntil(() -> assertThat(
                            shard.queryRows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"))
                    .isNotEmpty());
            cluster.getProcesses().kill();
        }
        cluster.startStoppedNodes();
        assertEqualAfterLoad(shard, "TABLE item");
    }

    private static void damageStates() throws IOException {
        for (Path path : listStates()) {
            Files.writeString(path, "x");
        }
    }

    private static List<Path> listStates() {
        return Stream.of(cluster.getDirectory()
                        .resolve("objects/postgres")
                        .toFile()
                        .listFiles())
                .flatMap(directory -> Stream.of(directory.listFiles((_, name) -> name.matches("[0-9a-f]{16}"))))
                .map(File::toPath)
                .toList();
    }

    @Test
    void connectionMovesOnlyToTheSameHistory() throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        String alterConnection = "ALTER SOURCE " + shard.name() + " CONNECTION '%s'";
        try (TestPostgres unrelated = new TestPostgres()) {
            String url = Shard.create(unrelated, shard.name()).formatUrl();
            assertThatThrownBy(() -> cluster.execute(alterConnection.formatted(url)))
                    .hasMessageContaining("history has diverged");
        }
        cluster.execute(alterConnection.formatted(shard.formatUrl().replace("127.0.0.1", "localhost")));
        shard.execute("UPDATE item SET note = 'moved'");
        assertEqualNow(shard, "TABLE item");
    }

    @Test
    void compareFindsOneDifferentValue() throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        assertThat(compareWith(shard).requireSuccess())
                .isEqualTo("public.item: equal; 2 rows in the source, 2 in the mirror\n");
        Shard other = createShard();
        other.execute("CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'a'), (2, 'c')");
        CommandResult result = compareWith(other);
        result.requireFailure();
        assertThat(result.stdout()).startsWith("public.item: 1 of 65536 key buckets differ");
        CommandResult emptyResult = compareWith(createShard());
        emptyResult.requireFailure();
        assertThat(emptyResult.stdout()).contains("item", "the database does not publish it");
    }

    private CommandResult compareWith(Shard database) throws IOException {
        String port = Integer.toString(cluster.getNode(1).sqlPort());
        return Commands.runLivemirror(
                "source",
                "compare",
                "--port",
                port,
                "--source",
                shard.name(),
                "--publication",
                "mirror",
                database.formatUrl());
    }
}
