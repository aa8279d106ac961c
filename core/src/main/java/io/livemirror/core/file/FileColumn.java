package io.livemirror.core.file;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all readers of one column of a data file share. The garbage collector may discard all of it. Thread-safe. */
final class FileColumn {
    private static final WeakReference<@Nullable BufferTable> NO_BUFFERS = new WeakReference<>(null);

    final CheckedFile file;
    final int columnId;
    final DataType type;
    final int rowCount;
    final ColumnStatistics statistics;
    final long startOffset;
    final Extent dictionaryExtent;
    final Extent directoryExtent;
    /** Null if the file has no records. */
    private final @Nullable Function<BufferPool, RowRecords> recordsOpener;

    final Supplier<Dictionary> dictionarySupplier = this::getDictionary;
    final Supplier<SymbolTable> symbolSupplier = this::getSymbols;
    private final BlockRemovalListener removalListener;

    /** The bytes that queries have loaded into the pool, each weighted by its cost. */
    final AtomicLong weightedLoadBytes = new AtomicLong();

    /** Negative until a reader has computed it. */
    volatile int maxByteLength = -1;

    private volatile @Nullable CachedValue<Dictionary> dictionary;
    private volatile @Nullable CachedValue<SymbolTable> symbols;
    /** The pool keeps the table reachable while it has one of its buffers. */
    private volatile WeakReference<@Nullable BufferTable> buffers = NO_BUFFERS;

    FileColumn(
            CheckedFile file,
            int columnId,
            DataType type,
            int rowCount,
            ColumnStatistics statistics,
            long startOffset,
            Extent dictionaryExtent,
            Extent directoryExtent,
            BlockRemovalListener removalListener,
            @Nullable Function<BufferPool, RowRecords> recordsOpener) {
        this.recordsOpener = recordsOpener;
        this.removalListener = removalListener;
        this.file = file;
        this.columnId = columnId;
        this.type = type;
        this.rowCount = rowCount;
        this.statistics = statistics;
        this.startOffset = startOffset;
        this.dictionaryExtent = dictionaryExtent;
        this.directoryExtent = directoryExtent;
    }

    int getBlockCount() {
        return EncodedColumn.countBlocks(rowCount);
    }

    boolean isInRecords(int bitCount) {
        return bitCount == FileFormat.IN_RECORDS && recordsOpener != null;
    }

    RowRecords getRecords(BufferPool pool) {
        return Objects.requireNonNull(recordsOpener).apply(pool);
    }

    int getChecksumSlot() {
        return getBlockCount() + 1;
    }

    int getHeadSlot(int blockIndex) {
        return getChecksumSlot() + 1 + blockIndex;
    }

    /** Returns a table with a slot for each block, then one for the directory, and then those of {@link ValueReader}. */
    BufferTable getBuffers() {
        BufferTable table = buffers.get();
        return table != null ? table : createBuffers();
    }

    private synchronized BufferTable createBuffers() {
        BufferTable table = buffers.get();
        if (table == null) {
            table = new ColumnBuffers(this);
            buffers = new WeakReference<>(table);
        }
        return table;
    }

    void releaseBuffers() {
        CachedValue.releaseValue(dictionary);
        CachedValue.releaseValue(symbols);
        BufferTable table = buffers.get();
        if (table != null) {
            table.markClosed();
        }
    }

    /** Returns where the bytes start that a read of any value needs besides its block. They end with the directory. */
    long getMetadataOffset() {
        return CachedValue.findValue(dictionary) == null && CachedValue.findValue(symbols) == null
                ? dictionaryExtent.offset()
                : directoryExtent.offset();
    }

    String describeSlot(int index) {
        return index == getBlockCount()
                ? "the directory of column " + columnId
                : "block " + index + " of column " + columnId;
    }

    SymbolTable getSymbols() {
        SymbolTable loaded = CachedValue.findValue(symbols);
        if (loaded == null) {
            ByteBuffer content = readDictionary();
            decodeDictionary(content);
            loaded = SymbolTable.readFrom(content);
            symbols = CachedValue.cacheValue(loaded, SymbolTable.HEAP_BYTES);
        }
        return loaded;
    }

    Dictionary getDictionary() {
        Dictionary loaded = CachedValue.findValue(dictionary);
        if (loaded == null) {
            loaded = decodeDictionary(readDictionary());
            dictionary = CachedValue.cacheValue(loaded, loaded.estimateHeapBytes());
        }
        return loaded;
    }

    private ByteBuffer readDictionary() {
        return dictionaryExtent.readContent(file, "the dictionary of column " + columnId);
    }

    private static Dictionary decodeDictionary(ByteBuffer buffer) {
        int size = buffer.getInt();
        int[] starts = new int[size];
        int[] lengths = new int[size];
        int byteCount = 0;
        for (int code = 0; code < size; code++) {
            starts[code] = byteCount;
            lengths[code] = buffer.getInt();
            byteCount += lengths[code];
        }
        byte[] data = new byte[byteCount + 2 * Long.BYTES];
        buffer.get(data, 0, byteCount);
        return new Dictionary(new BytesVector(data, starts, lengths, null), size);
    }

    /** Verifies the stored column, apart from the pages of records, without using the pool. */
    void verifyChecksums() {
        file.loadRange(startOffset, directoryExtent.getEndOffset());
        MemorySegment directory =
                MemorySegment.ofBuffer(directoryExtent.readContent(file, describeSlot(getBlockCount())));
        readDictionary();
        for (int blockIndex = 0; blockIndex < getBlockCount(); blockIndex++) {
            if (!isInRecords(FileFormat.readBitCount(directory, blockIndex))) {
                FileFormat.readBlockExtent(directory, blockIndex).verifyContent(file, describeSlot(blockIndex));
            }
        }
    }

    /** It has no reference to the column, because the pool keeps it after the file has been closed. */
    private static final class ColumnBuffers extends BufferTable {
        private final BlockRemovalListener removalListener;
        private final int columnId;
        private final int blockCount;

        ColumnBuffers(FileColumn column) {
            super(column.getHeadSlot(column.type.getPhysicalType() == PhysicalType.LONG ? 0 : column.getBlockCount()));
            removalListener = column.removalListener;
            columnId = column.columnId;
            blockCount = column.getBlockCount();
        }

        @Override
        protected void onBufferRemoved(int index) {
            if (index < blockCount) {
                removalListener.onBlockRemoved(columnId, index);
            }
        }
    }
}
