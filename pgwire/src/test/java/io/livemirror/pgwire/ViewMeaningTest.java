package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.TableEditor;
import io.livemirror.definition.relation.ViewBindings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a view means after DDL on its tables. An edit of the catalog stands for a source's DDL, which cannot be refused. */
class ViewMeaningTest extends ServerTestBase {
    /** A view's query, and a statement that would give its text another meaning. */
    private static final Map<String, String> CAPTURES = Map.of(
            "SELECT p.*, d.name FROM parcel p JOIN depot d USING (depot_id)", "ALTER TABLE parcel ADD name text",
            "SELECT id, name FROM parcel NATURAL JOIN depot", "ALTER TABLE depot ADD status text",
            "SELECT id FROM parcel WHERE EXISTS (SELECT FROM scan WHERE parcel_id = id)", "ALTER TABLE scan ADD id int",
            "SELECT id FROM parcel WHERE status IN (SELECT status FROM scan)",
                    "ALTER TABLE scan RENAME status TO state",
            "SELECT grams FROM parcel WHERE status IN (SELECT status FROM scan)", "ALTER TABLE scan DROP status",
            "SELECT id FROM parcel WHERE status = 'stuck'", "ALTER TABLE parcel DROP status, ADD status text",
            "SELECT id FROM parcel WHERE grams / 1000 = 1", "ALTER TABLE parcel ALTER grams TYPE numeric",
            "SELECT id FROM parcel WHERE price::text = '1.5'", "ALTER TABLE parcel ALTER price TYPE numeric(9,2)",
            "SELECT b FROM scan AS s (a, b)", "ALTER TABLE scan DROP parcel_id, DROP status, ADD other int",
            "SELECT node_id FROM nodes", "ALTER TABLE nodes RENAME TO network_nodes");

    @BeforeEach
    void createTables() throws IOException {
        client.queryRows("""
                CREATE TABLE parcel (id int PRIMARY KEY, depot_id int, status text, grams int, price numeric(7,1));
                CREATE TABLE depot (depot_id int PRIMARY KEY, name text);
                CREATE TABLE scan (scan_id int PRIMARY KEY, parcel_id int, status text);
                CREATE TABLE nodes (node_id int PRIMARY KEY)""");
    }

    @Test
    void alterTableFailsOrKeepsThePlan() throws IOException {
        for (Map.Entry<String, String> capture : CAPTURES.entrySet()) {
            client.queryRows("BEGIN; CREATE VIEW report AS " + capture.getKey());
            List<String> expectedPlan = explainView();
            String reply = client.runQuery(capture.getValue()).getFirst();
            if (!reply.startsWith("E 2BP01")) {
                assertThat(explainView())
                        .as("%s", capture)
                        .map(line -> line.replace("network_nodes", "nodes").replace("state", "status"))
                        .isEqualTo(expectedPlan);
                assertThat(capture.getValue()).doesNotContain("DROP", "TYPE");
            }
            client.queryRows("ROLLBACK");
        }
    }

    @Test
    void harmlessChangesAreAccepted() throws IOException {
        client.queryRows("""
                CREATE VIEW report AS SELECT id FROM (SELECT * FROM parcel) p WHERE grams > 5 AND status = 'stuck'
                    AND EXISTS (SELECT * FROM scan WHERE parcel_id = id);
                ALTER TABLE parcel ADD fee int, ALTER grams TYPE bigint; ALTER TABLE scan DROP status;
                ALTER TABLE parcel DROP depot_id""");

        assertThat(client.queryRows("TABLE report")).isEmpty();
    }

