package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.LabelMap;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.StoredUrls;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.Workspaces;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.recovery.PutBackRecovery;
import io.livemirror.cluster.retention.DeletionGuard;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.connector.spi.UrlCipher;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.TableEditor;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writable tables and named snapshots after a node has stored its catalog in an older copy of the object store. */
@Timeout(120)
class PutBackTest {
    @TempDir
    Path directory;

    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final MemoryObjectStore copy = new MemoryObjectStore();
    private TestServer server;
    private WireClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = new TestServer(directory.resolve("before"), objects);
        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client = server.connect();
        client.queryRows("CREATE SCHEMA AUTHORIZATION livemirror");
        client.queryRows("CREATE TABLE t AS SELECT generate_series(1, 3) AS id");
    }

    @AfterEach
    void stopServer() {
        CloseHelper.closeAll(client, server);
    }

    @Test
    void tablesGoBackToTheCopyTogether() throws IOException {
        client.queryRows("CREATE TABLE archive (id int); CREATE TABLE unchanged AS TABLE t");
        client.queryRows("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
        copyStore();
        client.queryRows("INSERT INTO archive TABLE t; DELETE FROM t; CREATE TABLE later AS SELECT 1 AS id");
        client.queryRows("REFRESH MATERIALIZED VIEW total; ALTER TABLE t RENAME TO renamed");

        List<String> report = putBackCopy();

        assertThat(client.queryRows("TABLE renamed")).containsExactly("1", "2", "3");
        assertThat(client.queryRows("TABLE unchanged")).hasSize(3);
        assertThat(client.queryRows("TABLE total")).containsExactly("3");
        assertThat(client.queryRows("TABLE archive UNION ALL TABLE later")).isEmpty();
        assertThat(String.join("\n", report))
                .contains(
                        ".renamed\" has the rows",
                        ".archive\" has the rows",
                        ".total\" has the rows",
                        ".later\" followed")
                .doesNotContain("unchanged");
    }

    @Test
    void changesThatNeedNoLaterFileStay() throws IOException {
        client.queryRows("CREATE TABLE other AS TABLE t");
        copyStore();
        client.queryRows("TRUNCATE t");

        assertThat(putBackCopy()).isEmpty();
        assertThat(client.queryRows("TABLE t")).isEmpty();
    }

    @Test
    void laterConstraintsAreRemovedAndLaterColumnsStay() throws IOException {
        client.queryRows("INSERT INTO t VALUES (1), (NULL)");
        copyStore();
        client.queryRows("TRUNCATE t; INSERT INTO t VALUES (7)");
        client.queryRows("ALTER TABLE t ALTER id TYPE bigint; ALTER TABLE t ADD amount int NOT NULL DEFAULT 5");
        client.queryRows("ALTER TABLE t ADD PRIMARY KEY (id); CREATE UNIQUE INDEX ON t (amount)");

        assertThat(putBackCopy()).anyMatch(line -> line.contains("constraints"));

        client.queryRows("INSERT INTO t VALUES (2)");
        assertThat(client.queryRows("SELECT count(*), count(id), count(DISTINCT id), sum(amount) FROM t"))
                .containsExactly("6|5|3|30");
    }

    @Test
    void droppedTablesKeepTheRowsOfTheCopy() throws IOException {
        client.queryRows("CREATE TABLE nightly AS TABLE t; CREATE ROLE ana; GRANT USAGE ON SCHEMA livemirror TO ana");
        client.queryRows("GRANT SELECT ON t TO ana");
        copyStore();
        client.queryRows("DROP TABLE nightly; CREATE TABLE nightly AS SELECT 9 AS id");
        client.queryRows("CREATE TABLE moved AS TABLE t; DROP TABLE t");

        String name = parseRecoveredName(putBackCopy().getLast());

        assertThat(client.queryRows("TABLE nightly")).containsExactly("1", "2", "3");
        assertThat(client.queryRows("TABLE " + name)).containsExactly("1", "2", "3");
        assertThat(client.queryError("SET ROLE ana; TABLE " + name)).startsWith("42501");
        List<String> keys = copy.list(TableFile.KEY_PREFIX);
        client.queryRows("TRUNCATE nightly");
        client.queryRows("VACUUM FULL nightly");
        assertThat(copy.list(TableFile.KEY_PREFIX)).hasSize(keys.size() - 1);
    }

    @Test
    void droppedColumnsKeepTheValuesOfTheCopy() throws IOException {
        client.queryRows("CREATE TABLE budget AS SELECT 1 AS id, '1200'::text AS amount");
        client.queryRows("CREATE TABLE staff AS SELECT 1 AS id, 91000 AS salary");
        client.queryRows("CREATE ROLE ana; GRANT USAGE ON SCHEMA livemirror TO ana; GRANT SELECT ON staff TO ana");
        copyStore();
        client.queryRows("ALTER TABLE budget ADD cents int DEFAULT 0; UPDATE budget SET cents = amount::int");
        client.queryRows("ALTER TABLE budget DROP amount; ALTER TABLE budget RENAME cents TO amount");
        client.queryRows("CREATE TABLE payroll AS TABLE staff; ALTER TABLE staff DROP salary");

        List<String> report = putBackCopy();

        assertThat(report).anyMatch(line -> line.matches(".*budget.* only the default in .*\"amount\".*"));
        List<String> names = report.stream()
                .filter(line -> line.contains("recovered_"))
                .map(PutBackTest::parseRecoveredName)
                .toList();
        assertThat(names).hasSize(2);
        assertThat(client.queryRows("TABLE staff")).containsExactly("1");
        // Both tables list the same file, and each can delete its rows independently.
        client.queryRows("DELETE FROM budget");
        client.queryRows("VACUUM FULL budget");
        assertThat(client.queryRows("TABLE " + names.getFirst())).containsExactly("1|1200");
        assertThat(client.queryRows("TABLE " + names.getLast())).containsExactly("1|91000");
        assertThat(client.queryError("SET ROLE ana; TABLE " + names.getLast())).startsWith("42501");
        int fileCount = copy.list(TableFile.KEY_PREFIX).size();
        client.queryRows("TRUNCATE " + String.join(", ", names));
        client.queryRows("VACUUM FULL " + String.join(", ", names));
        assertThat(copy.list(TableFile.KEY_PREFIX)).hasSize(fileCount - 1);
        assertThat(client.queryRows("TABLE staff")).containsExactly("1");
    }

    @Test
    void rebuiltTableReusesNoColumnIdOfTheCopy() throws IOException {
        client.queryRows("CREATE TABLE staff AS SELECT 1 AS id, 91000 AS salary; ALTER TABLE staff DROP salary");
        copyStore();
        client.queryRows("CREATE TABLE rebuilt AS TABLE staff; DROP TABLE staff; ALTER TABLE rebuilt RENAME TO staff");

        assertThat(putBackCopy()).noneMatch(line -> line.contains("recovered_"));

        client.queryRows("ALTER TABLE staff ADD absence_count int DEFAULT 0");
        assertThat(client.queryRows("TABLE staff")).containsExactly("1|0");
    }

    @Test
    void materializedViewHasTheTypesOfTheCopy() throws IOException {
        client.queryRows("CREATE MATERIALIZED VIEW cargo AS SELECT '12 kg'::text AS weight");
        copyStore();
        client.queryRows("CREATE TABLE refreshed AS SELECT 12 AS weight");
        // This is the result of a REFRESH after a source has changed the type.
        server.catalogService.update(editor -> {
            Workspaces workspaces = editor.getCatalog().getWorkspaces();
            WritableTable view = workspaces.findTable("livemirror", "cargo");
            WritableTable refreshed = workspaces.findTable("livemirror", "refreshed");
            TableEditor tableEditor = TableEditor.alterTable(view.definition());
            tableEditor.redefineType("weight", DataType.of(TypeKind.INTEGER));
            editor.putWritableTable(view.withDefinition(tableEditor.build()).withFiles(refreshed.files()));
        });
        assertThat(client.queryRows("SELECT weight + 1 FROM cargo")).containsExactly("13");

        List<String> report = putBackCopy();

        assertThat(client.queryRows("TABLE cargo")).containsExactly("12 kg");
        assertThat(report).anyMatch(line -> line.contains("type of the copy in column \"weight\""));
    }

    @Test
    void laterSnapshotFailsOrIsReplacedByTheCopiedOne() throws IOException {
        client.queryRows("CREATE SNAPSHOT kept");
        client.queryRows("CREATE SNAPSHOT daily");
        String query = "SELECT name, snapshot_timestamp FROM system.snapshots WHERE state = 'ready' ORDER BY 1";
        List<String> expected = client.queryRows(query);
        copyStore();
        client.queryRows("DROP SNAPSHOT daily");
        client.queryRows("CREATE SNAPSHOT daily");
        client.queryRows("CREATE SNAPSHOT later");

        assertThat(putBackCopy()).hasSize(2);

        assertThat(client.queryRows(query)).isEqualTo(expected);
        assertThat(client.queryRows("SET snapshot_name = daily; SELECT count(*) FROM t"))
                .containsExactly("3");
        assertThat(client.queryError("SET snapshot_name = later; TABLE t")).contains("put back");
    }

    @Test
    void enumLabelsMatchTheColumnType() throws IOException {
        client.queryRows("CREATE TABLE unwritten AS SELECT 1 AS id, 'a'::text AS s UNION ALL SELECT 2, 'b'");
        client.queryRows("CREATE TABLE appended AS TABLE unwritten; CREATE TABLE replaced AS TABLE unwritten");
        List<String> tableNames = List.of("unwritten", "appended", "replaced");
        tableNames.forEach(name -> redefineEnum(name, List.of("a", "b"), Map.of()));
        client.queryRows("ALTER TABLE replaced ALTER s SET DEFAULT 'b'");
        copyStore();
        tableNames.forEach(name -> redefineEnum(name, List.of("old_a", "a"), Map.of("a", "old_a", "b", "a")));
        client.queryRows("ALTER TABLE replaced ALTER s SET DEFAULT 'old_a'; UPDATE replaced SET id = id + 10");
        // An insert can merge small files, so the later file is added directly.
        server.catalogService.update(editor -> {
            WritableTable table = editor.getCatalog()
                    .getWorkspaces()
                    .findTable(other -> other.getSchema().name().equals("appended"));
            editor.putWritableTable(table.withFiles(
                    List.of(table.files().getFirst(), new TableFile(TableFile.KEY_PREFIX + "1/later", 1, 1, null))));
        });

        List<String> report = putBackCopy();

        assertThat(client.queryRows("TABLE unwritten ORDER BY s")).containsExactly("1|old_a", "2|a");
        assertThat(client.queryRows("TABLE appended ORDER BY s")).containsExactly("1|old_a", "2|a");
        client.queryRows("INSERT INTO replaced (id) VALUES (3)");
        assertThat(client.queryRows("TABLE replaced ORDER BY s, id")).containsExactly("1|a", "2|b", "3|b");
        assertThat(report).noneMatch(line -> line.contains("unwritten"));
        assertThat(report)
                .filteredOn(line -> line.contains("enum"))
                .singleElement()
                .asString()
                .contains(".replaced\"", "column \"s\"");
    }

    /** Changes the second column as a source's migration does. */
    private void redefineEnum(String tableName, List<String> labels, Map<String, String> renamedLabels) {
        DataType type = DataType.of(TypeKind.ENUM).withDetails(new EnumType("public", "status", "status", labels));
        server.catalogService.update(editor -> {
            WritableTable table = editor.getCatalog()
                    .getWorkspaces()
                    .findTable(other -> other.getSchema().name().equals(tableName));
            TableSchema schema = table.getSchema();
            ColumnSchema column = new ColumnSchema(schema.columns().get(1).id(), "s", type, true, null);
            TableDefinition definition = new TableDefinition(
                    new TableSchema(
                            schema.id(),
                            schema.version() + 1,
                            schema.schemaName(),
                            tableName,
                            List.of(schema.columns().getFirst(), column),
                            List.of()),
                    List.of(),
                    table.definition().nextColumnId(),
                    table.definition().formerColumnIds(),
                    table.definition().referenceSourceName(),
                    table.definition().unroundedDefaults(),
                    table.definition().computedDefaultColumnIds(),
                    false);
            LabelMap labelMap = new LabelMap(column.id(), false, renamedLabels);
            editor.putWritableTable(table.withDefinition(definition)
                    .withFiles(table.files().stream()
                            .map(file -> file.withRenamedLabels(labelMap))
                            .toList()));
        });
    }

    @Test
    void discardedUrlsOfTheCopyAreErased() throws IOException {
        client.queryRows("DROP TABLE t");
        UrlCipher cipher = new UrlCipher(objects, () -> List.of(new byte[32]));
        Map<String, SourceDefinition> sources = new HashMap<>();
        for (String name : List.of("dropped", "moved", "kept")) {
            SourceOrigin origin = new SourceOrigin("other", cipher.encryptUrl(name), Map.of(), Map.of(), null, 0);
            server.catalogService.update(editor -> sources.put(name, editor.createSource(name, true, origin)));
            objects.put("other/" + sources.get(name).id() + "/1", MemorySegment.ofArray(new byte[1]));
        }
        copyStore();
        server.catalogService.update(editor -> {
            editor.removeObject(sources.get("dropped").id());
            SourceDefinition moved = sources.get("moved");
            editor.putSource(moved.withOrigin(moved.origin().withConnectionUrl(cipher.encryptUrl("new"))));
        });

        putBackCopy();

        assertThat(copy.list("secrets/"))
                .containsExactly(
                        StoredUrls.getSaltKey(sources.get("kept").origin().connectionUrl()));
        assertThat(copy.list("other/"))
                .hasSize(2)
                .doesNotContain("other/" + sources.get("dropped").id() + "/1");
    }

    private static String parseRecoveredName(String reportLine) {
        return reportLine.replaceAll(".* in \"|\"\\.", "");
    }

    private void copyStore() throws IOException {
        for (String key : objects.list("")) {
            copy.put(key, MemorySegment.ofArray(objects.get(key)));
        }
    }

    /** Returns the report. */
    private List<String> putBackCopy() throws IOException {
        Path localFile = Files.write(
                directory.resolve("catalog"), CatalogStore.encodeCatalog(server.catalogService.getCatalog()));
        stopServer();
        new CatalogService(copy, localFile);
        server = new TestServer(directory.resolve("after"), copy);
        client = server.connect();
        assertThat(client.queryError("CREATE TABLE early AS SELECT 1 AS id")).contains("put back");
        assertThatThrownBy(new DeletionGuard(server.catalogService, copy)::confirmCatalog)
                .hasMessageContaining("put back");
        PutBackRecovery recovery = new PutBackRecovery(server.catalogService, new ObjectRoots(server.storage));
        recovery.reconcileCatalog();
        server.fileCollector.collectFiles();
        server.fileCollector.collectFiles();
        return recovery.readReports();
    }
}
