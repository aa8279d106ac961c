package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_MASK;
import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;
import static io.livemirror.core.encoding.EncodedColumn.BLOCK_SHIFT;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The address and layout of the blocks of some columns of one row group, for {@link ScatteredReader}. The entries of one
 * row are adjacent, whereas opening a block follows about ten references, most of them cache misses. One thread at a time
 * records and reads blocks, and any thread may remove one.
 *
 * <p>An entry is two words. The first is 0 for an unknown block, and otherwise its descriptor:
 *
 * <pre>
 * address / 8: 48 bits | prefix length or scale: 8 bits | has nulls: 1 bit | width: 4 bits | kind: 3 bits
 * </pre>
 *
 * The second is the base of packed values, or the fixed length of suffixes above the offset of their prefix.
 */
public final class BlockAddressTable {
    static final int UNKNOWN = 0;
    static final int PACKED = 1;
    static final int NUMERIC = 2;
    static final int DICTIONARY = 3;
    static final int BYTES = 4;
    static final int COMPRESSED = 5;
    static final int ENTRY_WORD_COUNT = 2;

    private static final int WIDTH_SHIFT = 3;
    private static final int NULLS_SHIFT = 7;
    private static final int PREFIX_SHIFT = 8;
    private static final int ADDRESS_SHIFT = 16;

    private final List<ColumnSchema> columns;
    private final int columnCount;
    private final int maxRowCount;
    private final Function<ColumnSchema, EncodedColumn> columnOpener;
    final BytesVector[] dictionaries;
    final SymbolTable[] symbols;

    /** Each column that has been read and belongs to a write buffer. */
    final @Nullable AppendableColumn[] bufferColumns;

    long[] entries;
    private List<ColumnSchema> equalColumns;
    private volatile int removalCount;
    private LongConsumer growthListener = _ -> {};

    /** By column, the code plus one that {@link #interners} has for each dictionary entry, or 0. */
    private int[][] internedCodes = {};

    private @Nullable StringInterner[] interners = {};

    /** {@code maxRowCount} is {@link Integer#MAX_VALUE} for a write buffer, of which only full blocks are recorded. */
    public BlockAddressTable(
            List<ColumnSchema> columns, int maxRowCount, Function<ColumnSchema, EncodedColumn> columnOpener) {
        this.columns = columns;
        equalColumns = columns;
        this.maxRowCount = maxRowCount;
        this.columnOpener = columnOpener;
        columnCount = columns.size();
        dictionaries = new BytesVector[columnCount];
        symbols = new SymbolTable[columnCount];
        bufferColumns = new AppendableColumn[columnCount];
        int blockCount = maxRowCount == Integer.MAX_VALUE ? 1 : EncodedColumn.countBlocks(maxRowCount);
        entries = new long[getEntryIndex(0, blockCount)];
    }

    /** Returns the size of the table's own arrays. */
    public long estimateHeapBytes() {
        return Long.BYTES * (entries.length + 3L * columnCount);
    }

    /** {@code listener} receives the size of each dictionary and of each column's symbols that the table starts to reference. */
    public void setGrowthListener(LongConsumer listener) {
        growthListener = listener;
    }

