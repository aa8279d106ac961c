package io.livemirror.cluster.catalog;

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
