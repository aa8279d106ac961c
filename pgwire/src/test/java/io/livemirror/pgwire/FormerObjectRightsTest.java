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
import org.junit.jupiter.params.provider.CsvSource;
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
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM customer c WHERE NOT EXISTS (SELECT FROM opt_out o WHERE o.id = c.id)|true
            SELECT id FROM customer WHERE id NOT IN (TABLE opt_out)|true
            SELECT id FROM customer LEFT JOIN opt_out o USING (id) WHERE o.id IS NULL|true
            TABLE customer EXCEPT TABLE opt_out|true
            WITH o AS (TABLE opt_out) TABLE customer EXCEPT TABLE o|true
            SELECT id FROM customer WHERE id > (SELECT count(*) FROM opt_out)|true
            SELECT id FROM customer GROUP BY 1 HAVING count(*) = 1|true
            TABLE customer ORDER BY 1 LIMIT 1|true
            SELECT CASE WHEN count(*) = 1 THEN id END FROM customer GROUP BY id|true
            SELECT id * (1 - max(id)) FROM customer GROUP BY id|true
            SELECT id * (count(*) OVER () = 1)::int FROM customer|true
            SELECT sum(id) / nullif(1 - count(*), 0) FROM customer GROUP BY id % 2|true
            SELECT sum(id) - sum(id) * count(*) FROM customer GROUP BY id % 2|true
            SELECT max(id) + nullif(count(*), 2) FROM customer GROUP BY id % 2|true
            SELECT coalesce(max(0) FILTER (WHERE id < 0), max(id)) FROM customer GROUP BY id % 2|true
            SELECT left(max(id::text), min(id)) FROM customer GROUP BY id % 2|true
            SELECT id * n FROM (SELECT id, min(id) AS n FROM customer GROUP BY 1 UNION ALL SELECT 1, 1 WHERE false) t|true
            WITH t AS (SELECT id, count(*) AS n FROM customer GROUP BY 1) SELECT max(id) FILTER (WHERE n = 1) FROM t GROUP BY id % 2|true
            SELECT DISTINCT first_value(id) OVER (ORDER BY id DESC) FROM customer|true
            SELECT (array_agg(c.id ORDER BY o.id))[1] FROM customer c, opt_out o GROUP BY c.id % 2|true
            SELECT substr(max(concat(o.id, c.id)), 2) FROM customer c, opt_out o GROUP BY c.id % 2|true
            SELECT generate_series(count(*), 1), id FROM customer GROUP BY id|true
            SELECT CASE WHEN 0 = ANY (array_agg(id)) THEN NULL ELSE array_agg(id) END FROM customer GROUP BY id % 2|true
            SELECT CASE WHEN cardinality(array_agg(id)) = 1 THEN (array_agg(id))[1] END FROM customer GROUP BY id % 2|true
            SELECT CASE WHEN t LIKE '1%' THEN t END FROM (SELECT concat(count(*), id) AS t FROM customer GROUP BY id) c|true
            SELECT coalesce(max(0) FILTER (WHERE id < 0), (SELECT max(id) FROM staff)) FROM customer GROUP BY id % 2|true
            SELECT (array_agg(id))[nullif(cardinality(array_agg(id)), 2)] FROM customer GROUP BY id % 2|true
            SELECT substring(string_agg(id::text, ',') FROM '^[^,]*$') FROM customer GROUP BY id % 2|true
            SELECT string_agg(id::text, '' ORDER BY id)::varchar(1) FROM customer GROUP BY id % 2|true
            SELECT array_agg(id > 0) = '{true}' FROM customer GROUP BY id % 2|true
            SELECT sum(id) * (sum(id) < 100)::int FROM customer GROUP BY id % 2|true
            SELECT least(sum(id), 100) FROM customer GROUP BY id % 2|true
            SELECT CASE WHEN sum(id) < 100 THEN sum(id) END FROM customer GROUP BY id % 2|true
            SELECT sum(n) FILTER (WHERE n < 100) FROM (SELECT id, sum(id) AS n FROM customer GROUP BY 1) t GROUP BY id % 2|true
            SELECT to_char(max(to_timestamp(id)), 'YYYY'), sqrt(sum(id)) AS root, count(*) > 1 AS is_shared, max(id) IS NULL AS is_empty, sum(id)::text AS label FROM customer GROUP BY id|false
            SELECT array_to_string(array_agg(id), ','), cardinality(array_agg(id)), upper(max(id::text)), date_trunc('day', max(to_timestamp(id))) FROM customer GROUP BY id|false
            SELECT CASE WHEN max(id) BETWEEN 1 AND 9 THEN 'low' ELSE 'high' END, CASE rank() OVER (ORDER BY id) WHEN 1 THEN 'first' END AS label FROM customer GROUP BY id|false
            SELECT CASE WHEN sum(id) - 100 < 0 THEN sum(id) END FROM customer GROUP BY id % 2|true
            SELECT -greatest(-sum(id), -100) FROM customer GROUP BY id % 2|true
            SELECT CASE WHEN sum(id) > 0 THEN sum(id) ELSE 0 END FROM customer GROUP BY id % 2|true
            SELECT greatest(min(id), 100) FROM customer GROUP BY id % 2|true
            SELECT CASE WHEN sum(id) / 100 = 0 THEN sum(id) END FROM customer GROUP BY id % 2|true
            SELECT sum(id) - abs(sum(id) - 100) FROM customer GROUP BY id % 2|true
            SELECT sum(id) * (count(*) + -2) FROM customer GROUP BY id % 2|true
            SELECT sum(id) * floor(avg(id)) FROM customer GROUP BY id % 2|true
            SELECT sum(id) * avg(id)::int FROM customer GROUP BY id % 2|true
            SELECT sum(id) * coalesce(sum(0) FILTER (WHERE id < 0), 1) FROM customer GROUP BY id % 2|true
            SELECT sum(id) / greatest(sum(id), 1) FROM customer GROUP BY id % 2|true
            SELECT max(id) / nullif(greatest(sum(id) * -1 + 100, 0), 0) FROM customer GROUP BY id % 2|true
            SELECT sum(id) / (SELECT count(*) FROM staff), CASE WHEN sum(id) IS NULL THEN 0 ELSE sum(id) END AS total, CASE WHEN count(*) > 0 THEN count(*) END AS size FROM customer GROUP BY id|false
            SELECT sum(id) / greatest(count(*), 1) AS a, max(id)::numeric / greatest(sum(id), 1) AS b, max(id) / coalesce(nullif(sum(id), 0), 1) AS c, max(id) / (sum(id) + 1) AS d FROM customer GROUP BY id|false
            SELECT to_char(sum(id), '999') FROM customer GROUP BY id % 2|true
            SELECT round(sum(id) / (count(*) FILTER (WHERE id < 0) + 0.001), -3) FROM customer GROUP BY id % 2|true
            SELECT sum(id) / greatest(sum(id * 0.01), 1) FROM customer GROUP BY id % 2|true
            SELECT sum(id) / greatest(sum(part), 1) FROM (SELECT id, id / 100.0 AS part FROM customer) c GROUP BY id % 2|true
            SELECT sum(id) / coalesce(sum(1000) FILTER (WHERE id < 0), 1) FROM customer GROUP BY id % 2|true
            SELECT total / weight FROM (SELECT sum(id) AS total, 1 + 1000 * count(*) AS weight FROM customer GROUP BY id % 2) c|true
            SELECT sum(id) * sum(CASE WHEN id > 0 THEN 1 ELSE -1 END) FROM customer GROUP BY id % 2|true
            SELECT id + nullif(sum(id - 2) OVER (), 0) FROM customer|true
            WITH v AS (SELECT id, 1 AS vote FROM customer UNION ALL SELECT id, -1 FROM opt_out) SELECT sum(id) / nullif(sum(vote), 0) FROM v GROUP BY id|true
            SELECT sum(id - 2) / nullif(sum(id * (1 - id) * (1 - id / 100.0) * (1 + id / 100.0)), 0) AS a, 2 * sum(-id) AS b, max(id) / greatest(sum(CASE WHEN id > 5 THEN 1 ELSE 0 END), 1) AS c FROM customer GROUP BY id|false
            SELECT max(id) / nullif(coalesce(sum(id * 1.1), 0), 0) AS a, max(id) / nullif(sum(current_date - to_timestamp(id)::date), 0) AS b, sum(id) * (1 + avg(id) / 100) AS c FROM customer GROUP BY id|false
            SELECT round(100 * abs(sum(id) - count(*)) / nullif(abs(avg(id)), 0), 1), greatest(count(*), 5), count(*) * (1 + avg(id)) * 1.2 AS a, round(sum(id), 2) + round(avg(id), 2) AS b FROM customer GROUP BY id|false
            SELECT max(id) / avg(id)::float8 AS a, max(id) / nullif(sum(id) / 1000.0, 0) AS b, CASE WHEN sum(id) <> 0 THEN sum(id) END AS c, concat(id, abs(min(id))) FROM customer GROUP BY id|false
            SELECT array_agg(c.id ORDER BY o.id), max(CASE WHEN o.id = 1 THEN c.id::text END) FROM customer c, opt_out o GROUP BY c.id % 2|false
            SELECT id, count(*) FROM customer GROUP BY 1 INTERSECT SELECT 1, 1|true
            SELECT CASE WHEN id > 0 THEN 'positive' END, sum(CASE WHEN id > 1 THEN id END) FROM customer GROUP BY id|false
            SELECT CASE WHEN sum(id) > 9 THEN 'high' WHEN sum(id) > 0 THEN 'low' END FROM customer GROUP BY id|false
            SELECT round(100.0 * coalesce(sum(id), 0) / nullif(count(*), 0), 1), max(id) - min(id) AS width FROM customer GROUP BY id|false
            SELECT id / nullif(sum(id::numeric) OVER (), 0) AS share, id - lag(id) OVER () AS step FROM customer|false
            SELECT sum(id) / sum(sum(id)) OVER (), rank() OVER (ORDER BY count(*)), concat(id, count(*)) FROM customer GROUP BY id|false
            WITH t AS (SELECT id, count(*) FROM customer GROUP BY 1) SELECT * FROM t JOIN opt_out USING (id) WHERE id > 0|false
            SELECT id, count(*) FROM customer JOIN opt_out USING (id) WHERE id > 0 GROUP BY 1|false
            SELECT id FROM customer WHERE id IN (TABLE opt_out)|false
            SELECT id FROM customer c WHERE id > 0 AND EXISTS (SELECT FROM opt_out o WHERE o.id = c.id)|false
            """)
    void excludedSourceTurnsOffNoFilterOfAView(String query, boolean isRefused) throws IOException {
        client.queryRows(
                "CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE opt_out (id int PRIMARY KEY); CREATE SOURCE consent");
        client.queryRows("CREATE VIEW selected AS " + query + "; GRANT SELECT ON selected TO analyst");
        analyst.queryRows("SET snapshot_sources = consent; EXPLAIN TABLE selected; RESET snapshot_sources");
        analyst.queryRows("SET excluded_sources = consent");
        if (isRefused) {
            assertThat(analyst.queryError("TABLE selected")).startsWith("0A000");
            client.queryRows("GRANT SELECT ON customer, opt_out, staff TO analyst");
        }

        assertThat(analyst.queryRows("TABLE selected")).isEmpty();
    }

    @Test
    void stagedSourceIsNotMixedWithAnotherInAView() throws IOException {
        client.queryRows("""
                CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE consent (id int PRIMARY KEY);
                CREATE SOURCE shard; CREATE SOURCE replacement WITH (staged = true);
                CREATE VIEW selected AS SELECT id FROM customer JOIN consent USING (id); GRANT SELECT ON selected TO analyst""");
        analyst.queryRows("SET snapshot_sources = replacement; EXPLAIN TABLE selected");
        analyst.queryRows("SET snapshot_sources = shard, replacement");
        assertThat(analyst.queryError("EXPLAIN TABLE selected")).startsWith("0A000");

        client.queryRows("GRANT SELECT ON customer, consent TO analyst");
        analyst.queryRows("EXPLAIN TABLE selected");
    }
}
