package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop or a truncation does not copy the records of all earlier ones. */
class RepeatedRemovalTest extends ReplicaPairTest {
    private static final int FIRST_DROPPED_ID = 1000;

    @Test
    void restoresDroppedTablesWithLinearAllocation() {
        int droppedCount = 5000;
        long timestamp = pair.insertKeys(IntStream.range(0, 10));
        try (SnapshotPin earlierPin = pair.pinSnapshot(pair.uploader, timestamp)) {
            IntStream.range(FIRST_DROPPED_ID, FIRST_DROPPED_ID + droppedCount)
                    .forEach(pair.uploader.getStore()::dropTable);
            assertThat(earlierPin.getRowGroups(FIRST_DROPPED_ID)).isEmpty();
        }
        pair.commitCheckpoint();

        assertThat(measureAllocatedBytes(pair.uploader::restartStore) / droppedCount)
                .isLessThan(10_000);

        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            pair.assertSnapshot(pin);
            assertThatThrownBy(() -> pin.getRowGroups(FIRST_DROPPED_ID)).hasMessageContaining("has been dropped");
        }
    }

    @Test
    void truncatesWithLinearAllocationWhileTheHorizonStandsStill() {
        int truncationCount = 20_000;
        long firstTimestamp = pair.insertKeys(IntStream.range(0, 10));
        for (int index = 0; index < truncationCount; index++) {
            source.commitChanges(() -> source.truncateTable(TABLE_ID));
        }

        assertThat(measureAllocatedBytes(pair.uploader::replayAll) / truncationCount)
                .isLessThan(40_000);

        pair.assertSnapshot(pair.insertKeys(IntStream.range(5, 20)));
        pair.assertSnapshot(firstTimestamp);
    }

    @Test
    void frequentTruncationsShareFilesWhileTheHorizonStandsStill() {
        List<Long> timestamps = refillTable(2000);
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.finishWork(Duration.ZERO);

        assertThat(pair.follower.getStatistics(TABLE_ID).fileCount()).isLessThan(5);
        IntStream.range(0, 20).forEach(index -> pair.assertSnapshot(timestamps.get(index * 101)));
    }

    @Test
    void replicasHaveTheSameRowsAfterFrequentTruncations() {
        List<Long> timestamps = refillTable(20);
        pair.commitCheckpoint();
        pair.finishWork(Duration.ofSeconds(1));
        timestamps.forEach(pair::assertSnapshot);

        pair.finishDelayedWork();

        assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isZero();
        assertThat(pair.follower.getStatistics(TABLE_ID).liveRowCount()).isEqualTo(1);
        pair.assertSnapshot(timestamps.getLast());
        pair.assertSnapshot(pair.insertKeys(IntStream.range(0, 19)));
        assertThat(pair.follower.getStore().getAnomalyCount()).isZero();
    }

    @Test
    void listingsDoNotGrowWithReloadsInsideTransactions() throws IOException {
        List<Long> timestamps = IntStream.range(0, 2000)
                .mapToObj(key -> pair.commitChanges(() -> {
                    source.beginLoad(TABLE_ID);
                    if (key % 2 == 0) {
                        source.insertRow(TABLE_ID, ReplicaPair.createRow(key, "created"));
                    }
                    source.endLoad(TABLE_ID);
                }))
                .toList();
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.finishWork(Duration.ZERO);

        assertThat(pair.objectStore.get(pair.objectStore.listKeys(".listing").getLast()).length)
                .isLessThan(5000);
        IntStream.range(0, 20).forEach(index -> pair.assertSnapshot(timestamps.get(index * 101)));
    }

    private List<Long> refillTable(int transactionCount) {
        return IntStream.range(0, transactionCount)
                .mapToObj(key -> pair.commitChanges(() -> {
                    source.truncateTable(TABLE_ID);
                    source.insertRow(TABLE_ID, ReplicaPair.createRow(key, "created"));
                }))
                .toList();
    }

    @Test
    void manifestsDoNotGrowWithDroppedTables() throws IOException {
        int emptyTableId = FIRST_DROPPED_ID - 1;
        int endTableId = FIRST_DROPPED_ID + 1000;
        source.defineTable(TestSchemas.createSchema(emptyTableId, DataType.BIGINT));
        for (int firstId = FIRST_DROPPED_ID; firstId < endTableId; firstId += 20) {
            int writtenId = firstId;
            IntStream.range(firstId, firstId + 20)
                    .forEach(tableId -> source.defineTable(TestSchemas.createSchema(tableId, DataType.BIGINT)));
            long timestamp = pair.commitChanges(() -> source.insertRow(writtenId, ReplicaPair.createRow(1, "created")));
            pair.commitCheckpoint();
            try (SnapshotPin earlierPin = pair.pinSnapshot(pair.uploader, timestamp)) {
                IntStream.range(firstId, firstId + 20).forEach(source::dropTable);
                pair.finishDelayedWork();
                assertThat(earlierPin.getRowGroups(writtenId)).hasSize(1);
                assertThat(earlierPin.getRowGroups(writtenId + 1)).isEmpty();
            }
            pair.finishDelayedWork();
            pair.commitCheckpoint();
            pair.follower.restartStore();
            assertThat(pair.follower.getStore().getTableStatistics()).hasSize(2);
        }

        assertThat(pair.objectStore.get(pair.objectStore.listKeys(".checkpoint").getLast()).length)
                .isLessThan(2000);
        for (TestReplica replica : pair.replicas) {
            try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
                assertThat(pin.getRowGroups(emptyTableId)).isEmpty();
                assertThat(pin.getRowGroups(endTableId)).isEmpty();
                IntStream.range(FIRST_DROPPED_ID, endTableId)
                        .forEach(tableId -> assertThatThrownBy(() -> pin.getRowGroups(tableId))
                                .hasMessageContaining("has been dropped"));
            }
        }
    }

    private static long measureAllocatedBytes(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
