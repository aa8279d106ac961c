package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFile;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.objectstore.PartialMapping.Download;
import io.livemirror.storage.memory.Mapping;
import io.livemirror.storage.memory.NativeMemory;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rows in a mapped data file. Two sections of the file hold their row ids and their schema version. */
public final class FileData extends RowData {
    private static final int ROW_IDS_SECTION = 1;
    private static final int SCHEMA_VERSION_SECTION = 2;

    private final Mapping mapping;
    private final DataFile file;
    private final RowIdMap rowIds;
    private final int schemaVersion;

    /** Opens the file in {@code mapping}, which it then owns. */
    public FileData(Mapping mapping, String name) {
        this(mapping, name, _ -> {});
    }

    private FileData(Mapping mapping, String name, Consumer<UnreadableFileException> damageListener) {
        this.mapping = mapping;
        // A page fault normally reads megabytes around it, which suits only the columns.
        NativeMemory.adviseSegment(mapping.getSegment(), NativeMemory.Advice.RANDOM_ACCESS);
        file = DataFile.open(mapping.getSegment(), mapping.getContent(), name, damageListener);
        long columnBytes = file.getSectionOffset(ROW_IDS_SECTION);
        // Without this, verifying the row ids would wait for the disk once per page.
        NativeMemory.loadSegment(mapping.getSegment().asSlice(columnBytes));
        rowIds = RowIdMap.openMap(file.readSection(ROW_IDS_SECTION));
        schemaVersion = file.readSection(SCHEMA_VERSION_SECTION).get(Layouts.INT, 0);
        // The page that the columns share with the row ids stays marked for random access.
        NativeMemory.adviseSegment(
                mapping.getSegment().asSlice(0, columnBytes & -NativeMemory.OS_PAGE_BYTES),
                NativeMemory.Advice.NORMAL_ACCESS);
    }

    /** Opens an object. The cache of a remote store may evict its columns whenever they have no reader. */
    public static FileData openObject(SourceObjects objects, ObjectName name, Download download) throws IOException {
        return objects.openOnDemand(name, download, mapping -> {
            FileData data = new FileData(mapping, objects.formatKey(name), objects::recordDamage);
            mapping.getContent().allowEviction(data.file.getSectionOffset(ROW_IDS_SECTION), data::mayHaveReaders);
            return data;
        });
    }

    /** Writes {@code selections}, which hold at least one row, as one data file with the columns of {@code schema}. */
    public static void writeFile(OutputStream output, TableSchema schema, List<RowSelection> selections)
            throws IOException {
        long[] rowIds =
                new long[selections.stream().mapToInt(RowSelection::getRowCount).sum()];
        int rowCount = 0;
        for (RowSelection selection : selections) {
            System.arraycopy(selection.getRowIds(), 0, rowIds, rowCount, selection.getRowCount());
            rowCount += selection.getRowCount();
        }
        writeFile(
                output,
                schema,
                rowIds,
                column -> selections.stream()
                        .map(selection -> new ColumnSlice(
                                selection.data().loadAdaptedColumn(column),
                                selection.rowIndexes(),
                                selection.getRowCount()))
                        .toList());
    }

    /** Writes the rows {@code rowIds} as one data file. {@code columnReader} supplies their values. */
    public static void writeFile(
            OutputStream output,
            TableSchema schema,
            long[] rowIds,
            Function<ColumnSchema, List<ColumnSlice>> columnReader)
            throws IOException {
        DataFileWriter writer = new DataFileWriter(output, rowIds.length);
        for (ColumnSchema column : schema.columns()) {
            writer.writeColumn(column.id(), column.type(), columnReader.apply(column));
        }
        writer.writeSection(ROW_IDS_SECTION, RowIdMap.encodeRowIds(rowIds));
        writer.writeSection(
                SCHEMA_VERSION_SECTION,
                ByteBuffer.allocate(Integer.BYTES)
                        .order(Layouts.ORDER)
                        .putInt(schema.version())
                        .array());
        writer.finish();
    }

    public RowIdMap getRowIds() {
        return rowIds;
    }

    @Override
    public int getRowCount() {
        return file.getRowCount();
    }

    @Override
    public long getByteSize() {
        return file.getByteSize();
    }

    @Override
    public @Nullable EncodedColumn findColumn(int columnId) {
        return file.findColumn(columnId);
    }

    @Override
    public @Nullable EncodedColumn peekColumn(int columnId) {
        return file.peekColumn(columnId);
    }

    @Override
    public int getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    protected void freeResources() {
        mapping.close();
    }
}
