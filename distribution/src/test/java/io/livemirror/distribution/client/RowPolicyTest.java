package io.livemirror.distribution.client;

import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.Waits;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Row policies compared with PostgreSQL, and every kind of right against every way to read a mirrored table. */
class RowPolicyTest {
    private static ComparedServers servers;

    @BeforeAll
    static void startServers() throws Exception {
        servers = new ComparedServers(2);
        servers.compareScript("""
                livemirror: CREATE USER ana; CREATE USER bob; CREATE USER eve; CREATE ROLE team; GRANT team TO bob
                livemirror: CREATE SCHEMA AUTHORIZATION ana; CREATE SCHEMA AUTHORIZATION bob; GRANT USAGE ON SCHEMA ana, bob TO PUBLIC""");
    }

    @AfterAll
    static void stopServers() throws Exception {
        servers.close();
    }

    @Test
    void policiesCombineAndFollowDefinitions() throws Exception {
        servers.compareScript("""
                ana: CREATE TABLE a AS SELECT n AS id, n % 3 AS hub, ('{ana,bob,eve,x}'::text[])[n % 4 + 1] AS author FROM generate_series(1, 12) n
                ana: CREATE TABLE acl AS SELECT 'eve' AS name, 2 AS hub; CREATE VIEW v AS SELECT id FROM a; GRANT SELECT (id) ON a TO PUBLIC; GRANT SELECT ON v TO PUBLIC
                bob: CREATE VIEW v AS SELECT id FROM ana.a; CREATE MATERIALIZED VIEW m AS TABLE v; GRANT ALL ON v, m TO PUBLIC
                livemirror: CREATE VIEW public.v AS SELECT id FROM ana.a; GRANT SELECT ON public.v TO PUBLIC""");
        for (String line : """
                ana: CREATE POLICY p ON a TO team USING (hub = 1)
                bob: ALTER TABLE ana.a ENABLE ROW LEVEL SECURITY
                ana: ALTER TABLE a ENABLE ROW LEVEL SECURITY
                bob: CREATE POLICY q ON ana.a USING (true)
                bob: DROP POLICY p ON ana.a
                ana: CREATE POLICY p ON a USING (true)
                ana: CREATE POLICY q ON v USING (true)
                ana: CREATE POLICY q ON a USING (missing)
                ana: CREATE POLICY q ON a USING (id)
                ana: CREATE POLICY q ON a USING (sum(id) > 1)
                ana: CREATE POLICY q ON a TO missing USING (true)
                ana: CREATE POLICY q ON a FOR SELECT USING (a.author = current_user)
                ana: CREATE POLICY e ON a; CREATE POLICY f ON a AS RESTRICTIVE
                ana: CREATE POLICY r ON a AS RESTRICTIVE TO bob, ana USING (nullif(id, 4) > 2)
                ana: ALTER TABLE a FORCE ROW LEVEL SECURITY
                ana: ALTER TABLE a RENAME hub TO zone; ALTER TABLE a ADD hub int DEFAULT 1
                ana: ALTER TABLE a DROP zone
                livemirror: DROP ROLE team
                ana: ALTER POLICY q ON a USING (zone IN (SELECT hub FROM acl WHERE name = current_user) OR EXISTS (SELECT FROM acl WHERE acl.hub = id - 1) OR id = (SELECT max(hub) + 10 FROM acl))
                ana: GRANT SELECT ON acl TO PUBLIC
                ana: ALTER TABLE acl ENABLE ROW LEVEL SECURITY
                ana: DROP TABLE acl
                ana: CREATE POLICY s ON acl USING (EXISTS (SELECT id FROM a))
                ana: DROP TABLE acl CASCADE
                ana: ALTER POLICY p ON a RENAME TO r
                ana: ALTER POLICY p ON a RENAME TO o; ALTER POLICY o ON a TO eve
                ana: DROP POLICY p ON a
                ana: BEGIN; DROP POLICY o ON a; ROLLBACK; DROP POLICY IF EXISTS p ON a
                ana: ALTER TABLE a NO FORCE ROW LEVEL SECURITY
                ana: ALTER TABLE a DISABLE ROW LEVEL SECURITY
                livemirror: DROP VIEW ana.v, bob.v, public.v CASCADE; DROP TABLE ana.a
                """.lines().toList()) {
            servers.compareScript(line);
            for (String role : List.of("ana", "bob", "eve")) {
                for (String relation : List.of("ana.a", "ana.v", "bob.v", "public.v", "ana.a WHERE 1 / (id - 6) < 2")) {
                    servers.compareStatement(role, "SELECT id FROM %s ORDER BY 1 -- %s".formatted(relation, line));
                }
            }
            // With recursive policies, this query has two errors.
            if (!line.contains("POLICY s")) {
                servers.compareScript("eve2: SET row_security = off\neve2: SELECT count(*) FROM ana.a");
            }
            servers.compareScript("""
                    eve: REFRESH MATERIALIZED VIEW bob.m
                    eve: SELECT sum(id) FROM bob.m
                    eve: SELECT policyname, permissive, roles, cmd FROM pg_policies WHERE tablename = 'a' ORDER BY 1
                    eve: SELECT relrowsecurity, relforcerowsecurity, (SELECT count(*) FROM pg_policy WHERE polrelid = c.oid) FROM pg_class c WHERE relname = 'a'
                    """);
        }
    }

