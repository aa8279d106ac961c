package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalCheckpointTest extends ReplicaPairTest {
    private static final int TABLE_COUNT = 200;

    private final List<String> uploadedKeys = new ArrayList<>();
    private int nextKey;

    private void createTables() {
        IntStream.rangeClosed(2, TABLE_COUNT)
                .forEach(id -> source.defineTable(TestSchemas.createSchema(id, DataType.BIGINT)));
        pair.objectStore.setPutListener(uploadedKeys::add);
        changeTables(TABLE_COUNT);
    }

    /** Inserts 50 rows into each of the first {@code tableCount} tables, deletes an old one, and commits a checkpoint. */
    private void changeTables(int tableCount) {
        pair.commitChanges(() -> IntStream.rangeClosed(1, tableCount).forEach(id -> {
            IntStream.range(nextKey, nextKey + 50)
                    .forEach(key -> source.insertRow(id, ReplicaPair.createRow(key, "new")));
            source.deleteRow(id, ReplicaPair.createKey(nextKey / 50));
        }));
        nextKey += 50;
        pair.advanceHorizons();
        pair.commitCheckpoint();
        pair.finishWork(Duration.ofSeconds(10));
    }

    private void assertRestoredTables() {
        pair.follower.restartStore();
        pair.finishWork(Duration.ZERO);
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, pair.getWatermark())) {
            IntStream.rangeClosed(1, TABLE_COUNT).forEach(id -> source.assertSnapshot(pin, source.getSchema(id)));
        }
    }

    @Test
    void smallTablesShareOneObjectThatTheFollowerAdopts() {
        createTables();
        assertThat(uploadedKeys)
                .map(key -> key.substring(key.indexOf('.')))
                .containsExactly(".pack", ".listing", ".checkpoint");
        assertThat(pair.follower.getStore().getTableStatistics()).allMatch(table -> table.fileCount() == 1);
        assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isZero();
        assertRestoredTables();
    }

    @Test
    void buffersOfAFailedCheckpointArePackedByTheNext() {
        createTables();
        pair.commitChanges(() -> IntStream.rangeClosed(1, TABLE_COUNT)
                .forEach(id -> source.insertRow(id, ReplicaPair.createRow(-1, "new"))));
        pair.objectStore.setAvailable(false);
        pair.commitCheckpoint();
        pair.objectStore.setAvailable(true);
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        assertThat(uploadedKeys).noneMatch(key -> key.endsWith(".flush"));
        assertRestoredTables();
    }

    @Test
    void idleTablesLeaveAPackThatIsMostlyReplaced() {
        createTables();
        String firstPack = uploadedKeys.getFirst();
        changeTables(TABLE_COUNT - 10);
        assertThat(pair.objectStore.listKeys(".pack")).contains(firstPack);
        changeTables(1);
        assertThat(pair.objectStore.listKeys(".pack")).doesNotContain(firstPack);
        assertRestoredTables();
    }

    @Test
    void baseIsReplacedInPartsThatEachRestore() throws IOException {
        createTables();
        String firstListing = pair.objectStore.listKeys(".listing").getFirst();
        int baseBytes = pair.objectStore.get(firstListing).length;
        for (int count = 0; pair.objectStore.listKeys(".listing").contains(firstListing); count++) {
            assertThat(count).isLessThan(100);
            changeTables(12);
            for (String key : pair.objectStore.listKeys(".listing")) {
                assertThat(key.equals(firstListing) || pair.objectStore.get(key).length < baseBytes / 4)
                        .as(key)
                        .isTrue();
            }
            assertRestoredTables();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void delayedHorizonBoundsTheChainAndKeepsItsHistory(int tableCount) {
        int delayCount = 4;
        IntStream.rangeClosed(2, tableCount)
                .forEach(id -> source.defineTable(TestSchemas.createSchema(id, DataType.BIGINT)));
        // With many tables, a base takes several checkpoints.
        pair.commitChanges(() -> IntStream.rangeClosed(2, tableCount)
                .forEach(id -> source.insertRow(id, ReplicaPair.createRow(0, "new"))));
        List<Long> timestamps = new ArrayList<>(List.of(pair.insertKeys(IntStream.range(0, 2000))));
        for (int round = 0; round < 150; round++) {
            timestamps.add(pair.updateKeys(IntStream.of(0, 1 + round, 1000 + round)));
            List<Long> readableTimestamps =
                    timestamps.subList(Math.max(0, timestamps.size() - delayCount), timestamps.size());
            pair.replicas.forEach(replica -> replica.getStore().advanceHorizon(readableTimestamps.getFirst()));
            pair.commitCheckpoint();
            pair.follower.restartStore();
            pair.finishWork(Duration.ofSeconds(10));
            readableTimestamps.forEach(pair::assertSnapshot);
        }
        assertThat(pair.objectStore.listKeys(".deletions")).hasSizeBetween(1, 90);
        assertThat(pair.objectStore.listKeys(".listing")).hasSizeBetween(1, 90);
    }

    @Test
    void packIsRepairedFromTheBlocksOfAllItsFiles() throws IOException {
        createTables();
        assertRestoredTables();
        String key = uploadedKeys.getFirst();
        byte[] original = pair.objectStore.get(key);
        pair.objectStore.overwriteBytes(key, original.length - 12 - 32, 32);
        assertThat(pair.follower.engine.getInventory(7).repairObject(ObjectName.parseKey(7, key)))
                .isTrue();
        assertThat(pair.objectStore.get(key)).isEqualTo(original);
    }

    @Test
    void intactFilesLeaveADamagedPack() throws IOException {
        createTables();
        String key = uploadedKeys.getFirst();
        pair.objectStore.overwriteBytes(key, pair.objectStore.get(key).length - 12, 4);
        pair.uploader.getStore().recordDamage(new UnreadableFileException(SqlState.DATA_CORRUPTED, key, "bad trailer"));
        IntStream.range(0, TABLE_COUNT).forEach(_ -> pair.finishWork(Duration.ofSeconds(1)));
        pair.commitCheckpoint();
        pair.finishDelayedWork();
        assertThat(pair.objectStore.listKeys(".pack")).doesNotContain(key);
        assertThat(pair.uploader.getStore().findCorruption()).isNull();
        assertRestoredTables();
    }

    @Test
    void indexMergeWritesSegmentsThatSurviveCheckpointsAndRestores() {
        int rowCount = 4 * ReplicaPair.MERGE_ENTRY_COUNT;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        List<String> inputKeys = pair.objectStore.listKeys(".index");
        pair.deleteKeys(IntStream.range(0, rowCount).filter(key -> key % 4 != 0));
        pair.advanceHorizons();
        for (int step = 0; step < 8; step++) {
            pair.clock.advanceTime(Duration.ofSeconds(1));
            pair.uploader.startCheckpoint();
            pair.uploader.executor.runAllTasks();
            pair.uploader.doWork();
            while (pair.uploader.deliverProposal(false)) {
                pair.uploader.replayAll();
            }
            pair.follower.restartStore();
            pair.follower.finishWork(Duration.ZERO);
            pair.uploader.deleteGarbage();
        }
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.finishDelayedWork();
        assertThat(pair.objectStore.listKeys(".index")).hasSize(4).doesNotContainAnyElementsOf(inputKeys);
        pair.uploader.restartStore();
        pair.assertSnapshot(pair.updateKeys(IntStream.range(0, rowCount).filter(key -> key % 4 == 0)));
        assertThat(pair.replicas).allMatch(replica -> replica.getStore().getAnomalyCount() == 0);
    }
}
