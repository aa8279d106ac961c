package io.livemirror.storage.maintenance;

import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.FileSplitter;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the rows of sealed row groups that are not deleted at the horizon as one file: a flush, rewrite or merge. */
public final class FileWriteTask extends RowGroupReplacement {
    private final TableSchema schema;
    private final UploaderRole role;
    private final @Nullable UploadTerm term;
    private final Map<Integer, SymbolTable> symbolsByColumnId;
    private final boolean isRewrite;
    private final boolean keepsStoredSchema;
    private @Nullable RangeObject packedFile;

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
        symbolsByColumnId = role.isPurging() ? DataFileWriter.NEW_SYMBOLS : table.getSymbolsByColumnId();
        keepsStoredSchema = table.mustKeepSchema(sources.getFirst());
        isRewrite = sources.stream().noneMatch(RowGroup::isInMemory);
    }

    @Nullable
    UploadTerm getTerm() {
        return term;
    }

    /** Returns the size of the rows that the file will have, as they are stored now. */
    public long estimateBytes() {
        long byteCount = 0;
        for (RowGroup source : sources) {
            byteCount += source.estimateBytes(source.countUndeletedRows(timestamp));
        }
        return byteCount;
    }

    /** Appends the file to {@code output}, unless it would have no rows or must be split, and returns whether it has. */
    public boolean writeFile(ObjectOutput output) throws IOException {
        List<RowSelection> selections = selectRows();
        try {
            return FileSplitter.findSplitRowIds(chooseSchema(selections), selections).length == 0
                    && writeRows(output, selections);
        } finally {
            RowSelection.closeAll(selections);
        }
    }

    private List<RowSelection> selectRows() {
        return sources.stream()
                .map(source -> source.selectUndeletedRows(timestamp, source.getFirstRowId()))
                .toList();
    }

    private TableSchema chooseSchema(List<RowSelection> selections) {
        return keepsStoredSchema ? selections.getFirst().data().getStoredSchema(schema) : schema;
    }

    private boolean writeRows(ObjectOutput output, List<RowSelection> selections) throws IOException {
        int rowCount = selections.stream().mapToInt(RowSelection::getRowCount).sum();
        if (rowCount == 0) {
            return false;
        }
        try {
            FileData.writeFile(
                    output, chooseSchema(selections), symbolsByColumnId, allowsRecords(rowCount), selections);
        } finally {
            context.budget().getSymbolBudget().recordWrite(table.getSymbolsByColumnId());
        }
        return true;
    }

    /** Records cost a third more bytes, and gain nothing while a node has all its rows in memory. */
    private boolean allowsRecords(int rowCount) {
        return context.hasFeatureLevel5().get()
                && rowCount >= context.configuration().getMinRecordRowCount()
                && context.budget().getBufferPool().isSmallerThanFiles();
    }

    /** States, before {@link #prepare}, that the result of {@link #writeFile} has been uploaded in a pack. */
    public void setPack(ObjectName name, RangeObject.Slice slice) {
        packedFile = new RangeObject(name, getFirstRowId(), getEndRowId(), timestamp, slice, null);
    }

    private long getFirstRowId() {
        return sources.getFirst().getFirstRowId();
    }

    private long getEndRowId() {
        return sources.getLast().getEndRowId();
    }

    @Override
    protected void createTargets(Consumer<RowGroup> consumer) throws IOException {
        if (packedFile != null) {
            consumer.accept(openUploadedFile(packedFile));
            return;
        }
        List<RowSelection> selections = selectRows();
        try {
            long firstRowId = getFirstRowId();
            for (long splitRowId : FileSplitter.findSplitRowIds(chooseSchema(selections), selections)) {
                createTarget(selections, firstRowId, splitRowId, consumer);
                firstRowId = splitRowId;
            }
            createTarget(selections, firstRowId, getEndRowId(), consumer);
        } finally {
            RowSelection.closeAll(selections);
        }
    }

    private void createTarget(
            List<RowSelection> selections, long firstRowId, long endRowId, Consumer<RowGroup> consumer)
            throws IOException {
        SourceObjects objects = context.objects();
        try (ObjectOutput output =
                objects.createOutput(term == null ? DiskSpace.Use.BUFFER_SPILLS : DiskSpace.Use.UPLOADS)) {
            if (!writeRows(
                    output,
                    selections.stream()
                            .map(selection -> selection.selectRange(firstRowId, endRowId))
                            .toList())) {
                return;
            }
            if (term == null) {
                output.setSpillKind("flush");
                FileData file = FileData.openLocally(objects, output, "spill of sourceId=" + context.sourceId());
                consumer.accept(RowGroup.createForFile(file, firstRowId, endRowId, null));
            } else {
                ObjectName name =
                        objects.uploadObject(output, term, isRewrite ? ObjectName.Kind.REWRITE : ObjectName.Kind.FLUSH);
                consumer.accept(openUploadedFile(new RangeObject(name, firstRowId, endRowId, timestamp)));
            }
        }
    }

    private RowGroup openUploadedFile(RangeObject object) throws IOException {
        FileData file = FileData.openFile(context.objects(), object, Caching.IMMEDIATE);
        return RowGroup.createForFile(file, object.firstRowId(), object.endRowId(), object);
    }

    @Override
    protected void recordInstall(RowGroup installed) {
        table.getCounters().recordInstall(isRewrite, installed.getData().getByteSize());
        role.recordUpload(table.getId(), installed.getObject());
    }
}