    @Test
    void everyRightAppliesToEveryReadPath() throws Exception {
        TestCluster cluster = servers.cluster;
        cluster.execute(
                "CREATE TABLE t (id int PRIMARY KEY, hub int, amount int); CREATE SOURCE east; CREATE SOURCE west");
        for (String source : List.of("east", "west")) {
            cluster.ingest(
                            source,
                            formatTransaction(
                                    1,
                                    1_000_000,
                                    IntStream.of(1, 2)
                                            .mapToObj(id ->
                                                    "{'op':'insert','table':'t','row':{'id':%d,'hub':%d,'amount':%d}}"
                                                            .formatted(id, id, id * 10))
                                            .toArray(String[]::new)))
                    .requireSuccess();
        }
        cluster.execute("CREATE INDEX ON t (amount)");
        cluster.execute("CREATE SNAPSHOT s; SET ROLE bob; CREATE VIEW bob.tv AS SELECT amount FROM t");
        cluster.setScanWorkerCount(1);
        try (Connection connection = cluster.connect(2)) {
            Sql.execute(connection, "SET scan_stripe_rows = 1; SET aggregate_cache = off");
            Waits.waitUntil(() -> assertThat(
                            Sql.queryRows(connection, "EXPLAIN ANALYZE SELECT sum(amount) FROM t WHERE hub = 1"))
                    .anyMatch(line -> line.contains("Fragments on scan workers")));
        }
        // The last statement of each returns the sum of the visible amounts in its last column.
        List<String> paths = """
                SELECT sum(amount) FROM t
                SET LOCAL aggregate_cache = off; SELECT sum(amount) FROM t
                SET LOCAL aggregate_cache = off; SET LOCAL scan_stripe_rows = 1; SELECT sum(amount) FROM t
                SET LOCAL reference_sources = off; SELECT sum(amount) FROM t
                SELECT sum(amount) FROM t WHERE id IN (1, 2)
                SELECT sum(amount) FROM t WHERE amount IN (10, 20)
                SELECT sum(amount) FROM t TABLESAMPLE SYSTEM (100)
                SELECT sum(amount) FROM (SELECT amount FROM t ORDER BY 1 DESC LIMIT 9) top
                SELECT sum(a.amount) FROM t a FULL JOIN t b ON (a.id, a._source) = (b.id, b._source)
                WITH c AS MATERIALIZED (SELECT amount FROM t) SELECT (SELECT sum(amount) FROM c)
                SELECT sum(amount) FROM bob.tv
                EXECUTE prepared
                DECLARE c CURSOR FOR SELECT sum(amount) FROM t; FETCH c
                COPY (SELECT sum(amount) FROM t) TO STDOUT NULL 'null'
                CREATE TEMP TABLE copied AS SELECT amount FROM t; SELECT sum(amount) FROM copied
                CREATE TEMP TABLE copied (amount int); INSERT INTO copied SELECT amount FROM t; SELECT sum(amount) FROM copied
                CREATE TEMP TABLE copied (n int); MERGE INTO copied USING t ON false WHEN NOT MATCHED THEN INSERT VALUES (amount); SELECT sum(n) FROM copied
                CREATE MATERIALIZED VIEW bob.tm AS SELECT sum(amount) FROM t; REFRESH MATERIALIZED VIEW bob.tm; TABLE bob.tm
                SET LOCAL snapshot_name = s; SELECT sum(amount) FROM t
                SET LOCAL snapshot_name = s; SELECT sum(amount) FROM bob.tv
                DECLARE c CURSOR FOR SUBSCRIBE (SELECT sum(amount) FROM t); FETCH c
                SET LOCAL as_of_timestamp = '1970-01-01 00:00:01+00'; SET LOCAL snapshot_sources = east; SELECT 2 * sum(amount) FROM t
                """.lines().toList();
        try (Connection bob = cluster.connect(2);
                Connection oldTransaction = cluster.connect(2)) {
            Sql.execute(bob, "PREPARE prepared AS SELECT sum(amount) FROM t; SET ROLE bob");
            Sql.execute(oldTransaction, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; SET ROLE bob; SAVEPOINT s");
            for (String line : """
                    SELECT 1 -> 42501
                    GRANT SELECT (id) ON t TO bob -> 42501
                    GRANT SELECT (amount) ON t TO team -> 60
                    REVOKE team FROM bob -> 42501
                    GRANT SELECT ON t TO PUBLIC; GRANT team TO bob -> 60
                    ALTER TABLE t ENABLE ROW LEVEL SECURITY -> null
                    CREATE POLICY other ON t TO eve USING (true) -> null
                    CREATE POLICY p ON t TO bob USING (hub = 1) -> 20
                    ALTER POLICY p ON t USING (hub = length(current_user) - 1) -> 40
                    CREATE POLICY q ON t TO team USING (hub = 1) -> 60
                    CREATE POLICY r ON t AS RESTRICTIVE USING (amount < 20) -> 20
                    REVOKE ALL ON t FROM PUBLIC, team -> 42501
                    ALTER ROLE bob SUPERUSER -> 60
                    ALTER ROLE bob NOSUPERUSER; GRANT SELECT ON t TO bob -> 20
                    """.lines().toList()) {
                String[] parts = line.split(" -> ", 2);
                cluster.execute(parts[0]);
                assertThat(readSum(oldTransaction, paths.getFirst(), "ROLLBACK TO s"))
                        .as(line)
                        .isEqualTo(parts[1]);
                for (String path : paths) {
                    // The superuser's run fills the plan cache and the aggregate cache.
                    assertThat(readSum(bob, "BEGIN; SET LOCAL ROLE NONE; " + paths.getFirst(), "ROLLBACK"))
                            .isEqualTo("60");
                    assertThat(readSum(bob, "BEGIN; " + path, "ROLLBACK"))
                            .as("%s: %s", line, path)
                            .isEqualTo(parts[1]);
                }
            }
            Sql.execute(bob, "DECLARE open CURSOR WITH HOLD FOR TABLE t");
            cluster.execute(
                    "CREATE TABLE blocked (hub int PRIMARY KEY); GRANT SELECT ON blocked TO bob; ALTER POLICY r ON t USING (hub NOT IN (TABLE blocked))");
            assertThat(readSum(bob, "FETCH open", "")).isEqualTo("42501");
            assertThat(readSum(bob, paths.getFirst(), "")).isEqualTo("60");
            assertThat(readSum(bob, "SET excluded_sources = west; " + paths.getFirst(), ""))
                    .isEqualTo("0A000");
        }
    }

    @Test
    void countersDoNotRevealHiddenRows() throws Exception {
        try (TestCluster cluster = new TestCluster(1, "1g")) {
            cluster.execute("""
                    CREATE TABLE h (id int PRIMARY KEY, hub int); CREATE SOURCE s; CREATE USER ana; CREATE INDEX ON h (hub);
                    CREATE TABLE w AS SELECT generate_series(1, 77) AS id; CREATE VIEW v AS SELECT id FROM h WHERE hub = 0;
                    GRANT SELECT ON h, w, v TO ana""");
            cluster.ingest("s", formatTransaction(1, 1_000_000, "{'op':'insert','table':'h','row':{'id':1,'hub':1}}"))
                    .requireSuccess();
            try (Connection ana = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/livemirror?user=ana"
                    .formatted(cluster.getNode(1).sqlPort()))) {
                assertThat(Sql.queryRows(ana, "EXPLAIN ANALYZE TABLE h"))
                        .anyMatch(line -> line.endsWith("Rows scanned: 1"));
                Sql.execute(ana, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE w");
                cluster.execute("""
                        ALTER TABLE h ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON h USING (hub % 2 = 0);
                        ALTER TABLE w ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON w USING (id % 2 = 0)""");
                for (String name : List.of("h", "w", "v")) {
                    String query = "SELECT id AS probe FROM %s WHERE id = 1".formatted(name);
                    assertThat(Sql.queryRows(ana, "EXPLAIN ANALYZE " + query))
                            .filteredOn(line -> line.matches(" .*: [\\d.]+( ms)?"))
                            .containsExactly("  Rows: 0");
                    Sql.execute(ana, "%1$s; DECLARE c CURSOR FOR %1$s; FETCH /* probe */ c; CLOSE c".formatted(query));
                }
                String historyQuery =
                        "SELECT count(*), count(scanned_row_count) FROM system.query_history WHERE query ~ 'pr[o]be'";
                assertThat(Sql.queryRows(ana, historyQuery)).containsExactly("12|0");
                assertThat(cluster.queryRows(historyQuery)).containsExactly("12|12");
                assertThat(Sql.queryRows(ana, """
                        SELECT coalesce(live_row_count, dead_row_count, file_bytes, row_group_count, -1) FROM system.tables
                        UNION ALL SELECT coalesce(entry_count, index_bytes, -1) FROM system.indexes
                        UNION ALL SELECT reltuples::bigint + pg_relation_size(oid) FROM pg_class WHERE relname IN ('h', 'w')""")).containsExactly("-1", "-1", "-1", "-1");
            }
        }
    }

    @Test
    void conditionHasCurrentNames() throws Exception {
        servers.cluster.execute("""
                CREATE TABLE ana.n (id int, hub int); CREATE TABLE ana.staff (hub int, name text);
                CREATE POLICY renamed ON ana.n USING (hub IN (SELECT hub FROM ana.staff s WHERE s.name <> 'hub') OR n.hub = "id");
                ALTER TABLE ana.n RENAME hub TO "Zone"; ALTER TABLE ana.n ADD hub int; ALTER TABLE ana.n RENAME TO o;
                ALTER TABLE ana.staff RENAME name TO login; ALTER TABLE ana.staff RENAME TO team""");
        assertThat(servers.cluster.queryRows("SELECT qual FROM pg_policies WHERE policyname = 'renamed'"))
                .containsExactly(
                        "(\"Zone\" IN (SELECT hub FROM ana.team s WHERE s.login <> 'hub') OR o.\"Zone\" = \"id\")");
    }

    @Test
    void roleWithPoliciesCannotWrite() throws Exception {
        servers.cluster.execute(
                "CREATE TABLE ana.w AS SELECT 1 AS id; ALTER TABLE ana.w ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON ana.w USING (true); GRANT ALL ON ana.w TO bob");
        for (String sql : List.of(
                "INSERT INTO ana.w VALUES (2)",
                "UPDATE ana.w SET id = 2",
                "DELETE FROM ana.w",
                "COPY ana.w FROM STDIN")) {
            assertThatThrownBy(() -> servers.cluster.execute("SET ROLE bob; " + sql))
                    .hasMessageContaining("row security");
        }
    }

    private static String readSum(Connection connection, String script, String cleanupSql) throws Exception {
        List<String> statements = new ArrayList<>(List.of(script.split("; ", -1)));
        String query = statements.removeLast();
        try {
            Sql.execute(connection, String.join("; ", statements));
            if (query.startsWith("COPY")) {
                StringWriter output = new StringWriter();
                connection.unwrap(PGConnection.class).getCopyAPI().copyOut(query, output);
                return output.toString().strip();
            }
            return Sql.queryRows(connection, query).getFirst().replaceAll(".*\\|", "");
        } catch (SQLException e) {
            return e.getSQLState();
        } finally {
            Sql.execute(connection, cleanupSql);
        }
    }
}
