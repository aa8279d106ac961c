package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.HashSlots;
import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.aggregate.KeyColumn.Input;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct combinations of key values from 0. While the product of the keys'
 * ranges is small, a combination's position in that product indexes an array directly. Otherwise it is hashed.
 */
final class GroupTable {
    private static final int MIN_DIRECT_LIMIT = 1 << 16;
    private static final int MAX_DIRECT_LIMIT = 1 << 26;
    /** A direct index with this many elements per group takes about the memory of a hash table. */
    private static final int DIRECT_SLOTS_PER_GROUP = 8;

    private static final int MIN_RUN_ROW_COUNT = 64;
    /** With this many rows per new group, a branch on whether a group is new is predicted well. */
    private static final int MIN_PREDICTABLE_ROW_COUNT = 16;

    private static final long NULL_SALT = 0x6A09E667F3BCC909L;
    /** Shared by a thread's tables, because the aggregate cache holds thousands of small ones. */
    private static final ThreadLocal<Workspace> WORKSPACES = ThreadLocal.withInitial(Workspace::new);

    /** A thread would keep the workspace of more key columns after their query has ended. */
    private static final int MAX_SHARED_COLUMN_COUNT = 16;

    private final KeyColumn[] columns;
    private int expectedGroupCount;
    private int groupCount;
    /** The largest direct index that is worth its memory however few the groups are. */
    private int sparseLimit = MIN_DIRECT_LIMIT;

    private boolean reconsidersIndex;
    private final boolean hasOneLongKey;
    /** While the only key has never decreased, a row belongs to the last group or to a new one, and no index is kept. */
    private boolean isAscending;
    /** The range of each key in the direct index, or null while the table hashes. */
    private KeyRange @Nullable [] ranges;
    /** Each combination's group id plus one, or 0. */
    private int[] directSlots = {};
    /** Open addressing; a slot holds 32 hash bits above a group id plus one, or 0. */
    private long[] hashSlots = {};

    private static final class Workspace {
        int[][] codes = {};
        long[] hashes = {};
        int[] newRows = {};

        void reserve(int columnCount, int rowCount) {
            if (codes.length < columnCount || hashes.length < rowCount) {
                hashes = GroupArrays.ensureLength(hashes, rowCount);
                newRows = new int[hashes.length];
                codes = new int[Math.max(codes.length, columnCount)][hashes.length];
            }
        }
    }

    GroupTable(List<DataType> types) {
        columns = new KeyColumn[types.size()];
        Arrays.setAll(columns, index -> new KeyColumn(types.get(index)));
        hasOneLongKey = types.size() == 1 && types.getFirst().getPhysicalType() == PhysicalType.LONG;
        isAscending = hasOneLongKey;
    }

    int getGroupCount() {
        return groupCount;
    }

    /** Lets a table that receives many rows use a direct index of up to {@code slotCount} elements, most of which stay unused. */
    void allowSparseIndex(int slotCount) {
        reconsidersIndex |= slotCount > sparseLimit;
        sparseLimit = Math.max(sparseLimit, slotCount);
    }

    /** Sizes the index of a table that has had no groups yet. */
    void expectGroups(int count) {
        expectedGroupCount = expectedGroupCount == 0 ? count : expectedGroupCount;
    }

    /** Removes all groups, and expects about as many again. */
    void clear() {
        expectedGroupCount = groupCount;
        groupCount = 0;
        ranges = null;
        if (!isAscending) {
            Arrays.fill(hashSlots, 0);
        }
        isAscending = hasOneLongKey;
        for (KeyColumn column : columns) {
            column.clear();
        }
    }

