package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leased snapshot keeps its columns and tables through flushes, takeovers and restores. */
class DefinitionRetentionTest extends ReplicaPairTest {
    /** Drops {@code status} and changes the scale of {@code amount}. */
    private static final TableSchema ALTERED = TestSchemas.alterSchema(
            TestSchemas.PARCEL,
            List.of(
                    TestSchemas.PARCEL.columns().getFirst(),
                    new ColumnSchema(3, "amount", DataType.ofNumeric(30, 4), true, null)));

    @Test
    void filesKeepDroppedAndRetypedColumnsUntilTheLeaseEnds() {
        long timestamp = pair.insertKeys(IntStream.range(0, 10));
        List<String> expectedRows = source.listExpectedRows(TestSchemas.PARCEL, timestamp);
        leaseSnapshot(timestamp);
        source.defineTable(ALTERED);
        insertAlteredRow(100);
        finishWorkAtTheSameHorizon();
        pair.commitCheckpoint();
        assertRows(timestamp, expectedRows);

        // The restored uploader would merge the small file into the next one.
        pair.uploader.restartStore();
        leaseSnapshot(timestamp);
        pair.uploader.claimUploads();
        insertAlteredRow(101);
        finishWorkAtTheSameHorizon();
        pair.commitCheckpoint();
        assertRows(timestamp, expectedRows);

        pair.replicas.forEach(replica -> replica.getStore().setLeasedRange(LeasedRange.EMPTY));
        pair.finishDelayedWork();
        long lastTimestamp = insertAlteredRow(102);
        pair.commitCheckpoint();
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, lastTimestamp);
                RowGroupReader reader = pin.getRowGroups(TABLE_ID).getFirst().openReader()) {
            assertThat(reader.findColumn(2)).isNull();
        }
    }

    @Test
    void fileOfAnotherUploaderIsCopiedWithItsOwnColumns() {
        long timestamp = pair.insertKeys(IntStream.range(0, 3 * ReplicaPair.BUFFER_ROW_COUNT));
        List<String> expectedRows = source.listExpectedRows(TestSchemas.PARCEL, timestamp);
        pair.finishDelayedWork();
        assertThat(pair.objectStore.listKeys(".flush")).isNotEmpty();
        leaseSnapshot(timestamp);
        source.defineTable(ALTERED);
        pair.follower.claimUploads();
        finishWorkAtTheSameHorizon();
        assertThat(pair.follower.startCheckpoint()).isTrue();
        finishWorkAtTheSameHorizon();

        assertRows(timestamp, expectedRows);
    }

    @Test
    void droppedTableStaysInCheckpointsUntilTheLeaseEnds() {
        long timestamp = pair.insertKeys(IntStream.range(0, 100));
        List<String> expectedRows = source.listExpectedRows(TestSchemas.PARCEL, timestamp);
        leaseSnapshot(timestamp);
        source.dropTable(TABLE_ID);
        finishWorkAtTheSameHorizon();
        pair.commitCheckpoint();
        pair.uploader.restartStore();
        leaseSnapshot(timestamp);
        pair.uploader.getStore().dropTablesExcept(Set.of());
        finishWorkAtTheSameHorizon();

        assertRows(timestamp, expectedRows);
        assertThat(pair.uploader.getStore().getTableStatistics()).isEmpty();

        // A lease that began after the drop retains nothing.
        pair.uploader.getStore().setLeasedRange(new LeasedRange(timestamp + 1, timestamp + 1));
        finishWorkAtTheSameHorizon();
        assertThatThrownBy(() -> pair.readRows(timestamp))
                .isInstanceOfSatisfying(
                        LivemirrorException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }

    private void leaseSnapshot(long timestamp) {
        pair.replicas.forEach(replica -> replica.getStore().setLeasedRange(new LeasedRange(timestamp, timestamp)));
    }

    private long insertAlteredRow(int key) {
        return pair.commitChanges(() -> source.insertRow(TABLE_ID, Map.of(1, Integer.toString(key), 3, "0.0001")));
    }

    private void finishWorkAtTheSameHorizon() {
        for (int round = 0; round < 3; round++) {
            pair.finishWork(Duration.ofSeconds(6));
        }
    }

    private void assertRows(long timestamp, List<String> expectedRows) {
        for (TestReplica replica : pair.replicas) {
            try (SnapshotPin pin = pair.pinSnapshot(replica, timestamp)) {
                assertThat(SnapshotReader.readRows(pin.getRowGroups(TABLE_ID), TestSchemas.PARCEL))
                        .isEqualTo(expectedRows);
            }
        }
    }
}
