package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts Debezium inside transactions. A row above {@code max.request.size} fails its task, which stores the offset of the record before. */
class KafkaRestartTest extends KafkaTestBase {
    private static final String LARGE_VALUE = "repeat('x', 60000)";
    private static final String KEY_UPDATE = "UPDATE item SET id = 9, note = " + LARGE_VALUE;
    private static final String FIRST_ROW_LARGE = "INSERT INTO item VALUES (1, %s)".formatted(LARGE_VALUE);
    private static final String THIRD_ROW_LARGE =
            "INSERT INTO item VALUES (1, 'a'), (2, 'b'), (3, %s), (4, 'd')".formatted(LARGE_VALUE);

    @Test
    void interruptedTransactionIsWholeOrRefused() throws Exception {
        try (TestPostgres postgres = new TestPostgres();
                TestMysql mysql = new TestMysql()) {
            List<SourceShard> intactShards = List.of(createShard(postgres), createShard(postgres), createShard(mysql));
            List<SourceShard> damagedShards =
                    List.of(createShard(postgres), createShard(postgres), createShard(postgres), createShard(mysql));
            List<SourceShard> shards = new ArrayList<>(intactShards);
            shards.addAll(damagedShards);
            for (SourceShard shard : shards) {
                shard.execute("CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item VALUES (0, '')");
            }
            kafka.restartWorker();
            for (SourceShard shard : shards) {
                cluster.execute(formatCreateSource(shard));
            }
            waitUntil(() -> assertEqualRows(shards));

            shards.forEach(shard -> kafka.waitForStoredOffset(shard.name()));
            kafka.killWorker();
            intactShards.get(0).execute(THIRD_ROW_LARGE);
            // With an older slot, Debezium repeats the concurrent transaction, and numbers the remaining changes from
            // 1.
            SourceShard renumberedShard = intactShards.get(1);
            renumberedShard.execute("SELECT pg_copy_logical_replication_slot(current_database(), 'older')");
            executeAroundCommit(renumberedShard, THIRD_ROW_LARGE, "DELETE FROM item WHERE id = 0");
            intactShards.get(2).execute(THIRD_ROW_LARGE);
            // Debezium skips all changes up to the one that follows the concurrent commit.
            executeAroundCommit(damagedShards.get(0), FIRST_ROW_LARGE, "INSERT INTO item VALUES (2, 'b'), (3, 'c')");
            executeAroundCommit(damagedShards.get(1), FIRST_ROW_LARGE, "INSERT INTO item VALUES (2, 'b')");
            // Debezium skips the create that follows the delete.
            damagedShards.get(2).execute(KEY_UPDATE);
            damagedShards.get(3).execute("BEGIN; " + KEY_UPDATE + "; INSERT INTO item VALUES (2, 'b'); COMMIT");
            restartWorker(shards, "producer.override.max.request.size=50000");
            waitUntil(() -> assertThat(kafka.countFailedTasks()).isEqualTo(shards.size()));
            renumberedShard.execute(
                    "SELECT pg_drop_replication_slot(current_database())",
                    "SELECT pg_copy_logical_replication_slot('older', current_database())");
            restartWorker(shards, "");

            for (SourceShard shard : damagedShards) {
                waitForError(shard, "Debezium restarted inside transaction");
                assertThat(hasJustifiedRefusal(shard)).isTrue();
            }
            waitUntil(() -> assertThat(kafka.readRecords(renumberedShard.name()))
                    .anyMatch(sent -> String.valueOf(sent.value()).matches(".*\"op\":\"d\".*")
                            && sent.value().contains("\"total_order\":3")));
            for (SourceShard shard : damagedShards) {
                takeNewSnapshot(shard);
            }
            waitUntil(() -> assertEqualRows(shards));
        }
    }

    private void restartWorker(List<SourceShard> shards, String settings) throws Exception {
        for (SourceShard shard : shards) {
            configureConnector(shard, settings);
        }
        kafka.restartWorker();
    }

    /**
     * Runs one transaction, whose {@code secondSql} directly follows another transaction's commit in the WAL. It rolls back and starts
     * again if a page header or a record of a background process, such as autovacuum, lies between them.
     */
    private static void executeAroundCommit(SourceShard shard, String firstSql, String secondSql) throws SQLException {
        try (Connection first = shard.connect();
                Connection second = shard.connect();
                Connection inspector = ((PostgresShard) shard).server().connect()) {
            Sql.execute(inspector, "CREATE EXTENSION IF NOT EXISTS pg_walinspect");
            waitUntil(() -> {
                Sql.execute(first, "ROLLBACK; BEGIN; " + firstSql);
                String firstXid = queryValue(first, "SELECT pg_current_xact_id()");
                String startLsn = queryValue(inspector, "SELECT pg_current_wal_insert_lsn()");
                String secondXid =
                        queryValue(second, "UPDATE heartbeat SET beat_count = beat_count + 1 RETURNING xmin");
                Sql.execute(first, secondSql);
                // pg_walinspect reads only flushed WAL.
                String endLsn = queryValue(inspector, "SELECT pg_switch_wal()");
                String nextRecordSql = """
                        WITH records AS (SELECT * FROM pg_get_wal_records_info('%s', '%s'))
                        SELECT resource_manager, xid FROM records
                        WHERE start_lsn = (SELECT end_lsn FROM records WHERE record_type = 'COMMIT' AND xid = '%s')""".formatted(startLsn, endLsn, secondXid);
                assertThat(Sql.queryRows(inspector, nextRecordSql)).containsExactly("Heap|" + firstXid);
            });
            Sql.execute(first, "COMMIT");
        }
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        return Sql.queryRows(connection, sql).getFirst();
    }

    private static void assertEqualRows(List<SourceShard> shards) throws Exception {
        for (SourceShard shard : shards) {
            assertThat(queryMirror("SELECT id, note FROM item WHERE _source = '%s'".formatted(shard.name())))
                    .as(shard.name())
                    .containsExactlyInAnyOrderElementsOf(shard.queryRows("SELECT id, note FROM item"));
        }
    }
}
