package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.TableFile;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of writable tables: failures of the object store, merges, garbage collection, quotas and conflicts. */
@Timeout(120)
class TableFileTest {
    @TempDir
    Path directory;

    private final ObjectStore objects = new MemoryObjectStore();
    private final Random random = new Random(1);
    private volatile boolean failsPuts;
    private TestServer server;
    private WireClient client;
    private WireClient other;

    @BeforeEach
    void startServer() throws IOException {
        ObjectStore faulty = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    boolean fails = failsPuts && method.getName().startsWith("put") && random.nextInt(8) == 0;
                    try {
                        Object result = (fails && random.nextBoolean()) ? null : method.invoke(objects, arguments);
                        if (fails) {
                            throw new IOException("the request or its response was lost");
                        }
                        return result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        server = new TestServer(directory, faulty);
        client = server.connect();
        other = server.connect();

        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows("CREATE SCHEMA AUTHORIZATION livemirror; CREATE TABLE t (id int); CREATE TABLE u (id int)");
    }

    @AfterEach
    void stopServer() {
        CloseHelper.closeAll(client, other, server);
    }

    @Test
    void transactionIsWholeOrAbsentWhenPutsFail() throws IOException {
        List<String> committedIds = new ArrayList<>();
        List<String> unknownIds = new ArrayList<>();
        failsPuts = true;
        for (int id = 0; id < 200; id++) {
            LivemirrorException error = server.getSqlService()
                    .runScript(
                            server.catalogService.getCatalog().findRole("livemirror"),
                            Map.of(),
                            "INSERT INTO t VALUES (%1$d); INSERT INTO u VALUES (%1$d)".formatted(id),
                            1)
                    .error();
            if (error == null) {
                committedIds.add(Integer.toString(id));
            } else if (error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
                unknownIds.add(Integer.toString(id));
            }
            server.fileCollector.collectFiles();
        }
        List<String> ids = client.queryRows("SELECT id FROM t ORDER BY 1");
        assertThat(committedIds).hasSizeBetween(100, 190);
        assertThat(ids).doesNotHaveDuplicates().isEqualTo(client.queryRows("SELECT id FROM u ORDER BY 1"));
        assertThat(ids.stream().filter(id -> !unknownIds.contains(id))).containsExactlyElementsOf(committedIds);
        assertThat(collectGarbage()).hasSizeLessThan(40);
    }

    @Test
    void garbageCollectionKeepsTheFilesOfSessions() throws IOException {
        String rows = " SELECT generate_series(1, 100000) AS id";
        client.queryRows("CREATE TEMP TABLE kept AS" + rows);
        client.queryRows("BEGIN; INSERT INTO t" + rows);
        assertThat(collectGarbage()).hasSize(2);
        client.queryRows("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        other.queryRows("DROP TABLE t");
        assertThat(collectGarbage()).hasSize(2);
        assertThat(client.queryRows("SELECT count(*) FROM t JOIN kept USING (id); COMMIT"))
                .containsExactly("100000");
        assertThat(collectGarbage()).hasSize(1);
        client.queryRows("DECLARE c CURSOR WITH HOLD FOR TABLE kept; DROP TABLE kept");
        assertThat(collectGarbage()).hasSize(1);
        client.queryRows("CLOSE c");
        assertThat(collectGarbage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET ROLE ana; VACUUM FULL livemirror.secret", "DROP TABLE secret; VACUUM FULL"})
    void vacuumErasesDeletedRows(String script) throws IOException {
        // A symbol table keeps a frequent fragment of a text.
        client.queryRows(
                "CREATE TABLE secret AS SELECT n, CASE WHEN n % 4 = 0 THEN 'QZXJK' ELSE 'plain' END || ' note ' || n AS note FROM generate_series(1, 100000) n");
        client.queryRows("CREATE ROLE ana; GRANT USAGE ON SCHEMA livemirror TO ana");
        other.queryRows("CREATE TEMP TABLE unrelated AS SELECT generate_series(1, 100000)");
        other.queryRows("DECLARE c CURSOR WITH HOLD FOR TABLE secret");
        client.queryRows("DELETE FROM secret WHERE n % 4 = 0");
        assertThat(client.queryError("SET ROLE ana; VACUUM FULL livemirror.secret"))
                .startsWith("42501");
        client.queryRows("GRANT MAINTAIN ON secret TO ana");
        assertThat(client.queryError("SET statement_timeout = '3s'; VACUUM FULL secret"))
                .startsWith("57014");
        assertThat(readFiles().contains("QZXJK")).isTrue();

        other.queryRows("CLOSE c");
        for (String sql : script.split("; ", -1)) {
            client.queryRows(sql);
        }
        assertThat(readFiles().contains("QZXJK")).isFalse();
    }

    @Test
    void vacuumFencesAFailedCommitBeforeItDeletesItsFiles() throws IOException {
        client.queryRows("BEGIN; TRUNCATE t; INSERT INTO t SELECT generate_series(1, 100000)");
        other.queryRows("INSERT INTO t VALUES (1)");
        assertThat(client.queryError("COMMIT")).startsWith("40001");
        long version = server.catalogService.getCatalog().version();
        client.queryRows("VACUUM FULL t");
        assertThat(objects.list(TableFile.KEY_PREFIX)).hasSize(1);
        assertThat(server.catalogService.getCatalog().version()).isGreaterThan(version);
    }

    @Test
    void commitFailsIfItsFileWasDeleted() throws IOException {
        client.queryRows("BEGIN; INSERT INTO t SELECT generate_series(1, 100000)");
        objects.delete(objects.list(TableFile.KEY_PREFIX).getFirst());
        assertThat(client.queryError("COMMIT")).startsWith("40001");
        assertThat(client.queryRows("TABLE t")).isEmpty();
    }

    @Test
    void commitFailsIfItsNodeHasLeftTheClusterMeanwhile() throws IOException {
        String insert = "INSERT INTO t SELECT generate_series(1, 100000)";
        client.queryRows("BEGIN; " + insert);
        NodeDefinition node = server.catalogService.getCatalog().nodes().get(1);
        server.catalogService.update(editor -> editor.removeNode(1));
        server.catalogService.update(editor -> editor.putNode(node));

        assertThat(client.queryError("COMMIT")).startsWith("40001");
        client.queryRows(insert);
        assertThat(client.queryRows("SELECT count(*) FROM t")).containsExactly("100000");
    }

    @Test
    void quotaRefusesGrowthOnly() throws IOException {
        String insert = "INSERT INTO t SELECT n * 48271::bigint % 1000003 FROM generate_series(1, 100000) n";
        client.queryRows(insert + "; ALTER SCHEMA livemirror SET (quota = '64kB')");
        assertThat(client.queryError(insert)).startsWith("53400");
        client.queryRows("DELETE FROM t WHERE id > 900000");
        client.queryRows("TRUNCATE t; INSERT INTO t VALUES (1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET id = 2 | UPDATE t SET id = 3
            DELETE FROM t | TRUNCATE t
            INSERT INTO t VALUES (1) | CREATE UNIQUE INDEX ON t (id)
            CREATE UNIQUE INDEX ON t (id) | INSERT INTO t VALUES (1)
            INSERT INTO t VALUES (2) | DROP TABLE t; CREATE TABLE t (id int)
            INSERT INTO u VALUES (1) | INSERT INTO u VALUES (1)
            """)
    void laterOfTwoConflictingCommitsFails(String first, String second) throws IOException {
        client.queryRows("INSERT INTO t VALUES (1); CREATE UNIQUE INDEX ON u (id)");
        client.queryRows("BEGIN; " + first);
        other.queryRows(second);
        assertThat(client.queryError("COMMIT")).startsWith("40001");
    }

    @Test
    void unenforcedClausesAreRefused() throws IOException {
        client.queryRows("CREATE TEMP TABLE private (id int); CREATE TABLE public.mirrored (id int PRIMARY KEY)");
        for (String sql : List.of(
                "INSERT INTO mirrored VALUES (1)",
                "UPDATE mirrored SET id = 1",
                "DELETE FROM mirrored",
                "DELETE FROM mirrored WHERE false",
                "MERGE INTO mirrored USING t ON true WHEN MATCHED THEN DELETE",
                "TRUNCATE mirrored",
                "COPY mirrored FROM STDIN")) {
            assertThat(client.queryError(sql)).as(sql).startsWith("25006");
        }
        for (String sql : List.of(
                "CREATE TABLE v (id int CHECK (id > 0))",
                "CREATE TABLE v (id int REFERENCES t)",
                "CREATE TABLE v (id serial)",
                "SET LOCAL as_of_timestamp = '2020-01-01'; TABLE t",
                "ALTER TABLE t ADD code int UNIQUE",
                "CREATE VIEW v AS TABLE private",
                "GRANT SELECT ON private TO PUBLIC",
                "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM t")) {
            assertThat(client.queryError(sql)).as(sql).startsWith("0A000");
        }
    }

    private String readFiles() throws IOException {
        StringBuilder content = new StringBuilder();
        for (String key : objects.list(TableFile.KEY_PREFIX)) {
            content.append(new String(objects.get(key), StandardCharsets.ISO_8859_1));
        }
        return content.toString();
    }

    /** Returns the keys that remain. */
    private List<String> collectGarbage() throws IOException {
        server.fileCollector.collectFiles();
        server.fileCollector.collectFiles();
        return objects.list(TableFile.KEY_PREFIX);
    }
}
