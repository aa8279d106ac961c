package io.livemirror.core.file;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_MASK;
import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;
import static io.livemirror.core.encoding.EncodedColumn.BLOCK_SHIFT;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.DictionaryBlock;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.NullBitmaps;
import io.livemirror.core.encoding.PackedBlock;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads single values of many columns and files, and appends them to their targets in the order of the requests. Finding
 * a value follows about ten references, most of them cache misses. Each step is therefore taken for a whole round of
 * values, so that the misses overlap. It pins nothing: it checks each {@link BufferTable} slot after reading its buffer,
 * and reads a value that has moved or is absent with a {@link FileColumnReader}. For one thread.
 */
public final class ScatteredReader {
    private static final int ROUND_SIZE = 256;
    private static final int MAX_COPIED_BYTES = 4096;
    private static final int CACHE_LINE_BYTES = 64;

    private final Request[] requests =
            Stream.generate(Request::new).limit(ROUND_SIZE).toArray(Request[]::new);

    /** The requests whose buffers have been in the pool in every step so far. */
    private final Request[] pooled = new Request[ROUND_SIZE];

    /** The requests for values of write buffers. */
    private final Request[] buffered = new Request[ROUND_SIZE];

    private final long[] addresses = new long[3 * ROUND_SIZE];
    private final MemorySegment entry = Arena.ofAuto().allocate(FileFormat.DIRECTORY_ENTRY_SIZE + Long.BYTES);
    private final byte[] copiedBytes = new byte[MAX_COPIED_BYTES + ByteArrays.COPY_PADDING];
    private final int[] singleRowIndex = new int[1];
    private int requestCount;
    private int pooledCount;
    private int bufferedCount;
    private int addressCount;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads that only fill the cache.
    private long touchedBits;

    @SuppressWarnings("NullAway.Init") // Each step sets the fields that the next one reads.
    private static final class Request {
        VectorBuffer target;
        int rowIndex;

        /** Null for a value of {@link #column}. */
        @Nullable
        EncodedColumn otherColumn;

        /** The block of a write buffer. */
        @Nullable
        ColumnBlock block;

        DataFile file;
        int columnId;
        FileColumn column;
        BufferPool pool;
        BufferTable buffers;
        long directorySlot;
        long blockSlot;
        boolean isPooled;
        Encoding encoding;
        int width;
        int prefixLength;

        /** The address of the row's byte of the null bitmap, or 0. */
        long nullAddress;

        /** The address of the packed value or of the offset, and then that of the suffix. */
        long address;

        long prefixAddress;

        /** The base or the fixed length, and then the value, the code or the length of the suffix. */
        long value;

        boolean isNull;

        int getBlockIndex() {
            return rowIndex >>> BLOCK_SHIFT;
        }

        long getEntryAddress() {
            return BufferTable.getAddress(directorySlot) + (long) getBlockIndex() * FileFormat.DIRECTORY_ENTRY_SIZE;
        }

        boolean isBlockUnchanged() {
            return buffers.isUnchanged(getBlockIndex(), blockSlot);
        }

        boolean holdsBytes() {
            return encoding == Encoding.BYTES || encoding == Encoding.COMPRESSED;
        }
    }

    /** Forgets the requests that an exception has left. */
    public void discardRequests() {
        requestCount = 0;
        pooledCount = 0;
        bufferedCount = 0;
        addressCount = 0;
    }

    /** Requests a value of a column that {@code file} has, in its stored type. */
    public void requestValue(DataFile file, BufferPool pool, int columnId, int rowIndex, VectorBuffer target) {
        Request request = addRequest(null, rowIndex, target);
        request.file = file;
        request.columnId = columnId;
        request.pool = pool;
        pooled[pooledCount++] = request;
    }

    /** Requests a value of any other column. */
    public void requestValue(EncodedColumn column, int rowIndex, VectorBuffer target) {
        Request request = addRequest(column, rowIndex, target);
        if (column instanceof AppendableColumn) {
            buffered[bufferedCount++] = request;
        }
    }

    private Request addRequest(@Nullable EncodedColumn otherColumn, int rowIndex, VectorBuffer target) {
        if (requestCount == ROUND_SIZE) {
            readValues();
        }
        Request request = requests[requestCount++];
        request.otherColumn = otherColumn;
        request.block = null;
        request.rowIndex = rowIndex;
        request.target = target;
        request.isPooled = false;
        return request;
    }