    /** Stores the group id of each row in {@code groupIds}, and creates the groups that are new. */
    void assignGroups(ColumnVector[] keys, int rowCount, int[] groupIds) {
        if (rowCount > 0 && isAscending) {
            if (tryAssignAscending(keys[0], rowCount, groupIds)) {
                return;
            }
            isAscending = false;
            hashSlots = groupCount == 0 ? hashSlots : new long[0];
        }
        if (rowCount == 0 || (hashSlots.length > 0 && keys.length == 1 && tryAssignRuns(keys[0], rowCount, groupIds))) {
            return;
        }
        Workspace workspace = columns.length > MAX_SHARED_COLUMN_COUNT ? new Workspace() : WORKSPACES.get();
        workspace.reserve(columns.length, rowCount);
        Input[] inputs = new Input[columns.length];
        for (int index = 0; index < columns.length; index++) {
            inputs[index] = columns[index].convertValues(keys[index], rowCount, workspace.codes[index]);
        }
        if (ranges != null || reconsidersIndex || (groupCount + rowCount) * 2L > hashSlots.length) {
            reconsidersIndex = false;
            chooseIndex(inputs, rowCount);
        }
        if (ranges != null) {
            lookUpDirectly(ranges, inputs, rowCount, groupIds, workspace.newRows);
        } else {
            lookUpByHash(inputs, rowCount, groupIds, workspace);
        }
    }

    /** Returns whether the groups have needed no index so far, and {@code keys} starts below the last of them. */
    boolean endsAscendingKeys(ColumnVector[] keys) {
        return isAscending
                && groupCount > 0
                && keys[0] instanceof LongVector vector
                && vector.values()[0] < columns[0].getGroupKey(groupCount - 1);
    }

