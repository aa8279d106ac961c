package io.livemirror.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes may start without the object store, and with which store they may continue. */
class OfflineStartTest {
    private record TestLocation(String readName, Mount findMount, boolean hasCopiedFiles) implements StoreLocation {}

    private static final NodeIdentity IDENTITY = createIdentity("original", 1, "bucket");

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final OfflineStart start = new OfflineStart(IDENTITY);
    private CatalogService catalogs;

    @BeforeEach
    void registerNode() throws IOException {
        catalogs = new CatalogService(store);
        try (NodeRegistration registration = new NodeRegistration(catalogs, store, IDENTITY)) {
            registration.claimNodeId();
        }
    }

    @Test
    void anotherDiskPortOrStoreNeedsARegistration() throws IOException {
        assertThat(start.isRegistered(catalogs.getCatalog())).isTrue();
        for (NodeIdentity changed : List.of(
                createIdentity("copy", 1, "bucket"),
                createIdentity("original", 2, "bucket"),
                createIdentity("original", 1, "other"))) {
            assertThat(new OfflineStart(changed).isRegistered(catalogs.getCatalog()))
                    .isFalse();
        }
    }

    @Test
    void storeThatIsOlderOrForkedStopsTheNode() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        for (String key : store.list("")) {
            copy.put(key, MemorySegment.ofArray(store.get(key)));
        }
        Catalog known = catalogs.update(editor -> editor.createSource("first", false, null));
        catalogs.update(editor -> editor.createSource("second", false, null));
        start.verifyStore(known, store);

        assertThatThrownBy(() -> start.verifyStore(known, copy)).hasMessageContaining("another history");
        new CatalogService(copy).update(editor -> editor.createSource("forked", false, null));
        assertThatThrownBy(() -> start.verifyStore(known, copy)).hasMessageContaining("another history");
        assertThatThrownBy(() -> start.verifyStore(known, new MemoryObjectStore()))
                .hasMessageContaining("another history");
    }

    @Test
    void nodeThatWasDeclaredLostStops() {
        Catalog known = catalogs.getCatalog();
        catalogs.update(editor -> editor.updateIdentity(identity -> identity.withLostDisk(1, known.nextId())));

        assertThatThrownBy(() -> start.verifyStore(known, store)).hasMessageContaining("declared lost");
    }

    private static NodeIdentity createIdentity(String diskId, int sqlPort, String storeName) {
        return new NodeIdentity(
                new NodeDefinition(1, "127.0.0.1", sqlPort, 0, 0, 0, "", false),
                diskId,
                true,
                new TestLocation(storeName, null, false));
    }
}