    /** Completes all requests. Their files and buffers must stay open until then. */
    public void readValues() {
        findSlots();
        runStep(this::findEntry);
        findBufferedBlocks();
        runStep(this::readEntry);
        findBufferedStrings();
        runStep(this::readValueOrOffsets);
        touchDictionaries();
        for (int index = 0; index < requestCount; index++) {
            Request request = requests[index];
            singleRowIndex[0] = request.rowIndex;
            if (request.block != null) {
                request.block.gather(singleRowIndex, 0, 1, request.target);
            } else if (!request.isPooled || !tryAppendValue(request)) {
                appendWithPin(request);
            }
        }
        discardRequests();
    }

    private void findSlots() {
        long bits = 0;
        for (int index = 0; index < pooledCount; index++) {
            Request request = pooled[index];
            request.column = Objects.requireNonNull(request.file.findColumn(request.columnId));
        }
        for (int index = 0; index < pooledCount; index++) {
            pooled[index].buffers = pooled[index].column.getBuffers();
        }
        for (int index = 0; index < pooledCount; index++) {
            Request request = pooled[index];
            bits += request.buffers.touchSlot(request.getBlockIndex())
                    + request.buffers.touchSlot(request.column.getBlockCount());
        }
        touchedBits = bits;
    }

    /** Keeps the requests that {@code step} accepts, and then loads the addresses that it has added. */
    private void runStep(Predicate<Request> step) {
        int keptCount = 0;
        for (int index = 0; index < pooledCount; index++) {
            Request request = pooled[index];
            request.isPooled = step.test(request);
            if (request.isPooled && keptCount++ != index) {
                pooled[keptCount - 1] = request;
            }
        }
        pooledCount = keptCount;
        long bits = 0;
        for (int index = 0; index < addressCount; index++) {
            bits += NativeMemory.getByte(addresses[index]);
        }
        touchedBits = bits;
        addressCount = 0;
    }

    private boolean findEntry(Request request) {
        Objects.checkIndex(request.rowIndex, request.column.rowCount);
        request.directorySlot = request.buffers.readSlot(request.column.getBlockCount());
        request.blockSlot = request.buffers.readSlot(request.getBlockIndex());
        if (!request.pool.isPermanent(BufferTable.getAddress(request.directorySlot))
                || !request.pool.isPermanent(BufferTable.getAddress(request.blockSlot))) {
            return false;
        }
        request.buffers.markReferenced(request.column.getBlockCount());
        request.buffers.markReferenced(request.getBlockIndex());
        addresses[addressCount++] = request.getEntryAddress();
        addresses[addressCount++] = request.getEntryAddress() + FileFormat.DIRECTORY_ENTRY_SIZE;
        return true;
    }

    private boolean readEntry(Request request) {
        long entryAddress = request.getEntryAddress();
        long copyAddress = entry.address();
        for (int offset = 0; offset < FileFormat.DIRECTORY_ENTRY_SIZE; offset += Long.BYTES) {
            NativeMemory.putLong(copyAddress + offset, NativeMemory.getLong(entryAddress + offset));
        }
        if (!request.buffers.isUnchanged(request.column.getBlockCount(), request.directorySlot)) {
            return false;
        }
        int rowCount = Math.min(BLOCK_ROW_COUNT, request.column.rowCount - (request.rowIndex & ~BLOCK_MASK));
        int rowIndex = request.rowIndex & BLOCK_MASK;
        BlockHeader header = FileFormat.readBlockHeader(entry, 0, rowCount);
        ColumnStatistics statistics = header.statistics();
        long blockAddress = BufferTable.getAddress(request.blockSlot);
        request.encoding = header.encoding();
        request.width = header.width();
        request.prefixLength = header.prefixLength();
        request.nullAddress = statistics.hasNulls() ? blockAddress + rowIndex / Byte.SIZE : 0;
        request.address =
                blockAddress + NullBitmaps.computeByteSize(rowCount, statistics) + (long) rowIndex * request.width;
        request.prefixAddress = blockAddress + BytesBlock.computePrefixOffset(rowCount, request.width, statistics);
        request.value =
                request.holdsBytes() ? statistics.maximum() : PackedBlock.computeBase(statistics, request.width);
        if (request.width > 0) {
            addresses[addressCount++] = request.address;
        }
        if (request.nullAddress != 0) {
            addresses[addressCount++] = request.nullAddress;
        }
        return true;
    }

