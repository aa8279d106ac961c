package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.Literals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowHasherTest {
    @Test
    void similarRowsDifferInBothHalves() {
        List<DataType> types = List.of(DataType.TEXT, DataType.TEXT, DataType.BIGINT);
        RowHasher hasher = new RowHasher(types);
        List<@Nullable Object> texts =
                Arrays.asList(null, "", "\0", "a", "ab", "b", "12345678", "12345678\0", "123456789");
        List<Long> halves = new ArrayList<>();
        for (Object first : texts) {
            for (Object second : texts) {
                for (Object number : Arrays.asList(null, 0L, 1L, Long.MIN_VALUE)) {
                    ByteBuffer fingerprint = hashRow(
                            hasher,
                            createVector(DataType.TEXT, first),
                            createVector(DataType.TEXT, second),
                            createVector(DataType.BIGINT, number));
                    halves.addAll(List.of(fingerprint.getLong(), fingerprint.getLong()));
                }
            }
        }
        assertThat(halves).doesNotHaveDuplicates();
    }

    @Test
    void encodingsOfOneValueAreEqual() {
        RowHasher hasher = new RowHasher(List.of(DataType.TEXT, DataType.ofNumeric(7, 3), DataType.BIGINT));
        boolean[] nulls = {true};
        assertThat(hashRow(
                        hasher,
                        createVector(DataType.TEXT, "a"),
                        new LongVector(new long[] {1500}, null, 3),
                        new LongVector(new long[] {1}, nulls)))
                .isEqualTo(hashRow(
                        hasher,
                        new BytesVector(new byte[] {'x', 'a', 'y'}, new int[] {1}, new int[] {1}, null),
                        new LongVector(new long[] {15}, null, 1),
                        new LongVector(new long[] {2}, nulls)));
    }

    private static ColumnVector createVector(DataType type, @Nullable Object value) {
        return Literals.toVector(Literals.fromObject(type, value), 1);
    }

    private static ByteBuffer hashRow(RowHasher hasher, ColumnVector... columns) {
        return ByteBuffer.wrap(hasher.hashRows(new Batch(columns, 1)));
    }
}
