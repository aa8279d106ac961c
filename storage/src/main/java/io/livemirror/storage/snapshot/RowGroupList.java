package io.livemirror.storage.snapshot;

import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of a table in row id order. Their ranges are disjoint, and a gap holds no live row. Immutable. A list
 * shares its unchanged chunks with the one that it was derived from, so neither a change nor a comparison reads them.
 */
public final class RowGroupList {
    public static final RowGroupList EMPTY = new RowGroupList(new Chunk[0], new long[0], new int[0]);

    /** A write buffer that was sealed without a row starts where its successor does. */
    public static final Comparator<RowGroup> ORDER =
            Comparator.comparingLong(RowGroup::getFirstRowId).thenComparingLong(RowGroup::getId);

    private static final int MAX_CHUNK_SIZE = 256;

    private final Chunk[] chunks;
    private final long[] chunkFirstRowIds;

    /** For each chunk, the number of row groups in it and before it. */
    private final int[] chunkEndIndexes;

    private static final class Chunk {
        final RowGroup[] groups;
        final long[] firstRowIds;

        /** Only the last row group can be sealed later, and no row follows it until its chunk has been replaced. */
        final long[] endRowIds;

        Chunk(List<RowGroup> ordered) {
            groups = ordered.toArray(RowGroup[]::new);
            firstRowIds = new long[groups.length];
            endRowIds = new long[groups.length];
            for (int index = 0; index < groups.length; index++) {
                firstRowIds[index] = groups[index].getFirstRowId();
                endRowIds[index] = groups[index].getEndRowId();
            }
        }
    }

    /** The row groups that only the earlier of two lists has, and those that only the later one has. */
    public record Difference(List<RowGroup> removed, List<RowGroup> added) {}

    private RowGroupList(Chunk[] chunks, long[] chunkFirstRowIds, int[] chunkEndIndexes) {
        this.chunks = chunks;
        this.chunkFirstRowIds = chunkFirstRowIds;
        this.chunkEndIndexes = chunkEndIndexes;
    }

    public int getSize() {
        return getStartIndex(chunks.length);
    }

    private int getStartIndex(int chunkIndex) {
        return chunkIndex == 0 ? 0 : chunkEndIndexes[chunkIndex - 1];
    }

    public RowGroup getGroup(int index) {
        int chunkIndex = Math.abs(Arrays.binarySearch(chunkEndIndexes, index) + 1);
        return chunks[chunkIndex].groups[index - getStartIndex(chunkIndex)];
    }

    /** Returns a copy, which takes time in proportion to the table's size. */
    public List<RowGroup> listGroups() {
        return concatenateGroups(Arrays.asList(chunks));
    }

    private static List<RowGroup> concatenateGroups(List<Chunk> selected) {
        List<RowGroup> groups = new ArrayList<>();
        for (Chunk chunk : selected) {
            groups.addAll(Arrays.asList(chunk.groups));
        }
        return groups;
    }

    public @Nullable RowGroup getLast() {
        if (chunks.length == 0) {
            return null;
        }
        RowGroup[] groups = chunks[chunks.length - 1].groups;
        return groups[groups.length - 1];
    }

    /** Returns the row group whose range has {@code rowId}, or null. */
    public @Nullable RowGroup findGroup(long rowId) {
        if (chunks.length == 0) {
            return null;
        }
        Chunk chunk = chunks[findFloorIndex(chunkFirstRowIds, rowId)];
        int index = findFloorIndex(chunk.firstRowIds, rowId);
        return rowId >= chunk.firstRowIds[index] && rowId < chunk.endRowIds[index] ? chunk.groups[index] : null;
    }

    /** Returns the index of the last row group that starts at or before {@code rowId}, or 0. */
    public int findFloorIndex(long rowId) {
        if (chunks.length == 0) {
            return 0;
        }
        int chunkIndex = findFloorIndex(chunkFirstRowIds, rowId);
        return getStartIndex(chunkIndex) + findFloorIndex(chunks[chunkIndex].firstRowIds, rowId);
    }

    private static int findFloorIndex(long[] firstRowIds, long rowId) {
        int low = 0;
        for (int length = firstRowIds.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            // The sign bit selects the half, because a branch on a random row id is mispredicted.
            low += half & (int) ((firstRowIds[low + half] - rowId - 1) >> 63);
        }
        return low;
    }

    /** Returns the index of a row group of this list. */
    public int findIndex(RowGroup group) {
        int index = findFloorIndex(group.getFirstRowId());
        while (!getGroup(index).equals(group)) {
            index--;
        }
        return index;
    }

    /** Returns a meaningless value that depends on the array lengths, on which the other touches branch. */
    public long touchArrayLengths() {
        if (chunks.length == 0) {
            return 0;
        }
        Chunk last = chunks[chunks.length - 1];
        return (long) chunkFirstRowIds.length + last.groups.length + last.firstRowIds.length + last.endRowIds.length;
    }

    /** Returns a meaningless value that depends on up to {@code maxCount} of the newest row groups. */
    public long touchGroups(int maxCount) {
        long bits = 0;
        if (chunks.length > 0) {
            RowGroup[] groups = chunks[chunks.length - 1].groups;
            for (int index = Math.max(0, groups.length - maxCount); index < groups.length; index++) {
                bits += groups[index].touchFields();
            }
        }
        return bits;
    }

