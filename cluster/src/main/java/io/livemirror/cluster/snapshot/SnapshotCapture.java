package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.storage.CheckpointArchive;
import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This node's part in making one pending snapshot ready. Every node runs the same steps, and holds the checkpoints of the sources that it leads. */
final class SnapshotCapture {
    private final NamedSnapshot snapshot;
    private final CatalogService catalogs;
    private final SnapshotObjects objects;
    private final CheckpointArchive archive;
    private final SourceHost host;
    private final SnapshotCompleteness.ProblemFinder problemFinder;
    private @Nullable Set<Integer> sourceIds;
    private boolean hasDefinitions;

    SnapshotCapture(
            NamedSnapshot snapshot,
            CatalogService catalogs,
            SnapshotObjects objects,
            CheckpointArchive archive,
            SourceHost host,
            SnapshotCompleteness.ProblemFinder problemFinder) {
        this.snapshot = snapshot;
        this.catalogs = catalogs;
        this.objects = objects;
        this.archive = archive;
        this.host = host;
        this.problemFinder = problemFinder;
    }

    static List<SourceDefinition> listActiveSources(Catalog catalog) {
        return SnapshotRules.selectSources(catalog, SnapshotOptions.DEFAULT);
    }

    /** Takes the steps that are possible now. */
    void advanceCapture() throws IOException {
        // This subscribes to the other nodes' watermarks, which an idle node does not receive.
        WatermarkView view = host.getWatermarks().getView();
        Catalog catalog = catalogs.getCatalog();
        if (SnapshotDefinitions.getCurrentMicros(catalog, view) < snapshot.timestampMicros()) {
            return;
        }
        Set<Integer> activeIds = SnapshotDefinitions.listActiveIds(catalog);
        Set<Integer> ids = sourceIds != null ? sourceIds : objects.proposeSources(snapshot.id(), activeIds);
        sourceIds = ids;
        SnapshotDefinitions definitions = new SnapshotDefinitions(objects);
        if (!hasDefinitions && ids.equals(activeIds)) {
            if (!definitions.tryProposeDefinitions(snapshot, catalog, view)) {
                return;
            }
        } else if (!hasDefinitions && !definitions.hasDefinitions(snapshot)) {
            recordOutcome(
                    snapshot.withFailure("a source was added or dropped before all sources had reached the timestamp"));
            return;
        }
        hasDefinitions = true;
        Set<Integer> pendingIds = objects.findSourcesWithoutCut(snapshot.id(), ids);
        if (!activeIds.containsAll(pendingIds)
                && !catalogs.refresh().sources().keySet().containsAll(pendingIds)) {
            recordOutcome(snapshot.withFailure("a source was dropped before it had written a checkpoint"));
        } else if (pendingIds.isEmpty()) {
            recordOutcome(new SnapshotCompleteness(archive, problemFinder).completeSnapshot(snapshot, objects));
        } else {
            for (Map.Entry<Integer, SourceSnapshot> newest :
                    listLedCheckpoints().entrySet()) {
                if (pendingIds.contains(newest.getKey())) {
                    captureSource(newest.getKey(), newest.getValue());
                }
            }
        }
    }

    private void captureSource(int sourceId, SourceSnapshot newest) throws IOException {
        SourceStore store = host.findStore(sourceId);
        if (store == null
                || !(newest.state().finished()
                        || newest.state().progress().watermarkMicros() >= snapshot.timestampMicros())) {
            return;
        }
        String name = newest.checkpointName();
        if (name != null) {
            boolean isNewest = archive.describeCheckpoint(sourceId, name).horizon() <= snapshot.timestampMicros();
            name = isNewest ? name : archive.findCheckpoint(sourceId, snapshot.timestampMicros());
            if (name == null) {
                recordLostHistory(sourceId);
                return;
            }
            List<String> keys = archive.describeCheckpoint(sourceId, name).keys();
            objects.writeHold(snapshot.id(), sourceId, name, keys);
            // No deletion has missed the hold if the checkpoint is still the newest, or still retained for the leases.
            if (!name.equals(
                    isNewest
                            ? listLedCheckpoints()
                                    .getOrDefault(sourceId, SourceSnapshot.EMPTY)
                                    .checkpointName()
                            : archive.findCheckpoint(sourceId, snapshot.timestampMicros()))) {
                return;
            }
            if (!Set.copyOf(objects.store().list("sources/" + sourceId + "/")).containsAll(keys)) {
                recordLostHistory(sourceId);
                return;
            }
        }
        long byteCount = store.getTableStatistics().stream()
                .mapToLong(table -> table.fileBytes() + table.indexRunBytes())
                .sum();
        objects.proposeCut(snapshot.id(), sourceId, new SnapshotObjects.Cut(name, byteCount));
    }

    private Map<Integer, SourceSnapshot> listLedCheckpoints() {
        return host.callNode(SourceNode::describeCheckpoints).stream()
                .collect(Collectors.toMap(
                        CheckpointReport::sourceId, report -> SourceEntryCodec.decodeSnapshot(report.snapshot())));
    }

    private void recordLostHistory(int sourceId) {
        SourceDefinition source = catalogs.getCatalog().sources().get(sourceId);
        recordOutcome(snapshot.withFailure("no checkpoint of source \"%s\" has the timestamp"
                .formatted(source == null ? sourceId : source.name())));
    }

    private void recordOutcome(NamedSnapshot outcome) {
        catalogs.update(editor -> {
            if (editor.getCatalog().snapshots().contains(snapshot)) {
                editor.putSnapshot(outcome);
            }
        });
    }
}
