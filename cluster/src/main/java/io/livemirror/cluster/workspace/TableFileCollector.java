package io.livemirror.cluster.workspace;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.cluster.retention.DeletionGuard;
import io.livemirror.cluster.retention.PeriodicTask;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the table files that neither the catalog nor a lease refers to. Only a file's writer knows whether it may still be
 * committed, so each node deletes its own files, and the first node also those of nodes that have left the cluster.
 *
 * <p>A file is deleted only if all of these hold:
 *
 * <ul>
 *   <li>Two consecutive rounds find no reference, because a reader takes its lease a moment after it reads the catalog.
 *   <li>In both, each node has reported its leases or has timed out.
 *   <li>A catalog version has been committed since the first. A commit with an unknown result, which can arrive at any time, then fails.
 *   <li>The store has every file that its table lists. Otherwise the replaced file can be the only copy of the rows.
 * </ul>
 */
public final class TableFileCollector implements AutoCloseable {
    private static final Duration ROUND_INTERVAL = Duration.ofMinutes(1);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Logger LOGGER = LoggerFactory.getLogger(TableFileCollector.class);
    private static final Pattern KEY_PATTERN = Pattern.compile(TableFile.KEY_PREFIX + "(\\d{1,9})/.+");

    private record LeaseQuery(int requesterId) {}

    private record LeasedKeys(Set<String> keys) {}

    /**
     * The result of a round.
     *
     * @param remainingKeys the candidates that it has not deleted
     * @param versionsByKey those of them without a reference, each with the newest catalog version when that was first found
     * @param obstacle why it could not decide on some, or null
     */
    record Round(
            Set<String> remainingKeys,
            Map<String, Long> versionsByKey,
            @Nullable String obstacle) {
        static final Round EMPTY = new Round(Set.of(), Map.of(), null);
    }

