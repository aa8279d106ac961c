package io.livemirror.core.vector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongRangeTest {
    private static final long[] EDGE_VALUES = {
        Long.MIN_VALUE, Long.MIN_VALUE + 1, -1L << 62, -1, 0, 1, 1L << 62, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };

    @Test
    void containsValuesIsExactAlthoughDifferencesOverflow() {
        for (long minimum : EDGE_VALUES) {
            for (long maximum : EDGE_VALUES) {
                for (long value : EDGE_VALUES) {
                    assertThat(new LongRange(minimum, maximum).containsValues(new long[] {minimum, value}, 2))
                            .as("minimum=%d maximum=%d value=%d", minimum, maximum, value)
                            .isEqualTo(minimum <= value && value <= maximum && maximum - minimum >= 0);
                }
            }
        }
    }
}
