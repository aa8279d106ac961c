package io.livemirror.storage.rowgroup;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.BytesBounds;
import io.livemirror.core.encoding.BytesBoundsCache;
import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.file.DataFile;
import io.livemirror.core.file.DataFileWriter;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.core.file.RecordCopy;
import io.livemirror.core.file.RowRecords;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.VerifiedCopy;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Rows in a data file. Two sections of the file hold their row ids and their schema version. */
public final class FileData extends RowData implements VerifiedCopy {
    private static final int ROW_IDS_SECTION = 1;
    private static final int SCHEMA_VERSION_SECTION = 2;

    private final CheckedFile content;
    private final BufferPool pool;
    private final DataFile file;
    private final RowIdMap rowIds;
    private final int schemaVersion;
    private final BytesBoundsCache bounds = new BytesBoundsCache();
    private final DeletionRate deletionRate = new DeletionRate();
    private volatile @Nullable RowCopy rowCopy;
    private volatile List<Integer> copiedColumnIds = List.of();

    /** Opens {@code content}, which it then owns. */
    private FileData(CheckedFile content, BufferPool pool) {
        this.content = content;
        this.pool = pool;
        file = DataFile.open(content, addresses);
        content.file().retainFrom(file.getSectionOffset(ROW_IDS_SECTION));
        rowIds = RowIdMap.openMap(file.openSection(ROW_IDS_SECTION, pool));
        schemaVersion = file.readSection(SCHEMA_VERSION_SECTION).getInt();
        file.limitFooter(FooterBudget.SYSTEM);
        pool.addFileBytes(file.getByteSize());
    }

    public static FileData openObject(SourceObjects objects, ObjectName name, Caching caching) throws IOException {
        return objects.openObject(name, caching, FileData::new);
    }

    /** Opens a data file that is an object of its own, or a part of a pack. */
    public static FileData openFile(SourceObjects objects, RangeObject file, Caching caching) throws IOException {
        RangeObject.Slice slice = file.slice();
        return slice == null
                ? openObject(objects, file.name(), caching)
                : objects.openPackedFile(file.name(), slice, FileData::new);
    }

    /** Keeps what has been written to {@code output} on the local disk. {@code name} identifies it in errors. */
    public static FileData openLocally(SourceObjects objects, ObjectOutput output, String name) throws IOException {
        return objects.openLocally(output, name, FileData::new);
    }

    /** Writes {@code selections}, which hold at least one row, as one data file with the columns of {@code schema}. */
    public static void writeFile(
            OutputStream output,
            TableSchema schema,
            @Nullable Map<Integer, SymbolTable> symbolsByColumnId,
            List<RowSelection> selections)
            throws IOException {
        writeFile(output, schema, symbolsByColumnId, false, selections);
    }

    /** Like the above. With {@code allowsRecords}, wide rows are stored as records, which needs feature level 5. */
    public static void writeFile(
            OutputStream output,
            TableSchema schema,
            @Nullable Map<Integer, SymbolTable> symbolsByColumnId,
            boolean allowsRecords,
            List<RowSelection> selections)
            throws IOException {
        long[] rowIds =
                new long[selections.stream().mapToInt(RowSelection::getRowCount).sum()];
        int rowCount = 0;
        for (RowSelection selection : selections) {
            System.arraycopy(selection.getRowIds(), 0, rowIds, rowCount, selection.getRowCount());
            rowCount += selection.getRowCount();
        }
        DataFileWriter writer = new DataFileWriter(output, rowIds.length, symbolsByColumnId);
        if (allowsRecords) {
            writer.enableRecords();
        }
        writeColumns(
                writer,
                schema,
                rowIds,
                column -> selections.stream()
                        .map(selection -> new ColumnSlice(
                                selection.data().loadAdaptedColumn(column),
                                selection.rowIndexes(),
                                selection.getRowCount()))
                        .toList());
    }

    /** Writes the rows {@code rowIds} as one local data file. {@code columnReader} supplies their values. */
    public static void writeFile(
            OutputStream output,
            TableSchema schema,
            @Nullable Map<Integer, SymbolTable> symbolsByColumnId,
            long[] rowIds,
            Function<ColumnSchema, List<ColumnSlice>> columnReader)
            throws IOException {
        writeColumns(new DataFileWriter(output, rowIds.length, symbolsByColumnId), schema, rowIds, columnReader);
    }

