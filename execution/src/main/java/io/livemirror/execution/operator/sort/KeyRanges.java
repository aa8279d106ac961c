package io.livemirror.execution.operator.sort;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs in memory, cut at common keys into ranges that threads merge independently. A range of the usual size fits a
 * core's cache, where sorting its rows again is faster than merging them through a heap.
 */
final class KeyRanges {
    static final int TARGET_RANGE_BYTES = 512 << 10;

    /** A frequent key can make a range larger than this. It is then merged without a copy. */
    private static final int MAX_COPIED_RANGE_BYTES = 4 * TARGET_RANGE_BYTES;

    private static final int SAMPLES_PER_RANGE = 8;

    private final SortOrder order;
    private final List<IndexedRun> runs;
    private final OperatorContext context;
    private final List<Key> splitters = new ArrayList<>();

    private record Key(ColumnVector[] vectors, int row) {}

    /** Rows that are equal in the first {@code keyCount} keys are in one range. */
    KeyRanges(SortOrder order, List<IndexedRun> runs, int keyCount, OperatorContext context) {
        this.order = order;
        this.runs = runs;
        this.context = context;
        List<Key> samples = new ArrayList<>();
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            MemoryRun run = runs.get(runIndex).run();
            ColumnVector[] keys = Arrays.copyOf(runs.get(runIndex).indexKeys(), keyCount);
            long step = Math.ceilDiv(TARGET_RANGE_BYTES / SAMPLES_PER_RANGE, run.bytesPerRow());
            // Staggering the runs' samples keeps those of similar runs from clustering.
            for (long index = step * runIndex / runs.size(); index < run.end(); index += step) {
                samples.add(new Key(keys, (int) index / IndexedRun.INDEX_STEP));
            }
        }
        samples.sort((left, right) -> order.compareRows(left.vectors, left.row, right.vectors, right.row, 0));
        for (int index = SAMPLES_PER_RANGE; index < samples.size(); index += SAMPLES_PER_RANGE) {
            splitters.add(samples.get(index));
        }
    }

    int getRangeCount() {
        return splitters.size() + 1;
    }

    /** Does the work of one range that other threads can do, and returns the action that outputs its rows in order. */
    Consumer<BatchSink> prepareRange(int rangeIndex) {
        List<MemoryRun> slices = new ArrayList<>();
        long rowCount = 0;
        long byteCount = 0;
        for (IndexedRun run : runs) {
            MemoryRun slice = run.run().sliceRun(findRangeStart(run, rangeIndex), findRangeStart(run, rangeIndex + 1));
            if (slice.getRowCount() > 0) {
                slices.add(slice);
                rowCount += slice.getRowCount();
                byteCount += slice.getRowCount() * slice.bytesPerRow();
            }
        }
        if (slices.size() <= 1 || byteCount > MAX_COPIED_RANGE_BYTES) {
            return sink -> RunMerger.mergeRuns(
                    order, slices.stream().map(MemoryRun::toBatches).toList(), SortOperator.NO_LIMIT, sink, context);
        }
        BatchBuilder rows = new BatchBuilder(order.getExtendedTypes(), (int) rowCount);
        slices.forEach(slice -> rows.appendAll(slice.reader().readRows(slice.start(), slice.end())));
        SortedRun sorted = MemoryRun.sortBatch(order, rows.build(), SortOperator.NO_LIMIT, context)
                .toBatches();
        return sink -> sorted.readBatches(sink, context);
    }

    private int findRangeStart(IndexedRun run, int rangeIndex) {
        if (rangeIndex == 0 || rangeIndex == getRangeCount()) {
            return rangeIndex == 0 ? 0 : run.run().end();
        }
        Key splitter = splitters.get(rangeIndex - 1);
        return run.findRow(order, splitter.vectors, splitter.row);
    }
}
