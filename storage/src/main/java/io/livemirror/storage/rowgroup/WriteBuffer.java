package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.BlockAddressTable;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.memory.MemoryAccount;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.memory.PairArray;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in memory. The first few are {@link CompactRows}. Full blocks are encoded into pooled pages, so a buffer of fewer rows
 * than a block takes no page.
 */
public final class WriteBuffer extends RowData implements RowReader {
    /** Heap use is reported in steps of this size, which keeps a shared counter off the path of most appends. */
    private static final int HEAP_ACCOUNTING_STEP_BYTES = 1 << 12;
    /** The buffer's own objects, and its row group with the bitmap of a full buffer. */
    private static final int FIXED_HEAP_BYTES = 5 << 10;
    /** The same while the rows are compact, and their bitmap is one word. */
    private static final int COMPACT_FIXED_HEAP_BYTES = 2 << 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final long MAX_BYTES = 16 << 20;
    private static final long MAX_UNENCODED_BYTES = 8 << 20;

    private final TableSchema schema;
    private final MemoryAccount account;
    private final MemoryAccount heapAccount;
    /** Null once the rows have moved to {@link #columns}, which its last write publishes. */
    private volatile @Nullable CompactRows compactRows = CompactRows.EMPTY;

    private AppendableColumn[] columns = {};
    /** The address and size of each allocation. */
    private final PairArray allocations = new PairArray(4);

    private long pagePosition;
    private long pageEnd;
    private long encodedBytes;
    private long accountedHeapBytes;
    private long byteSize;
    private long maxOwnRowBytes;
    private int rowCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads of a prefetch.
    private long prefetchedBits;

    public WriteBuffer(TableSchema schema, MemoryBudget budget) {
        this.schema = schema;
        account = budget.getBufferAccount();
        heapAccount = budget.getBufferHeapAccount();
        accountHeap();
    }

    private void moveRowsToColumns() {
        CompactRows rows = compactRows;
        if (rows == null) {
            return;
        }
        columns = schema.columns().stream()
                .map(column ->
                        new AppendableColumn(column.type(), (size, _) -> allocateBlock(size), this::hasOneReference))
                .toArray(AppendableColumn[]::new);
        for (int columnIndex = 0; rowCount > 0 && columnIndex < columns.length; columnIndex++) {
            AppendableColumn column = columns[columnIndex];
            column.append(rows.openColumn(columnIndex, column.getType()).copyToVector(), 0, rowCount);
        }
        compactRows = null;
    }

    private boolean tryAppendCompactRows(ColumnVector[] vectors, int[] offsets, int count) {
        CompactRows rows = compactRows;
        CompactRows extended = rows == null ? null : rows.tryAppendRows(vectors, offsets, count);
        if (extended == null) {
            return false;
        }
        compactRows = extended;
        rowCount += count;
        byteSize = extended.getByteSize();
        maxOwnRowBytes = extended.computeMaxRowBytes();
        accountHeap();
        return true;
    }

