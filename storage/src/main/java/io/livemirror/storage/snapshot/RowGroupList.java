package io.livemirror.storage.snapshot;

import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row groups of a table in row id order. Their ranges are disjoint, and a gap holds no live row. Immutable. */
public final class RowGroupList {
    public static final RowGroupList EMPTY = new RowGroupList(List.of());

    private final RowGroup[] groups;
    private final long[] firstRowIds;
    /** Only the last row group can be sealed later, and no row follows it until there is a new list. */
    private final long[] endRowIds;

    private RowGroupList(List<RowGroup> ordered) {
        groups = ordered.toArray(RowGroup[]::new);
        firstRowIds = new long[groups.length];
        Arrays.setAll(firstRowIds, index -> groups[index].getFirstRowId());
        endRowIds = new long[groups.length];
        Arrays.setAll(endRowIds, index -> groups[index].getEndRowId());
    }

    public List<RowGroup> getAll() {
        return Arrays.asList(groups);
    }

    public @Nullable RowGroup getLast() {
        return groups.length == 0 ? null : groups[groups.length - 1];
    }

    /** Returns the row group whose range has {@code rowId}, or null. */
    public @Nullable RowGroup findGroup(long rowId) {
        if (groups.length == 0) {
            return null;
        }
        int index = findFloorIndex(rowId);
        return rowId >= firstRowIds[index] && rowId < endRowIds[index] ? groups[index] : null;
    }

    /** Returns a meaningless value that depends on the array lengths, on which the other touches branch. */
    public long touchArrayLengths() {
        return (long) groups.length + firstRowIds.length + endRowIds.length;
    }

    /** Returns a meaningless value that depends on the newest {@code maxCount} row groups. */
    public long touchGroups(int maxCount) {
        long bits = 0;
        for (int index = Math.max(0, groups.length - maxCount); index < groups.length; index++) {
            bits += groups[index].touchFields();
        }
        return bits;
    }

    /** Like {@link #touchGroups}, for the objects that those row groups refer to. */
    public long touchGroupParts(int maxCount) {
        long bits = 0;
        for (int index = Math.max(0, groups.length - maxCount); index < groups.length; index++) {
            bits += groups[index].touchParts();
        }
        return bits;
    }

    /** Returns a meaningless value that depends on the lines that {@link #findGroup} reads. */
    public long touchBounds() {
        return CacheLines.touchArray(firstRowIds) + CacheLines.touchArray(endRowIds);
    }

    /** Returns the row groups whose ranges intersect the given one. */
    public List<RowGroup> findOverlapping(long firstRowId, long endRowId) {
        List<RowGroup> overlapping = new ArrayList<>();
        for (int index = findFloorIndex(firstRowId); index < groups.length && firstRowIds[index] < endRowId; index++) {
            if (groups[index].getEndRowId() > firstRowId) {
                overlapping.add(groups[index]);
            }
        }
        return overlapping;
    }

    /** Returns the index of the last row group that starts at or before {@code rowId}, or 0. */
    private int findFloorIndex(long rowId) {
        int low = 0;
        for (int length = firstRowIds.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            // The sign bit selects the half, because a branch on a random row id is mispredicted.
            low += half & (int) ((firstRowIds[low + half] - rowId - 1) >> 63);
        }
        return low;
    }

    public RowGroupList replaceGroups(List<RowGroup> removed, List<RowGroup> added) {
        List<RowGroup> ordered = new ArrayList<>(getAll());
        removed.forEach(ordered::remove);
        ordered.addAll(added);
        ordered.sort(Comparator.comparingLong(RowGroup::getFirstRowId));
        return new RowGroupList(ordered);
    }
}
