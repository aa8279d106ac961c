package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedKeyTest {
    @Test
    void equalKeysWithDifferentTextsAreEncodedAlike() {
        DataType citext = DataType.of(TypeKind.CITEXT);
        assertThat(encodeKey(citext, "Ann"))
                .isEqualTo(encodeKey(citext, "ANN"))
                .isNotEqualTo(encodeKey(citext, "Anne"));
        DataType array = DataType.ofArray(DataType.NUMERIC);
        assertThat(encodeKey(array, "{1.0}"))
                .isEqualTo(encodeKey(array, "{1.00}"))
                .isNotEqualTo(encodeKey(array, "{1,0}"));
    }

    private static byte[] encodeKey(DataType type, String text) {
        ColumnSchema column = new ColumnSchema(1, "id", type, false, null);
        ChangeRow row = new ChangeRow(new TableSchema(1, 1, "public", "account", List.of(column), List.of(1)));
        row.setText(0, text);
        return row.encodeKey();
    }
}
