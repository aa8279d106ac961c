package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With an object store whose blocks are fetched on demand. */
class RemoteStoreTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 3 * ReplicaPair.BUFFER_ROW_COUNT;

    /** The deletion objects, which are applied in parallel, clear neighboring bits of the same words. */
    @Test
    void restoresInterleavedDeletionsOfManyCheckpoints() {
        loadTable();
        for (int remainder = 0; remainder < 12; remainder++) {
            pair.deleteKeys(IntStream.iterate(remainder, key -> key < ROW_COUNT, key -> key + 61));
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pair.follower.restartStore();
            pair.follower.replayAll();
            pair.assertSnapshot(pair.getWatermark());
            assertThat(pair.follower.getStatistics(TABLE_ID).deadRowCount())
                    .isEqualTo(pair.uploader.getStatistics(TABLE_ID).deadRowCount());
        }
    }

    @Test
    void followerKeepsAnAdoptedFileThatNoCheckpointReferences() {
        String key = adoptUncommittedRewrite();
        advanceSeconds(40);
        assertThat(pair.objectStore.listKeys("")).contains(key);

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
    void pinKeepsReplacedObjectsEvenAfterItsStoreHasClosed(boolean isOnUploader) {
        long timestamp = loadTable();
        List<String> keys = pair.objectStore.listKeys(".flush");
        try (SnapshotPin pin = pair.pinSnapshot(isOnUploader ? pair.uploader : pair.follower, timestamp)) {
            replaceFiles();
            pair.follower.restartStore();
            advanceSeconds(600);
            assertThat(pair.objectStore.listKeys("")).containsAll(keys);
            pair.assertSnapshot(pin);
        }
        advanceSeconds(2);
        assertThat(pair.objectStore.listKeys("")).doesNotContainAnyElementsOf(keys);
    }

    @Test
    void pinnedTimestampKeepsACheckpoint() throws IOException {
        pair.uploader.pinnedTimestamps = new long[] {loadTable()};
        String name = pair.objectStore.listKeys(".checkpoint").getFirst().substring("sources/7/".length());
        List<String> keys = pair.uploader.engine.describeCheckpoint(7, name).keys();
        assertThat(keys)
                .containsAll(pair.objectStore.listKeys(".flush"))
                .containsAll(pair.objectStore.listKeys(".index"));
        replaceFiles();
        advanceSeconds(600);
        assertThat(pair.objectStore.listKeys("")).containsAll(keys);

        byte[] manifest = pair.objectStore.get(keys.getLast());
        pair.objectStore.overwriteBytes(keys.getLast(), 0, 8);
        assertThatThrownBy(pair.uploader::deleteGarbage).isInstanceOf(UnreadableFileException.class);
        pair.objectStore.put(keys.getLast(), MemorySegment.ofArray(manifest));

        pair.uploader.pinnedTimestamps = new long[0];
        advanceSeconds(600);
        advanceSeconds(1);
        // The newest checkpoint extends the first listing.
        assertThat(pair.objectStore.listKeys(""))
                .filteredOn(keys::contains)
                .singleElement()
                .asString()
                .endsWith(".listing");
    }

    @Test
    void releasedObjectCannotBeOpenedAlthoughItStillExists() throws IOException {
        loadTable();
        pair.follower.getStore().close();
        List<ObjectName> names = pair.follower.engine.getInventory(7).listObjects();
        assertThat(pair.follower.engine.getReferences().releaseObjects(7, 9, names))
                .isEmpty();
        assertThatThrownBy(pair.follower::restartStore).hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void storeIsRestoredIfAFileThatNoCheckpointReferencesIsMissing() throws IOException {
        String key = adoptUncommittedRewrite();
        pair.objectStore.delete(key);
        pair.follower.claimUploads();
        assertThatThrownBy(() -> advanceSeconds(5)).hasMessageContaining(key);
        pair.follower.restartStore();
        advanceSeconds(5);
        pair.assertSnapshot(pair.getWatermark());
    }

    private void replaceFiles() {
        deleteMostRows();
        pair.advanceHorizons();
        advanceSeconds(1);
        pair.commitCheckpoint();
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
            pair.replicas.forEach(replica -> replica.engine.getBufferPool().evictAllBuffers());
            pair.finishWork(Duration.ofSeconds(1));
        }
    }
}
