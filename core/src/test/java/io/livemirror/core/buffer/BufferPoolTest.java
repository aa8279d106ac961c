package io.livemirror.core.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.Checksums;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BufferPoolTest {
    private static final int POOL_BYTES = 4 << 20;
    private static final int SLOT_COUNT = 2_000;

    private final AtomicLong capacityBytes = new AtomicLong(POOL_BYTES);
    private BufferPool pool = new BufferPool(POOL_BYTES, capacityBytes::get);

    @Test
    void concurrentReadersSeeExactBytesWhileBuffersAreMovedAndEvicted() {
        byte[] content = new byte[2 * POOL_BYTES];
        new Random(1).nextBytes(content);
        PagedRange range = openRange(content);
        BufferTable table = new BufferTable(SLOT_COUNT);
        List<CompletableFuture<Void>> readers = IntStream.range(0, 6)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> {
                            Random random = new Random(seed);
                            for (int step = 0; step < 5_000; step++) {
                                // Some buffers are hot, so that sweeps move them.
                                int index = random.nextInt(random.nextBoolean() ? 50 : SLOT_COUNT);
                                MemorySegment buffer = pinBuffer(
                                        table,
                                        index,
                                        seed == 0 ? BufferPool.Region.TRANSIENT : BufferPool.Region.COLUMNS);
                                for (int readCount = 0; readCount < 20; readCount++) {
                                    int offset = random.nextInt(readCount == 0 ? content.length - Long.BYTES : 100_000);
                                    assertThat(range.readLong(offset)).isEqualTo(ByteArrays.getLong(content, offset));
                                }
                                assertThat(buffer.mismatch(createContent(index)))
                                        .isEqualTo(-1);
                                table.releasePin(index);
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();
        readers.forEach(CompletableFuture::join);
        assertThat(pool.getLoadedBytes()).isGreaterThan(10L * POOL_BYTES);
        assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void indexPageIsLoadedWhileTheCallersOwnBlockFillsThePool() {
        BufferTable table = new BufferTable(1);
        try (BufferAllocation block = pool.allocateBytes(BufferPool.Region.COLUMNS, 2L * POOL_BYTES)) {
            block.publishAndPin(table, 0, block.getMemory());
        }

        assertThat(openRange(new byte[] {7, 0, 0, 0, 0, 0, 0, 0}).readLong(0)).isEqualTo(7);

        table.releasePin(0);
        pool.evictAllBuffers();
    }

    @Test
    void indexDisplacesColumnsAndScansDoNotEvictIt() {
        BufferTable table = new BufferTable(SLOT_COUNT);
        scanBuffers(table, SLOT_COUNT, BufferPool.Region.COLUMNS);
        PagedRange range = openRange(new byte[POOL_BYTES / 2]);
        LongStream.range(0, range.getByteSize() / PagedRange.PAGE_BYTES)
                .forEach(page -> range.readLong(page * PagedRange.PAGE_BYTES));

        scanBuffers(table, SLOT_COUNT, BufferPool.Region.COLUMNS);
        scanBuffers(table, SLOT_COUNT, BufferPool.Region.TRANSIENT);

        assertThat(LongStream.range(0, range.getByteSize() / PagedRange.PAGE_BYTES))
                .noneMatch(page -> BufferTable.getAddress(range.referencePage(page * PagedRange.PAGE_BYTES)) == 0);
    }

    /** The blocks are used 50 times as often as the pages, and queries take and return a fifth of the memory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyReservedPagesOutlastHotBlocksAndAShrinkingPool(boolean isReserved) {
        AtomicLong nanos = new AtomicLong();
        pool = new BufferPool(POOL_BYTES, capacityBytes::get, nanos::get);
        BufferTable table = new BufferTable(SLOT_COUNT);
        PagedRange range = openRange(new byte[POOL_BYTES * 3 / 5], isReserved);
        int pageCount = (int) (range.getByteSize() / PagedRange.PAGE_BYTES);
        for (long page = 0; page < pageCount; page++) {
            range.readLong(page * PagedRange.PAGE_BYTES);
            scanBuffers(table, (int) page % 20, BufferPool.Region.COLUMNS);
        }
        LongSupplier absentCounter = () -> LongStream.range(0, pageCount)
                .filter(page -> BufferTable.getAddress(range.readSlot((int) page)) == 0)
                .count();
        Runnable queries = () -> {
            for (int round = 0; round < 10; round++) {
                IntStream.range(0, 50 * SLOT_COUNT)
                        .forEach(index -> pool.recordAccess(table, index % SLOT_COUNT, BufferPool.Access.BLOCK));
                capacityBytes.set(round % 2 == 0 ? POOL_BYTES * 4 / 5 : POOL_BYTES);
                IntStream.range(0, 100).forEach(_ -> pool.releaseExcess());
                scanBuffers(table, SLOT_COUNT, BufferPool.Region.COLUMNS);
            }
        };

        queries.run();
        assertThat(absentCounter.getAsLong() == 0).isEqualTo(isReserved);
        assertThat(pool.isScarce()).isEqualTo(isReserved);

        nanos.addAndGet(TimeUnit.MINUTES.toNanos(10));
        queries.run();
        assertThat(absentCounter.getAsLong())
                .as("pages that are no longer used")
                .isGreaterThan(pageCount / 4);
    }

    /** Other queries have pinned the blocks of {@code pinnedRegion} when write buffers take a third of the memory. */
    @ParameterizedTest
    @EnumSource(names = {"COLUMNS", "TRANSIENT"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void queryLoadsABlockWhileReservedPagesExceedAShrunkenPool(BufferPool.Region pinnedRegion) throws IOException {
        pool = new BufferPool(POOL_BYTES, capacityBytes::get, () -> 0);
        BufferTable table = new BufferTable(SLOT_COUNT);
        IntStream.range(0, 40).forEach(index -> pinBuffer(table, index, pinnedRegion));
        readAllPages(openRange(new byte[2 * POOL_BYTES], true));
        capacityBytes.set(POOL_BYTES * 2 / 3);

        IoClass.SCAN.runAction(() -> {
            assertThat(pinBuffer(table, 47, BufferPool.Region.COLUMNS).mismatch(createContent(47)))
                    .isEqualTo(-1);
        });

        assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(capacityBytes.get());
    }

    @Test
    void reservedPagesThatExceedThePoolLeaveMemoryForScans() {
        pool = new BufferPool(POOL_BYTES, capacityBytes::get, () -> 0);
        PagedRange range = openRange(new byte[2 * POOL_BYTES], true);
        BufferTable table = new BufferTable(SLOT_COUNT);
        for (int round = 0; round < 5; round++) {
            readAllPages(range);
            scanBuffers(table, SLOT_COUNT, BufferPool.Region.TRANSIENT);
        }

        assertThat(pool.getUsedBytes(BufferPool.Region.TRANSIENT)).isGreaterThan(POOL_BYTES / 10);
        assertThat(pool.getUsedBytes(BufferPool.Region.RESERVED)).isGreaterThan(POOL_BYTES * 4L / 5);
    }

    private static void readAllPages(PagedRange range) {
        for (long offset = 0; offset < range.getByteSize(); offset += PagedRange.PAGE_BYTES) {
            range.referencePage(offset);
            range.readLong(offset);
        }
    }

    @Test
    void reusesTheMemoryOfClosedFilesAndShrinksWithItsCapacity() {
        for (int round = 0; round < 1_000; round++) {
            PagedRange range = openRange(new byte[40_000]);
            range.preloadPages();
            range.releasePages();
        }
        assertThat(pool.getUsedBytes()).isBetween(1L, POOL_BYTES / 8L);

        scanBuffers(new BufferTable(SLOT_COUNT), SLOT_COUNT, BufferPool.Region.COLUMNS);
        capacityBytes.set(POOL_BYTES / 4);
        IntStream.range(0, 1_000).forEach(_ -> pool.releaseExcess());
        assertThat(pool.getUsedBytes()).isBetween(POOL_BYTES / 8L, POOL_BYTES / 4L);
    }

    @Test
    void queryIsRefusedWhilePinnedBuffersExceedTheCapacity() throws IOException {
        BufferTable table = new BufferTable(1);
        IoClass.Action<IOException> load = () -> {
            try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.COLUMNS, POOL_BYTES + 1)) {
                allocation.publishAndPin(table, 0, allocation.getMemory());
            }
        };
        IoClass.SCAN.runAction(load);
        assertThatThrownBy(() -> IoClass.SCAN.runAction(load)).hasMessageContaining("does not fit the buffer pool");

        table.releasePin(0);
        IoClass.SCAN.runAction(load);
        assertThat(pool.getUsedBytes()).isEqualTo(POOL_BYTES + 1);
    }

    @Test
    void pageThatChangesAfterItsRangeWasOpenedIsRefused() {
        byte[] content = new byte[10_000];
        PagedRange range = openRange(content);
        content[5_000] = 1;
        assertThat(range.readLong(0)).isZero();
        assertThatThrownBy(() -> range.readLong(4_090)).isInstanceOf(UnreadableFileException.class);
    }

    private void scanBuffers(BufferTable table, int slotCount, BufferPool.Region region) {
        for (int index = 0; index < slotCount; index++) {
            pinBuffer(table, index, region);
            table.releasePin(index);
        }
    }

    private MemorySegment pinBuffer(BufferTable table, int index, BufferPool.Region region) {
        MemorySegment content = createContent(index);
        int previousScore = pool.recordAccess(table, index, BufferPool.Access.BLOCK);
        long address = table.tryPin(index);
        if (address == 0) {
            try (BufferAllocation allocation = region == BufferPool.Region.COLUMNS
                    ? pool.allocateBlocks(previousScore, content.byteSize())
                    : pool.allocateBytes(region, content.byteSize())) {
                address = allocation.publishAndPin(
                        table, index, allocation.getMemory().copyFrom(content));
            }
        }
        return NativeMemory.getSegment(address, content.byteSize());
    }

    /** One buffer in 40 is larger than a segment. */
    private static MemorySegment createContent(int index) {
        return MemorySegment.ofArray(new byte[index % 40 == 7 ? 50_000 : 1 + index * 997 % 8_000])
                .fill((byte) (index % 255 + 1));
    }

    private PagedRange openRange(byte[] bytes) {
        return openRange(bytes, false);
    }

    private PagedRange openRange(byte[] bytes, boolean isReserved) {
        MemorySegment content = MemorySegment.ofArray(bytes);
        return new PagedRange(
                new CheckedFile(ReadableFile.wrapSegment(content), "file"),
                pool,
                0,
                bytes.length,
                isReserved,
                Checksums.computeChecksum(content),
                "range");
    }
}
