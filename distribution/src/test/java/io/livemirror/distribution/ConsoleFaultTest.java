package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestBrowser;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestRelay;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.local.LocalCluster;
import io.livemirror.server.local.LocalClusterOptions;
import io.livemirror.server.local.NodeStatus;
import io.livemirror.server.security.SecurityDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console applies a write once, and reports true ages and outcomes, under repeated input and faults. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleFaultTest {
    private static final String INSERT = "INSERT INTO work.event VALUES (1)";
    private static final String COUNT = "SELECT count(*) FROM work.event";

    private TestBrowser browser;
    private TestCluster cluster;
    private TestRelay relay;

    @BeforeAll
    void startCluster() throws Exception {
        browser = new TestBrowser();
        cluster = new TestCluster();
        cluster.execute("CREATE SCHEMA work AUTHORIZATION livemirror; CREATE TABLE work.event (id int)");
    }

    @BeforeEach
    void startRelay() throws Exception {
        cluster.execute("TRUNCATE work.event");
        relay = new TestRelay(cluster.getNode(1).httpPort());
    }

    @AfterEach
    void stopRelay() throws IOException {
        browser.openPage("about:blank");
        relay.close();
    }

    @AfterAll
    void stopCluster() {
        CloseHelper.closeAll(browser, cluster);
    }

    @Test
    void writeWhoseResponseIsLostAppliesOnce() throws Exception {
        openPage("#sql");
        relay.closeAtResponse(INSERT, () -> {});
        browser.runInEditor(INSERT);
        waitForResults("INSERT 0 1");
        assertThat(relay.countRequests(INSERT)).isGreaterThan(1);
        assertThat(cluster.queryRows(COUNT)).containsExactly("1");
    }

    @Test
    void writeThatIsResentToAnotherNodeHasAnUnknownOutcome() throws Exception {
        int otherPort = cluster.getNode(2).httpPort();
        openPage("#sql");
        relay.closeAtResponse(INSERT, () -> relay.setTargetPorts(otherPort));
        browser.runInEditor(INSERT);
        waitForResults("The outcome is unknown");
        waitUntil(() -> assertThat(cluster.queryRows(COUNT)).containsExactly("1"));
    }

    @Test
    void writeBehindALoadBalancerAppliesOnce() throws Exception {
        int[] ports = {
            cluster.getNode(2).httpPort(),
            cluster.getNode(3).httpPort(),
            cluster.getNode(1).httpPort()
        };
        openPage("#sql");
        relay.closeAtResponse(INSERT, () -> relay.setTargetPorts(ports));
        browser.runInEditor(INSERT);
        waitForResults("INSERT 0 1");
        assertThat(cluster.queryRows(COUNT)).containsExactly("1");
    }

    @Test
    void writeThatOutlastsTheResponseTimeoutAppliesOnce() throws Exception {
        openPage("#sql");
        browser.runInEditor(INSERT + "; SELECT pg_sleep(6); SELECT generate_series(1, 1000), repeat('x', 100)");
        waitForResults("INSERT 0 1");
        assertThat(browser.listTexts("#results td")).contains("1000");
        assertThat(cluster.queryRows(COUNT)).containsExactly("1");
    }

    /** The original request is held until a probe was misdirected. A page that aborts it, or repeats probes at once, fails the test. */
    @ParameterizedTest
    @ValueSource(ints = {404, 421})
    void misdirectedProbesDoNotAbandonOrRepeatAWrite(int probeStatus) throws Exception {
        openPage("#sql");
        // Attempt 0 is misdirected too. Status 404 simulates 0.5.0, which executes /api/query whatever its id.
        browser.evaluateScript("""
                window.attemptCount = 0,
                window.fetch = ((send, status) => async (url, request) => {
                  if (!request.headers?.['Idempotency-Key']) return send(url, request);
                  const attemptIndex = window.attemptCount++;
                  if (attemptIndex === 1) {
                    await new Promise((resolve) => window.releaseOriginal = resolve);
                    return send(url, request);
                  }
                  if (attemptIndex > 1) setTimeout(window.releaseOriginal, 100);
                  return status === 404 && url.pathname === '/api/query'
                    ? send(url, { ...request, headers: {} })
                    : new Response('{}', { status });
                })(fetch, %d), 0""".formatted(probeStatus));
        browser.runInEditor(INSERT);
        waitForResults("INSERT 0 1");
        assertThat(Integer.parseInt(browser.evaluateScript("window.attemptCount")))
                .isGreaterThan(2);
        assertThat(cluster.queryRows(COUNT)).containsExactly("1");
    }

    @Test
    void secondClickAndRepeatedKeyDoNotRepeatAWrite() throws Exception {
        openPage("#sql");
        browser.runInEditor(INSERT);
        waitForResults("INSERT 0 1");
        for (String dispatch : List.of(
                "document.getElementById('run').dispatchEvent(new MouseEvent('click', { detail: 2 }))",
                "document.getElementById('sql-text').dispatchEvent(new KeyboardEvent('keydown', { key: 'Enter', ctrlKey: true, repeat: true }))")) {
            assertThat(browser.evaluateScript(dispatch + ", document.getElementById('results').textContent"))
                    .startsWith("INSERT 0 1");
        }
        assertThat(cluster.queryRows(COUNT)).containsExactly("1");

        // Two separate clicks are 120 ms apart by their timestamps, although the first one's write finishes between
        // them.
        String click =
                "document.getElementById('run').dispatchEvent(Object.defineProperty(new MouseEvent('click'), 'timeStamp', { value: 1e9 + %d }))"
                        + ", document.getElementById('results').textContent";
        assertThat(browser.evaluateScript(click.formatted(0))).isEqualTo("Running");
        waitForResults("INSERT 0 1");
        assertThat(browser.evaluateScript(click.formatted(120))).startsWith("INSERT 0 1");
        assertThat(cluster.queryRows(COUNT)).containsExactly("2");
    }

    @Test
    void liveResultAgesAndResumesAfterConnectionsAreLost() throws Exception {
        startLive(COUNT, "0");
        relay.setDiscarding(true);
        cluster.execute(INSERT);
        waitUntil(() -> assertThat(browser.getText("#result-status"))
                .containsPattern("is now [\\d.]+ (s|min) old")
                .contains("does not answer"));
        relay.setDiscarding(false);
        waitForValues("1");
        assertThat(browser.findElement("#live").isSelected()).isTrue();

        relay.setDiscarding(true);
        browser.findElement("#cancel").click();
        assertThat(browser.findElement("#run").isEnabled()).isTrue();
        assertThat(browser.getText("#result-status")).doesNotContain("Live");
    }

    @Test
    void writeAppliesOnceAndLiveResumesWithTls(@TempDir Path directory) throws Exception {
        LocalCluster secure = new LocalCluster(directory);
        int basePort = FreePorts.findBasePort();
        secure.start(new LocalClusterOptions(1, basePort, "1g").withTls(true).withStopsWithCaller());
        try {
            NodeStatus node = secure.getStatus().getFirst();
            String password = new SecurityDirectory(directory.resolve("security")).readAdministratorPassword();
            relay.setTargetPorts(node.httpPort());
            browser.openPage("https://livemirror:%s@127.0.0.1:%d/#sql"
                    .formatted(URLEncoder.encode(password, StandardCharsets.UTF_8), relay.getPort()));
            try (Connection connection =
                    DriverManager.getConnection(node.formatJdbcUrl() + "&sslmode=require", "livemirror", password)) {
                Sql.execute(
                        connection, "CREATE SCHEMA work AUTHORIZATION livemirror; CREATE TABLE work.event (id int)");
                // The relay cannot read the request, so the script's last statement keeps it open after the commit.
                browser.runInEditor("BEGIN; " + INSERT + "; COMMIT; SELECT pg_sleep(3600)");
                String sleepQuery = "FROM system.queries WHERE query LIKE '%pg_sleep(' || '3600)%'";
                waitUntil(() -> assertThat(Sql.queryRows(connection, COUNT)).containsExactly("1"));
                relay.setTargetPorts(node.httpPort());
                waitUntil(() -> {
                    Sql.execute(connection, "SELECT pg_cancel_backend(process_id) " + sleepQuery);
                    assertThat(browser.getText("#results")).contains("INSERT 0 1", "57014");
                });
                assertThat(Sql.queryRows(connection, COUNT)).containsExactly("1");

                browser.runInEditor(COUNT);
                waitForValues("1");
                browser.findElement("#live").click();
                waitUntil(() -> assertThat(browser.getText("#result-status")).contains("Live"));
                relay.setDiscarding(true);
                Sql.execute(connection, INSERT);
                waitUntil(() -> assertThat(browser.getText("#result-status")).contains("does not answer", " old"));
                relay.setDiscarding(false);
                waitForValues("2");
            }
        } finally {
            secure.kill();
            FreePorts.releaseRange(basePort);
        }
    }

    @Test
    void liveStartsAfterRunAndFollowsTheLatestRun() throws Exception {
        openPage("#sql");
        browser.runInEditor(COUNT);
        waitForValues("0");
        browser.findElement("#live").click();
        cluster.execute(INSERT);
        waitForValues("1");

        browser.findElement("#sql-text").sendKeys(" -- edited");
        assertThat(browser.getText("#result-status")).endsWith("outcome of: " + COUNT);
        browser.runInEditor("SELECT 100 + count(*) FROM work.event");
        waitForValues("101");
        cluster.execute(INSERT);
        waitForValues("102");
    }

    @Test
    void liveIsRefusedForAWrite() throws Exception {
        openPage("#sql");
        browser.runInEditor(INSERT);
        waitForResults("INSERT 0 1");
        browser.findElement("#live").click();
        assertThat(browser.findElement("#live").isSelected()).isFalse();
    }

    @Test
    void liveResumesAfterAFailedRefresh() throws Exception {
        startLive("SELECT 10 / (1 - count(*)) FROM work.event", "10");
        cluster.execute(INSERT);
        waitUntil(() -> assertThat(browser.getText("#result-status")).contains("22012", " old."));
        cluster.execute(INSERT);
        waitForValues("-10");
        waitUntil(() -> assertThat(browser.getText("#result-status")).doesNotContain("22012"));
    }

    @Test
    void liveKeepsThePageAndTheScrollPosition() throws Exception {
        openPage("#sql");
        browser.findElement("#live").click();
        browser.runInEditor(
                "SELECT (%s), i, i, i, i, repeat('x', 400) FROM generate_series(1, 1000) i".formatted(COUNT));
        waitUntil(() -> assertThat(browser.listTexts("#results option")).hasSize(2));
        browser.evaluateScript("""
                Object.assign(document.querySelector('#results select'), { selectedIndex: 1 }).onchange(),
                document.querySelector('#results .table').scrollLeft = 300""");
        cluster.execute(INSERT);
        waitUntil(() ->
                assertThat(browser.listTexts("#results tr:first-child td")).startsWith("1"));
        assertThat(browser.listTexts("#results tr:first-child td")).startsWith("1", "835");
        assertThat(browser.evaluateScript("document.querySelector('#results .table').scrollLeft"))
                .isEqualTo("300");
    }

    @Test
    void liveResumesInATabThatWasHidden() throws Exception {
        startLive(COUNT, "0");
        browser.evaluateScript("""
                document.addEventListener('visibilitychange', () => document.title += ' ' + document.visibilityState)""");
        browser.hidePage(() -> cluster.execute(INSERT));
        waitForValues("1");
        assertThat(browser.evaluateScript("document.title")).endsWith("hidden visible");
    }

    @Test
    void endSessionEndsASessionThatHasMovedToAnotherSnapshot() throws Exception {
        cluster.execute("CREATE TABLE pinned (id int PRIMARY KEY); CREATE SOURCE pinned");
        try (Connection connection = cluster.connect(2);
                HeartbeatSender _ = new HeartbeatSender("pinned")) {
            waitUntil(() -> Sql.execute(connection, "TABLE pinned"));
            Sql.execute(
                    connection, "SET application_name = 'busy'; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pinned");
            openPage("#pins");
            waitUntil(() -> assertThat(browser.listTexts("[data-page=pins] tbody tr"))
                    .singleElement()
                    .asString()
                    .contains("busy"));
            browser.findElement("[data-page=pins] button").click();
            Sql.execute(connection, "COMMIT");
            waitUntil(() -> assertThat(cluster.queryRows("TABLE system.pins")).isEmpty());
            browser.answerDialog(true);
            waitUntil(() -> assertThat(connection.isValid(60)).isFalse());
        } finally {
            cluster.execute("DROP SOURCE pinned; DROP TABLE pinned");
        }
    }

    @Test
    void cancelReportsThatItsStatementHadEnded() throws Exception {
        FutureTask<Object> execution = startQuery("livemirror", "SELECT pg_sleep(3600)");
        openPage("#queries");
        waitUntil(() -> assertThat(browser.listTexts("[data-page=queries] td")).contains("SELECT pg_sleep(3600)"));
        browser.findElement("[data-page=queries] button").click();
        cancelSleeps();
        assertThatThrownBy(execution::get).hasMessageContaining("user request");
        browser.answerDialog(true);
        waitUntil(() -> assertThat(browser.answerDialog(true)).contains("was not canceled"));
    }

    @Test
    void roleWithAFullGroupCancelsOnlyItsOwnQuery() throws Exception {
        cluster.execute("""
                CREATE RESOURCE GROUP single WITH (max_running_queries = 1);
                CREATE USER ana; ALTER ROLE ana RESOURCE GROUP single""");
        FutureTask<Object> own = startQuery("ana", "SELECT pg_sleep(3601)");
        FutureTask<Object> other = startQuery("livemirror", "SELECT pg_sleep(3602)");
        try {
            waitUntil(() -> assertThat(cluster.queryRows(
                            "SELECT running_query_count FROM system.resource_groups WHERE name = 'single'"))
                    .containsExactly("1"));
            openPageAs("ana", "#queries");
            waitUntil(() -> assertThat(browser.listTexts("[data-page=queries] td"))
                    .contains("SELECT pg_sleep(3601)", "<insufficient privilege>"));
            assertThat(browser.listTexts("[data-page=queries] button")).hasSize(1);
            browser.findElement("[data-page=queries] button").click();
            browser.answerDialog(true);
            assertThatThrownBy(() -> own.get(2, TimeUnit.MINUTES)).hasMessageContaining("user request");
            assertThat(other).isNotDone();

            browser.findElement("nav a[href='#sql']").click();
            browser.runInEditor("SELECT pg_sleep(3603)");
            waitUntil(() -> assertThat(cluster.queryRows("SELECT query FROM system.queries"))
                    .contains("SELECT pg_sleep(3603)"));
            browser.findElement("#cancel").click();
            waitForResults("57014");
        } finally {
            cancelSleeps();
        }
        assertThatThrownBy(other::get).hasMessageContaining("user request");
    }

    @Test
    void droppedRoleIsReportedAndItsResultsAge() throws Exception {
        cluster.execute("CREATE USER temporary_user");
        openPageAs("temporary_user", "#sql");
        browser.findElement("#live").click();
        browser.runInEditor("SELECT current_user");
        waitForValues("temporary_user");
        cluster.execute("DROP ROLE temporary_user");
        waitUntil(() -> assertThat(browser.listTexts("#summary.unhealthy"))
                .singleElement()
                .asString()
                .contains("28P01"));
        waitUntil(() -> assertThat(browser.getText("#result-status")).contains("28P01", " old."));
    }

    @Test
    void historyOmitsOnlySubscriptions() throws Exception {
        // This role's history is short, so the list has room for all of it.
        cluster.execute("CREATE USER historian");
        String query = "SELECT ' please subscribe now '";
        openPageAs("historian", "#sql");
        for (String sql : List.of(
                "/* panel */ COPY (SUBSCRIBE (SELECT 1)) TO STDOUT",
                "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE (SELECT 1)",
                query)) {
            browser.runInEditor(sql);
            waitUntil(() -> assertThat(browser.findElement("#run").isEnabled()).isTrue());
        }
        waitUntil(() -> assertThat(
                        cluster.queryRows(
                                "SELECT count(query) FROM system.query_history WHERE role_name = 'historian' AND query ~* 'subscribe' AND application_name <> 'console status'"))
                .containsExactly("3"));
        browser.findElement("nav a[href='#history']").click();
        waitUntil(() ->
                assertThat(browser.listTexts("[data-page=history] .query")).containsExactly(query));

        browser.setViewportWidth(375);
        try {
            assertThat(browser.evaluateScript("document.querySelector('[data-page=history] .query').clientWidth > 250"))
                    .isEqualTo("true");
        } finally {
            browser.setViewportWidth(1280);
        }
    }

    @Test
    void bannerNamesPausedNodes() throws Exception {
        cluster.execute("CREATE SOURCE paused");
        try (HeartbeatSender _ = new HeartbeatSender("paused")) {
            String leaderQuery = "SELECT leader_node_id FROM system.sources WHERE state = 'active'";
            waitUntil(() -> assertThat(cluster.queryRows(leaderQuery)).hasSize(1));
            openPage("");
            browser.evaluateScript("""
                    new MutationObserver(() => window.summaries = (window.summaries ?? '') + document.getElementById('summary').textContent)
                      .observe(document.getElementById('summary'), { subtree: true, characterData: true, childList: true })""");
            // The shell resumes the nodes by itself, whatever the test does.
            String pause = "kill -STOP %1$d %2$d; sleep 0.3; kill -CONT %1$d %2$d"
                    .formatted(cluster.getNode(2).pid(), cluster.getNode(3).pid());
            waitUntil(() -> {
                Commands.run(new ProcessBuilder("sh", "-c", pause), "").requireSuccess();
                assertThat(browser.evaluateScript("window.summaries"))
                        .containsPattern("were paused \\([^)]*node 2 for [^)]*node 3 for ");
            });
        } finally {
            cluster.execute("DROP SOURCE paused");
        }
    }

    @Test
    void bannerNamesTheLongestStageAndStaysHealthyForAStagedError() throws IOException {
        openPage("#sql");
        browser.evaluateScript("""
                void import('./sources.js').then(({ showSources }) => {
                  const active = { name: 'a', state: 'active', staged: 'f', watermark: '2020', leader_node_id: 1, sender_connected: 't', log_node_ids: '{1}' };
                  const nodes = [{ node_id: '1', recent_pause_ms: '6' }, { node_id: '2', recent_pause_ms: '900' }];
                  const summaries = ['network', 'admission', 'replay'].map((stage) =>
                    showSources([{ ...active, lag_ms: 900, sender_lag_ms: 100, [stage + '_lag_ms']: 800 }], nodes));
                  summaries.push(showSources([{ ...active, lag_ms: 1 }, { ...active, name: 'next', staged: 't', error: 'refused' }]));
                  document.title = summaries.map((summary) => summary.isHealthy + ' ' + summary.text).join('|');
                })""");
        waitUntil(
                () -> assertThat(browser.evaluateScript("document.title"))
                        .matches(
                                "false .*slow to reach the nodes.\\|false .*wait for room.*\\|false .*replay is behind.*\\|true .*Staged.*: next."));
    }

    @Test
    void undoneWritesAreLabeled() throws Exception {
        openPage("#sql");
        browser.runInEditor(
                "BEGIN; %1$s; %1$s; SAVEPOINT s; %1$s; DELETE FROM work.event; %1$s; ROLLBACK TO s; %1$s; COMMIT; BEGIN; %1$s; %1$s; SELECT 1; ROLLBACK"
                        .formatted(INSERT));
        waitUntil(() -> assertThat(browser.listTexts("#results .note")).hasSize(15));
        assertThat(browser.listTexts("#results .note").stream().map(text -> text.contains("rolled back") ? "x" : "."))
                .containsExactly("....xxx....xx..".split(""));
        assertThat(cluster.queryRows(COUNT)).containsExactly("3");
    }

    @Test
    void metricsOmitTablesWhosePoliciesApply() throws Exception {
        cluster.execute("""
                CREATE TABLE secret (id int PRIMARY KEY); CREATE TABLE shared (id int PRIMARY KEY);
                ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE USER scraper""");
        assertThat(readMetrics("livemirror")).contains("table=\"secret\"", "table=\"shared\"");
        assertThat(readMetrics("scraper")).contains("table=\"shared\"").doesNotContain("secret");
    }

    private String readMetrics(String roleName) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:%d/metrics".formatted(relay.getPort())))
                    .header("Authorization", formatAuthorization(roleName))
                    .build();
            return client.send(request, BodyHandlers.ofString()).body();
        }
    }

    private static String formatAuthorization(String roleName) {
        return "Basic " + Base64.getEncoder().encodeToString((roleName + ":").getBytes(StandardCharsets.UTF_8));
    }

    private void openPage(String fragment) {
        browser.openPage("about:blank");
        browser.openPage("http://127.0.0.1:%d/%s".formatted(relay.getPort(), fragment));
    }

    /** A cluster without TLS never asks the browser for a login, so the page's requests get the header directly. */
    private void openPageAs(String roleName, String fragment) {
        openPage("#sql");
        browser.evaluateScript("""
                window.fetch = ((send) => (url, request) => send(url, { ...request, headers: { ...request.headers, Authorization: '%s' } }))(fetch),
                location.hash = '%s'""".formatted(formatAuthorization(roleName), fragment));
    }

    private void startLive(String sql, String expectedValue) {
        openPage("#sql");
        browser.findElement("#live").click();
        browser.runInEditor(sql);
        waitForValues(expectedValue);
    }

    private void waitForValues(String... expectedValues) {
        waitUntil(() -> assertThat(browser.listTexts("#results td")).containsExactly(expectedValues));
    }

    private void waitForResults(String expectedText) {
        waitUntil(() -> assertThat(browser.getText("#results")).contains(expectedText));
    }

    private FutureTask<Object> startQuery(String roleName, String sql) throws IOException {
        String url = cluster.getNode(1).formatJdbcUrl().replace("user=livemirror", "user=" + roleName);
        FutureTask<Object> execution = new FutureTask<>(() -> {
            try (Connection connection = DriverManager.getConnection(url)) {
                return Sql.queryRows(connection, sql);
            }
        });
        Thread.startVirtualThread(execution);
        return execution;
    }

    private void cancelSleeps() throws Exception {
        cluster.execute("SELECT pg_cancel_backend(process_id) FROM system.queries WHERE query LIKE 'SELECT pg_sleep%'");
    }

    /** Keeps a source current. */
    private final class HeartbeatSender implements AutoCloseable {
        private final IngestClient client = cluster.createIngestClient();
        private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

        HeartbeatSender(String sourceName) throws IOException {
            SourceWriter writer = client.openSource(sourceName);
            var _ = timer.scheduleWithFixedDelay(
                    () -> writer.heartbeat(Clock.SYSTEM.getWallMicros()), 0, 10, TimeUnit.MILLISECONDS);
        }

        @Override
        public void close() {
            timer.close();
            client.close();
        }
    }
}
