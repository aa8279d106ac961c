package io.livemirror.core.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the misses of access patterns, on a manual clock. The blocks are never written, so they take no physical memory. */
class BufferReplacementTest {
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int BLOCKS_PER_FILE = 64;
    /** Files of 1 MiB that fit beside the transient segments. */
    private static final int RESIDENT_FILE_COUNT = 1000;

    private static final long POOL_BYTES = (RESIDENT_FILE_COUNT + 64L) << 20;
    /** A scan reads this many columns in turns, so each segment has blocks of several files. */
    private static final int INTERLEAVED_FILE_COUNT = 10;

    private final Random random = new Random(1);
    private long nowNanos;
    private final BufferPool pool = new BufferPool(POOL_BYTES, () -> POOL_BYTES, () -> nowNanos);

    @ParameterizedTest
    @CsvSource({"1100, 1", "1100, 30", "1100, 1000", "2000, 1", "4000, 30"})
    void loopMissesOnlyTheBytesThatDoNotFit(int fileCount, int periodSeconds) {
        List<BufferTable> files = createFiles(fileCount);

        double missRatio = repeatScan(files, 10, periodSeconds);

        double expectedRatio = 1 - (double) RESIDENT_FILE_COUNT / fileCount;
        assertThat(missRatio).isBetween(expectedRatio - 0.01, expectedRatio + 0.02);
    }

    @Test
    void repeatedScanStaysResidentWhileRewritesAndOtherScansPass() {
        List<BufferTable> files = createFiles(300);
        List<BufferTable> rarelyScannedFiles = createFiles(2000);
        repeatScan(files, 2, 1);

        for (int round = 0; round < 10; round++) {
            for (int blockCount = 0; blockCount < RESIDENT_FILE_COUNT * BLOCKS_PER_FILE; blockCount++) {
                try (BufferAllocation allocation = pool.allocateBytes(BufferPool.Region.TRANSIENT, BLOCK_BYTES)) {
                    allocation.publishBuffer(new BufferTable(1), 0, allocation.getMemory());
                }
            }
            scanFiles(createFiles(1500), 1);
            scanFiles(rarelyScannedFiles, 1);

            assertThat(scanFiles(files, 1)).isZero();
            repeatScan(files, 2, 1);
        }
    }

    @Test
    void loopReusesTheMemoryOfItsRewrittenFiles() {
        List<BufferTable> files = createFiles(1100);
        double missRatio = 0;

        for (int round = 0; round < 100; round++) {
            random.ints(11, 0, files.size())
                    .forEach(index ->
                            files.set(index, new BufferTable(BLOCKS_PER_FILE)).markClosed());
            missRatio = scanFiles(files, 1);
        }

        // Up to an eighth of each segment is unused before it is compacted.
        assertThat(missRatio).isLessThan(1 - 0.875 * RESIDENT_FILE_COUNT / files.size());
    }

    @Test
    void frequentScanDisplacesARareOne() {
        List<BufferTable> rarelyScannedFiles = createFiles(2000);
        List<BufferTable> files = createFiles(600);
        repeatScan(rarelyScannedFiles, 10, 5);

        assertThat(repeatScan(files, 10, 1)).isLessThan(0.01);
    }

    @Test
    void firstScanDisplacesBlocksThatHaveBeenUnusedForMinutes() {
        repeatScan(createFiles(1100), 5, 1);
        nowNanos += TimeUnit.MINUTES.toNanos(10);

        assertThat(repeatScan(createFiles(600), 2, 1)).isLessThan(0.01);
    }

    @Test
    void unusedBlocksAreEvictedFromSegmentsWithUsedOnes() {
        List<BufferTable> files = createFiles(900);
        repeatScan(files, 5, 1);
        for (int index = 0; index < files.size(); index += 3) {
            files.set(index, new BufferTable(BLOCKS_PER_FILE));
        }

        assertThat(repeatScan(files, 40, 1)).isLessThan(0.01);
    }

    private static List<BufferTable> createFiles(int fileCount) {
        return new ArrayList<>(Stream.generate(() -> new BufferTable(BLOCKS_PER_FILE))
                .limit(fileCount)
                .toList());
    }

    /** Returns the miss ratio of the last scan. */
    private double repeatScan(List<BufferTable> files, int scanCount, int durationSeconds) {
        for (int index = 1; index < scanCount; index++) {
            scanFiles(files, durationSeconds);
        }
        return scanFiles(files, durationSeconds);
    }

    private double scanFiles(List<BufferTable> files, int durationSeconds) {
        int blockCount = files.size() * BLOCKS_PER_FILE;
        int missCount = 0;
        for (int start = 0; start < files.size(); start += INTERLEAVED_FILE_COUNT) {
            for (int index = 0; index < BLOCKS_PER_FILE; index++) {
                for (BufferTable file : files.subList(start, start + INTERLEAVED_FILE_COUNT)) {
                    nowNanos += TimeUnit.SECONDS.toNanos(durationSeconds) / blockCount;
                    missCount += readBlock(file, index) ? 0 : 1;
                }
            }
        }
        return (double) missCount / blockCount;
    }

    /** Returns whether the block was in the pool. */
    private boolean readBlock(BufferTable file, int index) {
        int previousScore = pool.recordAccess(file, index, BufferPool.Access.BLOCK);
        if (BufferTable.getAddress(file.readSlot(index)) != 0) {
            return true;
        }
        try (BufferAllocation allocation = pool.allocateBlocks(previousScore, BLOCK_BYTES)) {
            allocation.publishBuffer(file, index, allocation.getMemory());
        }
        return false;
    }
}
