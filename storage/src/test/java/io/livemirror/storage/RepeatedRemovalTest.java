package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.lang.management.ManagementFactory;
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

    private static long measureAllocatedBytes(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