    private final TableFileStore store;
    private final CatalogService catalogs;
    private final DeletionGuard guard;
    private final int nodeId;
    private final PeerLeases peers;
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("table-file-collector").factory());
    private Round previousRound = Round.EMPTY;

    public TableFileCollector(TableFileStore store, CatalogService catalogs, PeerCalls calls) {
        this(store, catalogs, calls.getLocalNodeId(), collector -> collector.addEndpoint(calls));
    }

    TableFileCollector(
            TableFileStore store,
            CatalogService catalogs,
            int nodeId,
            Function<TableFileCollector, PeerLeases.Query> queryFactory) {
        this.store = store;
        this.catalogs = catalogs;
        this.nodeId = nodeId;
        store.watchRegistration(catalogs);
        guard = new DeletionGuard(catalogs, store.objectStore);
        peers = new PeerLeases(queryFactory.apply(this));
    }

    public TableFileCollector startCollecting() {
        scheduleTask(this::collectFiles, ROUND_INTERVAL);
        scheduleTask(this::probeSilentNodes, PROBE_INTERVAL);
        return this;
    }

    /** Runs one round. */
    public synchronized void collectFiles() throws IOException {
        Round previous = previousRound;
        previousRound = Round.EMPTY;
        previousRound = runRound(previous, _ -> true);
        if (previousRound.obstacle != null) {
            LOGGER.warn("Cannot delete unused table files: {}", previousRound.obstacle);
        }
    }

    /** Returns the deletion of this node's replaced files whose tags {@code fileTags} accepts. */
    public TableFileErasure createErasure(Predicate<String> fileTags) {
        return new TableFileErasure(this, fileTags);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    void probeSilentNodes() throws IOException {
        peers.probeSilentNodes(catalogs.getCatalog().nodes().keySet());
    }

    /** Returns the keys that this node may read. A reader can still get a catalog version that the other nodes have replaced. */
    Set<String> listUsedKeys(int requesterId) {
        Catalog catalog = catalogs.getCatalog();
        Set<String> keys = new HashSet<>(catalog.getWorkspaces().listFileKeys());
        keys.removeIf(key -> belongsToPeer(key, requesterId, catalog));
        keys.addAll(store.listLeasedKeys());
        return keys;
    }

    /** Considers this node's files that the catalog does not list and {@code isSelected} accepts. */
    Round runRound(Round previous, Predicate<String> isSelected) throws IOException {
        Catalog catalog = catalogs.refresh();
        Set<String> candidateKeys = listUnlistedKeys(catalog);
        candidateKeys.removeIf(isSelected.negate());
        if (candidateKeys.isEmpty()) {
            return Round.EMPTY;
        }
        PeerLeases.Leases leases = peers.collectLeases(catalog.nodes().keySet());
        if (!leases.silentNodeIds().isEmpty()) {
            return new Round(
                    candidateKeys,
                    Map.of(),
                    "node %d does not answer".formatted(leases.silentNodeIds().first()));
        }
        Set<String> keys = new HashSet<>(candidateKeys);
        keys.removeAll(leases.keys());
        keys.removeAll(store.listLeasedKeys());
        // A writer ends its lease after its commit, so the catalog is read after the leases.
        Catalog newest = guard.confirmCatalog();
        String obstacle = removeReferencedKeys(keys, newest);
        Map<String, Long> versionsByKey = new HashMap<>();
        keys.forEach(key -> versionsByKey.put(key, previous.versionsByKey.getOrDefault(key, newest.version())));
        keys.retainAll(previous.versionsByKey.keySet());
        if (keys.stream().map(versionsByKey::get).anyMatch(Long.valueOf(newest.version())::equals)) {
            try {
                removeReferencedKeys(keys, catalogs.fenceCommits(newest.version()));
            } catch (LivemirrorException e) {
                return new Round(candidateKeys, versionsByKey, e.getMessage());
            }
        }
        for (String key : keys) {
            store.objectStore.delete(key);
            candidateKeys.remove(key);
            versionsByKey.remove(key);
        }
        return new Round(candidateKeys, versionsByKey, obstacle);
    }

    private PeerLeases.Query addEndpoint(PeerCalls calls) {
        var endpoint = calls.addEndpoint(
                LeaseQuery.class, LeasedKeys.class, query -> new LeasedKeys(listUsedKeys(query.requesterId)));
        return nodeIds -> endpoint.callNodes(nodeIds, new LeaseQuery(nodeId)).entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, response -> response.getValue().keys));
    }

    private void scheduleTask(PeriodicTask task, Duration interval) {
        task.scheduleTask(executor, interval, "delete unused table files");
    }

    /** Returns this node's files that {@code catalog} does not list, and closes all such files. */
    private Set<String> listUnlistedKeys(Catalog catalog) throws IOException {
        Set<String> listedKeys = Set.copyOf(catalog.getWorkspaces().listFileKeys());
        store.openFiles.retainFiles(listedKeys);
        Set<String> keys = new TreeSet<>(store.objectStore.list(
                catalog.nodes().headMap(nodeId).isEmpty()
                        ? TableFile.KEY_PREFIX
                        : TableFileStore.formatKeyPrefix(nodeId)));
        keys.removeIf(key -> listedKeys.contains(key) || belongsToPeer(key, nodeId, catalog));
        return keys;
    }

    /** Also removes the replaced files of each table that lacks a file, and then returns the reason. */
    private @Nullable String removeReferencedKeys(Set<String> keys, Catalog catalog) throws IOException {
        catalog.getWorkspaces().listFileKeys().forEach(keys::remove);
        keys.removeIf(key -> belongsToPeer(key, nodeId, catalog));
        if (keys.isEmpty()) {
            return null;
        }
        Set<String> storedKeys = Set.copyOf(store.objectStore.list(TableFile.KEY_PREFIX));
        String obstacle = null;
        for (WritableTable table : catalog.getWorkspaces().tables().values()) {
            for (TableFile file : table.files()) {
                if (!storedKeys.contains(file.key())
                        && keys.removeIf(key -> TableFileStore.parseFileTag(key).equals(table.formatFileTag()))) {
                    obstacle = "table \"%s\" lacks object %s; put that back, or truncate the table"
                            .formatted(table.getSchema().formatName(), file.key());
                }
            }
        }
        return obstacle;
    }

    private static boolean belongsToPeer(String key, int collectorId, Catalog catalog) {
        Matcher matcher = KEY_PATTERN.matcher(key);
        if (!matcher.matches()) {
            return true;
        }
        int writerId = Integer.parseInt(matcher.group(1));
        return writerId != collectorId && catalog.nodes().containsKey(writerId);
    }
}
