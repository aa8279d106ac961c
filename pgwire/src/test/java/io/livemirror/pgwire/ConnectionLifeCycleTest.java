package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.pgwire.server.PgwireOptions;
import io.livemirror.session.QueryMetrics.Outcome;
import io.livemirror.session.ScriptOutcome;
import io.livemirror.session.SqlService;
import io.livemirror.session.TextResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

/** Startup, limits, timeouts, cancellation and termination. */
class ConnectionLifeCycleTest extends ServerTestBase {
    private static final int CANCEL_REQUEST = 80877102;

    @Test
    void startupReportsWhatDriversRequire() {
        assertThat(client.getStartupReplies())
                .startsWith("R 0")
                .contains(
                        "K",
                        "S client_encoding=UTF8",
                        "S DateStyle=ISO, MDY",
                        "S TimeZone=UTC",
                        "S integer_datetimes=on",
                        "S standard_conforming_strings=on",
                        "S server_version=18.0",
                        "S is_superuser=on")
                .endsWith("Z I");
    }

    @Test
    void negotiatesANewerMinorVersionDown() throws IOException {
        try (WireClient newer = new WireClient(server.getPort())) {
            newer.sendMessage('\0', WireClient.PROTOCOL_VERSION + 2, "user", "livemirror", "_pq_.feature", "1", "");
            assertThat(newer.readReplies())
                    .startsWith("v " + WireClient.PROTOCOL_VERSION, "R 0")
                    .endsWith("Z I");
        }
    }

    @Test
    void refusesInvalidStartupParameters() throws IOException {
        assertRefused("28000", "nobody");
        assertRefused("3D000", "livemirror", "database", "orders");
        assertRefused("42704", "livemirror", "options", "-c max_stalenes=1s");
        assertRefused("22023", "livemirror", "options", "-c max_staleness=soon");
        assertRefused("0A000", "livemirror", "client_encoding", "LATIN1");
        assertThat(server.getSqlService().getSessionCount()).isEqualTo(1);
    }

    @Test
    void servesSevenHundredConnectionsAndRefusesTheNext() throws IOException {
        int port = server.addListener(new PgwireOptions(TestServer.ANY_PORT, null, false, 700));
        List<WireClient> clients = new ArrayList<>();
        try {
            for (int index = 0; index <= 700; index++) {
                clients.add(new WireClient(port));
                clients.getLast().startSession("livemirror");
            }
            assertThat(clients.getLast().getStartupReplies().getLast()).startsWith("E 53300 FATAL");
            for (int index = 0; index < 700; index++) {
                clients.get(index).sendMessage('Q', "SELECT " + index);
            }
            for (int index = 0; index < 700; index++) {
                assertThat(clients.get(index).readReplies()).contains("D " + index);
            }
        } finally {
            CloseHelper.closeAll(clients);
        }
    }

    @Test
    void statementMemoryIsBoundedAndReturned() throws IOException {
        assertThat(client.queryError("SELECT 1" + ",1".repeat(8_000_000))).startsWith("53200");
        String largeStatement = "SELECT '" + "x".repeat(15 << 20) + "'";
        try (WireClient holder = server.connect()) {
            List<String> replies;
            int statementCount = 0;
            do {
                holder.sendParse("statement" + statementCount++, largeStatement);
                replies = holder.synchronize();
            } while (replies.getFirst().equals("1"));
            assertThat(replies.getFirst()).startsWith("E 53200");
            assertThat(client.queryRows("SELECT 1")).containsExactly("1");
            holder.queryRows("DEALLOCATE ALL");
            holder.sendParse("again", largeStatement);
            assertThat(holder.synchronize()).containsExactly("1", "Z I");
        }
    }

    @Test
    void idleCursorsDoNotBlockOtherQueries() throws IOException {
        client.queryRows("BEGIN");
        for (int index = 0; index < 200; index++) {
            client.queryRows("DECLARE c%d CURSOR FOR SELECT * FROM generate_series(1, 1000000000)".formatted(index));
        }
        assertThat(client.queryRows("FETCH c0; FETCH c199")).containsExactly("1", "1");
    }

    @Test
    void cancelRequestNeedsTheSecretKey() throws Exception {
        try (WireClient session = server.connect()) {
            startLongQuery(session);
            sendCancelRequest(session.getProcessId(), session.getSecretKey() + 1);
            assertThat(client.queryRows(
                            "SELECT query FROM system.queries WHERE process_id = " + session.getProcessId()))
                    .containsExactly("SELECT pg_sleep(3600)");
            sendCancelRequest(session.getProcessId(), session.getSecretKey());
            assertThat(session.readReplies()).containsExactly("E 57014 canceling statement due to user request", "Z I");

            sendCancelRequest(session.getProcessId(), session.getSecretKey());
            assertThat(session.queryRows("SELECT 1")).containsExactly("1");
            assertThat(server.getSqlService().getMetrics().getQueryCount(Outcome.CANCELED))
                    .isEqualTo(1);
        }
    }

