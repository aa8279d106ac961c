package io.livemirror.cluster.erasure;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableFile;
import io.livemirror.cluster.retention.ObjectRoot;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.retention.RetainedObjects;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.cluster.workspace.TableFileCollector;
import io.livemirror.cluster.workspace.TableFileErasure;
import io.livemirror.log.wal.WriteAheadLog;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.PurgeProgress;
import io.livemirror.storage.PurgeRequest;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's part of one {@link Erasure}. One thread at a time uses it, and may block. */
final class NodeErasure {
    private final CatalogService catalogs;
    private final ObjectStore objectStore;
    private final StorageEngine storage;
    private final SourceHost host;
    private final ErasureScope scope;
    private final TableFileErasure replacedTableFiles;
    /** Until all nodes have deleted the replaced files, an old transaction can rewrite one into a file that it then fails to commit. */
    private final TableFileErasure abandonedTableFiles;
    /** The purges whose obsolete objects have all been deleted. */
    private final Set<Map.Entry<Integer, Predicate<ObjectName>>> completedSelections = new HashSet<>();
    /** By source id, the last entry that can have an erased row. */
    private final Map<Integer, Long> lastIndexes = new HashMap<>();

    private final Map<Integer, RetainedObjects> retainedObjectsBySourceId = new HashMap<>();
    /** The sources that were dropped before the first request, and still have objects. */
    private @Nullable List<Integer> droppedSourceIds;

    private final Set<SourceStore> replayedStores = new HashSet<>();
    private @Nullable Catalog firstCatalog;
    private @Nullable BooleanSupplier haveUploadsEnded;
    private long erasureNumber;
    private boolean areLogsTruncated;
    private boolean isCacheErased;

    NodeErasure(
            CatalogService catalogs,
            ObjectStore objectStore,
            StorageEngine storage,
            SourceHost host,
            TableFileCollector tableFiles,
            ErasureScope scope) {
        this.catalogs = catalogs;
        this.objectStore = objectStore;
        this.storage = storage;
        this.host = host;
        this.scope = scope;
        replacedTableFiles = tableFiles.createErasure(scope::coversFileTag);
        abandonedTableFiles = tableFiles.createErasure(scope::coversFileTag);
    }

    Erasure.Response advanceErasure(Erasure.Request request) throws IOException {
        if (request.phase() == Erasure.Phase.OBJECTS) {
            String obstacle = replacedTableFiles.advanceErasure();
            return obstacle == null && scope.coversSources()
                    ? purgeStores(request)
                    : Erasure.Response.ofObstacle(obstacle);
        }
        haveUploadsEnded = haveUploadsEnded == null ? objectStore.watchRunningUploads() : haveUploadsEnded;
        Optional<String> obstacle = Optional.ofNullable(
                haveUploadsEnded.getAsBoolean() ? abandonedTableFiles.advanceErasure() : "its uploads have not ended");
        if (obstacle.isEmpty() && scope.coversSources()) {
            obstacle = host.callNode(node -> Optional.ofNullable(eraseLog(node, request)));
        }
        if (obstacle.isEmpty() && !isCacheErased) {
            objectStore.discardDeletedCopies(TableFile.KEY_PREFIX);
            if (scope.coversSources()) {
                objectStore.discardDeletedCopies("sources/");
                storage.deleteEarlierRowCopies();
            }

            isCacheErased = true;
        }
        return Erasure.Response.ofObstacle(obstacle.orElse(null));
    }

    private Erasure.Response purgeStores(Erasure.Request request) throws IOException {
        Catalog catalog = firstCatalog == null ? catalogs.refresh() : firstCatalog;
        firstCatalog = catalog;
        String obstacle = null;
        Map<Integer, String> cleanNames = new HashMap<>();
        Map<Integer, Predicate<ObjectName>> selections = new HashMap<>();
        for (Map.Entry<Integer, SourceStore> entry : host.getStores().entrySet()) {
            int sourceId = entry.getKey();
            SourceStore store = entry.getValue();
            if (!replayedStores.contains(store) && hasPendingDrop(store, catalog)) {
                obstacle = describeSource(sourceId, "it has not replayed the drop of a table");
                continue;
            }
            replayedStores.add(store);
            long timestampMicros = computeTimestamp(request, sourceId, store.getWatermark());
            PurgeProgress progress = store.requestPurge(new PurgeRequest(
                    request.id(),
                    scope.tableIds(),
                    timestampMicros,
                    ObjectName.parseName(request.cleanNames().getOrDefault(sourceId, ""))));
            obstacle = progress.obstacle() == null ? obstacle : describeSource(sourceId, progress.obstacle());
            if (progress.obstacle() != null && store.getHorizon() < timestampMicros && needsActivation(sourceId)) {
                obstacle = describeSource(
                        sourceId, "it is staged, and no active source advances the horizon; activate or drop it");
            }
            if (progress.firstCleanName() != null) {
                cleanNames.put(sourceId, progress.firstCleanName().toString());
            }
            if (progress.isObsolete() != null) {
                selections.put(sourceId, progress.isObsolete());
            }
        }
        listDroppedSourceIds(catalog).forEach(sourceId -> selections.put(sourceId, _ -> true));
        Set<String> snapshotNames = new HashSet<>();
        for (Map.Entry<Integer, Predicate<ObjectName>> selection : selections.entrySet()) {
            ObjectInventory inventory = storage.getInventory(selection.getKey());
            if (obstacle != null || completedSelections.contains(selection)) {
                continue;
            }
            if (inventory.listObjects().stream().noneMatch(selection.getValue())) {
                completedSelections.add(Map.Entry.copyOf(selection));
            } else if (listUnreferencedObjects(selection.getKey()).stream().anyMatch(selection.getValue())) {
                obstacle = describeSource(
                        selection.getKey(),
                        "its replaced files have not been deleted; see system.pins for their readers");
            } else {
                obstacle = collectHolders(selection.getKey(), selection.getValue(), snapshotNames);
            }
        }
        return new Erasure.Response(
                obstacle,
                cleanNames,
                obstacle == null ? selections.keySet() : Set.of(),
                !snapshotNames.isEmpty(),
                snapshotNames);
    }