    private static void writeColumns(
            DataFileWriter writer,
            TableSchema schema,
            long[] rowIds,
            Function<ColumnSchema, List<ColumnSlice>> columnReader)
            throws IOException {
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

    /** Reads {@code columns} in the background, because random keys would make replay load all their blocks within a few batches. */
    public void prepareValueReads(List<ColumnSchema> columns, boolean areKeys) {
        if (getRowCount() <= EncodedColumn.BLOCK_ROW_COUNT || columns.isEmpty()) {
            return;
        }
        try (RowReader reader = openReader()) {
            if (file.hasRecords() && !areKeys && pool.isEvicting(BufferPool.Region.COLUMNS)) {
                file.getRecords(pool);
                return;
            }
            for (ColumnSchema column : columns) {
                if (reader.findColumn(column.id()) instanceof FileColumnReader stored) {
                    stored.prepareValueReads();
                }
            }
            getAddresses(columns, areKeys).recordAllBlocks();
        } catch (LivemirrorException _) {
            // A read that needs the value reports it.
        }
    }

    public DeletionRate getDeletionRate() {
        return deletionRate;
    }

    public @Nullable RowCopy findRowCopy() {
        return rowCopy;
    }

    /** Returns the columns that were requested for the row copy. */
    public List<Integer> getCopiedColumnIds() {
        return copiedColumnIds;
    }

    /** Takes over {@code newCopy}. Unless that is null, the caller holds a reference to this file. */
    public synchronized void replaceRowCopy(@Nullable RowCopy newCopy, List<Integer> columnIds) {
        RowCopy oldCopy = rowCopy;
        rowCopy = newCopy;
        copiedColumnIds = columnIds;
        if (oldCopy != null) {
            oldCopy.close();
        }
    }

    public void writeRecordCopy(List<Integer> columnIds, OutputStream output) throws IOException {
        RecordCopy.writeCopy(file, pool, columnIds, output);
    }

    RowRecords openRecordCopy(ReadableFile copy) {
        return RecordCopy.openCopy(file, pool, copy);
    }

    /** Returns whether the file itself has records, so that it needs no row copy. */
    public boolean hasOwnRecords() {
        return file.hasRecords();
    }

    /** Returns the records of the file or of its row copy. The first call reads their index. */
    public @Nullable RowRecords findRecords() {
        RowCopy copy = rowCopy;
        return file.hasRecords() ? file.getRecords(pool) : copy == null ? null : copy.findRecords();
    }

    /** Returns the records from which a partial update should read a row, or null if there are none or all its blocks are in memory. */
    public @Nullable RowRecords findRecordsOfColdRow(int rowIndex) {
        if (!file.hasRecords() && rowCopy == null) {
            return null;
        }
        BlockAddressTable blocks = addresses.findTable(BlockAddressCache.Use.REPLAYED_ROWS);
        return blocks != null && blocks.hasRow(rowIndex) ? null : findRecords();
    }

    /** Returns the highest {@link DataFile#computeLoadCost} of {@code columnIds}. */
    public double computeLoadCost(Set<Integer> columnIds) {
        double factor = 0;
        for (int columnId : columnIds) {
            factor = Math.max(factor, file.computeLoadCost(columnId));
        }
        return factor;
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
    BlockAddressTable createAddresses(List<ColumnSchema> columns) {
        return new BlockAddressTable(
                columns,
                getRowCount(),
                column -> ColumnAdapter.adaptColumn(file.openColumn(column.id(), pool), column, getRowCount()));
    }

    @Override
    RowReader createReader() {
        return new Reader();
    }

    @Override
    public void copyVerifiedBytes(long position, MemorySegment target) {
        file.copyVerifiedBytes(position, target, pool);
    }

    @Override
    public boolean hasColumn(int columnId) {
        return file.listColumnIds().contains(columnId);
    }

    @Override
    public @Nullable EncodedColumn peekColumn(int columnId) {
        return file.peekColumn(columnId, pool);
    }

    @Override
    public int getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    protected void freeResources() {
        replaceRowCopy(null, List.of());
        pool.addFileBytes(-file.getByteSize());
        file.releaseBuffers();
        rowIds.releasePages();
        addresses.clearTables();
        content.close();
    }

    private final class Reader implements RowReader {
        private final Int2ObjectHashMap<FileColumnReader> columns = new Int2ObjectHashMap<>();

        @Override
        public @Nullable EncodedColumn findColumn(int columnId) {
            FileColumnReader column = columns.get(columnId);
            if (column == null) {
                column = file.openColumn(columnId, pool);
                if (column != null) {
                    columns.put(columnId, column);
                }
            }
            return column;
        }

        @Override
        public int getRowCount() {
            return file.getRowCount();
        }

        @Override
        public int getSchemaVersion() {
            return schemaVersion;
        }

        @Override
        public BytesBounds getBytesBounds(int columnId) {
            return bounds.getBounds(columnId, this::findColumn);
        }

        @Override
        public TableSchema getStoredSchema(TableSchema current) {
            List<ColumnSchema> storedColumns = file.listColumnIds().stream()
                    .map(id -> new ColumnSchema(
                            id, "", Objects.requireNonNull(findColumn(id)).getType(), true, null))
                    .toList();
            return new TableSchema(
                    current.id(),
                    schemaVersion,
                    current.schemaName(),
                    current.name(),
                    storedColumns,
                    current.keyColumnIds());
        }

        @Override
        public void close() {
            columns.forEachInt((_, column) -> column.releaseBlocks());
            releaseReference();
        }
    }
}
