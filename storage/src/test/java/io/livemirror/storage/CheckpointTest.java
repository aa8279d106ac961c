package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.storage.fixture.ReplicaPairTest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 8 * BUFFER_ROW_COUNT;

    private void loadTable() {
        pair.insertKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.deleteKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 5 == 0));
        pair.advanceHorizons();
        pair.commitCheckpoint();
    }

    @Test
    void includesThePartialBufferOfAnIdleTable() {
        long timestamp = pair.insertKeys(IntStream.of(1));
        pair.commitCheckpoint();
        pair.follower.restartStore();

        pair.assertSnapshot(timestamp);
    }

    @Test
    void writesOnlyTheChangesSinceThePreviousCheckpoint() throws IOException {
        loadTable();
        List<String> earlierKeys = pair.objectStore.listKeys("");
        pair.deleteKeys(IntStream.of(1, 2, 3));
        // The entries are then collapsed, and the checkpoint finds them in a set.
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.follower.restartStore();

        long addedBytes = 0;
        for (String key : pair.objectStore.listKeys("")) {
            addedBytes += earlierKeys.contains(key) ? 0 : pair.objectStore.get(key).length;
        }
        assertThat(addedBytes).isLessThan(2000);
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void restoresIndexRunsWithoutLoadingTheirKeys() {
        loadTable();
        pair.follower.restartStore();

        assertThat(pair.follower.engine.getMemoryUsage().primaryIndexBytes()).isZero();
        pair.assertSnapshot(pair.updateKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 5 == 1)));
        assertThat(pair.follower.getStore().getAnomalyCount()).isZero();
    }

    @Test
    void letsTheFollowerTakeOverWithoutUploadingCommittedFilesAgain() {
        loadTable();
        List<String> committedFiles = pair.objectStore.listKeys(".flush");
        pair.insertKeys(IntStream.range(ROW_COUNT, ROW_COUNT + 2 * BUFFER_ROW_COUNT));
        pair.finishDelayedWork();
        pair.follower.claimUploads();
        pair.finishDelayedWork();
        assertThat(pair.follower.startCheckpoint()).isTrue();
        assertThat(pair.uploader.startCheckpoint()).isFalse();
        pair.finishDelayedWork();
        pair.uploader.restartStore();

        assertThat(pair.objectStore.listKeys(".flush")).isEqualTo(committedFiles);
        assertThat(pair.objectStore.listKeys(".rewrite"))
                .singleElement()
                .asString()
                .startsWith("sources/7/2-");
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void deletesNothingForACheckpointThatIsNotCommitted() {
        loadTable();
        pair.deleteKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 5 == 1 || key % 5 == 2));
        pair.finishDelayedWork();
        assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteCount()).isPositive();
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        pair.uploader.executor.runAllTasks();
        pair.uploader.doWork();
        assertThat(pair.uploader.deliverProposal(true)).isTrue();
        pair.finishDelayedWork();
        pair.uploader.restartStore();
        pair.finishWork(Duration.ZERO);

        pair.assertSnapshot(pair.getWatermark());
    }

    @ParameterizedTest
    @ValueSource(strings = {".checkpoint", ".deletions", ".index"})
    void refusesACorruptObject(String suffix) throws IOException {
        loadTable();
        String key = pair.objectStore.listKeys(suffix).getLast();
        byte[] content = pair.objectStore.get(key);
        content[content.length / 2] ^= 1;
        pair.objectStore.put(key, MemorySegment.ofArray(content));

        assertThatThrownBy(pair.follower::restartStore).hasMessageStartingWith(key + " is corrupt: checksum=");
    }

    @Test
    void deletesAllObjectsOfADroppedSource() throws IOException {
        loadTable();
        pair.objectStore.put("sources/70/1-1.flush", MemorySegment.ofArray(new byte[1]));
        pair.uploader.engine.deleteSourceObjects(7);

        assertThat(pair.objectStore.listKeys("")).containsExactly("sources/70/1-1.flush");
    }
}
