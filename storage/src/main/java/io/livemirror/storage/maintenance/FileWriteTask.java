package io.livemirror.storage.maintenance;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of sealed row groups that are not deleted at the horizon as one file: a flush, rewrite or merge. */
public final class FileWriteTask extends RowGroupReplacement {
    private final TableSchema schema;
    private final UploaderRole role;
    private final @Nullable UploadTerm term;
    private final boolean isRewrite;

    /** The file is uploaded in {@code term}, or kept on the local disk if that is null. */
    public FileWriteTask(
            SourceContext context,
            TableStore table,
            List<RowGroup> sources,
            UploaderRole role,
            @Nullable UploadTerm term) {
        super(context, table, sources);
        this.role = role;
        this.term = term;
        schema = table.getSchema();
        isRewrite = sources.stream().noneMatch(RowGroup::isInMemory);
    }

    @Override
    protected @Nullable RowGroup createTarget() throws IOException {
        List<RowSelection> selections = sources.stream()
                .map(source -> source.selectUndeletedRows(timestamp, source.getFirstRowId()))
                .toList();
        try (ObjectOutput output = context.objects().createOutput()) {
            if (selections.stream().allMatch(selection -> selection.getRowCount() == 0)) {
                return null;
            }
            FileData.writeFile(output, schema, selections);
            return storeFile(
                    output,
                    sources.getFirst().getFirstRowId(),
                    sources.getLast().getEndRowId());
        } finally {
            RowSelection.closeAll(selections);
        }
    }

    private RowGroup storeFile(ObjectOutput output, long firstRowId, long endRowId) throws IOException {
        if (term == null) {
            FileData file = FileData.openLocally(context.objects(), output, "spill of sourceId=" + context.sourceId());
            return RowGroup.createForFile(file, firstRowId, endRowId, timestamp, null);
        }
        SourceObjects objects = context.objects();
        ObjectName name =
                objects.uploadObject(output, term, isRewrite ? ObjectName.Kind.REWRITE : ObjectName.Kind.FLUSH);
        RangeObject object = new RangeObject(name, firstRowId, endRowId, timestamp);
        return RowGroup.createForFile(
                FileData.openObject(objects, name, Caching.IMMEDIATE), firstRowId, endRowId, timestamp, object);
    }

    @Override
    protected void recordInstall(RowGroup installed) {
        table.getCounters().recordInstall(isRewrite, installed.getData().getByteSize());
        role.recordUpload(table.getId(), installed.getObject());
    }
}
