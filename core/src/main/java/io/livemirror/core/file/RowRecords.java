package io.livemirror.core.file;

import static io.livemirror.core.file.RecordPages.PAGE_BYTES;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.NullBitmaps;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.schema.ColumnSchema;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a data file in row-major form, in pages that each have a checksum, so that one read has all values of a row. The
 * pages are part of the file, or a local {@link RecordCopy}. See journal/decisions/row-records.md. Thread-safe.
 */
public final class RowRecords {
    /** The pages of a block are read in chunks, which stay in the processor's cache until they are transposed. */
    private static final int CHUNK_BYTES = 64 << 10;

    private static final AtomicLong NEXT_ID = new AtomicLong(1);

    final CheckedFile content;
    final RecordLayout layout;
    final int seed;
    /** Null for a file's own records, whose pages have few rows each. */
    final @Nullable PooledPages pooledPages;

    private final long id = NEXT_ID.getAndIncrement();
    private final DataFile file;
    private final BufferPool pool;
    private final PagedRange index;
    private final long blocksOffset;
    private final long entriesOffset;
    private volatile @Nullable FieldMapping lastMapping;
    private volatile boolean hasFailedRead;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record FieldMapping(List<ColumnSchema> columns, int[] fieldIndexes) {}

    /** The pages that have a record, and the first row that starts in them. */
    record Location(long start, long end, int firstRowIndex) {}

    RowRecords(
            DataFile file, BufferPool pool, CheckedFile content, PagedRange index, @Nullable PooledPages pooledPages) {
        this.pooledPages = pooledPages;
        this.file = file;
        this.pool = pool;
        this.content = content;
        this.index = index;
        index.preloadPages();
        seed = (int) index.readLong(0);
        layout = new RecordLayout(IntStream.range(0, (int) (index.readLong(0) >>> Integer.SIZE))
                .mapToObj(fieldIndex -> {
                    long offset = Long.BYTES + (long) fieldIndex * RecordLayout.FIELD_BYTES;
                    return RecordLayout.Field.decodeWords(index.readLong(offset), index.readLong(offset + Long.BYTES));
                })
                .toList());
        blocksOffset = Long.BYTES + (long) layout.fields.length * RecordLayout.FIELD_BYTES;
        entriesOffset = getBlockOffset(EncodedColumn.countBlocks(file.getRowCount()) + 1);
    }

    /** Returns the field of each of {@code columns}, or -1 if there is none or its values need a conversion. The caller must not modify it. */
    @SuppressWarnings("ReferenceEquality")
    public int[] mapColumns(List<ColumnSchema> columns) {
        FieldMapping mapping = lastMapping;
        if (mapping == null || mapping.columns != columns) {
            mapping = new FieldMapping(
                    columns,
                    mapping != null && mapping.columns.equals(columns)
                            ? mapping.fieldIndexes
                            : columns.stream().mapToInt(this::mapColumn).toArray());
            lastMapping = mapping;
        }
        return mapping.fieldIndexes;
    }

    @SuppressWarnings("ReferenceEquality")
    private int mapColumn(ColumnSchema column) {
        EncodedColumn stored = file.openColumn(column.id(), pool);
        return ColumnAdapter.adaptColumn(stored, column, file.getRowCount()) == stored
                ? layout.findField(column.id())
                : -1;
    }

    FileColumn getColumn(int fieldIndex) {
        return Objects.requireNonNull(file.findColumn(layout.fields[fieldIndex].columnId()));
    }

    /** Returns {@code stored}, or a view of it that gathers the ascending {@code rowIndexes} from those of {@code records} that are present. */
    public EncodedColumn overlayColumn(FileColumnReader stored, int[] rowIndexes, @Nullable RowRecord[] records) {
        int fieldIndex = layout.findField(stored.getColumnId());
        return fieldIndex < 0 ? stored : new OverlaidColumn(stored, fieldIndex, rowIndexes, records);
    }

    /** Returns what {@link RowRecord#cacheValues} has kept of a row, unless it has been evicted. */
    public @Nullable RowRecord findCachedRecord(int rowIndex) {
        byte[] bytes = pool.getRecordCache().findRecord(id << Integer.SIZE | rowIndex);
        return bytes == null ? null : new RowRecord(this, rowIndex, bytes);
    }

