package io.livemirror.execution.operator.window;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.VectorBuilder;
import io.livemirror.execution.aggregate.Accumulator;
import io.livemirror.execution.aggregate.Accumulators;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates each row's frame. Every distinct frame is a group of an ordinary accumulator. A narrow frame adds its rows
 * in order, which gives PostgreSQL's rounding. A wide one merges the nodes of a segment tree, so its cost is logarithmic.
 */
final class FrameAggregator {
    private static final int FAN_OUT = 16;
    private static final int MAX_NARROW_FRAME_ROWS = 128;

    private final AggregateCall call;
    private final Batch rows;
    private final List<DataType> types;
    private final OperatorContext context;
    private final @Nullable LongVector filter;
    /** Level 0 is the arguments. An entry of each further level is the state of {@link #FAN_OUT} entries below. */
    private final List<Level> levels = new ArrayList<>();

    private final MemoryReservation reservation;
    private final VectorBuilder results;
    private Accumulator accumulator;

    /** The entries of one level, and those that are waiting to be added to groups. */
    private final class Level {
        final Batch entries;
        final boolean holdsStates;
        final int[] groupIds = new int[Batch.TARGET_ROW_COUNT];
        final int[] entryIndexes = new int[Batch.TARGET_ROW_COUNT];
        int pendingCount;

        Level(Batch entries, boolean holdsStates) {
            this.entries = entries;
            this.holdsStates = holdsStates;
        }

        void addEntries(int groupId, int start, int end) {
            for (int entry = start; entry < end; entry++) {
                if (holdsStates || filter == null || (!filter.isNull(entry) && filter.values()[entry] != 0)) {
                    groupIds[pendingCount] = groupId;
                    entryIndexes[pendingCount++] = entry;
                    if (pendingCount == groupIds.length) {
                        flushEntries();
                    }
                }
            }
        }

        void flushEntries() {
            if (pendingCount == 0) {
                return;
            }
            ColumnVector[] selected = entries.select(entryIndexes, pendingCount).columns();
            if (holdsStates) {
                accumulator.mergeStates(groupIds, selected, pendingCount);
            } else {
                accumulator.addRows(groupIds, selected, pendingCount);
            }
            pendingCount = 0;
            // Functions such as string_agg keep every row of every frame.
            reservation.resize(
                    Math.max(
                            0,
                            accumulator.getRetainedBytes() + results.getRetainedBytes() - RowBuffer.UNRESERVED_BYTES),
                    "a window aggregate");
            context.yieldToScheduler();
        }
    }

    FrameAggregator(AggregateCall call, Batch rows, List<DataType> types, OperatorContext context) {
        this.types = types;
        this.call = call;
        reservation = context.createReservation();
        results = new VectorBuilder(call.resultType());
        this.rows = rows;
        this.context = context;
        filter = call.filterColumn() == AggregateCall.NO_FILTER
                ? null
                : (LongVector) rows.columns()[call.filterColumn()];
        ColumnVector[] arguments = call.argumentColumns().stream()
                .map(column -> rows.columns()[column])
                .toArray(ColumnVector[]::new);
        levels.add(new Level(new Batch(arguments, rows.rowCount()), false));
        accumulator = Accumulators.create(call, types, context.getEvaluationContext());
    }

    ColumnVector aggregateFrames(FrameRanges frames) {
        try (MemoryReservation _ = reservation) {
            return computeResults(frames);
        }
    }

    private ColumnVector computeResults(FrameRanges frames) {
        int[] ranges = new int[FrameRanges.BOUNDARY_COUNT];
        int[] previousRanges = new int[FrameRanges.BOUNDARY_COUNT];
        int[] groupIds = new int[rows.rowCount()];
        int groupCount = 0;
        boolean needsTree = false;
        for (int row = 0; row < groupIds.length; row++) {
            frames.getRanges(row, ranges);
            if (row == 0 || !Arrays.equals(ranges, previousRanges)) {
                groupCount++;
                System.arraycopy(ranges, 0, previousRanges, 0, ranges.length);
            }
            groupIds[row] = groupCount - 1;
            needsTree |= row > 0 && groupIds[row] != groupIds[row - 1] && ranges[5] - ranges[0] > MAX_NARROW_FRAME_ROWS;
        }
        if (needsTree && !call.stateTypes().isEmpty()) {
            buildTree();
        }

        int row = 0;
        for (int firstGroupId = 0; firstGroupId < groupCount; firstGroupId += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, groupCount - firstGroupId);
            resetAccumulator(count);
            for (int group = 0; group < count; group++) {
                while (groupIds[row] < firstGroupId + group) {
                    row++;
                }
                frames.getRanges(row, ranges);
                for (int index = 0; index < ranges.length; index += 2) {
                    addRange(group, ranges[index], ranges[index + 1]);
                }
            }
            levels.forEach(Level::flushEntries);
            results.appendAll(accumulator.computeResults(0, count), count);
        }
        return results.build().select(groupIds, groupIds.length);
    }

    private void buildTree() {
        for (Level level = levels.getFirst(); level.entries.rowCount() >= FAN_OUT; level = levels.getLast()) {
            int nodeCount = level.entries.rowCount() / FAN_OUT;
            resetAccumulator(nodeCount);
            for (int node = 0; node < nodeCount; node++) {
                level.addEntries(node, node * FAN_OUT, (node + 1) * FAN_OUT);
            }
            level.flushEntries();
            levels.add(new Level(new Batch(accumulator.writeStates(0, nodeCount), nodeCount), true));
        }
    }

    private void addRange(int groupId, int startRow, int endRow) {
        int start = startRow;
        int end = endRow;
        int levelIndex = 0;
        while (endRow - startRow > MAX_NARROW_FRAME_ROWS
                && levelIndex + 1 < levels.size()
                && Math.ceilDiv(start, FAN_OUT) < end / FAN_OUT) {
            Level level = levels.get(levelIndex++);
            int firstNode = Math.ceilDiv(start, FAN_OUT);
            level.addEntries(groupId, start, firstNode * FAN_OUT);
            level.addEntries(groupId, end - end % FAN_OUT, end);
            start = firstNode;
            end /= FAN_OUT;
        }
        levels.get(levelIndex).addEntries(groupId, start, end);
    }

    private void resetAccumulator(int groupCount) {
        accumulator = Accumulators.create(call, types, context.getEvaluationContext());
        accumulator.ensureCapacity(groupCount);
    }
}
