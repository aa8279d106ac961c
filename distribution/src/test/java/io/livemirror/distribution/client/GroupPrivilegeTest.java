package io.livemirror.distribution.client;

import static io.livemirror.distribution.client.ComparedServers.SUPERUSER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups, PUBLIC, schema privileges, owners and default privileges, compared with PostgreSQL. */
class GroupPrivilegeTest {
    private static final List<String> READ_STATEMENTS = List.of(
            "SELECT id FROM sales.t",
            "SELECT count(*) FROM sales.t",
            "SELECT id FROM sales.t WHERE id = 1",
            "SELECT 1 FROM sales.t WHERE false",
            "SELECT EXISTS (SELECT FROM sales.t)",
            "WITH c AS (SELECT id FROM sales.t) TABLE c",
            "EXPLAIN SELECT id FROM sales.t",
            "EXPLAIN ANALYZE SELECT id FROM sales.t",
            "COPY sales.t (id) TO STDOUT",
            "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM sales.t; CLOSE c",
            "DEALLOCATE ALL; PREPARE p AS SELECT id FROM sales.t; EXECUTE p",
            "CREATE VIEW reader.v AS SELECT id FROM sales.t; TABLE reader.v; DROP VIEW reader.v");

    private static ComparedServers servers;

    @BeforeAll
    static void startServers() throws Exception {
        servers = new ComparedServers(2);
        servers.compareScript(
                "livemirror: CREATE ROLE department; CREATE ROLE team IN ROLE department; CREATE USER reader IN ROLE team; CREATE ROLE other; CREATE ROLE root SUPERUSER; CREATE SCHEMA AUTHORIZATION reader");
    }

