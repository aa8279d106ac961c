package io.livemirror.distribution.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.TestMysql;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mirrors the extreme values of every type from each supported series, through a load and through the stream. */
class MysqlValueTest extends SourceTestBase {
    /** MySQL's type, the mirror's, and the values: a literal, and the mirror's text if that differs. */
    private static final List<List<String>> TYPES =
            """
            tinyint | smallint | -128 | 127
            tinyint unsigned | smallint | 0 | 255
            smallint | smallint | -32768 | 32767
            year | smallint | 0 | 1901 | 2155
            smallint unsigned | integer | 65535
            mediumint | integer | -8388608 | 8388607
            mediumint unsigned | integer | 16777215
            int | integer | -2147483648 | 2147483647
            int(12) zerofill | bigint | 7 | 4294967295
            bigint | bigint | -9223372036854775808 | 9223372036854775807
            bigint unsigned | numeric(20,0) | 0 | 9223372036854775807 | 18446744073709551615
            decimal(18,9) | numeric(18,9) | -999999999.999999999 | 0.000000001
            decimal(18,0) | numeric(18,0) | -999999999999999999 | 999999999999999999
            decimal(17,11) | numeric(17,11) | -123456.12345678901 | 0.00000000000
            decimal(3,3) | numeric(3,3) | -0.999 | 0.001
            decimal(65,30) | numeric(65,30) | -99999999999999999999999999999999999.999999999999999999999999999999 | 0.000000000000000000000000000001
            float | real | -3.4028234e38 => -3.4028235e+38 | 1.2345678 | 1e-45
            float(7,2) | real | 12345.67
            double | double precision | -1.7976931348623157e+308 | 5e-324 | 0.30000000000000004
            bit | boolean | 0 => f | 1 => t
            bit(9) | smallint | 511
            bit(64) | numeric(20,0) | 18446744073709551615 | 1
            date | date | '1000-01-01' | '9999-12-31' | '0000-00-00' => -infinity | '0000-01-01' => 0001-01-01 BC
            datetime | timestamp without time zone | '0001-01-01 00:00:00' | '0000-00-00 00:00:00' => -infinity
            datetime(3) | timestamp without time zone | '1969-12-31 23:59:59.999'
            datetime(6) | timestamp without time zone | '9999-12-31 23:59:59.999999'
            timestamp(1) | timestamp with time zone | '1970-01-01 00:00:01.1' => 1970-01-01 00:00:01.1+00 | 0 => -infinity
            timestamp(6) | timestamp with time zone | '2038-01-19 03:14:07.999999' => 2038-01-19 03:14:07.999999+00
            time | interval | '-838:59:59' | '838:59:59' | '00:00:00'
            time(2) | interval | '-00:00:00.01' | '-01:02:03.99'
            time(4) | interval | '-00:00:01.0001' | '100:00:00.9999'
            time(6) | interval | '-838:59:58.999999' | '-00:00:00.000001'
            point | bytea | POINT(0, 1) => \\x0000000001010000000000000000000000000000000000f03f
            char(255) | character varying(255) | 'a  ' => a | '😀' | ''
            char(3) charset utf32 | character varying(3) | '😀a ' => 😀a
            varchar(300) | character varying(300) | ' a ' | 'ß😀'
            varchar(5) charset latin1 | character varying(5) | 'é€' | x'81' => \u0081
            varchar(5) charset utf16 | character varying(5) | '😀a'
            varchar(5) charset cp1251 | character varying(5) | 'Жя'
            varchar(5) charset sjis | character varying(5) | 'ｱ表a'
            varchar(5) charset gb18030 | character varying(5) | '中😀a'
            tinytext | text | 'a' | ''
            longtext charset ujis | text | '日本'
            binary(3) | bytea | x'01' => \\x010000 | x'002020' => \\x002020
            varbinary(3) | bytea | x'00ff00' => \\x00ff00 | '' => \\x
            mediumblob | bytea | x'5c00' => \\x5c00
            enum('a','it''s','😀') | text | 'it''s' => it's | 3 => 😀 | ''
            set('é','b','c') charset latin1 | text | 'c,é' => é,c | ''
            json | jsonb | '{"b": [1, 2.5, null, true], "aa": "é"}' | 'null' | '18446744073709551615'
            json | jsonb | JSON_ARRAY(1.50, 1e0, TIME '-01:00:00', DATE '2020-01-02', x'01') => [1.50, 1.0, "-01:00:00.000000", "2020-01-02", "base64:type15:AQ=="]
            json | jsonb | JSON_ARRAY(TIMESTAMP '2020-01-02 03:04:05.6') => ["2020-01-02 03:04:05.600000"]
            """.lines().map(line -> List.of(line.split(" \\| "))).toList();

    private static final int ROW_COUNT = 5;

