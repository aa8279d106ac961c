package io.livemirror.pgwire;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new node and a superuser's connection to it. */
@Timeout(120)
abstract class ServerTestBase {
    @TempDir
    Path directory;

    TestServer server;
    WireClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(directory);
        client = server.connect();
    }

    @AfterEach
    void stopServer() throws IOException {
        client.close();
        server.close();
    }

    /** Repeats a query on the superuser's connection until it returns {@code expectedRows}. */
    void waitForRows(String sql, String... expectedRows) throws Exception {
        while (!client.queryRows(sql).equals(List.of(expectedRows))) {
            Thread.sleep(Duration.ofMillis(10));
        }
    }

    /** Starts a statement that runs until it is canceled, and waits until it is listed. */
    void startLongQuery(WireClient session) throws Exception {
        session.sendMessage('Q', "SELECT pg_sleep(3600)");
        waitForRows("SELECT count(*) FROM system.queries WHERE process_id = " + session.getProcessId(), "1");
    }
}
