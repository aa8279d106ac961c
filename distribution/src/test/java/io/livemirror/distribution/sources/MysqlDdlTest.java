package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DDL is online exactly if it keeps the stored values, and every name reaches its own table or column. */
class MysqlDdlTest extends SourceTestBase {
    private static final int ROW_COUNT = 200;
    private static TestMysql server;
    private MysqlShard shard;

    @BeforeAll
    static void startServer() throws Exception {
        server = new TestMysql(System.getProperty("mysql.version", "8.4"), "--lower-case-table-names=1");
        server.execute("""
                SET sql_log_bin = 0; USE mysql; INSERT INTO time_zone VALUES (1, 'N'); INSERT INTO time_zone_name VALUES ('Europe/Berlin', 1);
                INSERT INTO time_zone_transition_type VALUES (1, 0, 3600, 0, 'CET'), (1, 1, 7200, 1, 'CEST');
                INSERT INTO time_zone_transition VALUES (1, 1743296400, 1), (1, 1761440400, 0)""");
    }

    @AfterAll
    static void stopServer() {
        CloseHelper.close(server);
    }

    @BeforeEach
    void createShard() throws Exception {
        shard = MysqlShard.create(server);
    }

    @Test
    void tableCopyReloadsTimestampsOfTheRepeatedHour() throws Exception {
        mirrorTable(
                "CREATE TABLE t (id int PRIMARY KEY, amount int, due timestamp NULL)",
                "INSERT INTO t VALUES (1, 1, NULL)");
        for (String statement : List.of(
                "ALTER TABLE t MODIFY id bigint",
                "ALTER TABLE t ADD CHECK (amount > 0)",
                "CREATE INDEX by_amount ON t (amount) ALGORITHM = COPY",
                "SET old_alter_table = ON; OPTIMIZE TABLE t")) {
            shard.execute("SET time_zone = '+00:00'; UPDATE t SET due = '2025-10-26 01:30:00'");
            shard.execute("SET time_zone = 'Europe/Berlin'; " + statement);
            assertThat(queryAfterLoad("SELECT extract(epoch FROM due)::int FROM t"))
                    .as(statement)
                    .isEqualTo(shard.queryRows("SELECT unix_timestamp(due) FROM t"))
                    .containsExactly("1761438600");
        }
    }

    @Test
    void statementsThatChangeValuesReload() throws Exception {
        mirrorTable(
                """
                CREATE TABLE t (id bigint unsigned PRIMARY KEY, note tinytext CHARSET latin1, body varchar(40000) CHARSET latin1, sign varchar(3),
                  reaction enum('👍', 'none'), weight double, amount int, missing int, sıra int, sira int) COLLATE utf8mb4_general_ci
                PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (10), PARTITION b VALUES LESS THAN (18446744073709551615))""",
                "INSERT INTO t VALUES (1, rpad('Köln', 255, ' '), rpad(repeat('ö', 30000), 40000, ' '), '晡', '👍', 0.125, -1, NULL, 1, 2)",
                "INSERT INTO t (id) VALUES (25)");
        for (String statement : List.of(
                "ALTER TABLE t REORGANIZE PARTITION b INTO (PARTITION b VALUES LESS THAN (20))",
                "ALTER TABLE t MODIFY note tinytext",
                "ALTER TABLE t MODIFY body text",
                "ALTER TABLE t MODIFY sign varchar(3), CHARSET cp932",
                "ALTER TABLE t MODIFY reaction enum('👌', 'none') COLLATE utf8mb4_general_ci",
                "ALTER TABLE t MODIFY weight double(5,1)",
                "SET sql_mode = ''; ALTER TABLE t MODIFY amount bigint unsigned",
                "SET sql_mode = ''; ALTER TABLE t MODIFY missing int NOT NULL",
                "SET character_set_connection = latin1; ALTER TABLE t ADD city varchar(9) CHARSET utf8mb4 DEFAULT 'Łódź'",
                "ALTER TABLE t DROP sira",
                "SET sql_mode = ''; ALTER TABLE t ADD unit enum('m', 'M') COLLATE utf8mb4_general_ci DEFAULT 'M'")) {
            shard.execute(statement);
            assertEqualTables(statement);
        }
    }

