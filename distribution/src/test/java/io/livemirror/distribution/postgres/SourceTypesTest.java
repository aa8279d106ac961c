package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestTools;
import io.livemirror.distribution.fixture.Waits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PGobject;

/** Enums, arrays, citext, money, network addresses, collations and opaque types give the source's answers, or 0A000. */
class SourceTypesTest extends MirrorTestBase {
    private static final String ORDERS = """
            CREATE EXTENSION citext; CREATE TYPE status AS ENUM ('new', 'shipped', 'delivered');
            CREATE DOMAIN email AS citext; CREATE DOMAIN quantity AS int; CREATE TYPE pair AS (a int, b text);
            CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
            CREATE TABLE orders (id int, status status, email email, total money, client inet, subnet cidr, tags text[],
                history status[], counts quantity[], name text, code text COLLATE "C", items jsonb, period int4range,
                location point, parts pair, login text COLLATE caseless, PRIMARY KEY (id, status, email));
            INSERT INTO orders VALUES
                (1, 'new', 'a@B.c', 999, '9.0.0.1', '10/8', '{"cold chain"}', '{new}', '{1,2}', 'Özil', 'é',
                 '[{"sku": "a", "n": 2, "tags": ["x"]}, {"sku": "b", "n": null}]', '[1,5)', '(1,2)', '(,)', 'Ann'),
                (2, 'shipped', 'A@b.c', 1000.5, '10.0.0.20/8', '::/0', '{a,NULL}', '{delivered,new}', '{10}', 'München', 'a',
                 '[]', 'empty', '(0,0)', '(1,x)', 'ann'),
                (3, 'delivered', 'z@b.c', -1, '10.0.0.3', NULL, '{}', NULL, NULL, 'Łódź', NULL, NULL, NULL, NULL, NULL, NULL)""";

    @TempDir
    Path directory;

    @Test
    void queriesHaveTheSourcesSemantics() throws Exception {
        mirrorOrders();
        assertAllEqual("""
                SELECT id FROM orders WHERE status >= 'shipped' AND status <> 'new'::public.status
                SELECT id FROM orders WHERE email = 'A@b.c' AND id = 1 AND status = 'new'
                SELECT count(DISTINCT email), max(total), sum(total), max(status), min(client), max(counts) FROM orders
                SELECT id FROM orders WHERE client BETWEEN '9.0.0.0' AND '10.0.0.10'
                SELECT id FROM orders WHERE tags = '{cold chain}'
                SELECT name ILIKE 'özil%', upper(name), substring(name FROM '\\w+'), upper(code), parts IS NULL FROM orders
                SELECT array_agg(name ORDER BY name COLLATE "de-x-icu"), array_agg(name ORDER BY name COLLATE "sv-SE-x-icu") FROM orders
                SELECT id FROM orders WHERE email = 'a@b.c' COLLATE "C"
                SELECT id, (SELECT count(*) FROM orders b WHERE b.email::text < a.email::text) FROM orders a
                SELECT id, (SELECT a.email || b.name FROM orders b ORDER BY id LIMIT 1), period::text FROM orders a
                SELECT id, count(period), coalesce(period, NULL) FROM orders GROUP BY id, status, email
                SELECT i->>'sku' FROM orders, jsonb_array_elements(items) i
                SELECT id, i, i.value, t FROM orders LEFT JOIN jsonb_array_elements(items) i ON true, unnest(tags) t(tag)
                SELECT id, r.* FROM orders, jsonb_to_recordset(items) AS r(sku varchar(3), n numeric(4,1), tags text[], absent date)
                SELECT id, sum(n) FROM orders LEFT JOIN LATERAL json_to_recordset(items::json) AS (n int) ON true GROUP BY id
                SELECT id, r.* FROM orders, jsonb_to_record(items->0) r(sku jsonb, "tags" text)
                SELECT id, jsonb_path_query_first(items, '$[*].sku'::jsonpath) FROM orders
                SELECT typname, typreceive FROM pg_type WHERE (typreceive != 0 OR typsend != 0) AND typreceive::text != 'array_recv' AND typname ~ '^_?(money|status|int8|jsonb)$'
                SELECT '{1.5}'::interval, '{infinity}'::date, '{"2027-01-06 10:00"}'::timestamp
                SELECT counts[1 / (id - 3)][1] FROM orders
                SELECT enumlabel FROM pg_enum WHERE enumtypid = 'status'::regtype
                SELECT atttypid::regtype FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname IN ('history', 'period', 'parts')
                SELECT data_type, udt_name FROM information_schema.columns WHERE table_name = 'orders' AND column_name IN ('status', 'tags', 'period')""");
        shard.execute(
                "UPDATE orders SET email = upper(email), status = 'shipped'; DELETE FROM orders WHERE id = 2",
                "ALTER TABLE orders ADD area box DEFAULT '(1,1),(0,0)', ADD grid text[] DEFAULT '{{\"a \\\\ b\"},{\"\\\"\"}}'");
        waitUntilEqual(shard, "TABLE orders");
    }

