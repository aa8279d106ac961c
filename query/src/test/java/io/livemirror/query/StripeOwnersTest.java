package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.execution.scan.Stripes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StripeOwnersTest {
    private static final Set<Integer> SOURCE_IDS =
            IntStream.range(100, 148).boxed().collect(Collectors.toSet());

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 64})
    void eachPrefixOfTheSlotsIsBalanced(int slotCount) {
        Map<Integer, Long> slotCounts =
                listOwnerIds(16, slotCount).stream().collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        assertThat((double) Collections.max(slotCounts.values())).isLessThanOrEqualTo(1.03 * 48 * slotCount / 16);
    }

    @Test
    void aNewWorkerMovesLittleMoreThanItsShare() {
        List<Integer> before = listOwnerIds(4, Stripes.SLOT_COUNT);
        List<Integer> after = listOwnerIds(5, Stripes.SLOT_COUNT);
        long movedCount = IntStream.range(0, before.size())
                .filter(index -> !before.get(index).equals(after.get(index)))
                .count();
        assertThat((double) movedCount / before.size()).isBetween(0.19, 0.3);
    }

    private static List<Integer> listOwnerIds(int workerCount, int slotCount) {
        StripeOwners owners = new StripeOwners(
                SOURCE_IDS, IntStream.range(4, 4 + workerCount).boxed().toList());
        return SOURCE_IDS.stream()
                .flatMap(sourceId ->
                        IntStream.range(0, slotCount).mapToObj(slot -> owners.getFirstOwnerId(sourceId, 1L << slot)))
                .toList();
    }
}