    @Test
    void listedStatementsAreOnline() throws Exception {
        mirrorTable(
                "CREATE TABLE t (id int PRIMARY KEY, created timestamp DEFAULT CURRENT_TIMESTAMP, weight double, note text, code char(4), price decimal(5,1))",
                "INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT i, now(), 0.1, 'ö ', 'a', -1.5 FROM n"
                        .formatted(ROW_COUNT));
        for (String statement : """
                SET time_zone = 'Europe/Berlin'; ALTER TABLE t ADD u int, ADD INDEX (price)
                ALTER TABLE t ADD a timestamp, ADD b timestamp DEFAULT NULL, ADD c timestamp(2) NOT NULL DEFAULT '2020-01-02 03:04:05.06'
                ALTER TABLE t ADD d double NOT NULL DEFAULT 0.1, ADD e float DEFAULT -1.1, ADD f double DEFAULT 1e-7, ADD g dec(4,2) DEFAULT .5
                ALTER TABLE t ADD h bit(1) NOT NULL DEFAULT 0, ADD i bit(9) DEFAULT b'101', ADD j time(1) DEFAULT '-100:02:03.5', ADD k year DEFAULT 2020
                ALTER TABLE t ADD l varchar(20) DEFAULT 'München 👍 ', ADD m set('a', 'b', 'c') DEFAULT 'a,c', ADD n int CHECK (n > 0), ADD o char(3) DEFAULT 7
                ALTER TABLE t ADD p datetime DEFAULT '2020-01-02', ADD q binary(3) DEFAULT 'a', ADD r enum('ä', 'ö') CHARSET latin1 DEFAULT 'ö', ADD s bit(1) DEFAULT TRUE
                ALTER TABLE t CHANGE weight mass double DEFAULT (rand()) FIRST, CHANGE note remark text, MODIFY code varchar(9)
                ALTER TABLE t CHANGE created inserted timestamp(6) DEFAULT CURRENT_TIMESTAMP(6)
                SET sql_mode = ''; ALTER TABLE t MODIFY id bigint, MODIFY price decimal(7,2), CHANGE remark comment text, ADD v date DEFAULT '0000-00-00'
                """.lines().toList()) {
            shard.execute(statement);
            assertThatCode(() -> queryMirror("SELECT id FROM t")).as(statement).doesNotThrowAnyException();
        }
        assertEqualTables("all statements");
        assertThat(countChanges(shard)).isLessThan(2 * ROW_COUNT);
    }

    @Test
    void tableNamesFoldAsOnTheServer() throws Exception {
        List<String> names = List.of("İade", "ΠΕΛΑΤΗΣ", "GROẞE");
        for (String name : names) {
            shard.execute("CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(name));
        }
        cluster.execute(shard.formatCreateSource());
        List<String> storedNames = shard.queryRows("SHOW TABLES");
        for (String name : storedNames) {
            assertThat(queryAfterLoad("TABLE \"" + name + "\"")).containsExactly("1");
        }
        for (String name : names) {
            shard.execute("TRUNCATE " + name);
        }
        for (String name : storedNames) {
            assertThat(queryMirror("TABLE \"" + name + "\"")).as(name).isEmpty();
        }
    }

    @Test
    void longNamesAreTruncatedAndCollisionsFail() throws Exception {
        String prefix = "a".repeat(63);
        String column = "дата_последней_успешной_доставки_заказа";
        String query = "SELECT %s FROM %s1".formatted(column, prefix);
        shard.execute("CREATE TABLE %1$s1 (%2$s int PRIMARY KEY, %1$s int); INSERT INTO %1$s1 VALUES (1, 9)"
                .formatted(prefix, column));
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, query);
        shard.execute("INSERT INTO %s1 VALUES (2, 9)".formatted(prefix));
        assertEqualAfterLoad(shard, query);
        compareSource(shard).requireSuccess();

        for (List<String> statements : List.of(
                List.of("ALTER TABLE %1$s1 ADD %1$s2 int", "ALTER TABLE %1$s1 RENAME COLUMN %1$s2 TO other"),
                List.of("CREATE TABLE %s2 (id int PRIMARY KEY)", "RENAME TABLE %s2 TO other"))) {
            shard.execute(statements.getFirst().formatted(prefix));
            waitForError(shard, "whose first 63 bytes");
            assertThatThrownBy(() -> queryMirror(query)).hasMessageContaining("is incomplete");
            shard.execute(statements.getLast().formatted(prefix));
            assertEqualAfterLoad(shard, query);
            waitUntil(() -> assertThat(queryStatus(shard, "error IS NULL")).isEqualTo("t"));
        }
    }