    @Test
    void opaqueColumnsRefuseWhatNeedsTheirSemantics() throws Exception {
        mirrorOrders();
        for (String item : List.of(
                "upper(period)",
                "period = period",
                "period @> 3",
                "max(period)",
                "count(DISTINCT period)",
                "rank() OVER (ORDER BY period)",
                "location[0]",
                "(parts).a",
                "to_jsonb(orders)",
                "coalesce(period, '[1,1]')",
                "login = 'ANN'",
                "period || 'x'",
                "(SELECT period INTERSECT ALL SELECT period)")) {
            assertUnsupported("SELECT " + item + " FROM orders");
        }
    }

    @Test
    void timestampRangesFollowTheSessionsTimeZone() throws Exception {
        shard.execute(
                "CREATE TABLE stay (id int PRIMARY KEY, period tstzrange, periods tstzrange[]); INSERT INTO stay SELECT 1, r, ARRAY[r] FROM tstzrange('2027-01-06 23:00:00.5+00', 'infinity') r");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE stay");
        try (Connection source = shard.connect();
                Connection mirror = cluster.connect(1)) {
            Sql.execute(source, "SET TIME ZONE 'Asia/Kolkata'");
            Sql.execute(mirror, "SET TIME ZONE 'Asia/Kolkata'");
            String query = "SELECT *, period::text FROM stay";
            assertThat(Sql.queryRows(mirror, query)).isEqualTo(Sql.queryRows(source, query));
        }
    }

