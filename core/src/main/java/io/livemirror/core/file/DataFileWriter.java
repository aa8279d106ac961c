package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.encoding.BitPacking;
import io.livemirror.core.encoding.BlockEncoder;
import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.LargeBytesBlock;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.TextCompressor;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Streams one data file, a column at a time, in constant memory. The layout is in docs/internals/data-files.md. */
public final class DataFileWriter {
    /** In place of a table's symbols, makes a file choose its own. Those of other files have fragments of their values. */
    public static final Map<Integer, SymbolTable> NEW_SYMBOLS = Collections.unmodifiableMap(new HashMap<>());

    private static final int OUTPUT_BUFFER_SIZE = 1 << 17;
    private static final int SMALL_OUTPUT_BUFFER_SIZE = 1 << 13;
    private static final int MAX_SMALL_ROW_COUNT = 256;
    /** Compressing a block takes five times its size, in each of up to 16 threads. */
    private static final long MAX_COMPRESSED_BLOCK_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 1024, LargeBytesBlock.THRESHOLD_BYTES, 8 << 20);

    /** A scan sizes its batches by a compressed block's mean value, so with a longer one the block has the lower limit. */
    private static final int MAX_COMPRESSED_VALUE_BYTES = 64 << 10;

    /** Plain blocks start on a cache line, so that they stay where a read has put them. */
    private static final int ALIGNMENT = 64;

    private static final byte[] ZEROS = new byte[ALIGNMENT];

    private final OutputStream output;
    private final int rowCount;
    private final @Nullable Map<Integer, SymbolTable> symbolsByColumnId;
    private final boolean sharesSymbols;
    private final List<ByteBuffer> columnEntries = new ArrayList<>();
    private final Map<Integer, Extent> sections = new TreeMap<>();
    /** For a small file, in which allocating a column's buffer would cost more than writing it. */
    private final Map<DataType, VectorBuffer> buffersByType = new HashMap<>();

    private long position;

    /** Creates a writer of {@code rowCount} rows. It never closes {@code output}. */
    public DataFileWriter(OutputStream output, int rowCount) {
        this(output, rowCount, new HashMap<>());
    }

    /**
     * Like the above, but prefers the symbols of the table's earlier files, and adds its own to {@code symbolsByColumnId}. If that is
     * null, it compresses no text.
     */
    @SuppressWarnings("ReferenceEquality")
    public DataFileWriter(OutputStream output, int rowCount, @Nullable Map<Integer, SymbolTable> symbolsByColumnId) {
        this.symbolsByColumnId = symbolsByColumnId;
        sharesSymbols = symbolsByColumnId != NEW_SYMBOLS;
        this.output = new BufferedOutputStream(
                output, Math.clamp((long) Integer.BYTES * rowCount, SMALL_OUTPUT_BUFFER_SIZE, OUTPUT_BUFFER_SIZE));
        this.rowCount = rowCount;
    }

    /** Writes the rows of {@code slices} in order. Their columns must have the stored representation of {@code type}. */
    public void writeColumn(int columnId, DataType type, List<ColumnSlice> slices) throws IOException {
        long sliceRowCount = slices.stream().mapToLong(ColumnSlice::count).sum();
        if (sliceRowCount != rowCount) {
            throw new IllegalArgumentException("columnId=%d has %d rows, but the file has rowCount=%d"
                    .formatted(columnId, sliceRowCount, rowCount));
        }
        TextCompressor compressor =
                new TextCompressor(symbolsByColumnId == null ? null : symbolsByColumnId.get(columnId));
        BlockEncoder encoder = new BlockEncoder(type, symbolsByColumnId == null ? null : compressor);
        VectorBuffer buffer = rowCount <= MAX_SMALL_ROW_COUNT
                ? buffersByType.computeIfAbsent(
                        type.getPhysicalType() == PhysicalType.LONG ? type : DataType.BYTEA, VectorBuffer::new)
                : new VectorBuffer(type);
        ByteBuffer directory =
                FileFormat.allocateBuffer(EncodedColumn.countBlocks(rowCount) * FileFormat.DIRECTORY_ENTRY_SIZE);
        ColumnStatistics statistics = ColumnStatistics.EMPTY;
        for (List<SliceRange> ranges : splitIntoBlocks(slices)) {
            boolean isLarge = type.getPhysicalType() != PhysicalType.LONG && isLargeBlock(ranges);
            statistics = statistics.merge(
                    isLarge
                            ? writeLargeBlock(ranges, directory)
                            : writeBlock(ranges, encoder, compressor, buffer, directory));
            ranges.forEach(range -> range.column.releaseBlocks());
        }
        ByteBuffer entry = FileFormat.allocateBuffer(FileFormat.COLUMN_ENTRY_SIZE);
        DataType storedType = type.getStoredType();
        entry.putInt(columnId)
                .putInt(storedType.kind().getOid())
                .putInt(storedType.precision())
                .putInt(storedType.scale());
        entry.putLong(statistics.minimum()).putLong(statistics.maximum()).put((byte) (statistics.hasNulls() ? 1 : 0));
        if (sharesSymbols && symbolsByColumnId != null && compressor.getSymbols() != null) {
            symbolsByColumnId.put(columnId, compressor.getSymbols());
        }
        writeExtent(serializeDictionary(encoder.getDictionary(), compressor.getUsedSymbols()))
                .writeTo(entry);
        writeExtent(directory).writeTo(entry);
        columnEntries.add(entry.flip());
    }

    /** Writes bytes that {@link DataFile#readSection} returns unchanged. */
    public void writeSection(int sectionId, byte[] content) throws IOException {
        sections.put(sectionId, writeExtent(content, content.length));
    }

    /** Writes the footer, flushes the output and returns the size of the file. */
    public long finish() throws IOException {
        ByteBuffer footer = FileFormat.allocateBuffer(3 * Integer.BYTES
                + columnEntries.size() * FileFormat.COLUMN_ENTRY_SIZE
                + sections.size() * (Integer.BYTES + FileFormat.EXTENT_SIZE));
        footer.putInt(rowCount).putInt(columnEntries.size());
        columnEntries.forEach(footer::put);
        footer.putInt(sections.size());
        sections.forEach((sectionId, extent) -> extent.writeTo(footer.putInt(sectionId)));
        ByteBuffer trailer = FileFormat.allocateBuffer(FileFormat.TRAILER_SIZE);
        writeExtent(footer).writeTo(trailer);
        writeExtent(trailer.putInt(FileFormat.VERSION).putInt(FileFormat.MAGIC));
        output.flush();
        return position;
    }

    /** The elements of a slice's {@code rowIndexes} that belong to one block of the file. */
    private record SliceRange(EncodedColumn column, int[] rowIndexes, int from, int to) {
        @Nullable
        SymbolTable findSymbols() {
            return column instanceof FileColumnReader stored ? stored.findSymbols(rowIndexes, from, to) : null;
        }

        long sumByteLengths() {
            return column.sumByteLengths(rowIndexes, from, to);
        }
    }

    private static List<List<SliceRange>> splitIntoBlocks(List<ColumnSlice> slices) {
        List<List<SliceRange>> blocks = new ArrayList<>();
        int freeRowCount = 0;
        for (ColumnSlice slice : slices) {
            for (int from = 0; from < slice.count(); ) {
                if (freeRowCount == 0) {
                    blocks.add(new ArrayList<>());
                    freeRowCount = EncodedColumn.BLOCK_ROW_COUNT;
                }
                int to = Math.min(slice.count(), from + freeRowCount);
                blocks.getLast().add(new SliceRange(slice.column(), slice.rowIndexes(), from, to));
                freeRowCount -= to - from;
                from = to;
            }
        }
        return blocks;
    }

    /** Returns whether the strings of {@code ranges} are too many bytes to be encoded on the heap. */
    private boolean isLargeBlock(List<SliceRange> ranges) {
        long maxBytes = 0;
        boolean isCompressible = symbolsByColumnId != null;
        for (SliceRange range : ranges) {
            maxBytes += (long) range.column.getMaxByteLength() * (range.to - range.from);
            isCompressible &= range.column.getMaxByteLength() <= MAX_COMPRESSED_VALUE_BYTES;
        }
        long limitBytes = isCompressible ? MAX_COMPRESSED_BLOCK_BYTES : LargeBytesBlock.THRESHOLD_BYTES;
        return maxBytes > limitBytes
                && ranges.stream().mapToLong(SliceRange::sumByteLengths).sum() > limitBytes;
    }

    /** Copies each value from its source to the output through a small array. */
    private ColumnStatistics writeLargeBlock(List<SliceRange> ranges, ByteBuffer directory) throws IOException {
        LargeBytesBlock block = new LargeBytesBlock(
                ranges.stream().mapToInt(range -> range.to - range.from).sum(),
                0,
                (size, _) -> MemorySegment.ofArray(new byte[(int) size]));
        for (SliceRange range : ranges) {
            for (int index = range.from; index < range.to; index++) {
                int rowIndex = range.rowIndexes[index];
                block.appendLength(range.column.isNull(rowIndex), range.column.getByteLength(rowIndex));
            }
        }
        alignPosition();
        long start = position;
        CheckedOutputStream checked = new CheckedOutputStream(output, new CRC32C());
        byte[] chunk = new byte[OUTPUT_BUFFER_SIZE];
        writeSegment(MemorySegment.ofArray(block.copyBitmapAndOffsets()), chunk, checked);
        for (SliceRange range : ranges) {
            for (int index = range.from; index < range.to; index++) {
                MemorySegment value = range.column.readBytes(range.rowIndexes[index]);
                if (value != null) {
                    writeSegment(value, chunk, checked);
                }
            }
        }
        writeSegment(MemorySegment.ofArray(new byte[LargeBytesBlock.PADDING_BYTES]), chunk, checked);
        FileFormat.writeDirectoryEntry(
                directory, block.getHeader(), 0, new Extent(start, (int) (position - start), (int)
                        checked.getChecksum().getValue()));
        return block.getHeader().statistics();
    }

    private void writeSegment(MemorySegment segment, byte[] chunk, OutputStream target) throws IOException {
        for (long offset = 0; offset < segment.byteSize(); offset += chunk.length) {
            int length = (int) Math.min(chunk.length, segment.byteSize() - offset);
            MemorySegment.copy(segment, Layouts.BYTE, offset, chunk, 0, length);
            target.write(chunk, 0, length);
        }
        position += segment.byteSize();
    }

    private ColumnStatistics writeBlock(
            List<SliceRange> ranges,
            BlockEncoder encoder,
            TextCompressor compressor,
            VectorBuffer buffer,
            ByteBuffer directory)
            throws IOException {
        EncodedBlock block;
        if (sharesSymbols && ranges.stream().allMatch(range -> compressor.acceptsCodes(range.findSymbols()))) {
            int maxLength = 0;
            for (SliceRange range : ranges) {
                ((FileColumnReader) range.column).gatherCodes(range.rowIndexes, range.from, range.to, buffer);
                maxLength = Math.max(maxLength, range.column.getMaxByteLength());
            }
            block = compressor.encodeCodes((BytesVector) buffer.toVector(), buffer.getRowCount(), maxLength);
        } else {
            ranges.forEach(range -> range.column.gather(range.rowIndexes, range.from, range.to, buffer));
            block = encoder.encodeBlock(buffer.toNarrowVector(), buffer.getRowCount());
        }
        buffer.reset();
        BitPacking packing = BitPacking.findLayout(block.header());
        BitPacking.PackedBytes packed = packing == null ? null : packing.tryPackBlock(block.data());
        if (packed == null) {
            alignPosition();
            FileFormat.writeDirectoryEntry(directory, block.header(), 0, writeExtent(block.data(), block.size()));
        } else {
            FileFormat.writeDirectoryEntry(
                    directory, block.header(), packed.bitCount(), writeExtent(packed.data(), packed.data().length));
        }
        return block.header().statistics();
    }

    private void alignPosition() throws IOException {
        int padding = (int) (-position & (ALIGNMENT - 1));
        output.write(ZEROS, 0, padding);
        position += padding;
    }

    private static ByteBuffer serializeDictionary(@Nullable Dictionary dictionary, @Nullable SymbolTable symbols) {
        byte[] symbolBytes = symbols == null ? new byte[0] : symbols.toBytes();
        if (dictionary == null) {
            return symbols == null
                    ? FileFormat.allocateBuffer(0)
                    : FileFormat.allocateBuffer(Integer.BYTES + symbolBytes.length)
                            .putInt(0)
                            .put(symbolBytes);
        }
        BytesVector values = dictionary.values();
        int lastCode = dictionary.size() - 1;
        int byteCount = values.starts()[lastCode] + values.lengths()[lastCode];
        ByteBuffer buffer =
                FileFormat.allocateBuffer((1 + dictionary.size()) * Integer.BYTES + byteCount + symbolBytes.length);
        buffer.putInt(dictionary.size());
        for (int code = 0; code <= lastCode; code++) {
            buffer.putInt(values.lengths()[code]);
        }
        return buffer.put(values.data(), 0, byteCount).put(symbolBytes);
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private Extent writeExtent(ByteBuffer buffer) throws IOException {
        return writeExtent(buffer.array(), buffer.position());
    }

    private Extent writeExtent(byte[] data, int size) throws IOException {
        Extent extent = new Extent(position, size, Checksums.computeChecksum(data, 0, size));
        output.write(data, 0, size);
        position += size;
        return extent;
    }
}
