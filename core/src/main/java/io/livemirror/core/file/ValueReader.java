package io.livemirror.core.file;

import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.ColumnBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.CompressedBlock;
import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.encoding.VectorBlock;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.vector.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads single values of large blocks of byte strings, when those do not fit the pool. A file has one checksum per block,
 * so the first read takes the whole block, and records a checksum for each of its pages. Later reads take only the pages
 * of the block's offsets and of the value. The checksums are one buffer per column, in which 0 means unknown.
 */
record ValueReader(FileColumn column, BufferTable buffers, BufferPool pool) {
    /** Reading a value costs about as much as reading and verifying this much of a block. */
    static final int COST_BYTES = 24 << 10;

    private static final int PAGE_BYTES = PagedRange.PAGE_BYTES;
    private static final int MAX_HEAD_BYTES = 3 * PAGE_BYTES;
    /** A block on the heap would make the code of all blocks polymorphic. */
    private static final ThreadLocal<MemorySegment> HEAD_BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(MAX_HEAD_BYTES));

    boolean hasChecksums(int blockIndex, Extent extent) {
        return findChecksums(blockIndex, extent.offset(), extent.offset() + 1) != null;
    }

    /** Records the checksums of the pages of a verified block. */
    void recordChecksums(int blockIndex, Extent extent, MemorySegment block) {
        long byteCount = getChecksumOffset(column.getBlockCount(), column.dictionaryExtent.offset());
        if (byteCount > pool.getMaxPooledBytes()) {
            return;
        }
        long address = buffers.tryPin(column.getChecksumSlot(), true);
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
    ColumnBlock tryReadValue(int blockIndex, Extent extent, BlockHeader header, int rowIndex) {
        BytesBlock head = tryReadHead(blockIndex, extent, header);
        if (head == null) {
            return null;
        }
        long start = extent.offset() + head.getSuffixPosition(rowIndex);
        boolean isNull = head.isNull(rowIndex);
        int suffixLength = isNull ? 0 : head.getByteLength(rowIndex) - header.prefixLength();
        MemorySegment suffix = tryReadRange(blockIndex, extent, start, start + suffixLength);
        if (suffix == null) {
            return null;
        }
        byte[] value = new byte[header.prefixLength() + suffixLength];
        MemorySegment.copy(
                head.data(),
                Layouts.BYTE,
                getHeadBytes(header) - header.prefixLength(),
                value,
                0,
                header.prefixLength());
        MemorySegment.copy(suffix, Layouts.BYTE, 0, value, header.prefixLength(), suffixLength);
        if (header.encoding() == BlockHeader.Encoding.COMPRESSED && !isNull) {
            return CompressedBlock.decodeValue(value, column.symbolSupplier.get());
        }
        return new VectorBlock(
                new BytesVector(value, new int[1], new int[] {value.length}, isNull ? new boolean[] {true} : null),
                ColumnStatistics.UNKNOWN);
    }

    /** Starts reading the block's offsets, or if {@code hasHead}, waits for those and starts reading the value. */
    void requestValue(int blockIndex, Extent extent, BlockHeader header, int rowIndex, boolean hasHead) {
        BytesBlock head = hasHead ? tryReadHead(blockIndex, extent, header) : null;
        long start = extent.offset() + (head == null ? 0 : head.getSuffixPosition(rowIndex));
        long byteCount = head == null ? getHeadBytes(header) : head.getByteLength(rowIndex) - header.prefixLength();
        if (byteCount > 0) {
            column.file.file().requestRange(start, start + byteCount);
        }
    }

    /** Returns the size of the null bitmap, the offsets and the prefix. */
    private static long getHeadBytes(BlockHeader header) {
        return BytesBlock.computePrefixOffset(header.rowCount(), header.width(), header.statistics())
                + header.prefixLength();
    }

    private @Nullable BytesBlock tryReadHead(int blockIndex, Extent extent, BlockHeader header) {
        MemorySegment head = tryReadRange(blockIndex, extent, extent.offset(), extent.offset() + getHeadBytes(header));
        return head == null
                ? null
                : new BytesBlock(
                        HEAD_BUFFERS.get().asSlice(0, head.byteSize()).copyFrom(head),
                        header.rowCount(),
                        header.width(),
                        header.prefixLength(),
                        header.statistics());
    }

    /** Returns null unless each page has its recorded checksum. A read of the whole block then decides whether it is damaged. */
    private @Nullable MemorySegment tryReadRange(int blockIndex, Extent extent, long start, long end) {
        if (start == end) {
            return MemorySegment.ofArray(new byte[0]);
        }
        long pagesStart = Math.max(extent.offset(), start & -PAGE_BYTES);
        long pagesEnd = Math.min(extent.getEndOffset(), (end + PAGE_BYTES - 1) & -PAGE_BYTES);
        int[] expected = findChecksums(blockIndex, pagesStart, pagesEnd);
        if (expected == null) {
            return null;
        }
        column.file.loadRange(pagesStart, pagesEnd);
        MemorySegment pages =
                NativeMemory.getSegment(NativeMemory.allocateBytes(pagesEnd - pagesStart), pagesEnd - pagesStart);
        try {
            return column.file.tryRead(
                            pagesStart, pages, () -> Arrays.equals(computeChecksums(pagesStart, pages), expected))
                    ? MemorySegment.ofArray(
                            pages.asSlice(start - pagesStart, end - start).toArray(Layouts.BYTE))
                    : null;
        } finally {
            NativeMemory.freeBytes(pages.address());
        }
    }

    private int @Nullable [] findChecksums(int blockIndex, long start, long end) {
        long offset = getChecksumOffset(blockIndex, start);
        long byteCount = getChecksumOffset(blockIndex, end - 1) + Integer.BYTES - offset;
        long address = buffers.tryPin(column.getChecksumSlot(), true);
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

    /** A page that two blocks share has one checksum for the part of each. */
    private long getChecksumOffset(int blockIndex, long position) {
        return (position / PAGE_BYTES - column.startOffset / PAGE_BYTES + blockIndex) * Integer.BYTES;
    }

    private static int[] computeChecksums(long position, MemorySegment content) {
        long skippedBytes = position % PAGE_BYTES;
        int[] checksums = new int[(int) Math.ceilDiv(skippedBytes + content.byteSize(), PAGE_BYTES)];
        for (int index = 0; index < checksums.length; index++) {
            long start = Math.max(0, (long) index * PAGE_BYTES - skippedBytes);
            checksums[index] = CheckedFile.computeChecksum(content.asSlice(
                    start, Math.min(content.byteSize(), (index + 1L) * PAGE_BYTES - skippedBytes) - start));
        }
        return checksums;
    }
}
