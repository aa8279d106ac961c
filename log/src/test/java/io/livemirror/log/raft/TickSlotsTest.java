package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickSlotsTest {
    private static final long INTERVAL_NANOS = 64_000_000;

    private final List<Integer> tickedIds = new ArrayList<>();
    private final TickSlots<Integer> slots = new TickSlots<>(Integer::intValue, tickedIds::add);

    /** Tables share the sources' counter of ids, and placement gives a node every n-th source, so its ids can have any stride. */
    @ParameterizedTest
    @CsvSource({"0, 1", "48, 1", "64, 1", "1000, 1", "1000, 2", "1000, 3", "1000, 8", "1000, 32", "2000, 24"})
    void eachGroupTicksOnceAndNoSlotIsLarge(int groupCount, int idStride) {
        List<Integer> groupIds = createIds(groupCount, idStride);
        // System.nanoTime can overflow.
        long startNanos = Long.MAX_VALUE - INTERVAL_NANOS / 2;
        slots.startInterval(groupIds, startNanos, INTERVAL_NANOS);

        long delayNanos = 0;
        for (long elapsedNanos = 0; delayNanos != Long.MAX_VALUE; elapsedNanos += delayNanos) {
            assertThat(elapsedNanos).isLessThan(INTERVAL_NANOS);
            int previousCount = tickedIds.size();
            delayNanos = slots.tickDueGroups(startNanos + elapsedNanos);
            assertThat(delayNanos).isPositive();
            assertThat(tickedIds.size() - previousCount).isLessThanOrEqualTo(96);
        }

        assertThat(tickedIds).containsExactlyInAnyOrderElementsOf(groupIds);
    }

    @Test
    void lateCycleTicksEachRemainingGroupOnce() {
        List<Integer> groupIds = createIds(500, 1);
        slots.startInterval(groupIds, 0, INTERVAL_NANOS);
        slots.tickDueGroups(0);

        assertThat(slots.tickDueGroups(10 * INTERVAL_NANOS)).isEqualTo(Long.MAX_VALUE);
        slots.tickDueGroups(11 * INTERVAL_NANOS);

        assertThat(tickedIds).containsExactlyInAnyOrderElementsOf(groupIds);
    }

    @Test
    void groupKeepsItsSlotWhenTheOrderChanges() {
        List<Integer> groupIds = createIds(500, 1);
        slots.startInterval(groupIds, 0, INTERVAL_NANOS);
        slots.tickDueGroups(0);
        List<Integer> firstSlotIds = List.copyOf(tickedIds);
        tickedIds.clear();

        slots.startInterval(groupIds.reversed(), INTERVAL_NANOS, INTERVAL_NANOS);
        slots.tickDueGroups(INTERVAL_NANOS);

        assertThat(tickedIds).isNotEmpty().isEqualTo(firstSlotIds.reversed());
    }

    private static List<Integer> createIds(int groupCount, int idStride) {
        return IntStream.range(0, groupCount)
                .mapToObj(index -> 5 + index * idStride)
                .toList();
    }
}