    @Test
    void droppedColumnFailsOnlyTheQueriesThatNeedIt() throws IOException {
        client.queryRows("CREATE VIEW report AS TABLE parcel; CREATE VIEW outer_report AS SELECT status FROM report");
        alterParcel(table -> table.dropColumn("status"));
        alterParcel(table -> table.addColumn(new ColumnSchema(0, "status", DataType.TEXT, true, null)));

        assertThat(String.join("", client.queryRows("EXPLAIN SELECT grams FROM report")))
                .contains("grams")
                .doesNotContain("price");
        assertThat(client.queryError("TABLE outer_report"))
                .startsWith("55000")
                .contains("status", "CREATE OR REPLACE VIEW");

        client.queryRows("ALTER TABLE parcel ADD fee int; CREATE OR REPLACE VIEW report AS TABLE parcel");
        assertThat(client.queryRows("TABLE outer_report")).isEmpty();
    }

    @Test
    void viewFollowsRenames() throws IOException {
        client.queryRows("CREATE VIEW report AS SELECT grams FROM parcel");
        alterParcel(table -> {
            table.renameColumn("grams", "weight");
            table.renameColumn("depot_id", "grams");
            table.renameTable("box");
        });

        assertThat(String.join("", explainView())).contains("box", "weight");
    }

    @Test
    void newTypeFailsOnlyAViewThatComputesWithIt() throws IOException {
        client.queryRows("""
                CREATE VIEW plain AS SELECT grams FROM parcel; CREATE VIEW halves AS SELECT grams / 2 FROM plain;
                CREATE VIEW heaviest AS SELECT (SELECT max(grams / 1000) FROM parcel)""");
        alterParcel(table -> table.widenColumn("grams", DataType.NUMERIC));

        assertThat(client.queryRows("TABLE plain")).isEmpty();
        assertThat(client.queryError("TABLE halves")).startsWith("55000").contains("integer to numeric");
        assertThat(client.queryError("TABLE heaviest")).startsWith("55000");
    }

