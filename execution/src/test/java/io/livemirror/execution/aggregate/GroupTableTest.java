package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeNames;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
    /** About 30 pairs of this many keys have the same 32-bit hash. */
    private static final int KEY_COUNT = 500_000;

    private static final int BATCH_ROW_COUNT = 2000;

    @ParameterizedTest
    @ValueSource(strings = {"int8", "text", "numeric"})
    void keysWithEqualHashesStayApart(String typeName) {
        DataType type = TypeNames.resolveType(typeName, List.of());
        GroupTable table = new GroupTable(List.of(type));
        for (int seed = 0; seed < 2; seed++) {
            int[] groupIds = assignKeys(table, type, seed);
            assertThat(Arrays.stream(groupIds).distinct().count()).isEqualTo(KEY_COUNT);
            assertThat(Arrays.mismatch(assignKeys(table, type, seed), groupIds)).isNegative();
            assertThat(table.getGroupCount()).isEqualTo(KEY_COUNT);
            table.clear();
        }
    }

    private static int[] assignKeys(GroupTable table, DataType type, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int[] groupIds = new int[KEY_COUNT];
        int[] batchIds = new int[BATCH_ROW_COUNT];
        for (int start = 0; start < KEY_COUNT; start += BATCH_ROW_COUNT) {
            Object[] keys = random.longs(BATCH_ROW_COUNT)
                    .mapToObj(key -> TextFormat.parseObject(type, Long.toString(key), ZoneOffset.UTC))
                    .toArray();
            table.assignGroups(
                    new ColumnVector[] {Values.createVector(type, keys, keys.length)}, keys.length, batchIds);
            System.arraycopy(batchIds, 0, groupIds, start, keys.length);
        }
        return groupIds;
    }
}
