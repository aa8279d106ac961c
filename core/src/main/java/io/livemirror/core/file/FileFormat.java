package io.livemirror.core.file;

import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.PackedBlock;
import io.livemirror.core.encoding.SparseGather;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.type.Numeric;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The fixed-size structures of a data file, whose layout is in docs/internals/data-files.md. The checksums form a tree from the
 * trailer, so every byte that a reader uses is verified.
 */
final class FileFormat {
    /** "LMDF". */
    static final int MAGIC = 0x46444D4C;

    static final int VERSION = 4;
    /** It has no records, and shorter column entries. Version 2 has no bit-packed blocks, and 1 no compressed or numeric ones either. */
    static final int COLUMNAR_VERSION = 3;

    /** Storage names the lower ids. */
    static final int RECORD_INDEX_SECTION = 3;
    /** In place of a bit count: the block is in the pages of its extent, whose checksum is replaced by the block's plain size. */
    static final int IN_RECORDS = 127;
    /** Plain blocks start on a cache line, so that they stay where a read has put them. */
    static final int BLOCK_ALIGNMENT = 64;

    static final int EXTENT_SIZE = 16;
    static final int TRAILER_SIZE = EXTENT_SIZE + 2 * Integer.BYTES;
    static final int COLUMN_ENTRY_SIZE = 45 + 2 * EXTENT_SIZE;
    static final int DIRECTORY_ENTRY_SIZE = 20 + EXTENT_SIZE;

    private static final int ENTRY_EXTENT_OFFSET = 16;
    private static final int ENTRY_FLAGS_OFFSET = ENTRY_EXTENT_OFFSET + EXTENT_SIZE;
    private static final Encoding[] ENCODINGS = Encoding.values();

    private FileFormat() {}

    /** A checksummed range of the file. */
    record Extent(long offset, int size, int checksum) {
        static Extent readFrom(ByteBuffer buffer) {
            return new Extent(buffer.getLong(), buffer.getInt(), buffer.getInt());
        }

        long getEndOffset() {
            return offset + size;
        }

        ByteBuffer readContent(CheckedFile file, String description) {
            return file.readRange(offset, size, checksum, description);
        }

        void verifyContent(CheckedFile file, String description) {
            file.verifyRange(offset, size, checksum, description);
        }

        void writeTo(ByteBuffer buffer) {
            buffer.putLong(offset).putInt(size).putInt(checksum);
        }
    }

    static int getColumnEntrySize(int version) {
        return version > COLUMNAR_VERSION ? COLUMN_ENTRY_SIZE : COLUMN_ENTRY_SIZE - Long.BYTES - Integer.BYTES;
    }

    /** Returns an upper bound of the lengths of a block's strings, other than those in the dictionary. */
    static int computeMaxByteLength(BlockHeader header) {
        return switch (header.encoding()) {
            case PACKED, DICTIONARY -> 0;
            case NUMERIC -> Numeric.MAX_UNSCALED_LENGTH;
            case BYTES, COMPRESSED ->
                Math.clamp(
                        header.prefixLength() + Math.min(header.statistics().maximum(), Integer.MAX_VALUE),
                        0,
                        Integer.MAX_VALUE);
        };
    }

    static ByteBuffer allocateBuffer(int size) {
        return ByteBuffer.allocate(size).order(Layouts.ORDER);
    }

    static void writeDirectoryEntry(ByteBuffer directory, BlockHeader header, int bitCount, Extent extent) {
        directory
                .putLong(header.statistics().minimum())
                .putLong(header.statistics().maximum());
        extent.writeTo(directory);
        directory.put((byte) header.encoding().ordinal()).put((byte) header.width());
        directory.put((byte) header.prefixLength()).put((byte)
                (bitCount << 1 | (header.statistics().hasNulls() ? 1 : 0)));
    }

    static ColumnStatistics readBlockStatistics(MemorySegment directory, int blockIndex) {
        long offset = (long) blockIndex * DIRECTORY_ENTRY_SIZE;
        return new ColumnStatistics(
                directory.get(Layouts.LONG, offset),
                directory.get(Layouts.LONG, offset + Long.BYTES),
                (directory.get(Layouts.BYTE, offset + ENTRY_FLAGS_OFFSET + 3) & 1) != 0);
    }

    /** Returns the bits per element of a bit-packed block, or 0 if it is stored in its plain form. */
    static int readBitCount(MemorySegment directory, int blockIndex) {
        return directory.get(Layouts.INT, (long) blockIndex * DIRECTORY_ENTRY_SIZE + ENTRY_FLAGS_OFFSET) >>> 25;
    }

    static BlockHeader readBlockHeader(MemorySegment directory, int blockIndex, int rowCount) {
        int flags = directory.get(Layouts.INT, (long) blockIndex * DIRECTORY_ENTRY_SIZE + ENTRY_FLAGS_OFFSET);
        return new BlockHeader(
                ENCODINGS[flags & 0xFF],
                rowCount,
                flags >>> 8 & 0xFF,
                flags >>> 16 & 0xFF,
                readBlockStatistics(directory, blockIndex));
    }

    /** Returns a meaningless value that depends on both ends of a block's entry in a pinned directory. */
    static long touchEntry(long directoryAddress, int blockIndex) {
        long entry = directoryAddress + (long) blockIndex * DIRECTORY_ENTRY_SIZE;
        return NativeMemory.getLong(entry) + NativeMemory.getInt(entry + ENTRY_FLAGS_OFFSET);
    }

    /** Adds a row of the block at {@code blockAddress} to {@code values}, unless it is encoded unlike theirs. It allocates nothing. */
    static boolean tryAddPackedValue(
            long directoryAddress, int columnRowCount, int rowIndex, long blockAddress, SparseGather values) {
        long entry = directoryAddress + (long) (rowIndex >>> EncodedColumn.BLOCK_SHIFT) * DIRECTORY_ENTRY_SIZE;
        int flags = NativeMemory.getInt(entry + ENTRY_FLAGS_OFFSET);
        if (!values.hasEncoding(ENCODINGS[flags & 0xFF], flags >>> 16 & 0xFF)) {
            return false;
        }
        int width = flags >>> 8 & 0xFF;
        int blockRowCount =
                Math.min(EncodedColumn.BLOCK_ROW_COUNT, columnRowCount - (rowIndex & ~EncodedColumn.BLOCK_MASK));
        values.addValue(
                blockAddress,
                (flags >>> 24 & 1) * blockRowCount,
                width,
                PackedBlock.computeBase(NativeMemory.getLong(entry), NativeMemory.getLong(entry + Long.BYTES), width),
                rowIndex & EncodedColumn.BLOCK_MASK);
        return true;
    }

    static Extent readBlockExtent(MemorySegment directory, int blockIndex) {
        long offset = (long) blockIndex * DIRECTORY_ENTRY_SIZE + ENTRY_EXTENT_OFFSET;
        return new Extent(
                directory.get(Layouts.LONG, offset),
                directory.get(Layouts.INT, offset + Long.BYTES),
                directory.get(Layouts.INT, offset + Long.BYTES + Integer.BYTES));
    }
}
