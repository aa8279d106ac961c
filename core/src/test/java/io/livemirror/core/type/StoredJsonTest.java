package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoredJsonTest {
    private static final List<String> STRINGS =
            List.of("", "a", "b", "é", "1.0", "1.00", "a\"", "\\", "}, {", "\n", "long key");
    private static final List<String> SCALARS =
            List.of("null", "true", "false", "0", "0.0", "1", "1.0", "1.00", "1.05", "10", "-1.50", "-1.5");

    private final Random random = new Random(1);

    @Test
    void valuesAndEqualityMatchThoseOfTheParser() {
        int equalCount = 0;
        for (int count = 0; count < 20_000; count++) {
            JsonValue value = JsonParser.parse(createText(random.nextInt(4)));
            JsonValue other = JsonParser.parse(
                    random.nextBoolean() ? createText(1) : value.format().replaceAll("\\.\\d+", "$0\\0"));
            byte[] bytes = ("[" + value.format() + other.format()).getBytes(UTF_8);
            int end = 1 + value.format().getBytes(UTF_8).length;
            JsonValue stored = StoredJson.readValue(bytes, 1, end - 1);
            if (value instanceof JsonValue.JsonObject object) {
                STRINGS.forEach(key -> assertThat(
                                ((JsonValue.JsonObject) stored).members().get(key))
                        .isEqualTo(object.members().get(key)));
            }
            assertThat(stored).isEqualTo(value);
            assertThat(stored.format()).isEqualTo(value.format());
            boolean isEqual = ValueOrder.compareObjects(DataType.JSONB, value, other) == 0;
            assertThat(StoredJson.areEqual(bytes, 1, end, bytes, end, bytes.length))
                    .as("%s = %s", value.format(), other.format())
                    .isEqualTo(isEqual);
            equalCount += isEqual && !value.format().equals(other.format()) ? 1 : 0;
        }
        assertThat(equalCount).isGreaterThan(100);
    }

    private String createText(int depth) {
        return switch (random.nextInt(depth == 0 ? 2 : 4)) {
            case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
            case 1 -> createString();
            case 2 ->
                Stream.generate(() -> createText(depth - 1))
                        .limit(random.nextInt(4))
                        .collect(Collectors.joining(",", "[", "]"));
            default ->
                Stream.generate(() -> createString() + ":" + createText(depth - 1))
                        .limit(random.nextInt(4))
                        .collect(Collectors.joining(",", "{", "}"));
        };
    }

    private String createString() {
        return JsonValue.quoteString(STRINGS.get(random.nextInt(STRINGS.size())));
    }
}
