package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.NarrowLongs;
import io.livemirror.core.vector.Vectors;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of each group, for exact distinct counts and percentiles. A row is appended to its group's list, and a subclass
 * moves a long list to a more compact form if the values allow that. Unlike a grouping by the value, this hashes nothing.
 * A state is a few arrays of longs, each stored as its length and its {@link NarrowLongs}.
 */
abstract class HistogramAccumulator implements Accumulator {
    static final long[] NO_VALUES = {};
    private static final int MIN_COMPACTED_COUNT = 2048;
    private static final int MAX_QUADRUPLED_COUNT = 256;
    private static final int BYTES_PER_GROUP = 64;

    long[][] lists = {};
    int[] listSizes = {};
    /** The values that are counted instead of listed. */
    @Nullable
    ValueCounts[] valueCounts = {};
    /** Whether all values are counted, so that they can be removed. */
    boolean countsAllValues;

    private int groupCount;
    private long retainedBytes;
    private long unmeasuredCount;

    /** The first {@code count} of {@code values}. */
    record Section(long[] values, int count) {}

    /** Makes room in a long list, if its values have a more compact form. */
    abstract void compactList(int groupId);

    abstract List<Section> listSections(int groupId);

    /** Reads the sections of a state, and adds their values to a group. */
    abstract void mergeSections(int groupId, ByteBuffer state);

    @Override
    public void ensureCapacity(int requiredCount) {
        groupCount = Math.max(groupCount, requiredCount);
        int previousLength = lists.length;
        if (requiredCount > previousLength) {
            listSizes = GroupArrays.ensureLength(listSizes, requiredCount);
            lists = Arrays.copyOf(lists, listSizes.length);
            valueCounts = Arrays.copyOf(valueCounts, listSizes.length);
            Arrays.fill(lists, previousLength, lists.length, NO_VALUES);
        }
    }

    @Override
    public void prepareForRemovals() {
        countsAllValues = true;
    }

    /** Adds each value that is not null {@code count} times, which is 1 or -1. */
    final void addValues(int[] groupIds, LongVector vector, int rowCount, int count) {
        unmeasuredCount += rowCount;
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        if (countsAllValues || count < 0) {
            for (int row = 0; row < rowCount; row++) {
                if (!vector.isNull(row)) {
                    getValueCounts(groupIds[row]).addValue(values[row], count);
                }
            }
            return;
        }
        for (int row = appendUntilFull(groupIds, values, nulls, 0, rowCount);
                row < rowCount;
                row = appendUntilFull(groupIds, values, nulls, row, rowCount)) {
            reserveValues(groupIds[row], 1);
        }
    }

    /** Returns the first row whose list is full, or {@code endRow}. */
    private int appendUntilFull(int[] groupIds, long[] values, boolean @Nullable [] nulls, int startRow, int endRow) {
        long[][] groupLists = lists;
        int[] sizes = listSizes;
        for (int row = startRow; row < endRow; row++) {
            int groupId = groupIds[row];
            long[] list = groupLists[groupId];
            int size = sizes[groupId];
            if (size >= list.length) {
                return row;
            }
            list[size] = values[row];
            sizes[groupId] = size + (nulls == null ? 1 : NullFlags.countPresent(nulls, row));
        }
        return endRow;
    }

    /** Returns a group's list with room for {@code count} more values. Its size can shrink. */
    final long[] reserveValues(int groupId, int count) {
        if (count <= lists[groupId].length - listSizes[groupId]) {
            return lists[groupId];
        }
        if (listSizes[groupId] >= MIN_COMPACTED_COUNT) {
            compactList(groupId);
        }
        long length = count + (long) listSizes[groupId] * (listSizes[groupId] <= MAX_QUADRUPLED_COUNT ? 4 : 2);
        if (length > lists[groupId].length) {
            ThreadBudget.reserveForVector(length * Long.BYTES, 2);
            lists[groupId] = GroupArrays.ensureLength(lists[groupId], length);
        }
        return lists[groupId];
    }

    final ValueCounts getValueCounts(int groupId) {
        ValueCounts counts = valueCounts[groupId];
        if (counts == null) {
            counts = new ValueCounts();
            valueCounts[groupId] = counts;
        }
        return counts;
    }

    @Override
    public ColumnVector[] writeStates(int firstGroupId, int count) {
        ByteBuffer output = ByteBuffer.allocate(0);
        int[] starts = new int[count];
        int[] lengths = new int[count];
        for (int index = 0; index < count; index++) {
            starts[index] = output.position();
            for (Section section : listSections(firstGroupId + index)) {
                output = appendSection(output, section);
            }
            lengths[index] = output.position() - starts[index];
        }
        return new ColumnVector[] {new BytesVector(output.array(), starts, lengths, null)};
    }

    /** Returns {@code buffer} or a larger copy. */
    private static ByteBuffer appendSection(ByteBuffer buffer, Section section) {
        NarrowLongs form = NarrowLongs.of(section.values, section.count);
        long byteCount = Integer.BYTES + form.measureValues(section.count);
        ByteBuffer output = buffer;
        if (byteCount > buffer.remaining()) {
            int capacity =
                    GroupArrays.computeLength(buffer.capacity(), buffer.position() + byteCount + BYTES_PER_GROUP);
            ThreadBudget.reserveForVector(capacity, 2);
            output = ByteBuffer.allocate(capacity).order(Layouts.ORDER).put(buffer.flip());
        }
        output.putInt(section.count);
        if (section.count > 0) {
            form.writeValues(section.values, section.count, output);
        }
        return output;
    }

    @Override
    public void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        BytesVector bytes = Vectors.toBytes(states[0], rowCount);
        ByteBuffer input = ByteBuffer.wrap(bytes.data()).order(Layouts.ORDER);
        for (int row = 0; row < rowCount; row++) {
            mergeSections(groupIds[row], input.position(bytes.starts()[row]));
            unmeasuredCount += bytes.lengths()[row];
        }
    }

    static long[] readSection(ByteBuffer state) {
        int count = state.getInt();
        if (count == 0) {
            return NO_VALUES;
        }
        ThreadBudget.reserveForVector(count, Long.BYTES);
        long[] values = new long[count];
        NarrowLongs.readValues(state, values, 0, count);
        return values;
    }

    final void readSectionIntoList(int groupId, ByteBuffer state) {
        int count = state.getInt();
        if (count > 0) {
            long[] list = reserveValues(groupId, count);
            NarrowLongs.readValues(state, list, listSizes[groupId], count);
            listSizes[groupId] += count;
        }
    }

    long measureGroup(int groupId) {
        ValueCounts counts = valueCounts[groupId];
        return BYTES_PER_GROUP
                + (long) Long.BYTES * lists[groupId].length
                + (counts == null ? 0 : counts.getRetainedBytes());
    }

    /** Measuring visits every group, so it is repeated only after a number of values that is proportional to the size. */
    @Override
    public final long getRetainedBytes() {
        if (unmeasuredCount >= groupCount / 4 + retainedBytes / BYTES_PER_GROUP) {
            unmeasuredCount = 0;
            retainedBytes =
                    IntStream.range(0, groupCount).mapToLong(this::measureGroup).sum();
        }
        return retainedBytes;
    }
}