    /** Comparing lists takes a cache miss per column, so the last equal one is recognized by its identity. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasColumns(List<ColumnSchema> candidate) {
        if (candidate != equalColumns && columns.equals(candidate)) {
            equalColumns = candidate;
        }
        return candidate == equalColumns;
    }

    /** Returns whether all blocks of a file's row are recorded. On another thread than the reader's, it is only a hint. */
    public boolean hasRow(int rowIndex) {
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            if (entries[getEntryIndex(columnIndex, rowIndex >>> BLOCK_SHIFT)] == UNKNOWN) {
                return false;
            }
        }
        return true;
    }

    /** Records all blocks of a file that are in memory. */
    public void recordAllBlocks() {
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            EncodedColumn column = columnOpener.apply(columns.get(columnIndex));
            try {
                for (int blockIndex = 0; blockIndex < EncodedColumn.countBlocks(maxRowCount); blockIndex++) {
                    recordBlock(column, columnIndex, blockIndex);
                }
            } finally {
                column.releaseBlocks();
            }
        }
    }

    /** Must be called before the memory of a block is reused. */
    public synchronized void removeBlock(int columnId, int blockIndex) {
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            if (columns.get(columnIndex).id() == columnId) {
                entries[getEntryIndex(columnIndex, blockIndex)] = 0;
                removalCount++;
                VarHandle.storeStoreFence();
            }
        }
    }

    /** What has been read through an entry is valid if this is the same before the entry was read and after the block. */
    int getRemovalCount() {
        VarHandle.acquireFence();
        return removalCount;
    }

    /** Returns the index of the first entry of a row. */
    int findEntries(int rowIndex) {
        int index = getEntryIndex(0, Objects.checkIndex(rowIndex, maxRowCount) >>> BLOCK_SHIFT);
        if (index >= entries.length) {
            entries = Arrays.copyOf(entries, 2 * index);
        }
        return index;
    }

    /** Returns the size that a null bitmap has in the block of a row. */
    int getBitmapBytes(int rowIndex) {
        int rowCount = Math.min(BLOCK_ROW_COUNT, maxRowCount - (rowIndex & ~BLOCK_MASK));
        return NullBitmaps.computeByteSize(rowCount, ColumnStatistics.UNKNOWN);
    }

    private int getEntryIndex(int columnIndex, int blockIndex) {
        return (blockIndex * columnCount + columnIndex) * ENTRY_WORD_COUNT;
    }

    /** Reads a value through its column, and records its block for later reads. */
    public void appendThroughColumn(int columnIndex, int rowIndex, VectorBuffer target) {
        EncodedColumn column = columnOpener.apply(columns.get(columnIndex));
        try {
            column.gather(new int[] {rowIndex}, 0, 1, target);
            recordBlock(column, columnIndex, rowIndex >>> BLOCK_SHIFT);
            if (column instanceof AppendableColumn appendable) {
                bufferColumns[columnIndex] = appendable;
            }
        } finally {
            column.releaseBlocks();
        }
    }

    /** Like {@link #appendThroughColumn} for several rows, but on any thread. It records blocks if they are {@code unknown}. */
    boolean tryCollectThroughColumn(
            int columnIndex, int[] rowIndexes, int from, int to, boolean unknown, ValueCollector target) {
        EncodedColumn column = columnOpener.apply(columns.get(columnIndex));
        if (!target.tryAppendRows(column, rowIndexes, from, to)) {
            return false;
        }
        try {
            for (int index = from; unknown && index < to; index = EncodedColumn.findRunEnd(rowIndexes, index, to)) {
                recordBlock(column, columnIndex, rowIndexes[index] >>> BLOCK_SHIFT);
            }
            return true;
        } finally {
            column.releaseBlocks();
        }
    }

    /** Returns an array for the codes of {@code interner}, with an element for each entry of the column's dictionary. */
    @SuppressWarnings("ReferenceEquality")
    int[] getInternedCodes(int columnIndex, StringInterner interner) {
        if (interners.length == 0) {
            interners = new StringInterner[columnCount];
            internedCodes = new int[columnCount][];
        }
        int[] codes = internedCodes[columnIndex];
        if (interners[columnIndex] != interner) {
            codes = new int[dictionaries[columnIndex].starts().length];
            internedCodes[columnIndex] = codes;
            interners[columnIndex] = interner;
        }
        return codes;
    }

    @SuppressWarnings("ReferenceEquality")
    private void recordBlock(EncodedColumn column, int columnIndex, int blockIndex) {
        int index = getEntryIndex(columnIndex, blockIndex);
        switch (column.findAddressableBlock(blockIndex)) {
            case PackedBlock block -> recordPacked(index, PACKED, block, 0);
            case NumericBlock block -> recordPacked(index, NUMERIC, block.digits(), block.scale());
            case DictionaryBlock block -> {
                if (dictionaries[columnIndex] == null) {
                    growthListener.accept(block.dictionary().estimateHeapBytes());
                }
                if (interners.length > 0
                        && dictionaries[columnIndex] != block.dictionary().values()) {
                    // The dictionary of a write buffer has grown.
                    interners[columnIndex] = null;
                }
                dictionaries[columnIndex] = block.dictionary().values();
                recordPacked(index, DICTIONARY, block.codes(), 0);
            }
            case BytesBlock block -> recordBytes(index, BYTES, block);
            case CompressedBlock block -> {
                if (symbols[columnIndex] == null) {
                    growthListener.accept(SymbolTable.HEAP_BYTES);
                }
                symbols[columnIndex] = block.symbols();
                recordBytes(index, COMPRESSED, block.codes());
            }
            case null, default -> {}
        }
    }

    private void recordPacked(int index, int kind, PackedBlock block, int scale) {
        entries[index] = createDescriptor(kind, block.data(), block.width(), scale, block.statistics());
        entries[index + 1] = block.getBase();
    }

    private void recordBytes(int index, int kind, BytesBlock block) {
        ColumnStatistics statistics = block.statistics();
        entries[index] = createDescriptor(kind, block.data(), block.width(), block.prefixLength(), statistics);
        entries[index + 1] = (block.width() == 0 ? statistics.maximum() << Integer.SIZE : 0)
                | BytesBlock.computePrefixOffset(block.rowCount(), block.width(), statistics);
    }

    private static long createDescriptor(
            int kind, MemorySegment data, int width, int prefixLength, ColumnStatistics statistics) {
        if (!data.isNative() || data.address() % Long.BYTES != 0 || prefixLength >>> Byte.SIZE != 0) {
            return UNKNOWN;
        }
        return (data.address() / Long.BYTES) << ADDRESS_SHIFT
                | (long) prefixLength << PREFIX_SHIFT
                | (statistics.hasNulls() ? 1 << NULLS_SHIFT : 0)
                | (long) width << WIDTH_SHIFT
                | kind;
    }

    static int getKind(long descriptor) {
        return (int) descriptor & ((1 << WIDTH_SHIFT) - 1);
    }

    static int getWidth(long descriptor) {
        return (int) descriptor >>> WIDTH_SHIFT & 0xF;
    }

    /** Returns 1 if the block has a null bitmap, and otherwise 0. */
    static int countBitmaps(long descriptor) {
        return (int) descriptor >>> NULLS_SHIFT & 1;
    }

    static int getPrefixLength(long descriptor) {
        return (int) descriptor >>> PREFIX_SHIFT & 0xFF;
    }

    static long getAddress(long descriptor) {
        return (descriptor >>> ADDRESS_SHIFT) * Long.BYTES;
    }
}