    private boolean tryAssignAscending(ColumnVector key, int rowCount, int[] groupIds) {
        Input input = columns[0].convertValues(key, rowCount, groupIds);
        long[] values = input.longs();
        if (values == null
                || input.nulls() != null
                || (groupCount > 0 && values[0] < columns[0].getGroupKey(groupCount - 1))) {
            return false;
        }
        Workspace workspace = WORKSPACES.get();
        workspace.reserve(1, rowCount);
        int[] newRows = workspace.newRows;
        int lastGroupId = groupCount - 1;
        int newCount = groupCount == 0 || values[0] != columns[0].getGroupKey(lastGroupId) ? 1 : 0;
        newRows[0] = 0;
        groupIds[0] = lastGroupId + newCount;
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            if (values[rowIndex] < values[rowIndex - 1]) {
                return false;
            }
            long difference = values[rowIndex] ^ values[rowIndex - 1];
            newRows[newCount] = rowIndex;
            newCount += (int) ((difference | -difference) >>> 63);
            groupIds[rowIndex] = lastGroupId + newCount;
        }
        addGroups(new Input[] {input}, newRows, newCount);
        return true;
    }

    /** Hashes only the first row of each run of equal keys, if that at least halves the rows. */
    private boolean tryAssignRuns(ColumnVector key, int rowCount, int[] groupIds) {
        if (!(key instanceof LongVector vector) || vector.nulls() != null || rowCount < MIN_RUN_ROW_COUNT) {
            return false;
        }
        long[] values = vector.values();
        int runIndex = 0;
        groupIds[0] = 0;
        for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
            long difference = values[rowIndex] ^ values[rowIndex - 1];
            runIndex += (int) ((difference | -difference) >>> 63);
            groupIds[rowIndex] = runIndex;
            if (runIndex > MIN_RUN_ROW_COUNT / 4 + rowIndex / 2) {
                return false;
            }
        }
        int runCount = runIndex + 1;
        long[] runValues = new long[runCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            runValues[groupIds[rowIndex]] = values[rowIndex];
        }
        int[] runGroupIds = new int[runCount];
        assignGroups(new ColumnVector[] {new LongVector(runValues, null, vector.scale())}, runCount, runGroupIds);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            groupIds[rowIndex] = runGroupIds[groupIds[rowIndex]];
        }
        return true;
    }

    ColumnVector readKeys(int columnIndex, int firstGroupId, int count) {
        return columns[columnIndex].readValues(firstGroupId, count);
    }

    long getRetainedBytes() {
        long byteCount = (long) directSlots.length * Integer.BYTES + (long) hashSlots.length * Long.BYTES;
        for (KeyColumn column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    /** Makes the direct index cover the batch, or makes the hash table large enough for it. */
    private void chooseIndex(Input[] inputs, int rowCount) {
        KeyRange[] required = new KeyRange[columns.length];
        boolean isCovered = ranges != null;
        double slotCount = 1;
        for (int index = 0; index < columns.length; index++) {
            long[] longs = inputs[index].longs();
            KeyRange batchRange = ranges != null && longs != null && ranges[index].containsKeys(longs, rowCount)
                    ? ranges[index]
                    : columns[index].findRange(inputs[index], rowCount);
            if (ranges == null) {
                required[index] = batchRange.merge(columns[index].findGroupRange(groupCount));
            } else {
                isCovered &= ranges[index].contains(batchRange);
                required[index] = ranges[index].growToContain(batchRange);
            }
            slotCount *= required[index].countKeys() + 1.0;
        }
        if (isCovered) {
            return;
        }
        // An existing direct index is kept for longer, so that the table does not alternate between the two.
        long slotsPerGroup = ranges == null ? DIRECT_SLOTS_PER_GROUP : 3 * DIRECT_SLOTS_PER_GROUP;
        if (slotCount
                <= Math.clamp(
                        slotsPerGroup * Math.max(groupCount, expectedGroupCount), sparseLimit, MAX_DIRECT_LIMIT)) {
            buildDirectIndex(required, (int) slotCount);
        } else {
            buildHashTable(Math.max(expectedGroupCount, groupCount + rowCount));
        }
    }

    private void buildDirectIndex(KeyRange[] newRanges, int slotCount) {
        ranges = newRanges;
        hashSlots = new long[0];
        directSlots = new int[slotCount];
        for (int groupId = 0; groupId < groupCount; groupId++) {
            int position = 0;
            for (int index = 0; index < columns.length; index++) {
                KeyColumn column = columns[index];
                int digit = column.isGroupNull(groupId)
                        ? 0
                        : (int) (column.getGroupKey(groupId) - newRanges[index].minimum()) + 1;
                position = position * (newRanges[index].countKeys() + 1) + digit;
            }
            directSlots[position] = groupId + 1;
        }
    }

    private void lookUpDirectly(KeyRange[] keyRanges, Input[] inputs, int rowCount, int[] groupIds, int[] newRows) {
        for (int index = 0; index < columns.length; index++) {
            // A radix of 0 discards what the array held before the first column.
            int radix = index == 0 ? 0 : keyRanges[index].countKeys() + 1;
            appendDigits(inputs[index], (int) keyRanges[index].minimum() - 1, radix, rowCount, groupIds);
        }
        int rowIndex = replacePositions(directSlots, groupIds, 0, rowCount);
        int[] slots = directSlots;
        int newCount = 0;
        while (rowIndex < rowCount && (newCount - 2) * MIN_PREDICTABLE_ROW_COUNT <= rowIndex) {
            newRows[newCount++] = rowIndex;
            slots[groupIds[rowIndex]] = groupCount + newCount;
            rowIndex = replacePositions(slots, groupIds, rowIndex, rowCount);
        }
        // This loop has no branch on whether a group is new, which would often be mispredicted.
        for (; rowIndex < rowCount; rowIndex++) {
            int slot = slots[groupIds[rowIndex]];
            int newMask = (slot - 1) >> (Integer.SIZE - 1);
            newRows[newCount] = rowIndex;
            newCount -= newMask;
            slot |= (groupCount + newCount) & newMask;
            slots[groupIds[rowIndex]] = slot;
            groupIds[rowIndex] = slot - 1;
        }
        addGroups(inputs, newRows, newCount);
    }

    /** Appends each row's {@code key - origin}, or 0 for null, to its position as a digit in {@code radix}. */
    private static void appendDigits(Input input, int origin, int radix, int rowCount, int[] positions) {
        long[] longs = input.longs();
        boolean[] nulls = input.nulls();
        if (longs == null) {
            int[] codes = input.codes();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                positions[rowIndex] = positions[rowIndex] * radix + codes[rowIndex] - origin;
            }
        } else if (nulls == null) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                positions[rowIndex] = positions[rowIndex] * radix + (int) longs[rowIndex] - origin;
            }
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                int presenceMask = -NullFlags.countPresent(nulls, rowIndex);
                positions[rowIndex] = positions[rowIndex] * radix + (((int) longs[rowIndex] - origin) & presenceMask);
            }
        }
    }

    /** Replaces positions with group ids until one has no group, and returns its index, or {@code to}. */
    private static int replacePositions(int[] slots, int[] positions, int from, int to) {
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            int slot = slots[positions[rowIndex]];
            if (slot == 0) {
                return rowIndex;
            }
            positions[rowIndex] = slot - 1;
        }
        return to;
    }

    private void buildHashTable(int capacity) {
        int slotCount = GroupArrays.computeLength(0, Long.highestOneBit(2L * capacity - 1) << 1);
        if (hashSlots.length > 0) {
            while (hashSlots.length < slotCount) {
                hashSlots = HashSlots.growSlots(hashSlots);
            }
            return;
        }
        ranges = null;
        directSlots = new int[0];
        hashSlots = new long[slotCount];
        for (int groupId = 0; groupId < groupCount; groupId++) {
            long hash = 0;
            for (KeyColumn column : columns) {
                hash = combineHash(hash, column.getGroupKey(groupId), column.isGroupNull(groupId));
            }
            int slotIndex = (int) hash & (slotCount - 1);
            while (hashSlots[slotIndex] != 0) {
                slotIndex = (slotIndex + 1) & (slotCount - 1);
            }
            hashSlots[slotIndex] = hash << Integer.SIZE | (groupId + 1);
        }
    }

    private static long combineHash(long hash, long key, boolean isNull) {
        return KeyHashes.hashLong(hash + (isNull ? NULL_SALT : key));
    }

    private void lookUpByHash(Input[] inputs, int rowCount, int[] groupIds, Workspace workspace) {
        long[] hashes = workspace.hashes;
        Arrays.fill(hashes, 0, rowCount, 0);
        for (Input input : inputs) {
            if (input.longs() != null && input.nulls() == null) {
                KeyHashes.addLongs(input.longs(), 0, rowCount, hashes);
                continue;
            }
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                hashes[rowIndex] = combineHash(hashes[rowIndex], input.getKey(rowIndex), input.isNull(rowIndex));
            }
        }
        addGroups(
                inputs,
                workspace.newRows,
                HashSlots.assignByHash(hashSlots, groupCount, hashes, rowCount, groupIds, workspace.newRows));
        for (int index = 0; index < columns.length; index++) {
            if (!columns[index].matchesGroups(groupIds, inputs[index], rowCount)) {
                assignByKey(inputs, hashes, rowCount, groupIds);
                return;
            }
        }
    }

    /** Repeats the lookup of a batch in which different keys have the same hash. */
    private void assignByKey(Input[] inputs, long[] hashes, int rowCount, int[] groupIds) {
        long[] slots = hashSlots;
        int mask = slots.length - 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int hash = (int) hashes[rowIndex];
            int slotIndex = hash & mask;
            long slot = slots[slotIndex];
            while (slot != 0
                    && !((int) (slot >>> Integer.SIZE) == hash && matchesGroup((int) slot - 1, inputs, rowIndex))) {
                slotIndex = (slotIndex + 1) & mask;
                slot = slots[slotIndex];
            }
            if (slot == 0) {
                addGroups(inputs, new int[] {rowIndex}, 1);
                slot = (long) hash << Integer.SIZE | groupCount;
                slots[slotIndex] = slot;
            }
            groupIds[rowIndex] = (int) slot - 1;
        }
    }

    private boolean matchesGroup(int groupId, Input[] inputs, int rowIndex) {
        if (!columns[0].matchesGroup(groupId, inputs[0], rowIndex)) {
            return false;
        }
        for (int index = 1; index < columns.length; index++) {
            if (!columns[index].matchesGroup(groupId, inputs[index], rowIndex)) {
                return false;
            }
        }
        return true;
    }

    private void addGroups(Input[] inputs, int[] rowIndexes, int count) {
        for (int index = 0; count > 0 && index < columns.length; index++) {
            columns[index].addGroups(groupCount, inputs[index], rowIndexes, count);
        }
        groupCount += count;
    }
}
