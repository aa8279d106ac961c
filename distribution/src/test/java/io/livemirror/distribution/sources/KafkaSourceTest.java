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
            assertThatThrownBy(() ->
                            cluster.execute(formatCreateSource(shards.get(0)).replace("= true", "= false")))
                    .hasMessageContainingAll("accept_lossy_records = true", "lower bound", "FROM POSTGRES")
                    .hasMessageNotContaining("MySQL");
            assertThatThrownBy(() ->
                            cluster.execute(formatCreateSource(shards.get(1)).replaceFirst(" WITH .*", "")))
                    .hasMessageContainingAll("accept_lossy_records = true", "XA transaction", "FROM MYSQL")
                    .hasMessageNotContaining("PostgreSQL");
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
                            // This can be an undone rename, so the heartbeat hashes each value.
                            "ALTER TABLE typed OWNER TO pg_monitor; ALTER TABLE typed OWNER TO current_user",
                            "TRUNCATE item");
            shards.get(1).execute(MYSQL_ROWS.formatted(2), "TRUNCATE item");
            waitUntil(() -> assertThat(queryMirror("SELECT count(*) FROM item")).containsExactly("2"));

            for (SourceShard shard : shards) {
                assertThat(compareSource(shard).requireSuccess())
                        .matches("(public.heartbeat: not mirrored\n|public.\\w+: equal; [^;]*\n)+");
            }
            shards.get(1).execute("ALTER TABLE measured MODIFY v char(5); DELETE FROM measured WHERE id = 11");
            assertThatThrownBy(() -> queryMirror("SELECT v FROM measured")).hasMessageContaining("is incomplete");
            cluster.execute("DROP SOURCE " + shards.get(2).name());
        }
    }

    @Test
    void ambiguousRecordsFailOnlyTheirTables() throws Exception {
        // Each line has a table's columns after its key, statements before the snapshot, and statements after it.
        List<String[]> cases = """
   , a int | SELECT | ALTER TABLE @ ADD b int8; UPDATE @ SET b = 100; ALTER TABLE @ DROP a; ALTER TABLE @ RENAME b TO a
   , a int, b int | SELECT | ALTER TABLE @ RENAME a TO x; ALTER TABLE @ RENAME b TO a; ALTER TABLE @ RENAME x TO b
   , a int, c text, b int | SELECT | ALTER TABLE @ DROP a; ALTER TABLE @ RENAME b TO a
   , a int, b int8 | SELECT | ALTER TABLE @ DROP a; ALTER TABLE @ RENAME b TO a
   , a int | SELECT | ALTER TABLE @ RENAME a TO b; ALTER TABLE @ ADD a int
   , a int, t timestamp | SELECT | ALTER TABLE @ ALTER t TYPE timestamp(4)
   , a int, t timestamptz | SELECT | ALTER TABLE @ ALTER t TYPE timestamptz(0)
   , a int, v int[] | SELECT | UPDATE @ SET v = '{{1},{2}}'
   , a int, v text[] | SELECT | UPDATE @ SET v = '{{a},{b}}'
   DEFERRABLE, a int | ALTER TABLE @ REPLICA IDENTITY FULL | UPDATE @ SET id = id + 1
   , a int NOT NULL UNIQUE | ALTER TABLE @ REPLICA IDENTITY USING INDEX @_a_key | DELETE FROM @ WHERE id = 1
   , a int NOT NULL UNIQUE | ALTER TABLE @ REPLICA IDENTITY USING INDEX @_a_key | UPDATE @ SET id = 5 WHERE id = 1
   """.lines().map(line -> line.split(" \\| ", -1)).toList();
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            for (int index = 0; index < cases.size(); index++) {
                shard.execute("CREATE TABLE @ (id int PRIMARY KEY %s); INSERT INTO @ VALUES (0, 10), (1, 11); %s"
                        .formatted(cases.get(index)[0], cases.get(index)[1])
                        .replace("@", "t" + index));
            }
            shard.execute("""
    CREATE TABLE a_b (id int PRIMARY KEY, n numeric(5,2) NOT NULL, t timestamptz NOT NULL, u uuid NOT NULL, j jsonb NOT NULL, s text NOT NULL DEFAULT 'x');
    INSERT INTO a_b SELECT generate_series(0, 2), 1, now(), gen_random_uuid(), '1';
    CREATE TABLE doubled (code int PRIMARY KEY, amount int, total int GENERATED ALWAYS AS (amount * 2) STORED); INSERT INTO doubled VALUES (1, 1);
    CREATE TABLE "a b" (LIKE a_b INCLUDING ALL); INSERT INTO "a b" TABLE a_b""");
            kafka.restartWorker();
            cluster.execute(formatCreateSource(shard));
            assertEqualAfterLoad(shard, "SELECT id FROM a_b");
            // The snapshot has a generated column and the changes lack it, which is no ambiguous drop.
            shard.execute("INSERT INTO doubled VALUES (2, 5)");
            assertThat(queryMirror("TABLE doubled")).containsExactlyInAnyOrder("1|1", "2|5");
            for (int index = 0; index < cases.size(); index++) {
                String query = "SELECT id, a FROM t" + index;
                shard.execute("UPDATE t" + index + " SET a = a");
                assertThat(queryMirror(query)).containsExactlyInAnyOrder("0|10", "1|11");
                shard.execute(
                        (cases.get(index)[2] + "; INSERT INTO @ (id, a) VALUES (9, 9)").replace("@", "t" + index));
                assertThatThrownBy(() -> queryMirror(query), "%s", cases.get(index)[2])
                        .hasFieldOrPropertyWithValue("SQLState", "55000");
            }
            shard.execute("SELECT pg_logical_emit_message(false, 'app', 'x')", """
    DELETE FROM "a b" WHERE id = 1; SELECT pg_logical_emit_message(true, 'app', 'x'); DELETE FROM a_b WHERE id = 0""");
            assertThat(queryMirror("SELECT id FROM a_b")).containsExactlyInAnyOrder("1", "2");
            assertThat(queryMirror("SELECT id FROM \"a b\"")).containsExactlyInAnyOrder("0", "2");
            cluster.execute("DROP SOURCE " + shard.name());
        }
    }

    @Test
    void inheritanceAndRenamedLabelsFailOnlyTheirTables() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            PostgresShard peer = PostgresShard.create(postgres);
            PostgresShard unrelated = PostgresShard.create(postgres);
            String similarTable = "CREATE TABLE %s (id int PRIMARY KEY, weight int); INSERT INTO %1$s VALUES (1, 1)";
            peer.execute(
                    similarTable.formatted("z_shared"), "CREATE TABLE empty_parent (serial_number int PRIMARY KEY)");
            unrelated.execute(similarTable.formatted("unrelated"));
            shard.execute(similarTable.formatted("a_own"), """
                    CREATE TABLE empty_parent (serial_number int PRIMARY KEY); CREATE TABLE empty_child (PRIMARY KEY (serial_number)) INHERITS (empty_parent);
                    CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO child VALUES (1), (2);
                    CREATE TABLE later_parent (id int PRIMARY KEY); INSERT INTO later_parent VALUES (1);
                    CREATE TYPE state AS ENUM ('new', 'a,b'); CREATE TYPE color AS ENUM ('red');
                    CREATE TABLE labeled (id int PRIMARY KEY, s state, c color); INSERT INTO labeled VALUES (1, 'new', 'red');
                    CREATE TABLE bounded (id int PRIMARY KEY, v int[]); INSERT INTO bounded VALUES (1, '[0:1]={1,2}');
                    CREATE TABLE filler AS SELECT generate_series(1, 5000) id; ALTER TABLE filler ADD PRIMARY KEY (id)""", similarTable.formatted("z_shared"));
            cluster.execute(peer.formatCreateSource());
            assertEqualAfterLoad(peer, "TABLE z_shared");
            configureConnector(shard, "heartbeat.action.query=UPDATE filler SET id = 1 WHERE id = 1");
            kafka.restartWorker();
            assertThatThrownBy(() -> cluster.execute(formatCreateSource(shard)))
                    .hasMessageContaining("heartbeat.action.query");

            configureConnector(shard, "");
            kafka.restartWorker();
            takeNewSnapshot(shard);
            waitUntil(() -> cluster.execute(formatCreateSource(shard)));
            assertEqualAfterLoad(shard, "TABLE later_parent");
            shard.execute("ALTER TYPE color RENAME VALUE 'red' TO 'blue'");
            assertEqualAfterLoad(shard, "TABLE child");
            assertRefused("parent", "inheritance children");
            assertRefused("empty_parent", "excluded_tables");
            assertRefused("labeled", "label was renamed");
            // The source has both tables, so a_own is not a new name of z_shared.
            assertThatThrownBy(() -> queryMirror("SELECT count(*) FROM a_own, z_shared"))
                    .hasMessageContaining("z_shared SET REFERENCE SOURCE");
            cluster.execute("ALTER TABLE z_shared SET SHARDED");
            assertThat(queryMirror("SELECT count(*) FROM a_own, z_shared")).containsExactly("2");
            assertThat(compareSource(shard).stdout()).contains("public.bounded: 1 of 65536 key buckets differ");

            shard.execute("ALTER TABLE child NO INHERIT parent; INSERT INTO parent VALUES (3)");
            takeNewSnapshot(shard);
            assertEqualAfterLoad(shard, "TABLE parent");
            shard.execute(
                    "ALTER TYPE state ADD VALUE 'paid' BEFORE 'new'",
                    "INSERT INTO labeled VALUES (2, 'paid')",
                    "CREATE TABLE later_child (PRIMARY KEY (id)) INHERITS (later_parent)");
            waitUntil(() -> assertRefused("later_parent", "inheritance children"));
            assertEqualAfterLoad(shard, "TABLE labeled");
            cluster.getProcesses().stop();
            shard.execute(
                    "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'; ALTER TYPE state RENAME VALUE 'settled' TO 'paid'");
            cluster.startStoppedNodes();
            waitUntil(() -> assertRefused("labeled", "label was renamed"));

            // Nothing tells a similar table from a renamed one, so the operator decides.
            cluster.execute(unrelated.formatCreateSource());
            waitUntil(() -> assertRefused("a_own", "can have renamed a table"));
            cluster.execute("ALTER SOURCE " + unrelated.name() + " RELOAD TABLE a_own");
            assertEqualAfterLoad(shard, "TABLE a_own");
            cluster.execute("DROP SOURCE " + peer.name() + ", " + unrelated.name());
        }
    }

    @Test
    void ddlWithoutRecordsFailsOnlyItsTables() throws Exception {
        // Each line has the statements on a partitioned table @, and a table that must then fail.
        List<String[]> cases = """
                DROP TABLE @ | @
                ALTER TABLE @ RENAME TO @_new; INSERT INTO @_new VALUES (2) | @_new
                ALTER TABLE @ RENAME TO x; ALTER TABLE @_other RENAME TO @; ALTER TABLE x RENAME TO @_other | @
                DROP TABLE @_low | @
                ALTER TABLE @ DETACH PARTITION @_low | @
                ALTER TABLE @ ATTACH PARTITION @_other FOR VALUES IN (5) | @
                ALTER TABLE @ DROP a; ALTER TABLE @ ADD a int | @
                ALTER TABLE @ ALTER a TYPE int USING a * 100 | @
                ALTER TABLE @ ALTER a TYPE bigint USING a * 100 | @
                TRUNCATE @_low | @
                TRUNCATE @_low; INSERT INTO @ VALUES (2, 2); ANALYZE @ | @
                TRUNCATE @; INSERT INTO @ VALUES (1, 1); TRUNCATE @_low; INSERT INTO @ VALUES (2, 2) | @
                BEGIN; TRUNCATE @; INSERT INTO @ VALUES (1, 1); SAVEPOINT s; TRUNCATE @_low; COMMIT | @
                BEGIN; CREATE TABLE @_new PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (6, 6); SAVEPOINT s; TRUNCATE @_new; COMMIT | @
                CREATE TABLE @_new (LIKE @); INSERT INTO @_new VALUES (6, 6); ALTER TABLE @ ATTACH PARTITION @_new FOR VALUES IN (6) | @
                TRUNCATE @_low; CLUSTER @_low USING @_low_pkey | @
                CREATE TABLE @_new PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (6, 6); TRUNCATE @_new | @
                CREATE TABLE @_new PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (6, 6); DROP TABLE @_new | @
                ALTER TABLE @_low SET UNLOGGED; DELETE FROM @; ALTER TABLE @_low SET LOGGED | @
                ALTER TABLE @_low SET UNLOGGED; UPDATE @ SET a = 2; ALTER TABLE @_low SET LOGGED | @
                ALTER TABLE @_low SET UNLOGGED; UPDATE @ SET a = 2; ALTER TABLE @_low SET LOGGED; ALTER TABLE @ ADD b float8 DEFAULT random() | @
                DELETE FROM @; INSERT INTO @ VALUES (2, 1); ALTER TABLE @_low SET UNLOGGED; UPDATE @ SET a = 2; ALTER TABLE @_low SET LOGGED | @
                ALTER TABLE @_other RENAME TO @_x; UPDATE @_x SET a = 2; ALTER TABLE @_x RENAME TO @_other | @_other
                TRUNCATE @_other; INSERT INTO @_other VALUES (1, 1); ALTER TABLE @_other SET (autovacuum_enabled = off), ALTER a TYPE int USING 2 | @_other
                INSERT INTO @_other VALUES (6, 6); ALTER TABLE @_other ALTER id TYPE bigint USING 11 - id | @_other
                ALTER PUBLICATION mirror DROP TABLE @ | @
                ALTER PUBLICATION mirror DROP TABLE @; UPDATE @ SET a = 2; ALTER PUBLICATION mirror ADD TABLE @ | @
                ALTER PUBLICATION mirror DROP TABLE @; ALTER PUBLICATION mirror ADD TABLE @ WHERE (id = 1) | @
                ALTER TABLE @ DETACH PARTITION @_low; UPDATE @_low SET a = 2; ALTER TABLE @ ATTACH PARTITION @_low FOR VALUES IN (1, 2) | @
                CREATE TABLE @_new (code int PRIMARY KEY); INSERT INTO @_new VALUES (1); ALTER PUBLICATION mirror ADD TABLE @_new; INSERT INTO @_new VALUES (2) | @_new
                """.lines().map(line -> line.split(" \\| ", -1)).toList();
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            shard.execute("DROP PUBLICATION mirror; CREATE PUBLICATION mirror WITH (publish_via_partition_root)");
            for (int index = 0; index <= cases.size(); index++) {
                shard.execute("""
                        CREATE TABLE @ (id int PRIMARY KEY, a int) PARTITION BY LIST (id); CREATE TABLE @_low PARTITION OF @ FOR VALUES IN (1, 2);
                        CREATE TABLE @_other (LIKE @ INCLUDING ALL); ALTER PUBLICATION mirror ADD TABLE @, @_other;
                        INSERT INTO @ VALUES (1, 1); INSERT INTO @_other VALUES (5, 5)""".replace("@", "t" + index));
            }
            kafka.restartWorker();
            waitUntil(() -> cluster.execute(formatCreateSource(shard)));
            String unaffected = "t" + cases.size();
            assertEqualAfterLoad(shard, "TABLE " + unaffected);
            shard.execute(
                    "CREATE TABLE @_high PARTITION OF @ FOR VALUES IN (7); INSERT INTO @ VALUES (7, 7)"
                            .replace("@", unaffected),
                    "CREATE TABLE @_next (LIKE @); ALTER TABLE @ ATTACH PARTITION @_next FOR VALUES IN (8)"
                            .replace("@", unaffected),
                    "VACUUM FULL " + unaffected);
            assertEqualAfterLoad(shard, "TABLE " + unaffected);
            // The counts include the rows between the last checkpoint and a reconnection.
            shard.execute("INSERT INTO " + unaffected + " VALUES (2, 2)");
            assertEqualAfterLoad(shard, "TABLE " + unaffected);
            cluster.execute("ALTER SOURCE %s CONNECTION '%s/'".formatted(shard.name(), kafka.formatUrl(shard.name())));
            shard.execute("CREATE TABLE @_ten PARTITION OF @ FOR VALUES IN (10)".replace("@", unaffected));
            assertEqualAfterLoad(shard, "TABLE " + unaffected);
            for (String sql : List.of(
                    "ALTER TABLE @ ALTER a TYPE bigint; INSERT INTO @ VALUES (6, 1e12)",
                    "ALTER TABLE @ ALTER id TYPE bigint; INSERT INTO @ VALUES (1e12, 7)",
                    "UPDATE @ SET a = a + 1; CLUSTER @ USING @_pkey; CLUSTER @",
                    "DELETE FROM @; ALTER TABLE @ ALTER a TYPE bigint USING a + 1; INSERT INTO @ VALUES (1, 1); CREATE INDEX ON @ (a)",
                    "TRUNCATE @; ALTER TABLE @ ALTER a SET DEFAULT 5; INSERT INTO @ VALUES (2); ANALYZE @")) {
                shard.execute(sql.replace("@", unaffected + "_other"));
                assertEqualAfterLoad(shard, "TABLE " + unaffected + "_other");
            }
            // The first query makes a report show the table as unpublished, and the second one as an empty partition.
            for (String sql : List.of(
                    "CREATE TABLE @_last (LIKE @)",
                    "ALTER TABLE @ ATTACH PARTITION @_last FOR VALUES IN (9)",
                    "BEGIN; SAVEPOINT s; TRUNCATE @; INSERT INTO @ VALUES (1, 1), (7, 7); UPDATE @ SET id = 9 WHERE id = 1; DELETE FROM @_high; COMMIT")) {
                shard.execute(sql.replace("@", unaffected));
                assertEqualAfterLoad(shard, "TABLE " + unaffected);
            }
            shard.execute("TRUNCATE @; INSERT INTO @ VALUES (8, 8)".replace("@", unaffected));
            for (int index = 0; index < cases.size(); index++) {
                String name = "t" + index;
                assertThat(queryMirror("TABLE " + name)).containsExactly("1|1");
                shard.execute(cases.get(index)[0].replace("@", name));
                String failedName = cases.get(index)[1].replace("@", name);
                assertRefused(failedName, "take a new snapshot");
            }
            assertEqualAfterLoad(shard, "TABLE " + unaffected);
            shard.execute("ALTER PUBLICATION mirror SET (publish = 'insert')");
            waitUntil(() -> assertRefused(unaffected, "all its rows and operations"));

            // Without publish_via_partition_root, a new partition is a table of its own.
            shard.execute(
                    "ALTER PUBLICATION mirror SET TABLE t3",
                    "ALTER PUBLICATION mirror SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = false)");
            assertRefused("t3", "take a new snapshot");
            String tree =
                    "CREATE TABLE @ (id int PRIMARY KEY, a int) PARTITION BY LIST (id); CREATE TABLE @_leaf PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (3, 3); ";
            shard.execute(
                    (tree + "ALTER TABLE t3 ATTACH PARTITION @ FOR VALUES IN (3, 4); INSERT INTO @ VALUES (4, 4)")
                            .replace("@", "attached"),
                    (tree + "ALTER PUBLICATION mirror ADD TABLE @").replace("@", "added"));
            assertRefused("attached_leaf", "outside the publication");
            shard.execute("INSERT INTO added VALUES (4, 4)");
            assertRefused("added_leaf", "outside the publication");
        }
    }

    @Test
    void unknownValuesFailUntilTheNextSnapshot() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard shard = createShard(postgres);
            shard.execute(
                    "CREATE TABLE item (id int PRIMARY KEY, price numeric(8,2), amount numeric(4), note text); INSERT INTO item VALUES (1, 1, 1, 'a'), (2, 2, 2, 'b')");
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
            configureConnector(shard, "");
            kafka.restartWorker();
            takeNewSnapshot(shard);
            waitUntil(() -> cluster.execute(formatCreateSource(shard)));
            assertEqualAfterLoad(shard, "SELECT * FROM item");

            shard.execute(
                    "ALTER TABLE item DROP note, ALTER amount TYPE numeric(14); UPDATE item SET amount = 1e12 WHERE id = 1; CREATE TABLE extra (id int PRIMARY KEY); INSERT INTO extra VALUES (1)");
            assertEqualAfterLoad(shard, "SELECT * FROM item, extra");
            cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD");
            shard.execute("INSERT INTO extra VALUES (2)");
            waitUntil(() -> assertEqualAfterLoad(shard, "SELECT * FROM item, extra"));

            shard.execute("ALTER TABLE item ADD weight int DEFAULT 7; UPDATE item SET weight = 8 WHERE id = 1");
            waitForError(shard, "new columns [weight]");
            assertEqualAfterLoad(shard, "SELECT id, amount FROM item");
            assertThatThrownBy(() -> queryMirror("SELECT weight FROM item"))
                    .hasMessageContaining("\"weight\" does not exist");
            kafka.stopConnector(shard.name());
            shard.execute("DELETE FROM extra");
            takeNewSnapshot(shard);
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
            takeNewSnapshot(shard);
            assertEqualAfterLoad(shard, "SELECT * FROM item");
        }
    }
}