    /** Like {@link #touchGroups}, for the objects that those row groups refer to. */
    public long touchGroupParts(int maxCount) {
        long bits = 0;
        if (chunks.length > 0) {
            RowGroup[] groups = chunks[chunks.length - 1].groups;
            for (int index = Math.max(0, groups.length - maxCount); index < groups.length; index++) {
                bits += groups[index].touchParts();
            }
        }
        return bits;
    }

    /** Returns a meaningless value that depends on the lines that {@link #findGroup} reads for recent rows. */
    public long touchBounds() {
        if (chunks.length == 0) {
            return 0;
        }
        Chunk last = chunks[chunks.length - 1];
        return CacheLines.touchArray(chunkFirstRowIds)
                + CacheLines.touchArray(last.firstRowIds)
                + CacheLines.touchArray(last.endRowIds);
    }

    /** Returns the row groups whose ranges intersect the given one. */
    public List<RowGroup> findOverlapping(long firstRowId, long endRowId) {
        List<RowGroup> overlapping = new ArrayList<>();
        for (int chunkIndex = findFloorIndex(chunkFirstRowIds, firstRowId);
                chunkIndex < chunks.length && chunkFirstRowIds[chunkIndex] < endRowId;
                chunkIndex++) {
            Chunk chunk = chunks[chunkIndex];
            for (int index = findFloorIndex(chunk.firstRowIds, firstRowId);
                    index < chunk.groups.length && chunk.firstRowIds[index] < endRowId;
                    index++) {
                if (chunk.groups[index].getEndRowId() > firstRowId) {
                    overlapping.add(chunk.groups[index]);
                }
            }
        }
        return overlapping;
    }

    /** Rebuilds the chunks from the first to the last of the given row groups, which should therefore be neighbors. */
    public RowGroupList replaceGroups(List<RowGroup> removed, List<RowGroup> added) {
        long minRowId = Long.MAX_VALUE;
        long maxRowId = -1;
        for (List<RowGroup> groups : List.of(removed, added)) {
            for (RowGroup group : groups) {
                minRowId = Math.min(minRowId, group.getFirstRowId());
                maxRowId = Math.max(maxRowId, group.getFirstRowId());
            }
        }
        if (maxRowId < 0) {
            return this;
        }
        int start = findFloorIndex(chunkFirstRowIds, minRowId - 1);
        int end = Math.min(chunks.length, findFloorIndex(chunkFirstRowIds, maxRowId) + 1);
        // Chunks that have shrunk are joined, which bounds their number.
        if (start > 0 && getStartIndex(end) - getStartIndex(start) < MAX_CHUNK_SIZE / 4) {
            start--;
        }
        List<RowGroup> ordered = concatenateGroups(Arrays.asList(chunks).subList(start, end));
        ordered.removeAll(Set.copyOf(removed));
        ordered.addAll(added);
        ordered.sort(ORDER);
        return replaceChunks(start, end, ordered);
    }

    private RowGroupList replaceChunks(int start, int end, List<RowGroup> ordered) {
        int addedCount = Math.ceilDiv(ordered.size(), MAX_CHUNK_SIZE);
        int keptCount = chunks.length - end;
        int length = start + addedCount + keptCount;
        Chunk[] newChunks = Arrays.copyOf(chunks, length);
        long[] firstRowIds = Arrays.copyOf(chunkFirstRowIds, length);
        int[] endIndexes = Arrays.copyOf(chunkEndIndexes, length);
        for (int index = 0, from = 0; index < addedCount; index++) {
            int to = (int) ((index + 1L) * ordered.size() / addedCount);
            newChunks[start + index] = new Chunk(ordered.subList(from, to));
            firstRowIds[start + index] = ordered.get(from).getFirstRowId();
            endIndexes[start + index] = getStartIndex(start) + to;
            from = to;
        }
        System.arraycopy(chunks, end, newChunks, length - keptCount, keptCount);
        System.arraycopy(chunkFirstRowIds, end, firstRowIds, length - keptCount, keptCount);
        int sizeChange = ordered.size() - (getStartIndex(end) - getStartIndex(start));
        for (int index = 0; index < keptCount; index++) {
            endIndexes[length - keptCount + index] = chunkEndIndexes[end + index] + sizeChange;
        }
        return new RowGroupList(newChunks, firstRowIds, endIndexes);
    }

    public Difference computeDifference(RowGroupList earlier) {
        List<Chunk> earlierChunks = Arrays.asList(earlier.chunks);
        List<Chunk> laterChunks = Arrays.asList(chunks);
        List<RowGroup> earlierGroups = concatenateGroups(subtractElements(earlierChunks, laterChunks));
        List<RowGroup> laterGroups = concatenateGroups(subtractElements(laterChunks, earlierChunks));
        return new Difference(
                subtractElements(earlierGroups, laterGroups), subtractElements(laterGroups, earlierGroups));
    }

    /** Returns the {@code elements} that are not in {@code excluded}, in their order. */
    public static <T> List<T> subtractElements(List<T> elements, List<T> excluded) {
        List<T> remaining = new ArrayList<>(elements);
        remaining.removeAll(new HashSet<>(excluded));
        return remaining;
    }
}
