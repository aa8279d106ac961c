package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flushes and rewrites wait for young rows to be deleted, within the bounds of memory and of dead rows. */
class WriteAmplificationTest extends ReplicaPairTest {
    @Test
    void buffersBetweenTwoCheckpointsBecomeOneFile() {
        insertBuffers(pair);
        pair.deleteKeys(IntStream.range(0, BUFFER_ROW_COUNT).map(key -> 2 * key));
        pair.advanceHorizons();
        assertThat(pair.objectStore.listKeys(".flush")).isEmpty();

        pair.commitCheckpoint();

        assertThat(pair.objectStore.listKeys(".flush")).hasSize(1);
        assertThat(getStatistics().deadRowCount()).isZero();
        pair.assertSnapshot(pair.getWatermark());
    }

    @Test
    void buffersAboveAnEighthOfTheMemoryAreFlushed(@TempDir Path smallDirectory) {
        try (ReplicaPair small = new ReplicaPair(smallDirectory, 2 << 20)) {
            insertBuffers(small);
            assertThat(small.objectStore.listKeys(".flush")).isNotEmpty();
        }
    }

    @Test
    void deadRowsStayBoundedWhileAllRowsAreYoung() {
        int rowCount = 20 * BUFFER_ROW_COUNT;
        pair.insertKeys(IntStream.range(0, rowCount));
        Random random = new Random(1);
        for (int round = 0; round < 30; round++) {
            pair.updateKeys(random.ints(rowCount / 10, 0, rowCount));
            pair.advanceHorizons();
            pair.commitCheckpoint();
            pair.finishDelayedWork();
            assertThat(getStatistics().deadRowCount()).isLessThanOrEqualTo(rowCount * 2 / 5);
        }
        pair.assertSnapshot(pair.getWatermark());
    }

    private TableStatistics getStatistics() {
        return pair.uploader.getStore().getTableStatistics().getFirst();
    }

    private static void insertBuffers(ReplicaPair replicas) {
        replicas.insertKeys(IntStream.of(-1));
        for (int index = 0; index < 5; index++) {
            replicas.insertKeys(IntStream.range(index * BUFFER_ROW_COUNT, (index + 1) * BUFFER_ROW_COUNT));
            replicas.advanceHorizons();
            replicas.finishWork(Duration.ofSeconds(2));
        }
    }
}
