package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.TypeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnTypeMergerTest {
    @Test
    void mergesLabelsInAnOrderThatEveryShardHas() {
        assertThat(mergeTypes(createEnum("z", "a"), createEnum("z", "m", "a"), createEnum("new", "z")))
                .isEqualTo(createEnum("new", "z", "m", "a"));
    }

    @Test
    void everySourceReachesTheSameOrder() {
        assertThat(mergeTypes(createEnum("tiny", "large"), createEnum("small", "large")))
                .isEqualTo(mergeTypes(createEnum("small", "large"), createEnum("tiny", "large")));
    }

    @Test
    void disagreementIsOpaqueUntilItEnds() {
        DataType merged = mergeTypes(createEnum("a", "b"), createEnum("b", "a"));
        assertThat(merged.kind()).isEqualTo(TypeKind.OPAQUE);
        assertThat(mergeTypes(DataType.TEXT, DataType.of(TypeKind.CITEXT)).kind())
                .isEqualTo(TypeKind.OPAQUE);
        assertThat(ColumnTypeMerger.mergeTypes(merged, List.of(DataType.TEXT, DataType.VARCHAR)))
                .isEqualTo(DataType.TEXT);
    }

    @Test
    void refusesDifferentCurrencies() {
        DataType yen = MoneyFormat.fromSamples("￥11,111,111", "￥-11,111,111").toType();
        assertThatThrownBy(() -> mergeTypes(yen, DataType.MONEY)).hasMessageContaining("lc_monetary");
    }

    private static DataType mergeTypes(DataType... sourceTypes) {
        return ColumnTypeMerger.mergeTypes(DataType.TEXT, List.of(sourceTypes));
    }

    private static DataType createEnum(String... labels) {
        return DataType.of(TypeKind.ENUM).withDetails(new EnumType("public", "status", "status", List.of(labels)));
    }
}
