package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** A migration locks a part of a table, a load locks the table and meets that part, and the migration then needs the table. */
class LoadDeadlockTest extends MirrorTestBase {
    @Test
    void migrationIsNotTheVictim() throws Exception {
        shard.execute(
                """
                CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE item_all PARTITION OF item DEFAULT; INSERT INTO item VALUES (1)""",
                // Only the migration checks for deadlocks, as when its wait began first.
                "ALTER DATABASE " + shard.name() + " SET deadlock_timeout = '1h'");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        try (Connection migration = shard.connect();
                Connection writer = shard.connect()) {
            // The load waits for the transactions that precede it, so the migration must begin during that wait.
            Sql.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD TABLE item");
            waitUntil(() -> assertThat(
                            shard.queryRows(
                                    "SELECT 1 FROM pg_stat_activity WHERE application_name = 'livemirror' AND query LIKE '%pg_snapshot_xmin%'"))
                    .isNotEmpty());
            Sql.execute(
                    migration,
                    "SET deadlock_timeout = '500ms'; BEGIN; LOCK item_all; SAVEPOINT parent; LOCK ONLY item");
            Sql.execute(writer, "COMMIT");
            waitUntil(() -> assertThat(
                            shard.queryRows("SELECT 1 FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted"))
                    .isNotEmpty());
            Sql.execute(migration, "ROLLBACK TO parent; ALTER TABLE item ADD note text DEFAULT 'new'; COMMIT");
        }
        assertEqualAfterLoad(shard, "TABLE item");
    }
}
