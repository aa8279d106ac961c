package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoint that a durable lease needs stays whole, and does not stop the collection of other objects. */
class PinnedCheckpointTest extends ReplicaPairTest {
    private static final int SOURCE_ID = 7;
    private static final int THIRD_NODE_ID = 2;

    private List<ObjectName> lateFileNames;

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
    void pinOfOneTableKeepsNoObjectOfAnother() throws IOException {
        int otherId = TABLE_ID + 1;
        source.defineTable(TestSchemas.createSchema(otherId, DataType.BIGINT));
        pair.commitChanges(() -> IntStream.range(0, 2 * ReplicaPair.RUN_ROW_COUNT)
                .forEach(key -> source.insertRow(otherId, ReplicaPair.createRow(key, "other"))));
        pair.finishDelayedWork();
        List<String> otherKeys = pair.objectStore.listKeys("");
        assertThat(otherKeys).anyMatch(key -> key.endsWith(".flush")).anyMatch(key -> key.endsWith(".index"));
        pair.commitChanges(() -> source.deleteRow(otherId, ReplicaPair.createKey(7)));
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        TableSet tables = TableSet.ofIds(List.of(TABLE_ID));
        pair.uploader.pinnedTimestamps = new long[] {timestamp};
        pair.uploader.pinnedTables = tables;

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            pin.retainTables(tables);
            pair.commitCheckpoint();
            pair.commitChanges(() -> source.truncateTable(otherId));
            replaceCheckpoints();
            pin.retainTables(TableSet.ALL);

            assertThat(pair.objectStore.listKeys("")).doesNotContainAnyElementsOf(otherKeys);
            pair.assertSnapshot(pin);
            assertThatThrownBy(() -> pin.getRowGroups(otherId)).hasMessageContaining("no longer available");
        }
        replaceCheckpoints();
        try (SnapshotPin pin = pair.follower.engine.pinCheckpoint(SOURCE_ID, timestamp, tables)) {
            pair.assertSnapshot(pin);
            assertThatThrownBy(() -> pin.getRowGroups(otherId)).hasMessageContaining("no longer available");
        }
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

    @Test
    void skipsANewerManifestWithAReleasedDataFile() throws IOException {
        assertPinnedSnapshot(completeCheckpointAfterRelease());
    }

    @Test
    void keepsTheCommittedCheckpointBesideACompleteLateOne() throws IOException {
        long timestamp = completeCheckpointAfterRelease();

        replaceCheckpoints();

        assertPinnedSnapshot(timestamp);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedNodeIgnoresAnUncommittedManifest(boolean hasLaterCommit, @TempDir Path nodeDirectory)
            throws IOException {
        long timestamp = completeCheckpointAfterRelease();
        if (hasLaterCommit) {
            replaceCheckpoints();
        }
        // A new engine has released nothing, and the third node's deletion is still running.
        try (TestReplica restarted = pair.createReplica(nodeDirectory, 64 << 20, MetadataBudget.createForHeap());
                SnapshotPin pin = restarted.engine.pinCheckpoint(SOURCE_ID, timestamp)) {
            assertThat(restarted.engine.getReferences().releaseObjects(SOURCE_ID, THIRD_NODE_ID, lateFileNames))
                    .isEmpty();
            restarted.engine.getInventory(SOURCE_ID).deleteObjects(lateFileNames);
            pair.assertSnapshot(pin);
        }
    }

    @Test
    void checkpointIsPinnedOnlyAfterItsCommitIsReplayed() throws IOException {
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        pair.uploader.executor.runAllTasks();

        assertThatIOException()
                .isThrownBy(() -> assertPinnedSnapshot(timestamp))
                .withMessageContaining("has not replayed its commit");

        pair.finishWork(Duration.ZERO);
        assertPinnedSnapshot(timestamp);
    }

    @Test
    void manifestNamesItsStoredPredecessors() throws IOException {
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        pair.uploader.pinnedTimestamps = new long[] {timestamp};
        pair.commitCheckpoint();
        String pinnedName = getCommittedName();
        replaceCheckpoints();
        String previousName = getCommittedName();
        pair.commitCheckpoint();

        assertThat(readCommittedManifest())
                .contains("\"names\":[\"" + pinnedName + "\",\"" + previousName + "\"]")
                .endsWith("\4\0\0\0LMSO");
        pair.follower.restartStore();
        assertPinnedSnapshot(timestamp);
    }

    private String getCommittedName() {
        return pair.uploader.getStore().listCommittedObjects().getLast().toString();
    }

    private String readCommittedManifest() throws IOException {
        return new String(
                pair.objectStore.get(ObjectName.formatPrefix(SOURCE_ID) + getCommittedName()),
                StandardCharsets.ISO_8859_1);
    }

    /**
     * Stores a complete, uncommitted checkpoint whose data files the follower has released to a third node. Returns a pinned
     * timestamp that both it and the committed checkpoint before it contain.
     */
    private long completeCheckpointAfterRelease() throws IOException {
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        pair.uploader.pinnedTimestamps = new long[] {timestamp};
        pair.commitCheckpoint();
        pair.updateKeys(IntStream.range(0, 100));
        ObjectInventory inventory = pair.uploader.engine.getInventory(SOURCE_ID);
        List<ObjectName> earlierNames = inventory.listObjects();
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        pair.uploader.executor.runAllTasks();
        lateFileNames = inventory.listObjects().stream()
                .filter(name -> !earlierNames.contains(name) && !name.isCheckpointMetadata())
                .toList();
        assertThat(lateFileNames).isNotEmpty();
        assertThat(pair.follower.engine.getReferences().releaseObjects(SOURCE_ID, THIRD_NODE_ID, lateFileNames))
                .isEmpty();
        pair.uploader.claimUploads();
        pair.uploader.replayAll();
        return timestamp;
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
