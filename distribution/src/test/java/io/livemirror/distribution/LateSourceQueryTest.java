package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.time.Clock;
import io.livemirror.distribution.fixture.CheckedSource;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries of many forms read exactly the sources that they name, at the timestamps that they report, while one is silent or catches up. */
class LateSourceQueryTest {
    private static final String ALL = "east silent west";

    /** Each returns a source's name with its last sequence, for the sources in the value. */
    private static final Map<String, String> SOURCE_NAMES_BY_QUERY = Map.ofEntries(
            Map.entry("TABLE position", ALL),
            Map.entry("SELECT * FROM position WHERE name = 'east'", "east"),
            Map.entry("SELECT * FROM position WHERE name = 'silent'", "silent"),
            Map.entry("SELECT * FROM position WHERE name = 'east' OR version > 0", ALL),
            Map.entry("SELECT * FROM position WHERE name = 'east' OR name = 'silent'", "east silent"),
            Map.entry("SELECT * FROM position WHERE name IN ('east', 'west')", "east west"),
            Map.entry("SELECT * FROM position WHERE NOT name = 'east'", "silent west"),
            Map.entry("SELECT _source, max(id) FROM ledger GROUP BY 1", ALL),
            Map.entry("SELECT _source, count(*) - 40 FROM ledger WHERE version > 0 GROUP BY 1", ALL),
            Map.entry("SELECT DISTINCT _source, max(id) OVER (PARTITION BY _source) FROM ledger", ALL),
            Map.entry(
                    "SELECT b._source, max(b.version) FROM ledger a JOIN ledger b USING (id) WHERE a._source = 'east' GROUP BY 1",
                    ALL),
            Map.entry(
                    "SELECT a._source, max(b.version) FROM ledger a JOIN ledger b ON a.id = b.id AND a._source = b._source GROUP BY 1",
                    ALL),
            Map.entry(
                    "SELECT b.* FROM position a LEFT JOIN position b ON b.name = 'silent' WHERE a.name = 'east'",
                    "silent"),
            Map.entry("SELECT a.* FROM position a LEFT JOIN position b ON a.name = 'east' AND b.name = 'east'", ALL),
            Map.entry(
                    "SELECT * FROM position WHERE name = 'east' UNION ALL SELECT * FROM position WHERE name = 'silent'",
                    "east silent"),
            Map.entry(
                    "SELECT 'silent', (SELECT version FROM position WHERE name = 'silent') FROM position WHERE name = 'east'",
                    "silent"),
            Map.entry(
                    "SELECT 'silent', CASE WHEN version > 0 THEN (SELECT max(id) / 1 FROM ledger WHERE _source = 'silent') END FROM position WHERE name = 'east'",
                    "silent"),
            Map.entry(
                    "SELECT b.* FROM position a, LATERAL (SELECT * FROM position WHERE name > a.name LIMIT 5) b WHERE a.name = 'east'",
                    "silent west"),
            Map.entry(
                    "WITH c AS MATERIALIZED (TABLE position) SELECT * FROM c WHERE name = 'east' UNION ALL SELECT * FROM c WHERE name = 'silent'",
                    "east silent"),
            Map.entry(
                    "WITH RECURSIVE r AS (SELECT * FROM position WHERE name = 'east' UNION ALL SELECT p.* FROM r JOIN position p ON r.name = 'east' AND p.name = 'silent') TABLE r",
                    "east silent"));

