package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Resource groups, their limits and {@code system.resource_groups}. */
class ResourceGroupTest extends ServerTestBase {
    private static final String COUNT_QUERIES =
            "SELECT running_query_count, queued_query_count FROM system.resource_groups WHERE name = 'adhoc'";
    private static final String DECLARE_BUSY_CURSOR =
            "BEGIN; DECLARE busy CURSOR FOR SELECT 'first' UNION ALL SELECT pg_sleep(3600)::text";

    @BeforeEach
    void createGroup() throws IOException {

        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows("""
            CREATE RESOURCE GROUP adhoc WITH (cpu_weight = 10, memory_percent = 30, max_running_queries = 1, max_execution_time = '10min');
            CREATE USER ben; CREATE USER ana IN ROLE ben; ALTER ROLE ana RESOURCE GROUP adhoc""");
    }

    @Test
    void definesAndListsGroups() throws IOException {
        client.queryRows(
                "ALTER RESOURCE GROUP default SET (CPU_WEIGHT = 200); CREATE RESOURCE GROUP IF NOT EXISTS adhoc");
        assertThat(client.queryRows("SELECT * FROM system.resource_groups WHERE name = 'adhoc'"))
                .containsExactly("adhoc|10|30|1|00:10:00|0|0|ana");
        assertThat(client.queryError("DROP RESOURCE GROUP adhoc")).contains("2BP01");
        client.queryRows(
                "ALTER ROLE ben RESOURCE GROUP adhoc; DROP ROLE ben; ALTER ROLE ana RESOURCE GROUP default; DROP RESOURCE GROUP adhoc");
        assertThat(client.queryRows("SELECT name, cpu_weight, role_names FROM system.resource_groups"))
                .containsExactly("default|200|ana, livemirror");
    }

    @Test
    void refusesInvalidDefinitions() throws IOException {
        assertThat(client.queryError("CREATE RESOURCE GROUP default")).contains("42710");
        assertThat(client.queryError("DROP RESOURCE GROUP default")).contains("cannot be dropped");
        assertThat(client.queryError("ALTER ROLE ana RESOURCE GROUP missing")).contains("42704");
        assertThat(client.queryError("ALTER RESOURCE GROUP adhoc SET (cpu_weight = 0)"))
                .contains("from 1 to 10000");
        assertThat(client.queryError("ALTER RESOURCE GROUP adhoc SET (memory_percent = 101)"))
                .contains("from 1 to 100");
        assertThat(client.queryError("ALTER RESOURCE GROUP adhoc SET (max_execution_time = '-1s')"))
                .contains("must be a duration");
        assertThat(client.queryError("ALTER RESOURCE GROUP adhoc SET (weight = 1)"))
                .contains("cpu_weight");
    }

    @Test
    void roleCannotOverrideItsLimits() throws IOException {
        try (WireClient ana = server.connect("ana")) {
            assertThat(ana.queryError("ALTER ROLE ana RESOURCE GROUP default")).contains("42501");
            assertThat(ana.queryError("ALTER RESOURCE GROUP adhoc SET (cpu_weight = 99)"))
                    .contains("42501");
            assertThat(ana.queryError("DROP RESOURCE GROUP adhoc")).contains("42501");
            ana.queryRows("SET ROLE ben; SET statement_timeout = '1h'; SET query_memory_limit = '1GB'");
            String largeQuery = "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 8000)";
            assertThat(ana.queryRows(largeQuery)).containsExactly("8000000");
            client.queryRows("ALTER RESOURCE GROUP adhoc SET (memory_percent = 2)");
            assertThat(ana.queryError(largeQuery)).contains("53200");
            client.queryRows("ALTER RESOURCE GROUP adhoc SET (max_execution_time = '50ms')");
            assertThat(ana.queryError("SELECT pg_sleep(3000)")).contains("57014", "resource group \"adhoc\"");
        }
    }

    @Test
    void queuesQueriesAboveTheLimit() throws Exception {
        try (WireClient first = server.connect("ana");
                WireClient second = server.connect("ana")) {
            startLongQuery(first);
            waitForRows(COUNT_QUERIES, "1|0");
            second.sendMessage('Q', "SELECT count(*) FROM generate_series(1, 4321)");
            waitForRows(COUNT_QUERIES, "1|1");
            client.queryRows("SELECT pg_cancel_backend(%d)".formatted(first.getProcessId()));
            assertThat(second.readReplies()).anyMatch(reply -> reply.contains("4321"));
            waitForRows(COUNT_QUERIES, "0|0");
        }
    }

    @Test
    void idleCursorFreesItsPermitAndNeedsOneToContinue() throws Exception {
        try (WireClient reader = server.connect("ana");
                WireClient sleeper = server.connect("ana")) {
            reader.queryRows(
                    "BEGIN; DECLARE numbers CURSOR FOR SELECT * FROM generate_series(1, 1000000); FETCH 1 FROM numbers");
            waitForRows(COUNT_QUERIES, "0|0");
            startLongQuery(sleeper);
            waitForRows(COUNT_QUERIES, "1|0");
            reader.sendMessage('Q', "MOVE ALL IN numbers");
            waitForRows(COUNT_QUERIES, "1|1");
            client.queryRows("SELECT pg_cancel_backend(%d)".formatted(sleeper.getProcessId()));
            assertThat(reader.readReplies()).anyMatch(reply -> reply.contains("MOVE 999999"));
        }
    }

