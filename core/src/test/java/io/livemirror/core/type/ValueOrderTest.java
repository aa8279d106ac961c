package io.livemirror.core.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.vector.ColumnVector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueOrderTest {
    /** Each chain lists values in PostgreSQL's order. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double precision | -Infinity < -1 < -0 = 0 < 5e-324 < Infinity < NaN
            numeric          | -Infinity < -1e30 < -10 < -1.55 < -1.5 = -1.50 < -0.001 < 0 = 0.00 < 0.09 < 1 = 1.000 < 1.01 < 100 < 1e30 < Infinity < NaN
            numeric(5,2)     | -1 < 1 = 1.001 < NaN
            bpchar           | a = a   < a b < b
            interval         | -infinity < -1 mon = -30 days < -1 us < 0 < 24 hours = 1 day < 1 year = 360 days < infinity
            jsonb            | [] < null < "" < "a" < "ab" < -1 < 1 = 1.0 < false < true < [9] < [1, 2] < [1, [0]] < {} < {"aa": 1} < {"b": 1} < {"a": 0, "b": 0}
            integer[]        | {} < {-1} < {0} < {0,0} < {0,NULL} < {256} < {NULL}
            text[]           | {""} < {a} < {a,b} < {ab}
            """)
    void keysFollowSqlOrder(String typeName, String chain) {
        DataType type = TypeFormatTest.parseType(typeName);
        List<ColumnVector> values = new ArrayList<>();
        List<Integer> ranks = new ArrayList<>();
        String[] groups = chain.split(" < ", -1);
        for (int rank = 0; rank < groups.length; rank++) {
            for (String text : groups[rank].split(" = ", -1)) {
                values.add(TypeFormatTest.parseVector(type, text));
                ranks.add(rank);
            }
        }
        DataType keyType = type.getPhysicalType() == PhysicalType.LONG ? DataType.BIGINT : DataType.BYTEA;
        for (int left = 0; left < values.size(); left++) {
            for (int right = 0; right < values.size(); right++) {
                int expected = Integer.signum(ranks.get(left) - ranks.get(right));
                ColumnVector leftKey = ValueOrder.toKeyVector(type, values.get(left), 1);
                ColumnVector rightKey = ValueOrder.toKeyVector(type, values.get(right), 1);
                assertThat(Integer.signum(ValueOrder.compare(type, values.get(left), 0, values.get(right), 0)))
                        .as("values %d and %d", left, right)
                        .isEqualTo(expected);
                assertThat(Integer.signum(ValueOrder.compare(keyType, leftKey, 0, rightKey, 0)))
                        .as("keys %d and %d", left, right)
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"en-US", "sv", "da", "de-u-co-phonebk", "fr-CA", "und-u-kn-kc", "und-u-ka-shifted"})
    void comparisonInAnIcuCollationAgreesWithItsKeys(String locale) {
        Collation collation = Collation.ofIcu("test", locale, null);
        List<String> letters = List.of("aA\u00e4\u00e9e\u00df\u00e6s-1\u0301".split(""));
        List<byte[]> texts = letters.stream()
                .flatMap(first ->
                        letters.stream().flatMap(second -> letters.stream().map(third -> first + second + third)))
                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                .sorted(Comparator.comparing(collation::computeKey, Arrays::compareUnsigned))
                .toList();
        for (int index = 0; index < texts.size(); index++) {
            byte[] text = texts.get(index);
            assertThat(texts.subList(0, index)).noneMatch(earlier -> collation.compareTexts(earlier, text) >= 0);
        }
    }
}
