package io.livemirror.cluster.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.ObjectInventory.DeletionCandidates;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedObjectsTest {
    @Test
    void snapshotWithoutObjectsIsDamagedOnlyIfTheNewestCatalogHasIt() throws IOException {
        ObjectStore store = new MemoryObjectStore();
        StorageEngine storage = (StorageEngine) Proxy.newProxyInstance(
                StorageEngine.class.getClassLoader(), new Class<?>[] {StorageEngine.class}, (_, _, _) -> store);
        RetainedObjects retained = new RetainedObjects(new ObjectRoots(storage), 1);
        DeletionCandidates candidates =
                new DeletionCandidates(List.of(new ObjectName(1, 1, ObjectName.Kind.FLUSH)), false, 0);
        CatalogService catalogs = new CatalogService(store);
        catalogs.update(
                editor -> editor.putSnapshot(new NamedSnapshot(7, "midnight", 1, NamedSnapshot.State.READY, 0, null)));
        assertThatThrownBy(() -> retained.selectUnreferenced(catalogs, candidates))
                .hasMessageContaining("is damaged");

        CatalogService otherNodeCatalogs = new CatalogService(store);
        otherNodeCatalogs.refresh();
        otherNodeCatalogs.update(editor -> editor.removeSnapshot("midnight"));

        assertThat(catalogs.getCatalog().snapshots()).hasSize(1);
        assertThat(retained.selectUnreferenced(catalogs, candidates)).isEqualTo(candidates);
    }
}
