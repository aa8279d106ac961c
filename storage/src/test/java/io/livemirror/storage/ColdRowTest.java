package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.TABLE_ID;
import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.snapshot.Pin;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of wide rows that are not in memory. */
class ColdRowTest {
    private static final int ROW_COUNT = 2 * ReplicaPair.RUN_ROW_COUNT;
    private static final int AMOUNT_COLUMN_ID = 3;
    /** They are also the ids of their rows. */
    private static final int[] CHANGED_KEYS =
            IntStream.range(0, 100).map(index -> 37 * index).toArray();

    private ReplicaPair pair;

    @BeforeEach
    void createPair(@TempDir Path directory) {
        pair = new ReplicaPair(directory, ReplicaPair.PLENTIFUL_MEMORY_BYTES);
    }

    @AfterEach
    void closePair() {
        pair.close();
    }

    @ParameterizedTest
    @CsvSource({"false, true, 3", "true, false, 3", "true, true, 4"})
    void filesHaveVersion4OnlyAtFeatureLevel5AndBeyondMemory(
            boolean hasLevel5, boolean exceedsMemory, int expectedVersion) throws IOException {
        if (exceedsMemory) {
            pair.uploader.simulateLargeFiles();
        }
        loadRows(hasLevel5, 0, ROW_COUNT);

        assertThat(readFiles().values())
                .isNotEmpty()
                .allMatch(content -> content[content.length - 2 * Integer.BYTES] == expectedVersion);
    }

    @Test
    void replayAndAggregatesReadNothingAfterThePrefetch() throws IOException {
        pair.uploader.simulateLargeFiles();
        // The later file is too large to be merged with the first, whose rows are then not recent.
        loadRows(true, 0, ROW_COUNT);
        loadRows(true, ROW_COUNT, 3 * ROW_COUNT);
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.follower.finishWork(Duration.ZERO);
        try (Pin pin = (Pin) pair.pinSnapshot(pair.follower, pair.getWatermark())) {
            pin.findTable(TABLE_ID).changes().getRowCopyDemand().recordAdoptedCopy(List.of(AMOUNT_COLUMN_ID));
            pin.findHistory(TABLE_ID).requestRetention(this, pin.getTimestamp());
        }
        pair.follower.engine.getBufferPool().evictAllBuffers();
        long timestamp =
                pair.source.commitChanges(() -> Arrays.stream(CHANGED_KEYS).forEach(key -> {
                    if (key % 2 == 0) {
                        pair.source.deleteRow(TABLE_ID, createKey(key));
                    } else {
                        pair.source.updateRow(
                                TABLE_ID, createKey(key), Map.of(1, Integer.toString(key), AMOUNT_COLUMN_ID, "7"));
                    }
                }));

        pair.follower.prefetchEntries(100);
        Map<String, byte[]> files = readFiles();
        for (var file : files.entrySet()) {
            pair.objectStore.put(file.getKey(), MemorySegment.ofArray(new byte[file.getValue().length]));
        }
        pair.follower.replayAll();

        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            VectorBuffer amounts = new VectorBuffer(DataType.ofNumeric(9, 1));
            pin.findHistory(TABLE_ID)
                    .tryVisitRows(Arrays.stream(CHANGED_KEYS).asLongStream().toArray(), (reader, rowIndexes) -> {
                        reader.findColumn(AMOUNT_COLUMN_ID).gather(rowIndexes, 0, rowIndexes.length, amounts);
                        return true;
                    });
            assertThat(((LongVector) amounts.toVector()).values())
                    .startsWith(Arrays.stream(CHANGED_KEYS)
                            .mapToLong(key -> key % 1000 * 10L)
                            .toArray());
            for (var file : files.entrySet()) {
                pair.objectStore.put(file.getKey(), MemorySegment.ofArray(file.getValue()));
            }
            pair.assertSnapshot(pin);
        }
    }

    private void loadRows(boolean hasLevel5, int firstKey, int endKey) {
        if (hasLevel5) {
            pair.uploader.getStore().enableFeatureLevel5();
        }
        pair.commitChanges(() -> IntStream.range(firstKey, endKey)
                .forEach(
                        key -> pair.source.insertRow(TABLE_ID, ReplicaPair.createRow(key, ("text " + key).repeat(8)))));
        pair.finishDelayedWork();
    }

    private Map<String, byte[]> readFiles() throws IOException {
        Map<String, byte[]> contentsByKey = new HashMap<>();
        for (String suffix : List.of(".flush", ".rewrite")) {
            for (String key : pair.objectStore.listKeys(suffix)) {
                contentsByKey.put(key, pair.objectStore.get(key));
            }
        }
        return contentsByKey;
    }
}