    /** Appends {@code count} rows, taking those of each column from its vector at its offset. */
    public void appendRows(ColumnVector[] vectors, int[] offsets, int count) {
        if (tryAppendCompactRows(vectors, offsets, count)) {
            return;
        }
        moveRowsToColumns();
        prefetchedBits = AppendableColumn.prefetchTails(columns, count);
        long totalBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].append(vectors[columnIndex], offsets[columnIndex], count);
            totalBytes += columns[columnIndex].getByteSize();
        }
        recordAppend(count, totalBytes);
    }

    /** Appends one row, given as a slice of each column. Its long values do not pass through the heap. */
    public void appendLargeRow(List<ColumnSlice> values) {
        moveRowsToColumns();
        long totalBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            AppendableColumn target = columns[columnIndex];
            ColumnSlice value = values.get(columnIndex);
            if (target.getType().getPhysicalType() == PhysicalType.LONG) {
                VectorBuffer buffer = new VectorBuffer(target.getType());
                value.column().gather(value.rowIndexes(), 0, 1, buffer);
                target.append(buffer.toVector(), 0, 1);
            } else {
                target.appendBytes(value.column().readBytes(value.rowIndexes()[0]));
                value.column().releaseBlocks();
            }
            totalBytes += target.getByteSize();
        }
        recordAppend(1, totalBytes);
    }

    private void recordAppend(int count, long totalBytes) {
        rowCount += count;
        byteSize = totalBytes;
        maxOwnRowBytes = 0;
        for (AppendableColumn column : columns) {
            maxOwnRowBytes += column.getMaxByteLength();
        }
        accountHeap();
    }

    /** Counts what has been allocated, which for few rows in many columns is hundreds of times their values. */
    private void accountHeap() {
        CompactRows rows = compactRows;
        long allocatedBytes = rows == null ? FIXED_HEAP_BYTES : COMPACT_FIXED_HEAP_BYTES + rows.getHeapBytes();
        for (AppendableColumn column : columns) {
            allocatedBytes += column.getHeapBytes();
        }
        long heapBytes = rows != null
                ? allocatedBytes
                : Math.ceilDiv(allocatedBytes, HEAP_ACCOUNTING_STEP_BYTES) * HEAP_ACCOUNTING_STEP_BYTES;
        if (heapBytes != accountedHeapBytes) {
            heapAccount.addHeapBytes(heapBytes - accountedHeapBytes);
            accountedHeapBytes = heapBytes;
        }
    }

    /** Frees the arrays that only further rows would use. */
    public void releaseAppendArrays() {
        for (AppendableColumn column : columns) {
            column.releaseAppendArrays();
        }
        accountHeap();
    }

    public long getHeapBytes() {
        return accountedHeapBytes;
    }

    private MemorySegment allocateBlock(long size) {
        encodedBytes += size;
        if (size > MemoryAccount.PAGE_BYTES / 2) {
            return NativeMemory.getSegment(allocateBytes(Math.max(size, MemoryAccount.PAGE_BYTES)), size);
        }
        if (pagePosition + size > pageEnd) {
            pagePosition = allocateBytes(MemoryAccount.PAGE_BYTES);
            pageEnd = pagePosition + MemoryAccount.PAGE_BYTES;
        }
        MemorySegment block = NativeMemory.getSegment(pagePosition, size);
        pagePosition += (size + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
        return block;
    }

    private long allocateBytes(long size) {
        long address = account.allocateBytes(size);
        allocations.addPair(address, size);
        return address;
    }

    @Override
    public long getMaxRowBytes(TableSchema currentSchema) {
        return currentSchema.version() == schema.version() ? maxOwnRowBytes : super.getMaxRowBytes(currentSchema);
    }

    public boolean hasReachedByteLimit() {
        return byteSize >= MAX_BYTES || byteSize - encodedBytes >= MAX_UNENCODED_BYTES;
    }

    public TableSchema getSchema() {
        return schema;
    }

    @Override
    public TableSchema getStoredSchema(TableSchema current) {
        return schema;
    }

    /** On another thread than the writer, the result can be out of date. */
    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getByteSize() {
        return byteSize;
    }

    @Override
    public @Nullable EncodedColumn findColumn(int columnId) {
        int columnIndex = schema.findColumnIndex(columnId);
        if (columnIndex < 0) {
            return null;
        }
        CompactRows rows = compactRows;
        return rows == null
                ? columns[columnIndex]
                : rows.openColumn(columnIndex, schema.columns().get(columnIndex).type());
    }

    @Override
    public @Nullable EncodedColumn peekColumn(int columnId) {
        return findColumn(columnId);
    }

    @Override
    public boolean hasColumn(int columnId) {
        return schema.findColumnIndex(columnId) >= 0;
    }

    @Override
    BlockAddressTable createAddresses(List<ColumnSchema> addressedColumns) {
        return new BlockAddressTable(addressedColumns, Integer.MAX_VALUE, this::getAdaptedColumn);
    }

    /** The columns have no state per reader. */
    @Override
    RowReader createReader() {
        return this;
    }

    @Override
    public void close() {
        releaseReference();
    }

    @Override
    public int getSchemaVersion() {
        return schema.version();
    }

    @Override
    protected void freeResources() {
        for (int index = 0; index < allocations.getSize(); index++) {
            account.freeBytes(allocations.getKey(index), allocations.getValue(index));
        }
        heapAccount.addHeapBytes(-accountedHeapBytes);
        addresses.clearTables();
    }
}
