package io.livemirror.catalog;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * The objects {@code put-back/catalog-VERSION}. A node that finds an older catalog in the store than its own saves that one before it
 * replaces it, because only the older one may name objects that the store has. They exist until the newer catalog has been reconciled with the store.
 */
public record ReplacedCatalogs(ObjectStore objectStore) {
    private static final String KEY_PREFIX = "put-back/catalog-";

    /** Saves {@code stored} if {@code known}, which replaces it, references objects or has discarded a URL of it. */
    void saveCatalog(Catalog stored, Catalog known) throws IOException {
        if (!known.getWorkspaces().listFileKeys().isEmpty()
                || !known.snapshots().isEmpty()
                || !StoredUrls.listSaltKeys(known).containsAll(StoredUrls.listSaltKeys(stored))) {
            objectStore.putIfAbsent(
                    KEY_PREFIX + "%012d".formatted(stored.version()),
                    MemorySegment.ofArray(CatalogStore.encodeCatalog(stored)));
        }
    }

    /** Returns the keys, oldest first. */
    public List<String> listKeys() throws IOException {
        return objectStore.list(KEY_PREFIX);
    }

    public void requireReconciled() throws IOException {
        if (!listKeys().isEmpty()) {
            throw new IOException("object_store was put back, and the catalog has yet to be reconciled with it");
        }
    }

    public Catalog readCatalog(String key) throws IOException {
        return CatalogStore.decodeCatalog(objectStore.get(key), key);
    }
}
