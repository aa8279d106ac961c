package io.livemirror.connector.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.objectstore.InterceptedObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cleanup of a DROP SOURCE whose session ends without knowing its outcome. */
class SourceCleanupTest {
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final InterceptedObjectStore store = new InterceptedObjectStore(objects, "catalog/");
    private final CatalogService catalogs = new CatalogService(store);
    private final List<byte[]> secrets = new ArrayList<>(List.of(new byte[] {1}));
    private final UrlCipher cipher = new UrlCipher(store, () -> secrets);
    private final List<String> releasedUrls = new ArrayList<>();
    private final SourceCleanup cleanup = createCleanup(1);
    private final int sourceId;

    SourceCleanupTest() throws IOException {
        SourceOrigin origin = new SourceOrigin("postgres", cipher.encryptUrl("url"), Map.of(), Map.of(), null, 0);
        sourceId = catalogs.update(editor -> {
                    editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
                    editor.createSource("shard", false, origin);
                })
                .findSource("shard")
                .id();
    }

    @Test
    void dropThatIsCommittedLateIsCompleted() {
        BooleanSupplier delayedPut = failDrop();
        cleanup.runPass();
        assertThat(releasedUrls).isEmpty();

        assertThat(delayedPut.getAsBoolean()).isTrue();
        catalogs.refresh();
        store.isAvailable = false;
        cleanup.runPass();
        store.isAvailable = true;
        cleanup.runPass();

        checkCompleted();
    }

    @Test
    void anotherNodeCompletesTheDropOfAStoppedNode() {
        assertThat(failDrop().getAsBoolean()).isTrue();
        catalogs.refresh();
        SourceCleanup otherNode = createCleanup(2);

        IntStream.range(0, SourceCleanup.TAKEOVER_PASS_COUNT).forEach(_ -> otherNode.runPass());
        assertThat(releasedUrls).isEmpty();
        otherNode.runPass();

        checkCompleted();
    }

    @Test
    void dropThatIsNotCommittedKeepsTheKeyAlsoUnderANewSecret() {
        var _ = failDrop();
        secrets.addFirst(new byte[] {2});
        cipher.encryptStoredUrls(catalogs);

        cleanup.runPass();

        assertThat(releasedUrls).isEmpty();
        assertThat(objects.list("secrets/")).hasSize(1);
        assertThat(objects.list("cleanup/")).isEmpty();
    }

    /** Returns the put of the drop's catalog version, which has not been applied. */
    private BooleanSupplier failDrop() {
        List<BooleanSupplier> puts = new ArrayList<>();
        store.interceptNextPut(put -> {
            puts.add(put);
            throw new IOException("status=503");
        });
        try (SourceCleanup.Commit commit = cleanup.beginCommit()) {
            assertThatThrownBy(() -> catalogs.update(editor -> {
                        Catalog base = editor.getCatalog();
                        editor.removeObject(sourceId);
                        commit.recordChanges(base, editor.getCatalog());
                    }))
                    .hasMessageContaining("unknown whether");
        }
        return puts.getFirst();
    }

    private void checkCompleted() {
        assertThat(releasedUrls).containsExactly("url");
        assertThat(objects.list("secrets/")).isEmpty();
        assertThat(objects.list("cleanup/")).isEmpty();
    }

    private SourceCleanup createCleanup(int nodeId) {
        return new SourceCleanup(
                nodeId,
                catalogs,
                store,
                cipher,
                (_, _, origin) -> releasedUrls.add(cipher.decryptUrl(origin.connectionUrl())));
    }
}
