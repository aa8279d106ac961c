package io.livemirror.execution.aggregate;

import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.ValueFilter;
import io.livemirror.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The groups and accumulators of an aggregation, in memory. One thread at a time modifies it. */
final class Aggregator {
    private static final ThreadLocal<int[]> GROUP_ID_BUFFERS =
            ThreadLocal.withInitial(() -> new int[Batch.TARGET_ROW_COUNT]);
    private static final int MAX_SEPARATE_GROUP_COUNT = 32;
    private static final long MAX_OUTPUT_STATE_BYTES = 4 << 20;
    /** Each call can copy its input, so more calls than this reserve their growth within a batch. */
    private static final int MAX_UNRESERVED_CALL_COUNT = 4;

    private static final int[] ZERO_GROUP_IDS = new int[Batch.TARGET_ROW_COUNT];

    private final AggregateLayout layout;
    private final List<AggregateCall> calls;
    private final int[] groupColumns;
    private final int[][] argumentColumns;
    private final GroupTable groups;
    private final Accumulator[] accumulators;

    Aggregator(AggregateLayout layout) {
        this.layout = layout;
        calls = layout.calls();
        groupColumns = toArray(layout.groupColumns());
        groups = new GroupTable(layout.getKeyTypes());
        argumentColumns = new int[calls.size()][];
        accumulators = new Accumulator[calls.size()];
        for (int index = 0; index < accumulators.length; index++) {
            argumentColumns[index] = toArray(Accumulators.listInputColumns(calls.get(index)));
            accumulators[index] = Accumulators.create(calls.get(index), layout.inputTypes(), layout.context());
            accumulators[index].ensureCapacity(getGroupCount());
        }
    }

    /** Returns an empty aggregator that keeps what {@link #removeRows} needs to succeed most often. */
    static Aggregator createCorrectable(AggregateLayout layout) {
        Aggregator aggregator = new Aggregator(layout);
        for (Accumulator accumulator : aggregator.accumulators) {
            accumulator.prepareForRemovals();
        }
        return aggregator;
    }

    /** Returns the number of groups, which is always 1 without group columns. */
    int getGroupCount() {
        return groupColumns.length == 0 ? 1 : groups.getGroupCount();
    }

    long getRetainedBytes() {
        return groups.getRetainedBytes() + getStateBytes();
    }

    long getStateBytes() {
        long byteCount = 0;
        for (Accumulator accumulator : accumulators) {
            byteCount += accumulator.getRetainedBytes();
        }
        return byteCount;
    }

    boolean endsAscendingKeys(Batch input) {
        return input.rowCount() > 0 && groups.endsAscendingKeys(selectColumns(input, groupColumns));
    }

    void expectGroups(int groupCount) {
        groups.expectGroups(groupCount);
    }

    void allowSparseIndex(int slotCount) {
        groups.allowSparseIndex(slotCount);
    }

    /** Removes all groups and keeps the arrays, which invalidates earlier output. */
    void clear() {
        groups.clear();
        for (int index = 0; index < accumulators.length; index++) {
            if (!accumulators[index].tryClear()) {
                accumulators[index] = Accumulators.create(calls.get(index), layout.inputTypes(), layout.context());
            }
            accumulators[index].ensureCapacity(getGroupCount());
        }
    }

    void addRows(Batch input) {
        applyRows(input, assignGroups(input), false);
    }

    /** Undoes {@link #addRows}. If it returns false, the aggregator is invalid. Groups without rows remain. */
    boolean removeRows(Batch input) {
        return applyRows(input, assignGroups(input), true);
    }

    /** Returns a state batch with one group per row of {@code input}, without comparing keys. */
    Batch convertToStates(Batch input) {
        int rowCount = input.rowCount();
        List<ColumnVector> columns = new ArrayList<>(List.of(selectColumns(input, groupColumns)));
        for (int index = 0; index < accumulators.length; index++) {
            ColumnVector[] states = calls.get(index).filterColumn() == AggregateCall.NO_FILTER
                    ? accumulators[index].convertToStates(selectColumns(input, argumentColumns[index]), rowCount)
                    : null;
            if (states == null) {
                Accumulator accumulator = Accumulators.create(calls.get(index), layout.inputTypes(), layout.context());
                accumulator.ensureCapacity(rowCount);
                applyCall(accumulator, index, input, Vectors.createRange(0, rowCount), false);
                states = accumulator.writeStates(0, rowCount);
            }
            Collections.addAll(columns, states);
        }
        return new Batch(columns.toArray(ColumnVector[]::new), input.rowCount());
    }

    private int[] assignGroups(Batch input) {
        return assignGroups(selectColumns(input, groupColumns), input.rowCount());
    }

