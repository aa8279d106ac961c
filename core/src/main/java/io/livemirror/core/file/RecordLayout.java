package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.DictionaryBlock;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.NumericBlock;
import io.livemirror.core.encoding.PackedBlock;
import io.livemirror.core.encoding.SparseGather;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of a data file as fixed-size records, one per row, so that one read has all of a row's values. A page has whole
 * records and then a checksum. The checksums depend on the format version and on the content of the columns. Immutable.
 */
public final class RecordLayout {
    public static final int PAGE_BYTES = NativeMemory.IO_PAGE_BYTES;

    private static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_RECORD_BYTES = 128;

    private final List<Field> fields;
    private final BufferPool pool;
    private final int rowCount;
    private final int recordBytes;
    private final int pageRecordCount;

    /** Makes the pages of any other file fail their checksums. */
    private final int checksumSeed;

    /** A column's packed value, dictionary code or digits, as the difference from {@code base}. With nulls, 0 is a null. */
    private record Field(FileColumn column, BlockHeader header, int offset, int width, long base, boolean hasNulls) {
        long readDifference(byte[] records, int recordOffset) {
            return ByteArrays.getLong(records, recordOffset + offset) & (-1L >>> (Long.SIZE - width * Byte.SIZE));
        }
    }

    private RecordLayout(List<Field> fields, BufferPool pool, int rowCount) {
        this.fields = fields;
        this.pool = pool;
        this.rowCount = rowCount;
        recordBytes = fields.getLast().offset + fields.getLast().width;
        pageRecordCount = CHECKSUM_OFFSET / recordBytes;
        // A column's directory has the checksums of its blocks.
        checksumSeed = Objects.hash(
                FORMAT_VERSION,
                fields.stream()
                        .map(field -> field.column.directoryExtent.checksum())
                        .toList());
    }

    /** Returns the layout of those of {@code columnIds} whose values have a fixed size in {@code file}, or null if none has. */
    public static @Nullable RecordLayout tryCreate(DataFile file, BufferPool pool, Collection<Integer> columnIds) {
        List<Field> fields = new ArrayList<>();
        int offset = 0;
        for (int columnId : columnIds) {
            FileColumn column = file.findColumn(columnId);
            Field field = column == null || column.rowCount == 0 ? null : tryCreateField(column, pool, offset);
            if (field != null && offset + field.width <= MAX_RECORD_BYTES) {
                fields.add(field);
                offset += field.width;
            }
        }
        return fields.isEmpty() ? null : new RecordLayout(List.copyOf(fields), pool, file.getRowCount());
    }

