package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.objectstore.DirectoryObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** DDL on tables, views and schemas, and its transactions. */
class DefinitionTest extends ServerTestBase {
    @BeforeEach
    void createTable() throws IOException {
        client.queryRows("CREATE TABLE parcel (id integer PRIMARY KEY, code varchar(8) NOT NULL, weight numeric(7,3))");
    }

    @Test
    void refusesDefinitionsThatCannotBeMirrored() throws IOException {
        Map<String, String> expectedStates = Map.ofEntries(
                Map.entry("CREATE TABLE parcel (id int PRIMARY KEY)", "42P07"),
                Map.entry("CREATE TABLE t (id int)", "0A000"),
                Map.entry("CREATE TABLE t (id int PRIMARY KEY, id text)", "42701"),
                Map.entry("CREATE TABLE t (id int PRIMARY KEY, _source text)", "42701"),
                Map.entry("CREATE TABLE t (id int, PRIMARY KEY (other))", "42703"),
                Map.entry("CREATE TABLE t (id int PRIMARY KEY, location point)", "0A000"),
                Map.entry("CREATE TABLE t (id json PRIMARY KEY)", "42704"),
                Map.entry("CREATE TABLE other.t (id int PRIMARY KEY)", "3F000"),
                Map.entry("CREATE TABLE system.t (id int PRIMARY KEY)", "42939"),
                Map.entry("ALTER TABLE parcel DROP COLUMN id", "0A000"),
                Map.entry("ALTER TABLE parcel ADD COLUMN n int NOT NULL", "23502"),
                Map.entry("ALTER TABLE parcel ADD COLUMN n int DEFAULT 'x'", "22P02"),
                Map.entry("ALTER TABLE parcel ADD COLUMN n timestamptz[] DEFAULT ARRAY[now()]", "0A000"),
                Map.entry("ALTER TABLE parcel ADD COLUMN at timestamptz DEFAULT now()", "0A000"),
                Map.entry("ALTER TABLE parcel ALTER COLUMN code TYPE varchar(7)", "0A000"),
                Map.entry("ALTER TABLE parcel ALTER COLUMN weight TYPE numeric(7,4)", "0A000"),
                Map.entry("ALTER TABLE parcel ALTER COLUMN id TYPE numeric", "0A000"),
                Map.entry("ALTER TABLE parcel RENAME COLUMN code TO weight", "42701"),
                Map.entry("ALTER TABLE system.nodes ADD COLUMN n int", "42809"),
                Map.entry("DROP VIEW parcel", "42809"),
                Map.entry("DROP SCHEMA public", "2BP01"),
                Map.entry("CREATE SOURCE \"a,b\"", "42602"),
                Map.entry("CREATE SOURCE a WITH (stagd = true)", "22023"),
                Map.entry("ALTER SOURCE missing FINISH", "42704"));
        long version = server.getCatalogService().getCatalog().version();
        for (Map.Entry<String, String> entry : expectedStates.entrySet()) {
            assertThat(client.queryError(entry.getKey())).as(entry.getKey()).startsWith(entry.getValue());
        }
        assertThat(server.getCatalogService().getCatalog().version()).isEqualTo(version);
    }

    @Test
    void newTableIgnoresValuesThatOnlyTheSourceGenerates() throws IOException {
        client.queryRows("CREATE TABLE pasted (id bigserial PRIMARY KEY, at timestamptz DEFAULT now())");
        assertThat(
                        client.queryRows(
                                "SELECT data_type, column_default FROM information_schema.columns WHERE table_name = 'pasted' ORDER BY 1"))
                .containsExactly("bigint|null", "timestamp with time zone|null");
    }

    @Test
    void defaultThatCallsAFunctionIsIgnoredOnlyInANewTable() throws IOException {
        client.queryRows("CREATE TABLE pasted (id int PRIMARY KEY, n int DEFAULT coalesce(null, 3))");
        assertThat(client.queryRows("SELECT adbin FROM pg_attrdef")).isEmpty();
        assertThat(client.queryError("ALTER TABLE parcel ADD n int DEFAULT coalesce(null, 3)"))
                .startsWith("0A000");
    }

    @Test
    void widenedDefaultKeepsItsValue() throws IOException {
        client.queryRows("ALTER TABLE parcel ADD length real DEFAULT 0.1; ALTER TABLE parcel ALTER length TYPE float8");
        assertThat(client.queryRows("SELECT adbin FROM pg_attrdef")).containsExactly("0.10000000149011612");
    }

    @Test
    void realKeyIsNotWidened() throws IOException {
        client.queryRows("CREATE TABLE reading (depth real PRIMARY KEY)");
        assertThat(client.queryError("ALTER TABLE reading ALTER depth TYPE float8"))
                .startsWith("0A000")
                .contains("stored keys would change");
    }

    @Test
    void unconstrainedNumericKeepsTheScaleOfItsDefault() throws IOException {
        client.queryRows(
                "ALTER TABLE parcel ADD length integer DEFAULT 7; ALTER TABLE parcel ALTER length TYPE numeric(12,2); ALTER TABLE parcel ALTER length TYPE numeric");
        assertThat(client.queryRows("SELECT adbin FROM pg_attrdef")).containsExactly("7.00");
    }