    private boolean applyRows(Batch input, int[] groupIds, boolean isRemoval) {
        long addedBytes = 0;
        for (int index = 0; index < accumulators.length; index++) {
            long previousBytes = index < MAX_UNRESERVED_CALL_COUNT ? 0 : accumulators[index].getRetainedBytes();
            if (!applyCall(accumulators[index], index, input, groupIds, isRemoval)) {
                return false;
            }
            if (index >= MAX_UNRESERVED_CALL_COUNT) {
                addedBytes += accumulators[index].getRetainedBytes() - previousBytes;
                ThreadBudget.reserveForVector(addedBytes, 1);
            }
        }
        return true;
    }

    private boolean applyCall(
            Accumulator accumulator, int callIndex, Batch input, int[] allGroupIds, boolean isRemoval) {
        Batch arguments = new Batch(selectColumns(input, argumentColumns[callIndex]), input.rowCount());
        int[] groupIds = allGroupIds;
        int filterColumn = calls.get(callIndex).filterColumn();
        if (filterColumn != AggregateCall.NO_FILTER) {
            groupIds = new int[input.rowCount()];
            arguments = filterRows(arguments, (LongVector) input.columns()[filterColumn], allGroupIds, groupIds);
        }
        if (isRemoval) {
            return accumulator.removeRows(groupIds, arguments.columns(), arguments.rowCount());
        }
        if (groupColumns.length == 0) {
            accumulator.addRowsToFirstGroup(groupIds, arguments.columns(), arguments.rowCount());
        } else {
            accumulator.addRows(groupIds, arguments.columns(), arguments.rowCount());
        }
        return true;
    }

    private static Batch filterRows(Batch arguments, LongVector condition, int[] groupIds, int[] keptGroupIds) {
        int[] rowIndexes = new int[arguments.rowCount()];
        int keptCount = 0;
        for (int rowIndex = 0; rowIndex < rowIndexes.length; rowIndex++) {
            rowIndexes[keptCount] = rowIndex;
            keptGroupIds[keptCount] = groupIds[rowIndex];
            keptCount += condition.isNull(rowIndex) ? 0 : (int) condition.values()[rowIndex];
        }
        return arguments.select(rowIndexes, keptCount);
    }

    void mergeStates(Batch states) {
        mergeStates(states, assignGroups(Arrays.copyOf(states.columns(), groupColumns.length), states.rowCount()));
    }

    /** Outputs the states followed by what removals need, for {@link #importGroups}. Returns false if a call cannot. */
    boolean tryExportGroups(Consumer<Batch> consumer) {
        for (int batchIndex = 0; batchIndex < getOutputBatchCount(); batchIndex++) {
            int firstGroupId = batchIndex * computeOutputRowCount();
            int count = Math.min(computeOutputRowCount(), getGroupCount() - firstGroupId);
            List<ColumnVector> columns = new ArrayList<>();
            for (Accumulator accumulator : accumulators) {
                ColumnVector[] states = accumulator.writeRemovalStates(firstGroupId, count);
                if (states == null) {
                    return false;
                }
                Collections.addAll(columns, states);
            }
            consumer.accept(readGroups(firstGroupId, count, true).appendColumns(columns.toArray(ColumnVector[]::new)));
        }
        return true;
    }

    void importGroups(Batch states) {
        int[] groupIds = assignGroups(Arrays.copyOf(states.columns(), groupColumns.length), states.rowCount());
        mergeStates(states, groupIds);
        Iterator<ColumnVector> removalStates =
                List.of(states.columns()).listIterator(layout.getStateTypes().size());
        for (Accumulator accumulator : accumulators) {
            accumulator.mergeRemovalStates(groupIds, removalStates, states.rowCount());
        }
    }

    /** Returns the results of states whose keys all differ, without comparing those. The aggregator must have no groups. */
    Batch convertToResults(Batch states) {
        clear();
        for (Accumulator accumulator : accumulators) {
            accumulator.ensureCapacity(states.rowCount());
        }
        mergeStates(states, Vectors.createRange(0, states.rowCount()));
        return states.keepLeadingColumns(groupColumns.length)
                .appendColumns(Arrays.stream(accumulators)
                        .map(accumulator -> accumulator.computeResults(0, states.rowCount()))
                        .toArray(ColumnVector[]::new));
    }

    private void mergeStates(Batch states, int[] groupIds) {
        int firstColumn = groupColumns.length;
        for (int index = 0; index < accumulators.length; index++) {
            int endColumn = firstColumn + calls.get(index).stateTypes().size();
            accumulators[index].mergeStates(
                    groupIds, Arrays.copyOfRange(states.columns(), firstColumn, endColumn), states.rowCount());
            firstColumn = endColumn;
        }
    }