    @ParameterizedTest
    @ValueSource(strings = {"8.0", "8.4", "9.6"})
    void valuesAreExact(String version) throws Exception {
        try (TestMysql server = new TestMysql(version)) {
            MysqlShard shard = MysqlShard.create(server);
            shard.execute(
                    "CREATE TABLE typed (id int PRIMARY KEY, %s)"
                            .formatted(joinColumns(index ->
                                    "c" + index + " " + TYPES.get(index).getFirst() + " NULL")),
                    "CREATE TABLE document (id int PRIMARY KEY, body json, content longblob, twice int AS (id * 2), hidden int DEFAULT 5 INVISIBLE, INDEX ((id + 1)), thrice int AS (id * 3) STORED)");
            insertRows(shard, 0, "DO 0");
            cluster.execute(shard.formatCreateSource());
            queryAfterLoad("SELECT count(*) FROM typed, document");
            insertRows(shard, 1, "DO 0");
            insertRows(shard, 2, "SET binlog_transaction_compression = ON");
            insertRows(shard, 3, "SET GLOBAL binlog_checksum = NONE");
            shard.execute(
                    "UPDATE typed SET id = id + 1000 WHERE id >= " + 3 * ROW_COUNT,
                    "INSERT INTO document (id, content) VALUES (-1, REPEAT('x', 17000000))");

            assertThat(
                            queryMirror(
                                    "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attname LIKE 'c%' AND attnum > 0 ORDER BY attnum"))
                    .isEqualTo(TYPES.stream().map(type -> type.get(1)).toList());
            for (int index = 0; index < TYPES.size(); index++) {
                List<String> type = TYPES.get(index);
                assertThat(queryMirror("SELECT c" + index + " FROM typed ORDER BY id"))
                        .as(type.getFirst())
                        .isEqualTo(IntStream.range(0, 4 * ROW_COUNT)
                                .mapToObj(id -> getValue(type, id)
                                        .replaceFirst(".* => ", "")
                                        .replaceFirst("^'(.*)'$", "$1"))
                                .toList());
            }
            assertThat(queryMirror("SELECT length(content) FROM document WHERE id = -1"))
                    .containsExactly("17000000");
            shard.execute("UPDATE document SET content = RIGHT(content, 5) WHERE id = -1");
            assertThat(compareSource(shard).requireSuccess())
                    .contains("public.typed: equal; 20 rows", "public.document: equal; 21 rows");

            shard.execute("SET sql_log_bin = 0; UPDATE typed SET c0 = 1 WHERE id = 0");
            assertThat(compareSource(shard).stdout()).contains("public.typed: 1 of 65536 key buckets differ");

            shard.execute(
                    "CREATE TABLE child (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES typed (id) ON DELETE CASCADE); INSERT INTO child VALUES (1), (2)");
            if (version.startsWith("8")) {
                waitForError(shard, "with CASCADE or SET NULL");
            } else {
                assertEqualAfterLoad(shard, "SELECT * FROM child");
                shard.execute("DELETE FROM typed WHERE id = 1");
                assertThat(queryMirror("TABLE child")).containsExactly("2");
                shard.execute(
                        "CREATE TABLE embedding (id int PRIMARY KEY, v vector(1), label varchar(3) CHARSET latin1); INSERT INTO embedding VALUES (1, TO_VECTOR('[1]'), 'é')");
                queryAfterLoad("TABLE embedding");
                shard.execute("INSERT INTO embedding SELECT 2, v, label FROM embedding");
                assertThat(queryMirror("TABLE embedding"))
                        .containsExactlyInAnyOrder("1|\\x0000803f|é", "2|\\x0000803f|é");
            }
        }
    }

    private static void insertRows(MysqlShard shard, int roundIndex, String setting) throws SQLException {
        Random random = new Random(roundIndex);
        for (int id = roundIndex * ROW_COUNT; id < (roundIndex + 1) * ROW_COUNT; id++) {
            int rowId = id;
            String numbers = IntStream.range(0, 300)
                    .mapToObj(_ -> random.nextLong() % (1L << random.nextInt(1, 60)) + "e" + random.nextInt(-25, 25))
                    .collect(Collectors.joining(", "));
            shard.execute(
                    "SET NAMES utf8mb4, sql_mode = '', time_zone = '+00:00'",
                    setting,
                    "INSERT INTO typed VALUES (%d, %s)"
                            .formatted(
                                    id,
                                    joinColumns(index ->
                                            getValue(TYPES.get(index), rowId).replaceFirst(" => .*", ""))),
                    "INSERT INTO document (id, body) VALUES (%d, JSON_OBJECT('n', JSON_ARRAY(%s, 1e15, 1e14, 5e-324, -0e0), 'text', REPEAT('\\n\"é', %d), 'binary', REPEAT(x'ff', %d)))"
                            .formatted(id, numbers, id * 1500, 57 + id % 2 * id),
                    "UPDATE document SET body = JSON_REMOVE(body, '$.n[1]') WHERE id = " + id);
        }
    }

    private static String getValue(List<String> type, int id) {
        return 2 + id % ROW_COUNT < type.size() ? type.get(2 + id % ROW_COUNT) : "null";
    }

    private static String joinColumns(IntFunction<String> formatter) {
        return IntStream.range(0, TYPES.size()).mapToObj(formatter).collect(Collectors.joining(", "));
    }
}
