package io.livemirror.log.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.agrona.collections.Hashing;

/**
 * Spreads the ticks of many groups over the heartbeat interval. A thousand at once would stop the log thread for longer than
 * a batch takes. A group keeps its slot while the number of groups stays about the same.
 */
final class TickSlots<G> {
    private static final int GROUPS_PER_SLOT = 32;
    private static final int MAX_SLOT_COUNT = 32;

    private final List<List<G>> slots = new ArrayList<>();
    private final ToIntFunction<G> idGetter;
    private final Consumer<G> ticker;
    private int nextSlotIndex;
    private long startNanos;
    private long slotNanos;

    TickSlots(ToIntFunction<G> idGetter, Consumer<G> ticker) {
        this.idGetter = idGetter;
        this.ticker = ticker;
    }

    /** Starts an interval. The groups of one slot tick in the order of {@code groups}. */
    void startInterval(List<G> groups, long nowNanos, long intervalNanos) {
        int slotCount = Math.clamp(Integer.highestOneBit(groups.size() / GROUPS_PER_SLOT), 1, MAX_SLOT_COUNT);
        slots.clear();
        while (slots.size() < slotCount) {
            slots.add(new ArrayList<>());
        }
        // The ids of a node's groups often have a common stride.
        groups.forEach(group -> slots.get(Hashing.hash(idGetter.applyAsInt(group), slotCount - 1))
                .add(group));
        nextSlotIndex = 0;
        startNanos = nowNanos;
        slotNanos = intervalNanos / slotCount;
    }

    /** Ticks the groups whose slots have begun, and returns the nanoseconds until the next slot. */
    long tickDueGroups(long nowNanos) {
        for (; nextSlotIndex < slots.size(); nextSlotIndex++) {
            long delayNanos = startNanos + nextSlotIndex * slotNanos - nowNanos;
            if (delayNanos > 0) {
                return delayNanos;
            }
            slots.get(nextSlotIndex).forEach(ticker);
        }
        return Long.MAX_VALUE;
    }
}
