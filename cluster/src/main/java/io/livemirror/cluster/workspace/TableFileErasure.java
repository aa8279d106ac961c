package io.livemirror.cluster.workspace;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Waits until this node's files that the catalog did not list at the first round are deleted or committed. A listed file has no trace of a deleted
 * row, because the statement that deletes a row rewrites its file. A file that a late commit could list, such as one of an earlier process,
 * must stay unreferenced for as long as {@link TableFileCollector} requires. One thread at a time uses it.
 */
public final class TableFileErasure {
    /** Longer than a reader takes from reading the catalog to taking its lease. */
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final TableFileCollector collector;
    private final TableFileStore store;
    private final CatalogService catalogs;
    private final Predicate<String> fileTags;
    private @Nullable Set<String> remainingKeys;
    /** When a round first found each unreferenced file so. */
    private final Map<String, Long> unreferencedNanosByKey = new HashMap<>();

    private long roundEndNanos;

    TableFileErasure(
            TableFileCollector collector, TableFileStore store, CatalogService catalogs, Predicate<String> fileTags) {
        this.collector = collector;
        this.store = store;
        this.catalogs = catalogs;
        this.fileTags = fileTags;
    }

    /** Blocks, and returns what keeps a file, or null at the end. */
    public @Nullable String advanceErasure() throws IOException {
        if (remainingKeys == null
                || (!remainingKeys.isEmpty() && System.nanoTime() - roundEndNanos >= ROUND_INTERVAL_NANOS)) {
            remainingKeys = runRound(remainingKeys);
            roundEndNanos = System.nanoTime();
        }
        if (remainingKeys.isEmpty()) {
            return null;
        }
        return unreferencedNanosByKey.keySet().containsAll(remainingKeys)
                ? "replaced files of a writable table will be deleted within a minute"
                : "a transaction, cursor or backup uses replaced or uncommitted files of a writable table";
    }

    private Set<String> runRound(@Nullable Set<String> previousKeys) throws IOException {
        Catalog catalog = catalogs.refresh();
        Set<String> keys = collector.listUnlistedKeys(catalog);
        keys.removeIf(key ->
                previousKeys == null ? !fileTags.test(TableFileStore.parseFileTag(key)) : !previousKeys.contains(key));
        long startNanos = System.nanoTime();
        Set<String> unreferencedKeys = collector.findUnreferencedKeys(catalog, keys);
        unreferencedNanosByKey.keySet().retainAll(unreferencedKeys);
        for (String key : unreferencedKeys) {
            Long firstNanos = unreferencedNanosByKey.putIfAbsent(key, System.nanoTime());
            if (firstNanos != null
                    && (store.isSettled(key) || startNanos - firstNanos >= TableFileCollector.ROUND_INTERVAL_NANOS)) {
                store.deleteFile(key);
                keys.remove(key);
            }
        }
        return keys;
    }
}
