package io.livemirror.distribution.sources;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.TestMysql;
import io.livemirror.distribution.fixture.TestPostgres;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DDL, and the transactions that are not plain row events. */
class MysqlChangeTest extends SourceTestBase {
    private static final int ROW_COUNT = 200;
    private static TestMysql server;
    private MysqlShard shard;

    @BeforeAll
    static void startServer() throws Exception {
        server = new TestMysql();
    }

    @AfterAll
    static void stopServer() {
        CloseHelper.close(server);
    }

    @BeforeEach
    void mirrorShard() throws Exception {
        shard = MysqlShard.create(server);
        shard.execute(
                "CREATE TABLE item (id int PRIMARY KEY, amount int, label varchar(10), state enum('new', 'paid'))",
                "INSERT INTO item WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT i, i, concat('l', i), 'new' FROM n"
                        .formatted(ROW_COUNT));
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "SELECT * FROM item");
    }

    @Test
    void onlineChangesNeedNoReload() throws Exception {
        List<String> scripts = """
                ALTER TABLE item ADD note text, ADD COLUMN (price decimal(6,2) NOT NULL DEFAULT '1.5', flag bool DEFAULT TRUE)
                ALTER TABLE item ADD `odd ``name` varchar(9) NOT NULL DEFAULT 'it''s' COMMENT 'a, (b\\\\' FIRST, ADD n int NOT NULL AFTER id
                /* tool */ ALTER TABLE /*!80000 item */ MODIFY amount bigint, MODIFY label varchar(300) /*!99999 , DROP label */
                ALTER TABLE item MODIFY state enum('new', 'paid', 'sent') AFTER id, ALGORITHM = COPY
                ALTER TABLE item CHANGE LABEL title varchar(300), DROP note, ADD INDEX by_amount (amount, id)
                SET sql_mode = 'ANSI_QUOTES'; ALTER TABLE "item" RENAME COLUMN "n" TO "m"
                ALTER TABLE item DROP INDEX by_amount, ALTER price SET DEFAULT 7, ENGINE = InnoDB COMMENT 'x'
                OPTIMIZE TABLE item; CREATE TABLE IF NOT EXISTS item (id int); CREATE VIEW v AS SELECT 1; FLUSH BINARY LOGS
                CREATE DATABASE other; CREATE TABLE other.item (id int); USE other; TRUNCATE item; DROP TABLE item; DROP DATABASE other
                SET gtid_next = 'AUTOMATIC:batch'; UPDATE item SET amount = 0 WHERE id = 5; UPDATE item SET amount = 0 WHERE id = 6
                BEGIN; DELETE FROM item WHERE id = 7; SAVEPOINT s; DELETE FROM item; ROLLBACK TO s; COMMIT
                """.lines().toList();
        for (String script : scripts) {
            shard.execute(script);
            assertThat(queryMirror(formatQuery("item")))
                    .as(script)
                    .containsExactlyInAnyOrderElementsOf(readSource("item"));
            shard.execute("UPDATE item SET amount = amount + 1, state = 'paid' WHERE id = 1");
        }
        shard.execute("RENAME TABLE item TO article", "DELETE FROM article WHERE id = 2");
        assertThat(queryMirror(formatQuery("article"))).containsExactlyInAnyOrderElementsOf(readSource("article"));
        shard.execute("TRUNCATE article");
        assertThat(queryMirror("TABLE article")).isEmpty();
        assertThat(countChanges(shard)).isLessThan(2 * ROW_COUNT);
    }

    @Test
    void changesWithoutRowEventsReloadTheTable() throws Exception {
        List<String> scripts = """
                SET sql_mode = ''; ALTER TABLE item MODIFY amount tinyint
                ALTER TABLE item MODIFY state enum('paid', 'NEW')
                ALTER TABLE item PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (10), PARTITION b VALUES LESS THAN (20), PARTITION c VALUES LESS THAN (30), PARTITION d VALUES LESS THAN MAXVALUE)
                ALTER TABLE item DROP PARTITION a
                ALTER TABLE item TRUNCATE PARTITION b
                CREATE TABLE spare LIKE item; ALTER TABLE spare REMOVE PARTITIONING; ALTER TABLE item EXCHANGE PARTITION c WITH TABLE spare
                SET binlog_format = STATEMENT; UPDATE item SET label = 'statement' WHERE id < 50
                BEGIN; DELETE FROM item WHERE id = 51; SAVEPOINT s; CREATE TEMPORARY TABLE x (id int); DELETE FROM item WHERE id = 52; ROLLBACK TO s; COMMIT
                SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE item (id int, label int); TRUNCATE item; DROP TABLE item
                SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE item (id int, label int); ALTER TABLE item DROP label, ADD label varchar(10) AFTER id
                SET binlog_row_image = MINIMAL; UPDATE item SET label = 'minimal' WHERE id = 60
                CREATE TABLE _item_gho LIKE item; ALTER TABLE _item_gho MODIFY amount int; INSERT INTO _item_gho SELECT id, -amount, label, state FROM item; RENAME TABLE item TO _item_del, _item_gho TO item
                CREATE TABLE copy (PRIMARY KEY (id)) SELECT * FROM item WHERE id > 70; RENAME TABLE item TO former, copy TO item
                ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (label, id)
                DROP TABLE item; CREATE TABLE item LIKE former; INSERT INTO item SELECT * FROM former
                """.lines().toList();
        for (String script : scripts) {
            shard.execute(script);
            shard.execute("UPDATE item SET amount = amount - 1 WHERE id = 100");
            assertThat(queryAfterLoad(formatQuery("item")))
                    .as(script)
                    .containsExactlyInAnyOrderElementsOf(readSource("item"));
        }
        assertEqualAfterLoad(shard, "SELECT * FROM spare");
        assertThat(cluster.queryRows("SELECT tablename FROM pg_tables WHERE tablename LIKE '\\_item%'"))
                .isEmpty();

        shard.execute("ALTER TABLE item ADD twice int AS (id * 2), ADD token char(8) DEFAULT (concat('t', id))");
        waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, twice, token FROM item"));
        shard.execute(
                "ALTER TABLE item ADD price decimal(5,1) DEFAULT 1.5, ADD due timestamp NULL DEFAULT '2020-01-01', ADD summary text AS (concat(price, hour(due))) STORED");
        waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, summary FROM item"));
        for (String script : List.of(
                "ALTER TABLE item MODIFY price decimal(8,3)",
                "SET time_zone = '+09:00'; ALTER TABLE item FORCE, ALGORITHM = COPY")) {
            shard.execute(script);
            assertEqualAfterLoad(shard, "SELECT id, summary FROM item");
        }
        shard.execute("SET sql_log_bin = 0; ALTER TABLE item ADD unlogged int DEFAULT 3");
        shard.execute("DELETE FROM item WHERE id = 100");
        waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, unlogged FROM item"));
    }

    @Test
    void statementOfAnotherDatabaseReloadsOnlyIfItReachesTheTables() throws Exception {
        shard.execute("""
                CREATE DATABASE remote; USE remote; CREATE TABLE plain (id int); CREATE TABLE triggered (id int);
                CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int, FOREIGN KEY (id) REFERENCES parent (id));
                CREATE VIEW items AS SELECT * FROM %1$s.item;
                CREATE TRIGGER on_triggered AFTER INSERT ON triggered FOR EACH ROW DELETE FROM %1$s.item WHERE id = NEW.id;
                CREATE TRIGGER on_parent AFTER INSERT ON parent FOR EACH ROW DELETE FROM %1$s.item WHERE id = NEW.id""".formatted(shard.name()));
        shard.execute(
                "CREATE FUNCTION remote.remove_item(item_id int) RETURNS int DETERMINISTIC BEGIN DELETE FROM %s.item WHERE id = item_id; RETURN 1; END"
                        .formatted(shard.name()));
        String settings = "USE remote; SET binlog_format = STATEMENT, time_zone = '+01:00', lc_time_names = 'de_DE'";
        shard.execute(settings, "INSERT INTO plain VALUES (hour(now()))");
        assertThat(queryMirror("SELECT id FROM item")).hasSize(ROW_COUNT);
        assertThat(countChanges(shard)).isLessThan(2 * ROW_COUNT);
        for (String script : List.of(
                "INSERT INTO triggered VALUES (1), (-hour(now()))",
                "INSERT INTO parent VALUES (2)",
                "DELETE FROM items WHERE id = 3",
                "DO remove_item(4)",
                "INSERT INTO plain VALUES (remove_item(5))")) {
            shard.execute(settings, script);
            assertThat(queryAfterLoad("SELECT id FROM item"))
                    .as(script)
                    .containsExactlyInAnyOrderElementsOf(shard.queryRows("SELECT id FROM item"));
        }
    }

    @Test
    void implicitCopyReloadsSessionDependentColumns() throws Exception {
        shard.execute(
                "ALTER TABLE item ADD due timestamp NULL DEFAULT '2020-01-01', ADD due_hour int AS (hour(due)) STORED");
        waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, due_hour FROM item"));
        int offsetHours = 0;
        for (String script : List.of(
                "ALTER TABLE item ADD CHECK (amount > 0)",
                "SET old_alter_table = ON; CREATE INDEX by_amount USING BTREE ON item (amount)",
                "SET old_alter_table = ON; OPTIMIZE TABLE item",
                "DROP INDEX by_amount ON item ALGORITHM = COPY")) {
            List<String> oldRows = shard.queryRows("SELECT max(due_hour) FROM item");
            shard.execute("SET time_zone = '+0%d:00'; %s".formatted(++offsetHours, script));
            assertThat(shard.queryRows("SELECT max(due_hour) FROM item"))
                    .as(script)
                    .isNotEqualTo(oldRows);
            assertEqualAfterLoad(shard, "SELECT id, due_hour FROM item");
        }

        shard.execute(
                "CREATE INDEX by_amount ON item (amount) LOCK = NONE ALGORITHM = INPLACE; ALTER TABLE item DROP INDEX by_amount, ALGORITHM = INPLACE");
        assertThat(queryMirror("SELECT id FROM item")).hasSize(ROW_COUNT);

        shard.execute("ALTER TABLE item ADD due_day date AS (date(due)) VIRTUAL");
        waitForError(shard, "virtual column \"due_day\", whose value depends on each session's time zone");
        assertThatThrownBy(() -> queryMirror("TABLE item")).hasMessageContaining("is incomplete");
    }

    @Test
    void independentGeneratedColumnsNeedNoReload() throws Exception {
        shard.execute(
                "ALTER TABLE item ADD due timestamp NULL, ADD is_open int AS (if(due IS NULL, 1, NULL)), ADD code text AS (concat(upper(label), amount * 2)) STORED");
        waitUntil(() -> assertEqualAfterLoad(shard, "SELECT id, is_open, code FROM item"));
        shard.execute("ALTER TABLE item ADD CHECK (amount > 0); OPTIMIZE TABLE item");
        assertThat(queryMirror("SELECT code FROM item")).hasSize(ROW_COUNT);
    }

    @Test
    void concurrentReloadRepairsAllRowsAtOnceAndKeepsTheTableReadable() throws Exception {
        String query = "SELECT count(*), sum(amount) FROM item";
        List<String> oldAnswer = shard.queryRows(query);
        shard.execute(
                "SET sql_log_bin = 0; DELETE FROM item WHERE id > 190; UPDATE item SET amount = 0 WHERE id > 100; INSERT INTO item (id, amount) VALUES (900, 1)");
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD TABLE item CONCURRENTLY");
        List<List<String>> answers = new ArrayList<>();
        for (int id = 1; answers.isEmpty() || answers.getLast().equals(oldAnswer); id = id % 99 + 1) {
            shard.execute("UPDATE item SET amount = amount + if(id = 100, 1, -1) WHERE id IN (100, %d)".formatted(id));
            answers.add(queryMirror(query));
            assertThat(answers).as(queryStatus(shard, "load_progress")).hasSizeLessThan(2000);
        }
        assertThat(answers.getLast()).isEqualTo(shard.queryRows(query));
        assertThat(queryMirror("TABLE item")).containsExactlyInAnyOrderElementsOf(shard.queryRows("TABLE item"));
        waitUntil(() -> assertThat(queryStatus(shard, "load_progress IS NULL")).isEqualTo("t"));
    }

    @Test
    void xaTransactionCountsAtItsCommit() throws Exception {
        String prepare =
                "XA START '%1$d'; UPDATE item SET amount = amount + 1000 WHERE id = %1$d; XA END '%1$d'; XA PREPARE '%1$d'";
        for (int id = 1; id <= 3; id++) {
            shard.execute(prepare.formatted(id));
        }
        shard.execute(prepare.formatted(4).replace("XA PREPARE '4'", "XA COMMIT '4' ONE PHASE"));
        assertThat(queryMirror("SELECT id FROM item WHERE amount > 1000")).containsExactly("4");
        shard.execute(
                "XA COMMIT '1'; XA ROLLBACK '2'; SET binlog_transaction_compression = ON",
                prepare.formatted(1),
                "FLUSH BINARY LOGS");
        assertEqualAfterLoad(shard, "SELECT * FROM item");

        server.kill();
        server.start();
        shard.execute("XA COMMIT '3'; XA COMMIT '1'");
        assertThat(queryMirror("SELECT amount FROM item WHERE amount > 1000"))
                .containsExactlyInAnyOrder("2001", "1003", "1004");
        assertThat(countChanges(shard)).isLessThan(2 * ROW_COUNT);
    }

    @Test
    void invalidValueFailsOnlyItsTableUntilItIsCorrected() throws Exception {
        shard.execute("CREATE TABLE event (id int PRIMARY KEY, day date, note text)");
        queryAfterLoad("TABLE event");
        shard.execute(
                "SET sql_mode = ''; INSERT INTO event VALUES (1, '2020-00-01', 'a\\0'); DELETE FROM item WHERE id = 1");
        waitForError(shard, "column \"day\": the date 2020-00-01 does not exist");
        assertThatThrownBy(() -> queryMirror("TABLE event")).hasMessageContaining("is incomplete");
        assertEqualAfterLoad(shard, "SELECT * FROM item");
        shard.execute("UPDATE event SET day = '2020-01-01'");
        waitForError(shard, "without the character NUL");
        shard.execute("UPDATE event SET note = 'a'");
        cluster.execute("ALTER SOURCE " + shard.name() + " RELOAD TABLE event");
        assertEqualAfterLoad(shard, "SELECT * FROM event");
    }

    @Test
    void tableMergesPostgresAndMysqlShards() throws Exception {
        try (TestPostgres postgres = new TestPostgres()) {
            PostgresShard other = PostgresShard.create(postgres);
            other.execute(
                    "CREATE TABLE item (id int PRIMARY KEY, amount numeric(14,2), label text, state text); INSERT INTO item VALUES (1, 0.5, 'p', 'new')");
            cluster.execute(other.formatCreateSource());
            assertThat(queryAfterLoad("SELECT count(*), sum(amount) FROM item")).containsExactly("201|20100.50");
            shard.execute("ALTER TABLE item RENAME COLUMN label TO title; UPDATE item SET amount = 2 WHERE id = 1");
            assertThat(queryMirror("SELECT title, amount FROM item WHERE id = 1"))
                    .containsExactlyInAnyOrder("l1|2.00", "p|0.50");
            compareSource(shard).requireSuccess();
            compareSource(other).requireSuccess();

            cluster.execute("ALTER SOURCE " + shard.name() + " FINISH");
            shard.execute("DELETE FROM item");
            assertThat(queryMirror("SELECT count(*) FROM item")).containsExactly("201");
            cluster.execute("DROP SOURCE " + other.name());
        }
    }

    private String formatQuery(String tableName) throws SQLException {
        return shard
                .queryRows(
                        "SELECT column_name FROM information_schema.columns WHERE table_schema = database() AND table_name = '%s' ORDER BY 1"
                                .formatted(tableName))
                .stream()
                .collect(Collectors.joining("\", \"", "SELECT \"", "\" FROM " + tableName));
    }

    private List<String> readSource(String tableName) throws SQLException {
        return shard.queryRows(formatQuery(tableName).replace("`", "``").replace('"', '`'));
    }
}