    @Test
    void cursorThatComputesAheadTimesOutAndAnIdleOneStaysOpen() throws Exception {
        try (WireClient idle = server.connect("ana");
                WireClient busy = server.connect("ana")) {
            String declareIdleCursor = "BEGIN; DECLARE numbers CURSOR FOR SELECT * FROM generate_series(1, 1000000)";
            // The first runs load classes, which must not count against max_execution_time.
            for (String declaration : List.of(declareIdleCursor, DECLARE_BUSY_CURSOR)) {
                idle.queryRows(declaration + "; ROLLBACK");
                waitForRows(COUNT_QUERIES, "0|0");
            }
            client.queryRows("ALTER RESOURCE GROUP adhoc SET (max_execution_time = '3s')");
            idle.queryRows(declareIdleCursor);
            waitForRows(COUNT_QUERIES, "0|0");
            busy.queryRows(DECLARE_BUSY_CURSOR);
            waitForRows(COUNT_QUERIES, "0|0");
            assertThat(busy.queryError("FETCH 1 busy")).contains("57014", "cursor", "resource group \"adhoc\"");
            assertThat(idle.queryRows("FETCH 1 numbers")).containsExactly("1");
        }
    }

    @Test
    void cursorThatComputesAheadIsListedAndCanBeCanceled() throws Exception {
        try (WireClient ana = server.connect("ana")) {
            ana.queryRows(DECLARE_BUSY_CURSOR + "; SHOW role");
            String listing = " FROM system.queries WHERE query LIKE 'DECLARE busy%'";
            waitForRows("SELECT count(*)" + listing, "1");
            assertThat(client.queryRows("SELECT cancel_statement(process_id, started_at)" + listing))
                    .containsExactly("t");
            waitForRows(COUNT_QUERIES, "0|0");
            assertThat(ana.queryError("FETCH 1 busy")).contains("57014", "user request");
        }
    }

    @Test
    void preemptedCursorReturnsAllItsRows() throws Exception {
        client.queryRows("ALTER ROLE ana RESOURCE GROUP default");
        try (WireClient ana = server.connect("ana")) {
            List<String> rows = new ArrayList<>(ana.queryRows("""
                BEGIN; DECLARE joined CURSOR FOR SELECT a.n
                FROM (SELECT n, repeat('x', 600) || n AS note FROM generate_series(1, 100000) n) a
                JOIN (SELECT n, repeat('x', 600) || n AS note FROM generate_series(1, 100000) n) b USING (note);
                FETCH 1 FROM joined"""));
            assertThat(server.queries.getReservedMemoryBytes()).isGreaterThan(60 << 20);
            assertThat(server.queries.getSpilledBytes()).isZero();
            assertThat(client.queryRows("SELECT length(repeat('x', n)) FROM generate_series(45000000, 45000000) n"))
                    .containsExactly("45000000");
            assertThat(server.queries.getSpilledBytes()).isPositive();
            rows.addAll(ana.queryRows("FETCH ALL FROM joined"));
            assertThat(rows.stream().map(Integer::valueOf).sorted().toList())
                    .isEqualTo(IntStream.rangeClosed(1, 100_000).boxed().toList());
        }
    }

    @Test
    void preemptedQueryStartsAgainAndAnswersCorrectly() throws Exception {
        client.queryRows("ALTER ROLE ana RESOURCE GROUP default");
        try (WireClient ana = server.connect("ana")) {
            ana.sendMessage(
                    'Q',
                    "SELECT length(repeat('x', n) || pg_sleep(2)::text) FROM generate_series(45000000, 45000000) n");
            while (server.queries.getReservedMemoryBytes() < 160 << 20) {
                Thread.sleep(5);
            }
            assertThat(client.queryRows("SELECT length(repeat('x', n)) FROM generate_series(25000000, 25000000) n"))
                    .containsExactly("25000000");
            assertThat(ana.readReplies()).anyMatch(reply -> reply.endsWith("45000000"));
        }
    }

    @Test
    void preemptedQueryChangesASettingOnce() throws Exception {
        try (WireClient ana = server.connect("ana")) {
            ana.queryRows("SET a.b = '1'");
            assertThat(preemptAfterEffect(ana, "set_config('a.b', current_setting('a.b') || 'x', false)", 2))
                    .anyMatch(reply -> reply.endsWith("1x|45000000"));
            assertThat(ana.queryRows("SHOW a.b")).containsExactly("1x");
        }
    }

    @Test
    void preemptedQueryDoesNotRepeatASignal() throws Exception {
        try (WireClient ana = server.connect("ana");
                WireClient other = server.connect("ana")) {
            // Only the preemption ends this statement.
            assertThat(preemptAfterEffect(ana, "pg_cancel_backend(%d)".formatted(other.getProcessId()), 600))
                    .anyMatch(reply -> reply.contains("55000") && reply.contains("has signalled a session"));
        }
    }

    private List<String> preemptAfterEffect(WireClient ana, String effect, int sleepSeconds) throws Exception {
        client.queryRows("ALTER ROLE ana RESOURCE GROUP default");
        ana.sendMessage(
                'Q',
                "SELECT effect, length(repeat('x', n) || pg_sleep(%d)::text) FROM (SELECT %s AS effect) e, generate_series(45000000, 45000000) n"
                        .formatted(sleepSeconds, effect));
        while (server.queries.getReservedMemoryBytes() < 160 << 20) {
            Thread.sleep(5);
        }
        assertThat(client.queryRows("SELECT length(repeat('x', n)) FROM generate_series(25000000, 25000000) n"))
                .containsExactly("25000000");
        return ana.readReplies();
    }
}
