package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RankSelectionTest {
    @Test
    void ranksEqualThoseOfRepeatedAndSortedValues() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 200; iteration++) {
            int rowCount = random.nextInt(20, 8000);
            int minShift = random.nextInt(Long.SIZE);
            long[] values = random.longs(rowCount)
                    .map(value -> value >> random.nextInt(minShift, Long.SIZE))
                    .toArray();
            long[] weights = random.longs(rowCount, 1, 4).toArray();
            boolean[] nulls = new boolean[rowCount];
            random.ints(rowCount / 10, 0, rowCount).forEach(row -> nulls[row] = true);
            long[] expected = IntStream.range(0, rowCount)
                    .flatMap(row -> IntStream.generate(() -> row).limit(nulls[row] ? 0 : weights[row]))
                    .mapToLong(row -> values[row])
                    .sorted()
                    .toArray();
            LongVector vector = new LongVector(values, nulls);
            int rank = random.nextInt(expected.length - 1);

            LongFunction<Object> selected = RankSelection.ofAllRows(DataType.BIGINT, vector, weights, rowCount)
                    .selectRanks(rank, rank + 1L);

            assertThat(List.of(selected.apply(rank), selected.apply(rank + 1L)))
                    .containsExactly(expected[rank], expected[rank + 1]);
            assertThat(new SortedValues(DataType.BIGINT, vector, weights, rowCount).getValue(rank))
                    .isEqualTo(expected[rank]);
        }
    }
}
