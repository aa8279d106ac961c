package io.livemirror.core.file;

import io.livemirror.core.encoding.BitPacking;
import io.livemirror.core.encoding.BlockEncoder;
import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.encoding.BlockHeader;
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
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Encodes and writes the blocks of one column in order, and then its dictionary and directory. */
final class ColumnWriter {
    private static final int CHUNK_BYTES = 1 << 17;

    final int columnId;
    /** Its entry in the footer, which {@link #finishColumn} fills. */
    final ByteBuffer entry = FileFormat.allocateBuffer(FileFormat.COLUMN_ENTRY_SIZE);

    final BlockEncoder encoder;
    final BitSet dictionaryBlockIndexes = new BitSet();

    private final FileOutput output;
    private final DataType type;
    private final @Nullable Map<Integer, SymbolTable> symbolsByColumnId;
    private final boolean sharesSymbols;
    private final TextCompressor compressor;
    private final ByteBuffer directory;
    private ColumnStatistics statistics = ColumnStatistics.EMPTY;
    private int maxByteLength;

    @SuppressWarnings("ReferenceEquality")
    ColumnWriter(
            FileOutput output,
            int columnId,
            DataType type,
            int rowCount,
            @Nullable Map<Integer, SymbolTable> symbolsByColumnId) {
        this.output = output;
        this.columnId = columnId;
        this.type = type;
        this.symbolsByColumnId = symbolsByColumnId;
        sharesSymbols = symbolsByColumnId != DataFileWriter.NEW_SYMBOLS;
        compressor = new TextCompressor(symbolsByColumnId == null ? null : symbolsByColumnId.get(columnId));
        encoder = new BlockEncoder(type, symbolsByColumnId == null ? null : compressor);
        directory = FileFormat.allocateBuffer(EncodedColumn.countBlocks(rowCount) * FileFormat.DIRECTORY_ENTRY_SIZE);
    }

    ColumnStatistics getStatistics() {
        return statistics;
    }

    boolean isLarge(SourceBlock source) {
        return type.getPhysicalType() != PhysicalType.LONG && source.isLarge(symbolsByColumnId != null);
    }

    void writeBlock(SourceBlock source, VectorBuffer buffer) throws IOException {
        if (isLarge(source)) {
            writeLargeBlock(source);
        } else {
            writeEncodedBlock(encodeBlock(source, buffer));
        }
    }

    /** Copies compressed values without decoding them, if their symbols are this column's. */
    EncodedBlock encodeBlock(SourceBlock source, VectorBuffer buffer) {
        if (!sharesSymbols
                || !source.ranges().stream().allMatch(range -> compressor.acceptsCodes(range.findSymbols()))) {
            return encoder.encodeBlock(source.gatherValues(buffer).toNarrowVector(), buffer.getRowCount());
        }
        buffer.reset();
        for (SourceBlock.Range range : source.ranges()) {
            ((FileColumnReader) range.column()).gatherCodes(range.rowIndexes(), range.from(), range.to(), buffer);
        }
        return compressor.encodeCodes((BytesVector) buffer.toVector(), buffer.getRowCount(), source.getMaxByteLength());
    }

    void writeEncodedBlock(EncodedBlock block) throws IOException {
        BitPacking packing = BitPacking.findLayout(block.header());
        BitPacking.PackedBytes packed = packing == null ? null : packing.tryPackBlock(block.data());
        if (packed == null) {
            output.alignPosition(FileFormat.BLOCK_ALIGNMENT);
            addEntry(block.header(), 0, output.writeExtent(block.data(), block.size()));
        } else {
            addEntry(block.header(), packed.bitCount(), output.writeExtent(packed.data(), packed.data().length));
        }
    }

    void addEntry(BlockHeader header, int bitCount, Extent extent) {
        if (header.encoding() == BlockHeader.Encoding.DICTIONARY) {
            dictionaryBlockIndexes.set(directory.position() / FileFormat.DIRECTORY_ENTRY_SIZE);
        }
        FileFormat.writeDirectoryEntry(directory, header, bitCount, extent);
        statistics = statistics.merge(header.statistics());
        maxByteLength = Math.max(maxByteLength, FileFormat.computeMaxByteLength(header));
    }

    /** Copies each value from its source to the output through a small array. */
    private void writeLargeBlock(SourceBlock source) throws IOException {
        LargeBytesBlock block =
                new LargeBytesBlock(source.getRowCount(), 0, (size, _) -> MemorySegment.ofArray(new byte[(int) size]));
        for (SourceBlock.Range range : source.ranges()) {
            for (int index = range.from(); index < range.to(); index++) {
                int rowIndex = range.rowIndexes()[index];
                block.appendLength(
                        range.column().isNull(rowIndex), range.column().getByteLength(rowIndex));
            }
        }
        output.alignPosition(FileFormat.BLOCK_ALIGNMENT);
        long start = output.getPosition();
        CheckedOutputStream checked = new CheckedOutputStream(output, new CRC32C());
        byte[] chunk = new byte[CHUNK_BYTES];
        writeSegment(MemorySegment.ofArray(block.copyBitmapAndOffsets()), chunk, checked);
        for (SourceBlock.Range range : source.ranges()) {
            for (int index = range.from(); index < range.to(); index++) {
                MemorySegment value = range.column().readBytes(range.rowIndexes()[index]);
                if (value != null) {
                    writeSegment(value, chunk, checked);
                }
            }
        }
        writeSegment(MemorySegment.ofArray(new byte[LargeBytesBlock.PADDING_BYTES]), chunk, checked);
        addEntry(block.getHeader(), 0, new Extent(start, (int) (output.getPosition() - start), (int)
                checked.getChecksum().getValue()));
    }

    private static void writeSegment(MemorySegment segment, byte[] chunk, OutputStream target) throws IOException {
        for (long offset = 0; offset < segment.byteSize(); offset += chunk.length) {
            int length = (int) Math.min(chunk.length, segment.byteSize() - offset);
            MemorySegment.copy(segment, Layouts.BYTE, offset, chunk, 0, length);
            target.write(chunk, 0, length);
        }
    }

    /** Writes the dictionary and the directory. No block of the column is before {@code startOffset}. */
    void finishColumn(long startOffset) throws IOException {
        DataType storedType = type.getStoredType();
        entry.putInt(columnId)
                .putInt(storedType.kind().getOid())
                .putInt(storedType.precision())
                .putInt(storedType.scale());
        entry.putLong(statistics.minimum()).putLong(statistics.maximum()).put((byte) (statistics.hasNulls() ? 1 : 0));
        if (sharesSymbols && symbolsByColumnId != null && compressor.getSymbols() != null) {
            symbolsByColumnId.put(columnId, compressor.getSymbols());
        }
        Dictionary dictionary = encoder.getDictionary();
        output.writeExtent(serializeDictionary(dictionary, compressor.getUsedSymbols()))
                .writeTo(entry);
        output.writeExtent(directory).writeTo(entry);
        entry.putLong(startOffset)
                .putInt(Math.max(maxByteLength, dictionary == null ? 0 : dictionary.computeMaxByteLength()));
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
}
