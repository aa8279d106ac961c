package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class KeyValidationTest {
    static Stream<Arguments> listParsedTypes() {
        return Stream.of(
                Arguments.of(DataType.JSONB, "[%s]"),
                Arguments.of(DataType.ofArray(DataType.NUMERIC), "{%s}"),
                Arguments.of(DataType.of(TypeKind.CITEXT), "%s"));
    }

    @ParameterizedTest
    @MethodSource("listParsedTypes")
    void refusesALongValueOnlyAsAKeyThatReplayParses(DataType type, String template) {
        String longText = template.formatted("1,".repeat(600_000) + "1");
        String shortText = template.formatted("1,".repeat(300_000) + "1");

        assertThatThrownBy(() -> validateInsert(type, longText, shortText))
                .hasMessageContaining("exceeds the limit of 1048576");
        assertThat(validateInsert(type, shortText, longText).tables()).hasSize(1);
        assertThat(validateInsert(DataType.TEXT, longText, longText).tables()).hasSize(1);
    }

    @Test
    void omitsAKeyColumnOnlyInVersion3AndOnlyIfItsFormCanDiffer() {
        assertThat(encodeUpdate(DataType.BIGINT, true)[0]).isEqualTo((byte) 2);
        assertThat(encodeUpdate(DataType.NUMERIC, false)[0]).isEqualTo((byte) 2);
        byte[] encoded = encodeUpdate(DataType.NUMERIC, true);
        assertThat(encoded[0]).isEqualTo((byte) 3);
        TableChanges changes = validateBatch(encoded, DataType.NUMERIC).tables().getFirst();
        assertThat(changes.isRowComplete(0)).isFalse();
        assertThat(changes.needsReplacedRow(0)).isFalse();

        encoded[0] = 2;

        assertThatThrownBy(() -> validateBatch(encoded, DataType.NUMERIC))
                .hasMessageContaining("a key value is missing");
    }

    private static byte[] encodeUpdate(DataType type, boolean hasFeatureLevel2) {
        ChangeRow key = new ChangeRow(createSchema(type));
        key.setText(0, "1");
        ChangeRow row = new ChangeRow(createSchema(type));
        row.setText(1, "2");
        return encodeBatch(hasFeatureLevel2, builder -> builder.update(key, row));
    }

    private static ChangeBatch validateInsert(DataType type, String key, String value) {
        ChangeRow row = new ChangeRow(createSchema(type));
        row.setText(0, key);
        row.setText(1, value);
        return validateBatch(encodeBatch(true, builder -> builder.insert(row)), type);
    }

    private static byte[] encodeBatch(boolean hasFeatureLevel2, Consumer<ChangeBatchBuilder> changes) {
        List<byte[]> batches = new ArrayList<>();
        ChangeBatchBuilder builder =
                new ChangeBatchBuilder(0, () -> hasFeatureLevel2 ? 2 : 1, (_, encoded) -> batches.add(encoded));
        builder.beginTransaction(1, 1);
        changes.accept(builder);
        builder.commit();
        builder.flush();
        return batches.getFirst();
    }

    private static ChangeBatch validateBatch(byte[] encoded, DataType type) {
        return ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(encoded), (_, _) -> createSchema(type));
    }

    private static TableSchema createSchema(DataType type) {
        return new TableSchema(
                1,
                1,
                "public",
                "item",
                List.of(new ColumnSchema(1, "id", type, false, null), new ColumnSchema(2, "value", type, true, null)),
                List.of(1));
    }
}
