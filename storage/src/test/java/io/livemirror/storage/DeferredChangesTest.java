package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checkpoints go on while a table is unreadable, and a restore after the repair has all of its changes. */
class DeferredChangesTest extends ReplicaPairTest {
    private static final int OTHER_ID = 2;
    private static final int ROW_COUNT = 10_000;
    private static final long LIMIT_BYTES = 8 << 20;

    private final Random random = new Random(1);
    private final Map<Integer, List<String>> fileKeysByTableId = new HashMap<>();

    @Override
    protected long getMemoryLimitBytes() {
        return LIMIT_BYTES;
    }

    @BeforeEach
    void loadTables() {
        source.defineTable(TestSchemas.createSchema(OTHER_ID, DataType.TEXT));
        for (int tableId : List.of(TABLE_ID, OTHER_ID)) {
            List<String> earlierKeys = pair.objectStore.listKeys(".flush");
            pair.commitChanges(() -> IntStream.range(0, ROW_COUNT)
                    .forEach(key -> source.insertRow(tableId, createRow(key, "row " + key))));
            pair.finishDelayedWork();
            List<String> keys = new ArrayList<>(pair.objectStore.listKeys(".flush"));
            keys.removeAll(earlierKeys);
            fileKeysByTableId.put(tableId, keys);
        }
        changeTables();
    }

    @Test
    void keepsChangesAndDefinitionsThroughRestartsAndAnOutage() throws IOException {
        Map<String, byte[]> originals = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        restartAsUploader(pair.uploader);
        changeTables();
        TableSchema schema = source.getSchema(TABLE_ID);
        List<ColumnSchema> columns = new ArrayList<>(schema.columns());
        columns.add(new ColumnSchema(4, "note", DataType.TEXT, true, "none"));
        source.defineTable(TestSchemas.alterSchema(schema, columns));
        changeTables();
        restartAsUploader(pair.uploader);
        pair.objectStore.setAvailable(false);
        pair.insertKeys(IntStream.range(-10, 0));
        pair.commitCheckpoint();
        pair.objectStore.setAvailable(true);
        changeTables();
        pair.follower.restartStore();
        assertUnreadableTables(pair.follower, TABLE_ID);
        try (SnapshotPin pin = pair.follower.engine.pinCheckpoint(7, pair.getWatermark())) {
            source.assertSnapshot(pin, source.getSchema(OTHER_ID));
            assertThat(pin.findCorruption(TABLE_ID)).contains("was unreadable").doesNotContain("discarded");
        }

        repairAndAssertTables(originals);

        assertThat(pair.objectStore.listKeys(".changes")).isEmpty();
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(source.getAnomalyCount());
    }

    @Test
    void checkpointWithACorruptFileServesItsOtherTables() throws IOException {
        corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        pair.follower.restartStore();

        try (SnapshotPin pin = pair.follower.engine.pinCheckpoint(7, pair.getWatermark())) {
            source.assertSnapshot(pin, source.getSchema(OTHER_ID));
            assertThat(pin.findCorruption(OTHER_ID)).isNull();
            assertThat(pin.findCorruption(TABLE_ID)).contains("restore that object");
        }
    }

    @Test
    void restoresFirstIfReplayFindsTheDamage() throws IOException {
        Map<String, byte[]> originals = corruptObjects(fileKeysByTableId.get(TABLE_ID), 0.8);
        pair.uploader.restartStore();
        pair.uploader.claimUploads();
        pair.insertKeys(IntStream.range(-10, 0));
        assertThat(pair.uploader.getStore().hasUnreadableTable()).isFalse();
        pair.commitChanges(() -> changeRows(TABLE_ID));
        assertThatThrownBy(() -> waitForDeferral(pair.uploader)).isInstanceOf(UncheckedIOException.class);

        restartAsUploader(pair.uploader);
        changeTables();

        assertUnreadableTables(pair.uploader, TABLE_ID);
        repairAndAssertTables(originals);
    }

    @Test
    void restoresFirstIfAnotherUploaderHasDeferredChanges() throws IOException {
        Map<String, byte[]> originals = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        changeTables();
        assertUnreadableTables(pair.follower, TABLE_ID);
        pair.follower.claimUploads();
        assertThatThrownBy(() -> waitForDeferral(pair.follower)).isInstanceOf(UncheckedIOException.class);

        restartAsUploader(pair.follower);
        pair.commitChanges(() -> changeRows(TABLE_ID));
        assertThat(pair.follower.startCheckpoint()).isTrue();
        pair.follower.finishWork(Duration.ZERO);

        repairAndAssertTables(originals);
    }

    @Test
    void repairsTablesThatWereDamagedAtDifferentTimesSeparately() throws IOException {
        Map<String, byte[]> first = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        restartAsUploader(pair.uploader);
        changeTables();
        Map<String, byte[]> second = corruptObjects(fileKeysByTableId.get(OTHER_ID), 1);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        changeTables();
        assertUnreadableTables(pair.uploader, TABLE_ID, OTHER_ID);

        putObjects(first);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        changeTables();

        assertUnreadableTables(pair.uploader, OTHER_ID);
        repairAndAssertTables(second);
    }

