package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.TestSchemas;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted follower replays changes to rows of a uuid table that are in index runs with inline keys. */
class ColdKeyTest {
    private static final TableSchema SCHEMA = TestSchemas.createSchema(2, DataType.UUID);
    private static final int ROW_COUNT = 2 * ReplicaPair.RUN_ROW_COUNT;

    private ReplicaPair pair;

    @BeforeEach
    void loadTable(@TempDir Path directory) {
        pair = new ReplicaPair(directory, 16 << 20);
        pair.source.defineTable(SCHEMA);
        pair.commitChanges(() -> IntStream.range(0, ROW_COUNT)
                .forEach(key -> pair.source.insertRow(SCHEMA.id(), createRow(key, "old"))));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
    }

    @AfterEach
    void closeReplicas() {
        pair.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesColdRowsWithoutReadingTheirFiles(boolean prefetches) throws IOException {
        pair.follower.restartStore();
        pair.follower.finishWork(Duration.ZERO);
        pair.follower.engine.getBufferPool().evictAllBuffers();
        Map<String, byte[]> contentsByKey = new HashMap<>();
        for (String key : pair.objectStore.listKeys(".flush")) {
            contentsByKey.put(key, pair.objectStore.get(key));
            pair.objectStore.put(key, MemorySegment.ofArray(new byte[contentsByKey.get(key).length]));
        }
        long timestamp = changeColdRows();
        pair.follower.prefetchEntries(prefetches ? 100 : 0);
        pair.follower.replayAll();

        assertThat(contentsByKey).isNotEmpty();
        for (var entry : contentsByKey.entrySet()) {
            pair.objectStore.put(entry.getKey(), MemorySegment.ofArray(entry.getValue()));
        }
        assertFollower(timestamp);
    }

    @Test
    void rebuildsARunAfterReplayHasFoundADamagedPage() throws IOException {
        pair.objectStore.overwriteBytes(pair.objectStore.listKeys(".index").getFirst(), 50_000, 8);
        pair.follower.restartStore();
        long timestamp = changeColdRows();
        assertThatThrownBy(pair.follower::replayAll).isInstanceOf(UnreadableFileException.class);

        pair.follower.restartStore();
        pair.follower.replayAll();
        assertFollower(timestamp);
    }

    private long changeColdRows() {
        return pair.source.commitChanges(() -> {
            for (int key = -100; key < ReplicaPair.RUN_ROW_COUNT; key += 10) {
                pair.source.insertRow(SCHEMA.id(), createRow(key, "inserted again"));
                pair.source.updateRow(SCHEMA.id(), Map.of(1, formatKey(key + 1)), createRow(key + 1, "updated"));
                pair.source.deleteRow(SCHEMA.id(), Map.of(1, formatKey(key + 2)));
            }
        });
    }

    private void assertFollower(long timestamp) {
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, timestamp)) {
            pair.source.assertSnapshot(pin, SCHEMA);
        }
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(pair.source.getAnomalyCount());
    }

    private static String formatKey(int key) {
        return UUID.nameUUIDFromBytes(Integer.toString(key).getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private static Map<Integer, String> createRow(int key, String status) {
        return Map.of(1, formatKey(key), 2, status, 3, "1");
    }
}
