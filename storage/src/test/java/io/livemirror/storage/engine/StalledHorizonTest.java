package io.livemirror.storage.engine;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.DeadVersionCache;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** While another source is down, the horizon stands still and every row version is kept. */
class StalledHorizonTest extends ReplicaPairTest {
    private static final int MAX_SORTED_ROW_COUNT = 1 << 19;
    private static final int HOT_KEY_COUNT = 4;

    @Test
    void boundsEachIndexBuildOfARestoreByItsVersions() {
        long first = pair.insertKeys(IntStream.range(0, 1000));
        pair.advanceHorizons();
        pair.updateKeys(IntStream.range(0, MAX_SORTED_ROW_COUNT + 50_000).map(index -> index % 1000));
        long last = pair.insertKeys(IntStream.range(1000, 1000 + 2 * ReplicaPair.RUN_ROW_COUNT));
        // The cut precedes every build, like a checkpoint that was written while they failed.
        assertThat(pair.uploader.startCheckpoint()).isTrue();
        pair.finishWork(Duration.ZERO);

        pair.follower.restartStore();

        assertThat(Arrays.stream(getVersion(pair.follower).runs()).map(IndexRun::getEntryCount))
                .isNotEmpty()
                .allMatch(entryCount -> entryCount <= MAX_SORTED_ROW_COUNT);
        pair.follower.replayAll();
        pair.assertSnapshot(first);
        pair.assertSnapshot(last);
        pair.assertSnapshot(pair.deleteKeys(IntStream.range(500, 1500)));
    }

    @Test
    void readsTheDeadVersionsOfAReinsertedKeyOnce() {
        pair.insertKeys(IntStream.of(-1));
        pair.advanceHorizons();
        long middle = pair.commitChanges(() -> {
            reinsertHotKeys(1000);
            source.insertRow(TABLE_ID, createRow(0, "visible"));
        });
        pair.commitChanges(() -> {
            source.deleteRow(TABLE_ID, createKey(0));
            reinsertHotKeys(1000);
        });
        pair.insertKeys(IntStream.range(HOT_KEY_COUNT, 2 * ReplicaPair.RUN_ROW_COUNT));
        pair.commitCheckpoint();
        pair.finishWork(Duration.ofSeconds(1));
        IndexRun[] runs = getVersion(pair.uploader).runs();
        long versionCount = Arrays.stream(runs)
                .mapToLong(run -> run.forEachRowId(0, _ -> {}))
                .sum();
        assertThat(versionCount).isEqualTo(2001);
        pair.commitChanges(() -> reinsertHotKeys(1));

        DeadVersionCache cache = ((LocalSourceStore) pair.uploader.getStore())
                .getTables()
                .findTable(TABLE_ID)
                .getDeadVersions();
        long readCount = cache.getReadEntryCount();
        for (int round = 0; round < 10; round++) {
            pair.commitChanges(() -> reinsertHotKeys(1));
        }

        assertThat(cache.getReadEntryCount())
                .isGreaterThanOrEqualTo(versionCount)
                .isEqualTo(readCount);
        assertThat(pair.uploader.getStore().getAnomalyCount()).isZero();
        pair.assertSnapshot(pair.insertKeys(IntStream.range(0, HOT_KEY_COUNT)));
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, middle)) {
            Batch key = new Batch(new ColumnVector[] {new LongVector(new long[] {0}, null)}, 1);
            assertThat(SnapshotReader.readRows(pin.findRowGroups(TABLE_ID, key), source.getSchema(TABLE_ID)))
                    .contains("0|visible|0");
        }
    }

    private void reinsertHotKeys(int roundCount) {
        for (int index = 0; index < roundCount * HOT_KEY_COUNT; index++) {
            source.insertRow(TABLE_ID, createRow(index % HOT_KEY_COUNT, "hot"));
            source.deleteRow(TABLE_ID, createKey(index % HOT_KEY_COUNT));
        }
    }

    private TableVersion getVersion(TestReplica replica) {
        try (Pin pin = (Pin) pair.pinSnapshot(replica, replica.getStore().getWatermark())) {
            return pin.findTable(TABLE_ID);
        }
    }
}
