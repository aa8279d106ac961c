package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes whose values or timestamps the connector cannot take as they are. */
class UnusualChangeTest extends MirrorTestBase {
    @BeforeEach
    void createTable() throws Exception {
        shard.execute("CREATE TABLE item (id int PRIMARY KEY)");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "text; '\\x41ff'::bytea::text",
                "json; ('\\x2241ff22'::bytea::text)::json",
                "timestamp[]; '{294276-01-01}'",
                "jsonb[]; ARRAY[(repeat('[', 600) || repeat(']', 600))::jsonb]"
            })
    void valueThatTheLogWouldRejectFailsOnlyItsTable(String type, String value) throws Exception {
        shard.execute(
                "CREATE CAST (bytea AS text) WITHOUT FUNCTION; CREATE TABLE extreme (id int PRIMARY KEY, value %s)"
                        .formatted(type));
        mirrorShard("extreme");
        shard.execute("INSERT INTO extreme VALUES (1, %s)".formatted(value), "INSERT INTO item VALUES (1)");
        assertEqualNow(shard, "TABLE item");
        assertTableFails(shard, "extreme", "correct or delete its row");
        shard.execute("UPDATE extreme SET value = NULL");
        assertEqualAfterLoad(shard, "TABLE extreme");
    }

    @Test
    void storedValuesDoNotDependOnTheConnectorsSettingsOrOnALaterFunction() throws Exception {
        shard.execute("""
                CREATE EXTENSION citext;
                CREATE FUNCTION cast_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
                CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT cast_day($1)';
                CREATE TABLE event (name citext PRIMARY KEY, created_at timestamptz, body bytea,
                                    day date GENERATED ALWAYS AS (get_day(created_at)) STORED,
                                    digest text GENERATED ALWAYS AS (md5(body::text)) STORED,
                                    dump text GENERATED ALWAYS AS (textin(byteaout(body))) STORED,
                                    size int GENERATED ALWAYS AS (length(body)) STORED)""");
        mirrorShard("event");
        long changeCount = countChanges(shard);
        shard.execute(
                "SET TimeZone = 'Asia/Tokyo'; SET bytea_output = escape",
                "INSERT INTO event SELECT 'E' || n, '2027-01-08 01:00+09', 'abc' FROM generate_series(1, 100) n",
                "UPDATE event SET body = 'de', name = 'moved' WHERE name = 'e1'; UPDATE event SET body = NULL WHERE name = 'e2'",
                """
                INSERT INTO event VALUES ('last', '2027-01-08 01:00+09'), ('deleted', now());
                DELETE FROM event WHERE name = 'deleted';
                CREATE OR REPLACE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT NULL::date'""");
        assertEqualNow(shard, "SELECT name, day, digest, dump, size FROM event");
        assertThat(countChanges(shard) - changeCount)
                .as("changes without a reload")
                .isLessThan(200);
    }

    @Test
    void generatedColumnSeesNullElementsWithoutArrayNulls() throws Exception {
        shard.execute(
                "ALTER DATABASE %s SET array_nulls = off".formatted(shard.name()),
                "CREATE TABLE tagged (id int PRIMARY KEY, tags text[], first_tag text GENERATED ALWAYS AS (coalesce(tags[1], 'none')) STORED)");
        mirrorShard("tagged");
        shard.execute("INSERT INTO tagged VALUES (1, ARRAY[NULL, 'a'])");
        assertEqualNow(shard, "TABLE tagged");
    }

    @Test
    void supersededRowWithAReproducibleFunctionRefusesNoSnapshot() throws Exception {
        shard.execute("""
                CREATE FUNCTION double_amount(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
                CREATE TABLE counter (id int PRIMARY KEY, amount int, total int GENERATED ALWAYS AS (double_amount(amount)) STORED);
                INSERT INTO counter VALUES (1, 0)""");
        mirrorShard("counter");
        FutureTask<Object> updates = new FutureTask<>(() -> {
            try (Connection connection = shard.connect()) {
                while (!Thread.currentThread().isInterrupted()) {
                    Sql.execute(connection, "UPDATE counter SET amount = amount + 1; SELECT pg_sleep(0.002)");
                }
                return true;
            }
        });
        Thread writer = Thread.ofPlatform().start(updates);
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET statement_timeout = '60s'");
            String query = "SELECT amount >= 500, total = 2 * amount FROM counter";
            List<String> rows;
            do {
                rows = Sql.queryRows(connection, query);
                assertThat(rows).singleElement().asString().endsWith("|t");
            } while (rows.getFirst().startsWith("f") && !updates.isDone());
        } finally {
            writer.interrupt();
        }
        assertThat(updates.get()).isEqualTo(true);
    }

    @Test
    void futureTimestampInTheWalNeitherStopsTheSourceNorAdvancesItsWatermark() throws Exception {
        mirrorShard("item");
        try (Connection connection = shard.connect()) {
            Sql.execute(
                    connection,
                    "SELECT pg_replication_origin_create('upstream'); SELECT pg_replication_origin_session_setup('upstream')");
            for (int seconds : new int[] {3, 3600}) {
                Sql.execute(
                        connection,
                        "SELECT pg_replication_origin_xact_setup('0/1', now() + interval '%1$d s'); INSERT INTO item VALUES (%1$d)"
                                .formatted(seconds));
                assertEqualNow(shard, "TABLE item");
                assertThat(shard.queryRows(
                                "SELECT '%s' <= clock_timestamp()".formatted(queryStatus(shard, "watermark"))))
                        .containsExactly("t");
            }
        }
    }

    @Test
    void sourceContinuesAfterAValueWhoseTextExceedsOneGibibyte() throws Exception {
        shard.execute("CREATE TABLE attachment (id int PRIMARY KEY, body bytea)");
        mirrorShard("attachment");
        shard.execute(
                "INSERT INTO attachment VALUES (1, repeat(repeat('x', 1000), 540000)::bytea); DELETE FROM attachment",
                "INSERT INTO item VALUES (1)");
        assertEqualAfterLoad(shard, "SELECT id FROM item UNION ALL SELECT id FROM attachment");
    }

    @Test
    void repeatedOversizedChangesDoNotPostponeTheLoad() throws Exception {
        shard.execute("CREATE TABLE attachment (id int PRIMARY KEY, body bytea); INSERT INTO attachment VALUES (1)");
        mirrorShard("attachment");
        shard.execute("UPDATE attachment SET body = repeat(repeat('x', 1000), 34000)::bytea; ".repeat(9)
                + "UPDATE attachment SET body = NULL");
        assertEqualAfterLoad(shard, "TABLE attachment");
    }

    private void mirrorShard(String tableName) throws Exception {
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
        assertEqualAfterLoad(shard, "TABLE " + tableName);
    }
}
