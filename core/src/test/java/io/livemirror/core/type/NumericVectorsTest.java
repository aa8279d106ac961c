package io.livemirror.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumericVectorsTest {
    @Test
    void equalityKeysDependOnlyOnTheValue() {
        Random random = new Random(1);
        Map<Long, BigDecimal> valuesByKey = new HashMap<>();
        for (int round = 0; round < 20_000; round++) {
            BigDecimal value = BigDecimal.valueOf(random.nextLong() >> random.nextInt(8, 64), random.nextInt(9));
            byte[] bytes = Numeric.of(value).toBytes();
            long expectedKey = computeKey(new BytesVector(bytes, new int[1], new int[] {bytes.length}, null));
            assertThat(valuesByKey.computeIfAbsent(expectedKey, _ -> value)).isEqualByComparingTo(value);
            for (int scale = value.scale(); scale < 10 && value.setScale(scale).precision() <= 18; scale++) {
                long[] unscaled = {value.setScale(scale).unscaledValue().longValueExact()};
                assertThat(computeKey(new LongVector(unscaled, null, scale)))
                        .as("value=%s, scale=%d", value, scale)
                        .isEqualTo(expectedKey);
            }
        }
    }

    private static long computeKey(ColumnVector vector) {
        return NumericVectors.toEqualityKeys(vector, 1, Arrays::hashCode).values()[0];
    }
}
