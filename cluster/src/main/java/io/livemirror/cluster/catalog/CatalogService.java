package io.livemirror.cluster.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A node's view of the catalog. Any node can update it; put-if-absent of the next version orders the updates. */
public final class CatalogService {
    private final CatalogStore store;
    private final ReentrantLock lock = new ReentrantLock();
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();
    private volatile LongConsumer announcer = _ -> {};
    private volatile Catalog catalog;

    /** Loads the newest catalog, after creating the first one if the object store is empty. */
    public CatalogService(ObjectStore objectStore) throws IOException {
        store = new CatalogStore(objectStore);
        if (store.findNewestVersion() == 0) {
            store.create(Catalog.createInitial(UUID.randomUUID().toString()));
        }
        catalog = store.read(store.findNewestVersion());
    }

    /** Returns the newest version that this node knows. Never blocks. */
    public Catalog getCatalog() {
        return catalog;
    }

    /** Reads any newer version from the object store, and returns the newest. */
    public Catalog refresh() {
        lock.lock();
        try {
            Catalog newer = store.readNewerThan(catalog.version());
            if (newer != null) {
                publish(newer);
            }
            return catalog;
        } catch (IOException e) {
            throw createUnavailable(e);
        } finally {
            lock.unlock();
        }
    }

    /**
     * Applies {@code edit} to the newest version and stores the result, again if another node wrote that version first.
     * The reachable nodes know the new version when this returns.
     */
    public Catalog update(Consumer<CatalogEditor> edit) {
        Catalog updated = storeEdit(edit);
        announcer.accept(updated.version());
        return updated;
    }

    /** Calls {@code listener} now and with each newer version that this node loads, in order. It must not block. */
    public synchronized void addListener(Consumer<Catalog> listener) {
        listeners.add(listener);
        listener.accept(catalog);
    }

    void setAnnouncer(LongConsumer versionAnnouncer) {
        announcer = versionAnnouncer;
    }

    private Catalog storeEdit(Consumer<CatalogEditor> edit) {
        lock.lock();
        try {
            while (true) {
                Catalog base = refresh();
                CatalogEditor editor = new CatalogEditor(base);
                edit.accept(editor);
                Catalog edited = editor.build();
                if (edited.version() == base.version()) {
                    return base;
                }
                if (store.create(edited)) {
                    publish(edited);
                    return edited;
                }
            }
        } catch (IOException e) {
            throw createUnavailable(e);
        } finally {
            lock.unlock();
        }
    }

    /** Adopts a stored version unless a newer one is known. It does not wait for calls to the object store. */
    synchronized void publish(Catalog stored) {
        if (stored.version() > catalog.version()) {
            catalog = stored;
            listeners.forEach(listener -> listener.accept(stored));
        }
    }

    private static LivemirrorException createUnavailable(IOException cause) {
        return new LivemirrorException(
                SqlState.IO_ERROR, "the catalog in the object store is unavailable: " + cause, cause);
    }
}