    @Test
    void losesOnlyTheTableWhileAChangeObjectIsCorrupt() throws IOException {
        Map<String, byte[]> files = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        restartAsUploader(pair.uploader);
        changeTables();
        changeTables();
        Map<String, byte[]> changes =
                corruptObjects(List.of(pair.objectStore.listKeys(".changes").getLast()), 0.5);
        putObjects(files);

        restartAsUploader(pair.uploader);
        changeTables();

        assertUnreadableTables(pair.uploader, TABLE_ID);
        repairAndAssertTables(changes);
    }

    @Test
    void replaysMoreChangesThanFitTheMemory() throws IOException {
        Map<String, byte[]> originals = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        pair.commitChanges(() -> IntStream.range(ROW_COUNT, 12 * ROW_COUNT)
                .forEach(key -> source.insertRow(TABLE_ID, createRow(key, key + "x".repeat(100)))));
        changeTables();
        putObjects(originals);

        pair.follower.restartStore();

        assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isLessThan(LIMIT_BYTES / 4);
        assertThat(pair.follower.engine.getMemoryUsage().primaryIndexBytes()).isLessThan(LIMIT_BYTES / 4);
        pair.updateKeys(IntStream.range(0, ROW_COUNT).map(index -> 12 * index));
        repairAndAssertTables(originals);
    }

    @Test
    void forgetsTheChangesOfATruncatedTable() throws IOException {
        Map<String, byte[]> originals = corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        restartAsUploader(pair.uploader);
        changeTables();

        pair.commitChanges(() -> source.truncateTable(TABLE_ID));
        pair.finishDelayedWork();
        changeTables();
        pair.finishDelayedWork();

        assertThat(pair.objectStore.listKeys(".changes")).isEmpty();
        assertThat(pair.objectStore.listKeys("")).doesNotContainAnyElementsOf(originals.keySet());
        repairAndAssertTables(Map.of());
    }

    @Test
    void forgetsTheChangesOfDiscardedRows() throws IOException {
        corruptObjects(fileKeysByTableId.get(TABLE_ID), 1);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        changeTables();

        pair.uploader.getStore().discardUnreadableRows();
        changeTables();
        pair.finishDelayedWork();

        assertThat(pair.objectStore.listKeys(".changes")).isEmpty();
        assertThat(pair.follower.getStore().findCorruption()).contains("have been discarded");
    }

    private void changeTables() {
        pair.commitChanges(() -> List.of(TABLE_ID, OTHER_ID).forEach(this::changeRows));
        pair.advanceHorizons();
        pair.commitCheckpoint();
    }

    private void changeRows(int tableId) {
        for (int count = 0; count < 100; count++) {
            int key = random.nextInt(ROW_COUNT + 1000);
            switch (source.containsKey(tableId, createKey(key)) ? random.nextInt(3) : -1) {
                case 0 -> source.deleteRow(tableId, createKey(key));
                case 1 -> source.updateRow(tableId, createKey(key), Map.of(3, Integer.toString(-count)));
                case 2 -> source.updateRow(tableId, createKey(key), createKey(-1000 - random.nextInt(1 << 30)));
                default -> source.insertRow(tableId, Map.of(1, Integer.toString(key)));
            }
        }
    }

    /** Overwrites each object from half of {@code fraction} of its size to all of it, and returns the former contents. */
    private Map<String, byte[]> corruptObjects(List<String> keys, double fraction) throws IOException {
        assertThat(keys).isNotEmpty();
        Map<String, byte[]> originals = new HashMap<>();
        for (String key : keys) {
            byte[] content = pair.objectStore.get(key).clone();
            originals.put(key, content.clone());
            Arrays.fill(content, (int) (content.length * fraction / 2), (int) (content.length * fraction), (byte) 1);
            pair.objectStore.put(key, MemorySegment.ofArray(content));
        }
        return originals;
    }

    private void putObjects(Map<String, byte[]> contents) throws IOException {
        for (Map.Entry<String, byte[]> object : contents.entrySet()) {
            pair.objectStore.put(object.getKey(), MemorySegment.ofArray(object.getValue()));
        }
    }

    private static void restartAsUploader(TestReplica replica) {
        replica.restartStore();
        replica.claimUploads();
        waitForDeferral(replica);
    }

    private static void waitForDeferral(TestReplica replica) {
        replica.finishWork(Duration.ZERO);
        replica.finishWork(Duration.ofSeconds(10));
    }

    private void repairAndAssertTables(Map<String, byte[]> originals) throws IOException {
        putObjects(originals);
        pair.follower.restartStore();
        restartAsUploader(pair.uploader);
        pair.replicas.forEach(this::assertUnreadableTables);
        changeTables();
        pair.finishDelayedWork();
        pair.replicas.forEach(this::assertUnreadableTables);
        pair.follower.restartStore();
        assertUnreadableTables(pair.follower);
    }

    /** The other tables must match the oracle. */
    private void assertUnreadableTables(TestReplica replica, Integer... tableIds) {
        replica.replayAll();
        try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
            for (int tableId : List.of(TABLE_ID, OTHER_ID)) {
                if (List.of(tableIds).contains(tableId)) {
                    assertThat(pin.findCorruption(tableId)).contains("is corrupt", "restore that object");
                } else {
                    source.assertSnapshot(pin, source.getSchema(tableId));
                }
            }
        }
    }
}
