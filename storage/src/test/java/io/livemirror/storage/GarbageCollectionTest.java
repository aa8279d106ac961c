package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.snapshot.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hot rows, long scans and dead rows in files must cost neither memory nor disk that grows with time. */
class GarbageCollectionTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 6 * BUFFER_ROW_COUNT;

    private final Random random = new Random(1);

    private void updateRandomKeys(int changeCount, int keyCount) {
        pair.advanceHorizons();
        pair.updateKeys(random.ints(changeCount, 0, keyCount));
        pair.finishWork(Duration.ofSeconds(1));
    }

    @Test
    void keepsAHotTableInAFewSmallRowGroups() {
        pair.insertKeys(IntStream.range(0, 500));
        for (int round = 1; round <= 60; round++) {
            updateRandomKeys(2000, 500);
            if (round % 10 == 0) {
                pair.commitCheckpoint();
            }
            for (TestReplica replica : pair.replicas) {
                assertThat(replica.getStatistics(TABLE_ID).rowGroupCount()).isLessThanOrEqualTo(4);
                assertThat(replica.getStatistics(TABLE_ID).deadRowCount()).isLessThan(3L * BUFFER_ROW_COUNT);
                assertThat(replica.engine.getMemoryUsage().primaryIndexBytes()).isLessThanOrEqualTo(16 << 10);
            }
        }
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void visitsOneIdleTablePerRoundAndResumesAfterAChange() {
        IntStream.range(100, 300).forEach(id -> source.defineTable(TestSchemas.createSchema(id, DataType.BIGINT)));
        pair.finishDelayedWork();

        for (int round = 0; round < 40; round++) {
            pair.clock.advanceTime(Duration.ofSeconds(1));
            assertThat(pair.uploader.getStore().doWork())
                    .as("a second step is due")
                    .isFalse();
        }
        pair.insertKeys(IntStream.range(0, BUFFER_ROW_COUNT));
        pair.finishDelayedWork();

        assertThat(pair.follower.getStatistics(TABLE_ID).fileCount()).isEqualTo(1);
    }

    @Test
    void flushesOnlyTheVersionsThatAreLiveAtTheHorizon() {
        pair.insertKeys(IntStream.range(0, 10));
        pair.updateKeys(random.ints(BUFFER_ROW_COUNT - 10, 0, 10));
        pair.finishDelayedWork();

        TableStatistics statistics = pair.follower.getStatistics(TABLE_ID);
        assertThat(statistics.fileCount()).isEqualTo(1);
        assertThat(statistics.liveRowCount()).isEqualTo(10);
        assertThat(statistics.deadRowCount()).isZero();
    }

    @Test
    void removesAFileWithoutLiveRows() {
        pair.insertKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.deleteKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.finishDelayedWork();

        assertThat(pair.follower.getStatistics(TABLE_ID).rowGroupCount()).isZero();
        assertThat(pair.uploader.getStatistics(TABLE_ID).indexRunBytes())
                .as("a run without entries")
                .isLessThan(128);
        assertThat(pair.objectStore.listKeys(".flush")).isEmpty();
    }

    @Test
    void truncationsOfOneTransactionShareWriteBuffers() {
        long timestamp = pair.commitChanges(() -> IntStream.range(0, 5000).forEach(index -> {
            source.truncateTable(TABLE_ID);
            source.insertRow(TABLE_ID, ReplicaPair.createRow(index % 3, "row " + index));
        }));

        try (Pin pin = (Pin) pair.pinSnapshot(pair.follower, timestamp)) {
            assertThat(pin.findTable(TABLE_ID).epochs()).hasSizeLessThan(25);
            pair.assertSnapshot(pin);
        }
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.assertSnapshot(pair.insertKeys(IntStream.range(3, 10)));
    }

    @Test
    void announcesTheRemovalOfATruncatedFile() {
        pair.insertKeys(IntStream.range(0, 10));
        pair.commitChanges(() -> source.truncateTable(TABLE_ID));
        pair.commitCheckpoint();
        pair.advanceHorizons();
        for (int round = 0; round < 2; round++) {
            pair.clock.advanceTime(Duration.ofSeconds(1));
            pair.uploader.doWork();
        }

        assertThat(pair.uploader.deliverProposal(false)).isTrue();
        assertThat(pair.uploader.deliverProposal(false)).isFalse();
    }

    @Test
    void keepsFilesWithinOneAndAHalfTimesTheLiveRows() {
        pair.insertKeys(IntStream.range(0, ROW_COUNT));
        for (int round = 0; round < 40; round++) {
            updateRandomKeys(2000, ROW_COUNT);
            TableStatistics statistics = pair.follower.getStatistics(TABLE_ID);
            assertThat(statistics.rewriteBacklogRowCount()).isZero();
            assertThat(statistics.rowGroupCount()).isLessThan(12);
        }
        pair.commitCheckpoint();
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.finishDelayedWork();

        TableStatistics statistics = pair.uploader.getStatistics(TABLE_ID);
        assertThat(statistics.rewriteCount()).isPositive();
        assertThat(pair.uploader.getStore().getFileBytes()).isEqualTo(statistics.fileBytes());
        assertThat(statistics.deadRowCount()).isLessThan(ROW_COUNT / 2);
        assertThat(pair.objectStore.listKeys(".flush").size()
                        + pair.objectStore.listKeys(".rewrite").size())
                .isEqualTo(statistics.fileCount());
        assertThat(pair.objectStore.listKeys(".checkpoint")).hasSize(1);
        assertThat(pair.follower.getStatistics(TABLE_ID).flushedBytes()).isZero();
    }

    @Test
    void keepsOverlappingPinsExactWithoutMemoryOrDelayingMaintenance() {
        pair.insertKeys(IntStream.range(0, BUFFER_ROW_COUNT * 2));
        List<SnapshotPin> pins = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            updateRandomKeys(1500, BUFFER_ROW_COUNT * 2);
            pins.add(pair.pinSnapshot(pair.follower, pair.getWatermark()));
            if (round % 3 == 2) {
                pins.remove(random.nextInt(pins.size())).close();
            }
        }
        pair.commitCheckpoint();
        pair.finishDelayedWork();

        assertThat(pair.follower.getStatistics(TABLE_ID).rewriteCount()).isPositive();
        assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isZero();
        assertThat(pair.follower.engine.getMemoryUsage().historyBytes()).isLessThanOrEqualTo(16L * pins.size());
        SnapshotPin oldest = pins.getFirst();
        assertThat(oldest.getRetainedBytes()).isPositive();
        pins.forEach(pair::assertSnapshot);
        pins.forEach(SnapshotPin::close);
        pair.finishDelayedWork();
        assertThat(oldest.getRetainedBytes()).isZero();
    }

    @Test
    void defersARewriteThatFreesNothingUntilAThirdOfTheRowsAreDead() {
        int rowCount = 20 * BUFFER_ROW_COUNT;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        long initialCount = pair.uploader.getStatistics(TABLE_ID).rewriteCount();
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark())) {
            for (int step = 0; step < 3; step++) {
                pair.deleteKeys(IntStream.range(step * rowCount / 10, (step + 1) * rowCount / 10));
                pair.finishDelayedWork();
            }
            assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteCount()).isEqualTo(initialCount);
            assertThat(pin.getTimestamp()).isLessThan(pair.uploader.getStore().getHorizon());
        }
        pair.finishDelayedWork();
        assertThat(pair.uploader.getStatistics(TABLE_ID).deadRowCount()).isZero();

        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark())) {
            pair.deleteKeys(IntStream.range(rowCount * 3 / 10, rowCount).filter(key -> key % 2 == 0));
            pair.finishDelayedWork();
            assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteBacklogRowCount())
                    .isZero();
            pair.assertSnapshot(pin);
        }
    }

    @Test
    void staggeredOldPinsDeferRewritesUntilThreeFifthsOfTheRowsAreDead() {
        int rowCount = 20 * BUFFER_ROW_COUNT;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        long initialCount = pair.uploader.getStatistics(TABLE_ID).rewriteCount();
        List<SnapshotPin> pins = new ArrayList<>();
        for (int step = 0; step < 7; step++) {
            assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteCount()).isEqualTo(initialCount);
            pins.add(pair.pinSnapshot(pair.uploader, pair.getWatermark()));
            pair.source.beginTransaction(TimeUnit.SECONDS.toMicros(40));
            pair.source.commitTransaction();
            int remainder = step;
            pair.deleteKeys(IntStream.range(0, rowCount).filter(key -> key % 11 == remainder));
            pair.finishDelayedWork();
        }
        assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteCount()).isGreaterThan(initialCount);
        pins.forEach(pair::assertSnapshot);
        pins.forEach(SnapshotPin::close);
        pair.finishDelayedWork();
        assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteBacklogRowCount())
                .isZero();
    }

    @Test
    void failsAScanWhosePinHasBeenClosed() {
        SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.insertKeys(IntStream.range(0, BUFFER_ROW_COUNT)));
        RowGroupView view = pin.getRowGroups(TABLE_ID).getFirst();
        pin.close();
        pin.close();
        pair.finishDelayedWork();

        assertThatThrownBy(() -> view.copyVisibility(0, 1, new long[1])).hasMessageEndingWith("has been released");
        assertThatThrownBy(view::openReader).hasMessageEndingWith("has been released");
        assertThatThrownBy(() -> pin.getRowGroups(TABLE_ID)).hasMessageEndingWith("has been released");
    }

    @Test
    void keepsTheBufferOfAnOpenReaderAfterItsPinIsClosed() {
        long timestamp = pair.insertKeys(IntStream.range(0, BUFFER_ROW_COUNT));
        SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp);
        RowGroupReader reader = pin.getRowGroups(TABLE_ID).getFirst().openReader();
        pin.close();
        pair.finishDelayedWork();

        assertThat(pair.uploader.engine.getMemoryUsage().writeBufferBytes()).isPositive();
        assertThat(reader.findColumn(1).getLong(1234)).isEqualTo(1234);
        reader.close();
        assertThat(pair.uploader.engine.getMemoryUsage().writeBufferBytes()).isZero();
    }
}
