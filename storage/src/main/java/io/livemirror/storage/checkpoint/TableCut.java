package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.history.DeletionLog;
import io.livemirror.storage.history.HistorySnapshot;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.maintenance.FilePlanner;
import io.livemirror.storage.maintenance.FileWriteTask;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one table at a checkpoint's cut. Capturing it visits only the row groups that it flushes.
 *
 * @param flushes write the row groups that are not yet in a file that the checkpoint may reference
 */
record TableCut(
        TableSchema schema,
        long nextRowId,
        TableVersion version,
        HistorySnapshot insertions,
        DeletionLog.Cut deletions,
        List<RangeObject> runs,
        List<FileWriteTask> flushes,
        @Nullable TableCorruption corruption) {
    /** {@code movedFiles} are written again, if the table still has them. */
    static TableCut captureTable(
            SourceContext context, TableStore table, UploaderRole role, UploadTerm term, List<RangeObject> movedFiles) {
        table.sealBuffer();
        TableVersion version = table.getVersion();
        List<RowGroup> pending = role.listUnreferenceableGroups(table);
        for (RangeObject file : movedFiles) {
            RowGroup group = version.groups().findGroup(file.firstRowId());
            if (group != null
                    && file.equals(group.getObject())
                    && role.isReferenceable(file)
                    && !table.isDamaged(group)) {
                pending.add(group);
            }
        }
        pending.sort(RowGroupList.ORDER);
        List<FileWriteTask> flushes = new ArrayList<>();
        if (!pending.isEmpty()) {
            FilePlanner.createPlanner(context, table, false)
                    .planFlushes(pending)
                    .forEach(sources -> flushes.add(new FileWriteTask(context, table, sources, role, term)));
        }
        List<RangeObject> runs = table.getIncompleteRuns().listObjects();
        runs.removeIf(segment -> !role.isReferenceable(segment));
        for (IndexRun run : version.runs()) {
            if (role.isRunReferenceable(run)) {
                runs.addAll(run.getObjects());
            }
        }
        return new TableCut(
                table.getSchema(),
                table.getNextRowId(),
                version,
                table.getTimeline().openSnapshot(),
                table.getTracker().getDeletions().openCut(),
                runs,
                flushes,
                context.snapshots().getCorruptions().get(table.getId()));
    }

    void closeSnapshots() {
        insertions.close();
        deletions.entries().close();
    }

    /** The flushes must have been prepared. */
    ListedTable describeTable() {
        RowGroupList files = version.groups();
        for (FileWriteTask flush : flushes) {
            files = flush.applyReplacement(files);
        }
        return new ListedTable(
                schema, nextRowId, version.epochs(), files, runs, corruption == null ? null : corruption.object());
    }
}