    void cacheRecord(int rowIndex, byte[] bytes, int byteCount) {
        pool.getRecordCache().addRecord(id << Integer.SIZE | rowIndex, bytes, byteCount);
    }

    /** Returns whether a {@link RecordBatch} has been unable to read a record. */
    public boolean hasFailedRead() {
        return hasFailedRead;
    }

    void markFailedRead() {
        hasFailedRead = true;
    }

    private long getBlockOffset(int blockIndex) {
        return blocksOffset + 2L * Long.BYTES * blockIndex;
    }

    private int getFirstEntry(int blockIndex) {
        return (int) index.readLong(getBlockOffset(blockIndex) + Long.BYTES);
    }

    private int readEntry(int entryIndex) {
        return (char) index.readLong(entriesOffset + (long) Short.BYTES * entryIndex);
    }

    Location locateRecord(int rowIndex) {
        int blockIndex = Objects.checkIndex(rowIndex, file.getRowCount()) >>> EncodedColumn.BLOCK_SHIFT;
        int blockRowIndex = rowIndex & EncodedColumn.BLOCK_MASK;
        int firstEntry = getFirstEntry(blockIndex);
        int endEntry = getFirstEntry(blockIndex + 1);
        // The record starts in the last page before which no later one starts.
        int low = firstEntry;
        for (int high = endEntry; high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (readEntry(middle) <= blockRowIndex) {
                low = middle;
            } else {
                high = middle;
            }
        }
        int end = low + 1;
        while (end < endEntry && readEntry(end) == blockRowIndex + 1) {
            end++;
        }
        index.referencePage(getBlockOffset(blockIndex));
        index.referencePage(entriesOffset + (long) Short.BYTES * low);
        long origin = index.readLong(getBlockOffset(blockIndex)) - (long) firstEntry * PAGE_BYTES;
        return new Location(
                origin + (long) low * PAGE_BYTES,
                origin + (long) end * PAGE_BYTES,
                rowIndex - blockRowIndex + readEntry(low));
    }

    /** Passes verified chunks of the pages from {@code start} to {@code end}, for which the caller has called {@link CheckedFile#loadRange}. */
    void readPages(long start, long end, Consumer<MemorySegment> consumer) {
        readPages(content, seed, start, end, consumer);
    }

    private static void readPages(
            CheckedFile content, int seed, long start, long end, Consumer<MemorySegment> consumer) {
        long address = NativeMemory.allocateBytes(Math.min(CHUNK_BYTES, end - start));
        try {
            for (long position = start; position < end; position += CHUNK_BYTES) {
                long chunkPosition = position;
                MemorySegment chunk = NativeMemory.getSegment(address, Math.min(CHUNK_BYTES, end - position));
                if (!content.tryRead(position, chunk, () -> RecordPages.areValid(seed, chunkPosition, chunk))) {
                    throw content.createCorruptionError(
                            "a page of records (offset=%d, size=%d) does not match its checksum"
                                    .formatted(position, chunk.byteSize()));
                }
                consumer.accept(chunk);
            }
        } finally {
            NativeMemory.freeBytes(address);
        }
    }

    /** Reads one record, and waits for it. */
    RowRecord readRecord(int rowIndex) {
        Location location = locateRecord(rowIndex);
        RecordPages pages = new RecordPages();
        content.loadRange(location.start, location.end);
        readPages(location.start, location.end, pages::appendPages);
        return takeRecord(pages, rowIndex - location.firstRowIndex, rowIndex);
    }

    /** Returns the record of {@code rowIndex}, which is the next one of {@code pages} after {@code skippedCount} others. */
    RowRecord takeRecord(RecordPages pages, int skippedCount, int rowIndex) {
        for (int count = 0; count <= skippedCount; count++) {
            if (!pages.tryAdvanceRecord()) {
                throw content.createCorruptionError("its pages lack the record of rowIndex=" + rowIndex);
            }
        }
        return new RowRecord(this, rowIndex, Arrays.copyOfRange(pages.data, pages.recordStart, pages.recordEnd));
    }

