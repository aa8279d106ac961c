package io.livemirror.storage.memory;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/** The part of a {@link MetadataBudget} that one source's batches will need, from before they are logged until their replay. Thread-safe. */
public final class MetadataReservation implements AutoCloseable {
    private final MetadataBudget budget;
    private final IntPredicate hasTableStore;
    private final IntPredicate hasManyEpochs;
    private final BooleanSupplier isAheadOfHorizon;
    private final Queue<Entry> entries = new ArrayDeque<>();
    /** The fragments of a large transaction write the same tables, which count once. */
    private final IntHashSet reservedTableIds = new IntHashSet();

    private boolean isClosed;

    private record Entry(long logIndex, long byteCount, IntArrayList tableIds) {}

    public MetadataReservation(
            MetadataBudget budget,
            IntPredicate hasTableStore,
            IntPredicate hasManyEpochs,
            BooleanSupplier isAheadOfHorizon) {
        this.budget = budget;
        this.hasTableStore = hasTableStore;
        this.hasManyEpochs = hasManyEpochs;
        this.isAheadOfHorizon = isAheadOfHorizon;
    }

    /** Returns whether the batch at {@code logIndex}, which changes {@code tableIds} and stores {@code rowCount} rows, fits. */
    public synchronized boolean tryReserve(long logIndex, int[] tableIds, int rowCount) {
        long byteCount = Math.ceilDiv(rowCount, Byte.SIZE);
        IntArrayList addedIds = new IntArrayList();
        for (int tableId : tableIds) {
            // Otherwise a batch without rows is always admitted, because it can free memory.
            byteCount += rowCount == 0 && hasManyEpochs.test(tableId) ? MetadataBudget.EPOCH_BYTES : 0;
            int tableBytes = (hasTableStore.test(tableId) ? 0 : MetadataBudget.TABLE_BYTES)
                    + (rowCount == 0 ? 0 : MetadataBudget.ROW_GROUP_BYTES);
            if (tableBytes > 0 && !reservedTableIds.contains(tableId)) {
                byteCount += tableBytes;
                addedIds.addInt(tableId);
            }
        }
        if (byteCount == 0 || isClosed) {
            return byteCount == 0;
        }
        if (!budget.tryReserve(byteCount, isAheadOfHorizon.getAsBoolean())) {
            return false;
        }
        addedIds.forEachInt(reservedTableIds::add);
        entries.add(new Entry(logIndex, byteCount, addedIds));
        return true;
    }

    public boolean isBudgetMostlyUsed() {
        return budget.isMostlyUsed();
    }

    /** Returns whether not even one more file would be reserved. */
    public boolean isBudgetFull() {
        return budget.isMostlyUsed()
                && !budget.hasRoomFor(MetadataBudget.ROW_GROUP_BYTES, isAheadOfHorizon.getAsBoolean());
    }

    /** Releases the batches up to {@code appliedIndex}, whose memory their tables now count. */
    public synchronized void releaseThrough(long appliedIndex) {
        while (!entries.isEmpty() && entries.element().logIndex <= appliedIndex) {
            Entry entry = entries.remove();
            entry.tableIds.forEachInt(reservedTableIds::remove);
            budget.releaseReservation(entry.byteCount);
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        releaseThrough(Long.MAX_VALUE);
    }
}