    private static @Nullable Field tryCreateField(FileColumn column, BufferPool pool, int offset) {
        FileColumnReader reader = new FileColumnReader(column, pool);
        try {
            BlockHeader first = reader.readHeader(0);
            ColumnStatistics bounds = ColumnStatistics.EMPTY;
            for (int blockIndex = 0; blockIndex < column.getBlockCount(); blockIndex++) {
                BlockHeader header = reader.readHeader(blockIndex);
                if (header.encoding() == BlockHeader.Encoding.BYTES
                        || header.encoding() == BlockHeader.Encoding.COMPRESSED
                        || header.encoding() != first.encoding()
                        || header.prefixLength() != first.prefixLength()) {
                    return null;
                }
                bounds = bounds.merge(header.statistics());
            }
            long base = bounds.minimum() - (bounds.hasNulls() ? 1 : 0);
            long maxDifference = bounds.maximum() < bounds.minimum() ? 1 : bounds.maximum() - base;
            if (bounds.hasNulls() && maxDifference == 0) {
                // The values span all 64 bits, which leaves no code for a null.
                return null;
            }
            int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maxDifference | 1), Byte.SIZE);
            return new Field(column, first, offset, width, base, bounds.hasNulls());
        } finally {
            reader.releaseBlocks();
        }
    }

    public BufferPool getPool() {
        return pool;
    }

    public int getPageCount() {
        return Math.ceilDiv(rowCount, pageRecordCount);
    }

    public int getRecordBytes() {
        return recordBytes;
    }

    public long getPagePosition(int rowIndex) {
        return (long) (rowIndex / pageRecordCount) * PAGE_BYTES;
    }

    /** Returns the offset of a row's record in its page. */
    public int getRecordOffset(int rowIndex) {
        return rowIndex % pageRecordCount * recordBytes;
    }

    public boolean isPageValid(long position, MemorySegment page) {
        return page.get(Layouts.INT, CHECKSUM_OFFSET) == computeChecksum(position, page);
    }

    private int computeChecksum(long position, MemorySegment page) {
        return Checksums.computeChecksum(page.asSlice(0, CHECKSUM_OFFSET))
                + checksumSeed
                + (int) (position / PAGE_BYTES);
    }

    /** Reads the columns, and writes the pages of all rows. */
    public void writePages(OutputStream output) throws IOException {
        List<FileColumnReader> readers = fields.stream()
                .map(field -> new FileColumnReader(field.column, pool))
                .toList();
        // Dashboards wait for the copy, so its reads do not queue behind their scans.
        for (Field field : fields) {
            field.column.file.file().requestRange(field.column.startOffset, field.column.dictionaryExtent.offset());
        }
        VectorBuffer values = new VectorBuffer(DataType.BIGINT);
        int[] blockRowIndexes = Vectors.createRange(0, EncodedColumn.BLOCK_ROW_COUNT);
        int pagePayloadBytes = pageRecordCount * recordBytes;
        byte[] records = new byte[EncodedColumn.BLOCK_ROW_COUNT * recordBytes + PAGE_BYTES];
        byte[] page = new byte[PAGE_BYTES];
        MemorySegment pageSegment = MemorySegment.ofArray(page);
        int pendingBytes = 0;
        long position = 0;
        try {
            for (int firstRow = 0; firstRow < rowCount; firstRow += EncodedColumn.BLOCK_ROW_COUNT) {
                int count = Math.min(EncodedColumn.BLOCK_ROW_COUNT, rowCount - firstRow);
                for (int index = 0; index < fields.size(); index++) {
                    values.reset();
                    getPackedBlock(readers.get(index).getBlock(firstRow >>> EncodedColumn.BLOCK_SHIFT))
                            .gather(blockRowIndexes, 0, count, values);
                    writeField(fields.get(index), (LongVector) values.toVector(), count, records, pendingBytes);
                }
                pendingBytes += count * recordBytes;
                int start = 0;
                while (pendingBytes - start >= (firstRow + count == rowCount ? 1 : pagePayloadBytes)) {
                    int byteCount = Math.min(pagePayloadBytes, pendingBytes - start);
                    System.arraycopy(records, start, page, 0, byteCount);
                    pageSegment.set(Layouts.INT, CHECKSUM_OFFSET, computeChecksum(position, pageSegment));
                    output.write(page);
                    position += PAGE_BYTES;
                    start += byteCount;
                }
                pendingBytes -= start;
                System.arraycopy(records, start, records, 0, pendingBytes);
            }
        } finally {
            readers.forEach(FileColumnReader::releaseBlocks);
        }
    }

    private static PackedBlock getPackedBlock(ColumnBlock block) {
        return switch (block) {
            case DictionaryBlock coded -> coded.codes();
            case NumericBlock numeric -> numeric.digits();
            default -> (PackedBlock) block;
        };
    }

    private void writeField(Field field, LongVector vector, int count, byte[] records, int start) {
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && row < count; row++) {
            values[row] = nulls[row] ? field.base : values[row];
        }
        long base = field.base;
        int stride = recordBytes;
        if (field.offset + Long.BYTES <= stride) {
            // The following fields overwrite the excess bytes.
            for (int row = 0, offset = start + field.offset; row < count; row++, offset += stride) {
                ByteArrays.putLong(records, offset, values[row] - base);
            }
            return;
        }
        for (int byteIndex = 0; byteIndex < field.width; byteIndex++) {
            int shift = byteIndex * Byte.SIZE;
            int offset = start + field.offset + byteIndex;
            for (int row = 0; row < count; row++, offset += stride) {
                records[offset] = (byte) ((values[row] - base) >>> shift);
            }
        }
    }

    /**
     * Returns {@code stored}, or if the layout has its column, a view of it that gathers the ascending {@code rowIndexes} from
     * {@code records}. That has their records in order, and 8 more bytes.
     */
    public EncodedColumn overlayColumn(FileColumnReader stored, int[] rowIndexes, byte[] records) {
        for (Field field : fields) {
            if (field.column.columnId == stored.getColumnId()) {
                return new OverlaidColumn(stored, field, rowIndexes, records);
            }
        }
        return stored;
    }

    private final class OverlaidColumn implements EncodedColumn {
        private final FileColumnReader stored;
        private final Field field;
        private final int[] rowIndexes;
        private final byte[] records;

        OverlaidColumn(FileColumnReader stored, Field field, int[] rowIndexes, byte[] records) {
            this.stored = stored;
            this.field = field;
            this.rowIndexes = rowIndexes;
            this.records = records;
        }

        @Override
        public DataType getType() {
            return stored.getType();
        }

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public ColumnStatistics getStatistics() {
            return stored.getStatistics();
        }

        @Override
        public ColumnBlock getBlock(int blockIndex) {
            return stored.getBlock(blockIndex);
        }

        @Override
        public void releaseBlocks() {
            stored.releaseBlocks();
        }

        @Override
        public int getMaxByteLength() {
            return stored.getMaxByteLength();
        }

        @Override
        public boolean isNull(int rowIndex) {
            int recordIndex = Arrays.binarySearch(rowIndexes, rowIndex);
            return recordIndex < 0
                    ? stored.isNull(rowIndex)
                    : field.hasNulls && field.readDifference(records, recordIndex * recordBytes) == 0;
        }

        @Override
        public void gather(int[] gatheredIndexes, int from, int to, VectorBuffer target) {
            SparseGather values = SparseGather.createForLoadedValues(field.header, to - from);
            for (int index = from; index < to; index++) {
                int rowIndex = gatheredIndexes[index];
                int recordIndex = index < rowIndexes.length && rowIndexes[index] == rowIndex
                        ? index
                        : Arrays.binarySearch(rowIndexes, rowIndex);
                if (recordIndex < 0) {
                    stored.gather(gatheredIndexes, from, to, target);
                    return;
                }
                long difference = field.readDifference(records, recordIndex * recordBytes);
                if (field.hasNulls && difference == 0) {
                    values.addLoadedNull();
                } else {
                    values.addLoadedValue(field.base + difference);
                }
            }
            values.appendValues(field.column.dictionarySupplier, target);
        }
    }
}
