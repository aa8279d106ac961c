package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.memory.MetadataBudget;
import io.livemirror.storage.memory.MetadataReservation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose tables, files and bitmaps do not fit the heap fails with an error, and loses nothing. */
class MetadataBudgetTest extends ReplicaPairTest {
    private static final int LIMIT_BYTES = 100_000;
    private static final String REMEDY = "raise the node's memory setting";

    private final MetadataBudget budget = new MetadataBudget(LIMIT_BYTES);
    private TestReplica replica;

    @BeforeEach
    void createReplica(@TempDir Path directory) {
        replica = pair.createReplica(directory, getMemoryLimitBytes(), budget);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void countsBitmapsUntilTheirFilesAreRemoved() {
        int rowCount = 100_000;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.commitCheckpoint();
        replica.restartStore();
        assertThat(budget.getUsedBytes()).isGreaterThan(rowCount / Byte.SIZE);

        long timestamp = pair.commitChanges(() -> source.truncateTable(TABLE_ID));
        replica.replayAll();
        replica.getStore().advanceHorizon(timestamp);
        replica.finishWork(Duration.ofSeconds(1));

        assertThat(budget.getUsedBytes()).isLessThan(rowCount / Byte.SIZE / 2);
    }

    @Test
    void replacedFilesThatAJobKeepsDelayBatchesUntilItEnds() {
        int rowCount = 200_000;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.commitCheckpoint();
        replica.restartStore();
        replica.claimUploads();
        replica.finishWork(Duration.ZERO);
        assertThat(replica.startCheckpoint()).isTrue();
        long timestamp = pair.commitChanges(() -> source.truncateTable(TABLE_ID));
        replica.replayAll();
        replica.getStore().advanceHorizon(timestamp);
        for (int round = 0; round < 2; round++) {
            pair.clock.advanceTime(Duration.ofSeconds(1));
            replica.doWork();
        }
        assertThat(budget.getUsedBytes()).isLessThan(rowCount / Byte.SIZE / 2);

        try (MetadataReservation reservation = new MetadataReservation(budget, _ -> true, _ -> false, () -> false)) {
            int batchRowCount = LIMIT_BYTES * 2 / 3 * Byte.SIZE;
            assertThat(reservation.tryReserve(1, new int[] {TABLE_ID}, batchRowCount))
                    .isFalse();

            replica.finishWork(Duration.ZERO);
            replica.finishWork(Duration.ofSeconds(1));

            assertThat(reservation.tryReserve(1, new int[] {TABLE_ID}, batchRowCount))
                    .isTrue();
        }
    }

    @Test
    void stateChangesAboveTheHorizonDelayBatchesWithoutRows() {
        for (int index = 0; index < 100; index++) {
            source.commitChanges(() -> source.beginLoad(TABLE_ID));
            source.commitChanges(() -> source.endLoad(TABLE_ID));
        }
        replica.finishWork(Duration.ofSeconds(1));
        MetadataReservation reservation = replica.getStore().getMetadataReservation();
        assertThat(reservation.tryReserve(1, new int[] {TABLE_ID}, 0)).isFalse();
        assertThat(reservation.tryReserve(1, new int[0], 0)).isTrue();

        replica.getStore().advanceHorizon(replica.getStore().getWatermark());
        replica.finishWork(Duration.ofSeconds(1));

        assertThat(reservation.tryReserve(1, new int[] {TABLE_ID}, 1)).isTrue();
    }

    @Test
    void dropsEmptyTablesWithoutAllocatingStores() {
        IntStream.range(2, 100)
                .forEach(tableId -> source.defineTable(TestSchemas.createSchema(tableId, DataType.BIGINT)));
        IntStream.range(2, 100).forEach(source::dropTable);

        replica.finishWork(Duration.ZERO);

        assertThat(budget.getUsedBytes()).isZero();
        assertThat(replica.getStore().getTableStatistics()).hasSize(1);
    }

    @Test
    void failsReplayAndRestoresUntilTheReplicaFits() {
        int endTableId = 42;
        for (int tableId = 2; tableId < endTableId; tableId++) {
            source.defineTable(TestSchemas.createSchema(tableId, DataType.BIGINT));
        }
        long timestamp = pair.commitChanges(() -> IntStream.range(TABLE_ID, endTableId)
                .forEach(tableId -> source.insertRow(tableId, ReplicaPair.createRow(1, "created"))));
        pair.commitCheckpoint();

        assertThatThrownBy(() -> replica.finishWork(Duration.ZERO)).hasMessageContaining(REMEDY);
        assertThatThrownBy(replica::restartStore).hasMessageContaining(REMEDY);
        replica.executor.runAllTasks();
        assertThat(budget.getUsedBytes()).isZero();

        IntStream.range(2, endTableId).forEach(source::dropTable);
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        replica.restartStore();
        try (SnapshotPin pin = pair.pinSnapshot(replica, timestamp)) {
            pair.assertSnapshot(pin);
        }
    }
}
