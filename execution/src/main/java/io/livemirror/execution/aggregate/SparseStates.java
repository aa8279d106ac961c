package io.livemirror.execution.aggregate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An optional object per group, for states that are not longs. It costs nothing until the first one is set. */
final class SparseStates<T> {
    private final List<@Nullable T> states = new ArrayList<>();
    private long objectBytes;

    boolean isEmpty() {
        return states.isEmpty();
    }

    @Nullable
    T findState(int groupId) {
        return groupId < states.size() ? states.get(groupId) : null;
    }

    /** Sets a state. {@code byteCount} estimates its size, and is counted for a group's first state only. */
    void setState(int groupId, T state, int byteCount) {
        while (states.size() <= groupId) {
            states.add(null);
        }
        if (states.set(groupId, state) == null) {
            objectBytes += byteCount;
        }
    }

    long getRetainedBytes() {
        return objectBytes + (long) states.size() * Long.BYTES;
    }
}
