package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.history.DeletionChain;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.maintenance.FilePlanner;
import io.livemirror.storage.maintenance.FileWriteTask;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one table at a checkpoint's cut. Capturing it copies no rows and no history.
 *
 * @param flushes write the row groups that are not yet in a file that the checkpoint may reference
 */
record TableCut(
        TableSchema schema,
        long nextRowId,
        List<TableEpoch> epochs,
        HistorySnapshot insertions,
        List<Group> groups,
        List<RangeObject> runs,
        List<FileWriteTask> flushes,
        @Nullable TableCorruption corruption) {
    /** A row group with its deletions up to the cut. If it {@code isFlushed}, the checkpoint has a new file in its place. */
    record Group(RowGroup group, DeletionChain.Snapshot deletions, boolean isFlushed) {}

    static TableCut captureTable(SourceContext context, TableStore table, UploaderRole role, UploadTerm term) {
        table.sealBuffer();
        List<List<RowGroup>> plans = new FilePlanner(
                        table, context.configuration(), context.snapshots().getHorizon())
                .planFlushes(group -> !role.isReferenceable(group.getObject()));
        Set<RowGroup> flushedGroups = new HashSet<>();
        plans.forEach(flushedGroups::addAll);
        return new TableCut(
                table.getSchema(),
                table.getNextRowId(),
                table.getVersion().epochs(),
                table.getTimeline().openSnapshot(),
                table.getGroups().stream()
                        .map(group ->
                                new Group(group, group.getChain().openChainSnapshot(), flushedGroups.contains(group)))
                        .toList(),
                Arrays.stream(table.getVersion().runs())
                        .map(IndexRun::getObject)
                        .filter(role::isReferenceable)
                        .map(Objects::requireNonNull)
                        .toList(),
                plans.stream()
                        .map(sources -> new FileWriteTask(context, table, sources, role, term))
                        .toList(),
                context.snapshots().getCorruptions().get(table.getId()));
    }

    void closeSnapshots() {
        insertions.close();
        groups.forEach(captured -> captured.deletions.close());
    }

    /** Returns the table's entry in the manifest. The flushes must have been prepared. */
    Manifest.Table describeTable() {
        List<RangeObject> files = new ArrayList<>();
        for (Group captured : groups) {
            if (!captured.isFlushed) {
                files.add(Objects.requireNonNull(captured.group.getObject()));
            }
        }
        for (FileWriteTask flush : flushes) {
            RowGroup target = flush.getTarget();
            if (target != null) {
                files.add(Objects.requireNonNull(target.getObject()));
            }
        }
        files.sort(Comparator.comparingLong(RangeObject::firstRowId));
        return new Manifest.Table(
                schema, nextRowId, epochs, files, runs, corruption == null ? null : corruption.object());
    }
}
