package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    @ValueSource(strings = {".checkpoint", ".deletions"})
    void refusesACorruptObject(String suffix) throws IOException {
        loadTable();
        String key = corruptObject(suffix);

        assertThatThrownBy(pair.follower::restartStore).hasMessageStartingWith(key + " is corrupt: its content");
    }

    @Test
    void rebuildsACorruptIndexRun() throws IOException {
        loadTable();
        String runKey = pair.objectStore.listKeys(".index").getLast();
        // A restore reads only the metadata, at the end.
        pair.objectStore.overwriteBytes(runKey, pair.objectStore.get(runKey).length - 40, 8);
        pair.follower.restartStore();

        pair.assertSnapshot(pair.updateKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 5 == 1)));
        assertThat(pair.follower.getStore().getAnomalyCount()).isZero();
    }

    @Test
    void findsKeysWhosePageOfARunIsDamaged() throws IOException {
        loadTable();
        for (String key : pair.objectStore.listKeys(".index")) {
            pair.objectStore.overwriteBytes(key, 0, 64);
        }
        pair.follower.restartStore();
        pair.follower.replayAll();
        Batch keys = new Batch(new ColumnVector[] {new LongVector(new long[] {1}, null)}, 1);

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, pair.getWatermark())) {
            assertThat(SnapshotReader.readRows(pin.findRowGroups(TABLE_ID, keys), TestSchemas.PARCEL))
                    .anyMatch(row -> row.startsWith("1|"));
        }
        pair.clock.advanceTime(Duration.ofSeconds(1));
        assertThatThrownBy(pair.follower.getStore()::doWork).hasMessageContaining(".index is unreadable");
    }

    @Test
    void replacedCheckpointWithACorruptFileDoesNotAdviseDiscardingTheLiveRows() throws IOException {
        loadTable();
        String key = pair.objectStore.listKeys(".flush").getLast();
        pair.objectStore.put(key, MemorySegment.ofArray(new byte[100]));
        String name = pair.objectStore.listKeys(".checkpoint").getLast().replaceAll(".*/", "");
        try (SnapshotPin pin =
                ((CheckpointArchive) pair.uploader.engine).pinNamedCheckpoint(7, name, pair.getWatermark())) {
            assertThat(pin.findCorruption(TABLE_ID))
                    .contains(key, "restore that object")
                    .doesNotContain("discard");
        }
    }

    @Test
    void tableWithACorruptFileUploadsNothingUntilItsRowsAreDiscarded() throws IOException {
        loadTable();
        // The follower then has the blocks in memory.
        pair.assertSnapshot(pair.getWatermark());
        String key = pair.objectStore.listKeys(".flush").getLast();
        pair.objectStore.put(key, MemorySegment.ofArray(new byte[100]));
        pair.uploader.restartStore();
        pair.uploader.claimUploads();
        pair.insertKeys(IntStream.range(ROW_COUNT, 2 * ROW_COUNT));
        long timestamp = pair.updateKeys(IntStream.range(0, 2 * ROW_COUNT).filter(index -> index % 5 == 1));
        pair.advanceHorizons();
        // Later checkpoints would defer the table.
        pair.finishWork(Duration.ofSeconds(5));
        try (SnapshotPin lost = pair.pinSnapshot(pair.uploader, timestamp);
                SnapshotPin intact = pair.pinSnapshot(pair.follower, timestamp)) {
            assertThat(lost.findCorruption(TABLE_ID)).contains(key + " is corrupt", "restore that object");
            pair.assertSnapshot(intact);
        }
        assertThat(pair.uploader.startCheckpoint()).isFalse();
        pair.uploader.getStore().discardUnreadableRows();
        pair.commitCheckpoint();
        assertRowsAreDiscarded(key);
        pair.uploader.restartStore();
        pair.uploader.claimUploads();
        assertRowsAreDiscarded(key);

        reloadTable();
    }

    @Test
    void replayThatReadsACorruptBlockLosesOnlyTheTable() throws IOException {
        loadTable();
        for (String key : pair.objectStore.listKeys(".flush")) {
            byte[] content = pair.objectStore.get(key).clone();
            Arrays.fill(content, 0, content.length * 3 / 4, (byte) 1);
            pair.objectStore.put(key, MemorySegment.ofArray(content));
        }
        pair.follower.restartStore();
        assertThat(pair.follower.getStore().findCorruption()).isNull();
        // A partial update copies the omitted column from the file.
        pair.commitChanges(() -> IntStream.range(0, 50)
                .map(index -> 5 * index + 1)
                .forEach(index -> pair.source.updateRow(
                        TABLE_ID, ReplicaPair.createKey(index), Map.of(1, Integer.toString(index), 3, "7"))));

        assertThat(pair.follower.getStore().findCorruption()).contains(".flush is corrupt");
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, pair.getWatermark())) {
            reloadTable();
            assertThat(pin.findCorruption(TABLE_ID))
                    .contains(".flush is corrupt", "repeat the query")
                    .doesNotContain("reload the table");
        }
    }

    private void assertRowsAreDiscarded(String corruptKey) {
        assertThat(pair.uploader.getStore().findCorruption()).contains(corruptKey);
        assertThat(pair.uploader.getStore().listDamagedObjects()).isEmpty();
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark())) {
            assertThat(pin.findCorruption(TABLE_ID))
                    .contains(corruptKey, "have been discarded", "reload the table")
                    .doesNotContain("restore");
        }
    }

    /** Also checks that both replicas agree on the row ids, because the follower adopts the new files. */
    private void reloadTable() {
        pair.commitChanges(() -> {
            pair.source.insertRow(TABLE_ID, ReplicaPair.createRow(-1, "before the load"));
            pair.source.beginLoad(TABLE_ID);
        });
        pair.insertKeys(IntStream.range(0, 2 * BUFFER_ROW_COUNT));
        pair.commitChanges(() -> pair.source.endLoad(TABLE_ID));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.assertSnapshot(pair.updateKeys(IntStream.range(0, BUFFER_ROW_COUNT)));
        assertThat(pair.replicas).allMatch(replica -> replica.getStore().findCorruption() == null);
    }

    private String corruptObject(String suffix) throws IOException {
        String key = pair.objectStore.listKeys(suffix).getLast();
        byte[] content = pair.objectStore.get(key);
        content[content.length / 2] ^= 1;
        pair.objectStore.put(key, MemorySegment.ofArray(content));
        return key;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRowReturnsWithTheBackupOfAnUnreadableFile(boolean isMissing) throws IOException {
        loadTable();
        String key = pair.objectStore.listKeys(".flush").getLast();
        byte[] backup = pair.objectStore.get(key);
        pair.objectStore.delete(key);
        if (!isMissing) {
            pair.objectStore.put(key, MemorySegment.ofArray(new byte[100]));
        }
        List<String> keys = pair.objectStore.listKeys("");
        pair.replicas.forEach(TestReplica::restartStore);
        pair.uploader.claimUploads();
        pair.insertKeys(IntStream.range(ROW_COUNT, 2 * ROW_COUNT));
        pair.advanceHorizons();
        // Later checkpoints would defer the table.
        pair.finishWork(Duration.ofSeconds(5));
        assertThat(pair.uploader.startCheckpoint()).isFalse();
        assertThat(pair.objectStore.listKeys("")).isEqualTo(keys);

        pair.objectStore.put(key, MemorySegment.ofArray(backup));
        pair.replicas.forEach(TestReplica::restartStore);
        pair.finishDelayedWork();
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void fileIsRepairedFromTheBlocksThatAQueryHasLeftInMemory() throws IOException {
        loadTable();
        pair.assertSnapshot(pair.getWatermark());
        String key = pair.objectStore.listKeys(".flush").getFirst();
        byte[] original = pair.objectStore.get(key);
        pair.objectStore.overwriteBytes(key, 128, 64);
        pair.objectStore.overwriteBytes(key, original.length - 64, 64);
        ObjectName name = ObjectName.parseKey(7, key);

        pair.uploader.engine.getBufferPool().evictAllBuffers();
        assertThat(pair.uploader.engine.getInventory(7).repairObject(name)).isFalse();
        assertThat(pair.follower.engine.getInventory(7).repairObject(name)).isTrue();
        assertThat(pair.objectStore.get(key)).isEqualTo(original);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewriteNeverCopiesBytesThatWereDamagedAfterAQueryReadThem(boolean areEvicted) throws IOException {
        loadTable();
        pair.assertSnapshot(pair.getWatermark());
        Map<String, byte[]> backups = new HashMap<>();
        for (String key : pair.objectStore.listKeys(".flush")) {
            backups.put(key, pair.objectStore.get(key));
            pair.objectStore.overwriteBytes(key, 128, 64);
        }
        if (areEvicted) {
            pair.uploader.engine.getBufferPool().evictAllBuffers();
        }
        pair.deleteKeys(IntStream.range(0, ROW_COUNT).filter(key -> key % 5 > 1));
        pair.finishDelayedWork();
        pair.commitCheckpoint();

        for (Map.Entry<String, byte[]> backup : backups.entrySet()) {
            pair.objectStore.put(backup.getKey(), MemorySegment.ofArray(backup.getValue()));
        }
        pair.replicas.forEach(TestReplica::restartStore);
        pair.assertSnapshot(pair.getWatermark());
    }
}
