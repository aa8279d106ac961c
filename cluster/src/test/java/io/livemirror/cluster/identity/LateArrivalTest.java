package io.livemirror.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.ClusterIdentity;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 has written catalog versions alone, and starts after node 1 has begun a new incarnation on an older copy. */
class LateArrivalTest {
    private record TestLocation(String readName, Mount findMount, boolean hasCopiedFiles) implements StoreLocation {}

    private static final TestLocation COPY = new TestLocation("copy", null, false);

    private final MemoryObjectStore copy = new MemoryObjectStore();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void lateNodeAddsItsDefinitionsUnderAHigherVersion(int schemaCount) throws IOException {
        Catalog known = forkCatalog(schemaCount);
        CatalogService running = new CatalogService(copy);
        String incarnationId = running.getCatalog().identity().incarnationId();

        Catalog merged = startLateNode();

        assertThat(running.refresh()).isEqualTo(merged).isEqualTo(startLateNode());
        assertThat(merged.schemaNames()).isEqualTo(known.schemaNames());
        assertThat(merged.definitionVersion()).isGreaterThan(known.version());
        assertThat(merged.identity().incarnationId()).isEqualTo(incarnationId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"definition", "disk", "address"})
    void conflictOrDrillIsRefusedWithoutAChange(String difference) throws IOException {
        forkCatalog(1);
        CatalogService running = new CatalogService(copy);
        Catalog expected = running.update(editor -> {
            switch (difference) {
                case "definition" -> editor.addSchema("other");
                case "disk" ->
                    editor.updateIdentity(identity -> identity.withDisk(1, new ClusterIdentity.NodeDisk("drill", 0)));
                default -> editor.putNode(new NodeDefinition(1, "drill", 0, 0, 0, 0, "", false));
            }
        });

        assertThatThrownBy(this::startLateNode).hasMessageContaining("has another history");
        assertThat(running.refresh()).isEqualTo(expected);
    }

    private Catalog forkCatalog(int schemaCount) throws IOException {
        MemoryObjectStore original = new MemoryObjectStore();
        CatalogService late = new CatalogService(original, directory.resolve("catalog"));
        late.update(editor -> editor.putNode(new NodeDefinition(1, "localhost", 0, 0, 0, 0, "", false)));
        for (String key : original.list("")) {
            copy.put(key, MemorySegment.ofArray(original.get(key)));
        }
        for (int index = 0; index < schemaCount; index++) {
            String name = "later_" + index;
            late.update(editor -> editor.addSchema(name));
        }
        new StoreProbe(copy)
                .writeArrival(1, new StoreProbe.Arrival(late.getCatalog().clusterId() + " copy", "", true));
        new CatalogService(copy).update(editor -> editor.updateIdentity(ClusterIdentity::withNewIncarnation));
        return late.getCatalog();
    }

    private Catalog startLateNode() throws IOException {
        LateArrival.mergeCatalog(copy, directory.resolve("catalog"), COPY);
        return NodeRegistration.openCatalog(copy, directory.resolve("catalog"), 2, COPY)
                .getCatalog();
    }
}
