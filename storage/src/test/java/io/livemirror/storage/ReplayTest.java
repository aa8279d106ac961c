package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The change log's rules, with the expected rows spelled out. */
class ReplayTest extends ReplicaPairTest {
    @Test
    void appliesChangesOfOneTransactionInLogOrder() {
        long timestamp = pair.commitChanges(() -> {
            source.insertRow(TABLE_ID, createRow(1, "first"));
            source.deleteRow(TABLE_ID, createKey(1));
            source.insertRow(TABLE_ID, createRow(1, "second"));
            source.updateRow(TABLE_ID, createKey(1), Map.of(1, "2"));
            source.updateRow(TABLE_ID, createKey(2), Map.of(1, "2", 3, "7.5"));
        });

        assertThat(pair.readRows(timestamp)).containsExactly("2|second|7.5");
        assertThat(pair.uploader.getStore().getAnomalyCount()).isZero();
    }

    @Test
    void completesPartialUpdatesFromFilesBuffersAndTheirOwnSlice() {
        int rowCount = 3 * ReplicaPair.BUFFER_ROW_COUNT + 100;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        Random random = new Random(1);

        long timestamp = pair.commitChanges(() -> {
            for (int index = 0; index < 2000; index++) {
                int key = random.nextInt(random.nextBoolean() ? 20 : rowCount);
                Map<Integer, String> row = Map.of(1, Integer.toString(key), 2 + index % 2, Integer.toString(index));
                source.updateRow(TABLE_ID, createKey(key), row);
            }
        });

        pair.assertSnapshot(timestamp);
    }

    @Test
    void countsEachAnomalyAndRepairsIt() {
        pair.insertKeys(IntStream.of(1));
        long timestamp = pair.commitChanges(() -> {
            source.insertRow(TABLE_ID, createRow(1, "replaced"));
            source.updateRow(TABLE_ID, createKey(2), createRow(2, "inserted"));
            source.deleteRow(TABLE_ID, createKey(3));
        });

        assertThat(pair.readRows(timestamp)).containsExactly("1|replaced|1", "2|inserted|2");
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(3);
    }

    @Test
    void countsADeleteOfAMissingKeyDuringALoadUnlessTheSourceRepeatsChanges() {
        pair.follower.repeatsChangesInLoads = true;
        pair.follower.restartStore();
        pair.commitChanges(() -> {
            source.beginLoad(TABLE_ID);
            source.deleteRow(TABLE_ID, createKey(1));
            source.endLoad(TABLE_ID);
            source.deleteRow(TABLE_ID, createKey(2));
        });
        pair.replicas.forEach(TestReplica::replayAll);

        assertThat(pair.uploader.getStore().getAnomalyCount()).isEqualTo(2);
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(1);
    }

    @Test
    void reportsMissingDataUntilTheTableIsReloaded() {
        long beforeUpdate = pair.insertKeys(IntStream.of(1));
        long afterUpdate =
                pair.commitChanges(() -> source.updateRow(TABLE_ID, createKey(9), Map.of(1, "9", 2, "lost")));
        long duringLoad = pair.commitChanges(() -> source.beginLoad(TABLE_ID));
        pair.insertKeys(IntStream.of(9));
        long afterLoad = pair.commitChanges(() -> source.endLoad(TABLE_ID));

        assertThat(List.of(beforeUpdate, afterUpdate, duringLoad, afterLoad))
                .extracting(this::getState)
                .containsExactly(TableState.READY, TableState.MISSING_DATA, TableState.LOADING, TableState.READY);
        assertThat(pair.readRows(beforeUpdate)).containsExactly("1|created|1");
        assertThat(pair.readRows(afterLoad)).containsExactly("9|created|9");
    }

    private TableState getState(long timestamp) {
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            return pin.getTableState(TABLE_ID);
        }
    }

    @Test
    void altersATableWithoutRewritingItsFiles() {
        pair.insertKeys(IntStream.of(1, 2));
        pair.commitCheckpoint();
        List<String> files = pair.objectStore.listKeys(".flush");
        source.defineTable(TestSchemas.alterSchema(
                TestSchemas.PARCEL,
                List.of(
                        new ColumnSchema(1, "renamed", DataType.BIGINT, false, null),
                        new ColumnSchema(3, "amount", DataType.ofNumeric(30, 4), true, null),
                        new ColumnSchema(4, "priority", DataType.INTEGER, true, "5"))));
        long timestamp = pair.commitChanges(() -> source.updateRow(TABLE_ID, createKey(2), Map.of(1, "3")));

        assertThat(pair.readRows(timestamp)).containsExactly("1|1|5", "3|2|5");
        assertThat(pair.objectStore.listKeys(".flush")).isEqualTo(files);
    }

    @Test
    void keepsADroppedTableForEarlierPinsOnly() {
        long timestamp = pair.insertKeys(IntStream.of(1));
        try (SnapshotPin earlier = pair.pinSnapshot(pair.uploader, timestamp)) {
            source.dropTable(TABLE_ID);
            pair.finishDelayedWork();
            pair.commitCheckpoint();
            pair.assertSnapshot(earlier);
        }
        pair.uploader.restartStore();

        assertThatThrownBy(() -> pair.readRows(timestamp)).hasMessage("the table with id 1 has been dropped");
    }

    @Test
    void refusesPinsOutsideTheReadableTimestamps() {
        long timestamp = pair.insertKeys(IntStream.of(1));
        SourceStore store = pair.uploader.getStore();
        store.advanceHorizon(Long.MAX_VALUE);

        assertThat(store.getHorizon()).isEqualTo(timestamp);
        assertThat(store.pinSnapshot(timestamp - 1)).isNull();
        assertThat(store.pinSnapshot(timestamp + 1)).isNull();
    }

    @Test
    void refusesACommitAtOrBelowTheWatermark() {
        long timestamp = pair.insertKeys(IntStream.of(1));
        BatchHeader header = new BatchHeader(2, 0, false, new long[] {timestamp}, BatchHeader.NO_HEARTBEAT);

        assertThatThrownBy(() -> pair.uploader.getStore().applyBatch(new ChangeBatch(header, List.of())))
                .hasMessageContaining("commitTimestamp=%d is out of order", timestamp);
    }

    @Test
    void readsOneRowGroupForAKeyThatRunsCover() {
        int rowCount = 16 * ReplicaPair.BUFFER_ROW_COUNT;
        long timestamp = pair.insertKeys(IntStream.range(0, rowCount).map(index -> index * 7919 % rowCount));
        pair.finishDelayedWork();
        Batch key = new Batch(new ColumnVector[] {new LongVector(new long[] {12_345}, null)}, 1);

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            List<RowGroupView> found = pin.findRowGroups(TABLE_ID, key);
            assertThat(pin.getRowGroups(TABLE_ID)).hasSize(2);
            assertThat(found).hasSize(1);
            assertThat(SnapshotReader.readRows(found, TestSchemas.PARCEL)).contains("12345|created|345");
        }
    }
}