    private int[] assignGroups(ColumnVector[] keys, int rowCount) {
        if (keys.length == 0) {
            return rowCount <= ZERO_GROUP_IDS.length ? ZERO_GROUP_IDS : new int[rowCount];
        }
        int[] groupIds = rowCount <= Batch.TARGET_ROW_COUNT ? GROUP_ID_BUFFERS.get() : new int[rowCount];
        groups.assignGroups(keys, rowCount, groupIds);
        for (Accumulator accumulator : accumulators) {
            accumulator.ensureCapacity(groups.getGroupCount());
        }
        return groupIds;
    }

    int getOutputBatchCount() {
        return Math.ceilDiv(getGroupCount(), computeOutputRowCount());
    }

    private int computeOutputRowCount() {
        return Math.min(Batch.TARGET_ROW_COUNT, layout.computeMaxRowCount());
    }

    /** Returns keys followed by states or results. With mergeable states, several threads may call it at once. */
    Batch readOutput(int batchIndex, boolean readsStates) {
        int rowCount = computeOutputRowCount();
        int firstGroupId = batchIndex * rowCount;
        return readGroups(firstGroupId, Math.min(rowCount, getGroupCount() - firstGroupId), readsStates);
    }

    private Batch readGroups(int firstGroupId, int count, boolean readsStates) {
        List<ColumnVector> columns = new ArrayList<>();
        for (int index = 0; index < groupColumns.length; index++) {
            columns.add(groups.readKeys(index, firstGroupId, count));
        }
        for (Accumulator accumulator : accumulators) {
            if (readsStates) {
                Collections.addAll(columns, accumulator.writeStates(firstGroupId, count));
            } else {
                columns.add(accumulator.computeResults(firstGroupId, count));
            }
        }
        return new Batch(columns.toArray(ColumnVector[]::new), count);
    }

    void writeOutput(boolean writesStates, Consumer<Batch> consumer) {
        int groupCount = getGroupCount();
        int rowCount =
                Math.clamp(MAX_OUTPUT_STATE_BYTES * groupCount / (getStateBytes() + 1), 1, computeOutputRowCount());
        for (int firstGroupId = 0; firstGroupId < groupCount; firstGroupId += rowCount) {
            ThreadBudget.checkCancellation();
            consumer.accept(readGroups(firstGroupId, Math.min(rowCount, groupCount - firstGroupId), writesStates));
        }
    }

    /** Outputs the results. If a filter on one of them rejects almost all groups, the others are computed only for the rest. */
    void writeResults(List<ColumnFilter> filters, Consumer<Batch> consumer) {
        ColumnFilter filter = filters.stream()
                .filter(candidate -> candidate.column() >= groupColumns.length)
                .findFirst()
                .orElse(null);
        if (filter == null || !layout.hasMergeableStates()) {
            writeOutput(false, consumer);
            return;
        }
        int[] accepted = new int[MAX_SEPARATE_GROUP_COUNT];
        for (int firstGroupId = 0; firstGroupId < getGroupCount(); firstGroupId += Batch.TARGET_ROW_COUNT) {
            int count = Math.min(Batch.TARGET_ROW_COUNT, getGroupCount() - firstGroupId);
            int acceptedCount = count > accepted.length
                            && accumulators[filter.column() - groupColumns.length].computeResults(firstGroupId, count)
                                    instanceof LongVector results
                    ? selectAccepted(results, count, filter.values().getBounds(), accepted)
                    : accepted.length;
            if (acceptedCount == accepted.length) {
                consumer.accept(readGroups(firstGroupId, count, false));
                continue;
            }
            for (int index = 0; index < acceptedCount; index++) {
                consumer.accept(readGroups(firstGroupId + accepted[index], 1, false));
            }
        }
    }

    /** Lists the rows that are null or within {@code bounds}, until {@code rows} is full. */
    private static int selectAccepted(LongVector vector, int rowCount, ValueFilter.Bounds bounds, int[] rows) {
        long[] values = vector.values();
        int count = 0;
        for (int row = 0; row < rowCount && count < rows.length; row++) {
            if ((values[row] >= bounds.minimum() && values[row] <= bounds.maximum()) || vector.isNull(row)) {
                rows[count++] = row;
            }
        }
        return count;
    }

    private static ColumnVector[] selectColumns(Batch batch, int[] columnIndexes) {
        ColumnVector[] vectors = new ColumnVector[columnIndexes.length];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = batch.columns()[columnIndexes[index]];
        }
        return vectors;
    }

    private static int[] toArray(List<Integer> values) {
        int[] array = new int[values.size()];
        Arrays.setAll(array, values::get);
        return array;
    }
}
