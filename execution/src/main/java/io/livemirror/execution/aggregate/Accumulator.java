package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.ColumnVector;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for groups that are numbered from 0. One thread at a time uses it. */
public interface Accumulator {
    /** Makes the groups below {@code groupCount} exist. A new group has no rows. */
    void ensureCapacity(int groupCount);

    /** Adds row {@code i} of {@code arguments} to group {@code groupIds[i]}. */
    void addRows(int[] groupIds, ColumnVector[] arguments, int rowCount);

    /** Equals {@link #addRows} with {@code groupIds} that are all 0, which some functions do with vector instructions. */
    default void addRowsToFirstGroup(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        addRows(groupIds, arguments, rowCount);
    }

    /** Announces, before the first row, that rows will be removed, for which a function may keep more state. */
    default void prepareForRemovals() {}

    /** Undoes the addition of rows. If that cannot be done exactly, it returns false and the state is invalid. */
    default boolean removeRows(int[] groupIds, ColumnVector[] arguments, int rowCount) {
        return false;
    }

    /**
     * Returns the columns that a copy needs besides those of {@link #writeStates}, so that it can remove rows too. Returns null if no
     * copy can.
     */
    default ColumnVector @Nullable [] writeRemovalStates(int firstGroupId, int count) {
        return null;
    }

    /** Follows {@link #mergeStates}, and takes the columns of {@link #writeRemovalStates} from {@code states}. */
    default void mergeRemovalStates(int[] groupIds, Iterator<ColumnVector> states, int rowCount) {}

    /** Returns the state columns of {@code count} groups, in new arrays. Only a call with state types supports it. */
    default ColumnVector[] writeStates(int firstGroupId, int count) {
        return new ColumnVector[] {computeResults(firstGroupId, count)};
    }

    /** Adds row {@code i} of the output of {@link #writeStates} to group {@code groupIds[i]}. */
    default void mergeStates(int[] groupIds, ColumnVector[] states, int rowCount) {
        addRows(groupIds, states, rowCount);
    }

    /** Returns the states of groups that each have one of the rows, or null if that needs {@link #addRows}. They may share arrays. */
    default ColumnVector @Nullable [] convertToStates(ColumnVector[] arguments, int rowCount) {
        return null;
    }

    /** Removes all groups and keeps the arrays. Returns false if the caller must create a new accumulator instead. */
    default boolean tryClear() {
        return false;
    }

    /** Returns the results of {@code count} groups, in new arrays. More rows may be added afterwards. */
    ColumnVector computeResults(int firstGroupId, int count);

    long getRetainedBytes();
}
