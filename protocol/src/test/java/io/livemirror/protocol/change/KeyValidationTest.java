package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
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
    void omitsAKeyColumnOnlyIfItsFormCanDiffer() {
        assertThat(validateBatch(encodeUpdate(DataType.BIGINT), DataType.BIGINT)
                        .tables()
                        .getFirst()
                        .isRowComplete(0))
                .isTrue();
        TableChanges changes = validateBatch(encodeUpdate(DataType.NUMERIC), DataType.NUMERIC)
                .tables()
                .getFirst();
        assertThat(changes.isRowComplete(0)).isFalse();
        assertThat(changes.needsReplacedRow(0)).isFalse();
    }

    @Test
    void acceptsAnOmittedKeyColumnOnlyFromVersion3() {
        // The same update in version 3, which the client of release 0.4.0 sends.
        byte[] encoded = HexFormat.of()
                .parseHex(
                        "03400100000102000001010101040000000201a40d010604000002a40d0100080000010000020101a40d010008000001000001000000000000000000");
        TableChanges changes = validateBatch(encoded, DataType.NUMERIC).tables().getFirst();
        assertThat(changes.isRowComplete(0)).isFalse();
        assertThat(changes.needsReplacedRow(0)).isFalse();

        encoded[0] = 2;

        assertThatThrownBy(() -> validateBatch(encoded, DataType.NUMERIC))
                .hasMessageContaining("a key value is missing");
    }

    private static byte[] encodeUpdate(DataType type) {
        ChangeRow key = new ChangeRow(createSchema(type));
        key.setText(0, "1");
        ChangeRow row = new ChangeRow(createSchema(type));
        row.setText(1, "2");
        return encodeBatch(builder -> builder.update(key, row));
    }

    private static ChangeBatch validateInsert(DataType type, String key, String value) {
        ChangeRow row = new ChangeRow(createSchema(type));
        row.setText(0, key);
        row.setText(1, value);
        return validateBatch(encodeBatch(builder -> builder.insert(row)), type);
    }

    private static byte[] encodeBatch(Consumer<ChangeBatchBuilder> changes) {
        List<byte[]> batches = new ArrayList<>();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, encoded) -> batches.add(encoded));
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
