package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.WriteBuffer;
import io.livemirror.storage.snapshot.RowGroupList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowGroupListTest {
    private static final int GROUP_ROW_COUNT = 4;
    private static final int SLOT_COUNT = 3000;

    @Test
    void matchesASortedMapWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        NavigableMap<Long, RowGroup> expected = new TreeMap<>();
        RowGroupList list = RowGroupList.EMPTY;
        try (MemoryBudget budget = new MemoryBudget(1 << 20, Runnable::run)) {
            WriteBuffer buffer = new WriteBuffer(TestSchemas.PARCEL, budget);
            for (int step = 0; step < 4000; step++) {
                long firstRowId = (long) random.nextInt(SLOT_COUNT) * GROUP_ROW_COUNT;
                long endRowId = firstRowId + (long) random.nextInt(1, 20) * GROUP_ROW_COUNT;
                List<RowGroup> removed =
                        List.copyOf(expected.subMap(firstRowId, endRowId).values());
                assertThat(list.findOverlapping(firstRowId + 1, endRowId)).isEqualTo(removed);
                expected.subMap(firstRowId, endRowId).clear();
                for (long rowId = firstRowId;
                        rowId < endRowId && step / 1000 % 2 == 0;
                        rowId += GROUP_ROW_COUNT * random.nextLong(1, 3)) {
                    expected.put(rowId, RowGroup.createForBuffer(buffer, rowId, GROUP_ROW_COUNT));
                }
                List<RowGroup> added =
                        List.copyOf(expected.subMap(firstRowId, endRowId).values());
                RowGroupList previous = list;
                list = list.replaceGroups(removed, added);

                assertThat(list.computeDifference(previous)).isEqualTo(new RowGroupList.Difference(removed, added));
                assertThat(list.listGroups()).isEqualTo(List.copyOf(expected.values()));
                long probe = random.nextInt(SLOT_COUNT * GROUP_ROW_COUNT);
                RowGroup group = expected.get(probe - probe % GROUP_ROW_COUNT);
                assertThat(list.findGroup(probe)).isSameAs(group);
                if (group != null) {
                    int index = expected.headMap(group.getFirstRowId()).size();
                    assertThat(list.findIndex(group)).isEqualTo(index);
                    assertThat(list.getGroup(index)).isSameAs(group);
                }
            }
        }
    }
}
