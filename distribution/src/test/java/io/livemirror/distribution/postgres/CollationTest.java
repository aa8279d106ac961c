package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestTools;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mirrored text compares and sorts as on its shard. */
class CollationTest extends MirrorTestBase {
    private static final String ICU = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'";
    private static final String LIBC = "LOCALE_PROVIDER libc LOCALE 'de_DE.UTF-8'";
    private static final String CUSTOMERS = """
            CREATE EXTENSION citext; CREATE COLLATION numbered (provider = icu, locale = 'und-u-kn', rules = '&z < b');
            CREATE COLLATION french (provider = libc, locale = 'fr_FR.UTF-8');
            CREATE TABLE customer (id int PRIMARY KEY, name text, city varchar(30), grade char(8), email citext, tags text[],
                code text COLLATE "C", part text COLLATE numbered, label text COLLATE french);
            SELECT setseed(0.5);
            INSERT INTO customer SELECT id, v, left(v, 2), left(v, 3), v || id, ARRAY[v, 'x'], v, v, v FROM (
                SELECT id, (SELECT string_agg(substr('aAbBzZäÄéÉßœñ -_.,0129яЯαあ中😀' || chr(769) || chr(888), 1 + (random() * 30)::int, 1), '')
                    FROM generate_series(0, id % 6)) AS v FROM generate_series(4, 3000) id
                UNION ALL VALUES (1, 'acme'), (2, 'Zenith'), (3, 'Éclair'), (0, NULL)) t""";
    private static final String ORDER_QUERIES = """
            SELECT count(*) FROM customer WHERE name < 'M' AND id < 4
            SELECT id FROM customer ORDER BY name, id
            SELECT id FROM customer ORDER BY city DESC, id LIMIT 20
            SELECT id FROM customer ORDER BY id % 2, nullif(city, 'a') NULLS FIRST, name DESC, id LIMIT 70
            SELECT id FROM customer ORDER BY grade, id
            SELECT id FROM customer ORDER BY email, id
            SELECT id FROM customer ORDER BY tags, id
            SELECT id FROM customer ORDER BY ARRAY[nullif(city, 'a'), name] DESC, id
            SELECT DISTINCT ON (id % 40) id FROM customer ORDER BY id % 40, name, id
            SELECT count(*) FROM customer a, customer b WHERE a.id < 200 AND b.id < 200 AND (a.tags < b.tags) <> (a.email < b.email)
            SELECT id FROM customer ORDER BY upper(name) COLLATE "default", id LIMIT 50
            SELECT min(name), max(name), max(city), min(grade), max(tags), min(greatest(name, 'b')) FROM customer
            SELECT count(*) FROM customer WHERE city BETWEEN 'a' AND 'Z' AND grade > 'b' AND name <= ANY ('{B,é}') AND (name, id) > ('a', 5)
            SELECT count(*) FROM customer a JOIN customer b ON a.id = b.id + 1 WHERE a.name < b.city
            SELECT count(*) FROM customer a JOIN customer b ON a.name = b.code WHERE a.name < 'b'
            SELECT a.id, (SELECT count(*) FROM customer b WHERE b.name < a.name) FROM customer a ORDER BY 1 LIMIT 200
            SELECT id, rank() OVER (PARTITION BY city ORDER BY name) FROM customer ORDER BY id
            SELECT string_agg(DISTINCT city, ','), percentile_disc(0.3) WITHIN GROUP (ORDER BY name) FROM customer
            SELECT name FROM customer WHERE id < 9 UNION SELECT 'b' ORDER BY 1
            WITH RECURSIVE r (n, path) AS (SELECT 0, 'b' UNION ALL SELECT id, name FROM r JOIN customer ON id = n + 1 AND id < 4) SELECT path FROM r ORDER BY 1""";
    private static final String EQUALITY_QUERIES = """
            SELECT id FROM customer WHERE name = 'acme' OR city IN ('Ze', 'Éc') OR grade = 'b' OR email = 'ACME1' OR tags = '{b,x}' ORDER BY id
            SELECT id FROM customer WHERE name LIKE 'a%' OR city ILIKE 'ä%' OR 'Zenith' = ANY (tags) OR tags @> '{z}' OR array_position(tags, 'a') = 1 ORDER BY id
            SELECT min(id), count(*) FROM customer GROUP BY name, grade, tags ORDER BY 1
            SELECT count(DISTINCT name), count(DISTINCT city), count(DISTINCT email), count(nullif(name, 'a')) FROM customer
            SELECT count(DISTINCT name), array_agg(id ORDER BY id) FROM customer WHERE id < 50
            SELECT count(*) FROM customer a JOIN customer b ON a.name = b.city AND a.grade = b.grade
            SELECT count(*) FROM customer a FULL JOIN customer b USING (name) WHERE a.code NOT IN (SELECT city FROM customer WHERE id > 2990)
            SELECT id, row_number() OVER (PARTITION BY city ORDER BY id) FROM customer ORDER BY id
            SELECT count(*) FROM (SELECT name FROM customer EXCEPT ALL SELECT city FROM customer UNION SELECT lower(name) FROM customer) t
            SELECT id FROM customer ORDER BY name COLLATE "C", id
            SELECT id FROM customer ORDER BY part, id
            SELECT id FROM customer ORDER BY label, id
            SELECT count(*) FROM customer a JOIN customer b ON a.id = b.id + 1 WHERE a.name < b.code AND a.name > 'a' COLLATE "C"
            SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'customer'::regclass AND attnum > 0 ORDER BY 1""";

