package io.livemirror.storage.rowgroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.vector.Vectors;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowIdMapTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50, 200})
    void agreesWithASortedArrayInEveryLayout(int maxGap) {
        long[] rowIds = new Random(maxGap).longs(1000, 1, maxGap + 1).toArray();
        rowIds[0] = 1L << 40;
        Arrays.parallelPrefix(rowIds, Long::sum);

        assertMap(openMap(rowIds), rowIds);
    }

    @Test
    void lookupOfConsecutiveIdsDoesNotTouchTheFile() {
        assertThat(openMap(new long[] {7, 8, 9}).getTouchAddress(8))
                .isEqualTo(RowIdMap.createConsecutive(0, 1).getTouchAddress(0));
    }

    private static void assertMap(RowIdMap map, long[] rowIds) {

        assertThat(map.getRowIds(Vectors.createRange(0, rowIds.length))).isEqualTo(rowIds);
        for (long rowId = rowIds[0] - 70; rowId < rowIds[rowIds.length - 1] + 70; rowId++) {
            int position = Arrays.binarySearch(rowIds, rowId);
            assertThat(map.findRowIndex(rowId)).isEqualTo(Math.max(-1, position));
            assertThat(map.countRowsBefore(rowId)).isEqualTo(position >= 0 ? position : -position - 1);
            int[] rowIndexes = new int[2];
            assertThat(map.findRowIndexes(new long[] {-1, rowIds[0], rowId}, 1, rowIndexes))
                    .isEqualTo(position >= 0 ? 2 : 1);
            if (position >= 0) {
                assertThat(rowIndexes).containsExactly(0, position);
                assertThat(map.getRowId(position)).isEqualTo(rowId);
            }
        }
    }

    private static RowIdMap openMap(long[] rowIds) {
        MemorySegment content = MemorySegment.ofArray(RowIdMap.encodeRowIds(rowIds));
        return RowIdMap.openMap(new PagedRange(
                new CheckedFile(ReadableFile.wrapSegment(content), "file"),
                new BufferPool(0, () -> 0),
                0,
                content.byteSize(),
                true,
                Checksums.computeChecksum(content),
                "row ids"));
    }
}
