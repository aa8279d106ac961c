package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestSchemas;
import io.livemirror.storage.rowgroup.FileSplitter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The files that a flush or a rewrite makes, where the average size of the stored rows misleads the planner. */
class FileSizeTest extends ReplicaPairTest {
    @Test
    void splitsARewriteThatWouldJoinLargeValuesInOneBlock() throws IOException {
        // The small rows between the values keep each block small.
        String value = "x".repeat(400_000);
        int rowCount = 64 * 512;
        pair.commitChanges(() -> IntStream.range(0, rowCount)
                .forEach(key -> source.insertRow(TABLE_ID, createRow(key, key % 1024 < 2 ? value : "small"))));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.deleteKeys(IntStream.range(0, rowCount).filter(key -> key % 1024 >= 2));
        pair.advanceHorizons();
        boolean[] hasDeleted = {false};
        pair.objectStore.setPutListener(key -> {
            if (key.endsWith(".rewrite") && !hasDeleted[0]) {
                hasDeleted[0] = true;
                pair.deleteKeys(IntStream.of(0, rowCount - 1024));
            }
        });

        pair.finishDelayedWork();
        pair.commitCheckpoint();

        assertThat(pair.objectStore.listKeys(".rewrite")).hasSize(2);
        for (String key : pair.objectStore.listKeys(".rewrite")) {
            assertThat((long) pair.objectStore.get(key).length).isLessThanOrEqualTo(FileSplitter.MAX_BLOCK_BYTES);
        }
        pair.assertSnapshot(pair.getWatermark());
        pair.follower.restartStore();
        assertThat(pair.follower.getStatistics(TABLE_ID).liveRowCount()).isEqualTo(62);
    }

    @Test
    void writesNoCopiesOfALongDefault() {
        int rowCount = 2 * ReplicaPair.BUFFER_ROW_COUNT + 100;
        pair.insertKeys(IntStream.range(0, rowCount));
        pair.finishDelayedWork();
        List<ColumnSchema> columns = new ArrayList<>(TestSchemas.PARCEL.columns());
        columns.add(new ColumnSchema(4, "note", DataType.TEXT, true, "x".repeat(2000)));
        TableSchema altered = TestSchemas.alterSchema(TestSchemas.PARCEL, columns);
        source.defineTable(altered);
        pair.commitChanges(() -> source.insertRow(TABLE_ID, Map.of(1, "-1", 2, "new", 3, "1", 4, "own")));
        long timestamp = pair.deleteKeys(IntStream.range(0, rowCount).filter(key -> key % 4 != 0));

        pair.finishDelayedWork();
        pair.commitCheckpoint();

        assertThat(pair.uploader.getStatistics(TABLE_ID).rewriteCount()).isPositive();
        assertThat(pair.uploader.getStore().getFileBytes()).isLessThan(100_000);
        pair.follower.restartStore();
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            source.assertSnapshot(pin, altered);
        }
    }

    @Test
    void packsTheFilesOfManyTruncations() {
        List<Long> timestamps = new ArrayList<>();
        for (int round = 0; round < 128; round++) {
            int firstKey = round * 10;
            // The truncations of one minute would share a file.
            source.beginTransaction(TimeUnit.MINUTES.toMicros(1));
            source.commitTransaction();
            timestamps.add(pair.commitChanges(() -> {
                source.truncateTable(TABLE_ID);
                IntStream.range(firstKey, firstKey + 10)
                        .forEach(key -> source.insertRow(TABLE_ID, createRow(key, "created")));
            }));
        }

        pair.finishWork(Duration.ofSeconds(1));
        pair.finishWork(Duration.ofSeconds(6));

        assertThat(pair.objectStore.listKeys("")).isNotEmpty().allMatch(key -> key.endsWith(".pack"));
        assertThat(pair.uploader.getStatistics(TABLE_ID).fileCount()).isGreaterThanOrEqualTo(64);
        pair.commitCheckpoint();
        pair.follower.restartStore();
        timestamps.forEach(pair::assertSnapshot);
    }
}
