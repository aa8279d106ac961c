package io.livemirror.core.file;

import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A column of a data file. Its heap footprint is one flag per block and a dictionary that the garbage collector may
 * discard. The lazy fields are unsynchronized: a race only repeats a verification.
 */
public final class FileColumn implements EncodedColumn {
    private static final SoftReference<@Nullable Dictionary> NO_DICTIONARY = new SoftReference<>(null);

    private final FileContent content;
    private final int columnId;
    private final DataType type;
    private final int rowCount;
    private final ColumnStatistics statistics;
    private final long startOffset;
    private final Extent dictionaryExtent;
    private final Extent directoryExtent;
    private final Supplier<Dictionary> dictionarySupplier = this::getDictionary;
    private @Nullable Directory directory;
    private volatile SoftReference<@Nullable Dictionary> dictionary = NO_DICTIONARY;

    /** What has been verified while the file had {@code generation}. */
    private record Directory(MemorySegment entries, boolean[] verifiedBlocks, int generation) {}

    FileColumn(
            FileContent content,
            int columnId,
            DataType type,
            int rowCount,
            ColumnStatistics statistics,
            long startOffset,
            Extent dictionaryExtent,
            Extent directoryExtent) {
        this.content = content;
        this.columnId = columnId;
        this.type = type;
        this.rowCount = rowCount;
        this.statistics = statistics;
        this.startOffset = startOffset;
        this.dictionaryExtent = dictionaryExtent;
        this.directoryExtent = directoryExtent;
    }

    @Override
    public DataType getType() {
        return type;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        return statistics;
    }

    @Override
    public ColumnStatistics getBlockStatistics(int blockIndex) {
        return FileFormat.readBlockStatistics(getDirectory().entries, blockIndex);
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        Directory blocks = getDirectory();
        Extent extent = FileFormat.readBlockExtent(blocks.entries, blockIndex);
        if (!blocks.verifiedBlocks[blockIndex]) {
            // A scan needs the rest of the column next, and a lookup does not.
            boolean isSequential = blockIndex == 0 || blocks.verifiedBlocks[blockIndex - 1];
            if (!content.loadValidExtent(extent, isSequential ? dictionaryExtent.offset() : 0)) {
                throw content.createChecksumError(extent, "block %d of column %d".formatted(blockIndex, columnId));
            }
            blocks.verifiedBlocks[blockIndex] = true;
        }
        int blockRowCount = Math.min(BLOCK_ROW_COUNT, rowCount - (blockIndex << BLOCK_SHIFT));
        return FileFormat.readBlockHeader(blocks.entries, blockIndex, blockRowCount)
                .openBlock(content.segment().asSlice(extent.offset(), extent.size()), dictionarySupplier);
    }

    /** Returns the unverified bytes that a read of any value needs besides its block, so that they can be prefetched. */
    public MemorySegment locateMetadata() {
        long start = dictionary.get() == null ? dictionaryExtent.offset() : directoryExtent.offset();
        return content.segment().asSlice(start, directoryExtent.offset() + directoryExtent.size() - start);
    }

    /** Returns all unverified bytes of the column, after fetching those that are not on the local disk. */
    public MemorySegment locateColumn() {
        long end = directoryExtent.offset() + directoryExtent.size();
        content.loadRange(startOffset, end, 0);
        return content.segment().asSlice(startOffset, end - startOffset);
    }

    /** Returns the unverified block of a row, after fetching it if it is not on the local disk. */
    public MemorySegment locateBlock(int rowIndex) {
        Extent extent = FileFormat.readBlockExtent(getDirectory().entries, rowIndex >>> BLOCK_SHIFT);
        content.loadRange(extent.offset(), extent.offset() + extent.size(), 0);
        return content.segment().asSlice(extent.offset(), extent.size());
    }

    private Directory getDirectory() {
        int generation = content.loader().getGeneration();
        Directory loaded = directory;
        if (loaded == null || loaded.generation != generation) {
            loaded = new Directory(
                    content.verifyExtent(directoryExtent, "the directory of column " + columnId),
                    new boolean[EncodedColumn.countBlocks(rowCount)],
                    generation);
            directory = loaded;
        }
        return loaded;
    }

    private Dictionary getDictionary() {
        Dictionary loaded = dictionary.get();
        if (loaded == null) {
            loaded = readDictionary();
            dictionary = new SoftReference<>(loaded);
        }
        return loaded;
    }

    private Dictionary readDictionary() {
        ByteBuffer buffer =
                DataFile.copyToBuffer(content.verifyExtent(dictionaryExtent, "the dictionary of column " + columnId));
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

    /** Verifies the whole column, also the blocks that earlier reads have verified. */
    public void verifyChecksums() {
        directory = null;
        for (int blockIndex = 0; blockIndex < EncodedColumn.countBlocks(rowCount); blockIndex++) {
            getBlock(blockIndex);
        }
        content.verifyExtent(dictionaryExtent, "the dictionary of column " + columnId);
    }
}