    @Test
    void widerColumnKeepsTheCollation() throws IOException {
        client.queryRows("""
                ALTER TABLE parcel ADD name varchar(20) COLLATE "de-x-icu";
                CREATE VIEW report AS SELECT coalesce(name, 'adler') < 'B' FROM (SELECT) one LEFT JOIN parcel ON true""");
        assertThat(client.queryRows("TABLE report")).containsExactly("t");

        String reply = client.runQuery("ALTER TABLE parcel ALTER name TYPE varchar(50)")
                .getFirst();

        assertThat(reply).doesNotStartWith("E ");
        assertThat(client.queryRows("TABLE report")).containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_hex(grams) FROM plain",
                "SELECT id FROM parcel WHERE grams << 20 > 0",
                "SELECT status FROM parcel GROUP BY status HAVING sum(grams) / 1000 = 1",
                "SELECT (SELECT sqrt(sum(grams)) FROM plain)::text"
            })
    void widerIntegerFailsOnlyAViewWhoseResultDependsOnTheWidth(String query) throws IOException {
        client.queryRows("""
                CREATE VIEW plain AS SELECT grams FROM parcel;
                CREATE VIEW harmless AS SELECT sum(grams / 2) > 5 AS is_heavy, max(sqrt(grams)) FROM plain;
                CREATE VIEW report AS\s""" + query);

        assertThat(client.queryError("BEGIN; DROP VIEW plain CASCADE; CREATE OR REPLACE VIEW report AS "
                        + query.replace("plain", "parcel") + "; ALTER TABLE parcel ALTER grams TYPE bigint"))
                .startsWith("2BP01");
        client.queryRows("ROLLBACK");
        alterParcel(table -> table.widenColumn("grams", DataType.BIGINT));
        assertThat(client.queryError("TABLE report")).startsWith("55000").contains("grams");
        assertThat(client.queryRows("TABLE harmless")).hasSize(1);
    }

    @Test
    void timeConstantsKeepTheirValues() throws IOException {
        client.queryRows("""
                SET TimeZone = 'Asia/Tokyo';
                CREATE VIEW report AS SELECT timestamptz '2027-01-01 00:00' AS direct,
                    (SELECT max(at) FROM (VALUES (now() - interval '900 years'), ('2027-01-01 00:00')) v (at)) AS nested,
                    ('2027-01-01 00:00'::text)::timestamptz AS computed;
                CREATE VIEW created AS SELECT 'now'::timestamptz < now() AS is_past""");

        assertThat(client.queryRows("SET TimeZone = 'UTC'; TABLE report"))
                .containsExactly("2026-12-31 15:00:00+00|2026-12-31 15:00:00+00|2027-01-01 00:00:00+00");
        assertThat(client.queryRows("TABLE created")).containsExactly("t");
    }

    @Test
    void storedViewsKeepTheirPresentMeaningAfterTheUpgrade() throws IOException {
        client.queryRows("""
                CREATE VIEW report AS SELECT grams FROM parcel; CREATE VIEW everything AS TABLE parcel;
                CREATE VIEW outer_report AS SELECT r.grams, count(*) FROM report r, system.nodes GROUP BY 1;
                CREATE VIEW broken AS SELECT status FROM parcel""");
        removeBindings();
        alterParcel(table -> table.dropColumn("status"));
        server.getCatalogService().update(ViewBindings::bindStoredViews);
        alterParcel(table -> {
            table.renameColumn("grams", "weight");
            table.addColumn(new ColumnSchema(0, "status", DataType.TEXT, true, null));
        });

        assertThat(client.queryRows("TABLE outer_report")).isEmpty();
        assertThat(client.queryError("TABLE everything")).startsWith("55000");
        assertThat(client.queryError("TABLE broken")).startsWith("55000");
    }

    @Test
    void storedViewFailsIfATimeConstantHasNoKnownValue() throws IOException {
        client.queryRows("""
                CREATE VIEW zoned AS SELECT timestamptz '2027-01-01 00:00' AS at;
                CREATE VIEW created AS SELECT date 'today' AS at;
                CREATE VIEW known AS SELECT timestamptz '2027-01-01 00:00+09' AS at, date '2027-01-02' AS day""");
        removeBindings();
        server.getCatalogService().update(ViewBindings::bindStoredViews);

        assertThat(client.queryError("TABLE zoned")).startsWith("55000").contains("CREATE OR REPLACE VIEW");
        assertThat(client.queryError("TABLE created")).startsWith("55000");
        assertThat(client.queryRows("SET TimeZone = 'UTC'; TABLE known"))
                .containsExactly("2026-12-31 15:00:00+00|2027-01-02");
        assertThat(client.queryRows("SELECT count(*) FROM information_schema.columns WHERE table_name = 'known'"))
                .containsExactly("2");
        client.queryRows("CREATE OR REPLACE VIEW zoned AS SELECT timestamptz '2027-01-01 00:00' AS at");
        assertThat(client.queryRows("TABLE zoned")).containsExactly("2027-01-01 00:00:00+00");
    }

    @Test
    void regclassConstantKeepsItsRelation() throws IOException {
        client.queryRows("""
                CREATE SCHEMA archive; CREATE TABLE archive.parcel (archive_id int PRIMARY KEY);
                CREATE VIEW report AS SELECT attname, '1259'::regclass FROM pg_attribute WHERE attrelid = 'parcel'::regclass AND attnum = 1""");
        alterParcel(table -> table.renameTable("Box"));

        assertThat(client.queryRows("SET search_path = archive; TABLE public.report"))
                .containsExactly("id|pg_class");
    }

    private List<String> explainView() throws IOException {
        return client.queryRows("EXPLAIN TABLE report");
    }

    /** Makes the views those of release 0.3.0. */
    private void removeBindings() {
        server.getCatalogService()
                .update(editor ->
                        editor.getCatalog().views().values().forEach(view -> editor.putView(view.withBinding(null))));
    }

    private void alterParcel(Consumer<TableEditor> change) {
        server.getCatalogService().update(editor -> {
            TableEditor table = TableEditor.alterTable(editor.getCatalog().findTable("public", "parcel"));
            change.accept(table);
            editor.putTable(table.build());
        });
    }
}