    /** Fills {@code plain} with the block of a column that is stored only in the records from {@code start} to {@code end}. */
    void extractBlock(int columnId, BlockHeader header, long start, long end, MemorySegment plain) {
        BlockBuilder builder = new BlockBuilder(layout.findField(columnId), header, plain);
        readPages(start, end, builder::appendPages);
        if (!builder.isComplete()) {
            throw content.createCorruptionError(
                    "the records at offset=%d lack values of column %d".formatted(start, columnId));
        }
    }

    /** Restores the plain form of a {@link BytesBlock}. */
    private static final class BlockBuilder {
        private final int fieldIndex;
        private final BlockHeader header;
        private final MemorySegment plain;
        private final RecordPages pages = new RecordPages();
        private final long offsetsStart;
        private final long suffixesStart;
        private int rowIndex;
        private int suffixBytes;

        BlockBuilder(int fieldIndex, BlockHeader header, MemorySegment plain) {
            this.fieldIndex = fieldIndex;
            this.header = header;
            this.plain = plain;
            offsetsStart = NullBitmaps.computeByteSize(header.rowCount(), header.statistics());
            suffixesStart = BytesBlock.computePrefixOffset(header.rowCount(), header.width(), header.statistics())
                    + header.prefixLength();
            plain.asSlice(0, suffixesStart).fill((byte) 0);
            plain.set(Layouts.LONG, plain.byteSize() - Long.BYTES, 0);
        }

        void appendPages(MemorySegment chunk) {
            pages.appendPages(chunk);
            while (rowIndex < header.rowCount() && pages.tryAdvanceRecord()) {
                appendValue(pages.data, pages.recordStart);
                rowIndex++;
                if (header.width() == Short.BYTES) {
                    plain.set(Layouts.SHORT, offsetsStart + (long) Short.BYTES * rowIndex, (short) suffixBytes);
                } else if (header.width() == Integer.BYTES) {
                    plain.set(Layouts.INT, offsetsStart + (long) Integer.BYTES * rowIndex, suffixBytes);
                }
            }
        }

        private void appendValue(byte[] data, int recordStart) {
            int offset = recordStart;
            for (int index = 0; index < fieldIndex; index++) {
                offset = RecordLayout.skipString(data, offset);
            }
            int tag = RecordLayout.readVarint(data, offset);
            if (tag == RecordLayout.NULL_TAG) {
                long flagOffset = rowIndex / Byte.SIZE;
                plain.set(Layouts.BYTE, flagOffset, (byte)
                        (plain.get(Layouts.BYTE, flagOffset) | 1 << rowIndex % Byte.SIZE));
                return;
            }
            offset += RecordLayout.countVarintBytes(tag);
            int prefixLength = header.prefixLength();
            if (suffixBytes == 0) {
                MemorySegment.copy(data, offset, plain, Layouts.BYTE, suffixesStart - prefixLength, prefixLength);
            }
            int length = RecordLayout.getValueBytes(tag) - prefixLength;
            MemorySegment.copy(data, offset + prefixLength, plain, Layouts.BYTE, suffixesStart + suffixBytes, length);
            suffixBytes += length;
        }

        boolean isComplete() {
            return rowIndex == header.rowCount() && suffixesStart + suffixBytes + Long.BYTES == plain.byteSize();
        }
    }

    /** Verifies all pages that {@code index} lists, without using the pool. */
    static void verifyPages(CheckedFile content, ByteBuffer index, int rowCount) {
        int seed = index.getInt();
        int fieldCount = index.getInt();
        LongBuffer blockWords = index.position(index.position() + fieldCount * RecordLayout.FIELD_BYTES)
                .asLongBuffer();
        for (int word = 0; word < 2 * EncodedColumn.countBlocks(rowCount); word += 2) {
            long start = blockWords.get(word);
            long end = start + PAGE_BYTES * (blockWords.get(word + 3) - blockWords.get(word + 1));
            content.loadRange(start, end);
            readPages(content, seed, start, end, _ -> {});
        }
    }

    /** Lets the pool reuse the memory of the index and the pages. */
    public void releasePages() {
        if (pooledPages != null) {
            pooledPages.markClosed();
        }
        index.releasePages();
    }
}
