package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferAllocation;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.buffer.BufferTable;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadBatch;
import io.livemirror.core.memory.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A range of a file that is read a few bytes at a time through pages in the pool. Every load of a page is verified
 * against its own checksum. Thread-safe.
 */
public final class PagedRange extends BufferTable {
    public static final int PAGE_BYTES = NativeMemory.IO_PAGE_BYTES;
    public static final long NO_ORIGIN = Long.MIN_VALUE;

    private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_BYTES);
    private static final int PRELOAD_BYTES = 64 << 10;
    private static final int MAX_PRELOAD_DIVISOR = 8;
    /** Readable memory that stands for an absent page. */
    private static final long PLACEHOLDER_ADDRESS =
            Arena.global().allocate(PAGE_BYTES).address();

    private final CheckedFile file;
    private final BufferPool pool;
    private final long position;
    private final long byteSize;
    /** The pages from this offset are reserved, and the earlier ones hold the entries of an index run. */
    private final long reservedOffset;

    private final Supplier<int[]> checksumReader;
    private volatile int @Nullable [] pageChecksums;

    /** Opens the first {@code byteSize} bytes of a file, which the checksums of their pages follow. It reads nothing yet. */
    public PagedRange(CheckedFile file, BufferPool pool, long byteSize, long reservedOffset, int checksumOfChecksums) {
        super(countPages(byteSize));
        this.reservedOffset = reservedOffset & -PAGE_BYTES;
        this.file = file;
        this.pool = pool;
        this.byteSize = byteSize;
        position = 0;
        checksumReader = () -> {
            int[] checksums = new int[countPages(byteSize)];
            file.readRange(byteSize, computeChecksumBytes(byteSize), checksumOfChecksums, "the list of page checksums")
                    .asIntBuffer()
                    .get(checksums);
            return checksums;
        };
    }

    /** Opens a range that has one {@code checksum}. It verifies all of it, and computes the checksums of the pages. */
    public PagedRange(
            CheckedFile file,
            BufferPool pool,
            long position,
            long byteSize,
            boolean isReserved,
            int checksum,
            String description) {
        super(countPages(byteSize));
        reservedOffset = isReserved ? 0 : byteSize;
        this.file = file;
        this.pool = pool;
        this.position = position;
        this.byteSize = byteSize;
        int[] checksums = new int[countPages(byteSize)];
        file.verifyRange(position, byteSize, checksum, description, (offset, chunk) -> {
            for (long start = 0; start < chunk.byteSize(); start += PAGE_BYTES) {
                checksums[getPageIndex(offset + start)] = Checksums.computeChecksum(slicePage(chunk, start));
            }
        });
        checksumReader = () -> checksums;
    }

    /** Returns the size of the checksums of the pages of {@code byteSize} bytes. */
    public static int computeChecksumBytes(long byteSize) {
        return Math.multiplyExact(countPages(byteSize), Integer.BYTES);
    }

    private static int countPages(long byteSize) {
        return Math.toIntExact(Math.ceilDiv(byteSize, PAGE_BYTES));
    }

    private static int getPageIndex(long offset) {
        return (int) (offset >>> PAGE_SHIFT);
    }

    private static MemorySegment slicePage(MemorySegment memory, long start) {
        return memory.asSlice(start, Math.min(PAGE_BYTES, memory.byteSize() - start));
    }

    private BufferPool.Region getRegion(long offset) {
        return offset >= reservedOffset ? BufferPool.Region.RESERVED : BufferPool.Region.INDEX;
    }

    public long getByteSize() {
        return byteSize;
    }

    /** Reads the 8 bytes at {@code offset}, which need not be aligned. It may wait for the disk. */
    public long readLong(long offset) {
        int pageIndex = getPageIndex(offset);
        int pageOffset = (int) offset & (PAGE_BYTES - 1);
        long slot = readSlot(pageIndex);
        long address = BufferTable.getAddress(slot);
        if (address != 0 && pageOffset <= PAGE_BYTES - Long.BYTES) {
            long value = NativeMemory.getLong(address + pageOffset);
            if (isUnchanged(pageIndex, slot)) {
                return value;
            }
        }
        return readPinnedLong(offset);
    }

    /** Reads at the address {@code origin + offset}, or like {@link #readLong(long)} for {@link #NO_ORIGIN}. */
    public long readLong(long origin, long offset) {
        return origin == NO_ORIGIN ? readLong(offset) : NativeMemory.getLong(origin + offset);
    }

    /**
     * Returns the argument of {@link #readLong(long, long)} for the page at {@code offset}. The caller checks {@link
     * #containsRange} before all its reads, and {@link #isReadValid} after them.
     */
    public static long getOrigin(long slot, long offset) {
        return BufferTable.getAddress(slot) - (offset & -PAGE_BYTES);
    }

    private long readPinnedLong(long offset) {
        int pageIndex = getPageIndex(offset);
        int pageOffset = (int) offset & (PAGE_BYTES - 1);
        if (pageOffset > PAGE_BYTES - Long.BYTES) {
            long alignedOffset = offset & -Long.BYTES;
            int shift = (int) (offset - alignedOffset) * Byte.SIZE;
            return readPinnedLong(alignedOffset) >>> shift
                    | readPinnedLong(alignedOffset + Long.BYTES) << (Long.SIZE - shift);
        }
        long address = tryPin(pageIndex);
        if (address == 0) {
            long start = offset - pageOffset;
            long byteCount = Math.min(PAGE_BYTES, byteSize - start);
            file.loadRange(position + start, position + start + byteCount);
            try (BufferAllocation allocation = pool.allocateBytes(getRegion(start), byteCount)) {
                readLoadedPages(start, allocation.getMemory());
                address = allocation.publishAndPin(this, pageIndex, allocation.getMemory());
            }
        }
        long value = NativeMemory.getLong(address + pageOffset);
        releasePin(pageIndex);
        return value;
    }

    /** Returns a meaningless value that depends on what {@link #referencePage} reads. */
    public long touchPageSlot(long offset) {
        return touchSlot(getPageIndex(offset));
    }

    /** Records a use of the page at {@code offset}, and returns its slot. */
    public long referencePage(long offset) {
        pool.recordAccess(this, getPageIndex(offset), BufferPool.Access.INDEX_PAGE);
        return readSlot(getPageIndex(offset));
    }

    /** Like {@link #referencePage}, but records no use of an absent page. */
    public long findPage(long offset) {
        long slot = readSlot(getPageIndex(offset));
        if (BufferTable.getAddress(slot) != 0) {
            pool.recordAccess(this, getPageIndex(offset), BufferPool.Access.INDEX_PAGE);
        }
        return slot;
    }

    /** Records a use of the absent page at {@code offset}, and returns whether it should enter the pool. */
    public boolean referenceAbsentPage(long offset) {
        return pool.admitsPage(pool.recordAccess(this, getPageIndex(offset), BufferPool.Access.INDEX_PAGE));
    }

    /**
     * Returns an address whose load brings {@code offset} into the processor's cache. The address is always readable, but
     * its value is meaningless unless {@link #isReadValid} holds afterwards.
     */
    public static long getTouchAddress(long slot, long offset) {
        long address = BufferTable.getAddress(slot);
        return (address == 0 ? PLACEHOLDER_ADDRESS : address)
                + Math.min((int) offset & (PAGE_BYTES - 1), PAGE_BYTES - Long.BYTES);
    }

    public long getTouchAddress(long offset) {
        return getTouchAddress(referencePage(offset), offset);
    }

    /** Returns whether the page of {@code slot} is in the pool, and has all {@code byteCount} bytes at {@code offset}. */
    public static boolean containsRange(long slot, long offset, long byteCount) {
        return BufferTable.getAddress(slot) != 0 && (offset & (PAGE_BYTES - 1)) + byteCount <= PAGE_BYTES;
    }

    /** Returns whether the 8 bytes at {@code offset}, and others of its page, have been read correctly through {@code slot}. */
    public boolean isReadValid(long slot, long offset) {
        return containsRange(slot, offset, Long.BYTES) && isUnchanged(getPageIndex(offset), slot);
    }

    /**
     * Adds a read of whole pages to {@code batch}, which passes them to {@code consumer} if they are valid. It instead starts their
     * download if they are not on the local disk, and does nothing if they are in the page cache.
     */
    public void requestPages(long start, long end, ReadBatch batch, Consumer<MemorySegment> consumer) {
        LocalRange range = file.file().findUncachedRange(position + start, position + end);
        if (range == null) {
            file.file().startReadAhead(position + start, position + end);
            return;
        }
        batch.addRead(range, pages -> {
            if (hasValidPages(start, pages)) {
                consumer.accept(pages);
            }
        });
    }

    /** Copies verified {@code pages}, which start at {@code offset}, into the pool. */
    public void publishPages(long offset, MemorySegment pages) {
        for (long start = 0; start < pages.byteSize(); start += PAGE_BYTES) {
            MemorySegment page = slicePage(pages, start);
            int pageIndex = getPageIndex(offset + start);
            if (BufferTable.getAddress(readSlot(pageIndex)) == 0) {
                try (BufferAllocation allocation = pool.allocateBytes(getRegion(offset + start), page.byteSize())) {
                    allocation.publishBuffer(
                            this, pageIndex, allocation.getMemory().copyFrom(page));
                }
            }
        }
    }

    /** Reads whole pages from {@code offset} to native memory, without using the pool. */
    public void readPages(long offset, MemorySegment target) {
        file.loadRange(position + offset, position + offset + target.byteSize());
        readLoadedPages(offset, target);
    }

    private void readLoadedPages(long offset, MemorySegment target) {
        if (!file.tryRead(position + offset, target, () -> hasValidPages(offset, target))) {
            throw file.createCorruptionError("the %d bytes at offset=%d have changed since it was opened"
                    .formatted(target.byteSize(), position + offset));
        }
    }

    private boolean hasValidPages(long offset, MemorySegment content) {
        int[] checksums = pageChecksums;
        if (checksums == null) {
            checksums = checksumReader.get();
            pageChecksums = checksums;
        }
        for (long start = 0; start < content.byteSize(); start += PAGE_BYTES) {
            if (Checksums.computeChecksum(slicePage(content, start)) != checksums[getPageIndex(offset + start)]) {
                return false;
            }
        }
        return true;
    }

    /** Loads the pages while the pool has room, so that replay does not have to. */
    public void preloadPages() {
        if (byteSize <= pool.getCapacityBytes() / MAX_PRELOAD_DIVISOR) {
            preloadPages(reservedOffset, byteSize);
            preloadPages(0, reservedOffset);
        }
    }

    private void preloadPages(long firstOffset, long end) {
        long stepBytes = Math.min(PRELOAD_BYTES, pool.getMaxPooledBytes());
        for (long offset = firstOffset; offset < end && pool.mayPreloadIndex(); offset += stepBytes) {
            try (BufferAllocation allocation =
                    pool.allocateBytes(getRegion(offset), Math.min(stepBytes, end - offset))) {
                MemorySegment memory = allocation.getMemory();
                readLoadedPages(offset, memory);
                for (long start = 0; start < memory.byteSize(); start += PAGE_BYTES) {
                    allocation.publishBuffer(this, getPageIndex(offset + start), slicePage(memory, start));
                }
            }
        }
    }

    /** Lets the pool reuse the pages' memory. The owner closes the file. */
    public void releasePages() {
        markClosed();
    }
}
