package io.livemirror.connector.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.Session;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DDL after Trino has planned a query and pinned its snapshot, and before its splits run. */
class DefinitionChangeTest {
    private static final Queue<String> PENDING_DDL = new ConcurrentLinkedQueue<>();
    private static final ExecutorService EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

    private static TestMirror mirror;
    private static ServerSocket proxy;
    private static Session session;

    @BeforeAll
    static void loadTable(@TempDir Path directory) throws Exception {
        mirror = new TestMirror("altered", directory, 1);
        mirror.executeNative("""
                CREATE TABLE item (id int PRIMARY KEY, price int, cost int); CREATE SOURCE east;
                CREATE VIEW amounts AS SELECT id AS amount FROM item""");
        ingestLog("""
                {"op":"begin","sequence":1,"commit_timestamp":1}
                {"op":"insert","table":"item","row":{"id":1,"price":100,"cost":60}}
                {"op":"commit"}
                """);
        mirror.waitUntilTrue("SELECT count(*) = 1 FROM item");
        proxy = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        var _ = EXECUTOR.submit(DefinitionChangeTest::forwardConnections);
        session = TestTrino.createCatalog(
                "proxied",
                Map.of(
                        "livemirror.servers",
                        "127.0.0.1:" + proxy.getLocalPort(),
                        "livemirror.connect-to-replicas",
                        "false"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        mirror.close();
        proxy.close();
        EXECUTOR.shutdownNow();
    }

    @Test
    void replacedColumnFailsTheQuery() {
        assertThatThrownBy(() -> queryAcrossDdl(
                        "SELECT price FROM item", "ALTER TABLE item DROP price; ALTER TABLE item RENAME cost TO price"))
                .hasMessageContaining("column \"price\" has been replaced");
    }

    @Test
    void replacedViewFailsTheQuery() {
        assertThatThrownBy(() -> queryAcrossDdl(
                        "SELECT amount FROM amounts",
                        "CREATE OR REPLACE VIEW amounts AS SELECT -id AS amount FROM item"))
                .hasMessageContaining("relation \"amounts\" has been replaced");
    }

    @Test
    void replacedViewFailsTheQueryAfterItsPinHasEnded() throws SQLException {
        mirror.executeNative("CREATE VIEW numbers AS SELECT id FROM item");
        assertThatThrownBy(() -> queryAcrossDdl("SELECT id FROM numbers", """
                        SELECT pg_terminate_backend(process_id) FROM system.pins;
                        CREATE OR REPLACE VIEW numbers AS SELECT -id AS id FROM item"""))
                .hasMessageContaining("relation \"numbers\" has been replaced");
    }

    @Test
    void addedColumnDoesNotAffectTheQuery() throws Exception {
        assertThat(queryAcrossDdl("SELECT id FROM item", "ALTER TABLE item ADD note text"))
                .containsExactly("1");
    }

    private static List<String> queryAcrossDdl(String query, String ddl) throws InterruptedException {
        mirror.waitUntilTrue("SELECT count(*) = 0 FROM system.pins");
        PENDING_DDL.add(ddl);
        try {
            return TestTrino.queryRows(session, query);
        } finally {
            assertThat(PENDING_DDL).isEmpty();
        }
    }

    /** The first connection after the snapshot is pinned is a split's. It waits for the pending DDL. */
    private static Void forwardConnections() throws IOException, SQLException {
        URI node = URI.create("//" + mirror.endpoints.sqlAddresses().getFirst());
        while (true) {
            Socket client = proxy.accept();
            if (!PENDING_DDL.isEmpty()
                    && !mirror.queryNative("SELECT 1 FROM system.pins").isEmpty()) {
                mirror.executeNative(PENDING_DDL.remove());
            }
            Socket server = new Socket(node.getHost(), node.getPort());
            var _ = EXECUTOR.submit(() -> forwardBytes(client, server));
            var _ = EXECUTOR.submit(() -> forwardBytes(server, client));
        }
    }

    private static long forwardBytes(Socket source, Socket target) throws IOException {
        try (target) {
            return source.getInputStream().transferTo(target.getOutputStream());
        }
    }

    private static void ingestLog(String log) throws Exception {
        TestMirror.runCommand(
                log,
                "ingest",
                "--source",
                "east",
                "--servers",
                mirror.endpoints.ingestAddresses().getFirst());
    }
}
