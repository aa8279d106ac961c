package io.livemirror.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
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

    @Test
    void shortTextHasTheBytesOfTheGeneralParser() {
        Random random = new Random(1);
        List<DataType> types = List.of(
                WIDE_TYPE,
                DataType.NUMERIC,
                DataType.ofNumeric(19, 0),
                DataType.ofNumeric(38, 18),
                DataType.ofNumeric(5, 20),
                DataType.ofNumeric(30, -2));
        int shortCount = 0;
        for (int round = 0; round < 20_000; round++) {
            StringBuilder text = new StringBuilder(Long.toString(random.nextLong() >> random.nextInt(64)));
            if (random.nextInt(4) > 0) {
                text.insert(random.nextInt(text.length() + 1), ".0".substring(0, 1 + random.nextInt(2)));
            }
            for (DataType type : types) {
                byte[] bytes = NumberText.tryEncodeShortNumeric(type, text.toString());
                if (bytes != null) {
                    shortCount++;
                    assertThat(bytes)
                            .as("%s as %s", text, type)
                            .isEqualTo(Values.toBytes(TextFormat.parseObject(type, text.toString(), ZoneOffset.UTC)));
                }
            }
        }
        assertThat(shortCount).isGreaterThan(20_000);
    }

    private static boolean isValid(DataType type, byte[] value) {
        return ValueValidator.isValidBytes(type, value, 0, value.length);
    }
}