    private boolean readValueOrOffsets(Request request) {
        int rowIndex = request.rowIndex & BLOCK_MASK;
        int bitCount = request.width * Byte.SIZE;
        long word = bitCount == 0 ? 0 : NativeMemory.getLong(request.address);
        request.isNull = request.nullAddress != 0
                && (NativeMemory.getByte(request.nullAddress) >> (rowIndex % Byte.SIZE) & 1) != 0;
        if (!request.isBlockUnchanged()) {
            return false;
        }
        if (!request.holdsBytes()) {
            request.value += word << -bitCount >> -bitCount;
            return true;
        }
        long mask = (1L << bitCount) - 1;
        long start = bitCount == 0 ? rowIndex * request.value : word & mask;
        request.value = bitCount == 0 ? request.value : (word >>> bitCount & mask) - start;
        request.address = request.prefixAddress + request.prefixLength + start;
        addresses[addressCount++] = request.address;
        addresses[addressCount++] = request.prefixLength > 0
                ? request.prefixAddress
                : request.address + Math.min(request.value, CACHE_LINE_BYTES);
        addresses[addressCount++] = request.address + request.value;
        return request.prefixLength + request.value <= MAX_COPIED_BYTES;
    }

    private void findBufferedBlocks() {
        long bits = 0;
        for (int index = 0; index < bufferedCount; index++) {
            Request request = buffered[index];
            bits += ((AppendableColumn) Objects.requireNonNull(request.otherColumn))
                    .touchBlock(request.getBlockIndex());
        }
        for (int index = 0; index < bufferedCount; index++) {
            Request request = buffered[index];
            request.block = Objects.requireNonNull(request.otherColumn).getBlock(request.getBlockIndex());
        }
        for (int index = 0; index < bufferedCount; index++) {
            int rowIndex = buffered[index].rowIndex & BLOCK_MASK;
            ColumnBlock block = buffered[index].block;
            if ((block instanceof DictionaryBlock coded ? coded.codes() : block) instanceof PackedBlock packed) {
                addAddress(packed.data(), packed.getValuePosition(rowIndex));
            } else if (block instanceof BytesBlock bytes) {
                addAddress(bytes.data(), bytes.getOffsetPosition(rowIndex));
            }
        }
        touchedBits = bits;
    }

    private void findBufferedStrings() {
        for (int index = 0; index < bufferedCount; index++) {
            if (buffered[index].block instanceof BytesBlock bytes) {
                addAddress(bytes.data(), bytes.getSuffixPosition(buffered[index].rowIndex & BLOCK_MASK));
            }
        }
    }

    private void addAddress(MemorySegment data, long position) {
        addresses[addressCount] = data.address() + position;
        addressCount += data.isNative() && position < data.byteSize() ? 1 : 0;
    }

    private void touchDictionaries() {
        long bits = 0;
        for (int index = 0; index < pooledCount; index++) {
            Request request = pooled[index];
            if (request.encoding == Encoding.COMPRESSED) {
                bits += request.column.getSymbols().getExpectedPercent();
            } else if (request.encoding == Encoding.DICTIONARY) {
                bits += request.column.getDictionary().touchEntry((int) request.value);
            }
        }
        touchedBits = bits;
    }

    private boolean tryAppendValue(Request request) {
        VectorBuffer target = request.target;
        if (request.isNull) {
            target.appendNull();
            return true;
        }
        switch (request.encoding) {
            case PACKED -> target.appendLong(request.value);
            case NUMERIC -> target.appendNumeric(request.value, request.prefixLength);
            case DICTIONARY -> {
                BytesVector values = request.column.getDictionary().values();
                target.appendBytes(
                        values.data(), values.starts()[(int) request.value], values.lengths()[(int) request.value]);
            }
            case BYTES, COMPRESSED -> {
                int length = request.prefixLength + (int) request.value;
                copyWords(request.prefixAddress, 0, request.prefixLength);
                copyWords(request.address, request.prefixLength, length);
                if (!request.isBlockUnchanged()) {
                    return false;
                }
                if (request.encoding == Encoding.BYTES) {
                    target.appendBytes(copiedBytes, 0, length);
                } else {
                    target.appendDecoded(request.column.getSymbols(), copiedBytes, 0, length);
                }
            }
        }
        return true;
    }

    private void copyWords(long address, int start, int end) {
        for (int position = start; position < end; position += Long.BYTES) {
            ByteArrays.putLong(copiedBytes, position, NativeMemory.getLong(address + position - start));
        }
    }

    private void appendWithPin(Request request) {
        EncodedColumn column =
                request.otherColumn != null ? request.otherColumn : new FileColumnReader(request.column, request.pool);

        try {
            column.gather(singleRowIndex, 0, 1, request.target);
        } finally {
            column.releaseBlocks();
        }
    }
}
