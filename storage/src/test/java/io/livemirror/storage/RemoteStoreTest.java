package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With an object store whose mappings fetch their blocks on demand. */
class RemoteStoreTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 3 * ReplicaPair.BUFFER_ROW_COUNT;

    @Test
    void pinReadsReplacedFilesAfterTheirObjectsAreDeleted() {
        long timestamp = loadTable();
        List<String> pinnedKeys = pair.objectStore.listKeys(".flush");
        pair.follower.restartStore();
        pair.follower.replayAll();

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            deleteMostRows();
            pair.advanceHorizons();
            pair.finishWork(Duration.ofSeconds(1));
            pair.commitCheckpoint();
            advanceSeconds(40);
            assertThat(pair.objectStore.listKeys(".flush")).doesNotContainAnyElementsOf(pinnedKeys);
            pair.assertSnapshot(pin);
        }
    }

    @Test
    void followerKeepsAnAdoptedFileThatNoCheckpointReferences() {
        String key = adoptUncommittedRewrite();
        advanceSeconds(40);
        assertThat(pair.objectStore.listKeys("")).doesNotContain(key);

        pair.follower.claimUploads();
        advanceSeconds(1);
        List<String> earlierKeys = pair.objectStore.listKeys(".checkpoint");
        assertThat(pair.follower.startCheckpoint()).isTrue();
        advanceSeconds(40);

        assertThat(pair.objectStore.listKeys(".checkpoint")).doesNotContainAnyElementsOf(earlierKeys);
        pair.uploader.restartStore();
        pair.uploader.replayAll();
        pair.assertSnapshot(pair.getWatermark());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeFailsIfAFileIsDeletedBeforeItIsCopied(boolean becomesUploader) {
        String key = adoptUncommittedRewrite();
        pair.uploader.finishWork(Duration.ofSeconds(40));
        if (becomesUploader) {
            pair.follower.claimUploads();
        }

        assertThatThrownBy(() -> advanceSeconds(5))
                .hasCauseInstanceOf(NoSuchFileException.class)
                .hasMessageContaining(key);

        pair.follower.restartStore();
        advanceSeconds(5);
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void laggingFollowerReplacesDeletedFilesWithoutARestore() {
        loadTable();
        List<String> keys = pair.objectStore.listKeys(".flush");
        deleteMostRows();
        pair.uploader.getStore().advanceHorizon(pair.getWatermark());
        pair.uploader.finishWork(Duration.ofSeconds(1));
        commitCheckpointWithoutFollower();
        pair.uploader.finishWork(Duration.ofSeconds(40));
        assertThat(pair.objectStore.listKeys("")).doesNotContainAnyElementsOf(keys);

        // The follower cannot adopt the new file before its horizon advances.
        advanceSeconds(5);
        pair.advanceHorizons();
        advanceSeconds(5);

        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void uploaderDeletesAPinnedFileOnlyAfterCopyingIt() {
        long timestamp = loadTable();
        List<String> keys = pair.objectStore.listKeys(".flush");
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            pair.objectStore.setRetentionFailing(true);
            deleteMostRows();
            pair.advanceHorizons();
            advanceSeconds(1);
            pair.commitCheckpoint();
            advanceSeconds(60);
            assertThat(pair.objectStore.listKeys("")).containsAll(keys);

            pair.objectStore.setRetentionFailing(false);
            advanceSeconds(5);

            assertThat(pair.objectStore.listKeys("")).doesNotContainAnyElementsOf(keys);
            pair.assertSnapshot(pin);
        }
    }

    /** Returns the key of a file that the follower has adopted, and that the next uploader's checkpoint makes garbage. */
    private String adoptUncommittedRewrite() {
        loadTable();
        deleteMostRows();
        pair.advanceHorizons();
        advanceSeconds(1);
        String key = pair.objectStore.listKeys(".rewrite").getLast();
        // With the horizon of its checkpoint, the restarted uploader neither adopts that file nor rewrites its inputs.
        pair.uploader.restartStore();
        pair.uploader.claimUploads();
        pair.uploader.finishWork(Duration.ZERO);
        commitCheckpointWithoutFollower();
        return key;
    }

    private long loadTable() {
        pair.objectStore.setRemote();
        long timestamp = pair.insertKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        return timestamp;
    }

    private void deleteMostRows() {
        pair.deleteKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 8 != 0));
    }

    private void commitCheckpointWithoutFollower() {
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        pair.uploader.finishWork(Duration.ZERO);
    }

    private void advanceSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            pair.finishWork(Duration.ofSeconds(1));
        }
    }
}
