package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.InterleavedColumn;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Vectors;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a replaced write buffer that pins still read, at their original indexes. Most are in the buffer's successor, a
 * file. The <em>remainder</em>, a local file, has those that the flush has dropped.
 */
public final class FlushedBuffer extends RowData {
    private final TableSchema schema;
    private final List<ColumnStatistics> statistics;
    private final InterleavedColumn.Layout layout;
    private final RowGroup successor;
    private final RowData base;
    private final @Nullable FileData remainder;

    /** Writes some rows of the buffer to a local file. */
    public interface RemainderWriter {
        FileData writeRows(int[] rowIndexes) throws IOException;
    }

    /** The caller keeps {@code buffer}, the data of {@code group}, and {@code successor} open. Both have one schema version. */
    public FlushedBuffer(RowGroup group, WriteBuffer buffer, RowGroup successor, RemainderWriter writer)
            throws IOException {
        this.successor = successor;
        schema = buffer.getSchema();
        statistics = schema.columns().stream()
                .map(column ->
                        Objects.requireNonNull(buffer.findColumn(column.id())).getStatistics())
                .toList();
        int rowCount = group.getEndRowIndex();
        RowIdMap rowIds = successor.getRowIds();
        int firstIndex = rowIds.countRowsBefore(group.getFirstRowId());
        int baseCount = rowIds.countRowsBefore(group.getEndRowId()) - firstIndex;
        long[] baseBits = new long[Bitmaps.countWords(rowCount)];
        for (long rowId : rowIds.getRowIds(Vectors.createRange(firstIndex, baseCount))) {
            int rowIndex = (int) (rowId - group.getFirstRowId());
            baseBits[rowIndex >>> 6] |= 1L << rowIndex;
        }
        layout = new InterleavedColumn.Layout(rowCount, baseBits, firstIndex);
        long[] remainderBits = Bitmaps.createFull(rowCount);
        for (int wordIndex = 0; wordIndex < baseBits.length; wordIndex++) {
            remainderBits[wordIndex] &= ~baseBits[wordIndex];
        }
        remainder = baseCount == rowCount ? null : writer.writeRows(Bitmaps.listSetBits(remainderBits));
        base = successor.getData();
        if (!base.tryAddReference()) {
            throw new IllegalStateException("the successor has been freed");
        }
    }

    public RowGroup getSuccessor() {
        return successor;
    }

    @Override
    public int getRowCount() {
        return layout.rowCount();
    }

    /** Omits the successor. */
    @Override
    public long getByteSize() {
        return (long) Long.BYTES * layout.baseBits().length + (remainder == null ? 0 : remainder.getByteSize());
    }

    @Override
    public int getSchemaVersion() {
        return schema.version();
    }

    @Override
    public @Nullable EncodedColumn peekColumn(int columnId) {
        return null;
    }

    @Override
    public boolean hasColumn(int columnId) {
        return schema.findColumnIndex(columnId) >= 0;
    }

    @Override
    BlockAddressTable createAddresses(List<ColumnSchema> columns) {
        throw new IllegalStateException("replay does not read a replaced write buffer");
    }

    @Override
    RowReader createReader() {
        return new Reader();
    }

    @Override
    protected void freeResources() {
        base.releaseReference();
        if (remainder != null) {
            remainder.releaseReference();
        }
    }

    private final class Reader implements RowReader {
        private final RowReader baseReader = base.openReader();
        private final RowReader remainderReader =
                Objects.requireNonNullElse(remainder, base).openReader();
        private final Int2ObjectHashMap<EncodedColumn> columns = new Int2ObjectHashMap<>();

        @Override
        public @Nullable EncodedColumn findColumn(int columnId) {
            return hasColumn(columnId) ? columns.computeIfAbsent(columnId, this::openColumn) : null;
        }

        private EncodedColumn openColumn(int columnId) {
            return new InterleavedColumn(
                    layout,
                    Objects.requireNonNull(baseReader.findColumn(columnId)),
                    Objects.requireNonNull(remainderReader.findColumn(columnId)),
                    statistics.get(schema.findColumnIndex(columnId)));
        }

        @Override
        public int getRowCount() {
            return layout.rowCount();
        }

        @Override
        public int getSchemaVersion() {
            return schema.version();
        }

        @Override
        public TableSchema getStoredSchema(TableSchema current) {
            return schema;
        }

        @Override
        public void close() {
            baseReader.close();
            remainderReader.close();
            releaseReference();
        }
    }
}