    @Test
    void everyCharacterHasPostgresCasesAndClasses() throws Exception {
        mirrorOrders();
        String classes = Stream.of("alpha", "upper", "lower", "digit", "space", "punct", "graph", "print", "word")
                .map(name -> "c ~ '[[:" + name + ":]]'")
                .collect(Collectors.joining(", "));
        assertEqualNow(shard, """
                SELECT to_hex(n / 256 * 256), md5(string_agg(concat(lower(c), upper(c), casefold(c), initcap(c || 'a'), %s), '' ORDER BY n))
                FROM (SELECT n, chr(n) c FROM generate_series(1, 131071) n WHERE n NOT BETWEEN 55296 AND 57343) t GROUP BY 1""".formatted(classes));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ja_JP", "de_DE", "fr_FR", "de_CH", "ar_KW", "en_HK"})
    void moneyFollowsTheSourcesLocale(String locale) throws Exception {
        TestTools.findProgram("locales", "locale");
        shard.execute("ALTER DATABASE %s SET lc_monetary = '%s.UTF-8'".formatted(shard.name(), locale));
        shard.execute(
                "CREATE TABLE fee (id int PRIMARY KEY, amount money, parts money[]); INSERT INTO fee VALUES (1, 1500, '{7,1500}')");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE fee");
        Path file = cluster.getDirectory().resolve("fee.csv");
        String port = String.valueOf(cluster.getNode(1).sqlPort());
        Commands.runLivemirror("export", "--port", port, "--query", "SELECT amount FROM fee", file.toString())
                .requireSuccess();
        assertThat(Files.readString(file))
                .contains(cluster.queryRows("SELECT amount FROM fee").getFirst());
        shard.execute("ALTER TABLE fee ADD tax money DEFAULT 25; INSERT INTO fee VALUES (2, -1234567.891)");
        assertEqualAfterLoad(
                shard,
                "SELECT *, amount::numeric, amount > '1499', amount + 1.5::money, amount::text::money, sum(amount) OVER () / 7 FROM fee");
    }

    @Test
    void preparedStatementFollowsNewEnumLabels() throws Exception {
        shard.execute("""
                CREATE TYPE stage AS ENUM ('new'); CREATE TABLE task (id int PRIMARY KEY, stage stage); INSERT INTO task VALUES (1, 'new')""");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE task");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "PREPARE by_stage AS SELECT id, stage FROM task WHERE stage = $1");
            shard.execute("ALTER TYPE stage ADD VALUE 'done'", "INSERT INTO task VALUES (2, 'done')");
            Waits.waitUntil(() -> assertThat(Sql.queryRows(connection, "EXECUTE by_stage('done')"))
                    .containsExactly("2|done"));
            try (PreparedStatement comparison = connection.prepareStatement("SELECT ? < ?")) {
                for (String label : List.of("new", "done")) {
                    PGobject value = new PGobject();
                    value.setType("stage");
                    value.setValue(label);
                    comparison.setObject(label.equals("new") ? 1 : 2, value);
                }
                ResultSet result = comparison.executeQuery();
                assertThat(result.next() && result.getBoolean(1)).isTrue();
            }
        }
    }

