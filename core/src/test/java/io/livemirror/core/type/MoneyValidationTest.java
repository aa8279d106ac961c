package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MoneyValidationTest {
    @Test
    void onlyTheCanonicalTextOfAnAmountIsValid() {
        assertThat(List.of("$0.00", "-$0.05", "$1,234.50", "$92,233,720,368,547,758.07", "-$92,233,720,368,547,758.08"))
                .allMatch(MoneyValidationTest::isValidMoney);
        assertThat(List.of(
                        "",
                        "1.00",
                        "$1234.50",
                        "-$0.00",
                        "$01.00",
                        "$1.0",
                        "$1.00 ",
                        "$92,233,720,368,547,758.08",
                        "$184,467,440,737,095,516.17"))
                .noneMatch(MoneyValidationTest::isValidMoney);
    }

    private static boolean isValidMoney(String text) {
        return ValueValidator.isValidBytes(DataType.MONEY, ("7" + text + "7").getBytes(UTF_8), 1, text.length());
    }
}
