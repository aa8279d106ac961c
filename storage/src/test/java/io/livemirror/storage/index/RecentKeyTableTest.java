package io.livemirror.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.memory.MemoryAccount;
import io.livemirror.storage.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RecentKeyTableTest {
    private static final int KEY_COUNT = 700_000;

    private final MemoryBudget budget = new MemoryBudget(1 << 30, Runnable::run);
    private final RecentKeyTable table = new RecentKeyTable(budget.getIndexAccount());

    @AfterEach
    void freeMemory() {
        table.close();
        assertThat(budget.getUsage().primaryIndexBytes()).isZero();
        budget.close();
    }

    @Test
    void matchesAMapWhileItGrowsAndShrinks() {
        Random random = new Random(3);
        Map<Long, Long> expected = new HashMap<>();
        long coveredEndRowId = 0;
        long peakBytes = 0;
        for (long rowId = 0; rowId < 2_000_000; rowId++) {
            long code = random.nextInt(-KEY_COUNT / 2, KEY_COUNT / 2);
            long currentRowId = expected.getOrDefault(code, RecentKeyTable.NO_ROW);
            long foundRowId = table.findRowId(code, 0);
            if (currentRowId >= coveredEndRowId || foundRowId != RecentKeyTable.NO_ROW) {
                assertThat(foundRowId).isEqualTo(currentRowId);
            }
            if (currentRowId != RecentKeyTable.NO_ROW && random.nextInt(4) == 0) {
                table.removeEntry(code, currentRowId);
                expected.remove(code);
            } else {
                table.putEntry(code, rowId, currentRowId);
                expected.put(code, rowId);
            }
            if (rowId > 1_000_000 && rowId % 20_000 == 0) {
                coveredEndRowId = rowId - 10_000;
                table.setCoveredEndRowId(coveredEndRowId);
            }
            if (rowId % 500 == 0) {
                table.shrinkPages(16);
            }
            peakBytes = Math.max(peakBytes, table.getByteSize());
        }

        assertThat(table.getByteSize())
                .isLessThan(peakBytes / 8)
                .isEqualTo(budget.getUsage().primaryIndexBytes());
    }

    @Test
    void findsABatchOfCodesInAFullPageWhoseKeysKeepChanging() {
        int keyCount = 2400;
        int probeCount = 256;
        long[] rowIds = new long[probeCount];
        for (long code = 0; code < 200_000; code++) {
            table.putEntry(code, code, RecentKeyTable.NO_ROW);
            if (code >= keyCount) {
                table.removeEntry(code - keyCount, code - keyCount);
            }
            if (code > keyCount && code % 100 == 0) {
                long lastCode = code;
                long[] codes = new Random(code)
                        .longs(probeCount, 0, 2L * keyCount)
                        .map(age -> lastCode - age)
                        .toArray();
                table.findRowIds(codes, probeCount, rowIds, new long[3 * probeCount]);
                assertThat(rowIds)
                        .isEqualTo(Arrays.stream(codes)
                                .map(probe -> probe > lastCode - keyCount ? probe : RecentKeyTable.NO_ROW)
                                .toArray());
            }
        }

        assertThat(table.getByteSize()).isEqualTo(MemoryAccount.PAGE_BYTES);
    }

    @Test
    void relocationKeepsAllEntriesAndLetsTheLastSlabsBecomeEmpty() {
        budget.setNativeLimit(() -> 0);
        MemoryAccount buffers = budget.getBufferAccount();
        List<Long> bufferPages = new ArrayList<>();
        for (long code = 0; code < KEY_COUNT; code++) {
            table.putEntry(code, code, RecentKeyTable.NO_ROW);
            if (code % 100 == 0) {
                bufferPages.add(buffers.allocateBytes(MemoryAccount.PAGE_BYTES));
            }
        }
        bufferPages.forEach(page -> buffers.freeBytes(page, MemoryAccount.PAGE_BYTES));
        IntStream.range(0, 100).forEach(_ -> budget.balancePools());
        assertThat(buffers.isFragmented()).isTrue();

        table.relocatePages(Integer.MAX_VALUE);
        IntStream.range(0, 100).forEach(_ -> budget.balancePools());

        assertThat(buffers.isFragmented()).isFalse();
        assertThat(IntStream.range(0, KEY_COUNT).filter(code -> table.findRowId(code, 0) != code))
                .isEmpty();
    }

    @Test
    void keepsEveryRowOfACollidingCode() {
        for (long rowId = 0; rowId < 3; rowId++) {
            table.putEntry(0, rowId, RecentKeyTable.NO_ROW);
        }
        table.removeEntry(0, 0);
        table.putEntry(0, 7, 2);

        assertThat(new long[] {table.findRowId(0, 0), table.findRowId(0, 1), table.findRowId(0, 2)})
                .containsExactly(1, 7, RecentKeyTable.NO_ROW);
    }
}
