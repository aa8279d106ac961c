package io.livemirror.connector.runtime.schema;

import static io.livemirror.connector.runtime.schema.CollationFollower.chooseCollation;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

class CollationFollowerTest {
    private static final Collation DEFAULT = Collation.ofLibc(Collation.DEFAULT_NAME, "en_US.utf8");
    private static final Collation NAMED = Collation.ofLibc("de_DE", "de_DE.utf8");
    private static final DataType PLAIN_TEXT = DataType.TEXT;
    private static final DataType DEFAULT_TEXT = PLAIN_TEXT.withCollation(DEFAULT);
    private static final DataType NAMED_TEXT = PLAIN_TEXT.withCollation(NAMED);

    @Test
    void columnOfAnEarlierReleaseKeepsItsOrderUntilItsShardsAlterIt() {
        assertThat(chooseCollation(PLAIN_TEXT, List.of(PLAIN_TEXT), List.of(DEFAULT_TEXT, PLAIN_TEXT), false))
                .isNull();
        assertThat(chooseCollation(PLAIN_TEXT, List.of(DEFAULT_TEXT, PLAIN_TEXT), List.of(DEFAULT_TEXT), false))
                .isNull();
        assertThat(chooseCollation(PLAIN_TEXT, List.of(DEFAULT_TEXT), List.of(DEFAULT_TEXT), true))
                .isNull();
        assertThat(chooseCollation(PLAIN_TEXT, List.of(DEFAULT_TEXT), List.of(NAMED_TEXT), true))
                .isEqualTo(NAMED);
    }

    @Test
    void orderIsUnknownDuringAMigration() {
        List<DataType> mixedTypes = List.of(DEFAULT_TEXT, NAMED_TEXT);
        assertThat(chooseCollation(NAMED_TEXT, List.of(NAMED_TEXT), mixedTypes, true))
                .isEqualTo(Collation.INDETERMINATE);
        assertThat(chooseCollation(
                        PLAIN_TEXT.withCollation(Collation.INDETERMINATE), mixedTypes, List.of(DEFAULT_TEXT), true))
                .isEqualTo(DEFAULT);
    }

    @Test
    void alteredColumnDoesNotFollow() {
        DataType altered = PLAIN_TEXT.withCollation(Collation.CODE_POINT);
        assertThat(chooseCollation(altered, List.of(DEFAULT_TEXT), List.of(NAMED_TEXT), true))
                .isEqualTo(Collation.CODE_POINT);
    }
}
