package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.encoding.BitPacking;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.CompressedBlock;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.SparseGather;
import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's access to a column of a data file. It loads and verifies the blocks that are not in the pool, and pins the
 * directory and the block that it has last returned, until {@link #releaseBlocks}.
 */
public final class FileColumnReader implements EncodedColumn {
    /** The most that one read of consecutive blocks takes, which keeps them in the processor's cache until they are scanned. */
    private static final int MAX_READ_BYTES = 128 << 10;

    /** After this many consecutive blocks, a reader that has waited for I/O loads the rest of its column in the background. */
    private static final int READ_AHEAD_BLOCK_COUNT = 3;

    /** With more rows, opening a block is a small part of the cost of gathering them. */
    private static final int MAX_SPARSE_ROWS_PER_BLOCK = 96;

    /** A load from the disk counts as this many from the page cache, and as twice that while the pool is full. */
    private static final int DISK_LOAD_WEIGHT = 8;

    private static final int[] FIRST_ROW_INDEX = {0};

    /** Scans that need the same blocks at the same time wait for one read. A lock covers this many consecutive blocks. */
    private static final int LOCKED_BLOCK_COUNT = 16;

    private static final List<Object> SCAN_READ_LOCKS =
            Stream.generate(Object::new).limit(4096).toList();

    private final FileColumn column;
    private final BufferPool pool;
    private @Nullable BufferTable buffers;
    private @Nullable MemorySegment directory;
    private @Nullable ColumnBlock block;

    private int lastIndex = -2;

    /** The result of the last {@link #readHeader}, and its packing once that is needed. A load needs both several times. */
    private @Nullable BlockHeader lastHeader;

    private @Nullable BitPacking lastPacking;
    private int lastHeaderIndex;

    /** By block index. A scan that misses the pool needs each several times, and other readers do not allocate this. */
    private @Nullable BitPacking @Nullable [] packings;

    /** The blocks of this reader's last read. */
    private int loadedStartIndex;

    private int loadedEndIndex;
    private int readBytes = MAX_READ_BYTES;
    private int readBlockCount;
    private int sequentialBlockCount;
    private boolean keepsBlocks;
    private boolean hasWaited;
    private boolean hasReadDisk;
    private boolean isReadingAhead;

    FileColumnReader(FileColumn column, BufferPool pool) {
        this.column = column;
        this.pool = pool;
        pool.updateTime();
    }

    public int getColumnId() {
        return column.columnId;
    }

    @Override
    public DataType getType() {
        return column.type;
    }

    @Override
    public int getRowCount() {
        return column.rowCount;
    }

    @Override
    public ColumnStatistics getStatistics() {
        return column.statistics;
    }

    @Override
    public ColumnStatistics getBlockStatistics(int blockIndex) {
        return FileFormat.readBlockStatistics(getDirectory(), blockIndex);
    }

    @Override
    public ColumnBlock getBlock(int blockIndex) {
        if (block == null || blockIndex != lastIndex) {
            releaseLastBlock();
            block = pinBlock(blockIndex);
        }
        return block;
    }

    @Override
    public @Nullable ColumnBlock findAddressableBlock(int blockIndex) {
        if (isAbsent(blockIndex)) {
            return null;
        }
        ColumnBlock pinned = getBlock(blockIndex);
        pool.recordAccess(getBuffers(), blockIndex, BufferPool.Access.BLOCK_ADDRESS);
        return pool.isPermanent(BufferTable.getAddress(getBuffers().readSlot(blockIndex))) ? pinned : null;
    }

    @Override
    public int getMaxByteLength() {
        if (column.maxByteLength < 0) {
            column.maxByteLength = column.type.getPhysicalType() == PhysicalType.LONG ? 0 : computeMaxByteLength();
        }
        return column.maxByteLength;
    }

    private int computeMaxByteLength() {
        int maxLength = column.dictionaryExtent.size() == 0
                ? 0
                : column.dictionarySupplier.get().computeMaxByteLength();
        for (int blockIndex = 0; blockIndex < column.getBlockCount(); blockIndex++) {
            maxLength = Math.max(maxLength, FileFormat.computeMaxByteLength(readHeader(blockIndex)));
        }
        return maxLength;
    }

    @Override
    public int getByteLength(int rowIndex) {
        ColumnBlock value = tryReadValue(rowIndex, 1);
        return value == null ? EncodedColumn.super.getByteLength(rowIndex) : value.getByteLength(0);
    }

    @Override
    public boolean equalsValue(int rowIndex, ColumnVector probe, int probeIndex) {
        ColumnBlock value = tryReadValue(rowIndex, 1);
        return value == null
                ? EncodedColumn.super.equalsValue(rowIndex, probe, probeIndex)
                : value.equalsValue(0, probe, probeIndex);
    }

    @Override
    public void gather(int[] rowIndexes, int from, int to, VectorBuffer target) {
        if (to - from < 2 || !tryGatherSparseRows(rowIndexes, from, to, target)) {
            EncodedColumn.super.gather(rowIndexes, from, to, target);
        }
    }

    /** Reads few rows of many packed blocks without pinning those, if they are in the pool and stay there. */
    private boolean tryGatherSparseRows(int[] rowIndexes, int from, int to, VectorBuffer target) {
        int firstIndex = rowIndexes[from] >>> BLOCK_SHIFT;
        int blockCount = (rowIndexes[to - 1] >>> BLOCK_SHIFT) - firstIndex + 1;
        if (blockCount < 2
                || to - from > (long) blockCount * MAX_SPARSE_ROWS_PER_BLOCK
                || !SparseGather.isPacked(readHeader(firstIndex))) {
            return false;
        }
        SparseGather values = new SparseGather(readHeader(firstIndex), to - from);
        BufferTable table = getBuffers();
        long directoryAddress = getDirectory().address();
        long[] slots = new long[to - from];
        // This loop only fills the cache. It has no branch, so its misses overlap.
        for (int index = from; index < to; index++) {
            int blockIndex = Objects.checkIndex(rowIndexes[index], column.rowCount) >>> BLOCK_SHIFT;
            slots[index - from] = table.touchSlot(blockIndex) + FileFormat.touchEntry(directoryAddress, blockIndex);
        }
        for (int index = from; index < to; index++) {
            int blockIndex = rowIndexes[index] >>> BLOCK_SHIFT;
            slots[index - from] = table.readSlot(blockIndex);
            long address = BufferTable.getAddress(slots[index - from]);
            if (!pool.isPermanent(address)
                    || !FileFormat.tryAddPackedValue(
                            directoryAddress, column.rowCount, rowIndexes[index], address, values)) {
                return false;
            }
        }
        values.loadValues();
        int previousBlockIndex = -1;
        for (int index = from; index < to; index++) {
            int blockIndex = rowIndexes[index] >>> BLOCK_SHIFT;
            if (!table.isUnchanged(blockIndex, slots[index - from])) {
                return false;
            }
            if (blockIndex != previousBlockIndex) {
                recordAccess(blockIndex);
                readBlockCount++;
                previousBlockIndex = blockIndex;
            }
        }
        values.appendValues(column.dictionarySupplier, target);
        return true;
    }

    @Override
    public void gatherInBlock(int[] rowIndexes, int from, int to, VectorBuffer target) {
        for (int index = from; index < to; index++) {
            ColumnBlock value = tryReadValue(rowIndexes[index], to - from);
            if (value == null) {
                EncodedColumn.super.gatherInBlock(rowIndexes, index, to, target);
                return;
            }
            value.gather(FIRST_ROW_INDEX, 0, 1, target);
        }
    }

    /** Returns the column's symbols if the rows {@code rowIndexes[from..to)} are all compressed. */
    @Nullable
    SymbolTable findSymbols(int[] rowIndexes, int from, int to) {
        for (int start = from; start < to; start = EncodedColumn.findRunEnd(rowIndexes, start, to)) {
            if (readHeader(rowIndexes[start] >>> BLOCK_SHIFT).encoding() != BlockHeader.Encoding.COMPRESSED) {
                return null;
            }
        }
        return column.symbolSupplier.get();
    }

    /** Like {@link #gather}, but appends the codes of compressed rows. */
    void gatherCodes(int[] rowIndexes, int from, int to, VectorBuffer target) {
        for (int start = from; start < to; ) {
            int end = EncodedColumn.findRunEnd(rowIndexes, start, to);
            ((CompressedBlock) getBlock(rowIndexes[start] >>> BLOCK_SHIFT))
                    .codes()
                    .gather(rowIndexes, start, end, target);
            start = end;
        }
    }

    private boolean mayReadValues() {
        return pool.isEvicting(BufferPool.Region.COLUMNS) || !isAbsent(column.getChecksumSlot());
    }

    /** Returns a block with only one row, or null if the caller, which needs {@code valueCount} values of it, should use the whole block. */
    private @Nullable ColumnBlock tryReadValue(int rowIndex, int valueCount) {
        int blockIndex = rowIndex >>> BLOCK_SHIFT;
        if (column.type.getPhysicalType() == PhysicalType.LONG
                || !isAbsent(blockIndex)
                || !mayReadValues()
                || IoClass.getCurrent() == IoClass.MAINTENANCE) {
            return null;
        }
        if (getPlainBytes(blockIndex) < (long) ValueReader.COST_BYTES * valueCount) {
            return null;
        }
        if (isInRecords(blockIndex)) {
            return tryReadFromRecord(rowIndex);
        }
        ColumnBlock value = createValueReader(blockIndex).tryReadValue(rowIndex & BLOCK_MASK);
        if (value == null) {
            recordChecksums(blockIndex);
        }
        return value;
    }

    private @Nullable ColumnBlock tryReadFromRecord(int rowIndex) {
        RowRecords records = column.getRecords(pool);
        VectorBuffer value = new VectorBuffer(column.type);
        return records.readRecord(rowIndex).tryAppendValue(records.layout.findField(column.columnId), value)
                ? new VectorBlock(value.toVector(), ColumnStatistics.UNKNOWN)
                : null;
    }

    private ValueReader createValueReader(int blockIndex) {
        return new ValueReader(
                column,
                getBuffers(),
                pool,
                blockIndex,
                getExtent(blockIndex),
                readHeader(blockIndex),
                getBitCount(blockIndex));
    }

    private void recordChecksums(int blockIndex) {
        ColumnBlock whole = getBlock(blockIndex);
        BytesBlock bytes = whole instanceof CompressedBlock compressed ? compressed.codes() : (BytesBlock) whole;
        createValueReader(blockIndex).recordChecksums(toStoredForm(blockIndex, bytes.data()));
    }

    /** Loads the blocks into the pool. If that is full, it keeps only the checksums of those whose values can be read singly. */
    public void prepareValueReads() {
        long blockBytes = sumPlainBytes(0, column.getBlockCount()) / Math.max(1, column.getBlockCount());
        keepsBlocks = blockBytes <= BufferPool.SMALL_BUFFER_BYTES || !pool.isEvicting(BufferPool.Region.COLUMNS);
        for (int blockIndex = 0; blockIndex < column.getBlockCount(); blockIndex++) {
            int byteCount = getPlainBytes(blockIndex);
            if (keepsBlocks && byteCount <= pool.getMaxPooledBytes()) {
                getBlock(blockIndex);
            } else if (byteCount >= ValueReader.COST_BYTES
                    && byteCount <= pool.getMaxPooledBytes()
                    && !isInRecords(blockIndex)) {
                recordChecksums(blockIndex);
            }
        }
        releaseBlocks();
    }

    BlockHeader readHeader(int blockIndex) {
        if (lastHeader == null || blockIndex != lastHeaderIndex) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, column.rowCount - (blockIndex << BLOCK_SHIFT));
            lastHeader = FileFormat.readBlockHeader(getDirectory(), blockIndex, rowCount);
            lastHeaderIndex = blockIndex;
            lastPacking = null;
        }
        return lastHeader;
    }

    @Override
    public void releaseBlocks() {
        releaseLastBlock();
        if (directory != null) {
            directory = null;
            getBuffers().releasePin(column.getBlockCount());
        }
    }

    private void releaseLastBlock() {
        if (block != null) {
            block = null;
            getBuffers().releasePin(lastIndex);
        }
    }

    private BufferTable getBuffers() {
        if (buffers == null) {
            buffers = column.getBuffers();
        }
        return buffers;
    }

    private MemorySegment getDirectory() {
        if (directory == null) {
            int index = column.getBlockCount();
            int previousScore = recordAccess(index);
            long address = getBuffers().tryPin(index);
            Extent extent = column.directoryExtent;
            directory = NativeMemory.getSegment(
                    address != 0 ? address : loadSlots(index, index + 1, extent, previousScore), extent.size());
        }
        return directory;
    }

    private ColumnBlock pinBlock(int blockIndex) {
        BlockHeader header = readHeader(blockIndex);
        int plainBytes = getPlainBytes(blockIndex);
        if (blockIndex != lastIndex) {
            readBlockCount++;
            if (Thread.currentThread() instanceof BlockReadCounter counter) {
                counter.addReadBytes(plainBytes);
            }
            sequentialBlockCount = blockIndex == lastIndex + 1 ? sequentialBlockCount + 1 : 0;
        }
        int previousScore = recordAccess(blockIndex);
        long address = getBuffers().tryPin(blockIndex);
        if (address == 0) {
            address = loadBlocks(blockIndex, getExtent(blockIndex), previousScore);
        }
        lastIndex = blockIndex;
        try {
            return header.openBlock(
                    NativeMemory.getSegment(address, plainBytes), column.dictionarySupplier, column.symbolSupplier);
        } catch (RuntimeException | Error e) {
            getBuffers().releasePin(blockIndex);
            throw e;
        }
    }

    private boolean isInLastRead(int blockIndex) {
        return blockIndex >= loadedStartIndex && blockIndex < loadedEndIndex;
    }

    /** A scan needs the following blocks next, and a lookup does not. */
    private long loadBlocks(int blockIndex, Extent extent, int previousScore) {
        if (isInLastRead(blockIndex)) {
            // The pool is too small for the reads of all running scans.
            readBytes /= 2;
        }
        boolean isSequential = blockIndex == lastIndex + 1;
        if (isSequential && packings == null) {
            packings = new @Nullable BitPacking[column.getBlockCount()];
        }
        if (hasWaited
                && !isReadingAhead
                && sequentialBlockCount >= READ_AHEAD_BLOCK_COUNT
                && IoClass.getCurrent() != IoClass.REPLAY) {
            isReadingAhead = true;
            column.file.file().startReadAhead(extent.offset(), column.dictionaryExtent.offset());
        }
        if (isInRecords(blockIndex)) {
            return loadFromRecords(blockIndex, extent, previousScore);
        }
        // A disk is faster with larger requests.
        long maxBytes =
                Math.min(hasReadDisk ? 2 * readBytes : readBytes, pool.getMaxPooledBytes()) - BufferTable.ALIGNMENT;
        long plainBytes = getPlainBytes(blockIndex);
        int endIndex = blockIndex + 1;
        while (isSequential
                && endIndex < column.getBlockCount()
                && isAbsent(endIndex)
                && followsPreviousBlock(endIndex)) {
            plainBytes = alignOffset(plainBytes) + getPlainBytes(endIndex);
            if (plainBytes > maxBytes) {
                break;
            }
            endIndex++;
        }
        loadedStartIndex = blockIndex;
        loadedEndIndex = endIndex;
        return loadSlots(blockIndex, endIndex, extent, previousScore);
    }

    /** Pages of records can lie between two blocks of a wide column. */
    private boolean followsPreviousBlock(int blockIndex) {
        return !isInRecords(blockIndex)
                && getExtent(blockIndex).offset() - getExtent(blockIndex - 1).getEndOffset()
                        < FileFormat.BLOCK_ALIGNMENT;
    }

    private boolean isInRecords(int index) {
        return column.isInRecords(getBitCount(index));
    }

    /** Transposes the column's values in the pages of {@code extent} into a block, and pins that. */
    private long loadFromRecords(int blockIndex, Extent extent, int previousScore) {
        RowRecords records = column.getRecords(pool);
        boolean hasLoaded = column.file.loadRange(extent.offset(), extent.getEndOffset());
        hasWaited |= hasLoaded;
        hasReadDisk |= hasLoaded;
        recordLoadCost(hasLoaded, extent.size());
        try (BufferAllocation allocation = allocateSlots(previousScore, getPlainBytes(blockIndex))) {
            records.extractBlock(
                    column.columnId,
                    readHeader(blockIndex),
                    extent.offset(),
                    extent.getEndOffset(),
                    allocation.getMemory());
            return allocation.publishAndPin(getBuffers(), blockIndex, allocation.getMemory());
        }
    }

    private void recordLoadCost(boolean readsDisk, long byteCount) {
        if (IoClass.getCurrent() != IoClass.MAINTENANCE) {
            int weight = readsDisk ? DISK_LOAD_WEIGHT * (pool.isEvicting(BufferPool.Region.COLUMNS) ? 2 : 1) : 1;
            column.weightedLoadBytes.addAndGet(weight * byteCount);
        }
    }

    /** Returns the previous score of the slot. */
    private int recordAccess(int index) {
        return pool.recordAccess(getBuffers(), index, BufferPool.Access.BLOCK);
    }

    private BufferAllocation allocateSlots(int previousScore, long byteCount) {
        if (keepsBlocks || IoClass.getCurrent() == IoClass.REPLAY) {
            return pool.allocateBytes(BufferPool.Region.COLUMNS, byteCount);
        }
        return IoClass.getCurrent() == IoClass.MAINTENANCE
                ? pool.allocateBytes(BufferPool.Region.TRANSIENT, byteCount)
                : pool.allocateBlocks(previousScore, byteCount);
    }

    /** Reads consecutive slots, of which the first has {@code extent}. Pins that one, and returns its address. */
    private long loadSlots(int index, int endIndex, Extent extent, int previousScore) {
        long endOffset = getExtent(endIndex - 1).getEndOffset();
        LocalRange uncached = column.file.file().findUncachedRange(extent.offset(), endOffset);
        recordLoadCost(uncached != null, endOffset - extent.offset());
        if (uncached != null) {
            hasReadDisk = true;
            long address = endOffset - extent.offset() > ReadBatch.MAX_READ_BYTES
                    ? 0
                    : tryLoadFromDisk(uncached, index, endIndex, extent, previousScore);
            if (address != 0) {
                return address;
            }
        }
        if (uncached != null || !column.file.file().isLocalRange(extent.offset(), endOffset)) {
            // A thread that waits for I/O holds no memory of the pool.
            hasWaited |= column.file.loadRange(extent.offset(), endOffset);
        }
        long plainBytes = sumPlainBytes(index, endIndex);
        long storedBytes = endOffset - extent.offset();
        // Blocks are unpacked in place. No stored one may end before its plain form, also if padding follows it in the
        // file.
        long storedOffset = plainBytes == storedBytes ? 0 : plainBytes - storedBytes + BufferTable.ALIGNMENT;
        try (BufferAllocation allocation = allocateSlots(previousScore, storedOffset + storedBytes)) {
            MemorySegment stored = allocation.getMemory().asSlice(storedOffset, storedBytes);
            if (!column.file.tryRead(extent.offset(), stored, () -> startsWithExtent(stored, extent))) {
                throw column.file.createChecksumError(
                        extent.offset(), extent.size(), extent.checksum(), column.describeSlot(index));
            }
            return publishSlots(allocation, index, endIndex, stored);
        }
    }

    /** Like {@link #loadSlots}, but returns 0 if the read or its checksum has failed. */
    private long tryLoadFromDisk(LocalRange range, int index, int endIndex, Extent extent, int previousScore) {
        if (IoClass.getCurrent() != IoClass.SCAN) {
            return tryReadSlots(range, index, endIndex, extent, previousScore);
        }
        synchronized (
                SCAN_READ_LOCKS.get(Math.floorMod(
                        System.identityHashCode(column) + index / LOCKED_BLOCK_COUNT, SCAN_READ_LOCKS.size()))) {
            long address = getBuffers().tryPin(index);
            return address != 0 ? address : tryReadSlots(range, index, endIndex, extent, previousScore);
        }
    }

    private long tryReadSlots(LocalRange range, int index, int endIndex, Extent extent, int previousScore) {
        long[] address = {0};
        ReadBatch batch = new ReadBatch();
        batch.addRead(range, content -> {
            if (startsWithExtent(content, extent)) {
                try (BufferAllocation allocation = allocateSlots(previousScore, sumPlainBytes(index, endIndex))) {
                    address[0] = publishSlots(allocation, index, endIndex, content);
                }
            }
        });
        // A query keeps its slot. Otherwise each wait would start another thread, until their pins filled the pool.
        batch.runReads();
        return address[0];
    }

    private static boolean startsWithExtent(MemorySegment content, Extent extent) {
        return Checksums.computeChecksum(content.asSlice(0, extent.size())) == extent.checksum();
    }

    /** Publishes the first slot, which has been verified, and those of the others that have their checksums. */
    private long publishSlots(BufferAllocation allocation, int index, int endIndex, MemorySegment stored) {
        Extent extent = getExtent(index);
        MemorySegment first = allocation.getMemory().asSlice(0, getPlainBytes(index));
        writePlainForm(index, stored.asSlice(0, extent.size()), first);
        long endOffset = first.byteSize();
        for (int nextIndex = index + 1; nextIndex < endIndex; nextIndex++) {
            Extent next = getExtent(nextIndex);
            MemorySegment content = stored.asSlice(next.offset() - extent.offset(), next.size());
            MemorySegment buffer = allocation.getMemory().asSlice(alignOffset(endOffset), getPlainBytes(nextIndex));
            endOffset = alignOffset(endOffset) + buffer.byteSize();
            if (startsWithExtent(content, next)) {
                writePlainForm(nextIndex, content, buffer);
                allocation.publishBuffer(getBuffers(), nextIndex, buffer);
            }
        }
        return allocation.publishAndPin(getBuffers(), index, first);
    }

    private void writePlainForm(int index, MemorySegment stored, MemorySegment plain) {
        int bitCount = getBitCount(index);
        if (bitCount != 0) {
            BitPacking packing = getPacking(index);
            if (!packing.isValidSize(bitCount, stored.byteSize())) {
                throw createPackingError(index);
            }
            packing.unpackBlock(stored, bitCount, plain);
        } else if (stored.address() != plain.address()) {
            plain.copyFrom(stored);
        }
    }

    /** Returns the bytes that the file has for a slot whose buffer is {@code plain}. */
    private MemorySegment toStoredForm(int index, MemorySegment plain) {
        if (getBitCount(index) == 0) {
            return plain;
        }
        BitPacking.PackedBytes packed = getPacking(index).tryPackBlock(plain.toArray(Layouts.BYTE));
        if (packed == null
                || Checksums.computeChecksum(packed.data(), 0, packed.data().length)
                        != getExtent(index).checksum()) {
            throw createPackingError(index);
        }
        return MemorySegment.ofArray(packed.data());
    }

    private BitPacking getPacking(int blockIndex) {
        BitPacking packing = packings == null ? null : packings[blockIndex];
        if (packing == null) {
            packing = readPacking(blockIndex);
            if (packings != null) {
                packings[blockIndex] = packing;
            }
        }
        return packing;
    }

    private BitPacking readPacking(int blockIndex) {
        BlockHeader header = readHeader(blockIndex);
        BitPacking packing = lastPacking != null ? lastPacking : BitPacking.findLayout(header);
        if (packing == null) {
            throw createPackingError(blockIndex);
        }
        lastPacking = packing;
        return packing;
    }

    private LivemirrorException createPackingError(int blockIndex) {
        return column.file.createCorruptionError("%s (size=%d) is not a valid block of bitCount=%d"
                .formatted(
                        column.describeSlot(blockIndex), getExtent(blockIndex).size(), getBitCount(blockIndex)));
    }

    private int getBitCount(int index) {
        return index == column.getBlockCount() ? 0 : FileFormat.readBitCount(getDirectory(), index);
    }

    /** Returns the size of a slot's buffer. */
    private int getPlainBytes(int index) {
        int bitCount = getBitCount(index);
        if (bitCount == 0) {
            return getExtent(index).size();
        }
        return column.isInRecords(bitCount)
                ? getExtent(index).checksum()
                : getPacking(index).plainBytes();
    }

    /** Returns the size of an allocation for the buffers of consecutive slots. */
    private long sumPlainBytes(int startIndex, int endIndex) {
        long byteCount = 0;
        for (int index = startIndex; index < endIndex; index++) {
            byteCount = alignOffset(byteCount) + getPlainBytes(index);
        }
        return byteCount;
    }

    private static long alignOffset(long offset) {
        return (offset + BufferTable.ALIGNMENT - 1) & -BufferTable.ALIGNMENT;
    }

    private Extent getExtent(int index) {
        return index == column.getBlockCount()
                ? column.directoryExtent
                : FileFormat.readBlockExtent(getDirectory(), index);
    }

    private boolean isAbsent(int index) {
        return BufferTable.getAddress(getBuffers().readSlot(index)) == 0;
    }

    /** Starts reading what a read of any value needs besides its block. */
    public void requestMetadata() {
        if (isAbsent(column.getBlockCount())) {
            column.file.file().requestRange(column.getMetadataOffset(), column.directoryExtent.getEndOffset());
        }
    }

    /** Starts reading a value. A caller makes two rounds of these calls, of which the second {@code isRepeated}. */
    public void requestValue(int rowIndex, boolean isRepeated) {
        int blockIndex = rowIndex >>> BLOCK_SHIFT;
        if (isAbsent(blockIndex) && !isInRecords(blockIndex)) {
            Extent extent = getExtent(blockIndex);
            ValueReader values = createValueReader(blockIndex);
            if (values.hasChecksums()) {
                values.requestValue(rowIndex & BLOCK_MASK, isRepeated);
            } else if (!isRepeated) {
                column.file.file().requestRange(extent.offset(), extent.getEndOffset());
            }
        }
    }

    /** Returns how many blocks this reader has read. */
    public int getReadBlockCount() {
        return readBlockCount;
    }

    public boolean hasReadDisk() {
        return hasReadDisk;
    }

    /** Returns whether this reader has waited for the disk or the object store. */
    public boolean hasWaited() {
        return hasWaited;
    }

    /** Loads the whole column in the background; see {@link io.livemirror.core.io.ReadableFile#startReadAhead}. */
    public double startReadAhead() {
        return column.file.file().startReadAhead(column.startOffset, column.directoryExtent.getEndOffset());
    }

    /** Brings the whole column into the page cache, in large requests. */
    public void loadColumn() {
        column.file.loadRange(column.startOffset, column.directoryExtent.getEndOffset());
    }

    /** Overwrites {@code target}, which has the file's bytes from {@code position}, with the parts that are in the pool. */
    void copyPooledBytes(long position, MemorySegment target) {
        if (position >= column.directoryExtent.getEndOffset() || position + target.byteSize() <= column.startOffset) {
            return;
        }
        for (int index = 0; index <= column.getBlockCount(); index++) {
            Extent extent = getExtent(index);
            boolean overlaps = extent.offset() < position + target.byteSize() && position < extent.getEndOffset();
            long address = overlaps && !isInRecords(index) ? getBuffers().tryPin(index) : 0;
            if (address != 0) {
                try {
                    MemorySegment plain = NativeMemory.getSegment(address, getPlainBytes(index));
                    DataFile.copyOverlap(toStoredForm(index, plain), extent.offset(), target, position);
                } finally {
                    getBuffers().releasePin(index);
                }
            }
        }
    }
}
