package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Values, settings, DDL and new snapshots of sources FROM KAFKA. */
class KafkaSourceTest extends KafkaTestBase {
    private static final String POSTGRES_TABLE = """
            CREATE TYPE state AS ENUM ('new', 'paid');
            CREATE TABLE typed (id int PRIMARY KEY, i int8, n numeric(10,2), m numeric, f real, d float8, v varchar(5) DEFAULT 'x', c char(3), b bytea, day date, ts timestamp,
              ms timestamp(3), tz timestamptz, t time, t3 time(3), span interval, u uuid, j jsonb, e state, a int[], texts text[], flag bool, address inet, large text);
            ALTER TABLE typed ALTER large SET STORAGE EXTERNAL, ALTER b SET STORAGE EXTERNAL, ALTER a SET STORAGE EXTERNAL, ALTER texts SET STORAGE EXTERNAL""";
    private static final String POSTGRES_ROWS = """
            INSERT INTO typed VALUES
              (%1$d1, -9223372036854775808, -99999999.99, 'NaN', 'NaN', '-Infinity', NULL, 'c', '\\x00', 'infinity', '-infinity', 'infinity', 'infinity', '24:00', '23:59:59.999',
                '1 year -2 days -00:00:01.000001', 'ffffffff-ffff-ffff-ffff-ffffffffffff', '{"a": [1.0]}', 'paid', '{1,NULL}', '{"a,\\"",NULL,"NULL",""}', true, '10.0.0.1', ''),
              (%1$d2, 9223372036854775807, 'NaN', 1e-40, 1.2345678, 5e-324, '😀', '', repeat('x', 9000)::bytea, '0044-03-15 BC', '1500-01-01 00:00:00.000001', '1969-12-31 23:59:59.999', '0044-03-15 01:02:03.5+00 BC',
                '00:00:00.000001', '00:00', '-178000000 years', NULL, 'null', NULL, array_fill(7, ARRAY[3000]), array_fill('t'::text, ARRAY[3000]), false, '::1/64', repeat('y', 9000)),
              (%1$d3, 0, 0, '-Infinity', 3.4028235e38, '-0', '', NULL, '', '-infinity', '294000-01-01', '-infinity', '12345-01-01 00:00:00+00', NULL, NULL, '100000:00:00', NULL, NULL, NULL, '{}', NULL, NULL, NULL, NULL)""";
    private static final String MYSQL_TABLE = """
            CREATE TABLE measured (id int PRIMARY KEY, i tinyint(1), u int unsigned, big bigint unsigned, n decimal(65,30), d double, flag bit, day date, us datetime(6), s datetime,
              ts timestamp(3), t time(6), c char(3), v varchar(5) DEFAULT 'x', b binary(3), e enum('a', 'b'), members set('a', 'b'), j json)""";
    private static final String MYSQL_ROWS = """
            INSERT INTO measured VALUES (%1$d1, -128, 4294967295, 18446744073709551615, -1e-30, 5e-324, 1, '1000-01-01', '9999-12-31 23:59:59.999999', '0001-01-01',
              '2020-01-01 00:00:00.5', '-838:59:58.5', '😀', NULL, x'01', 'b', 'a,b', '{"a": [1.5, "é"]}')""";

