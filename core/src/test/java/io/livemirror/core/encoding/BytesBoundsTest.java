package io.livemirror.core.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.KeyHashes;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BytesBoundsTest {
    private static final int BLOCK_COUNT = 6;

    @Test
    void enclosesEachValueAndSeparatesOrderedBlocks() {
        List<String> outliers = List.of("", "SHARED", "SHARED-PREFIX-0", "SHARED-PREFIX-é", "T");
        // Only block 2 has values that are out of order.
        IntFunction<String> values = row -> row >> EncodedColumn.BLOCK_SHIFT == 2 && row % 100 == 0
                ? outliers.get(row / 100 % outliers.size())
                : "SHARED-PREFIX-%09d".formatted(row * 3);
        BytesBounds bounds = computeBounds(values);

        for (int row = 0; row < BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT; row++) {
            long key = bounds.computeKey(values.apply(row).getBytes(StandardCharsets.UTF_8));
            assertThat(IntStream.range(0, BLOCK_COUNT)
                            .filter(block -> bounds.getBlockStatistics(block).minimum() <= key
                                    && key <= bounds.getBlockStatistics(block).maximum()))
                    .containsOnly(2, row >> EncodedColumn.BLOCK_SHIFT);
        }
    }

    @Test
    void skipsAnUnorderedColumn() {
        assertThat(computeBounds(row -> Long.toHexString(KeyHashes.hashLong(row)))
                        .isEmpty())
                .isTrue();
    }

    private static BytesBounds computeBounds(IntFunction<String> values) {
        int rowCount = BLOCK_COUNT * EncodedColumn.BLOCK_ROW_COUNT;
        try (Arena arena = Arena.ofConfined()) {
            AppendableColumn column = new AppendableColumn(DataType.TEXT, arena, () -> true);
            column.append(
                    Values.createVector(
                            DataType.TEXT,
                            IntStream.range(0, rowCount).mapToObj(values).toArray(),
                            rowCount),
                    0,
                    rowCount);
            return BytesBounds.computeBounds(column);
        }
    }
}
