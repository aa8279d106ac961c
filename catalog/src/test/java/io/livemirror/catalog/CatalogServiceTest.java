package io.livemirror.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
                    new SourceOrigin(
                            "postgres",
                            "postgresql://localhost/db",
                            Map.of("load_connections", "4"),
                            Map.of(3, 1),
                            "owner",
                            2));
            editor.putView(new ViewDefinition(
                    editor.allocateId(), "public", "v", List.of("id"), "SELECT id FROM t", List.of(2)));
        });
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(written);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"1; ''; ; 0", "2; ,\"slotOwnerId\":\"owner\",\"slotGeneration\":2; owner; 2"})
    void earlierFormatKeepsItsOrigins(
            int formatVersion, String slotFields, String expectedOwnerId, int expectedGeneration) throws IOException {
        byte[] current = CatalogStore.encodeCatalog(new CatalogService(store).update(editor -> {
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
            editor.createSource("shard", false, null);
        }));
        String earlierOrigin = """
    "postgres":{"connectionUrl":"url","publicationName":"mirror","options":{"staged":"true"},"reloadCounts":{"3":1}%s}""".formatted(slotFields);
        byte[] json = new String(current, 8, current.length - 8, UTF_8)
                .replace("\"origin\":null", earlierOrigin)
                .getBytes(UTF_8);
        CRC32C checksum = new CRC32C();
        checksum.update(json);
        ByteBuffer content = ByteBuffer.allocate(8 + json.length)
                .putInt(formatVersion)
                .putInt((int) checksum.getValue())
                .put(json);

        assertThat(CatalogStore.decodeCatalog(content.array(), "test")
                        .findSource("shard")
                        .origin())
                .isEqualTo(new SourceOrigin(
                        "postgres",
                        "url",
                        Map.of("publication", "mirror", "staged", "true"),
                        Map.of(3, 1),
                        expectedOwnerId,
                        expectedGeneration));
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
    void onlyTheNewestVersionTakesSpaceAndAStaleNodeStillFindsIt() throws IOException {
        CatalogService stale = new CatalogService(store);
        addSchemas(new CatalogService(store), "a", "b", "c");

        assertThat(stale.update(editor -> editor.addSchema("d")).schemaNames()).contains("a", "b", "c", "d");
        List<String> keys = store.list("catalog/");
        assertThat(keys).hasSize(5);
        for (String key : keys.subList(0, 4)) {
            assertThat(store.get(key)).hasSize(8);
        }
    }

    @Test
    void missingNewestVersionIsRefusedUntilANodeWithACopyStarts(@TempDir Path directory) throws IOException {
        Path localFile = directory.resolve("catalog");
        Catalog expected = addSchemas(new CatalogService(store, localFile), "a", "b");
        store.delete(store.list("catalog/").getLast());

        assertThatThrownBy(() -> new CatalogService(store)).hasMessageContaining("catalog/000000000003 is missing");
        assertThat(new CatalogService(store, localFile).getCatalog()).isEqualTo(expected);
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);
    }

    @Test
    void runningNodeRepairsADamagedVersionAndAWhollyLostCatalog() throws IOException {
        CatalogService running = new CatalogService(store);
        Catalog expected = addSchemas(running, "a");
        store.put(store.list("catalog/").getLast(), MemorySegment.ofArray(new byte[100]));
        running.repairStore();
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);

        store.list("catalog/").forEach(store::delete);
        store.put("sources/2/1-1.flush", MemorySegment.ofArray(new byte[1]));
        assertThatThrownBy(() -> new CatalogService(store)).hasMessageContaining("data files and no catalog");
        running.repairStore();
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);
    }

    @Test
    void nodeRefusesAStoreThatWasRolledBackAndChangedWithoutIt(@TempDir Path directory) throws IOException {
        Path localFile = directory.resolve("catalog");
        CatalogService node = new CatalogService(store, localFile);
        String firstKey = store.list("catalog/").getFirst();
        byte[] firstVersion = store.get(firstKey);
        addSchemas(node, "a", "b");
        store.list("catalog/").forEach(store::delete);
        store.put(firstKey, MemorySegment.ofArray(firstVersion));

        // The other history is shorter, as long, and then longer.
        for (String name : List.of("x", "y", "z")) {
            Catalog expected = addSchemas(new CatalogService(store), name);
            assertThatThrownBy(() -> new CatalogService(store, localFile)).hasMessageContaining("another history");
            assertThatThrownBy(() -> addSchemas(node, "c")).hasMessageContaining("another history");
            assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);
        }
    }

    @Test
    void runningNodeDoesNotApplyItsDropToAStoreThatWasPutBack() throws IOException {
        CatalogService paused = new CatalogService(store);
        Catalog expected = paused.update(editor -> {
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
            editor.createSource("shard", false, null);
        });
        String key = store.list("catalog/").getLast();
        byte[] content = store.get(key);
        paused.update(editor -> editor.removeObject(expected.findSource("shard").id()));
        store.delete(store.list("catalog/").getLast());
        store.put(key, MemorySegment.ofArray(content));

        assertThatThrownBy(paused::repairStore).hasMessageContaining("was put back");
        assertThatThrownBy(() -> addSchemas(paused, "a")).hasMessageContaining("was put back");
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);
    }

    @Test
    void nodeWritesNothingToAnEmptyStoreThatIsNotItsOwn(@TempDir Path directory) throws IOException {
        Path localFile = directory.resolve("catalog");
        addSchemas(new CatalogService(store, localFile), "a");
        MemoryObjectStore other = new MemoryObjectStore();

        assertThatThrownBy(() -> new CatalogService(other, localFile))
                .hasMessageContaining("has no catalog of cluster");
        assertThat(other.list("")).isEmpty();
    }

    private static Catalog addSchemas(CatalogService catalogs, String... names) {
        for (String name : names) {
            catalogs.update(editor -> editor.addSchema(name));
        }
        return catalogs.getCatalog();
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
