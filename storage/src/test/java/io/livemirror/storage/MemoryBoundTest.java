package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.memory.MemoryUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever holds back a flush or an adoption, a replica spills and stays within its budget. */
class MemoryBoundTest extends ReplicaPairTest {
    private static final long LIMIT_BYTES = 1 << 20;
    private static final int BATCH_ROW_COUNT = 1000;
    /** Their keys alone take twice the budget. */
    private static final int ROW_COUNT = 100_000;

    private static final Duration STEP = Duration.ofMillis(100);

    @Override
    protected long getMemoryLimitBytes() {
        return LIMIT_BYTES;
    }

    private void assertWithinBudget() {
        for (TestReplica replica : pair.replicas) {
            MemoryUsage usage = replica.engine.getMemoryUsage();
            assertThat(usage.writeBufferBytes() + usage.primaryIndexBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
            assertThat(usage.historyBytes()).isLessThanOrEqualTo(LIMIT_BYTES / 4);
            assertThat(replica.getStore().isOverloaded()).isFalse();
        }
    }

    @Test
    void spillsHistoryWhileTheHorizonStandsStill() {
        Random random = new Random(2);
        List<Long> timestamps = new ArrayList<>(List.of(pair.insertKeys(IntStream.range(0, 5000))));
        pair.advanceHorizons();
        for (int round = 1; round <= 100; round++) {
            long timestamp = pair.updateKeys(random.ints(BATCH_ROW_COUNT, 0, 5000));
            pair.finishWork(STEP);
            assertWithinBudget();
            if (round % 25 == 0) {
                timestamps.add(timestamp);
                pair.commitCheckpoint();
            }
        }
        pair.follower.restartStore();
        pair.finishWork(STEP);
        pair.finishWork(STEP);

        assertWithinBudget();
        timestamps.forEach(pair::assertSnapshot);
        pair.finishDelayedWork();
        assertThat(pair.follower.getStatistics(TABLE_ID).deadRowCount()).isLessThan(2500);
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void appliesATransactionLargerThanMemoryAtomically() {
        long before = pair.insertKeys(IntStream.of(-1));
        pair.advanceHorizons();
        source.beginTransaction(1000);
        for (int key = 1; key <= ROW_COUNT; key++) {
            source.insertRow(TABLE_ID, createRow(key, "loaded"));
            if (key % BATCH_ROW_COUNT == 0) {
                source.flushBatch();
                pair.finishWork(STEP);
                assertWithinBudget();
            }
        }
        assertThat(pair.readRows(before)).containsExactly("-1|created|-1");
        source.commitTransaction();
        long after = source.publishWatermark(true);
        pair.finishWork(STEP);

        pair.assertSnapshot(before);
        pair.assertSnapshot(after);
    }

    @Test
    void spillsLocallyDuringAnObjectStoreOutageAndUploadsAfterwards() {
        pair.objectStore.setAvailable(false);
        for (int start = 0; start < ROW_COUNT; start += BATCH_ROW_COUNT) {
            pair.insertKeys(IntStream.range(start, start + BATCH_ROW_COUNT));
            pair.advanceHorizons();
            pair.finishWork(STEP);
            assertWithinBudget();
        }
        pair.deleteKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 97 == 0));
        pair.objectStore.setAvailable(true);
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.finishWork(STEP);

        assertThat(pair.uploader.getStore().getAnomalyCount()).isZero();
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void spillsWhileFailingCheckpointsAndFlushesAlternate() {
        pair.objectStore.setAvailable(false);
        pair.insertKeys(IntStream.range(0, ROW_COUNT / 2));
        pair.advanceHorizons();
        boolean hasStartedCheckpoint = false;
        for (int round = 0; round < 20; round++) {
            // As in replay, a checkpoint is due again one tick after its failure, and is tried before each step.
            boolean isCheckpointDue = !hasStartedCheckpoint;
            hasStartedCheckpoint = false;
            do {
                hasStartedCheckpoint |= isCheckpointDue && pair.uploader.startCheckpoint();
            } while (pair.uploader.getStore().doWork());
            pair.clock.advanceTime(Duration.ofSeconds(2));
            pair.uploader.executor.runAllTasks();
        }
        assertThat(pair.uploader.getStore().isOverloaded()).isFalse();

        pair.objectStore.setAvailable(true);
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void allowsLargeValuesOnlyAFifthOfTheBudgetBecauseTheyAreOnTheHeap() {
        String value = "x".repeat((int) LIMIT_BYTES / 4);
        long timestamp = pair.commitChanges(() -> source.insertRow(TABLE_ID, createRow(1, value)));
        assertThat(pair.follower.getStore().isOverloaded()).isTrue();

        pair.finishWork(STEP);
        assertWithinBudget();
        pair.assertSnapshot(timestamp);
    }

    @Test
    void reportsOverloadOnlyUntilBackgroundWorkHasRun() {
        pair.insertKeys(IntStream.range(0, ROW_COUNT / 2));
        assertThat(pair.follower.getStore().isOverloaded()).isTrue();

        pair.follower.finishWork(STEP);
        assertThat(pair.follower.getStore().isOverloaded()).isFalse();
    }
}
