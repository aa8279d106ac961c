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
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads single values of large blocks of byte strings, when those do not fit the pool. A file has one checksum per block,
 * so the first read takes the whole block, and records a checksum for each of its pages. Later reads take only the pages
 * of the value, and those of the block's offsets unless the pool still has them. The checksums are one buffer per column, in which 0 means unknown.
 *
 * @param bitCount the bits per byte of a bit-packed block, or 0
 */
record ValueReader(
        FileColumn column,
        BufferTable buffers,
        BufferPool pool,
        int blockIndex,
        Extent extent,
        BlockHeader header,
        int bitCount) {
    /** Reading a value costs about as much as reading and verifying this much of a block. */
    static final int COST_BYTES = 24 << 10;

    private static final int PAGE_BYTES = PagedRange.PAGE_BYTES;
    private static final int READ_BUFFER_BYTES = 4 * PAGE_BYTES;

    private static final ThreadLocal<MemorySegment> READ_BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(READ_BUFFER_BYTES, BufferTable.ALIGNMENT));

    /** Where a value's suffix is in the plain block. {@code bytes} has the length of the value, and starts with its prefix. */
    private record Location(long start, byte[] bytes, boolean isNull, long packingParameter) {}

    boolean hasChecksums() {
        return findChecksums(extent.offset(), extent.offset() + 1) != null;
    }

    /** Records the checksums of the pages of a verified block, in its stored form. */
    void recordChecksums(MemorySegment block) {
        long byteCount = getChecksumOffset(column.getBlockCount(), column.dictionaryExtent.offset());
        if (byteCount > pool.getMaxPooledBytes()) {
            return;
        }
        long address = tryPinSlot(column.getChecksumSlot());
        if (address == 0) {
            try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.INDEX, byteCount)) {
                address = allocation.publishAndPin(
                        buffers,
                        column.getChecksumSlot(),
                        allocation.getMemory().fill((byte) 0));
            }
        }
        int[] checksums = computeChecksums(extent.offset(), block);
        MemorySegment.copy(
                checksums,
                0,
                NativeMemory.getSegment(address, byteCount),
                Layouts.INT,
                getChecksumOffset(blockIndex, extent.offset()),
                checksums.length);
        buffers.releasePin(column.getChecksumSlot());
    }

    /** Returns a block whose only row is that at {@code rowIndex}, or null if the whole block must be read. */
    @Nullable
    ColumnBlock tryReadValue(int rowIndex) {
        Location location = tryLocateValue(rowIndex);
        if (location == null) {
            return null;
        }
        MemorySegment suffix = MemorySegment.ofArray(location.bytes).asSlice(header.prefixLength());
        if (suffix.byteSize() > 0
                && !tryReadRange(
                        getStoredStart(location),
                        getStoredEnd(location),
                        stored -> copySuffix(location, stored, suffix))) {
            return null;
        }
        byte[] value = location.bytes;
        boolean isNull = location.isNull;
        if (header.encoding() == BlockHeader.Encoding.COMPRESSED && !isNull) {
            return CompressedBlock.decodeValue(value, column.symbolSupplier.get());
        }
        return new VectorBlock(
                new BytesVector(value, new int[1], new int[] {value.length}, isNull ? new boolean[] {true} : null),
                ColumnStatistics.UNKNOWN);
    }

    /** Starts reading the block's offsets, or if {@code hasHead}, waits for those and starts reading the value. */
    void requestValue(int rowIndex, boolean hasHead) {
        boolean isHeadPooled = BufferTable.getAddress(buffers.readSlot(column.getHeadSlot(blockIndex))) != 0;
        Location location = hasHead || isHeadPooled ? tryLocateValue(rowIndex) : null;
        long start = location == null ? extent.offset() : getStoredStart(location);
        long end = location == null ? start + getHeadBytes() : getStoredEnd(location);
        if (start < end) {
            column.file.file().requestRange(start, end);
        }
    }

    /** Returns the size of the null bitmap, the offsets, the prefix and the parameter of the packing. */
    private long getHeadBytes() {
        return bitCount != 0
                ? getPacking().getGroupOffset(0, bitCount)
                : BytesBlock.computePrefixOffset(header.rowCount(), header.width(), header.statistics())
                        + header.prefixLength();
    }

    private BitPacking getPacking() {
        return Objects.requireNonNull(BitPacking.findLayout(header));
    }

    private long getStoredStart(Location location) {
        return extent.offset()
                + (bitCount == 0 ? location.start : getPacking().findPackedStart((int) location.start, bitCount));
    }

    private long getStoredEnd(Location location) {
        long end = location.start + location.bytes.length - header.prefixLength();
        return extent.offset() + (bitCount == 0 ? end : getPacking().findPackedEnd((int) end, bitCount));
    }

    private void copySuffix(Location location, MemorySegment stored, MemorySegment suffix) {
        if (bitCount == 0) {
            suffix.copyFrom(stored);
        } else {
            getPacking().unpackString(stored, bitCount, location.packingParameter, (int) location.start, suffix);
        }
    }

    private @Nullable Location tryLocateValue(int rowIndex) {
        long headBytes = getHeadBytes();
        if (headBytes == 0) {
            return locateValue(NativeMemory.getSegment(0, 0), rowIndex);
        }
        int slot = column.getHeadSlot(blockIndex);
        long address = tryPinSlot(slot);
        if (address == 0) {
            // A thread that waits for the disk holds no memory of the pool.
            MemorySegment head = MemorySegment.ofArray(new byte[(int) headBytes]);
            if (!tryReadRange(extent.offset(), extent.offset() + headBytes, head::copyFrom)) {
                return null;
            }
            try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.COLUMNS, headBytes)) {
                address = allocation.publishAndPin(
                        buffers, slot, allocation.getMemory().copyFrom(head));
            }
        }
        try {
            return locateValue(NativeMemory.getSegment(address, headBytes), rowIndex);
        } finally {
            buffers.releasePin(slot);
        }
    }

    private Location locateValue(MemorySegment headBytes, int rowIndex) {
        BytesBlock head = new BytesBlock(
                headBytes, header.rowCount(), header.width(), header.prefixLength(), header.statistics());
        boolean isNull = head.isNull(rowIndex);
        byte[] bytes = new byte[isNull ? header.prefixLength() : head.getByteLength(rowIndex)];
        long prefixEnd = headBytes.byteSize() - (bitCount == 0 ? 0 : Long.BYTES);
        MemorySegment.copy(headBytes, Layouts.BYTE, prefixEnd - header.prefixLength(), bytes, 0, header.prefixLength());
        long packingParameter = bitCount == 0 ? 0 : headBytes.get(Layouts.LONG, prefixEnd);
        return new Location(head.getSuffixPosition(rowIndex), bytes, isNull, packingParameter);
    }

    /** Returns false unless each page has its recorded checksum. A read of the whole block then decides whether it is damaged. */
    private boolean tryReadRange(long start, long end, Consumer<MemorySegment> consumer) {
        long pagesStart = Math.max(extent.offset(), start & -PAGE_BYTES);
        long pagesEnd = Math.min(extent.getEndOffset(), (end + PAGE_BYTES - 1) & -PAGE_BYTES);
        int[] expected = findChecksums(pagesStart, pagesEnd);
        if (expected == null) {
            return false;
        }
        column.file.loadRange(pagesStart, pagesEnd);
        boolean isLarge = pagesEnd - pagesStart > READ_BUFFER_BYTES;
        MemorySegment pages = NativeMemory.getSegment(
                isLarge
                        ? NativeMemory.allocateBytes(pagesEnd - pagesStart)
                        : READ_BUFFERS.get().address(),
                pagesEnd - pagesStart);
        try {
            boolean isIntact = column.file.tryRead(
                    pagesStart, pages, () -> Arrays.equals(computeChecksums(pagesStart, pages), expected));
            if (isIntact) {
                consumer.accept(pages.asSlice(start - pagesStart, end - start));
            }
            return isIntact;
        } finally {
            if (isLarge) {
                NativeMemory.freeBytes(pages.address());
            }
        }
    }

    private int @Nullable [] findChecksums(long start, long end) {
        long offset = getChecksumOffset(blockIndex, start);
        long byteCount = getChecksumOffset(blockIndex, end - 1) + Integer.BYTES - offset;
        long address = tryPinSlot(column.getChecksumSlot());
        if (address == 0) {
            return null;
        }
        int[] checksums = NativeMemory.getSegment(address + offset, byteCount).toArray(Layouts.INT);
        buffers.releasePin(column.getChecksumSlot());
        for (int checksum : checksums) {
            if (checksum == 0) {
                return null;
            }
        }
        return checksums;
    }

    private long tryPinSlot(int slot) {
        pool.recordAccess(buffers, slot, BufferPool.Access.INDEX_PAGE);
        return buffers.tryPin(slot);
    }

    /** A page that two blocks share has one checksum for the part of each. */
    private long getChecksumOffset(int index, long position) {
        return (position / PAGE_BYTES - column.startOffset / PAGE_BYTES + index) * Integer.BYTES;
    }

    private static int[] computeChecksums(long position, MemorySegment content) {
        long skippedBytes = position % PAGE_BYTES;
        int[] checksums = new int[(int) Math.ceilDiv(skippedBytes + content.byteSize(), PAGE_BYTES)];
        for (int index = 0; index < checksums.length; index++) {
            long start = Math.max(0, (long) index * PAGE_BYTES - skippedBytes);
            checksums[index] = Checksums.computeChecksum(content.asSlice(
                    start, Math.min(content.byteSize(), (index + 1L) * PAGE_BYTES - skippedBytes) - start));
        }
        return checksums;
    }
}