    @Test
    void simpleQueryIsPlannedAgainAfterConcurrentAlterTable() throws Exception {
        try (WireClient other = server.connect();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> alterations = executor.submit(() -> {
                for (int index = 0; index < 100; index++) {
                    other.queryRows("ALTER TABLE parcel ADD extra_%d integer".formatted(index));
                }
                return null;
            });
            while (!alterations.isDone()) {
                assertThat(client.queryRows("SELECT * FROM parcel")).isEmpty();
            }
            alterations.get();
        }
    }

    @Test
    void alterTableNeverReusesAColumnId() throws IOException {
        client.queryRows(
                "ALTER TABLE parcel DROP COLUMN weight, ADD COLUMN weight numeric(5,2) DEFAULT 1 + 0.5, ALTER COLUMN id TYPE bigint");
        TableDefinition table = server.getCatalogService().getCatalog().findTable("public", "parcel");
        assertThat(table.schema().version()).isEqualTo(2);
        assertThat(table.schema().columns()).extracting(ColumnSchema::id).containsExactly(1, 2, 4);
        assertThat(table.schema().columns().getLast().defaultText()).isEqualTo("1.50");
    }

    @Test
    void definitionsAreInvisibleUntilCommitAndUndoneByRollback() throws IOException {
        String listTables = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1";
        client.queryRows("BEGIN; CREATE TABLE kept (id int PRIMARY KEY); SAVEPOINT s; DROP TABLE parcel");
        assertThat(client.queryRows(listTables)).containsExactly("kept");
        try (WireClient other = server.connect()) {
            assertThat(other.queryRows(listTables)).containsExactly("parcel");
            client.queryRows("ROLLBACK TO s; COMMIT");
            client.queryError("DROP TABLE kept; SELECT 1 / 0");
            assertThat(other.queryRows(listTables)).containsExactly("kept", "parcel");
        }
    }

    @Test
    void conflictingCommitFailsAsAWhole() throws IOException {
        client.queryRows("BEGIN; CREATE SCHEMA first; CREATE SCHEMA second");
        try (WireClient other = server.connect()) {
            other.queryRows("CREATE SCHEMA second");
        }
        assertThat(client.runQuery("COMMIT")).containsExactly("E 42P06 schema \"second\" already exists", "Z I");
        assertThat(server.getCatalogService().getCatalog().schemaNames()).doesNotContain("first");
    }

    @Test
    void queryOnAnUncommittedTableCommitsOnlyAnImplicitTransaction() throws IOException {
        assertThat(client.queryError("BEGIN; CREATE TABLE t (id int PRIMARY KEY); SELECT * FROM t"))
                .startsWith("0A000");
        client.queryRows("ROLLBACK");
        assertThat(client.queryRows("CREATE TABLE t (id int PRIMARY KEY); SELECT count(*) FROM t"))
                .containsExactly("0");
    }

    @Test
    void failedLookupLoadsAnotherNodesCatalog() throws IOException {
        new CatalogService(new DirectoryObjectStore(directory.resolve("objects")))
                .update(editor -> editor.putView(
                        new ViewDefinition(editor.allocateId(), "public", "v", List.of("a"), "SELECT 7", List.of())));
        assertThat(client.queryRows("SELECT a FROM v")).containsExactly("7");
    }

    @Test
    void viewIgnoresTheReadersSearchPath() throws IOException {
        client.queryRows("""
                CREATE SCHEMA other; CREATE VIEW base AS SELECT 'public' AS origin;
                CREATE VIEW other.base AS SELECT 'other' AS origin;
                CREATE VIEW both_bases AS SELECT a.origin AS first, b.origin AS second FROM other.base a, base b""");
        assertThat(client.queryRows("SET search_path = other, public; SELECT * FROM base, both_bases"))
                .containsExactly("other|other|public");
    }

    @Test
    void changesThatWouldAlterAViewAreRefused() throws IOException {
        client.queryRows(
                "CREATE VIEW wide AS SELECT *, 1 AS last FROM parcel; CREATE VIEW outer_view AS SELECT code FROM wide");
        assertThat(client.queryError("ALTER TABLE parcel ADD COLUMN extra int"))
                .startsWith("2BP01")
                .contains("wide");
        assertThat(client.queryError("ALTER TABLE parcel RENAME TO box")).startsWith("2BP01");
        assertThat(client.queryError("DROP TABLE parcel")).startsWith("2BP01");
        assertThat(client.queryError("CREATE OR REPLACE VIEW wide AS SELECT code FROM outer_view"))
                .startsWith("42P19");
        client.queryRows("DROP TABLE parcel CASCADE");
        assertThat(server.getCatalogService().getCatalog().views()).isEmpty();
    }

    @Test
    void viewKeepsItsColumnsWhenItsTableGainsOne() throws IOException {
        client.queryRows("CREATE VIEW everything AS SELECT * FROM parcel");
        client.queryRows("ALTER TABLE parcel ADD COLUMN extra int");
        assertThat(client.runQuery("SELECT * FROM everything")).contains("T id:23|code:1043|weight:1700");
    }

    @Test
    void everyCatalogRelationCanBeRead() throws IOException {
        client.queryRows(
                "CREATE VIEW v AS SELECT 1; CREATE SOURCE shard; ALTER TABLE parcel ADD n int DEFAULT 1; ALTER ROLE livemirror SET jit = off");
        List<String> names = client.queryRows(
                "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_schema <> 'public'");
        assertThat(names).contains("pg_catalog.pg_class", "information_schema.columns", "system.pins");
        for (String name : names) {
            client.queryRows("SELECT * FROM " + name);
        }
    }
}
