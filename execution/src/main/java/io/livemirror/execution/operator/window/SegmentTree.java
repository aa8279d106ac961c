package io.livemirror.execution.operator.window;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.aggregate.Accumulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds ranges of entries to the groups of an accumulator. A wide range merges the states of tree nodes, so its cost is
 * logarithmic. Additions are buffered until {@link #flushEntries}.
 */
final class SegmentTree {
    private static final int FAN_OUT = 16;

    private final Supplier<Accumulator> accumulatorFactory;
    private final Target target;
    private final @Nullable LongVector filter;

    /** Level 0 is the entries. An entry of each further level is the state of {@link #FAN_OUT} entries below. */
    private final List<Level> levels = new ArrayList<>();

    /** Receives selected entries, which are arguments or states. */
    @FunctionalInterface
    interface Target {
        void addEntries(int[] groupIds, Batch entries, boolean holdsStates);

        static Target ofAccumulator(Accumulator accumulator) {
            return (groupIds, entries, holdsStates) -> {
                if (holdsStates) {
                    accumulator.mergeStates(groupIds, entries.columns(), entries.rowCount());
                } else {
                    accumulator.addRows(groupIds, entries.columns(), entries.rowCount());
                }
            };
        }
    }

    /** The entries of one level, and those that are waiting to be added to groups. */
    private final class Level {
        final Batch entries;
        final boolean holdsStates;
        final int[] groupIds = new int[Batch.TARGET_ROW_COUNT];
        final int[] entryIndexes = new int[Batch.TARGET_ROW_COUNT];
        int pendingCount;

        Level(Batch entries, boolean holdsStates) {
            this.entries = entries;
            this.holdsStates = holdsStates;
        }

        void addEntries(int groupId, int start, int end, Target receiver) {
            for (int entry = start; entry < end; entry++) {
                if (holdsStates || filter == null || (!filter.isNull(entry) && filter.values()[entry] != 0)) {
                    groupIds[pendingCount] = groupId;
                    entryIndexes[pendingCount++] = entry;
                    if (pendingCount == groupIds.length) {
                        flushEntries(receiver);
                    }
                }
            }
        }

        void flushEntries(Target receiver) {
            if (pendingCount > 0) {
                receiver.addEntries(groupIds, entries.select(entryIndexes, pendingCount), holdsStates);
                pendingCount = 0;
            }
        }
    }

    /** {@code filter} selects among entries that are arguments. */
    SegmentTree(
            Batch entries,
            boolean holdsStates,
            @Nullable LongVector filter,
            Supplier<Accumulator> accumulatorFactory,
            Target target) {
        this.accumulatorFactory = accumulatorFactory;
        this.target = target;
        this.filter = filter;
        levels.add(new Level(entries, holdsStates));
    }

    /** Adds the entries from {@code start} to before {@code end} one by one, in order. */
    void addInOrder(int groupId, int start, int end) {
        levels.getFirst().addEntries(groupId, start, end, target);
    }

    /** Adds the same entries as {@link #addInOrder}, in any order. The call must have mergeable states. */
    void addByNodes(int groupId, int startEntry, int endEntry) {
        int start = startEntry;
        int end = endEntry;
        int levelIndex = 0;
        while (Math.ceilDiv(start, FAN_OUT) < end / FAN_OUT) {
            Level level = levels.get(levelIndex++);
            if (levelIndex == levels.size()) {
                addLevel();
            }
            int firstNode = Math.ceilDiv(start, FAN_OUT);
            level.addEntries(groupId, start, firstNode * FAN_OUT, target);
            level.addEntries(groupId, end - end % FAN_OUT, end, target);
            start = firstNode;
            end /= FAN_OUT;
        }
        levels.get(levelIndex).addEntries(groupId, start, end, target);
    }

    void flushEntries() {
        levels.forEach(level -> level.flushEntries(target));
    }

    private void addLevel() {
        Level level = levels.getLast();
        level.flushEntries(target);
        int nodeCount = level.entries.rowCount() / FAN_OUT;
        Accumulator nodes = accumulatorFactory.get();
        nodes.ensureCapacity(nodeCount);
        Target nodeTarget = Target.ofAccumulator(nodes);
        for (int node = 0; node < nodeCount; node++) {
            level.addEntries(node, node * FAN_OUT, (node + 1) * FAN_OUT, nodeTarget);
        }
        level.flushEntries(nodeTarget);
        levels.add(new Level(new Batch(nodes.writeStates(0, nodeCount), nodeCount), true));
    }
}