    private static int databaseCount;

    /** With LOCPATH, the C library ignores the machine's locale archive. */
    @BeforeAll
    static void installLocales(@TempDir Path directory) throws Exception {
        Path compiledLocales =
                TestTools.findProgram("locales", "locale").getParent().getParent();
        for (String name : List.of("de_DE.UTF-8", "fr_FR.UTF-8")) {
            Files.createSymbolicLink(directory.resolve(name), compiledLocales.resolve(name));
        }
        cluster.restartWithVariable("LOCPATH", directory.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {ICU, LIBC})
    void textHasTheCollationOfItsDatabase(String localeOptions) throws Exception {
        Shard source = mirrorDatabase(localeOptions, CUSTOMERS);
        assertSameRows(source, ORDER_QUERIES);
        assertSameRows(source, EQUALITY_QUERIES);
        assertThat(queryMirror(source, "SELECT 'a' < 'B' COLLATE \"de_DE.utf8\", 'a' < 'B'"))
                .containsExactly("t|f");
    }

    @ParameterizedTest
    @ValueSource(strings = {ICU, LIBC})
    void derivedTextHasTheCollationOfItsDatabase(String localeOptions) throws Exception {
        Shard source = mirrorDatabase(localeOptions, CUSTOMERS + """
                ; CREATE TYPE size AS ENUM ('small', 'Medium', 'large');
                CREATE TABLE event AS SELECT id, jsonb_build_object('name', name) AS details, name::name COLLATE "C" AS label, (enum_range(NULL::size))[1 + id % 3] AS size FROM customer;
                ALTER TABLE event ADD PRIMARY KEY (id)""");
        waitUntilEqual(source, "SELECT count(*) FROM event");
        assertSameRows(source, """
                SELECT id FROM event ORDER BY details ->> 'name', id
                SELECT min(size::text), max(details ->> 'name'), count(*) FILTER (WHERE details ->> 'name' < 'M') FROM event
                SELECT size::text, count(*) FROM event GROUP BY size::text HAVING size::text <> 'large' ORDER BY 1
                SELECT CASE WHEN id < 9 THEN 'low' ELSE 'Other' END, count(*) FROM customer GROUP BY 1 ORDER BY 1
                SELECT name FROM event, jsonb_to_record(details) AS r (name text) ORDER BY 1
                SELECT id FROM event ORDER BY label::text, id
                SELECT value FROM event, jsonb_each_text(details) ORDER BY 1
                WITH e AS MATERIALIZED (TABLE event) SELECT id FROM e ORDER BY upper(details ->> 'name') DESC, id LIMIT 30
                SELECT count(*) FROM event JOIN customer USING (id) WHERE details ->> 'name' < code OR code COLLATE "default" < 'M'""");
    }

    @Test
    void onlyTheOrderNeedsALocaleOfTheCLibrary() throws Exception {
        Shard source = mirrorDatabase(LIBC.replace("de_DE", "ar_KW"), CUSTOMERS);
        assertSameRows(source, EQUALITY_QUERIES);
        for (String query : ORDER_QUERIES.lines().toList()) {
            assertUnordered(source, query, "lacks the locale");
        }
    }

    @Test
    void alteredCollationOutlastsTheSourcesDdl() throws Exception {
        String query = "SELECT count(*) FROM customer WHERE name < 'M'";
        Shard source = mirrorDatabase(
                ICU,
                "CREATE TABLE customer (id int PRIMARY KEY, name varchar(9)); INSERT INTO customer VALUES (1, 'acme'), (2, 'Zenith'), (3, 'Éclair')");
        cluster.execute("ALTER TABLE customer ALTER name TYPE varchar(20)");
        assertThat(queryMirror(source, query)).containsExactly("2");
        source.execute("ALTER TABLE customer ALTER name TYPE varchar(9) COLLATE \"C\"");
        waitUntilEqual(source, query);
        source.execute("ALTER TABLE customer ALTER name TYPE varchar(9)");
        waitUntilEqual(source, query);

        int columnCount = 0;
        for (Map.Entry<String, String> entry :
                List.of(Map.entry("C", "0"), Map.entry("de-x-icu", "2"), Map.entry("default", "0"))) {
            cluster.execute(
                    "ALTER TABLE customer ALTER COLUMN name TYPE text COLLATE \"%s\"".formatted(entry.getKey()));
            source.execute(
                    "ALTER TABLE customer ALTER name TYPE varchar(%1$d0), ADD added_%1$d int".formatted(++columnCount));
            waitUntilEqual(source, "TABLE customer");
            assertThat(queryMirror(source, query)).as(entry.getKey()).containsExactly(entry.getValue());
        }
    }

    @Test
    void shardsWithDifferentCollationsHaveNoOrder() throws Exception {
        String definition =
                "CREATE TABLE customer (name text PRIMARY KEY); INSERT INTO customer VALUES ('acme'), ('Zenith')";
        Shard source = mirrorDatabase(ICU, definition);
        Shard other = mirrorDatabase("LOCALE_PROVIDER icu ICU_LOCALE 'sv-SE'", definition);
        assertSameRows(source, "SELECT upper(name) FROM customer WHERE name = 'acme' GROUP BY name");
        assertUnordered(source, "SELECT min(name) FROM customer", "different collations");

        cluster.execute("DROP SOURCE " + other.name());
        waitUntilEqual(source, "SELECT min(name) FROM customer");
    }

    @Test
    void droppedPartitionHasItsOwnCollation() throws Exception {
        Shard source = mirrorDatabase(ICU, """
                CREATE TABLE ranged (name text NOT NULL) PARTITION BY RANGE (name COLLATE "C");
                CREATE TABLE ranged_1 PARTITION OF ranged FOR VALUES FROM ('A') TO ('Z');
                CREATE TABLE ranged_2 PARTITION OF ranged FOR VALUES FROM ('a') TO ('z');
                CREATE UNIQUE INDEX by_name ON ranged (name COLLATE "C"); ALTER TABLE ranged REPLICA IDENTITY USING INDEX by_name;
                ALTER TABLE ranged_1 REPLICA IDENTITY FULL; ALTER TABLE ranged_2 REPLICA IDENTITY FULL;
                INSERT INTO ranged VALUES ('Bob'), ('cy')""");
        source.execute("DROP TABLE ranged_1");
        waitUntilEqual(source, "TABLE ranged");
    }

    private static Shard mirrorDatabase(String localeOptions, String definitions) throws Exception {
        Shard source = new Shard(postgres.getPort(), "collated_" + ++databaseCount);
        try (Connection connection = postgres.connect()) {
            Sql.execute(connection, "CREATE DATABASE %s TEMPLATE template0 %s".formatted(source.name(), localeOptions));
        }
        source.execute("CREATE PUBLICATION mirror FOR ALL TABLES WITH (publish_via_partition_root)", definitions);
        cluster.execute(source.formatCreateSource());
        String tableName = definitions.contains("customer") ? "customer" : "ranged";
        waitUntilEqual(source, "SELECT count(*) FROM " + tableName);
        return source;
    }

    private static void assertSameRows(Shard source, String queries) throws Exception {
        for (String query : queries.lines().toList()) {
            assertThat(queryMirror(source, query)).as(query).isEqualTo(source.queryRows(query));
        }
    }

    private static void assertUnordered(Shard source, String query, String cause) {
        assertThatThrownBy(() -> queryMirror(source, query), query)
                .hasFieldOrPropertyWithValue("SQLState", "0A000")
                .hasMessageContaining(cause);
    }
}
