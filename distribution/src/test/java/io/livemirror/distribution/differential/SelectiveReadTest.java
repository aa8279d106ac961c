package io.livemirror.distribution.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.livemirror.client.SourceWriter;
import io.livemirror.distribution.differential.QueryComparer.Verdict;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.protocol.change.ChangeRow;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Compares reads of few rows, with and without indexes, with PostgreSQL while rows change and nodes fail. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SelectiveReadTest {
    private static final List<String> SOURCE_NAMES = List.of("s0", "s1", "s2");
    private static final int PARCEL_COUNT = 60_000;
    private static final String DEFINITIONS = """
        CREATE TABLE parcel (id bigint PRIMARY KEY, code text, token uuid, customer_id integer, hub smallint, country char(3),
            price numeric(9,2), total numeric, weight float8, day date);
        CREATE TABLE event (id bigint, part integer, parcel_id bigint, code varchar(20), at timestamptz, label text, PRIMARY KEY (id, part))""";
    private static final String INDEXES = """
        CREATE INDEX ON parcel (code); CREATE INDEX ON parcel (token); CREATE INDEX ON parcel (customer_id, hub);
        CREATE INDEX ON parcel (country); CREATE INDEX ON parcel (price); CREATE INDEX ON parcel (total); CREATE INDEX ON parcel (weight);
        CREATE INDEX ON parcel (day); CREATE INDEX ON parcel (hub); CREATE INDEX ON event (parcel_id)""";
    private static final String PARCEL_INSERTION = """
        INSERT INTO parcel SELECT id, nullif('TRACKING' || id * 7 %% 50021, 'TRACKING3'), md5(id::text)::uuid, nullif(id %% 9001, 5), nullif(id %% 7, 2),
            to_hex(id %% 2000), id %% 5000 / 4.0, round(id %% 7000, id %% 3), id %% 8000, date '2020-01-01' + id %% 3000
        FROM generate_series(%d, %d) id RETURNING *""";
    private static final String EVENT_INSERTION = """
        INSERT INTO event SELECT id / 2, id %% 2, nullif(id * 31 %% 70001, 8), 'TRACKING' || id, to_timestamp(1.7e9 + id),
                CASE WHEN id %% 9973 = 0 THEN left('LABEL-é', id %% 8) WHEN id %% 11 > 0 THEN 'LABEL-' || lpad(id::text, 9, '0') END
        FROM generate_series(%d, %d) id RETURNING *""";

    /** Each # is replaced by one random number. */
    private static final String QUERIES = """
        SELECT * FROM parcel WHERE id = #
        SELECT * FROM parcel WHERE id IN (#, # + 1, # * 29, NULL, #, 60000 + #)
        SELECT * FROM parcel WHERE id = ANY (ARRAY[#, # * 17, NULL]) AND hub <> 3
        SELECT * FROM parcel WHERE id = # OR id = # * 3 OR id = 0.5
        SELECT * FROM parcel WHERE id = # OR customer_id = #
        SELECT * FROM parcel WHERE code = 'TRACKING#'
        SELECT * FROM parcel WHERE code IN ('TRACKING#', 'TRACKING1#', '') AND hub > 1
        SELECT * FROM parcel WHERE code = ANY ('{TRACKING#,TRACKING2#}')
        SELECT * FROM parcel WHERE code IS NOT DISTINCT FROM NULL
        SELECT * FROM parcel WHERE token = md5('#')::uuid
        SELECT * FROM parcel WHERE customer_id = #
        SELECT * FROM parcel WHERE customer_id IN (#, # + 7) AND hub IN (0, 1, 3, 70000)
        SELECT * FROM parcel WHERE customer_id = # AND hub IS NULL
        SELECT * FROM parcel WHERE country = to_hex(#)::bpchar
        SELECT * FROM parcel WHERE country = (to_hex(#) || '   ')::bpchar
        SELECT * FROM parcel WHERE price = #.250
        SELECT * FROM parcel WHERE price > #.1 AND price <= #.5
        SELECT * FROM parcel WHERE total IN (#.000, # + 1, 1e30)
        SELECT * FROM parcel WHERE total = #::numeric(9,1)
        SELECT * FROM parcel WHERE weight = #
        SELECT * FROM parcel WHERE day BETWEEN date '2020-01-01' + # AND date '2020-01-02' + #
        SELECT hub, count(*), sum(id) FROM parcel WHERE hub = # % 7 OR hub = 1 GROUP BY 1
        SELECT count(*), sum(id) FROM parcel WHERE customer_id = #
        SELECT * FROM event WHERE id IN (#, # * 11) AND part = 1
        SELECT * FROM event WHERE id IN (#, # * 11)
        SELECT * FROM event WHERE code = 'TRACKING5#'
        SELECT * FROM event WHERE code IN ('TRACKING#', 'TRACKING9#', 'TRACK', 'U')
        SELECT count(*), sum(id) FROM event WHERE code >= 'TRACKING#' AND code < 'TRACKING#5'
        SELECT count(*), sum(id) FROM event WHERE code LIKE 'TRACKING#%'
            SELECT * FROM event WHERE label IN ('LABEL-' || lpad('#7', 9, '0'), 'LABEL-' || lpad('#01', 9, '0'), 'LAB', 'LABEL-é')
            SELECT count(*), sum(id) FROM event WHERE label > 'LABEL-0000#' AND 'LABEL-0001#' >= label
            SELECT count(*), sum(id) FROM event WHERE label < 'LABEL-00000#'
            SELECT count(*), sum(id) FROM event WHERE label >= 'LABEL-00011#'
            SELECT count(*), sum(id) FROM event WHERE label LIKE 'LABEL-0000#_%'
        SELECT * FROM parcel p JOIN event e ON e.parcel_id = p.id WHERE p.customer_id = #
        SELECT * FROM parcel p LEFT JOIN event e ON e.parcel_id = p.id AND e.part = 1 WHERE p.customer_id = #
        SELECT * FROM event e JOIN parcel p USING (code) WHERE e.id = #
        SELECT * FROM parcel p JOIN event e ON e.id = p.customer_id AND e.part = p.hub WHERE p.day = date '2020-01-01' + #
        SELECT a.id, b.id FROM parcel a JOIN parcel b ON a.price = b.total WHERE a.id IN (#, # * 4)
        SELECT a.id, b.id FROM parcel a JOIN parcel b ON a.customer_id IS NOT DISTINCT FROM b.customer_id WHERE a.id IN (#, 5)
        SELECT * FROM parcel WHERE token IN (SELECT token FROM parcel WHERE customer_id = #)
        SELECT * FROM parcel p WHERE customer_id = # AND NOT EXISTS (SELECT FROM event WHERE parcel_id = p.id AND part = 0)
        SELECT id, (SELECT max(at) FROM event WHERE parcel_id = p.id) FROM parcel p WHERE customer_id = #
        SELECT * FROM event e JOIN parcel p ON p.id = e.parcel_id ORDER BY e.at DESC LIMIT 20 OFFSET # % 7
        SELECT * FROM event e LEFT JOIN parcel p ON p.id = e.parcel_id AND p.hub = 1 ORDER BY e.at DESC LIMIT # % 30
        SELECT * FROM event e JOIN parcel p ON p.id = e.parcel_id WHERE p.customer_id % 500 = # % 500 ORDER BY e.at LIMIT 9
        SELECT e.at, p.id FROM event e JOIN parcel p ON p.id = e.parcel_id JOIN parcel q ON q.id = p.customer_id ORDER BY e.at DESC LIMIT 5
        SELECT e.at, p.id FROM event e JOIN parcel p ON p.customer_id = e.parcel_id ORDER BY e.at DESC, p.id LIMIT 15
        SELECT * FROM event e WHERE NOT EXISTS (SELECT FROM parcel WHERE id = e.parcel_id) ORDER BY e.at DESC LIMIT 3
        """;

    private final Random random = new Random(40);
    private DifferentialDatabases databases;

    @BeforeAll
    void loadRows() throws Exception {
        databases = new DifferentialDatabases(3);
        databases.executeOnBoth(DEFINITIONS);
        for (String name : SOURCE_NAMES) {
            Sql.execute(databases.livemirror, "CREATE SOURCE " + name);
        }
        mirrorRows("parcel", PARCEL_INSERTION.formatted(1, PARCEL_COUNT), SourceWriter::insert);
        mirrorRows("event", EVENT_INSERTION.formatted(1, 2 * PARCEL_COUNT), SourceWriter::insert);
        databases.executeOnBoth(INDEXES);
        Sql.execute(databases.postgres, "CREATE INDEX ON event (at); ANALYZE");
    }

    @AfterAll
    void closeDatabases() throws Exception {
        databases.close();
    }

    @Test
    void matchesPostgresUnderChangesAndNodeFailures() throws Exception {
        for (int round = 0; round < 6; round++) {
            if (round == 2) {
                databases.cluster.getProcesses().killNode(2);
            } else if (round == 4) {
                databases.cluster.startStoppedNodes();
            }
            compareQueries();
            int firstId = PARCEL_COUNT + 1 + 300 * round;
            mirrorRows("parcel", PARCEL_INSERTION.formatted(firstId, firstId + 299), SourceWriter::insert);
            mirrorRows("event", EVENT_INSERTION.formatted(2 * firstId, 2 * firstId + 599), SourceWriter::insert);
            mirrorRows(
                    "parcel",
                    "UPDATE parcel SET customer_id = customer_id + 1, code = 'TRACKING' || id / 3, price = price + 1 WHERE id % 5 = "
                            + round % 5 + " AND id < 9000 RETURNING *",
                    SourceWriter::update);
            mirrorRows("parcel", "DELETE FROM parcel WHERE id % 41 = " + round + " RETURNING *", SourceWriter::delete);
            compareQueries();
        }
    }

    @Test
    void readsFewRows() throws Exception {
        // A new index has all rows, and a restarted node has none at first.
        Sql.execute(databases.livemirror, "CREATE INDEX ON event (code); CREATE INDEX ON event (at)");
        for (String sql : List.of(
                "SELECT * FROM event WHERE code IN ('TRACKING77', 'TRACKING99999')",
                "SELECT count(*) FROM event WHERE at BETWEEN to_timestamp(1700050000) AND to_timestamp(1700050009)",
                "SELECT * FROM event a JOIN event b USING (at) WHERE a.code = 'TRACKING500'",
                "SELECT * FROM event a LEFT JOIN event b USING (code) WHERE a.at = to_timestamp(1700050000)",
                "SELECT * FROM event a LEFT JOIN event b USING (code) WHERE a.at = to_timestamp(1700050000)")) {
            String plan = String.join("\n", Sql.queryRows(databases.livemirror, "EXPLAIN ANALYZE " + sql));
            assertThat(Pattern.compile("Rows scanned\\D+(\\d+)")
                            .matcher(plan)
                            .results()
                            .map(match -> Long.parseLong(match.group(1))))
                    .as(plan)
                    .isNotEmpty()
                    .allMatch(count -> count <= 20);
        }
        assertThat(Sql.queryRows(
                        databases.livemirror,
                        "SELECT DISTINCT state FROM system.indexes WHERE index_name = 'event_at_idx'"))
                .containsExactly("ready");
        Sql.execute(databases.livemirror, "DROP INDEX event_code_idx, event_at_idx");
    }

    /** After cheap runs a statement starts on its session's thread, which it must leave for a large result. */
    @Test
    void runsAPreparedStatementWithChangingCosts() throws SQLException {
        databases.executeOnBoth(
                "PREPARE find (bigint, bigint, text) AS SELECT id, code, $3 FROM parcel WHERE id BETWEEN $1 AND $2 AND (code IN ($3, 'x') OR hub IN (1, 3, 4))");
        for (int run = 1; run <= 400; run++) {
            String sql = "EXECUTE find (%d, %d, %s)"
                    .formatted(
                            run,
                            run % 100 == 0 ? PARCEL_COUNT : run + 2,
                            run % 3 == 0 ? "NULL" : "'TRACKING" + run * 7 + "'");
            assertThat(Sql.queryRows(databases.livemirror, sql).stream()
                            .sorted()
                            .toList())
                    .as(sql)
                    .isEqualTo(Sql.queryRows(databases.postgres, sql).stream()
                            .sorted()
                            .toList());
        }
    }

    @Test
    void samplesTheRequestedShare() throws SQLException {
        long rowCount = queryNumber("SELECT count(*) FROM event");
        for (String method : List.of("SYSTEM", "BERNOULLI")) {
            String sample = " FROM event e TABLESAMPLE " + method;
            assertThat(queryNumber("SELECT count(*)" + sample + " (30) REPEATABLE (1)") / (double) rowCount)
                    .isCloseTo(0.3, within(method.equals("SYSTEM") ? 0.1 : 0.01));
            assertThat(queryNumber("SELECT sum(id)" + sample + " (30) REPEATABLE (1)"))
                    .isEqualTo(
                            queryNumber("SELECT sum(id) FROM (SELECT id" + sample + " (30) REPEATABLE (1) OFFSET 0) s"))
                    .isNotEqualTo(queryNumber("SELECT sum(id)" + sample + " (30) REPEATABLE (2)"));
            Set<Long> sums = new HashSet<>();
            for (int run = 0; run < 4; run++) {
                sums.add(queryNumber("SELECT sum(id * id)" + sample + " (50)"));
            }
            assertThat(sums).hasSize(4);
            for (String arguments : List.of(
                    "(0)",
                    "(100)",
                    "(100) WHERE id = 7 AND part = 1",
                    "(101)",
                    "(-1)",
                    "('NaN')",
                    "(NULL)",
                    "(1, 2)",
                    "(1) REPEATABLE (NULL)")) {
                databases.compareQuery(
                        "SELECT count(*)" + sample + arguments, false, Set.of(Verdict.SAME_ROWS, Verdict.SAME_ERROR));
            }
        }
        databases.compareQuery("SELECT 1 FROM event TABLESAMPLE other (1)", false, Set.of(Verdict.SAME_ERROR));
        databases.checkComparisons();
    }

    private long queryNumber(String sql) throws SQLException {
        return Long.parseLong(Sql.queryRows(databases.livemirror, sql).getFirst());
    }

    private void compareQueries() throws SQLException {
        for (String template : QUERIES.lines().toList()) {
            databases.compareQuery(
                    template.replace("#", Integer.toString(1 + random.nextInt(1200))),
                    template.contains("ORDER BY"),
                    Set.of(Verdict.SAME_ROWS));
        }
        databases.checkComparisons();
    }

    private void mirrorRows(String tableName, String sql, BiConsumer<SourceWriter, ChangeRow> change)
            throws SQLException {
        databases.applyChanges(
                SOURCE_NAMES,
                sources -> databases.forEachRow(
                        tableName,
                        sql,
                        (row, result) -> change.accept(sources.get(result.getInt(1) % sources.size()), row)));
    }
}
