package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction or a cursor has old definitions and the newest rights, which together must open nothing that neither did. */
class FormerObjectRightsTest extends ServerTestBase {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapshot_timestamp()";

    private WireClient analyst;

    @BeforeEach
    void connectAnalyst() throws IOException {
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows("""
                CREATE USER analyst; CREATE SCHEMA reports AUTHORIZATION analyst;
                CREATE TABLE staff AS SELECT * FROM (VALUES (1, 'public'), (2, 'confidential')) t (id, note);
                CREATE VIEW directory AS TABLE staff""");
        analyst = server.connect("analyst");
    }

    @AfterEach
    void disconnectAnalyst() throws IOException {
        analyst.close();
    }

    @Test
    void policyDoesNotReadTheReadersUncommittedTable() throws IOException {
        analyst.queryRows(BEGIN);
        client.queryRows("""
                CREATE TABLE permitted AS SELECT 1 AS id; ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
                CREATE POLICY listed ON staff USING (id IN (SELECT id FROM permitted)); GRANT SELECT ON staff, permitted TO analyst""");
        analyst.queryRows("CREATE TABLE reports.chosen AS SELECT 2 AS id");

        assertThat(analyst.queryError("SELECT note FROM staff")).startsWith("40001");
    }

    @Test
    void laterGrantOpensNoFormerView() throws IOException {
        analyst.queryRows(BEGIN);
        client.queryRows(
                "CREATE OR REPLACE VIEW directory AS SELECT * FROM staff WHERE id = 1; GRANT SELECT ON directory TO analyst");

        assertThat(analyst.queryError("TABLE directory")).startsWith("40001");
    }

    @Test
    void viewThatIsCreatedAgainIsAConflict() throws IOException {
        client.queryRows("GRANT SELECT ON directory TO analyst");
        analyst.queryRows(BEGIN);
        client.queryRows(
                "DROP VIEW directory; CREATE VIEW directory AS TABLE staff; GRANT SELECT ON directory TO analyst");
        assertThat(analyst.queryError("TABLE directory")).startsWith("40001");
    }

    @Test
    void grantThatExcludesAStagedSourceCoversOnlyTheOthers() throws IOException {
        client.queryRows("CREATE TABLE customer (id int PRIMARY KEY); CREATE SOURCE trial WITH (staged = true)");
        server.catalogService.update(editor -> {
            Catalog catalog = editor.getCatalog();
            int tableId = catalog.findTable("public", "customer").schema().id();
            Grant grant = new Grant(
                    Grant.Privilege.PENDING_SELECT,
                    tableId,
                    List.of(),
                    catalog.findSource("trial").id());
            editor.putRole(catalog.findRole("analyst").withGrants(List.of(grant)));
        });
        assertThat(analyst.queryRows("TABLE customer")).isEmpty();
        assertThat(analyst.queryError("SET LOCAL snapshot_sources = trial; TABLE customer"))
                .startsWith("42501");
        client.queryRows("DROP SOURCE trial");
        assertThat(client.queryRows("SELECT privilege FROM system.grants WHERE role_name = 'analyst'"))
                .containsExactly("SELECT");
    }

    @Test
    void laterGrantOpensNoDroppedColumn() throws IOException {
        analyst.queryRows(BEGIN);
        client.queryRows("DROP VIEW directory; ALTER TABLE staff DROP note; GRANT SELECT ON staff TO analyst");

        assertThat(analyst.queryRows("SELECT count(id) FROM staff")).containsExactly("2");
        assertThat(analyst.queryError("SELECT note FROM staff")).startsWith("40001");
    }

    @Test
    void earlierGrantKeepsTheFormerView() throws IOException {
        client.queryRows("GRANT SELECT ON directory TO analyst");
        analyst.queryRows(BEGIN);
        client.queryRows("CREATE OR REPLACE VIEW directory AS SELECT * FROM staff WHERE id = 1");

        assertThat(analyst.queryRows("SELECT count(*) FROM directory")).containsExactly("2");
    }

