package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.client.jsonl.ChangeLogSender;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.server.load.CsvOptions;
import io.livemirror.server.load.FileLoader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes whose meaning only their pushed source knows: those with a reused name, or without a computed default's value. */
class PushedMigrationTest {
    private static final String CREATE_TABLE = "CREATE TABLE item (id int PRIMARY KEY, price int, cost int)";
    private static final String REUSE_PRICE = "ALTER TABLE item RENAME price TO old_price, ADD price int";

    private static TestCluster cluster;
    private static IngestClient client;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
        client = cluster.createIngestClient();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void createDefinitions() throws Exception {
        cluster.execute(CREATE_TABLE + "; CREATE SOURCE shard");
    }

    @AfterEach
    void dropDefinitions() throws Exception {
        cluster.execute("DROP SOURCE IF EXISTS shard, other; DROP TABLE IF EXISTS item, archive, event, draft");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                REUSE_PRICE,
                "ALTER TABLE item DROP price; ALTER TABLE item ADD price int",
                "ALTER TABLE item DROP price, RENAME cost TO price",
                "ALTER TABLE item RENAME price TO spare, RENAME cost TO price, RENAME spare TO cost",
                "ALTER TABLE item RENAME TO archive; " + CREATE_TABLE,
                "DROP TABLE item; COMMIT; " + CREATE_TABLE,
                "CREATE TABLE archive (id int PRIMARY KEY, price int); ALTER TABLE item RENAME TO spare;"
                        + " ALTER TABLE archive RENAME TO item; ALTER TABLE spare RENAME TO archive"
            })
    void reusedNameIsRefusedBeforeTheDeclaredSequence(String migration) throws Exception {
        String savedLog = formatInsert(1, "'price':10");
        sendLog(savedLog);
        cluster.execute(migration + "; CREATE SOURCE other WITH (staged = true)");
        cluster.execute("ALTER TABLE item SET SOURCE other MIGRATED AT SEQUENCE 1");
        String log = savedLog + formatInsert(2, "'price':20");

        assertRefused(() -> sendLog(log), "55000", "sequence 2 may use the name");
        assertRefused(() -> loadFile("item", "id,price\n2,20\n"), "55000", "has no declared migration");
        declareMigration(3);
        assertRefused(() -> sendLog(log), "55000", "migrates at sequence 3");
        declareMigration(2);
        sendLog(log);
        assertRows("SELECT price FROM item WHERE id = 2", "20");
    }

    @Test
    void reuseInAnotherLetterCaseIsRefused() throws Exception {
        cluster.execute("ALTER TABLE item ADD \"Price\" int");
        assertRefused(() -> sendLog(formatInsert(1, "'Price':10")), "55000", "\"Price\"");

        cluster.execute("CREATE TABLE \"Draft\" (id int PRIMARY KEY); ALTER TABLE \"Draft\" RENAME TO archive");
        cluster.execute("CREATE TABLE draft (id int PRIMARY KEY)");
        assertRefused(
                () -> sendLog(formatTransaction(1, 1, "{'op':'truncate','table':'Draft'}")), "55000", "\"draft\"");
    }

    @Test
    void defaultThatConvertsTheTextNowIsComputed() throws Exception {
        cluster.execute("CREATE TABLE event (id int PRIMARY KEY, created date DEFAULT ('now'::text)::date)");
        assertRefused(() -> loadFile("event", "id\n1\n"), "23502", "only the source can evaluate");
    }

    @Test
    void changesWithoutTheReusedNameContinue() throws Exception {
        String savedLog = formatInsert(1, "'price':10");
        sendLog(savedLog);
        cluster.execute(REUSE_PRICE);
        sendLog(savedLog
                + formatInsert(2, "'old_price':20")
                + formatTransaction(
                        3,
                        3,
                        "{'op':'delete','table':'item','key':{'id':1}}",
                        "{'op':'update','table':'item','row':{'id':2,'cost':7}}"));
        assertRefused(
                () -> sendLog(formatTransaction(4, 4, "{'op':'update','table':'item','row':{'id':2,'price':null}}")),
                "55000",
                "sequence 4");
        assertRows("SELECT id, old_price, cost FROM item WHERE price IS NULL", "2|20|7");
    }

    @Test
    void renamesAndDropsWithoutAReuseNeedNoDeclaration() throws Exception {
        cluster.execute("ALTER TABLE item RENAME price TO amount, DROP cost; ALTER TABLE item RENAME TO archive");
        cluster.execute("ALTER TABLE archive RENAME TO item; ALTER TABLE item RENAME amount TO price");
        sendLog(formatInsert(1, "'amount':10,'cost':1") + formatInsert(2, "'price':20"));
        assertRows("TABLE item ORDER BY id", "1|10", "2|20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP price", "RENAME price TO new_price"})
    void reuseOutlastsTheNewColumnsName(String action) throws Exception {
        cluster.execute(REUSE_PRICE + "; ALTER TABLE item " + action);
        assertRefused(() -> sendLog(formatInsert(1, "'price':10")), "55000", "\"price\"");
    }

    @Test
    void nullIsRefusedIfTheFormerColumnWouldGetItsDefault() throws Exception {
        cluster.execute("ALTER TABLE item ADD fee int DEFAULT 5; ALTER TABLE item RENAME fee TO old_fee, ADD fee int");
        assertRefused(() -> sendLog(formatInsert(1, "'fee':null")), "55000", "\"fee\"");
    }

    @Test
    void deleteIsRefusedIfItsKeyHasAReusedName() throws Exception {
        cluster.execute("ALTER TABLE item DROP price, RENAME id TO price");
        assertRefused(
                () -> sendLog(formatTransaction(1, 1, "{'op':'delete','table':'item','key':{'price':1}}")),
                "55000",
                "\"price\"");
    }

    @Test
    void laterReuseNeedsItsOwnDeclarationAndKeepsTheEarlierOne() throws Exception {
        cluster.execute(REUSE_PRICE + ", SET SOURCE shard MIGRATED AT SEQUENCE 1");
        cluster.execute("ALTER TABLE item DROP cost, ADD cost int");
        assertRefused(() -> sendLog(formatInsert(1, "'cost':1")), "55000", "\"cost\"");
        declareMigration(2);
        sendLog(formatInsert(1, "'price':10") + formatInsert(2, "'cost':1"));
        assertRows("SELECT sum(price), sum(cost) FROM item", "10|1");
    }

    @Test
    void writerWithTheDefinitionBeforeASwapIsRefused() throws Exception {
        ChangeRow row = new ChangeRow(client.getTable("item"));
        cluster.execute("ALTER TABLE item RENAME price TO spare, RENAME cost TO price, RENAME spare TO cost");
        declareMigration(1);
        try (SourceWriter writer = client.openSource("shard")) {
            row.setLong(0, 1);
            row.setLong(1, 10);
            writer.beginTransaction(1, 1);
            writer.insert(row);
            writer.commit();
            assertRefused(() -> writer.awaitSaved(Duration.ofMinutes(1)), "40001", "belongs to another column");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text DEFAULT now())",
                "serial)",
                "text NOT NULL DEFAULT current_user); ALTER TABLE event ALTER tag DROP NOT NULL",
                "text DEFAULT 'a'); ALTER TABLE event ALTER tag SET DEFAULT gen_random_uuid()"
            })
    void insertNeedsTheValueOfAComputedDefault(String definition) throws Exception {
        cluster.execute("CREATE TABLE event (id int PRIMARY KEY, tag " + definition);
        String change = "{'op':'%s','table':'event','row':{%s}}";
        assertRefused(
                () -> sendLog(formatTransaction(1, 1, change.formatted("insert", "'id':1"))),
                "23502",
                "only the source can evaluate");
        assertRefused(() -> loadFile("event", "id\n1\n"), "23502", "only the source can evaluate");
        sendLog(formatTransaction(
                1,
                1,
                change.formatted("insert", "'id':1,'tag':'7'"),
                change.formatted("update", "'id':1"),
                change.formatted("insert", "'id':2,'tag':null")));
        assertRows("SELECT count(*), count(tag), max(tag) FROM event", "2|1|7");
    }

    private static String formatInsert(int sequence, String values) {
        return formatTransaction(
                sequence, sequence, "{'op':'insert','table':'item','row':{'id':%d,%s}}".formatted(sequence, values));
    }

    private static void declareMigration(int sequence) throws Exception {
        cluster.execute("ALTER TABLE item SET SOURCE shard MIGRATED AT SEQUENCE " + sequence);
    }

    private static void sendLog(String log) throws IOException {
        new ChangeLogSender(client, new ByteArrayInputStream(log.getBytes(StandardCharsets.UTF_8)))
                .sendLog("shard", (_, _) -> {});
    }

    private void loadFile(String tableName, String content) throws IOException {
        new FileLoader(client, tableName, new CsvOptions(null, null))
                .loadFiles("shard", List.of(Files.writeString(directory.resolve("rows.csv"), content)));
    }

    private static void assertRefused(ThrowingCallable action, String expectedState, String expectedText) {
        assertThatThrownBy(action)
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        LivemirrorException.class,
                        error -> assertThat(error.getSqlState().getCode()).isEqualTo(expectedState));
    }

    private static void assertRows(String query, String... expectedRows) throws Exception {
        waitUntil(() -> assertThat(cluster.queryRows(query)).containsExactly(expectedRows));
    }
}
