package io.livemirror.cluster.workspace;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.TableFile;
import io.livemirror.cluster.recovery.PeerCalls;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the table files that neither the catalog nor a lease refers to. Only a file's writer knows whether it may still be
 * committed, so each node deletes its own files, and the first node also those of nodes that have left the cluster.
 *
 * <p>A reader takes its lease a moment after it reads the catalog, and a commit with an unknown result can arrive late. A file
 * is therefore deleted only if two consecutive rounds find no reference. A reader on a silent node can fail.
 */
public final class TableFileCollector implements AutoCloseable {
    /** Longer than a commit with an unknown result takes to arrive. */
    static final long ROUND_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(TableFileCollector.class);
    private static final Pattern KEY_PATTERN = Pattern.compile(TableFile.KEY_PREFIX + "(\\d{1,9})/.+");

    private record LeaseQuery(int requesterId) {}

    private record LeasedKeys(Set<String> keys) {}

    private final TableFileStore store;
    private final CatalogService catalogs;
    private final int nodeId;
    private final PeerCalls.Endpoint<LeaseQuery, LeasedKeys> leaseQueries;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("table-file-collector").factory());
    private Set<String> unreferencedKeys = Set.of();

    public TableFileCollector(TableFileStore store, CatalogService catalogs, PeerCalls calls) {
        this.store = store;
        this.catalogs = catalogs;
        nodeId = calls.getLocalNodeId();
        leaseQueries =
                calls.addEndpoint(LeaseQuery.class, LeasedKeys.class, _ -> new LeasedKeys(store.listLeasedKeys()));
    }

    public TableFileCollector startCollecting() {
        var _ = executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        collectFiles();
                    } catch (IOException | RuntimeException e) {
                        LOGGER.warn("Cannot delete unused table files: {}", e.toString());
                    }
                },
                ROUND_INTERVAL_NANOS,
                ROUND_INTERVAL_NANOS,
                TimeUnit.NANOSECONDS);
        return this;
    }

    /** Runs one round. */
    public synchronized void collectFiles() throws IOException {
        Set<String> previousKeys = unreferencedKeys;
        unreferencedKeys = Set.of();
        Catalog catalog = catalogs.getCatalog();
        if (!catalog.features().hasLevel3()) {
            return;
        }
        unreferencedKeys = findUnreferencedKeys(catalog, listUnlistedKeys(catalog));
        for (String key : unreferencedKeys) {
            if (previousKeys.contains(key)) {
                store.deleteFile(key);
            }
        }
    }

    /** Returns the deletion of this node's replaced files whose tags {@code fileTags} accepts. */
    public TableFileErasure createErasure(Predicate<String> fileTags) {
        return new TableFileErasure(this, store, catalogs, fileTags);
    }

    /** Returns this node's files that {@code catalog} does not list, and closes all such files. */
    Set<String> listUnlistedKeys(Catalog catalog) throws IOException {
        Set<String> listedKeys = Set.copyOf(catalog.getWorkspaces().listFileKeys());
        store.openFiles.retainFiles(listedKeys);
        Set<String> keys = listOwnKeys(catalog);
        keys.removeAll(listedKeys);
        return keys;
    }

    /** Returns those of {@code candidateKeys} to which neither a lease nor the newest catalog refers. */
    Set<String> findUnreferencedKeys(Catalog catalog, Set<String> candidateKeys) throws IOException {
        Set<String> keys = new HashSet<>(candidateKeys);
        if (keys.isEmpty()) {
            return keys;
        }
        leaseQueries
                .callNodes(catalog.nodes().keySet(), new LeaseQuery(nodeId))
                .values()
                .forEach(response -> keys.removeAll(response.keys));
        keys.removeAll(store.listLeasedKeys());
        // A writer ends its lease after its commit, so the catalog is read after the leases.
        catalogs.repairStore();
        Catalog newest = catalogs.refresh();
        newest.getWorkspaces().listFileKeys().forEach(keys::remove);
        keys.removeIf(key -> belongsToPeer(key, newest));
        return keys;
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private Set<String> listOwnKeys(Catalog catalog) throws IOException {
        Set<String> keys = new HashSet<>(store.objectStore.list(
                catalog.nodes().headMap(nodeId).isEmpty()
                        ? TableFile.KEY_PREFIX
                        : TableFileStore.formatKeyPrefix(nodeId)));
        keys.removeIf(key -> belongsToPeer(key, catalog));
        return keys;
    }

    private boolean belongsToPeer(String key, Catalog catalog) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        if (!matcher.matches()) {
            return true;
        }
        int writerId = Integer.parseInt(matcher.group(1));
        return writerId != nodeId && catalog.nodes().containsKey(writerId);
    }
}
