package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.WriteCounters;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pin keeps neither the memory of a flushed write buffer nor a second copy of its rows. */
class PinnedBufferTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 3 * BUFFER_ROW_COUNT + 100;

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1500", "1, 1500"})
    void runningScanReadsTheFlushedFileAndTheRowsThatItDropped(int replicaIndex, int deletionCount) {
        TestReplica replica = pair.replicas.get(replicaIndex);
        long spilledBytes = getSpilledBytes();
        try (SnapshotPin pin = pair.pinSnapshot(replica, pair.insertKeys(IntStream.range(0, ROW_COUNT)))) {
            List<RowGroupView> views = pin.getRowGroups(TABLE_ID);
            List<String> expectedRows = SnapshotReader.readRows(views, TestSchemas.PARCEL);
            pair.deleteKeys(new Random(1).ints(0, ROW_COUNT).distinct().limit(deletionCount));
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pair.finishWork(Duration.ofSeconds(3));

            assertThat(replica.engine.getMemoryUsage().writeBufferBytes()).isZero();
            assertThat(pin.getRetainedBytes())
                    .isLessThan(replica.getStatistics(TABLE_ID).fileBytes() * 2 / 5);
            assertThat(getSpilledBytes()).isEqualTo(spilledBytes);
            assertThat(SnapshotReader.readRows(views, TestSchemas.PARCEL)).isEqualTo(expectedRows);

            pair.updateKeys(IntStream.range(0, ROW_COUNT));
            pair.finishDelayedWork();
            pair.commitCheckpoint();
            pair.finishWork(Duration.ofMinutes(2));
            replica.engine.getBufferPool().evictAllBuffers();

            assertThat(replica.engine.getMemoryUsage().spillCacheBytes()).isZero();
            assertThat(getSpilledBytes() > spilledBytes).isEqualTo(deletionCount > 0);
            assertThat(SnapshotReader.readRows(views, TestSchemas.PARCEL)).isEqualTo(expectedRows);
            pair.assertSnapshot(pin);
        }
    }

    @Test
    void closedStoreFreesItsPinnedBuffers() {
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, pair.insertKeys(IntStream.range(0, ROW_COUNT)))) {
            pair.commitCheckpoint();
            pair.follower.restartStore();
            pair.finishWork(Duration.ZERO);

            assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isZero();
            pair.assertSnapshot(pin);
        }
    }

    private static long getSpilledBytes() {
        return WriteCounters.getBytesByKind().getOrDefault("spill_pinned", 0L);
    }
}