    @Test
    void preparedStatementFollowsARenamedEnum() throws Exception {
        shard.execute("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE task (id int PRIMARY KEY, stage stage)");
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE task");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "PREPARE by_stage AS SELECT stage FROM task WHERE stage = $1 AND stage = ANY ($2)");
            shard.execute(
                    "ALTER TYPE stage ADD VALUE 'done'",
                    "ALTER TYPE stage RENAME TO phase",
                    "INSERT INTO task VALUES (2, 'done')");
            assertEqualAfterLoad(shard, "TABLE task");
            assertThat(Sql.queryRows(connection, "EXECUTE by_stage('done', '{done}')"))
                    .containsExactly("done");
        }
    }

    @Test
    void searchPathChoosesBetweenEnumsOfOneName() throws Exception {
        for (String schema : List.of("billing", "shipping")) {
            shard.execute("""
                    CREATE SCHEMA %1$s; CREATE TYPE %1$s.state AS ENUM ('in_%1$s');
                    CREATE TABLE %1$s.task (id int PRIMARY KEY, state %1$s.state)""".formatted(schema));
        }
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM billing.task a, shipping.task b");
        try (Connection connection = cluster.connect(1)) {
            assertThat(Sql.queryRows(connection, "SELECT count(to_regtype('state'))"))
                    .containsExactly("0");
            for (String schema : List.of("billing", "shipping")) {
                Sql.execute(connection, "SET search_path = " + schema);
                assertThat(Sql.queryRows(
                                connection, "SELECT enumlabel FROM pg_enum WHERE enumtypid = 'state'::regtype"))
                        .containsExactly("in_" + schema);
            }
        }
    }

    @Test
    void typesFollowShardsThatMigrateOneByOne() throws Exception {
        Shard other = createShard();
        for (Shard source : List.of(shard, other)) {
            source.execute(
                    "CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE crate (id int PRIMARY KEY, size size, label text); INSERT INTO crate VALUES (1, 'large', 'large'), (2, 'small', 'small')");
            cluster.execute(source.formatCreateSource());
            assertEqualAfterLoad(source, "TABLE crate");
        }
        shard.execute("ALTER TYPE size ADD VALUE 'medium' BEFORE 'large'", "INSERT INTO crate VALUES (3, 'medium')");
        String query = "SELECT array_agg(size ORDER BY size) FROM crate";
        assertEqualNow(shard, query);
        assertEqualNow(other, query);

        String migration = "ALTER TABLE crate ALTER label TYPE size USING label::size";
        shard.execute(migration, "UPDATE crate SET id = id");
        assertEqualAfterLoad(shard, "TABLE crate");
        assertUnsupported("SELECT max(label) FROM crate");
        other.execute(migration, "UPDATE crate SET id = id");
        assertEqualAfterLoad(other, "SELECT max(label), pg_typeof(max(label)) FROM crate");

        for (Shard source : List.of(shard, other)) {
            source.execute("ALTER TYPE size RENAME VALUE 'small' TO 'tiny'", "UPDATE crate SET id = id WHERE id = 1");
            assertEqualAfterLoad(source, query);
        }
    }

    @Test
    void jdbcReadsTextAndBinary() throws Exception {
        mirrorOrders();
        // A threshold of -1 makes the driver use the binary format from the first execution.
        for (int prepareThreshold : List.of(0, -1)) {
            assertThat(readWithJdbc(cluster.getNode(1).sqlPort() + "/livemirror?user=livemirror", prepareThreshold))
                    .hasSize(32)
                    .isEqualTo(readWithJdbc(shard.port() + "/" + shard.name() + "?user=postgres", prepareThreshold));
        }
    }

    @Test
    void binaryCopyRefusesAnOpaqueColumn() throws Exception {
        shard.execute(
                "CREATE TABLE locker (id int PRIMARY KEY, location point); INSERT INTO locker VALUES (1, '(4.8357,45.7641)')");
        mirrorOrders();
        try (Connection connection = cluster.connect(1)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            assertThatThrownBy(() -> copies.copyOut("COPY locker TO STDOUT (FORMAT binary)"))
                    .hasMessageContainingAll("location", "point")
                    .hasFieldOrPropertyWithValue("SQLState", "0A000");
            assertThatThrownBy(() -> copies.copyOut("COPY (SELECT * FROM locker) TO STDOUT (FORMAT binary)"))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000");
            // Drivers also describe the queries that they run, and that says nothing about a later stream's reader.
            try (PreparedStatement query = connection.prepareStatement("SELECT * FROM locker")) {
                query.getMetaData();
                assertThatThrownBy(() -> copies.copyOut("COPY locker TO STDOUT (FORMAT binary)"))
                        .hasFieldOrPropertyWithValue("SQLState", "0A000");
                connection.prepareStatement("TABLE locker").getMetaData();
                Sql.execute(connection, "TABLE locker");
                assertThatThrownBy(() -> copies.copyOut("COPY (TABLE locker) TO STDOUT (FORMAT binary)"))
                        .hasFieldOrPropertyWithValue("SQLState", "0A000");
            }
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            copies.copyOut("COPY (SELECT location::text FROM locker) TO STDOUT (FORMAT binary)", stream);
            assertThat(stream.toString(StandardCharsets.ISO_8859_1)).contains("(4.8357,45.7641)");

            Sql.execute(connection, "CREATE TEMP TABLE copied AS SELECT location FROM locker");
            assertThatThrownBy(() -> copies.copyIn("COPY copied FROM STDIN (FORMAT binary)"))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000");
        }
    }

    @Test
    void psqlAndAdbcReadTheSameAsFromTheSource() throws Exception {
        mirrorOrders();
        String psql = TestTools.findProgram("postgresql", "psql").toString();
        assertSameOutput(psql, "-X", "-c", "SELECT * FROM orders ORDER BY status", "-c", "\\dT status", "-d");
        assertThat(runClient(formatMirrorUrl(), psql, "-XA", "-c", "\\d orders", "-c", "\\dT+ status", "-d"))
                .contains("history|status[]|", "period|int4range|", "code|text|C|", "new\nshipped\ndelivered");
        String python = TestTools.findProgram("adbc-client", "python").toString();
        String script = """
                import sys, adbc_driver_postgresql.dbapi as adbc
                with adbc.connect(sys.argv[2]) as connection, connection.cursor() as cursor:
                    cursor.execute(f"SELECT {sys.argv[1]} FROM orders ORDER BY id")
                    table = cursor.fetch_arrow_table()
                    print(table.schema.types, table.to_pylist())
                    catalogs = connection.adbc_get_objects(table_name_filter="orders", db_schema_filter="public").read_all().to_pylist()
                    print([len(table["table_columns"]) for catalog in catalogs for schema in catalog["catalog_db_schemas"]
                           for table in schema["db_schema_tables"]])""";
        assertSameOutput(
                python,
                "-c",
                script,
                "id, status, total, client, subnet, tags, history, name, items, 1.50 n, date '2027-01-06' d");
        // On PostgreSQL itself this driver cannot describe a table that has a range.
        String schemaLine = "\n    print(connection.adbc_get_table_schema('orders'))";
        assertThat(runClient(formatMirrorUrl(), python, "-c", script + schemaLine, "email, period"))
                .contains("period: string", "{'email': 'a@B.c', 'period': '[1,5)'}");
    }

    @Test
    void exportWritesTheSourcesText() throws Exception {
        mirrorOrders();
        for (String name : List.of("orders.parquet", "orders.csv")) {
            Path file = directory.resolve(name);
            Commands.runLivemirror(
                            "export",
                            "--port",
                            String.valueOf(cluster.getNode(1).sqlPort()),
                            "--table",
                            "orders",
                            file.toString())
                    .requireSuccess();
            try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
                assertThat(Sql.queryRows(duckDb, "FROM '" + file + "'"))
                        .containsExactlyInAnyOrderElementsOf(shard.queryRows("TABLE orders"));
            }
        }
    }

    private void mirrorOrders() throws Exception {
        shard.execute(ORDERS);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE orders");
    }

    private void assertAllEqual(String queries) {
        SoftAssertions.assertSoftly(softly -> queries.lines()
                .forEach(query -> softly.assertThatCode(() -> assertEqualNow(shard, query))
                        .as(query.replace("%", "%%"))
                        .doesNotThrowAnyException()));
    }

    private static void assertUnsupported(String query) {
        assertThatThrownBy(() -> cluster.queryRows(query), "%s", query)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState()).as(query).isEqualTo("0A000"));
    }

    private static List<String> readWithJdbc(String portAndDatabase, int prepareThreshold) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + portAndDatabase + "&prepareThreshold=" + prepareThreshold);
                PreparedStatement statement = connection.prepareStatement(
                        "SELECT * FROM orders WHERE status < ? AND status = ANY (?) AND NOT tags && ? ORDER BY id")) {
            statement.setObject(1, "delivered", Types.OTHER);
            statement.setArray(2, connection.createArrayOf("status", new String[] {"new", "shipped"}));
            statement.setArray(3, connection.createArrayOf("text", new String[] {"absent"}));
            List<String> values = new ArrayList<>();
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        // The driver prints a point that it has parsed with a fraction.
                        values.add(
                                result.getMetaData().getColumnType(column) == Types.ARRAY
                                        ? Arrays.toString((Object[])
                                                result.getArray(column).getArray())
                                        : result.getString(column).replaceAll("\\.0(?=[,)])", ""));
                    }
                }
            }
            return values;
        }
    }

    private void assertSameOutput(String... command) throws IOException {
        assertThat(runClient(formatMirrorUrl(), command)).isEqualTo(runClient(shard.formatUrl(), command));
    }

    private static String runClient(String url, String... command) {
        return Commands.run(
                        new ProcessBuilder(Stream.concat(Stream.of(command), Stream.of(url))
                                .toList()),
                        "")
                .requireSuccess();
    }

    private static String formatMirrorUrl() throws IOException {
        return "postgresql://livemirror@127.0.0.1:%d/livemirror"
                .formatted(cluster.getNode(1).sqlPort());
    }
}
