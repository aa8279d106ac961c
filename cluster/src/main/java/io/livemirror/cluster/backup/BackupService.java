package io.livemirror.cluster.backup;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.StoredUrls;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.cluster.retention.ObjectRoot;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.snapshot.SnapshotDefinitions;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.workspace.FileLease;
import io.livemirror.cluster.workspace.TableFileStore;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's side of {@code livemirror backup}: the command polls for a cut, reads its objects and ends it. Thread-safe. */
public final class BackupService implements AutoCloseable {
    /** A read returns this many bytes, and fewer only at the end of the object. */
    public static final int CHUNK_BYTES = 1 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);

    private static final Duration HORIZON_HOLD = Duration.ofSeconds(15);
    /** How long a backup looks for a cut at which every table is valid. */
    private static final Duration VALID_SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);
    /** A backup whose command is silent for this long fails, so that it retains no garbage for ever. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private record CheckpointQuery(boolean holdsHorizon) {}

    private record CheckpointReports(List<CheckpointReport> reports) {}

    /** What the command may read. */
    private record Content(byte[] catalog, Set<String> keys) {}

    private static final class Backup {
        final CutSelection selection;
        final FileLease lease;
        /** Those at the start. A later one could have checkpoints after the backup's cut. */
        final List<NamedSnapshot> snapshots;

        final long startNanos = System.nanoTime();
        volatile @Nullable Content content;
        /** The nodes that answered the last poll, if it found every leader. Each other node would delay a poll by 3 s. */
        @Nullable
        Set<Integer> responsiveNodeIds;

        volatile long requestNanos = System.nanoTime();

        Backup(List<NamedSnapshot> snapshots, CutSelection selection, FileLease lease) {
            this.snapshots = snapshots;
            this.lease = lease;
            this.selection = selection;
        }
    }

    private final CatalogService catalogs;
    private final ObjectStore objectStore;
    private final StorageEngine storage;
    private final CheckpointHolds holds;
    private final TableFileStore tableFiles;
    private final PeerCalls.Endpoint<CheckpointQuery, CheckpointReports> queries;
    private final Map<UUID, Backup> backups = new ConcurrentHashMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("backup-holds").factory());

    public BackupService(
            CatalogService catalogs,
            ObjectStore objectStore,
            StorageEngine storage,
            PeerCalls calls,
            SourceHost host,
            TableFileStore tableFiles) {
        this.tableFiles = tableFiles;
        this.catalogs = catalogs;
        this.objectStore = objectStore;
        this.storage = storage;
        holds = new CheckpointHolds(objectStore, calls.getLocalNodeId());
        queries = calls.addEndpoint(
                CheckpointQuery.class,
                CheckpointReports.class,
                query -> host.callNode(node -> {
                    node.holdHorizon(query.holdsHorizon() ? HORIZON_HOLD : Duration.ZERO);
                    return new CheckpointReports(node.describeCheckpoints());
                }));
        var _ = executor.scheduleWithFixedDelay(this::deleteUnusedHolds, 0, 1, TimeUnit.MINUTES);
    }

    /** Starts the backup {@code backupId}, or continues to choose its cut. */
    public synchronized BackupProgress pollCut(UUID backupId) throws IOException {
        backups.computeIfAbsent(
                backupId,
                _ -> new Backup(
                        catalogs.refresh().snapshots(),
                        new CutSelection(
                                backupId,
                                catalogs.refresh(),
                                (sourceId, name) -> storage.getInventory(sourceId)
                                        .describeCheckpoint(
                                                name,
                                                catalogs.getCatalog()
                                                        .streamHeldSnapshots()
                                                        .toArray()),
                                holds),
                        tableFiles.openLease()));
        Backup backup = renewBackup(backupId);
        if (System.nanoTime() - backup.startNanos > VALID_SNAPSHOT_TIMEOUT.toNanos()) {
            backup.selection.acceptRefusedSnapshots();
        }
        Map<Integer, CheckpointReports> responses = queries.callNodes(
                Objects.requireNonNullElse(
                        backup.responsiveNodeIds, catalogs.getCatalog().nodes().keySet()),
                new CheckpointQuery(true));
        Map<Integer, CheckpointReport> reports = selectReports(responses);
        // Read after the reports, so that it is at least as new as the catalog of every checkpoint.
        Catalog catalog = catalogs.refresh();
        backup.lease.setTables(catalog.getWorkspaces().tables().values());
        backup.responsiveNodeIds =
                reports.keySet().containsAll(catalog.sources().keySet()) ? responses.keySet() : null;
        String obstacle = backup.selection.addReports(catalog, reports, sourceId -> queryLeader(responses, sourceId));
        if (obstacle != null) {
            return new BackupProgress(null, obstacle);
        }
        CatalogEditor editor = new CatalogEditor(catalog);
        Map<String, byte[]> pendingObjects =
                new SnapshotDefinitions(new SnapshotObjects(objectStore)).prepareBackup(editor, catalogs);
        byte[] encodedCatalog = CatalogStore.encodeCatalog(editor.getCatalog());
        SnapshotContents snapshots = tryHoldSnapshots(backupId, backup.snapshots, catalog);
        if (snapshots == null) {
            return new BackupProgress(null, "named snapshots keep being dropped");
        }
        BackupManifest manifest = new BackupManifest(
                catalog.identity().incarnationId(),
                new byte[0],
                backup.selection.computeCutMicros(catalog),
                backup.selection.listSourceCuts(),
                readSmallObjects(catalog, pendingObjects),
                List.copyOf(snapshots.keys()));
        if (!catalogs.refresh().sources().equals(catalog.sources())) {
            return new BackupProgress(null, "the sources keep changing");
        }
        backup.content = new Content(encodedCatalog, Set.copyOf(manifest.listKeys(catalog)));
        queries.callNodes(responses.keySet(), new CheckpointQuery(false));
        return new BackupProgress(manifest, "");
    }

    public byte[] readChunk(UUID backupId, String key, long offset) throws IOException {
        Content content = renewBackup(backupId).content;
        boolean isCatalog = key.equals(BackupManifest.CATALOG_KEY);
        if (content == null || !(isCatalog || content.keys.contains(key)) || offset < 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "key=%s offset=%d is not part of backup %s".formatted(key, offset, backupId));
        }
        if (isCatalog) {
            int start = (int) Math.min(offset, content.catalog.length);
            return Arrays.copyOfRange(
                    content.catalog, start, start + Math.min(CHUNK_BYTES, content.catalog.length - start));
        }
        try {
            return objectStore.getRange(key, offset, CHUNK_BYTES);
        } catch (NoSuchFileException e) {
            for (ObjectRoot root : new ObjectRoots(storage).listRoots(catalogs.getCatalog())) {
                if (root.listKeys().contains(key)) {
                    throw root.explainDamage(UnreadableFileException.createMissing(key));
                }
            }
            throw e;
        }
    }

    public void endBackup(UUID backupId) {
        removeBackup(backupId);
        deleteUnusedHolds();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void removeBackup(UUID backupId) {
        Backup backup = backups.remove(backupId);
        if (backup != null) {
            backup.lease.close();
        }
    }

    private Backup renewBackup(UUID backupId) {
        Backup backup = backups.get(backupId);
        if (backup == null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the node has restarted, or the backup was idle for %d minutes; run the command again"
                            .formatted(IDLE_TIMEOUT.toMinutes()));
        }
        backup.requestNanos = System.nanoTime();
        return backup;
    }

    /** Asks only the nodes that led {@code sourceId} in {@code responses}. */
    private @Nullable CheckpointReport queryLeader(Map<Integer, CheckpointReports> responses, int sourceId)
            throws IOException {
        List<Integer> leaderIds = responses.entrySet().stream()
                .filter(entry -> entry.getValue().reports().stream().anyMatch(report -> report.sourceId() == sourceId))
                .map(Map.Entry::getKey)
                .toList();
        return selectReports(queries.callNodes(leaderIds, new CheckpointQuery(true)))
                .get(sourceId);
    }

    private static Map<Integer, CheckpointReport> selectReports(Map<Integer, CheckpointReports> responses) {
        return responses.values().stream()
                .flatMap(response -> response.reports().stream())
                .collect(Collectors.toMap(
                        CheckpointReport::sourceId,
                        report -> report,
                        BinaryOperator.maxBy(Comparator.comparingLong(CheckpointReport::savedWatermarkMicros)
                                .thenComparingLong(CheckpointReport::savedSequence))));
    }

    /** Holds the ready {@code snapshots} that {@code catalog} has, and returns their objects, or null if one was dropped first. */
    private @Nullable SnapshotContents tryHoldSnapshots(UUID backupId, List<NamedSnapshot> snapshots, Catalog catalog)
            throws IOException {
        List<NamedSnapshot> included = snapshots.stream()
                .filter(snapshot ->
                        snapshot.state() == NamedSnapshot.State.READY && hasSnapshots(catalog, List.of(snapshot)))
                .toList();
        try {
            SnapshotContents contents = SnapshotContents.readContents(new ObjectRoots(storage), included);
            contents.writeHolds(holds, backupId);
            return hasSnapshots(catalogs.refresh(), included) ? contents : null;
        } catch (NoSuchFileException | UnreadableFileException e) {
            if (hasSnapshots(catalogs.refresh(), included)) {
                throw e;
            }
            return null;
        }
    }

    private static boolean hasSnapshots(Catalog catalog, List<NamedSnapshot> snapshots) {
        return snapshots.stream().allMatch(snapshot -> {
            NamedSnapshot current = NamedSnapshot.findById(catalog, snapshot.id());
            return current != null && current.state() == NamedSnapshot.State.READY;
        });
    }

    private Map<String, byte[]> readSmallObjects(Catalog catalog, Map<String, byte[]> pendingObjects)
            throws IOException {
        Map<String, byte[]> objects = new TreeMap<>(pendingObjects);
        Set<String> saltKeys = StoredUrls.listSaltKeys(catalog);
        for (String prefix : BackupManifest.CONNECTOR_PREFIXES) {
            for (String key : objectStore.list(prefix)) {
                // A restored cluster would never delete the salt of a discarded URL.
                if (prefix.equals(StoredUrls.SALT_KEY_PREFIX) && !saltKeys.contains(key)) {
                    continue;
                }
                try {
                    objects.put(key, objectStore.get(key));
                } catch (NoSuchFileException e) {
                    LOGGER.debug("Object {} was deleted since it was listed", key);
                }
            }
        }
        return objects;
    }

    private void deleteUnusedHolds() {
        backups.forEach((backupId, backup) -> {
            if (System.nanoTime() - backup.requestNanos > IDLE_TIMEOUT.toNanos()) {
                removeBackup(backupId);
            }
        });
        try {
            holds.deleteUnusedHolds(catalogs.getCatalog(), backups.keySet());
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the holds of ended backups: {}", e.toString());
        }
    }
}
