package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The checkpoint that a durable lease needs stays whole, and does not stop the collection of other objects. */
class PinnedCheckpointTest extends ReplicaPairTest {
    private static final int SOURCE_ID = 7;

    @Test
    void keepsAPinnedCheckpointWhileAnOlderJobIsUnfinished() throws IOException {
        pair.insertKeys(IntStream.range(0, 100));
        pair.commitCheckpoint();
        pair.insertKeys(IntStream.range(100, 2 * ReplicaPair.RUN_ROW_COUNT));
        pair.advanceHorizons();
        long[] pinned = {0};
        pair.objectStore.setPutListener(key -> {
            if (key.endsWith(".index") && pinned[0] == 0) {
                pinned[0] = pair.updateKeys(IntStream.range(0, 100));
                pair.uploader.pinnedTimestamps = pinned;
                pair.commitCheckpoint();
                replaceCheckpoints();
            }
        });

        pair.finishDelayedWork();

        assertThat(pinned[0]).isNotZero();
        assertPinnedSnapshot(pinned[0]);
        replaceCheckpoints();
        assertThat(pair.objectStore.listKeys(".checkpoint")).hasSize(2);
        assertPinnedSnapshot(pinned[0]);
    }

    @Test
    void skipsANewerManifestWhoseListingHasBeenDeleted() throws IOException {
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        pair.uploader.pinnedTimestamps = new long[] {timestamp};
        pair.commitCheckpoint();
        pair.updateKeys(IntStream.range(0, 100));
        // A deposed uploader completes a checkpoint that no log entry names.
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        List<String> earlierKeys = pair.objectStore.listKeys("");
        pair.uploader.executor.runAllTasks();
        String lateKey = pair.objectStore.listKeys(".checkpoint").stream()
                .filter(key -> !earlierKeys.contains(key))
                .findFirst()
                .orElseThrow();
        byte[] lateManifest = pair.objectStore.get(lateKey);
        pair.objectStore.delete(lateKey);
        pair.uploader.claimUploads();
        pair.uploader.replayAll();
        replaceCheckpoints();

        pair.objectStore.put(lateKey, MemorySegment.ofArray(lateManifest));

        assertPinnedSnapshot(timestamp);
        replaceCheckpoints();
        assertThat(pair.objectStore.listKeys(".checkpoint")).hasSize(3);
        assertPinnedSnapshot(timestamp);
    }

    /** Writes checkpoints until a new base has replaced the chain. */
    private void replaceCheckpoints() {
        for (int round = 0; round < 6; round++) {
            pair.updateKeys(IntStream.range(0, 100));
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pair.finishWork(Duration.ofSeconds(1));
        }
    }

    private void assertPinnedSnapshot(long timestamp) throws IOException {
        try (SnapshotPin pin = pair.follower.engine.pinCheckpoint(SOURCE_ID, timestamp)) {
            pair.assertSnapshot(pin);
        }
    }
}