    @Test
    void tableWithTheNameOfAWorkTableFailsItsNamesake() throws Exception {
        mirrorTable("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE _t_old LIKE t; INSERT INTO _t_old VALUES (1)");
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard other = PostgresShard.create(postgres);
            other.execute("CREATE TABLE _t_old (code int PRIMARY KEY); INSERT INTO _t_old VALUES (2)");
            cluster.execute(other.formatCreateSource());
            waitUntil(() -> assertThatThrownBy(() -> queryMirror("TABLE _t_old"))
                    .hasMessageContaining("does not publish its table"));
            shard.execute("DROP TABLE _t_old");
            assertThat(queryAfterLoad("TABLE _t_old")).containsExactly("2");
            shard.execute("RENAME TABLE t TO _t_old");
            assertThatThrownBy(() -> queryMirror("TABLE _t_old")).hasMessageContaining("does not publish its table");
            cluster.execute("DROP SOURCE " + other.name());
        }
    }

    @Test
    void cutOverToAnUnmirroredTableAwaitsItsConfirmation() throws Exception {
        mirrorTable("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, 'public')");
        cluster.execute("CREATE ROLE cut_over_reader; GRANT SELECT ON t TO cut_over_reader");
        shard.execute(
                "CREATE TABLE _t_gho LIKE t",
                "INSERT INTO _t_gho VALUES (1, 'secret')",
                "RENAME TABLE t TO _t_del, _t_gho TO t");
        assertEqualAfterLoad(shard, "SELECT * FROM t");

        String query = "SET ROLE cut_over_reader; TABLE t";
        assertThatThrownBy(() -> cluster.execute(query)).hasMessageContaining("CONFIRM TABLE t");
        cluster.execute("ALTER SOURCE %s CONFIRM TABLE t".formatted(shard.name()));
        cluster.execute(query);
    }

    @Test
    void reloadFollowsTheRenamesThatItSkips() throws Exception {
        mirrorTable(
                "CREATE TABLE t (id int PRIMARY KEY, phone text, private_phone text, amount int)",
                "INSERT INTO t VALUES (1, 'public', 'secret', 7)",
                "CREATE TABLE report (id int PRIMARY KEY, body text)",
                "CREATE TABLE draft LIKE report",
                "INSERT INTO draft VALUES (1, 'secret')");
        queryAfterLoad("SELECT 1 FROM report, draft");
        cluster.execute(
                "CREATE ROLE analyst; GRANT SELECT ON report TO analyst; GRANT SELECT (phone, amount) ON t TO analyst");
        server.execute("SET GLOBAL read_only = ON");
        try {
            waitForError(shard, "read-only");
            shard.execute(
                    "UPDATE t SET amount = 8",
                    "RENAME TABLE report TO swapped, draft TO report, swapped TO draft",
                    "FLUSH BINARY LOGS",
                    "ALTER TABLE t DROP phone, RENAME COLUMN amount TO total",
                    "ALTER TABLE t RENAME COLUMN private_phone TO phone",
                    "CREATE TABLE added (id int PRIMARY KEY) SELECT id FROM t");
            cluster.execute("ALTER SOURCE %s RELOAD".formatted(shard.name()));
        } finally {
            server.execute("SET GLOBAL read_only = OFF");
        }
        assertThat(queryAfterLoad("SELECT phone, body FROM t, report, added")).containsExactly("secret|secret");
        for (String query : List.of("SELECT body FROM report", "SELECT phone FROM t")) {
            assertThatThrownBy(() -> cluster.execute("SET ROLE analyst; " + query))
                    .hasMessageContaining("permission denied");
        }
        cluster.execute("SET ROLE analyst; SELECT total FROM t");
    }

    private void mirrorTable(String... statements) throws Exception {
        shard.execute(statements);
        cluster.execute(shard.formatCreateSource());
        queryAfterLoad("SELECT id FROM t");
    }

    private void assertEqualTables(String description) throws Exception {
        queryAfterLoad("SELECT id FROM t");
        assertThat(compareSource(shard).exitCode()).as(description).isZero();
    }
}
