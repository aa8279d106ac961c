package io.livemirror.execution.aggregate;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PartialKeys;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.plan.PlanNode.GroupTopN;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs {@link GroupTopN} on one thread. Each group has a heap of its best 64-bit sort key prefixes, and a row is dropped
 * once the heap is full of better ones. If that drops few rows, the rest pass unchanged.
 */
public final class GroupTopNSink implements BatchSink {
    private static final int MAX_HEAP_ENTRY_COUNT = 1 << 20;
    private static final int MIN_COMPACTED_ROW_COUNT = 1 << 14;
    private static final long MAX_BYTES = 64 << 20;

    private final GroupTopN node;
    private final List<DataType> types;
    private final BatchSink output;
    private final MemoryReservation reservation;
    private GroupTable groups;
    private long[] heaps = {};
    private List<Batch> candidates = new ArrayList<>();
    private long candidateCount;
    private long candidateBytes;
    private long compactedCount;
    private long inputCount;
    private boolean isBypassed;

    public GroupTopNSink(GroupTopN node, OperatorContext context, BatchSink output) {
        this.node = node;
        this.output = output;
        types = PlanNodes.getOutputTypes(node);
        reservation = context.createReservation();
        groups = createTable();
    }

    @Override
    public void accept(Batch batch) {
        if (isBypassed) {
            output.accept(batch);
            return;
        }
        inputCount += batch.rowCount();
        BatchBuilder rows = new BatchBuilder(types);
        selectCandidates(batch, true, rows);
        addCandidates(rows);

        long byteCount = candidateBytes + groups.getRetainedBytes() + (long) Long.BYTES * heaps.length;
        if (heaps.length > MAX_HEAP_ENTRY_COUNT
                || byteCount > MAX_BYTES
                || !reservation.tryResize(Math.max(0, byteCount - RowBuffer.UNRESERVED_BYTES))) {
            flushCandidates();
        } else if (candidateCount > Math.max(MIN_COMPACTED_ROW_COUNT, 3 * compactedCount)) {
            compactCandidates();
        }
    }

    @Override
    public void finish() {
        flushCandidates();
        output.finish();
    }

    private GroupTable createTable() {
        return new GroupTable(PlanNodes.selectTypes(types, node.groupColumns()));
    }

    private void selectCandidates(Batch batch, boolean isNew, BatchBuilder selected) {
        int rowCount = batch.rowCount();
        int limit = node.limit();
        int[] groupIds = new int[rowCount];
        groups.assignGroups(
                node.groupColumns().stream()
                        .map(column -> batch.columns()[column])
                        .toArray(ColumnVector[]::new),
                rowCount,
                groupIds);
        if (heaps.length < groups.getGroupCount() * limit) {
            int previousLength = heaps.length;
            heaps = Arrays.copyOf(heaps, Math.max(groups.getGroupCount() * limit, 2 * previousLength));
            Arrays.fill(heaps, previousLength, heaps.length, Long.MAX_VALUE);
        }

        long[] prefixes = computePrefixes(batch);
        for (int row = 0; isNew && row < rowCount; row++) {
            if (prefixes[row] < heaps[groupIds[row] * limit]) {
                replaceLargest(groupIds[row] * limit, prefixes[row]);
            }
        }
        int[] rows = new int[rowCount];
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            count += prefixes[row] <= heaps[groupIds[row] * limit] ? 1 : 0;
        }
        selected.appendSelected(batch, rows, 0, count);
    }

    private void replaceLargest(int heapStart, long prefix) {
        int index = 0;
        for (int child = 1; child < node.limit(); child = 2 * index + 1) {
            child += child + 1 < node.limit() && heaps[heapStart + child + 1] > heaps[heapStart + child] ? 1 : 0;
            if (heaps[heapStart + child] <= prefix) {
                break;
            }
            heaps[heapStart + index] = heaps[heapStart + child];
            index = child;
        }
        heaps[heapStart + index] = prefix;
    }

    /** Returns values of which a lower one belongs to an earlier row of the sort order. */
    private long[] computePrefixes(Batch batch) {
        SortKey key = node.key();
        int rowCount = batch.rowCount();
        ColumnVector keys = ValueOrder.toKeyVector(types.get(key.column()), batch.columns()[key.column()], rowCount);
        if (PartialKeys.findByType(types.get(key.column())) != null) {
            keys = PartialKeys.selectPrefixes(Vectors.toBytes(keys, rowCount), rowCount);
        }
        long[] prefixes = keys instanceof LongVector longs
                ? Arrays.copyOf(longs.values(), rowCount)
                : readPrefixes(Vectors.toBytes(keys, rowCount), rowCount);
        long inversion = key.isDescending() ? -1 : 0;
        long nullPrefix = key.isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        boolean[] nulls = keys.nulls();
        for (int row = 0; row < rowCount; row++) {
            prefixes[row] = nulls != null && nulls[row] ? nullPrefix : prefixes[row] ^ inversion;
        }
        return prefixes;
    }

    private static long[] readPrefixes(BytesVector keys, int rowCount) {
        long[] prefixes = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int length = keys.isNull(row) ? 0 : keys.lengths()[row];
            long prefix = 0;
            for (int index = 0; index < Long.BYTES; index++) {
                prefix = prefix << Byte.SIZE | (index < length ? keys.data()[keys.starts()[row] + index] & 0xFF : 0);
            }
            prefixes[row] = prefix ^ Long.MIN_VALUE;
        }
        return prefixes;
    }

    private void addCandidates(BatchBuilder rows) {
        if (rows.getRowCount() > 0) {
            candidates.add(rows.build());
            candidateCount += rows.getRowCount();
            candidateBytes += rows.getRetainedBytes();
        }
    }

    private void compactCandidates() {
        List<Batch> batches = takeCandidates();
        BatchBuilder rows = new BatchBuilder(types);
        for (Batch batch : batches) {
            selectCandidates(batch, false, rows);
            if (rows.getRowCount() >= Batch.TARGET_ROW_COUNT / 2
                    || rows.getRetainedBytes() >= SplittingSink.TARGET_BATCH_BYTES) {
                addCandidates(rows);
                rows = new BatchBuilder(types);
            }
        }
        addCandidates(rows);
        compactedCount = candidateCount;
    }

    private List<Batch> takeCandidates() {
        List<Batch> batches = candidates;
        candidates = new ArrayList<>();
        candidateCount = 0;
        candidateBytes = 0;
        compactedCount = 0;
        return batches;
    }

    private void flushCandidates() {
        compactCandidates();
        isBypassed = candidateCount > inputCount / 2;
        inputCount = 0;
        groups = createTable();
        heaps = new long[0];
        takeCandidates().forEach(output::accept);
        reservation.close();
    }
}
