package io.livemirror.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.LongVector;
import org.junit.jupiter.api.Test;

class ColumnPrechecksTest {
    private static boolean acceptsLongs(DataType type, long... values) {
        return ColumnPrechecks.isKnownValid(type, new LongVector(values, null), values.length);
    }

    /** Checks the column of two strings that splitting {@code text} after {@code firstLength} bytes gives. */
    private static boolean acceptsText(DataType type, String text, int firstLength) {
        byte[] data = text.getBytes(UTF_8);
        int[] lengths = {firstLength, data.length - firstLength};
        return ColumnPrechecks.isKnownValid(type, new BytesVector(data, new int[] {0, firstLength}, lengths, null), 2);
    }

    @Test
    void acceptsOnlyARangeWithoutInvalidValues() {
        assertThat(acceptsLongs(DataType.SMALLINT, -32_768, 0, 32_767)).isTrue();
        assertThat(acceptsLongs(DataType.SMALLINT, 0, 32_768, 1)).isFalse();
        assertThat(acceptsLongs(DataType.ofNumeric(3, 1), 0, 1000, LongVector.NUMERIC_NAN))
                .isFalse();
        assertThat(acceptsLongs(DataType.TIMESTAMPTZ, Long.MIN_VALUE, Long.MIN_VALUE + 1, 0))
                .isFalse();
    }

    @Test
    void acceptsOnlyTextThatIsValidInEachRow() {
        assertThat(acceptsText(DataType.TEXT, "äb", 2)).isTrue();
        assertThat(acceptsText(DataType.TEXT, "äb", 3)).isTrue();
        assertThat(acceptsText(DataType.TEXT, "äb", 1)).isFalse();
        assertThat(acceptsText(DataType.TEXT, "a\0b", 1)).isFalse();
    }
}