    private final Map<String, CheckedSource> sources = new TreeMap<>();
    private TestCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        try (TestCluster _ = cluster) {
            sources.values().forEach(CheckedSource::close);
        }
    }

    @BeforeEach
    void startSources() throws Exception {
        cluster = new TestCluster();
        cluster.execute(CheckedSource.CREATE_TABLE);
        cluster.execute("ALTER TABLE ledger SET SHARDED");
        cluster.execute("CREATE VIEW position AS SELECT _source AS name, version FROM ledger WHERE id = -1");
        for (String name : ALL.split(" ", -1)) {
            sources.put(name, new CheckedSource(cluster, name));
        }
        CheckedSource.waitUntilCurrent(cluster, 1, List.copyOf(sources.values()));
    }

    @Test
    void heldSnapshotFollowsDefinitionsAndNewSources() throws Exception {
        cluster.execute(
                "CREATE TABLE depot (id integer PRIMARY KEY, size integer, code integer); CREATE TABLE hub (id integer PRIMARY KEY)");
        cluster.execute("CREATE SOURCE archive");
        cluster.ingest(
                        "archive",
                        formatTransaction(
                                1,
                                Clock.SYSTEM.getWallMicros(),
                                "{'op':'insert','table':'depot','row':{'id':1,'size':2,'code':3}}",
                                "{'op':'insert','table':'hub','row':{'id':1}}"))
                .requireSuccess();
        cluster.execute("ALTER SOURCE archive FINISH");
        CheckedSource.waitUntilCurrent(cluster, 1, List.copyOf(sources.values()));
        long silentMicros = silenceSource();
        waitUntil(() -> assertThat(cluster.queryRows("SELECT count(*) FROM system.pins WHERE retained_bytes > 0"))
                .doesNotContain("0"));

        try (CheckedSource added = new CheckedSource(cluster, "added")) {
            for (String statement : List.of(
                    "CREATE TABLE route (id integer PRIMARY KEY)",
                    "ALTER TABLE depot ADD COLUMN rank integer DEFAULT 7",
                    "ALTER TABLE depot ALTER COLUMN size TYPE bigint",
                    "ALTER TABLE depot DROP COLUMN code",
                    "CREATE INDEX depot_size ON depot (size)",
                    "ALTER TABLE hub RENAME TO center")) {
                cluster.execute(statement);
            }
            for (int round = 0; round < 2; round++) {
                for (int nodeId = 1; nodeId <= 3; nodeId++) {
                    try (Connection connection = cluster.connect(nodeId)) {
                        waitUntil(() -> Sql.queryRows(connection, "TABLE ledger LIMIT 1"));
                        assertThat(Sql.queryRows(connection, "TABLE route")).isEmpty();
                        assertThat(Sql.queryRows(connection, "TABLE center")).containsExactly("1");
                        assertThat(Sql.queryRows(connection, "SELECT *, size * 2000000000 FROM depot WHERE size = 2"))
                                .containsExactly("1|2|7|4000000000");
                        assertThat(CheckedSource.queryChecked(connection, "", List.copyOf(sources.values()))
                                        .values())
                                .extracting(CheckedSource.Read::timestampMicros)
                                .containsExactly(silentMicros, silentMicros, silentMicros);
                    }
                }
                if (round == 0) {
                    cluster.getProcesses().kill();
                    cluster.startStoppedNodes();
                }
            }
            sources.get("silent").setPaused(false);
            CheckedSource.waitUntilCurrent(
                    cluster,
                    1,
                    Stream.concat(sources.values().stream(), Stream.of(added)).toList());
        }
    }

    @Test
    void queriesAreExactAndNeverGoBackDuringASilenceAndItsBacklog() throws Exception {
        try (Connection unlimited = cluster.connect(1);
                Connection tolerant = cluster.connect(2);
                Connection strict = cluster.connect(3)) {
            Sql.execute(tolerant, "SET max_staleness = '3s'; SET staleness_wait = '1min'; SET max_late_sources = 1");
            Sql.execute(strict, "SET max_staleness = '3s'");
            Map<String, Long> unlimitedReads = new HashMap<>();
            Map<String, Long> tolerantReads = new HashMap<>();
            checkQueries(tolerant, tolerantReads);

            long silentMicros = silenceSource();
            for (int round = 0; round < 3; round++) {
                checkQueries(unlimited, unlimitedReads);
                checkQueries(tolerant, tolerantReads);
            }
            SOURCE_NAMES_BY_QUERY.forEach((query, names) -> {
                if (names.contains("silent")) {
                    assertThatThrownBy(() -> Sql.queryRows(strict, query), query)
                            .hasMessageContaining("max_staleness");
                }
            });

            sources.get("silent").resumeWithBacklog(30_000);
            do {
                checkQueries(unlimited, unlimitedReads);
                checkQueries(tolerant, tolerantReads);
            } while (!cluster.queryRows(
                            "SELECT 1 FROM system.pins WHERE (extract(epoch FROM snapshot_timestamp) * 1000000)::bigint = "
                                    + silentMicros)
                    .isEmpty());
            checkQueries(unlimited, unlimitedReads);
        }
    }

    /** Returns the snapshot that the catalog then holds. */
    private long silenceSource() {
        long silentMicros = sources.get("silent").setPaused(true);
        waitUntil(() -> assertThat(cluster.queryRows(
                        "SELECT DISTINCT (extract(epoch FROM snapshot_timestamp) * 1000000)::bigint FROM system.pins"))
                .containsExactly(String.valueOf(silentMicros)));
        return silentMicros;
    }

    /** {@code previousReads} has the last timestamp of each query and source on {@code connection}. */
    private void checkQueries(Connection connection, Map<String, Long> previousReads) throws SQLException {
        for (Map.Entry<String, String> entry : new TreeMap<>(SOURCE_NAMES_BY_QUERY).entrySet()) {
            String query = entry.getKey();
            List<String> names = new ArrayList<>();
            for (String line : Sql.queryRows(connection, """
                SELECT *, (extract(epoch FROM coalesce((late_sources() ->> name)::timestamptz, snapshot_timestamp())) * 1000000)::bigint
                FROM (%s) AS result (name, version) ORDER BY name""".formatted(query))) {
                String[] values = line.split("\\|", -1);
                long micros = Long.parseLong(values[2]);
                names.add(values[0]);
                assertThat(values[1])
                        .as(query)
                        .isEqualTo(String.valueOf(sources.get(values[0]).findSequence(micros)));
                assertThat(previousReads.merge(query + values[0], micros, Math::max))
                        .as(query)
                        .isEqualTo(micros);
            }
            assertThat(String.join(" ", names)).as(query).isEqualTo(entry.getValue());
        }
    }
}
