package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With an object store whose mappings fetch their blocks on demand. */
class RemoteStoreTest extends ReplicaPairTest {
    @Test
    void pinReadsReplacedFilesAfterTheirObjectsAreDeleted() {
        pair.objectStore.setRemote();
        int rowCount = 3 * ReplicaPair.BUFFER_ROW_COUNT;
        long timestamp = pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        List<String> pinnedKeys = pair.objectStore.listKeys(".flush");
        pair.follower.restartStore();
        pair.follower.replayAll();

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            pair.deleteKeys(IntStream.range(0, rowCount).filter(key -> key % 8 != 0));
            pair.advanceHorizons();
            pair.finishWork(Duration.ofSeconds(1));
            pair.commitCheckpoint();
            for (int second = 0; second < 40; second++) {
                pair.finishWork(Duration.ofSeconds(1));
            }
            assertThat(pair.objectStore.listKeys(".flush")).doesNotContainAnyElementsOf(pinnedKeys);
            pair.assertSnapshot(pin);
        }
    }
}
