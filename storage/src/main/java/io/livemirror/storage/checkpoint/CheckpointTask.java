package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.maintenance.FileWriteTask;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.PackWriter;
import io.livemirror.storage.maintenance.Task;
import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Captures a cut when it is created, and then flushes its write buffers and uploads its deletions and its manifest. */
final class CheckpointTask implements Task {
    private static final int INSTALL_STEP_FILE_COUNT = 32;

    private final SourceObjects objects;
    private final UploadTerm term;
    private final byte[] logPosition;
    private final long watermark;
    private final long horizon;
    private final long lastCommitTimestamp;
    private final long anomalyCount;
    private final long firstRetainedNumber;
    private final List<Integer> droppedTableIds;
    private final List<TableCut> cuts;
    private final List<TableSchema> emptyTables;
    private final List<FileWriteTask> flushes;
    private final CheckpointChain chain;
    private final DeferredChanges.Cut deferredCut;
    private final CommittedCheckpoints.@Nullable Predecessors predecessors;
    private final AttachmentObject attachment;
    private @Nullable ObjectName name;
    private int installedCount;
    private boolean areSnapshotsClosed;

    /** The checkpoint extends {@code chain}, and writes {@code movedFilesByTableId} again. */
    CheckpointTask(
            MaintenanceContext context,
            SourceTables tables,
            UploadTerm term,
            CheckpointChain chain,
            Map<Integer, List<RangeObject>> movedFilesByTableId,
            DeferredChanges.Cut deferredCut,
            CommittedCheckpoints.@Nullable Predecessors predecessors,
            byte[] logPosition) {
        this.predecessors = predecessors;
        this.deferredCut = deferredCut;
        this.chain = chain;
        this.logPosition = logPosition;
        SourceContext source = context.source();
        this.term = term;
        objects = source.objects();
        watermark = source.snapshots().getWatermark();
        horizon = source.snapshots().getHorizon();
        lastCommitTimestamp = tables.getLastCommitTimestamp();
        anomalyCount = tables.getAnomalyCount();
        firstRetainedNumber = context.jobs().getFirstUnfinishedNumber();
        droppedTableIds =
                source.snapshots().getDroppedTableIds().stream().sorted().toList();
        cuts = tables.getTables().stream()
                .map(table -> TableCut.captureTable(
                        source,
                        table,
                        context.role(),
                        term,
                        movedFilesByTableId.getOrDefault(table.getId(), List.of())))
                .toList();
        emptyTables = tables.listEmptyTables();
        flushes = cuts.stream().flatMap(cut -> cut.flushes().stream()).toList();
        attachment = new AttachmentObject(source);
    }

    ObjectName getName() {
        return Objects.requireNonNull(name);
    }

    CheckpointChain getChain() {
        return chain;
    }

    @Override
    public void prepare() throws IOException {
        List<Deferral> deferrals = deferredCut.uploadChanges(term);
        PackWriter.prepareFlushes(objects, term, flushes);
        chain.appendCut(cuts, emptyTables, horizon, watermark, lastCommitTimestamp);
        closeSnapshots();
        uploadLogPosition();
        Manifest manifest = new Manifest(
                watermark,
                horizon,
                lastCommitTimestamp,
                anomalyCount,
                firstRetainedNumber,
                chain.getDeletionNames(),
                chain.getListingNames(),
                Stream.concat(droppedTableIds.stream(), chain.getDroppedTableIds().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                List.of(),
                deferrals,
                predecessors,
                attachment.uploadContent(term));
        name = objects.uploadJson(manifest, manifest.chooseFormatVersion(), term, ObjectName.Kind.CHECKPOINT);
        // The first file has missed the deletions of all later uploads, which would make the install take milliseconds.
        flushes.forEach(FileWriteTask::copyNewDeletions);
    }

    private void uploadLogPosition() throws IOException {
        if (logPosition.length > 0) {
            try (ObjectOutput output = objects.createOutput()) {
                output.write(logPosition);
                output.writeTrailer();
                objects.uploadObject(output, term, ObjectName.Kind.POSITION);
            }
        }
    }

    private void closeSnapshots() {
        if (!areSnapshotsClosed) {
            areSnapshotsClosed = true;
            cuts.forEach(TableCut::closeSnapshots);
        }
    }

    @Override
    public void install() {
        // Each flush is complete by itself, so all are installed by continueInstall.
    }

    @Override
    public boolean continueInstall() {
        int end = Math.min(flushes.size(), installedCount + INSTALL_STEP_FILE_COUNT);
        while (installedCount < end) {
            flushes.get(installedCount).install();
            flushes.get(installedCount++).release();
        }
        return installedCount < flushes.size();
    }

    @Override
    public void release() {
        flushes.subList(installedCount, flushes.size()).forEach(Task::release);
        deferredCut.releaseObjects();
        closeSnapshots();
    }
}
