package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.BigDecimal;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ExactSumAccumulatorTest {
    private static final long LARGE_VALUE = 900_000_000_000_000_000L;
    private static final int[] GROUP_IDS = {0};

    private final ExactSumAccumulator sum = new ExactSumAccumulator(false, DataType.BIGINT, DataType.NUMERIC);

    @Test
    void mergedSumsCarryBeyondALong() {
        sum.ensureCapacity(1);
        for (int index = 0; index < 30; index++) {
            sum.mergeStates(GROUP_IDS, createColumns(LARGE_VALUE, 2), 1);
        }
        assertSumIsMultiple(30);
        assertThat(sum.getCount(0)).isEqualTo(60);
    }

    @Test
    void removalsFromAMergedSumOfZeroCountTowardItsOverflow() {
        sum.ensureCapacity(1);
        sum.mergeStates(GROUP_IDS, createColumns(0, 20), 1);
        for (int index = 0; index < 10; index++) {
            assertThat(sum.removeRows(GROUP_IDS, createColumns(-LARGE_VALUE), 1))
                    .isTrue();
        }
        sum.addRows(GROUP_IDS, createColumns(LARGE_VALUE), 1);
        assertSumIsMultiple(11);
    }

    private void assertSumIsMultiple(int factor) {
        assertThat(Objects.requireNonNull(sum.findSum(0)).toBigDecimal())
                .isEqualTo(BigDecimal.valueOf(LARGE_VALUE).multiply(BigDecimal.valueOf(factor)));
    }

    private static ColumnVector[] createColumns(long... values) {
        ColumnVector[] columns = new ColumnVector[values.length];
        for (int index = 0; index < values.length; index++) {
            columns[index] = new LongVector(new long[] {values[index]}, null);
        }
        return columns;
    }
}
