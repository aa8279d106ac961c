package io.livemirror.protocol.change;

import org.jspecify.annotations.Nullable;

/**
 * The order in which version 4 stores the integers of a table's rows or keys: first those of inserts, whose ids and times
 * are close together, and then the others. It selects the rows in which one column at a time has a value.
 */
final class RowSelection {
    private static final int MAX_REUSED_CHANGE_COUNT = 4096;
    private static final ThreadLocal<RowSelection> INSTANCES = ThreadLocal.withInitial(RowSelection::new);

    int rowCount;
    int insertCount;
    int[] orderedRows = {};

    /** By row index, the commit timestamp of the row's transaction. */
    long[] commitTimestamps = {};

    /** The first {@link #selectedCount} elements are row indexes, of which {@link #selectedInsertCount} are of inserts. */
    int[] selectedRows = {};

    int selectedCount;
    int selectedInsertCount;

    private int[] filteredRows = {};

    /** Returns a selection for a table with {@code changeCount} changes, which is valid until the thread's next call. */
    static RowSelection acquireSelection(int changeCount) {
        return changeCount <= MAX_REUSED_CHANGE_COUNT ? INSTANCES.get() : new RowSelection();
    }

    /** Orders the keys of the changes if {@code ordersKeys}, and otherwise their rows. Returns itself. */
    RowSelection orderRows(byte[] operations, int[] transactionIndexes, long[] timestamps, boolean ordersKeys) {
        int count = 0;
        int firstRunCount = 0;
        for (byte operation : operations) {
            count += countRows(operation, ordersKeys);
            firstRunCount += countInserts(operation);
        }
        rowCount = count;
        insertCount = ordersKeys ? 0 : firstRunCount;
        // The loops store without a branch, and so can write one element more.
        if (orderedRows.length <= rowCount) {
            commitTimestamps = new long[rowCount + rowCount / 4 + 1];
            filteredRows = new int[commitTimestamps.length];
            orderedRows = new int[commitTimestamps.length];
        }
        selectedRows = orderedRows;
        for (int index = 0, rowIndex = 0, insertIndex = 0; rowIndex < rowCount; index++) {
            int rowStep = countRows(operations[index], ordersKeys);
            int insertStep = countInserts(operations[index]) & rowStep;
            int otherIndex = insertCount + rowIndex - insertIndex;
            orderedRows[otherIndex + insertStep * (insertIndex - otherIndex)] = rowIndex;
            commitTimestamps[rowIndex] = timestamps[transactionIndexes[index]];
            rowIndex += rowStep;
            insertIndex += insertStep;
        }
        return this;
    }

    /** Selects the rows that are not {@code absent}. Null selects all. */
    void selectPresentRows(boolean @Nullable [] absent) {
        if (absent == null) {
            selectedRows = orderedRows;
            selectedInsertCount = insertCount;
            selectedCount = rowCount;
        } else {
            selectedRows = filteredRows;
            selectedInsertCount = filterRows(absent, 0, insertCount, 0);
            selectedCount = filterRows(absent, insertCount, rowCount, selectedInsertCount);
        }
    }

    private int filterRows(boolean[] absent, int from, int to, int startCount) {
        int count = startCount;
        for (int index = from; index < to; index++) {
            int rowIndex = orderedRows[index];
            filteredRows[count] = rowIndex;
            count += absent[rowIndex] ? 0 : 1;
        }
        return count;
    }

    private static int countRows(byte operation, boolean countsKeys) {
        return countsKeys ? Operation.countKeys(operation) : Operation.countRows(operation);
    }

    private static int countInserts(byte operation) {
        return ((1 << Operation.INSERT) >>> operation) & 1;
    }
}
