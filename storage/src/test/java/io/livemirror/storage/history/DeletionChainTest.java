package io.livemirror.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a chain with the list of its deletions, while pins with long and short intervals come and go. */
class DeletionChainTest {
    private static final int ROW_COUNT = 1 << 14;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void eachPinUndoesExactlyTheLaterDeletions(long seed) {
        Random random = new Random(seed);
        List<Integer> rowIndexes =
                new ArrayList<>(IntStream.range(0, ROW_COUNT).boxed().toList());
        Collections.shuffle(rowIndexes, random);
        long[] timestampsByRow = new long[ROW_COUNT];
        DeletionChain chain = new DeletionChain();
        NavigableSet<Long> pins = new TreeSet<>();
        for (long timestamp = 1; !rowIndexes.isEmpty(); timestamp++) {
            int deletedCount = Math.min(rowIndexes.size(), random.nextInt(random.nextInt(8) == 0 ? 150 : 8));
            for (int count = 0; count < deletedCount; count++) {
                timestampsByRow[rowIndexes.getLast()] = timestamp;
                chain.appendDeletion(timestamp, rowIndexes.removeLast());
            }
            if (random.nextBoolean()) {
                pins.add(timestamp);
            }
            if (random.nextInt(10) == 0) {
                pins.removeIf(_ -> random.nextInt(8) == 0);
            }
            if (random.nextInt(10) == 0) {
                long horizon = timestamp - 5;
                chain.trimEntries(
                        horizon,
                        pins.headSet(horizon).stream()
                                .mapToLong(Long::longValue)
                                .toArray());
                pins.forEach(pin ->
                        checkPin(chain, pin, timestampsByRow, Long.SIZE * random.nextInt(ROW_COUNT / 2 / Long.SIZE)));
            }
        }
        assertThat(chain.getCollapsedRowCount()).isPositive();
        chain.trimEntries(Long.MAX_VALUE, new long[0]);
        assertThat(chain.isEmpty()).isTrue();
    }

    private static void checkPin(DeletionChain chain, long pin, long[] timestampsByRow, int firstRowIndex) {
        long[] words = new long[ROW_COUNT / 2 / Long.SIZE];
        chain.undoDeletions(pin, firstRowIndex, ROW_COUNT / 2, words);
        BitSet expected = new BitSet();
        for (int offset = 0; offset < ROW_COUNT / 2; offset++) {
            expected.set(offset, timestampsByRow[firstRowIndex + offset] > pin);
        }
        assertThat(BitSet.valueOf(words)).as("pin=%d", pin).isEqualTo(expected);
    }
}
