package io.livemirror.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges of two histories, which are written as the statements of {@link #applyStatement}. */
class CatalogMergeTest {
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final ForkRecords records = new ForkRecords(objects);
    private final CatalogService running;
    private final Catalog base;

    CatalogMergeTest() throws IOException {
        running = new CatalogService(objects);
        base = updateStore("table t; table u; view v t; view w u; role r; source s; schema empty; administrator root");
        records.writeRecord(base, base);
    }

    @Test
    void newObjectsGetUnusedIdsAndKeepTheirReferences() throws IOException {
        Catalog known =
                applyScript(base, "table late; view late_view late; role reader; grant reader late_view; grant r late");
        Catalog stored = updateStore("recover; role other; table secret");

        Catalog merged = mergeCatalog(known);

        int tableId = findId(merged, "late");
        ViewDefinition view = merged.findView("public", "late_view");
        assertThat(List.of(tableId, view.id(), findId(merged, "reader")))
                .doesNotHaveDuplicates()
                .allMatch(id -> id >= stored.nextId() && id < merged.nextId());
        assertThat(view.referencedRelationIds()).containsExactly(tableId);
        assertThat(merged.findRole("reader").grants()).map(Grant::objectId).containsExactly(view.id());
        assertThat(merged.findRole("r").grants()).map(Grant::objectId).containsExactly(tableId);
        assertThat(merged.tables()).containsAllEntriesOf(stored.tables());
        assertThat(merged.findRole("other")).isEqualTo(stored.findRole("other"));
    }

    @ParameterizedTest
    @CsvSource({"alter t, alter u", "drop r, table other", "schema late, drop_schema empty", "grant r t, drop w"})
    void independentChangesEqualTheirSerialExecution(String knownScript, String storedScript) throws IOException {
        Catalog expected = applyScript(updateStore(storedScript), knownScript);

        assertThat(mergeCatalog(applyScript(base, knownScript)))
                .usingRecursiveComparison()
                .ignoringFields("identity")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "alter t, alter t, t",
        "add_column t a, add_column t b, t",
        "add_column t a, add_column t b; drop_column t, t",
        "drop s, recover, s",
        "drop v; drop t; table t, recover, t",
        "drop r, grant r t, r",
        "role same, role same, same",
        "table same, view same t, same",
        "table late, table other, late",
        "source late, recover, late",
        "view late v, alter t, late",
        "drop w, view other w, w",
        "grant r w, drop w, r",
        "drop root, drop livemirror, root",
        "table late empty, drop_schema empty, late",
        "alter t, drop s, t"
    })
    void conflictIsRefusedWithoutAChange(String knownScript, String storedScript, String expectedName) {
        Catalog expected = updateStore(storedScript);

        assertThatThrownBy(() -> mergeCatalog(applyScript(base, knownScript)))
                .hasMessageContainingAll('"' + expectedName + '"', "empty data_directory");
        assertThat(running.refresh()).isEqualTo(expected);
    }

    @Test
    void droppedColumnIsRefusedAlthoughTheStoreHasNoChange() {
        Catalog expected = updateStore("add_column t a");

        assertThatThrownBy(() -> mergeCatalog(applyScript(expected, "drop_column t")))
                .hasMessageContaining("empty data_directory");
        assertThat(running.refresh()).isEqualTo(expected);
    }

    @Test
    void pendingGrantKeepsItsSource() throws IOException {
        Grant expected = new Grant(Grant.Privilege.PENDING_SELECT, findId(base, "t"), List.of(1), findId(base, "s"));
        CatalogEditor known = new CatalogEditor(base);
        known.putRole(base.findRole("r").withGrants(List.of(expected)));
        updateStore("recover");

        assertThat(mergeCatalog(known.build()).findRole("r").grants()).containsExactly(expected);
    }

    @Test
    void mergedChangesAreNotRepeatedByAnotherNode() throws IOException {
        Catalog older = applyScript(base, "role late");
        Catalog newer = applyScript(older, "grant late t");
        updateStore("recover");
        mergeCatalog(newer);
        Catalog expected = updateStore("drop late");

        assertThat(mergeCatalog(newer)).isEqualTo(expected);
        assertThat(mergeCatalog(older)).isEqualTo(expected);
        assertThatThrownBy(() -> mergeCatalog(applyScript(newer, "role last"))).hasMessageContaining("\"last\"");
    }

    @Test
    void recordHasNoPassword() throws IOException {
        assertThat(new String(objects.get(objects.list("forks/").getFirst()), UTF_8))
                .contains("root")
                .doesNotContain("SCRAM");
    }

    private Catalog mergeCatalog(Catalog known) throws IOException {
        return new CatalogMerge(new CatalogStore(objects), records, known).mergeDefinitions();
    }

    private Catalog updateStore(String script) {
        return running.update(editor -> applyStatements(editor, script));
    }

    private static Catalog applyScript(Catalog catalog, String script) {
        CatalogEditor editor = new CatalogEditor(catalog);
        applyStatements(editor, script);
        return editor.build();
    }

    private static void applyStatements(CatalogEditor editor, String script) {
        for (String statement : script.split("; ", -1)) {
            applyStatement(editor, statement.split(" ", -1));
        }
    }

    private static void applyStatement(CatalogEditor editor, String[] words) {
        Catalog catalog = editor.getCatalog();
        switch (words[0]) {
            case "recover" -> editor.allocateId();
            case "schema" -> editor.addSchema(words[1]);
            case "drop_schema" -> editor.removeSchema(words[1]);
            case "source" ->
                editor.putSource(new SourceDefinition(
                        editor.allocateId(),
                        words[1],
                        false,
                        false,
                        new Placement(List.of(1), List.of(1), List.of(1), 1),
                        null));
            case "table" ->
                editor.putTable(createTable(editor.allocateId(), 1, words.length > 2 ? words[2] : "public", words[1]));
            case "alter" -> editor.putTable(createTable(findId(catalog, words[1]), 2, "public", words[1]));
            case "add_column" -> editor.putTable(alterTable(catalog, words[1], List.of(words[2])));
            case "drop_column" -> editor.putTable(alterTable(catalog, words[1], List.of()));
            case "view" ->
                editor.putView(new ViewDefinition(
                        editor.allocateId(), "public", words[1], List.of(), "", List.of(findId(catalog, words[2]))));
            case "role", "administrator" ->
                editor.putRole(new RoleDefinition(
                        editor.allocateId(), words[1], !words[0].equals("role"), true, "SCRAM", Map.of(), List.of()));
            case "grant" ->
                editor.putRole(catalog.findRole(words[1])
                        .withGrants(List.of(new Grant(Grant.Privilege.SELECT, findId(catalog, words[2]), List.of()))));
            case "drop" -> editor.removeObject(findId(catalog, words[1]));
            default -> throw new IllegalArgumentException("unknown statement " + words[0]);
        }
    }

    private static TableDefinition createTable(int id, int version, String schemaName, String name) {
        List<ColumnSchema> columns = List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null));
        return new TableDefinition(
                new TableSchema(id, version, schemaName, name, columns, List.of(1), false), List.of(), 2);
    }

    /** Returns the next version of a table, with its key and the columns {@code addedNames}. */
    private static TableDefinition alterTable(Catalog catalog, String name, List<String> addedNames) {
        TableDefinition table = catalog.findTable("public", name);
        TableSchema schema = table.schema();
        List<ColumnSchema> columns = new ArrayList<>(schema.columns().subList(0, 1));
        int nextColumnId = table.nextColumnId();
        for (String addedName : addedNames) {
            columns.add(new ColumnSchema(nextColumnId++, addedName, DataType.BIGINT, true, null));
        }
        return new TableDefinition(
                new TableSchema(schema.id(), schema.version() + 1, "public", name, columns, List.of(1), false),
                List.of(),
                nextColumnId);
    }

    private static int findId(Catalog catalog, String name) {
        TableDefinition table = catalog.findTable("public", name);
        ViewDefinition view = catalog.findView("public", name);
        if (table != null) {
            return table.schema().id();
        }
        if (catalog.findSource(name) != null) {
            return catalog.findSource(name).id();
        }
        return view != null ? view.id() : catalog.findRole(name).id();
    }
}
