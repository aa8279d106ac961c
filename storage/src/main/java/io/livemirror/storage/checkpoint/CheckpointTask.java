package io.livemirror.storage.checkpoint;

import io.livemirror.storage.maintenance.FileWriteTask;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.Task;
import io.livemirror.storage.object.Envelope;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Captures a cut when it is created, and then flushes its write buffers and uploads its deletions and its manifest. */
final class CheckpointTask implements Task {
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
    private final List<FileWriteTask> flushes;
    private final OptionalLong previousWatermark;
    private DeletionObjectChain chain;
    private @Nullable ObjectName name;

    /** The checkpoint extends {@code previous}, or starts a new chain if that is null or has outgrown its base. */
    CheckpointTask(
            MaintenanceContext context,
            SourceTables tables,
            UploadTerm term,
            @Nullable DeletionObjectChain previous,
            byte[] logPosition) {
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
                .map(table -> TableCut.captureTable(source, table, context.role(), term))
                .toList();
        flushes = cuts.stream().flatMap(cut -> cut.flushes().stream()).toList();
        if (previous == null || previous.needsNewBase(horizon)) {
            previousWatermark = OptionalLong.empty();
            chain = DeletionObjectChain.createEmpty(watermark, lastCommitTimestamp);
        } else {
            previousWatermark = OptionalLong.of(previous.watermark());
            chain = previous.advanceTo(watermark, lastCommitTimestamp);
        }
    }

    ObjectName getName() {
        return Objects.requireNonNull(name);
    }

    DeletionObjectChain getChain() {
        return chain;
    }

    @Override
    public void prepare() throws IOException {
        uploadDeletions();
        for (FileWriteTask flush : flushes) {
            flush.prepare();
        }
        uploadLogPosition();
        Manifest manifest = new Manifest(
                watermark,
                horizon,
                lastCommitTimestamp,
                anomalyCount,
                firstRetainedNumber,
                chain.names(),
                droppedTableIds,
                cuts.stream().map(TableCut::describeTable).toList());
        try (ObjectOutput output = objects.createOutput()) {
            output.write(Envelope.encodeJson(manifest));
            name = objects.uploadObject(output, term, ObjectName.Kind.CHECKPOINT);
        }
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

    private void uploadDeletions() throws IOException {
        try (ObjectOutput output = objects.createOutput()) {
            DeletionObjectWriter writer = new DeletionObjectWriter(output, horizon, previousWatermark);
            for (TableCut cut : cuts) {
                writer.writeTable(cut);
            }
            if (writer.finishObject()) {
                chain = chain.appendObject(
                        objects.uploadObject(output, term, ObjectName.Kind.DELETIONS), output.getPosition());
            }
        }
    }

    @Override
    public void install() {
        flushes.forEach(Task::install);
    }

    @Override
    public void release() {
        flushes.forEach(Task::release);
        cuts.forEach(TableCut::closeSnapshots);
    }
}
