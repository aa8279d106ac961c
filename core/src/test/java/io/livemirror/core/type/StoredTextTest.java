package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The types that tables store as PostgreSQL's output text. */
class StoredTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            money  | (1500.005)            | -$1,500.01
            inet   | 10.0.0.1/32           | 10.0.0.1
            inet   | 2001:DB8:0:0::1/64    | 2001:db8::1/64
            cidr   | 192.5                 | 192.5.0.0/24
            inet[] | ' [0:0][1:1]={{::0}}' | [0:0][1:1]={{::}}
            """)
    void inputIsNormalizedAndSurvivesTheBinaryFormat(String typeName, String input, String expected) {
        DataType type = TypeNames.resolveType(typeName, List.of());
        byte[] stored = TextFormat.parseBytes(type, input, ZoneOffset.UTC);
        assertThat(new String(stored, UTF_8)).isEqualTo(expected);
        assertThat(ValueValidator.isValidBytes(type, stored, 0, stored.length)).isTrue();
        assertThat(ValueValidator.isValidBytes(type, input.getBytes(UTF_8), 0, input.length()))
                .isFalse();
        byte[] binary = BinaryFormat.formatObject(type, Values.fromBytes(type, stored, 0, stored.length));
        assertThat(TextFormat.formatObject(type, BinaryFormat.parseObject(type, binary), ZoneOffset.UTC))
                .isEqualTo(expected);
    }
}
