package io.livemirror.execution.operator.window;

import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.aggregate.Accumulator;
import io.livemirror.execution.aggregate.Accumulators;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.window.WindowRows.Page;
import io.livemirror.execution.plan.AggregateCall;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates each row's frame. Every distinct frame is a group of an ordinary accumulator. A narrow frame adds its rows
 * in order, which gives PostgreSQL's rounding. A wide one uses the {@link SegmentTree} of its first and of its last page,
 * and a tree of whole pages for those between.
 */
final class FrameAggregator implements AutoCloseable {
    static final int MAX_NARROW_FRAME_ROWS = 128;
    private static final int MAX_CACHED_TREE_COUNT = 8;

    private final AggregateCall call;
    private final WindowInput input;
    private final WindowRows rows;
    private final MemoryReservation reservation;
    private final LinkedHashMap<Integer, SegmentTree> rowTrees =
            new LinkedHashMap<>(2 * MAX_CACHED_TREE_COUNT, 1, true);
    private @Nullable SegmentTree pageTree;

    /** The tree that last received rows whose order matters. */
    private @Nullable SegmentTree orderedTree;

    private Accumulator accumulator;
    private VectorBuilder results;

    FrameAggregator(AggregateCall call, WindowInput input) {
        this.call = call;
        this.input = input;
        rows = input.rows();
        reservation = input.context().createReservation();
        accumulator = createAccumulator();
        results = new VectorBuilder(call.resultType());
    }

    /** Returns the result for each row of {@code page}. */
    ColumnVector aggregateFrames(Page page, FrameRanges frames) {
        frames.advanceToPage(page);
        SlidingAggregates sliding = frames.findContiguousFrames(call);
        ColumnVector slidingResults = sliding == null ? null : sliding.tryAggregate(this::createAccumulator);
        if (slidingResults != null) {
            return slidingResults;
        }
        int[] ranges = new int[FrameRanges.BOUNDARY_COUNT];
        int[] previousRanges = new int[FrameRanges.BOUNDARY_COUNT];
        int[] groupIds = new int[page.batch().rowCount()];
        int groupCount = 0;
        boolean needsTree = rows.getPageCount() > 1;
        for (int offset = 0; offset < groupIds.length; offset++) {
            frames.getRanges(page.firstRow() + offset, ranges);
            if (offset == 0 || !Arrays.equals(ranges, previousRanges)) {
                needsTree |= offset > 0 && ranges[5] - ranges[0] > MAX_NARROW_FRAME_ROWS;
                groupCount++;
                System.arraycopy(ranges, 0, previousRanges, 0, ranges.length);
            }
            groupIds[offset] = groupCount - 1;
        }
        boolean usesTrees = needsTree && !call.stateTypes().isEmpty();
        results = new VectorBuilder(call.resultType());
        int offset = 0;
        for (int firstGroupId = 0; firstGroupId < groupCount; firstGroupId += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, groupCount - firstGroupId);
            accumulator = createAccumulator();
            accumulator.ensureCapacity(count);
            for (int group = 0; group < count; group++) {
                while (groupIds[offset] < firstGroupId + group) {
                    offset++;
                }
                frames.getRanges(page.firstRow() + offset, ranges);
                addFrame(group, ranges, usesTrees);
            }
            flushTrees();
            results.appendAll(accumulator.computeResults(0, count), count);
        }
        return results.build().select(groupIds, groupIds.length);
    }

    @Override
    public void close() {
        reservation.close();
    }

    private void addFrame(int groupId, int[] ranges, boolean usesTrees) {
        for (int index = 0; index < ranges.length; index += 2) {
            if (usesTrees && ranges[index + 1] - ranges[index] > MAX_NARROW_FRAME_ROWS) {
                addByNodes(groupId, ranges[index], ranges[index + 1]);
            } else {
                addInOrder(groupId, ranges[index], ranges[index + 1]);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void addInOrder(int groupId, int startRow, int endRow) {
        int row = startRow;
        while (row < endRow) {
            Page page = rows.findPage(row);
            SegmentTree tree = getRowTree(page);
            if (orderedTree != null && orderedTree != tree) {
                orderedTree.flushEntries();
            }
            orderedTree = tree;
            tree.addInOrder(groupId, row - page.firstRow(), Math.min(endRow, page.getEndRow()) - page.firstRow());
            row = page.getEndRow();
        }
    }

    private void addByNodes(int groupId, int startRow, int endRow) {
        Page first = rows.findPage(startRow);
        Page last = rows.findPage(endRow - 1);
        getRowTree(first)
                .addByNodes(
                        groupId, startRow - first.firstRow(), Math.min(endRow, first.getEndRow()) - first.firstRow());
        if (last.index() > first.index() + 1) {
            getPageTree().addByNodes(groupId, first.index() + 1, last.index());
        }
        if (last.index() > first.index()) {
            getRowTree(last).addByNodes(groupId, 0, endRow - last.firstRow());
        }
    }

    private SegmentTree getRowTree(Page page) {
        SegmentTree tree = rowTrees.get(page.index());
        if (tree == null) {
            if (rowTrees.size() == MAX_CACHED_TREE_COUNT) {
                rowTrees.pollFirstEntry().getValue().flushEntries();
            }
            tree = createRowTree(page, this::addEntries);
            rowTrees.put(page.index(), tree);
        }
        return tree;
    }

    private SegmentTree createRowTree(Page page, SegmentTree.Target target) {
        ColumnVector[] columns = page.batch().columns();
        ColumnVector[] arguments =
                call.argumentColumns().stream().map(column -> columns[column]).toArray(ColumnVector[]::new);
        LongVector filter =
                call.filterColumn() == AggregateCall.NO_FILTER ? null : (LongVector) columns[call.filterColumn()];
        return new SegmentTree(
                new Batch(arguments, page.batch().rowCount()), false, filter, this::createAccumulator, target);
    }

    private SegmentTree getPageTree() {
        if (pageTree == null) {
            int pageCount = rows.getPageCount();
            Accumulator pageStates = createAccumulator();
            pageStates.ensureCapacity(pageCount);
            for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
                Page page = rows.getPage(pageIndex);
                SegmentTree tree = createRowTree(page, SegmentTree.Target.ofAccumulator(pageStates));
                tree.addInOrder(pageIndex, 0, page.batch().rowCount());
                tree.flushEntries();
                input.context().yieldToScheduler();
            }
            Batch states = new Batch(pageStates.writeStates(0, pageCount), pageCount);
            pageTree = new SegmentTree(states, true, null, this::createAccumulator, this::addEntries);
        }
        return pageTree;
    }

    private void flushTrees() {
        rowTrees.values().forEach(SegmentTree::flushEntries);
        if (pageTree != null) {
            pageTree.flushEntries();
        }
    }

    private void addEntries(int[] groupIds, Batch entries, boolean holdsStates) {
        SegmentTree.Target.ofAccumulator(accumulator).addEntries(groupIds, entries, holdsStates);
        // Functions such as string_agg keep every row of every frame.
        reservation.resize(
                Math.max(0, accumulator.getRetainedBytes() + results.getRetainedBytes() - RowBuffer.UNRESERVED_BYTES),
                "a window aggregate");
        input.context().yieldToScheduler();
    }

    private Accumulator createAccumulator() {
        return Accumulators.create(call, input.types(), input.context().getEvaluationContext());
    }
}
