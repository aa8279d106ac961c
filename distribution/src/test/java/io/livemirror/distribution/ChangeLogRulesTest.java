package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatRecords;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.ClientOptions;
import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.CommandResult;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.protocol.change.ChangeRow;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each rule of docs/ingest.md, through {@code livemirror ingest} and pgjdbc. Every test has its own source. */
class ChangeLogRulesTest {
    private static final String ITEMS = "SELECT id, name, amount FROM item ORDER BY id";

    private static TestCluster cluster;
    private static int sourceCount;
    private String source;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster();
        cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY, name text NOT NULL, amount numeric(7,3))");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void createSource() throws Exception {
        source = "shard_" + ++sourceCount;
        cluster.execute("CREATE SOURCE " + source);
    }

    @AfterEach
    void dropSource() throws Exception {
        cluster.execute("DROP SOURCE " + source);
    }

    @Test
    void changesApplyInOrderAndAreVisibleOnEveryNode() throws Exception {
        String output = ingest(formatTransaction(1, at(1), insert(1, "a"), insert(2, "b"), insert(3, "c"))
                        + formatTransaction(
                                2,
                                at(2),
                                "{'op':'update','table':'item','key':{'id':1},'row':{'amount':1.2345}}",
                                "{'op':'update','table':'item','key':{'id':2},'row':{'id':20}}",
                                "{'op':'delete','table':'item','key':{'id':3}}"))
                .requireSuccess();
        assertThat(output.lines().toList()).last().isEqualTo("{\"saved_sequence\":2,\"watermark\":" + at(2) + "}");
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            try (Connection connection = cluster.connect(nodeId)) {
                assertThat(Sql.queryRows(connection, ITEMS)).containsExactly("1|a|1.235", "20|b|null");
            }
        }
        assertThat(readSource("saved_sequence, anomaly_count")).isEqualTo("2|0");
    }

    @Test
    void keyBecomesCaseInsensitiveOnlyWithoutDuplicates() throws Exception {
        cluster.execute("CREATE TABLE account (email text PRIMARY KEY)");
        String change = "{'op':'insert','table':'account','row':{'email':'ann'}}";
        ingest(formatTransaction(1, at(1), change, change.replace("ann", "Ann")))
                .requireSuccess();
        String statement = "ALTER TABLE account ALTER email TYPE citext";

        assertThatThrownBy(() -> cluster.execute(statement))
                .isInstanceOf(SQLException.class)
                .hasMessageContaining("would have duplicates");

        ingest(formatTransaction(2, at(2), "{'op':'delete','table':'account','key':{'email':'Ann'}}"))
                .requireSuccess();
        cluster.execute(statement);
        assertThat(cluster.queryRows("SELECT email FROM account WHERE email = 'ANN'"))
                .containsExactly("ann");
        cluster.execute("DROP TABLE account");
    }

    @Test
    void redeliveryIsSkippedAndGapsAndResetsAreErrors() throws Exception {
        String log = formatTransaction(1, at(1), insert(1, "a"))
                + formatTransaction(2, at(2), "{'op':'delete','table':'item','key':{'id':1}}");
        ingest(log).requireSuccess();
        ingest(formatTransaction(1, at(1), insert(1, "a"))).requireSuccess();
        ingest(log + log + formatTransaction(3, at(3), insert(2, "b"))).requireSuccess();
        assertThat(ingest(formatTransaction(5, at(5), insert(5, "gap"))).requireFailure())
                .contains("5", "4");
        assertThat(ingest(formatTransaction(1, at(9), insert(9, "reset"))).requireFailure())
                .contains("reset");
        assertThat(cluster.queryRows(ITEMS)).containsExactly("2|b|null");
        assertThat(readSource("saved_sequence, anomaly_count")).isEqualTo("3|0");
    }

    @Test
    void redeliveryIsSkippedAlthoughItsTableHasChanged() throws Exception {
        cluster.execute("CREATE TABLE former (id text PRIMARY KEY)");
        String change = "{'op':'insert','table':'former','row':{'id':'x'}}";
        String log = formatTransaction(1, at(1), insert(1, "a"), change, change.replace('x', 'y'));
        ingest(log).requireSuccess();
        int sequence = 1;
        for (String statement : new String[] {
            "ALTER TABLE former RENAME TO renamed",
            "CREATE TABLE former (id integer PRIMARY KEY)",
            "DROP TABLE former; DROP TABLE renamed"
        }) {
            cluster.execute(statement);
            sequence++;
            log += formatTransaction(sequence, at(sequence), insert(sequence, "a"));
            ingest(log).requireSuccess();
            assertThat(cluster.queryRows(ITEMS)).hasSize(sequence);
        }
        assertThat(ingest(formatTransaction(5, at(5), change)).requireFailure()).contains("does not exist");
        assertThat(ingest(formatTransaction(1, at(9), change)).requireFailure()).contains("does not exist");
        assertThat(ingest(log.replaceFirst(".*\"commit\".*\n", "")).requireFailure())
                .contains("has no commit");
        assertThat(readSource("saved_sequence, anomaly_count")).isEqualTo("4|0");
    }

    @Test
    void lateTimestampsAreRaisedAndFutureOnesRefused() throws Exception {
        String output = ingest(formatHeartbeat(at(10))
                        + formatTransaction(1, at(3), insert(1, "late"))
                        + formatHeartbeat(at(1)))
                .requireSuccess();
        assertThat(output).endsWith("{\"saved_sequence\":1,\"watermark\":" + (at(10) + 1) + "}\n");
        assertThat(cluster.queryRows(ITEMS)).containsExactly("1|late|null");
        long future = Clock.SYSTEM.getWallMicros() + Duration.ofHours(1).toNanos() / 1000;
        assertThat(ingest(formatTransaction(2, at(11), insert(2, "kept"))
                                + formatTransaction(3, future, insert(3, "future")))
                        .requireFailure())
                .contains("ahead");
        waitUntil(() -> assertThat(readSource("saved_sequence")).isEqualTo("2"));
    }

    @Test
    void invalidRecordRejectsOnlyItsTransaction() throws Exception {
        String first = formatTransaction(1, at(1), insert(1, "a"));
        assertThat(ingest(first
                                + formatTransaction(
                                        2,
                                        at(2),
                                        insert(2, "b"),
                                        "{'op':'insert','table':'item','row':{'id':3,'name':'c','amount':12345}}"))
                        .requireFailure())
                .contains("line 6", "item", "amount", "12345");
        assertThat(ingest(first + formatRecords("{'op':'begin','sequence':2,'commit_timestamp':1}", insert(2, "b")))
                        .requireFailure())
                .contains("ends inside");
        assertThat(cluster.queryRows(ITEMS)).containsExactly("1|a|null");
        ingest(formatTransaction(2, at(2), insert(3, "corrected"))).requireSuccess();
        assertThat(cluster.queryRows(ITEMS)).containsExactly("1|a|null", "3|corrected|null");
    }

    @Test
    void anomaliesAreCountedAndMissingDataFailsQueries() throws Exception {
        ingest(formatTransaction(
                        1,
                        at(1),
                        insert(1, "a"),
                        insert(1, "replaced"),
                        "{'op':'update','table':'item','key':{'id':2},'row':{'name':'complete','amount':null}}",
                        "{'op':'delete','table':'item','key':{'id':3}}"))
                .requireSuccess();
        assertThat(cluster.queryRows(ITEMS)).containsExactly("1|replaced|null", "2|complete|null");
        waitUntil(() -> assertThat(readSource("anomaly_count")).isEqualTo("3"));
        ingest(formatTransaction(2, at(2), "{'op':'update','table':'item','key':{'id':4},'row':{'name':'incomplete'}}"))
                .requireSuccess();
        assertThatThrownBy(() -> cluster.queryRows(ITEMS)).hasMessageContaining(source);
        ingest(formatTransaction(3, at(3), "{'op':'truncate','table':'item'}", insert(5, "e")))
                .requireSuccess();
        assertThat(cluster.queryRows(ITEMS)).containsExactly("5|e|null");
    }

    @Test
    void partialLoadIsNeverReturned() throws Exception {
        assertNotReady();
        ingest(formatTransaction(1, at(1), "{'op':'load_begin','table':'item'}", insert(1, "a")))
                .requireSuccess();
        assertNotReady();
        ingest(formatTransaction(2, at(2), insert(2, "b"), "{'op':'load_end','table':'item'}"))
                .requireSuccess();
        assertThat(cluster.queryRows("SELECT count(*) FROM item")).containsExactly("2");
    }

    @Test
    void pipeIsALiveSource() throws Exception {
        Process process = Commands.prepareLivemirror(
                        "ingest", "--servers", cluster.getIngestAddresses().getLast(), "--source", source)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (OutputStream input = process.getOutputStream()) {
            input.write((formatTransaction(1, at(1), insert(1, "a"))
                            + formatHeartbeat(at(1))
                            + formatRecords(
                                    "{'op':'begin','sequence':2,'commit_timestamp':%d}".formatted(at(2)),
                                    insert(2, "b")))
                    .getBytes(UTF_8));
            input.flush();
            waitUntil(() -> assertThat(cluster.queryRows(ITEMS)).containsExactly("1|a|null"));
            input.write(formatRecords("{'op':'commit'}").getBytes(UTF_8));
        }
        assertThat(process.waitFor()).isZero();
        assertThat(cluster.queryRows(ITEMS)).containsExactly("1|a|null", "2|b|null");
    }

    @Test
    void transactionLargerThanTheClientBufferIsAtomicAcrossAFailover() throws Exception {
        try (IngestClient client = new IngestClient(
                        ClientOptions.forServers(cluster.getIngestAddresses()).withMaxBufferedBytes(1 << 20));
                SourceWriter writer = client.openSource(source)) {
            ChangeRow row = new ChangeRow(client.getTable("item"));
            writer.heartbeat(at(1));
            writer.beginTransaction(1, at(2));
            insertRows(writer, row, -100_000, 0);
            writer.rollback();
            writer.beginTransaction(1, at(2));
            insertRows(writer, row, 0, 150_000);
            assertThat(cluster.queryRows("SELECT count(*) FROM item")).containsExactly("0");
            cluster.getProcesses().killNode(Integer.parseInt(readSource("leader_node_id")));
            insertRows(writer, row, 150_000, 200_000);
            writer.commit();
            writer.heartbeat(at(2));
            assertThat(writer.awaitSaved(Duration.ofMinutes(2))).isTrue();
            waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*), min(id), max(id) FROM item"))
                    .containsExactly("200000|0|199999"));
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @Test
    void everyTypeAndKeyKindRoundTrips() throws Exception {
        cluster.execute("""
                CREATE TABLE typed (u uuid, k text, b boolean, s smallint, i integer, r real, d double precision, n numeric,
                  v varchar(5), c char(3), day date, t time, ts timestamp, tz timestamptz, span interval, bytes bytea,
                  j json, jb jsonb, PRIMARY KEY (u, k))""");
        String key = "'u':'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11','k':'é'";
        ingest(formatTransaction(
                        1,
                        at(1),
                        "{'op':'insert','table':'typed','row':{" + key + ",'b':true,'s':-32768,'i':1,'r':0.1,'d':'NaN',"
                                + "'n':123456789012345678901234567890.10,'v':'abc','c':'a','day':'0044-03-15 BC','t':'24:00:00',"
                                + "'ts':'infinity','tz':'2027-01-06 10:00:00.5+02','span':'1 mon 2 days 00:00:03','bytes':'\\\\x00ff',"
                                + "'j':'[1,  2]','jb':'[1,  2.50]'}}",
                        "{'op':'update','table':'typed','key':{" + key + "},'row':{'k':'changed'}}"))
                .requireSuccess();
        assertThat(
                        cluster.queryRows(
                                "SELECT u, k, b, s, i, r, d, n, v, c, day, t, ts, tz AT TIME ZONE 'UTC', span, bytes, j, jb, _source FROM typed"))
                .containsExactly(
                        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|changed|t|-32768|1|0.1|NaN|123456789012345678901234567890.10|abc|a  "
                                + "|0044-03-15 BC|24:00:00|infinity|2027-01-06 08:00:00.5|1 mon 2 days 00:00:03|\\x00ff|[1,  2]|[1, 2.50]|"
                                + source);
    }

    @Test
    void unknownSourceAndUnreachableServerAreNamed() throws Exception {
        assertThat(cluster.ingest("absent", "").requireFailure()).contains("source \"absent\" does not exist");
        String sqlAddress = "127.0.0.1:" + cluster.getNode(1).sqlPort();
        assertThat(Commands.runLivemirror("ingest", "--servers", sqlAddress, "--source", source)
                        .requireFailure())
                .contains(sqlAddress);
    }

    private void assertNotReady() {
        assertThatThrownBy(() -> cluster.queryRows(ITEMS))
                .hasMessageContaining(source)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("55000"));
    }

    private static void insertRows(SourceWriter writer, ChangeRow row, int startId, int endId) {
        for (int id = startId; id < endId; id++) {
            row.setLong(0, id);
            row.setText(
                    1,
                    UUID.nameUUIDFromBytes(Integer.toString(id).getBytes(UTF_8)).toString());
            writer.insert(row);
        }
    }

    /** Returns a timestamp in 2020. Later tests use earlier ones, as when a dropped source is replaced by an older log. */
    private static long at(int seconds) {
        return 1_600_000_000_000_000L + (seconds - 100L * sourceCount) * 1_000_000;
    }

    private static String insert(long id, String name) {
        return "{'op':'insert','table':'item','row':{'id':%d,'name':'%s'}}".formatted(id, name);
    }

    private CommandResult ingest(String log) throws Exception {
        return cluster.ingest(source, log);
    }

    private String readSource(String columns) throws Exception {
        List<String> rows =
                cluster.queryRows("SELECT %s FROM system.sources WHERE name = '%s'".formatted(columns, source));
        return rows.getFirst();
    }
}