    private static boolean hasPendingDrop(SourceStore store, Catalog catalog) {
        return store.getTableStatistics().stream()
                .map(TableStatistics::tableId)
                .anyMatch(id ->
                        id < catalog.nextId() && !catalog.tables().containsKey(id) && store.findSchema(id) != null);
    }

    /** Also starts their deletion, which no replica may be left to do. */
    private List<Integer> listDroppedSourceIds(Catalog catalog) throws IOException {
        if (droppedSourceIds == null) {
            List<Integer> sourceIds = storage.getDroppedSources().listSourceIds().stream()
                    .filter(id -> id < catalog.nextId() && !catalog.sources().containsKey(id))
                    .toList();
            droppedSourceIds = host.callNode(node -> {
                sourceIds.forEach(node::deleteDroppedSource);
                return sourceIds;
            });
        }
        return droppedSourceIds;
    }

    /** Adds the snapshots that keep obsolete objects to {@code snapshotNames}. Returns an obstacle if a backup keeps some, because that will end. */
    private @Nullable String collectHolders(int sourceId, Predicate<ObjectName> isObsolete, Set<String> snapshotNames)
            throws IOException {
        Set<String> names = new HashSet<>();
        for (ObjectRoot root : new ObjectRoots(storage)
                .listSourceRoots(catalogs.getCatalog(), sourceId)
                .reversed()) {
            if (root.listKeys().stream()
                    .flatMap(key -> Stream.ofNullable(ObjectName.parseKey(sourceId, key)))
                    .anyMatch(isObsolete)) {
                if (root.kind() == ObjectRoot.Kind.HOLD) {
                    return describeSource(sourceId, "a running backup holds its replaced files, in " + root.name());
                }
                names.add(root.name());
            }
        }
        snapshotNames.addAll(names);
        return names.isEmpty() ? describeSource(sourceId, "its replaced files have not been deleted") : null;
    }

    private List<ObjectName> listUnreferencedObjects(int sourceId) throws IOException {
        List<ObjectName> names = storage.getInventory(sourceId).listObjects();
        return retainedObjectsBySourceId
                .computeIfAbsent(sourceId, _ -> new RetainedObjects(new ObjectRoots(storage), sourceId))
                .selectUnreferenced(catalogs, new ObjectInventory.DeletionCandidates(names, false, 0))
                .names();
    }

    /** Runs on the log thread, and returns the obstacle. */
    private @Nullable String eraseLog(SourceNode node, Erasure.Request request) {
        WriteAheadLog wal = node.getLog().getWal();
        List<MemberReport> members = node.describeLogs();
        if (erasureNumber == 0) {
            for (MemberReport member : members) {
                if (member.watermarkMicros() < computeTimestamp(request, member.sourceId(), member.watermarkMicros())
                        && !member.finished()) {
                    return describeSource(member.sourceId(), "its log has not caught up");
                }
            }
            members.forEach(member -> lastIndexes.put(member.sourceId(), member.lastIndex()));
            erasureNumber = wal.startErasure();
        }
        if (wal.continueErasure(erasureNumber)) {
            if (areLogsTruncated) {
                return null;
            }
            // A group can have copied its entries to a newer file instead of truncating them.
            areLogsTruncated = members.stream()
                    .allMatch(member -> node.getLog()
                            .hasTruncated(
                                    member.sourceId(),
                                    Math.min(member.lastIndex(), lastIndexes.getOrDefault(member.sourceId(), 0L))));
            erasureNumber = wal.startErasure();
        }
        return "its log waits for a checkpoint of each source";
    }

    /** Returns the timestamp up to which a replica at {@code watermarkMicros} erases. A staged source may never reach that of the scope. */
    private long computeTimestamp(Erasure.Request request, int sourceId, long watermarkMicros) {
        SourceDefinition source = catalogs.getCatalog().sources().get(sourceId);
        return source != null && source.staged()
                ? Math.min(scope.timestampMicros(), Math.max(watermarkMicros, request.getStagedTimestamp(sourceId)))
                : scope.timestampMicros();
    }

    /** Only the active sources that are not finished advance the horizon. */
    private boolean needsActivation(int sourceId) {
        Map<Integer, SourceDefinition> sources = catalogs.getCatalog().sources();
        SourceDefinition source = sources.get(sourceId);
        return source != null
                && source.staged()
                && sources.values().stream().allMatch(other -> other.staged() || other.finished());
    }

    private String describeSource(int sourceId, String obstacle) {
        SourceDefinition source = catalogs.getCatalog().sources().get(sourceId);
        return (source == null ? "a dropped source" : "source \"" + source.name() + '"') + ": " + obstacle;
    }
}
