package io.livemirror.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogServiceTest {
    private final MemoryObjectStore store = new MemoryObjectStore();

    @Test
    void anotherNodeReadsEveryDefinition() throws IOException {
        Catalog written = new CatalogService(store).update(editor -> {
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
            List<ColumnSchema> columns = List.of(
                    new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                    new ColumnSchema(2, "price", DataType.ofNumeric(7, 3), true, "1.5"));
            editor.putTable(new TableDefinition(
                    new TableSchema(editor.allocateId(), 1, "public", "t", columns, List.of(1)), List.of(1), 3));
            editor.createSource(
                    "shard",
                    true,
                    new PostgresOrigin(
                            "postgresql://localhost/db", "mirror", Map.of("load_connections", "4"), Map.of(3, 1)));
            editor.putView(new ViewDefinition(
                    editor.allocateId(), "public", "v", List.of("id"), "SELECT id FROM t", List.of(2)));
        });
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(written);
    }

    @Test
    void idOfADroppedSourceIsNotReused() throws IOException {
        CatalogService catalogs = new CatalogService(store);
        int droppedId = catalogs.update(editor -> {
                    editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
                    editor.createSource("shard", false, null);
                })
                .findSource("shard")
                .id();
        catalogs.update(editor -> editor.removeObject(droppedId));

        Catalog recreated = new CatalogService(store).update(editor -> editor.createSource("shard", false, null));

        assertThat(recreated.findSource("shard").id()).isGreaterThan(droppedId);
    }

    @Test
    void concurrentUpdatesAreAllKept() throws IOException {
        List<CatalogService> nodes =
                List.of(new CatalogService(store), new CatalogService(store), new CatalogService(store));
        IntStream.range(0, 90)
                .parallel()
                .forEach(index -> nodes.get(index % 3).update(editor -> editor.addSchema("s" + index)));
        assertThat(nodes.getFirst().refresh().schemaNames()).hasSize(91);
    }

    @Test
    void corruptVersionIsRefused() throws IOException {
        new CatalogService(store);
        String key = store.list("catalog/").getLast();
        byte[] content = store.get(key);
        content[content.length / 2] ^= 1;
        store.put(key, MemorySegment.ofArray(content));
        assertThatThrownBy(() -> new CatalogService(store)).hasMessageContaining("checksum");
    }
}
