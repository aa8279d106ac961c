package io.livemirror.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogComparisonTest {
    private static final int TABLE_ID = 2;

    private final Catalog stored =
            editCatalog(Catalog.createInitial("cluster"), editor -> editor.putTable(createTable(1, 2)));

    @Test
    void droppedTableDropsData() {
        CatalogComparison comparison = compareEdit(editor -> editor.removeObject(TABLE_ID));

        assertThat(comparison.dropsData()).isTrue();
        assertThat(comparison.isForked()).isFalse();
        assertThat(comparison.describeDifferences())
                .containsExactly("table \"public\".\"item\" is only in object_store");
    }

    @Test
    void replacedColumnDropsDataAndAddedColumnDoesNot() {
        CatalogComparison replacement = compareEdit(editor -> editor.putTable(createTable(1, 3)));

        assertThat(replacement.dropsData()).isTrue();
        assertThat(replacement.describeDifferences()).containsExactly("table \"public\".\"item\" differs");
        assertThat(compareEdit(editor -> editor.putTable(createTable(1, 2, 3))).dropsData())
                .isFalse();
    }

    @Test
    void reusedNameHidesDataAndARenameDoesNot() {
        List<ColumnSchema> columns = stored.findTableSchema(TABLE_ID).columns();
        Consumer<CatalogEditor> rename = editor -> putTable(editor, TABLE_ID, "old_item", columns);
        assertThat(compareEdit(rename).dropsData()).isFalse();
        assertThat(compareEdit(rename.andThen(editor -> putTable(editor, TABLE_ID + 1, "item", columns)))
                        .dropsData())
                .isTrue();

        ColumnSchema renamed = new ColumnSchema(2, "former", DataType.BIGINT, false, null);
        ColumnSchema added = new ColumnSchema(3, "column_2", DataType.BIGINT, true, null);
        assertThat(compareEdit(editor -> putTable(editor, TABLE_ID, "item", List.of(columns.getFirst(), renamed)))
                        .dropsData())
                .isFalse();
        assertThat(compareEdit(editor ->
                                putTable(editor, TABLE_ID, "item", List.of(columns.getFirst(), renamed, added)))
                        .dropsData())
                .isTrue();
    }

    @Test
    void finishingASourceHidesData() {
        SourceDefinition source = new SourceDefinition(
                9, "shard", false, false, new Placement(List.of(1), List.of(1), List.of(1), 1), null);
        Catalog open = editCatalog(stored, editor -> editor.putSource(source));
        Catalog finished = editCatalog(open, editor -> editor.putSource(source.withFinished(true)));

        assertThat(new CatalogComparison(finished, open).dropsData()).isTrue();
        assertThat(new CatalogComparison(finished, finished).dropsData()).isFalse();
    }

    private static void putTable(CatalogEditor editor, int tableId, String name, List<ColumnSchema> columns) {
        editor.putTable(new TableDefinition(
                new TableSchema(tableId, 2, "public", name, columns, List.of(1), false), List.of(), 4));
    }

    @Test
    void equalEditsOfOneVersionAreAFork() {
        CatalogComparison comparison = new CatalogComparison(
                editCatalog(stored, editor -> editor.addSchema("sales")),
                editCatalog(stored, editor -> editor.addSchema("sales")));

        assertThat(comparison.isForked()).isTrue();
        assertThat(comparison.describeDifferences()).isEmpty();
    }

    private CatalogComparison compareEdit(Consumer<CatalogEditor> edit) {
        return new CatalogComparison(editCatalog(stored, edit), stored);
    }

    private static Catalog editCatalog(Catalog base, Consumer<CatalogEditor> edit) {
        CatalogEditor editor = new CatalogEditor(base);
        edit.accept(editor);
        return editor.build();
    }

    private static TableDefinition createTable(int... columnIds) {
        List<ColumnSchema> columns = IntStream.of(columnIds)
                .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, false, null))
                .toList();
        return new TableDefinition(
                new TableSchema(TABLE_ID, 1, "public", "item", columns, List.of(1), false), List.of(), 4);
    }
}