    @AfterAll
    static void stopServers() throws Exception {
        servers.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | SELECT 1
            true  | GRANT SELECT ON sales.t TO reader
            true  | GRANT SELECT ON sales.t TO team
            true  | GRANT ALL ON sales.t TO department
            true  | GRANT SELECT ON ALL TABLES IN SCHEMA sales TO PUBLIC
            false | GRANT SELECT ON sales.t TO other
            true  | GRANT SELECT (id) ON sales.t TO department
            true  | GRANT SELECT (id) ON sales.t TO PUBLIC
            false | GRANT root TO reader
            false | GRANT SELECT ON sales.t TO department; REVOKE department FROM team
            true  | GRANT SELECT ON sales.t TO team; REVOKE SELECT ON sales.t FROM reader
            false | GRANT SELECT ON sales.t TO PUBLIC; REVOKE ALL ON sales.t FROM PUBLIC
            false | GRANT SELECT ON sales.t TO reader; REVOKE USAGE ON SCHEMA sales FROM PUBLIC
            true  | GRANT SELECT ON sales.t TO reader; REVOKE ALL ON SCHEMA sales FROM PUBLIC; GRANT USAGE ON SCHEMA sales TO team
            false | ALTER SCHEMA sales OWNER TO team
            false | ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO team
            true  | ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO team; DROP TABLE sales.t; CREATE TABLE sales.t (id int PRIMARY KEY)
            false | ALTER DEFAULT PRIVILEGES FOR ROLE other IN SCHEMA sales GRANT SELECT ON TABLES TO team; DROP TABLE sales.t; CREATE TABLE sales.t (id int PRIMARY KEY)
            """)
    void rightAppliesToEveryReadPath(boolean isAllowed, String grants) throws Exception {
        servers.compareStatement(
                SUPERUSER,
                "CREATE SCHEMA sales; GRANT USAGE ON SCHEMA sales TO PUBLIC; CREATE TABLE sales.t (id int PRIMARY KEY)");
        servers.compareStatement(SUPERUSER, grants);
        List<Boolean> outcomes = new ArrayList<>();
        for (String statement : READ_STATEMENTS) {
            outcomes.add(!servers.compareStatement("reader", statement).equals("42501"));
        }
        servers.compareScript(
                "livemirror: DROP SCHEMA sales CASCADE; GRANT department TO team; REVOKE root FROM reader");
        assertThat(outcomes).containsOnly(isAllowed);
    }

    @Test
    void refreshRunsAsTheOwner() throws Exception {
        servers.compareScript("""
                reader: CREATE MATERIALIZED VIEW reader.author AS SELECT current_user::text AS name
                livemirror: REFRESH MATERIALIZED VIEW reader.author
                reader: TABLE reader.author
                """);
    }

    @Test
    void cursorOnANewViewEndsWithTheMembershipInItsOwner() throws Exception {
        servers.cluster.execute(
                "CREATE ROLE editors; CREATE USER editor IN ROLE editors; CREATE SCHEMA drafts AUTHORIZATION editors");
        try (Connection connection = servers.cluster.connect(1)) {
            Sql.execute(connection, """
                    SET ROLE editor; BEGIN; CREATE VIEW drafts.v AS SELECT generate_series(1, 3); ALTER VIEW drafts.v OWNER TO editors;
                    DECLARE c CURSOR WITH HOLD FOR TABLE drafts.v; COMMIT; FETCH 1 c""");
            servers.cluster.execute("REVOKE editors FROM editor");
            assertThatThrownBy(() -> Sql.execute(connection, "FETCH 1 c")).hasMessageContaining("permission denied");
        }
    }

    @Test
    void viewReadsWithItsOwnersRights() throws Exception {
        servers.compareScript("""
                livemirror: CREATE ROLE analysts; CREATE USER ana IN ROLE analysts; CREATE USER bob; CREATE TABLE secret (id int PRIMARY KEY)
                ana: CREATE SCHEMA reports
                livemirror: GRANT CREATE ON DATABASE livemirror TO analysts
                ana: CREATE SCHEMA reports AUTHORIZATION bob
                ana: CREATE SCHEMA reports
                ana: CREATE VIEW public.v AS SELECT 1
                ana: CREATE VIEW reports.v AS TABLE secret
                ana: TABLE reports.v
                livemirror: TABLE reports.v
                livemirror: GRANT SELECT ON secret TO analysts
                ana: TABLE reports.v
                bob: GRANT SELECT ON reports.v TO bob
                ana: GRANT SELECT ON reports.v TO bob
                bob: TABLE reports.v
                bob: SET search_path = reports
                bob: TABLE v
                ana: GRANT ALL ON SCHEMA reports TO bob
                bob: TABLE v
                bob: CREATE OR REPLACE VIEW v AS SELECT 1 AS id
                bob: DROP VIEW v
                bob: DROP SCHEMA reports CASCADE
                bob: ALTER VIEW v OWNER TO bob
                bob: ALTER DEFAULT PRIVILEGES FOR ROLE ana GRANT SELECT ON TABLES TO bob
                bob: CREATE VIEW w AS TABLE v
                ana: TABLE reports.w
                bob: ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; CREATE VIEW x AS TABLE v
                ana: TABLE reports.x
                ana: SELECT defaclrole::regrole::text, defaclnamespace, defaclobjtype, '=r/bob' = ANY (defaclacl::text[]) FROM pg_default_acl
                ana: DROP VIEW reports.w
                ana: ALTER VIEW reports.v OWNER TO livemirror
                ana: SELECT viewname, viewowner FROM pg_views WHERE schemaname = 'reports' ORDER BY 1
                ana: SELECT pg_has_role('analysts', 'USAGE'), pg_has_role('bob', 'analysts', 'MEMBER'), has_schema_privilege('bob', 'reports', 'CREATE'), has_table_privilege('secret', 'SELECT')
                ana: SELECT roleid::regrole::text FROM pg_auth_members WHERE member = 'ana'::regrole
                ana: GRANT analysts TO bob
                livemirror: GRANT ana TO analysts
                bob: SET ROLE analysts
                ana: SET ROLE analysts; RESET ROLE
                livemirror: REVOKE analysts FROM ana
                bob: TABLE x
                livemirror: DROP ROLE ana
                livemirror: REASSIGN OWNED BY ana TO analysts; DROP ROLE ana
                bob: TABLE x
                """);
    }
}
