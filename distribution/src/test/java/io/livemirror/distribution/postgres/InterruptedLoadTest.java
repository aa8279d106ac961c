package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load that is interrupted more often than it takes still ends, with the source's rows. */
class InterruptedLoadTest extends MirrorTestBase {
    private static final int ROW_COUNT = 2000;
    private static final int MAX_INTERRUPTION_COUNT = 40;

    /** Every round updates, deletes and inserts rows all over the table, and moves some to its other end. */
    private static final String CHANGES = """
            UPDATE item SET amount = amount + 1 WHERE id % 50 = ROUND % 50;
            DELETE FROM item WHERE id = ROUND * 37 % 2000;
            INSERT INTO item VALUES (chr(97 + ROUND % 26), 10000 + ROUND, 0);
            UPDATE item SET name = chr(65 + (ascii(name) + 13) % 26) WHERE id % 200 = ROUND % 200""";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loadEndsThroughRepeatedInterruptions(boolean endsSession) throws Exception {
        shard.execute("""
                CREATE TABLE item (name text COLLATE "en-x-icu", id int, amount int, PRIMARY KEY (name, id));
                INSERT INTO item SELECT chr(65 + n %% 26 + n %% 3 / 2 * 32), n, 0 FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 500)");
        String condition = endsSession
                ? "backend_type = 'walsender'"
                : "pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')";
        int interruptionCount = 0;
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        try (Connection writer = shard.connect()) {
            for (int round = 0; !isLoaded(); round++) {
                Sql.execute(writer, CHANGES.replace("ROUND", Integer.toString(round)));
                if (queryStatus(shard, "load_progress").matches(".*, ([5-9]\\d\\d|\\d{4}) rows.*")) {
                    interruptionCount += Math.min(
                            1,
                            Sql.queryRows(
                                            writer,
                                            "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = current_database() AND "
                                                    + condition)
                                    .size());
                }
                assertThat(interruptionCount).isLessThan(MAX_INTERRUPTION_COUNT);
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
            }
        }
        assertThat(interruptionCount).isPositive();
        assertEqualNow(shard, "TABLE item");
        assertThat(queryStatus(shard, "anomaly_count")).isEqualTo("0");
    }

    @Test
    void loadEndsWhileRowsWithLargeValuesMoveIntoItsSavedChunks() throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
                INSERT INTO item SELECT n, repeat('x', 3000) FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 200)");
        try (Connection writer = shard.connect()) {
            waitUntil(() -> assertThat(queryStatus(shard, "load_progress")).containsPattern(", [1-9]\\d* rows"));
            Sql.execute(writer, "SELECT pg_terminate_backend(pid, 10000) FROM pg_locks WHERE locktype = 'advisory'");
            waitUntil(() -> {
                Sql.execute(
                        writer, "UPDATE item SET id = id - " + ROW_COUNT + " WHERE id = (SELECT max(id) FROM item)");
                assertThat(isLoaded()).isTrue();
            });
        }
        assertEqualNow(shard, "SELECT id, md5(body) FROM item");
    }

    private static boolean isLoaded() throws Exception {
        try {
            cluster.queryRows("SELECT count(*) FROM item");
            return true;
        } catch (SQLException exception) {
            assertThat(exception.getSQLState()).isIn("55000", "42P01");
            return false;
        }
    }
}
