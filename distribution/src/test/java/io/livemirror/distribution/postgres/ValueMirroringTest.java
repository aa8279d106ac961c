package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every value and every kind of change arrives exactly, by load and by stream. */
class ValueMirroringTest extends MirrorTestBase {
    /** About 100 kB that does not compress, so it is stored out of line. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private static final String DOCUMENT_QUERY = "SELECT id, md5(body), n FROM doc";
    private static final String COPY_TRANSACTIONS_QUERY =
            "SELECT pid, xact_start FROM pg_stat_activity WHERE datname = current_database() AND query LIKE 'COPY (%' AND backend_xmin IS NOT NULL";
    private static final String LARGE_TEXT = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 3000) i)";

    @Test
    void extremeValuesOfEveryType() throws Exception {
        shard.execute("""
                CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN price AS numeric(9,2); CREATE DOMAIN net_price AS price;
                CREATE TABLE sample (id int PRIMARY KEY, b bool, i2 int2, i8 int8, r real, d float8, n numeric, fixed numeric(7,3),
                    t text, v varchar(5), c char(4), dt date, tm time(2), ts timestamp, tz timestamptz, iv interval, u uuid,
                    bytes bytea, j json, jb jsonb, m mood, p net_price, numbers int[], times timestamptz[], address inet, o oid,
                    doubled int GENERATED ALWAYS AS (id * 2) STORED)""");
        String insertRows = """
                INSERT INTO sample VALUES
                (%1$d + 1, true, -32768, -9223372036854775808, 'NaN', '-Infinity', 'Infinity', 'NaN', E'tab\\t\\\\N\\nü😀', '', 'a',
                 '4713-01-01 BC', '24:00', '-infinity', '294000-01-01 00:00+00', '-178000000 years', gen_random_uuid(), '\\x005c',
                 '{"a": 1,  "a": 2}', '{"b": 1e2}', 'ok', 1.5, '{{1,NULL},{3,4}}', '{2027-01-06 10:00+09}', '10.0.0.1', 4294967295),
                (%1$d + 2, false, 32767, 999999999999999999, 0.1, '-0', 1e-30, -9999.999, '\\N', 'abcde', 'abcd', 'infinity', '00:00',
                 '0001-01-01 00:00:00.000001 BC', '1969-12-31 23:59:59.999999+00', '1 day -00:00:01', NULL, '', 'null', '"x"', 'sad',
                 NULL, '{}', NULL, '::1', 0);
                INSERT INTO sample (id) VALUES (%1$d + 3)""";
        shard.execute(insertRows.formatted(0));
        cluster.execute(shard.formatCreateSource());
        String query =
                "SELECT id, b, i2, i8, r, d, n, fixed, t, v, c, dt, tm, ts, tz, iv, u, bytes, j, jb, m, p, numbers, times, address, o FROM sample";
        assertEqualAfterLoad(shard, query);
        shard.execute(insertRows.formatted(10));
        assertEqualNow(shard, query);
        assertThat(cluster.queryRows(
                        "SELECT pg_typeof(m), pg_typeof(p), pg_typeof(numbers), pg_typeof(o) FROM sample LIMIT 1"))
                .containsExactly("mood|numeric|integer[]|bigint");
    }

    @Test
    void keyChangesToastValuesAndTruncation() throws Exception {
        shard.execute("""
                CREATE TABLE doc (region text, id int, body text, n int, PRIMARY KEY (id, region));
                CREATE TABLE whole (id int PRIMARY KEY, body text, n int); ALTER TABLE whole REPLICA IDENTITY FULL;
                CREATE TABLE indexed (id int, code text NOT NULL UNIQUE); ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_code_key;
                INSERT INTO doc SELECT 'north', i, %1$s, 0 FROM generate_series(1, 3) i; INSERT INTO whole VALUES (1, %1$s, 0);
                INSERT INTO indexed VALUES (1, 'a')""".formatted(LARGE_TEXT));
        cluster.execute(shard.formatCreateSource());
        String query =
                "SELECT id, region, md5(body), n FROM doc UNION ALL SELECT id, '', md5(body), n FROM whole UNION ALL SELECT id, code, '', 0 FROM indexed";
        assertEqualAfterLoad(shard, query);
        shard.execute(
                "UPDATE doc SET n = 1; UPDATE doc SET id = id + 10, region = 'south' WHERE id = 2; DELETE FROM doc WHERE id = 3",
                "UPDATE whole SET id = 2, n = 1; UPDATE indexed SET code = 'b', id = 2");
        assertEqualNow(shard, query);
        shard.execute("TRUNCATE doc, whole; INSERT INTO doc VALUES ('east', 1, 'small', 5)");
        assertEqualNow(shard, query);
        waitUntil(() -> assertThat(queryStatus(shard, "state, anomaly_count")).isEqualTo("active|0"));
    }

    @Test
    void concurrentReloadRepairsLargeValuesThatUpdatesOmit() throws Exception {
        shard.execute("""
   CREATE TABLE doc (id numeric PRIMARY KEY, body text, n int); ALTER TABLE doc ALTER body SET STORAGE EXTERNAL;
   INSERT INTO doc SELECT i + 0.50, repeat('a', 9000), 0 FROM generate_series(1, 50) i""");
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 100)");
        assertEqualAfterLoad(shard, DOCUMENT_QUERY);
        shard.execute("""
   UPDATE pg_class SET relrewrite = 1 WHERE oid = 'doc'::regclass;
   UPDATE doc SET body = repeat('b', 9000) WHERE id < 10; DELETE FROM doc WHERE id > 40; INSERT INTO doc VALUES (99, 'new', 0);
   UPDATE pg_class SET relrewrite = 0 WHERE oid = 'doc'::regclass""");
        assertThat(queryMirror(shard, DOCUMENT_QUERY))
                .as("decoding skips a table with relrewrite")
                .hasSize(50);

        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD TABLE doc CONCURRENTLY");
        for (int count = 0; queryMirror(shard, DOCUMENT_QUERY).size() == 50; count++) {
            shard.execute("UPDATE doc SET n = n + 1 WHERE id < 5");
            assertThat(count).as(queryStatus(shard, "load_progress")).isLessThan(2000);
        }
        assertEqualNow(shard, DOCUMENT_QUERY);
        waitUntil(() -> assertThat(queryStatus(shard, "load_progress IS NULL, anomaly_count"))
                .isEqualTo("t|0"));
    }

    @Test
    void schemasFiltersAndPartitionsStayApart() throws Exception {
        shard.execute("""
                CREATE SCHEMA "East"; CREATE TABLE item (id int PRIMARY KEY, secret text); CREATE TABLE "East".item (id int PRIMARY KEY);
                CREATE TABLE event (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day);
                CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
                INSERT INTO item VALUES (1, 'x'), (200, 'y'); INSERT INTO "East".item VALUES (7); INSERT INTO event VALUES (1, 1), (2, 2);
                DROP PUBLICATION mirror;
                CREATE PUBLICATION mirror FOR TABLE item (id) WHERE (id < 100), "East".item, event WITH (publish_via_partition_root)""");
        cluster.execute(shard.formatCreateSource());
        String query =
                "SELECT 0, id FROM item WHERE id < 100 UNION ALL SELECT -1, id FROM \"East\".item UNION ALL TABLE event";
        assertEqualAfterLoad(shard, query);
        shard.execute("UPDATE item SET id = 201 - id + 1; UPDATE event SET day = 2 WHERE id = 1");
        assertEqualNow(shard, query);
        assertThat(queryMirror(shard, "TABLE item")).containsExactly("2");
    }

    @Test
    void publishedTablesAreThoseThatTheServerLists() throws Exception {
        shard.execute("""
                CREATE SCHEMA other; CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY);
                CREATE TABLE parent (id int PRIMARY KEY, a int, doubled int GENERATED ALWAYS AS (id * 2) STORED);
                CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent);
                CREATE TABLE root (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);
                CREATE TABLE other.middle PARTITION OF root FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id);
                CREATE TABLE leaf PARTITION OF other.middle DEFAULT; CREATE TABLE rest PARTITION OF root DEFAULT""");
        for (String tables : List.of(
                "ALL TABLES",
                "TABLE root, parent",
                "TABLE leaf (id), ONLY parent (id, doubled)",
                "TABLES IN SCHEMA other, TABLE leaf")) {
            for (String options : List.of("publish_via_partition_root", "publish_generated_columns = stored")) {
                shard.execute("DROP PUBLICATION mirror; CREATE PUBLICATION mirror FOR %s WITH (%s)"
                        .formatted(tables, options));
                try (SourceConnection connection = new SourceConnection(shard.connect())) {
                    Publication publication = Publication.read(connection, "mirror");
                    assertThat(Stream.concat(publication.tables().stream(), publication.partitions().stream())
                                    .filter(table -> table.getStreamedOids().contains((long) table.oid())))
                            .as(tables + " " + options)
                            .extracting(table -> table.name() + "|"
                                    + table.getStreamedShape().columns().stream()
                                            .map(RowShape.Column::name)
                                            .collect(Collectors.joining(",", "{", "}")))
                            .containsExactlyInAnyOrderElementsOf(
                                    shard.queryRows("SELECT tablename, attnames FROM pg_publication_tables"));
                }
            }
        }
    }

    @Test
    void loadJoinsTheStreamAcrossOpenAndConcurrentTransactions() throws Exception {
        shard.execute(
                "CREATE TABLE doc (id int PRIMARY KEY, body text, n int)",
                "INSERT INTO doc SELECT i, CASE WHEN i <= 3 THEN %s END, 0 FROM generate_series(1, 6000) i"
                        .formatted(LARGE_TEXT));
        cluster.execute(shard.formatCreateSource() + " WITH (load_rows_per_second = 2000)");
        assertEqualAfterLoad(shard, DOCUMENT_QUERY);
        for (int attemptIndex = 0; !changeRowsDuringReload(attemptIndex); attemptIndex++) {
            assertThat(attemptIndex)
                    .as("attempts whose changes did not overlap a copy")
                    .isLessThan(MAX_ATTEMPT_COUNT);
        }
        assertThat(queryStatus(shard, "anomaly_count")).isEqualTo("0");
    }

    /**
     * Reloads the table, changes its rows and compares them. Returns whether the source proved that the changes
     * overlapped the copy that completed the load. They do not if this thread is late, or a new leader restarts the load.
     */
    private boolean changeRowsDuringReload(int attemptIndex) throws Exception {
        boolean overlapsCopy;
        try (Connection open = shard.connect()) {
            Sql.execute(open, "BEGIN; UPDATE doc SET n = n + 1 WHERE id = 1");
            cluster.execute("ALTER SOURCE %s RELOAD TABLE doc".formatted(shard.name()));
            waitUntil(() -> assertThat(queryStatus(shard, "state, load_progress"))
                    .startsWith("loading|")
                    .contains("running transactions"));
            shard.execute("INSERT INTO doc VALUES (%d, 'before the snapshot', 0)".formatted(-1 - attemptIndex));
            Sql.execute(open, "COMMIT");
            waitUntil(
                    () -> assertThat(queryStatus(shard, "state, load_progress")).matches("active.*|.*copying, .*"));
            List<String> copyTransactions = shard.queryRows(COPY_TRANSACTIONS_QUERY);
            shard.execute("UPDATE doc SET id = id + 10000 WHERE id %% 10000 IN (2, 5999); DELETE FROM doc WHERE id = %d"
                    .formatted(5990 - attemptIndex));
            Sql.execute(open, "BEGIN; UPDATE doc SET n = n + 1 WHERE id = 3");
            overlapsCopy =
                    !copyTransactions.isEmpty() && copyTransactions.equals(shard.queryRows(COPY_TRANSACTIONS_QUERY));
            // A restarted load waits for the open transaction, so a load that ends is the one that was copying.
            AtomicReference<String> status = new AtomicReference<>();
            waitUntil(() -> {
                status.set(queryStatus(shard, "state, load_progress"));
                assertThat(status.get()).matches("active.*|.*running transactions.*");
            });
            if (status.get().startsWith("active")) {
                assertEqualAfterLoad(shard, DOCUMENT_QUERY);
            } else {
                overlapsCopy = false;
            }
            Sql.execute(open, "COMMIT");
        }
        assertEqualAfterLoad(shard, DOCUMENT_QUERY);
        return overlapsCopy;
    }

    @Test
    void valueOutOfRangeFailsOnlyItsTableUntilItIsCorrected() throws Exception {
        shard.execute("CREATE TABLE good (id int PRIMARY KEY); CREATE TABLE bad (id int PRIMARY KEY, at timestamp)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT id FROM good UNION ALL SELECT id FROM bad");
        shard.execute("INSERT INTO bad VALUES (1, '294276-12-31'); INSERT INTO good VALUES (1)");
        assertTableFails(shard, "bad", "column \"at\"");
        assertEqualNow(shard, "TABLE good");
        shard.execute("UPDATE bad SET at = '2027-01-06'");
        assertEqualAfterLoad(shard, "TABLE bad");
    }
}
