package io.livemirror.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.execution.scan.TableScans.Morsel;
import io.livemirror.storage.RowGroupLocation;
import io.livemirror.storage.RowGroupView;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntBinaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedScanOrderTest {
    private static final int MORSEL_COUNT = 300;
    private static final int MORSEL_BLOCK_COUNT = 100;
    private static final int MORSEL_ROW_COUNT = MORSEL_BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT;
    private static final int SCAN_COUNT = 4;
    private static final int CACHED_BLOCK_COUNT = 8 * MORSEL_BLOCK_COUNT;

    private static final AtomicInteger NEXT_TABLE_ID = new AtomicInteger(-7);

    private final List<Morsel> morsels = IntStream.range(0, MORSEL_COUNT)
            .mapToObj(SharedScanOrderTest::createMorsel)
            .toList();
    private final SequencedSet<Integer> cachedBlocks = new LinkedHashSet<>();
    private int diskReadCount;

    private static Morsel createMorsel(int index) {
        // Only getLocation is called.
        RowGroupView view = (RowGroupView) Proxy.newProxyInstance(
                RowGroupView.class.getClassLoader(),
                new Class<?>[] {RowGroupView.class},
                (_, _, _) -> new RowGroupLocation(0, index / 4 * 400L, 0, null, 0, true, 0));
        return new Morsel(
                index,
                new PinnedSource(1, "source", null),
                view,
                index % 4 * MORSEL_ROW_COUNT,
                (index % 4 + 1) * MORSEL_ROW_COUNT);
    }

    private void readBlocks(SharedScanOrder scan, Morsel rows, List<Integer> takenIndexes) {
        for (int row = rows.fromRow(); row < rows.toRow(); row += EncodedColumn.BLOCK_ROW_COUNT) {
            takenIndexes.add(rows.rowGroupIndex() / 4 * 4 * MORSEL_BLOCK_COUNT + row / EncodedColumn.BLOCK_ROW_COUNT);
            if (cachedBlocks.add(takenIndexes.getLast())) {
                diskReadCount++;
                scan.recordDiskReads(List.of(1));
            }
            if (cachedBlocks.size() > CACHED_BLOCK_COUNT) {
                cachedBlocks.removeFirst();
            }
        }
    }

    /** The last scan starts when 61% of the table has been read, so no order reads it less than 1.61 times. */
    @Test
    void scansThatAlternateShareNearlyAllReads() {
        assertThat(countTableReads((step, scanCount) -> step % scanCount)).isLessThan(1.65);
    }

    @Test
    void scansInRandomOrderShareMostReads() {
        DoubleStream readCounts = IntStream.rangeClosed(1, 8)
                .mapToObj(Random::new)
                .mapToDouble(random -> countTableReads((_, scanCount) -> random.nextInt(scanCount)));
        assertThat(readCounts.average().orElseThrow()).isLessThan(1.95);
    }

    /** Runs scans that start one after another over a small cache, and checks that each reads every block once. */
    private double countTableReads(IntBinaryOperator scanChooser) {
        // Announcements are global, and a run must not follow those of the previous one.
        int tableId = NEXT_TABLE_ID.getAndDecrement();
        cachedBlocks.clear();
        diskReadCount = 0;
        List<SharedScanOrder> scans = new ArrayList<>();
        List<List<Integer>> takenIndexes = new ArrayList<>();
        int[] callCounts = new int[SCAN_COUNT];

        for (int step = 0; step < 100 * MORSEL_COUNT; step++) {
            if (step % 100 == 0 && scans.size() < SCAN_COUNT) {
                scans.add(new SharedScanOrder(tableId, List.of(1, 2 + step), morsels, () -> {}));
                takenIndexes.add(new ArrayList<>());
            }
            int scanIndex = scanChooser.applyAsInt(step, scans.size());
            if (callCounts[scanIndex]++ < MORSEL_COUNT) {
                scans.get(scanIndex)
                        .scanNextRows(rows -> readBlocks(scans.get(scanIndex), rows, takenIndexes.get(scanIndex)));
            }
        }
        assertThat(takenIndexes)
                .allSatisfy(indexes -> assertThat(indexes.stream().sorted().toList())
                        .isEqualTo(IntStream.range(0, MORSEL_COUNT * MORSEL_BLOCK_COUNT)
                                .boxed()
                                .toList()));
        return (double) diskReadCount / (MORSEL_COUNT * MORSEL_BLOCK_COUNT);
    }
}
