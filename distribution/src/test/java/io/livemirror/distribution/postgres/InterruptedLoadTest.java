package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void manySmallTablesLoadThroughAnInterruption() throws Exception {
        List<String> names =
                IntStream.range(10, 50).mapToObj(index -> "small_" + index).toList();
        shard.execute(names.stream()
                .map(name ->
                        "CREATE TABLE %1$s (id int PRIMARY KEY, n int); INSERT INTO %1$s VALUES (1, 0)".formatted(name))
                .collect(Collectors.joining(";")));
        String update =
                names.stream().map(name -> "UPDATE " + name + " SET n = n + 1").collect(Collectors.joining(";"));
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 20)");
        waitUntil(() -> assertThat(cluster.queryRows(
                        "SELECT 1 FROM system.tables WHERE table_name = 'small_12' AND live_row_count > 0"))
                .isNotEmpty());
        shard.execute(update, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots", update);
        assertEqualAfterLoad(shard, "TABLE " + String.join(" UNION ALL TABLE ", names));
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

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "citext; chr(65 + n % 26 + n % 3 / 2 * 32)",
                "citext[]; ARRAY[chr(65 + n % 26 + n % 3 / 2 * 32), NULL]",
                "regclass; (ARRAY['item'::regclass, 'pair', 'pg_class', 7])[1 + n % 4]",
                "int4range; int4range(n % 26, 99)",
                "pair; ROW(n % 26, NULL)::pair"
            })
    void loadResumesWithAKeyOfAnyType(String type, String expression) throws Exception {
        shard.execute("""
                CREATE EXTENSION citext; CREATE TYPE pair AS (x int, y text);
                CREATE TABLE item (name %s, id int, body text, PRIMARY KEY (name, id));
                INSERT INTO item SELECT %s, n, '' FROM generate_series(1, %d) n""".formatted(type, expression, ROW_COUNT));
        assertLoadResumes(
                "UPDATE item SET name = (SELECT %s FROM (VALUES (ROUND)) v (n)) WHERE id %% 200 = ROUND %% 200"
                        .formatted(expression));
    }

    /** The other owner's CHECK must not run as the mirror's role. Once the order of the texts is in use, a new owner must not change it. */
    @Test
    void loadResumesWithAKeyThatItMustNotParse() throws Exception {
        shard.execute("""
                CREATE ROLE domain_owner; CREATE DOMAIN positive AS int CHECK (VALUE > 0); ALTER DOMAIN positive OWNER TO domain_owner;
                CREATE TABLE item (path positive[] PRIMARY KEY, body text);
                INSERT INTO item SELECT ARRAY[n], '' FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
        assertLoadResumes("""
                UPDATE item SET body = 'ROUND' WHERE path[1] % 200 = ROUND % 200;
                DO $$ BEGIN IF $text$PROGRESS$text$ ~ 'chunks, [1-9]' THEN ALTER DOMAIN positive OWNER TO postgres; END IF; END $$""");
    }

    @Test
    void loadResumesWithKeysThatRepeatInChildren() throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item SELECT n, '' FROM generate_series(1, 700) n;
                CREATE TABLE item_1 (PRIMARY KEY (id)) INHERITS (item); INSERT INTO item_1 TABLE ONLY item;
                CREATE TABLE item_2 (PRIMARY KEY (id)) INHERITS (item); INSERT INTO item_2 TABLE ONLY item""");
        assertLoadResumes(
                "UPDATE item_1 SET id = -id WHERE id = 700 - ROUND; UPDATE item SET body = 'ROUND' WHERE id % 50 = ROUND % 50");
    }

    @Test
    void loadResumesWhileTheKeysOfRowsWithLargeValuesChange() throws Exception {
        shard.execute("""
                CREATE TABLE item (id int PRIMARY KEY, amount int, body text); ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
                INSERT INTO item SELECT n, 0, n || repeat('x', 3000) FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
        assertLoadResumes("""
                UPDATE item SET id = -id WHERE abs(id) = 2000 - ROUND % 1000; UPDATE item SET amount = amount + 1 WHERE id % 2 = -1;
                UPDATE item SET id = id - 5000 WHERE id = ROUND - 2003 AND id % 3 = 0""");
    }

    @Test
    void loadInChunksBlocksNoConcurrentIndex() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100000)");
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 100)");
        waitUntil(() -> {
            assertThat(queryStatus(shard, "load_progress")).contains("copying");
            if (!queryStatus(shard, "load_progress").contains("chunks")) {
                shard.execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_locks WHERE locktype = 'advisory'");
            }
            assertThat(queryStatus(shard, "load_progress")).containsPattern("chunks, ([5-9]\\d\\d|\\d{4,}) rows");
        });
        assertThatCode(() -> shard.execute("SET statement_timeout = '1min'", "CREATE INDEX CONCURRENTLY ON item (id)"))
                .doesNotThrowAnyException();
    }

    /** Ends the load's connection and then the stream, each after 500 rows, while {@code changes} run. */
    private void assertLoadResumes(String changes) throws Exception {
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 700)");
        String pids = "pg_locks WHERE locktype = 'advisory'";
        int interruptionCount = 0;
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
        try (Connection writer = shard.connect()) {
            String progress = "";
            for (int round = 0; !isLoaded(); ) {
                String previousProgress = progress;
                progress = queryStatus(shard, "load_progress");
                if (!progress.equals(previousProgress)) {
                    Sql.execute(
                            writer,
                            changes.replace("ROUND", Integer.toString(round++)).replace("PROGRESS", progress));
                }
                if (progress.matches(".*\"item\": copying.*, ([5-9]\\d\\d|\\d{4}) rows.*")
                        && !Sql.queryRows(writer, "SELECT pg_terminate_backend(pid, 10000) FROM " + pids)
                                .isEmpty()) {
                    pids = "pg_stat_replication";
                    assertThat(++interruptionCount).isLessThan(MAX_INTERRUPTION_COUNT);
                }
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
            }
        }
        assertThat(interruptionCount).isPositive();
        assertEqualNow(shard, "TABLE item");
        assertThat(queryStatus(shard, "anomaly_count")).isEqualTo("0");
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
