package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A source FROM KAFKA answers only for the snapshots, runs, settings and tables that it can prove. */
class KafkaProofTest extends KafkaTestBase {
    private static final String OTHER_UUID = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa";

    @Test
    void postgresSnapshotsAndRunsNeedProofs() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            for (String name : List.of("a_first", "expired", "filtered", "secured", "z_last")) {
                shard.execute("CREATE TABLE @ (@_id int PRIMARY KEY); INSERT INTO @ SELECT generate_series(1, 30)"
                        .replace("@", name));
            }
            shard.execute("""
                    CREATE TABLE member (email text NOT NULL, is_deleted bool); CREATE UNIQUE INDEX ON member (email) WHERE NOT is_deleted;
                    INSERT INTO member VALUES ('a', true), ('a', false);
                    CREATE TABLE line (number int PRIMARY KEY, quantity int NOT NULL); ALTER TABLE line REPLICA IDENTITY FULL; INSERT INTO line VALUES (0, 3);
                    CREATE TABLE root (code int PRIMARY KEY) PARTITION BY LIST (code); CREATE TABLE leaf PARTITION OF root DEFAULT; INSERT INTO root VALUES (1);
                    CREATE ROLE debezium LOGIN REPLICATION; GRANT pg_read_all_data TO debezium;
                    CREATE POLICY visible ON secured USING (secured_id < 5); ALTER TABLE secured ENABLE ROW LEVEL SECURITY""");
            String settings = "database.user=debezium\nsnapshot.include.collection.list=public.(?!filtered).*\n";
            configureConnector(shard, settings);
            kafka.restartWorker();
            String topic = shard.name() + ".public.expired";
            waitUntil(() -> assertThat(kafka.readRecords(shard.name()))
                    .filteredOn(sent -> sent.topic().equals(topic))
                    .hasSize(30));
            try (Admin admin = kafka.openAdmin()) {
                admin.deleteRecords(IntStream.range(0, 2)
                                .boxed()
                                .collect(Collectors.toMap(
                                        index -> new TopicPartition(topic, index),
                                        _ -> RecordsToDelete.beforeOffset(-1))))
                        .all()
                        .get();
            }
            assertThatThrownBy(() -> cluster.execute(formatCreateSource(shard).replaceFirst("\\?connect[^']*", "")))
                    .hasMessageContaining("add ?connect.url=");
            cluster.execute(formatCreateSource(shard));
            assertEqualAfterLoad(shard, "TABLE a_first");
            shard.execute("INSERT INTO filtered VALUES (0); DELETE FROM line; INSERT INTO root VALUES (2)");
            assertRefused("expired", "of the 30 rows of Debezium's snapshot");
            assertRefused("filtered", "outside Debezium's filters or its snapshot");
            assertRefused("secured", "row-level security");
            assertRefused("member", "is not unique");
            assertThat(queryMirror("TABLE line")).isEmpty();
            assertThat(queryMirror("TABLE leaf")).containsExactlyInAnyOrder("1", "2");
            assertThatThrownBy(() -> queryMirror("TABLE root")).hasMessageContaining("does not exist");
            shard.execute(
                    "CREATE TABLE staged (staged_id int PRIMARY KEY); INSERT INTO staged VALUES (1); ALTER TABLE staged RENAME TO renamed; INSERT INTO renamed VALUES (2)");
            assertRefused("renamed", "dropped, renamed or replaced");
            shard.execute(
                    "CREATE UNLOGGED TABLE logged (logged_id int PRIMARY KEY); INSERT INTO logged VALUES (1); ALTER TABLE logged SET LOGGED; INSERT INTO logged VALUES (2)");
            assertRefused("logged", "created and rewritten");
            shard.execute("""
                    CREATE TABLE note (note_id int PRIMARY KEY, body text, rounded numeric(5, -2)); INSERT INTO note VALUES (1, 'old', 12300)""");
            assertEqualAfterLoad(shard, "SELECT rounded::text FROM note");
            shard.execute("UPDATE note SET body = '__debezium_unavailable_value'");
            assertRefused("note", "__debezium_unavailable_value");

