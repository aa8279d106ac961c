package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget counts what tables allocate, and they can give all of it back. */
class ManyTablesMemoryTest extends ReplicaPairTest {
    private static final long LIMIT_BYTES = 4 << 20;
    private static final int COLUMN_COUNT = 100;
    /** A write buffer with fewer rows has no arrays per column. */
    private static final int COLUMNAR_ROW_COUNT = 65;
    /** The arrays of a column have at least 128 elements of 8 bytes. */
    private static final int MIN_COLUMN_BYTES = 1024;

    @Override
    protected long getMemoryLimitBytes() {
        return LIMIT_BYTES;
    }

    @Test
    void chargesTheArraysOfWideTablesAndPausesWithinABatch() {
        List<TableSchema> schemas =
                IntStream.range(2, 42).mapToObj(this::defineWideTable).toList();
        pair.finishWork(Duration.ZERO);
        long[] firstStepBytes = {0};
        long timestamp =
                source.commitChanges(() -> schemas.forEach(schema -> insertWideRows(schema, COLUMNAR_ROW_COUNT)));
        source.setStepListener(
                () -> firstStepBytes[0] = firstStepBytes[0] > 0 ? firstStepBytes[0] : getBufferBytes(pair.follower));

        pair.follower.replayAll();

        assertThat(getBufferBytes(pair.follower))
                .isGreaterThan((long) schemas.size() * COLUMN_COUNT * MIN_COLUMN_BYTES);
        assertThat(firstStepBytes[0]).isBetween(1L << 20, 3L << 20);
        assertThat(pair.follower.getStore().isOverloaded()).isTrue();
        pair.finishWork(Duration.ofMillis(100));
        pair.finishWork(Duration.ofMillis(100));
        assertThat(pair.objectStore.listKeys("")).hasSizeBetween(1, 4);
        for (TestReplica replica : pair.replicas) {
            assertThat(replica.getStore().isOverloaded()).isFalse();
            try (SnapshotPin pin = pair.pinSnapshot(replica, timestamp)) {
                schemas.forEach(schema -> source.assertSnapshot(pin, schema));
            }
        }
    }

