package io.livemirror.execution.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.Numeric;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class NumericMathTest {
    /** An argument with this scale is too long for a {@link DoubleDouble}, and gives a result of as many digits. */
    private static final int LONG_SCALE = 60;

    @Test
    void shortArgumentsGiveTheRoundedResultsOfLongOnes() {
        Random random = new Random(1);
        for (int count = 0; count < 1000; count++) {
            BigDecimal value = BigDecimal.valueOf(
                    1 + random.nextLong(Numeric.getPowerOfTen(1 + random.nextInt(14))), random.nextInt(9));
            BigDecimal exponent = BigDecimal.valueOf(random.nextInt(-400_000, 400_000), 4 + random.nextInt(3));
            compareResults(NumericMath::ln, value);
            compareResults(NumericMath::exp, exponent);
            compareResults(base -> NumericMath.power(base, Numeric.of(exponent.movePointLeft(1))), value);
        }
    }

    private static void compareResults(UnaryOperator<Numeric> function, BigDecimal argument) {
        BigDecimal result = function.apply(Numeric.of(argument)).toBigDecimal();
        BigDecimal expected =
                function.apply(Numeric.of(argument.setScale(LONG_SCALE))).toBigDecimal();
        if (result.scale() < expected.scale() - 10) {
            assertThat(result)
                    .as("the result for %s", argument)
                    .isEqualTo(expected.setScale(result.scale(), RoundingMode.HALF_UP));
        }
    }
}