    @Test
    void valuesAreExactAndOneTableHasShardsOfEachKind() throws Exception {
        try (TestPostgres postgres = new TestPostgres();
                TestMysql mysql = new TestMysql()) {
            List<SourceShard> shards = List.of(
                    createShard(postgres),
                    createShard(mysql),
                    PostgresShard.create(postgres),
                    MysqlShard.create(mysql));
            for (SourceShard shard : shards) {
                shard.execute(
                        "CREATE TABLE item (id int PRIMARY KEY, price decimal(8,2), label varchar(9)); INSERT INTO item VALUES (1, 0.25, 'a')");
            }
            shards.get(0).execute(POSTGRES_TABLE, POSTGRES_ROWS.formatted(1));
            shards.get(1).execute(MYSQL_TABLE, MYSQL_ROWS.formatted(1));
            kafka.restartWorker();
            String secureUrl = kafka.formatSecureUrl(shards.get(0).name());
            assertThat(Commands.runLivemirror("source", "check", secureUrl.replace("word@", "wrong@"))
                            .requireFailure())
                    .contains("Authentication failed")
                    .doesNotContain("wrong");
            cluster.execute(formatCreateSource(shards.get(0))
                    .replace(kafka.formatUrl(shards.get(0).name()), secureUrl));
            cluster.execute(formatCreateSource(shards.get(1)));
            cluster.execute(shards.get(2).formatCreateSource());
            cluster.execute(shards.get(3).formatCreateSource());
            assertThat(queryAfterLoad("SELECT count(DISTINCT _source), sum(price) FROM item"))
                    .containsExactly("4|1.00");

            shards.get(0)
                    .execute(
                            POSTGRES_ROWS.formatted(2),
                            "UPDATE typed SET i = 5 WHERE id = 22",
                            "UPDATE typed SET id = 32 WHERE id = 22",
                            "TRUNCATE item");
            shards.get(1).execute(MYSQL_ROWS.formatted(2), "TRUNCATE item");
            waitUntil(() -> assertThat(queryMirror("SELECT count(*) FROM item")).containsExactly("2"));

            for (SourceShard shard : shards) {
                assertThat(compareSource(shard).requireSuccess())
                        .matches("(public.heartbeat: not mirrored\n|public.\\w+: equal; [^;]*\n)+");
            }
            cluster.execute("DROP SOURCE " + shards.get(2).name());
        }
    }

    @Test
    void unknownValuesFailUntilTheNextSnapshot() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            shard.execute(
                    "CREATE TABLE item (id int PRIMARY KEY, price numeric(8,2), amount int, note text); INSERT INTO item VALUES (1, 1, 1, 'a'), (2, 2, 2, 'b')");
            configureConnector(shard, "decimal.handling.mode=double");
            kafka.restartWorker();
            waitUntil(() -> assertThat(Commands.runLivemirror("source", "check", kafka.formatUrl(shard.name()))
                            .stderr())
                    .contains("decimal.handling.mode=string"));
            assertThatThrownBy(() -> cluster.execute(formatCreateSource(shard)))
                    .hasMessageContaining("decimal.handling.mode=string");
            assertThat(Commands.runLivemirror("source", "check", kafka.formatUrl("absent"))
                            .stderr())
                    .contains("provide.transaction.metadata=true");
            configureConnector(shard, NEW_SNAPSHOT);
            kafka.restartWorker();
            waitUntil(() -> cluster.execute(formatCreateSource(shard)));
            assertEqualAfterLoad(shard, "SELECT * FROM item");

            shard.execute(
                    "ALTER TABLE item DROP note, ALTER amount TYPE bigint; UPDATE item SET amount = 1e12 WHERE id = 1; CREATE TABLE extra (id int PRIMARY KEY); INSERT INTO extra VALUES (1)");
            assertEqualAfterLoad(shard, "SELECT * FROM item, extra");
            cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
            shard.execute("INSERT INTO extra VALUES (2)");
            waitUntil(() -> assertEqualAfterLoad(shard, "SELECT * FROM item, extra"));

            shard.execute("ALTER TABLE item ADD weight int DEFAULT 7; UPDATE item SET weight = 8 WHERE id = 1");
            waitForError(shard, "new columns [weight]");
            assertEqualAfterLoad(shard, "SELECT id, amount FROM item");
            assertThatThrownBy(() -> queryMirror("SELECT weight FROM item"))
                    .hasMessageContaining("\"weight\" does not exist");
            kafka.killWorker();
            shard.execute("DELETE FROM extra");
            kafka.restartWorker();
            waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, weight FROM item"));
            assertThat(queryMirror("TABLE extra")).isEmpty();
            waitUntil(() -> assertThat(queryStatus(shard, "state")).isEqualTo("active"));

            cluster.getProcesses().stop();
            shard.execute("DELETE FROM item WHERE id = 1");
            try (Admin admin = kafka.openAdmin()) {
                admin.deleteRecords(Map.of(
                                new TopicPartition(shard.name() + ".transaction", 0), RecordsToDelete.beforeOffset(-1)))
                        .all()
                        .get();
            }
            cluster.startStoppedNodes();
            waitForError(shard, "no longer have the records");
            kafka.restartWorker();
            assertEqualAfterLoad(shard, "SELECT * FROM item");
        }
    }
}