    @Test
    void laterOwnerLendsNoRightsToAFormerOrUncommittedQuery() throws IOException {
        analyst.queryRows("CREATE VIEW reports.notes AS SELECT 'none' AS note");
        analyst.queryRows(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapshot_timestamp(); CREATE OR REPLACE VIEW reports.notes AS SELECT note FROM staff");
        client.queryRows("ALTER VIEW reports.notes OWNER TO livemirror; GRANT SELECT ON reports.notes TO analyst");

        assertThat(analyst.queryError("TABLE reports.notes")).startsWith("40001");
    }

    @Test
    void dropDoesNotUndoARevocation() throws IOException {
        client.queryRows("GRANT SELECT ON staff TO analyst");
        analyst.queryRows("DECLARE result CURSOR WITH HOLD FOR TABLE staff");
        client.queryRows("REVOKE SELECT ON staff FROM analyst");
        client.queryRows("DROP TABLE staff CASCADE");

        assertThat(analyst.queryError("FETCH 1 result")).startsWith("42501");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT (id, note)", "SELECT"})
    void dropOfAColumnDoesNotUndoItsRevocation(String privilege) throws IOException {
        client.queryRows("DROP VIEW directory; GRANT %s ON staff TO analyst".formatted(privilege));
        analyst.queryRows(
                "DECLARE notes CURSOR WITH HOLD FOR TABLE staff; DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM staff");
        client.queryRows("REVOKE %s ON staff FROM analyst; GRANT SELECT (id) ON staff TO analyst".formatted(privilege));
        client.queryRows("ALTER TABLE staff DROP note");
        assertThat(analyst.queryRows("FETCH 1 ids")).containsExactly("1");
        assertThat(analyst.queryError("FETCH 1 notes")).startsWith("42501");
    }

    @Test
    void grantThatASourcesDropHasLeftOpensNoColumn() throws IOException {
        client.queryRows("DROP VIEW directory; GRANT SELECT (id, note) ON staff TO analyst");
        analyst.queryRows(BEGIN);
        RoleDefinition granted = server.catalogService.getCatalog().findRole("analyst");
        client.queryRows("ALTER TABLE staff DROP note");
        server.catalogService.update(editor -> editor.putRole(granted));
        assertThat(analyst.queryRows("SELECT count(id) FROM staff")).containsExactly("2");
        assertThat(analyst.queryError("SELECT note FROM staff")).startsWith("42501");
    }

    @Test
    void ownersCursorOutlastsItsTable() throws IOException {
        analyst.queryRows("CREATE TABLE reports.own AS SELECT 1 AS id");
        analyst.queryRows("DECLARE result CURSOR WITH HOLD FOR TABLE reports.own");
        client.queryRows("DROP TABLE reports.own");

        assertThat(analyst.queryRows("FETCH 1 result")).containsExactly("1");
    }

    @Test
    void noRightOutlastsItsObject() throws IOException {
        client.queryRows("GRANT SELECT ON directory TO analyst");
        Catalog catalog = server.catalogService.getCatalog();
        int viewId = catalog.findView("public", "directory").id();
        CatalogEditor removal = new CatalogEditor(catalog);
        removal.removeObject(viewId);
        assertThat(removal.getCatalog().findRole("analyst").grants()).isEmpty();

        // Release 0.5.0 has stored such catalogs.
        removal.putRole(
                catalog.findRole("analyst").withGrants(List.of(new Grant(Grant.Privilege.SELECT, viewId, List.of()))));
        CatalogEditor next = new CatalogEditor(removal.getCatalog());
        next.addSchema("other");
        assertThat(next.build().findRole("analyst").grants()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(note) AS note FROM staff WHERE id = 2 HAVING length(trim(lower(max(note)))) < 0",
                "SELECT * FROM (SELECT note FROM staff ORDER BY id DESC LIMIT 1) t WHERE length(trim(lower(note))) < 0"
            })
    void viewOfAtMostOneRowIsABarrier(String query) throws IOException {
        client.queryRows("CREATE VIEW summary AS " + query + "; GRANT SELECT ON summary TO analyst");

        assertThat(analyst.queryRows("SELECT * FROM summary WHERE note::int = 1"))
                .isEmpty();
    }

    @Test
    void policyNeedsUsageOfTheSchemasThatItNames() throws IOException {
        client.queryRows("GRANT SELECT ON staff TO analyst; REVOKE USAGE ON SCHEMA public FROM PUBLIC");
        analyst.queryRows(
                "CREATE TABLE reports.own AS SELECT 1 AS id; CREATE POLICY first ON reports.own USING (id > 0)");

        for (String statement : List.of("CREATE POLICY second", "ALTER POLICY first")) {
            assertThat(analyst.queryError(statement + " ON reports.own USING (id IN (SELECT id FROM public.staff))"))
                    .startsWith("42501");
        }
    }

    @Test
    void ownerKeepsItsPrivilegesUntilItLosesTheOwnership() throws IOException {
        client.queryRows("""
                CREATE USER successor; GRANT SELECT ON staff TO analyst; ALTER TABLE staff OWNER TO analyst;
                GRANT CREATE ON SCHEMA reports TO analyst""");
        for (String statement : List.of("REVOKE DELETE ON staff", "REVOKE CREATE ON SCHEMA reports")) {
            assertThat(client.queryError(statement + " FROM analyst")).startsWith("0A000");
        }
        client.queryRows(
                "GRANT SELECT ON directory TO analyst; REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM analyst");
        assertThat(analyst.queryError("TABLE directory")).startsWith("42501");
        client.queryRows("REASSIGN OWNED BY analyst TO successor");

        assertThat(analyst.queryError("TABLE staff")).startsWith("42501");
        assertThat(analyst.queryError("CREATE TABLE reports.own AS SELECT 1 AS id"))
                .startsWith("42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE customer",
                "SELECT id FROM customer c WHERE NOT EXISTS (SELECT FROM opt_out o WHERE o.id = c.id)",
                "SELECT id FROM staff WHERE id NOT IN (TABLE opt_out) AND id IN (TABLE customer)",
                "SELECT id FROM staff WHERE id = (SELECT max(id) FROM customer)",
                "WITH c AS MATERIALIZED (TABLE customer) SELECT sum(id) / nullif(sum(id), 0) FROM c GROUP BY id"
            })
    void excludedSourceTurnsOffNoFilterOfAView(String query) throws IOException {
        client.queryRows(
                "CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE opt_out (id int PRIMARY KEY); CREATE SOURCE consent");
        client.queryRows("CREATE VIEW selected AS " + query + "; GRANT SELECT ON selected TO analyst");
        analyst.queryRows("SET snapshot_sources = consent; EXPLAIN TABLE selected; RESET snapshot_sources");
        analyst.queryRows("SET excluded_sources = consent");
        assertThat(analyst.queryError("TABLE selected")).startsWith("0A000").contains("allow_partial_sources");
        client.queryRows(
                "ALTER VIEW selected SET (allow_partial_sources = true); ALTER VIEW selected RENAME TO renamed");
        assertThat(analyst.queryRows("TABLE renamed")).isEmpty();
        client.queryRows("ALTER VIEW renamed RENAME TO selected; ALTER VIEW selected RESET (allow_partial_sources)");
        assertThat(analyst.queryError("TABLE selected")).startsWith("0A000");
        client.queryRows("GRANT SELECT ON customer, opt_out, staff TO analyst");

        assertThat(analyst.queryRows("TABLE selected")).isEmpty();
    }

    @Test
    void stagedSourceIsNotMixedWithAnotherInAView() throws IOException {
        client.queryRows("""
                CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE consent (id int PRIMARY KEY);
                CREATE SOURCE shard; CREATE SOURCE replacement WITH (staged = true);
                CREATE VIEW selected WITH (allow_partial_sources) AS SELECT id FROM customer JOIN consent USING (id); GRANT SELECT ON selected TO analyst""");
        analyst.queryRows("SET snapshot_sources = replacement; EXPLAIN TABLE selected");
        analyst.queryRows("SET snapshot_sources = shard, replacement");
        assertThat(analyst.queryError("EXPLAIN TABLE selected")).startsWith("0A000");

        client.queryRows("GRANT SELECT ON customer, consent TO analyst");
        analyst.queryRows("EXPLAIN TABLE selected");
    }

    @Test
    void optionOfOneViewOpensNoOther() throws IOException {
        client.queryRows("""
                CREATE TABLE customer (id int PRIMARY KEY); CREATE SOURCE shard; CREATE VIEW masked AS TABLE customer;
                CREATE VIEW opened WITH (allow_partial_sources = on) AS TABLE masked; CREATE VIEW above AS TABLE opened;
                GRANT SELECT ON masked, opened, above, directory TO analyst""");
        assertThat(analyst.queryError("ALTER VIEW masked SET (allow_partial_sources = true)"))
                .startsWith("42501");
        assertThat(client.queryError("ALTER VIEW masked SET (allow_partial_sources = maybe)"))
                .startsWith("22023");
        assertThat(client.queryError("ALTER VIEW masked SET (security_invoker = true)"))
                .startsWith("0A000");
        assertThat(client.queryError("ALTER VIEW customer SET (allow_partial_sources)"))
                .startsWith("42809");
        analyst.queryRows("""
                CREATE VIEW reports.wrapper WITH (allow_partial_sources) AS TABLE masked; CREATE VIEW reports.own AS TABLE opened;
                SET excluded_sources = shard""");

        analyst.queryRows("TABLE opened; TABLE reports.own; TABLE directory");
        for (String query : List.of("TABLE reports.wrapper", "TABLE above", "TABLE opened UNION TABLE masked")) {
            assertThat(analyst.queryError(query)).as(query).startsWith("0A000");
        }
        client.queryRows("CREATE OR REPLACE VIEW opened AS TABLE masked");
        assertThat(analyst.queryError("TABLE opened")).startsWith("0A000");
    }
}