            // The worker is killed inside a snapshot, and then streams from its former offset.
            kafka.stopConnector(shard.name());
            try (Connection lockHolder = shard.connect()) {
                Sql.execute(lockHolder, "BEGIN; LOCK TABLE z_last");
                restartWorker(shard, settings + "snapshot.mode=always");
                waitUntil(() -> assertThat(shard.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted"))
                        .isNotEmpty());
                kafka.killWorker();
            }
            restartWorker(shard, settings);
            // Debezium repeats the snapshot if it has stored one of its offsets, which is unproven with an existing
            // slot.
            waitUntil(() -> assertThat(
                            queryStatus(shard, "watermark > now() - interval '1 s' OR error LIKE '%existing slot%'"))
                    .isEqualTo("t"));
            assertThat(cluster.queryRows("SELECT count(*) FROM z_last")).containsExactly("30");
            takeNewSnapshot(shard);
            assertEqualAfterLoad(shard, "TABLE expired");
            assertEqualAfterLoad(shard, "TABLE z_last");

            // A running transaction can have its commit before the position of a snapshot with an existing slot.
            kafka.stopConnector(shard.name());
            try (Connection writer = shard.connect()) {
                Sql.execute(writer, "BEGIN; INSERT INTO z_last VALUES (0)");
                // This leaves the slot behind the end of the WAL.
                shard.execute("CHECKPOINT");
                restartWorker(shard, settings + "snapshot.mode=always");
                waitForError(shard, "with an existing slot");
            }
            // A stop stores the offset of the snapshot's end. Without it, the next runs can repeat the snapshot.
            kafka.stopConnector(shard.name());
            restartWorker(shard, settings + "skipped.operations=d");
            waitForError(shard, "set skipped.operations=none");
            restartWorker(shard, settings);
            waitForError(shard, "no complete snapshot");
            takeNewSnapshot(shard);
            shard.execute("DELETE FROM z_last WHERE z_last_id = 1");
            assertEqualAfterLoad(shard, "TABLE z_last");

            // A heartbeat's connection can outlast the stream's, and then finds the slot inactive without a snapshot.
            kafka.stopConnector(shard.name());
            waitUntil(() -> assertThat(shard.queryRows("SELECT 1 FROM pg_replication_slots WHERE active"))
                    .isEmpty());
            shard.execute("SET ROLE debezium; "
                    + formatManualSettings(shard)
                            .replace("\\\n", "")
                            .replaceFirst("(?s).*heartbeat.action.query=", ""));
            kafka.sendRequest("PUT", shard.name() + "/resume");
            assertThat(queryMirror("SELECT count(*) FROM z_last")).containsExactly("29");

            // The heartbeat's large object returns to an earlier value, as in a restore.
            String linkOid = "hashtext('debezium %s')::oid".formatted(shard.name());
            String link =
                    shard.queryRows("SELECT lo_get(%s)".formatted(linkOid)).getFirst();
            waitUntil(() -> assertThat(shard.queryRows(
                            "SELECT position(substr('%s'::bytea, 1, 36) IN lo_get(%s))".formatted(link, linkOid)))
                    .containsExactly("0"));
            queryMirror("TABLE z_last");
            kafka.stopConnector(shard.name());
            shard.execute("SELECT lo_put(%s, 0, '%s')".formatted(linkOid, link));
            kafka.sendRequest("PUT", shard.name() + "/resume");
            waitForError(shard, "as after a restore");
            takeNewSnapshot(shard);
            assertEqualAfterLoad(shard, "TABLE z_last");

            // An existing slot at the end of the WAL has the snapshot's position, as a new one does.
            kafka.stopConnector(shard.name());
            waitUntil(() -> kafka.sendRequest("DELETE", shard.name() + "/offsets"));
            try (Connection writer = shard.connect()) {
                Sql.execute(writer, "BEGIN; INSERT INTO z_last VALUES (0)");
                shard.execute("CHECKPOINT");
                waitUntil(() ->
                        shard.execute("SELECT pg_replication_slot_advance(current_database(), pg_current_wal_lsn())"));
                kafka.sendRequest("PUT", shard.name() + "/resume");
                waitForError(shard, "with an existing slot");
            }
            takeNewSnapshot(shard);
            assertEqualAfterLoad(shard, "TABLE z_last");

            kafka.stopConnector(shard.name());
            shard.execute("DELETE FROM z_last WHERE z_last_id = 2");
            waitUntil(() -> kafka.sendRequest("DELETE", shard.name() + "/offsets"));
            dropSlot(shard);
            restartWorker(shard, settings + "snapshot.mode=no_data");
            waitUntil(() -> assertThat(queryStatus(shard, "error"))
                    .containsAnyOf("slot was replaced", "loss of Debezium's slot"));
        }
    }

    @Test
    void mysqlStatementsAndRunsNeedProofs() throws Exception {
        // Each line has a table's columns after its key, and the statements after which it must fail.
        List<String[]> cases = """
                a int) | DROP TABLE @
                a int) | CREATE TABLE @_next LIKE @; RENAME TABLE @ TO @_old, @_next TO @
                a int) | RENAME TABLE @ TO other.@
                a int) PARTITION BY HASH (id) PARTITIONS 2 | ALTER TABLE @ TRUNCATE PARTITION p1
                a int) | ALTER TABLE @ DROP a; ALTER TABLE @ ADD a int
                a int AS (id * 2) STORED) | ALTER TABLE @ MODIFY a int AS (id * 3) STORED
                a enum('new') DEFAULT 'new') | ALTER TABLE @ MODIFY a enum('NEW')
                a int) | ALTER TABLE @ ADD FOREIGN KEY (a) REFERENCES item (id) ON DELETE CASCADE
                a varchar(3) CHARSET koi8u) | UPDATE @ SET a = 'ї'
                a enum('a\\\\b')) | UPDATE @ SET a = 1
                """.lines().map(line -> line.split(" \\| ", -1)).toList();
        try (TestMysql mysql = new TestMysql()) {
            MysqlShard shard = createShard(mysql);
            shard.execute("""
                    CREATE TABLE item (id int PRIMARY KEY, amount int, note text, state enum('a,b', 'c''d')); INSERT INTO item VALUES (1, 1, '', 1);
                    CREATE TABLE keyed (keyed_id int PRIMARY KEY, customer_id int NOT NULL); INSERT INTO keyed VALUES (1, 7), (2, 7);
                    CREATE DATABASE other; CREATE TABLE other.item LIKE item""");
            for (int index = 0; index < cases.size(); index++) {
                shard.execute(("CREATE TABLE @ (id int PRIMARY KEY, " + cases.get(index)[0]
                                + "; INSERT INTO @ (id) VALUES (1)")
                        .replace("@", "t" + index));
            }
            String settings = """
                    database.include.list=%1$s,other
                    message.key.columns=%1$s.keyed:customer_id
                    schema.history.internal=io.debezium.storage.kafka.history.KafkaSchemaHistory
                    schema.history.internal.kafka.bootstrap.servers=%2$s
                    schema.history.internal.kafka.topic=%1$s.schema.history
                    """.formatted(shard.name(), kafka.formatUrl("").replaceAll("kafka://|/\\?.*", ""));
            restartWorker(shard, settings);
            cluster.execute(formatCreateSource(shard));
            assertEqualAfterLoad(shard, "TABLE item");
            assertRefused("keyed", "is not unique");
            for (int index = 0; index < cases.size(); index++) {
                String name = "t" + index;
                assertThat(queryMirror("SELECT id FROM " + name)).containsExactly("1");
                shard.execute(cases.get(index)[1].replace("@", name));
                assertRefused(name, "take a new snapshot");
            }
            shard.execute("""
                    TRUNCATE other.item; ANALYZE TABLE item; CREATE INDEX by_amount ON item (amount);
                    ALTER TABLE item MODIFY amount bigint, MODIFY state enum('a,b', 'c''d', 'e'); UPDATE item SET amount = 1e12;
                    ALTER TABLE item ADD created_at timestamp NOT NULL DEFAULT CURRENT_TIMESTAMP;
                    CREATE TABLE copied (PRIMARY KEY (copy_id)) SELECT id AS copy_id FROM item""");
            // A replica fills a gap in its GTIDs with the original times, and one commit is dated in the future.
            for (Map.Entry<Integer, Integer> commit :
                    List.of(Map.entry(1, -90), Map.entry(3, -70), Map.entry(2, -80), Map.entry(4, 3600))) {
                shard.execute("""
                        SET original_commit_timestamp = %d; SET gtid_next = '%s:%d'; INSERT INTO item (id) VALUES (1%3$d); SET gtid_next = AUTOMATIC""".formatted(
                                System.currentTimeMillis() * 1000 + commit.getValue() * 1_000_000L,
                                OTHER_UUID,
                                commit.getKey()));
            }
            assertThat(queryMirror("SELECT id, amount, state FROM item"))
                    .hasSize(5)
                    .containsExactlyInAnyOrderElementsOf(shard.queryRows("SELECT id, amount, state FROM item"));
            assertThat(queryMirror("TABLE copied")).containsExactly("1");
            shard.execute("""
                    CREATE TABLE aliased (serial_id SERIAL PRIMARY KEY, a INT1, b REAL, c NATIONAL VARCHAR(3), d INT SIGNED, e NUMERIC(5,2) UNSIGNED, f LONG, g text CHARSET koi8u);
                    INSERT INTO aliased VALUES (1, TRUE, 1.2345678901234, 'é', -1, 1.5, 'x', 'я');
                    CREATE TABLE flagged (flagged_id int PRIMARY KEY, flag BOOLEAN); INSERT INTO flagged VALUES (1, 5);
                    CREATE TABLE document (document_id int PRIMARY KEY, content json); INSERT INTO document VALUES (1, '[1e30]');
                    CREATE TABLE note (note_id int PRIMARY KEY, hit_count int, body text); INSERT INTO note VALUES (1, 0, 'hello')""");
            assertThat(queryMirror("TABLE aliased")).containsExactly("1|1|1.2345678901234|é|-1|1.50|x|я");
            assertThat(queryMirror("TABLE flagged")).containsExactly("1");
            assertThat(queryMirror("SELECT content->>0 FROM document")).containsExactly("1" + "0".repeat(30));

            stopConnectorAfterCommit(shard);
            String beatSql = "SELECT beat_count FROM heartbeat";
            List<String> lastBeat = shard.queryRows(beatSql);
            shard.execute("DELETE FROM item WHERE id = 11");
            waitUntil(() -> assertThat(shard.queryRows(beatSql)).isNotEqualTo(lastBeat));
            waitUntil(() -> kafka.sendRequest("DELETE", shard.name() + "/offsets"));
            restartWorker(shard, settings + "snapshot.mode=no_data");
            waitUntil(() -> assertThat(queryStatus(shard, "error")).contains("does not continue"));
            kafka.waitForStoredOffset(shard.name());
            shard.execute("SET GLOBAL binlog_row_image = NOBLOB");
            restartWorker(shard, settings + "snapshot.mode=always");
            assertEqualAfterLoad(shard, "SELECT id FROM item");
            shard.execute("UPDATE note SET hit_count = 1");
            assertThat(queryMirror("TABLE note")).containsExactly("1|1|hello");
            assertEqualAfterLoad(shard, "TABLE t4");
            assertThat(queryMirror("TABLE flagged")).containsExactly("1|5");

            shard.execute("SET GLOBAL binlog_row_value_options = PARTIAL_JSON");
            // The watermark stops at the next heartbeat, which can precede the present, so this query does not wait.
            waitUntil(() -> assertThatThrownBy(() -> cluster.queryRows("TABLE t4"))
                    .hasFieldOrPropertyWithValue("SQLState", "55000")
                    .hasMessageContaining("binlog_row_value_options"));
        }
    }

    /** A stop inside a heartbeat's transaction would lose its END, which is another error. */
    private void stopConnectorAfterCommit(MysqlShard shard) throws Exception {
        try (Connection connection = shard.connect()) {
            Sql.execute(connection, "LOCK TABLES heartbeat READ");
            String gtid = shard.queryRows(
                            "SELECT concat(@@server_uuid, ':', substring_index(gtid_subtract(@@gtid_executed, '%s:1-4'), '-', -1))"
                                    .formatted(OTHER_UUID))
                    .getFirst();
            waitUntil(() -> assertThat(kafka.readRecords(shard.name()))
                    .anyMatch(sent ->
                            String.valueOf(sent.value()).contains("\"status\":\"END\",\"id\":\"%s\"".formatted(gtid))));
            kafka.stopConnector(shard.name());
        }
    }

    private void restartWorker(SourceShard shard, String settings) throws Exception {
        configureConnector(shard, settings);
        kafka.restartWorker();
    }
}