    @Test
    void holdsAFewRowsOfWideTablesInAboutTheSizeOfTheirValues() {
        List<TableSchema> schemas =
                IntStream.range(2, 42).mapToObj(this::defineWideTable).toList();
        int rowCount = 5;
        long timestamp = pair.commitChanges(() -> schemas.forEach(schema -> insertWideRows(schema, rowCount)));

        long valueBytes = (long) schemas.size() * rowCount * COLUMN_COUNT * Long.BYTES;
        assertThat(getBufferBytes(pair.follower)).isBetween(valueBytes, 4 * valueBytes);
        assertThat(pair.follower.getStore().isOverloaded()).isFalse();
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            schemas.forEach(schema -> source.assertSnapshot(pin, schema));
            pair.commitChanges(() -> insertWideRows(schemas.getFirst(), COLUMNAR_ROW_COUNT));
            source.assertSnapshot(pin, schemas.getFirst());
        }
    }

    @Test
    void dividesTheDefinitionsOfACheckpointIntoBoundedListings() throws Exception {
        List<TableSchema> schemas =
                IntStream.range(2, 302).mapToObj(this::defineWideTable).toList();
        pair.insertKeys(IntStream.of(1));
        pair.commitCheckpoint();
        pair.follower.restartStore();

        assertThat(pair.objectStore.listKeys(".listing")).hasSizeGreaterThan(2);
        for (String key : pair.objectStore.listKeys(".listing")) {
            assertThat(pair.objectStore.get(key).length).isLessThan(2 << 20);
        }
        schemas.forEach(schema ->
                assertThat(pair.follower.getStore().findSchema(schema.id())).isEqualTo(schema));
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void spillsTheBuffersOfManyTablesInFewJobs() {
        List<TableSchema> schemas = IntStream.range(2, 402)
                .mapToObj(id -> TestSchemas.createSchema(id, DataType.BIGINT))
                .toList();
        schemas.forEach(source::defineTable);
        long timestamp = pair.commitChanges(
                () -> schemas.forEach(schema -> source.insertRow(schema.id(), createRow(1, "created"))));
        pair.clock.advanceTime(Duration.ofSeconds(1));

        pair.follower.doWork();

        assertThat(pair.follower.executor.getTaskCount()).isBetween(1, schemas.size() / 10);
        pair.follower.finishWork(Duration.ZERO);
        assertThat(getBufferBytes(pair.follower)).isZero();
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            schemas.forEach(schema -> source.assertSnapshot(pin, schema));
        }
    }

    @Test
    void buffersSeveralRowsOfEachOfManyTablesWithoutAFlush() {
        int endTableId = 202;
        IntStream.range(2, endTableId).forEach(id -> source.defineTable(TestSchemas.createSchema(id, DataType.BIGINT)));
        for (int key : new int[] {1, 2, 3}) {
            pair.commitChanges(() ->
                    IntStream.range(2, endTableId).forEach(id -> source.insertRow(id, createRow(key, "created"))));
            assertThat(pair.uploader.getStore().isOverloaded()).isFalse();
            pair.finishWork(Duration.ofSeconds(1));
        }
        assertThat(pair.objectStore.listKeys("")).isEmpty();
    }

    @Test
    void bitmapGrowsUnderPinsAndAfterTheAdoptionOfItsFirstRows() {
        pair.insertKeys(IntStream.range(0, 30));
        pair.finishWork(Duration.ZERO);
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        List<SnapshotPin> pins = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            long timestamp = pair.updateKeys(IntStream.of(round % 7));
            pair.replicas.forEach(replica -> pins.add(pair.pinSnapshot(replica, timestamp)));
            pair.finishWork(Duration.ofMillis(300));
        }
        assertThat(pair.follower.getStatistics(TABLE_ID).fileCount()).isEqualTo(1);
        assertThat(pair.follower.getStatistics(TABLE_ID).liveRowCount()).isEqualTo(30);
        pins.forEach(pair::assertSnapshot);
        pins.forEach(SnapshotPin::close);
    }

    @Test
    void pausesAStoreWithoutBuffersOnceOthersHaveOverrunTheBudget() throws Exception {
        List<TableSchema> schemas =
                IntStream.range(2, 42).mapToObj(this::defineWideTable).toList();
        try (SourceStore other = pair.follower.engine.openStore(8, null, StoreListener.NONE)) {
            pair.commitChanges(() -> schemas.forEach(schema -> insertWideRows(schema, COLUMNAR_ROW_COUNT)));
            assertThat(other.isOverloaded()).isTrue();

            pair.follower.finishWork(Duration.ofMillis(100));

            assertThat(other.isOverloaded()).isFalse();
        }
    }

    @Test
    void chargesTheArraysOfAnEncodedBlockUntilItsBufferIsSealed() {
        String value = "x".repeat(200);
        pair.commitChanges(() -> IntStream.range(0, ReplicaPair.BUFFER_ROW_COUNT)
                .forEach(key -> source.insertRow(TABLE_ID, createRow(key, value))));
        long blockBytes = 2048L * value.length();
        assertThat(getBufferBytes(pair.follower)).isGreaterThan(blockBytes);

        pair.insertKeys(IntStream.of(-1));

        assertThat(getBufferBytes(pair.follower)).isLessThan(blockBytes / 2);
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void freesTheHashTablesOfManySmallTables() {
        for (int tableId = 2; tableId < 62; tableId++) {
            int id = tableId;
            source.defineTable(TestSchemas.createSchema(id, DataType.BIGINT));
            pair.commitChanges(() ->
                    IntStream.range(0, 1600).forEach(key -> source.insertRow(id, createRow(key, "created"))));
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pair.finishWork(Duration.ofMillis(100));
        }
        pair.finishDelayedWork();

        for (TestReplica replica : pair.replicas) {
            assertThat(replica.engine.getMemoryUsage().primaryIndexBytes()).isLessThan(LIMIT_BYTES * 2 / 3);
        }
        long timestamp =
                pair.commitChanges(() -> IntStream.range(2, 62).forEach(id -> source.deleteRow(id, createKey(id))));
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            IntStream.range(2, 62).forEach(id -> source.assertSnapshot(pin, source.getSchema(id)));
        }
        pair.follower.restartStore();
        assertThat(pair.follower.engine.getMemoryUsage().primaryIndexBytes()).isLessThan(LIMIT_BYTES * 2 / 3);
    }

    @Test
    void keepsOnlyTheDefinitionOfATableWithoutChanges() {
        TableSchema schema = defineWideTable(2);
        TableSchema altered = TestSchemas.alterSchema(schema, schema.columns());
        pair.insertKeys(IntStream.of(1));
        pair.commitCheckpoint();
        source.defineTable(altered);
        pair.commitCheckpoint();
        pair.follower.restartStore();

        for (TestReplica replica : pair.replicas) {
            assertThat(replica.getStore().findSchema(2)).isEqualTo(altered);
            assertThat(replica.getStatistics(2)).isEqualTo(TableStatistics.createEmpty(2));
            try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
                assertThat(pin.findHistory(2)).isNull();
                source.assertSnapshot(pin, altered);
            }
        }
        long timestamp = pair.commitChanges(() -> source.insertRow(2, createWideRow()));
        pair.commitCheckpoint();
        pair.follower.restartStore();
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            source.assertSnapshot(pin, altered);
        }
    }

    @Test
    void reportsWhenTheReplacedFilesOfPinsExceedTheirShareOfTheHeap() {
        List<SnapshotPin> pins = new ArrayList<>();
        pair.insertKeys(IntStream.range(0, 10));
        while (!pair.uploader.engine.hasExcessPinnedMemory() && pins.size() < 2000) {
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pins.add(pair.pinSnapshot(pair.uploader, pair.getWatermark()));
            pair.updateKeys(IntStream.range(0, 10));
            pair.finishWork(Duration.ofSeconds(16));
        }
        assertThat(pins).hasSizeBetween(20, 1000);

        pins.forEach(SnapshotPin::close);
        pair.finishWork(Duration.ofSeconds(1));

        assertThat(pair.uploader.engine.hasExcessPinnedMemory()).isFalse();
    }

    @Test
    void replacedFilesThatOnlyAJobKeepsRevokeNoSnapshot() {
        int endTableId = 1000;
        IntStream.range(2, endTableId)
                .forEach(tableId -> source.defineTable(TestSchemas.createSchema(tableId, DataType.BIGINT)));
        pair.commitChanges(() -> IntStream.range(2, endTableId)
                .forEach(tableId -> source.insertRow(tableId, ReplicaPair.createRow(1, "created"))));
        pair.commitCheckpoint();
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark());
        IntStream.range(2, endTableId).forEach(pair.uploader.getStore()::dropTable);
        pair.clock.advanceTime(Duration.ofSeconds(3));
        pair.uploader.doWork();
        assertThat(pair.uploader.engine.hasExcessPinnedMemory()).isTrue();

        pin.close();
        pair.clock.advanceTime(Duration.ofSeconds(1));
        pair.uploader.doWork();

        assertThat(pair.uploader.engine.hasExcessPinnedMemory()).isFalse();
    }

    private static long getBufferBytes(TestReplica replica) {
        return replica.engine.getMemoryUsage().writeBufferBytes();
    }

    private TableSchema defineWideTable(int tableId) {
        List<ColumnSchema> columns = IntStream.rangeClosed(1, COLUMN_COUNT)
                .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, id > 1, null))
                .toList();
        TableSchema schema = new TableSchema(tableId, 1, "public", "table_" + tableId, columns, List.of(1));
        source.defineTable(schema);
        return schema;
    }

    private void insertWideRows(TableSchema schema, int rowCount) {
        for (int key = 0; key < rowCount; key++) {
            Map<Integer, String> row = createWideRow();
            row.put(1, Integer.toString(key));
            source.insertRow(schema.id(), row);
        }
    }

    private static Map<Integer, String> createWideRow() {
        Map<Integer, String> row = new HashMap<>();
        IntStream.rangeClosed(1, COLUMN_COUNT).forEach(id -> row.put(id, Integer.toString(id)));
        return row;
    }
}