    @Test
    void statementTimeoutStopsAComputation() throws IOException {
        client.queryRows("SET statement_timeout = '20ms'");
        assertThat(client.queryError("SELECT sum(i) FROM generate_series(1, 1000000000000) i"))
                .isEqualTo("57014 canceling statement due to statement timeout");
    }

    @Test
    void idleTransactionTimeoutEndsTheConnection() throws IOException {
        client.queryRows("SET idle_in_transaction_session_timeout = 20; BEGIN");
        assertThat(client.readReplies())
                .containsExactly("E 25P03 FATAL terminating connection due to idle-in-transaction timeout");
    }

    @Test
    void terminationEndsIdleAndBusySessions() throws Exception {
        try (WireClient idle = server.connect();
                WireClient busy = server.connect()) {
            startLongQuery(busy);
            assertThat(client.queryRows(
                            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"))
                    .containsExactly("t", "t");
            String expected = "E 57P01 FATAL terminating connection due to administrator command";
            assertThat(idle.readReplies()).containsExactly(expected);
            assertThat(busy.readReplies()).containsExactly(expected);
        }
    }

    @Test
    void queryStopsWhenItsClientDisconnects() throws Exception {
        try (WireClient session = server.connect()) {
            session.sendParse("", "SELECT pg_sleep(3600)");
            session.sendBind("", "");
            session.sendMessage('E', "", 0);
            session.sendMessage('S');
            waitForRows("SELECT count(*) FROM system.queries", "2");
        }
        waitForRows("SELECT count(*) FROM pg_stat_activity", "1");
    }

    @Test
    void queryStopsWhenItsClientDisconnectsBehindALongPipeline() throws Exception {
        try (WireClient session = server.connect()) {
            startLongQuery(session);
            session.sendMessage('Q', "SELECT 1" + " ".repeat(20_000));
        }
        waitForRows("SELECT count(*) FROM pg_stat_activity", "1");
    }

    @Test
    void laterErrorOfAPipelineDoesNotUndoDiscardAll() throws IOException {
        client.queryRows("SET max_staleness = '1s'");
        for (String sql : List.of("DISCARD ALL", "SELECT 1 / 0")) {
            client.sendParse("", sql);
            client.sendBind("", "");
            client.sendMessage('E', "", 0);
        }
        assertThat(client.synchronize()).anyMatch(reply -> reply.startsWith("E 22012"));
        assertThat(client.queryRows("SHOW max_staleness")).containsExactly("off");
    }

    @Test
    void disconnectCheckKeepsPipelinedMessages() throws IOException {
        client.sendMessage('Q', "SELECT pg_sleep(2.2)");
        client.sendMessage('Q', "SELECT 'next'");
        assertThat(client.readReplies()).contains("C SELECT 1");
        assertThat(client.readReplies()).contains("D next");
    }

    @Test
    void scriptWithoutAConnectionTruncatesItsResults() {
        List<TextResult> results = server.getSqlService()
                .runScript(
                        server.getSqlService().getCatalog().findRole("livemirror"),
                        Map.of(),
                        "SELECT * FROM generate_series(1, 1000000000000) i; VALUES (1), (NULL)",
                        2)
                .requireSuccess();
        assertThat(results).extracting(TextResult::truncated).containsExactly(true, false);
        assertThat(results)
                .extracting(result -> result.rows().toString())
                .containsExactly("[[1], [2]]", "[[1], [null]]");
    }

    @Test
    void scriptResultsAreReservedUntilTheyAreEncoded() {
        SqlService service = server.getSqlService();
        String query = "SELECT repeat('x', 16000) FROM generate_series(1, 1000)";
        Supplier<ScriptOutcome> runner = () ->
                service.runScript(server.getSqlService().getCatalog().findRole("livemirror"), Map.of(), query, 1000);
        ScriptOutcome concurrent = service.runScript(
                server.getSqlService().getCatalog().findRole("livemirror"),
                Map.of(),
                query,
                1000,
                () -> false,
                outcome -> {
                    assertThat(outcome.error()).isNull();
                    return runner.get();
                });
        assertThat(concurrent.error()).hasMessageStartingWith("out of memory: the result");
        assertThat(runner.get().requireSuccess().getFirst().rows()).hasSize(1000);
    }

    private void assertRefused(String sqlStateCode, String roleName, String... parameters) throws IOException {
        try (WireClient refused = server.connect(roleName, parameters)) {
            assertThat(refused.getStartupReplies().getLast()).startsWith("E " + sqlStateCode + " FATAL");
        }
    }

    private void sendCancelRequest(int processId, int secretKey) throws IOException {
        try (WireClient canceller = new WireClient(server.getPort())) {
            canceller.sendMessage('\0', CANCEL_REQUEST, processId, secretKey);
            assertThat(canceller.readReplies()).isEmpty();
        }
    }
}
