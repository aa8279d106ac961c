package io.livemirror.distribution.resource;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.Waits;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends one source's transactions, and remembers what its rows of {@code document} must be. */
final class ExpensiveChanges implements AutoCloseable {
    static final int WIDE_ROW_COUNT = 60_000;

    private static final int WIDE_COLUMN_COUNT = 40;
    private static final int MAX_VALUE_BYTES = 28 << 20;
    private static final int DOCUMENT_COUNT = 4;

    private final String sourceName;
    private final IngestClient client;
    private final SourceWriter writer;
    private final TableSchema documentSchema;
    /** By id, the revision and the lengths of the two long columns. */
    private final Map<Integer, int[]> documents = new TreeMap<>();

    private long sequence;

    ExpensiveChanges(TestCluster cluster, String sourceName) throws IOException {
        this.sourceName = sourceName;
        client = cluster.createIngestClient();
        writer = client.openSource(sourceName);
        sequence = writer.getSavedSequence();
        documentSchema = client.getTable("document");
    }

    static void createTables(TestCluster cluster) throws IOException, SQLException {
        cluster.execute(IntStream.range(1, WIDE_COLUMN_COUNT)
                .mapToObj(index -> (index % 2 == 1 ? "text_%d text" : "number_%d bigint").formatted(index))
                .collect(Collectors.joining(", ", "CREATE TABLE wide (id bigint PRIMARY KEY, ", ")")));
        cluster.execute("CREATE TABLE document (id bigint PRIMARY KEY, revision bigint, body text, attachment text)");
        cluster.execute("CREATE TABLE counter (id bigint PRIMARY KEY, value bigint)");
        cluster.execute("CREATE TABLE collection (id bigint PRIMARY KEY, members jsonb, elements int[])");
    }

    /** Sends a row whose two values have {@code elementCount} elements each, which every replica must validate. */
    void insertCollection(int elementCount) {
        ChangeRow row = new ChangeRow(client.getTable("collection"));
        row.setLong(0, 1);
        row.setText(1, "[" + "1,".repeat(elementCount - 1) + "1]");
        row.setText(2, "{" + "1,".repeat(elementCount - 1) + "1}");
        commitChanges(() -> writer.insert(row));
    }

    long getSequence() {
        return sequence;
    }

    void insertWideRows(IntStream ids) {
        ChangeRow row = new ChangeRow(client.getTable("wide"));
        commitChanges(() -> ids.forEach(id -> {
            for (int index = 0; index < WIDE_COLUMN_COUNT; index++) {
                row.setText(index, index % 2 == 1 ? id + " in column " + index : String.valueOf(id));
            }
            writer.insert(row);
        }));
    }

    void setCounters(int count) {
        ChangeRow row = new ChangeRow(client.getTable("counter"));
        commitChanges(() -> IntStream.range(0, count).forEach(id -> {
            row.setLong(0, id);
            row.setLong(1, sequence);
            writer.insert(row);
        }));
    }

    /** Sends a long value, or many updates that omit one. */
    void sendRandomTransaction(Random random) {
        int id = random.nextInt(DOCUMENT_COUNT);
        int[] document = documents.get(id);
        int length = ExpensiveStatements.chooseSize(random, MAX_VALUE_BYTES);
        switch (document == null ? 0 : random.nextInt(3)) {
            case 0 -> insertDocument(id, length);
            case 1 -> setAttachment(id, length);
            default ->
                reviseDocument(id, ExpensiveStatements.chooseSize(random, (1 << 29) / (document[1] + document[2])));
        }
    }

    void insertDocument(int id, int bodyLength) {
        documents.put(id, new int[] {0, bodyLength, 0});
        ChangeRow row = createRevision(id);
        row.setText(2, "b".repeat(bodyLength));
        row.setText(3, "");
        commitChanges(() -> writer.insert(row));
    }

    private void setAttachment(int id, int length) {
        documents.get(id)[2] = length;
        ChangeRow row = createRevision(id);
        row.setText(3, "a".repeat(length));
        commitChanges(() -> writer.update(row, row));
    }

    void reviseDocument(int id, int updateCount) {
        commitChanges(() ->
                Stream.generate(() -> createRevision(id)).limit(updateCount).forEach(row -> writer.update(row, row)));
    }

    private ChangeRow createRevision(int id) {
        ChangeRow row = new ChangeRow(documentSchema);
        row.setLong(0, id);
        row.setLong(1, ++documents.get(id)[0]);
        return row;
    }

    private void commitChanges(Runnable changes) {
        long commitMicros = Clock.SYSTEM.getWallMicros();
        writer.beginTransaction(++sequence, commitMicros);
        changes.run();
        writer.commit();
        writer.heartbeat(commitMicros);
        assertThat(writer.awaitSaved(Duration.ofMinutes(2)))
                .as("sequence=%d of %s is saved", sequence, sourceName)
                .isTrue();
    }

    void assertDocuments(Connection connection) throws SQLException {
        Sql.execute(connection, "SET snapshot_sources = '" + sourceName + "'");
        List<String> expected = new ArrayList<>();
        documents.forEach(
                (id, document) -> expected.add("%d|%d|%d|%d".formatted(id, document[0], document[1], document[2])));
        Waits.waitUntil(() -> {
            List<String> actual = new ArrayList<>();
            for (int id : documents.keySet()) {
                actual.addAll(Sql.queryRows(connection, formatDocumentQuery(id)));
            }
            assertThat(actual).isEqualTo(expected);
        });
    }

    /** Reads one long value at a time, which fits the smallest node's query memory. */
    private static String formatDocumentQuery(int id) {
        return "SELECT id, revision, (SELECT length(body) %1$s), (SELECT length(attachment) %1$s) %1$s"
                .formatted("FROM document WHERE id = " + id);
    }

    @Override
    public void close() {
        writer.close();
        client.close();
    }
}
