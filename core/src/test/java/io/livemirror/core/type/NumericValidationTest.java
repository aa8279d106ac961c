package io.livemirror.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class NumericValidationTest {
    private static final DataType WIDE_TYPE = DataType.ofNumeric(20, 4);

    @Test
    void acceptsCanonicalValuesOfEveryLength() {
        for (int shift = 1; shift < Long.SIZE; shift++) {
            for (long unscaled : new long[] {Long.MAX_VALUE >> shift, Long.MIN_VALUE >> shift}) {
                assertThat(isValid(WIDE_TYPE, Numeric.encodeUnscaled(unscaled, 4)))
                        .isTrue();
                assertThat(isValid(DataType.NUMERIC, Numeric.encodeUnscaled(unscaled, shift)))
                        .isTrue();
            }
        }
    }

    @Test
    void refusesAnotherScaleARedundantByteAndAnotherCategory() {
        for (String hex : new String[] {"01000305", "0100040005", "010004ff80", "03000405", "09000405"}) {
            assertThat(isValid(WIDE_TYPE, HexFormat.of().parseHex(hex))).as(hex).isFalse();
        }
    }

    private static boolean isValid(DataType type, byte[] value) {
        return ValueValidator.isValidBytes(type, value, 0, value.length);
    }
}
