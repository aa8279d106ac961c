package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.io.Disk;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.fixture.ReplicaPair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of files that are on the disk but never in the page cache. */
class UncachedFileTest {
    private static final int TABLE_ID = ReplicaPair.TABLE_ID;
    private static final int ROW_COUNT = 3 * ReplicaPair.RUN_ROW_COUNT;
    private static final int AMOUNT_COLUMN_ID = 3;
    private static final long[] DELETED_KEYS =
            LongStream.range(0, ROW_COUNT).filter(key -> key % 97 == 0).toArray();

    @TempDir
    private Path directory;

    private ReplicaPair pair;

    @BeforeEach
    void createPair() {
        pair = new ReplicaPair(directory, ReplicaPair.PLENTIFUL_MEMORY_BYTES);
        pair.objectStore.setUncachedDirectory(directory);
        pair.insertKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.deleteKeys(Arrays.stream(DELETED_KEYS).mapToInt(Math::toIntExact));
    }

    @AfterEach
    void closePair() {
        pair.close();
    }

    @Test
    void prefetchFindsTheRowsOfKeysOnTheDisk() {
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.follower.replayAll();
        pair.follower.engine.getBufferPool().evictAllBuffers();
        long timestamp = pair.source.commitChanges(() -> IntStream.range(0, ROW_COUNT)
                .filter(key -> key % 97 == 1)
                .forEach(key -> pair.source.deleteRow(TABLE_ID, ReplicaPair.createKey(key))));
        pair.follower.prefetchEntries(2);
        pair.follower.engine.getBufferPool().evictAllBuffers();
        long loadedBytes = pair.follower.engine.getBufferPool().getLoadedBytes();
        pair.follower.replayAll();
        assertThat(pair.follower.engine.getBufferPool().getLoadedBytes()).isEqualTo(loadedBytes);
        pair.uploader.replayAll();
        pair.assertSnapshot(timestamp);
    }

    @Test
    void filesGetRowCopiesOnlyWhileRequestedColumnsAreReadRepeatedly() {
        scanAndRequestCopies(1);
        assertThat(readsDeletedRowsFromCopies()).isFalse();
        scanAndRequestCopies(2);
        assertThat(readsDeletedRowsFromCopies()).isTrue();
        pair.finishWork(Duration.ofMinutes(11));
        assertThat(readsDeletedRowsFromCopies()).isFalse();
    }

    @Test
    void pageOfARowCopyStaysInThePoolFromItsSecondUse() {
        scanAndRequestCopies(3);
        pair.uploader.engine.getBufferPool().evictAllBuffers();
        assertThat(readDeletedRows()).isZero();
        assertThat(readDeletedRows()).isPositive();
        assertThat(readDeletedRows()).isZero();
    }

    @Test
    void damagedRowCopyIsIgnoredAndWrittenAgain() throws IOException {
        scanAndRequestCopies(3);
        for (Path copy : Disk.LOCAL.listFiles(directory.resolve("uploader"))) {
            Files.write(copy, new byte[(int) Files.size(copy)]);
        }
        assertThat(readsDeletedRowsFromCopies()).isFalse();
        scanAndRequestCopies(0);
        assertThat(readsDeletedRowsFromCopies()).isTrue();
    }

    private void scanAndRequestCopies(int scanCount) {
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark())) {
            pin.findHistory(TABLE_ID).requestRowCopies(List.of(AMOUNT_COLUMN_ID));
            for (int index = 0; index < scanCount; index++) {
                pair.uploader.engine.getBufferPool().evictAllBuffers();
                pair.assertSnapshot(pin);
            }
        }
        pair.finishWork(Duration.ofSeconds(1));
    }

    private boolean readsDeletedRowsFromCopies() {
        pair.uploader.engine.getBufferPool().evictAllBuffers();
        return readDeletedRows() == 0;
    }

    /** Asserts the amounts of the deleted rows, whose ids are their keys. Returns the bytes of columns that this has loaded into the pool. */
    private long readDeletedRows() {
        BufferPool pool = pair.uploader.engine.getBufferPool();
        long loadedBytes = pool.getLoadedBytes() - pool.getUsedBytes(BufferPool.Region.RESERVED);
        VectorBuffer amounts = new VectorBuffer(DataType.ofNumeric(9, 1));
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, pair.getWatermark())) {
            TableHistory history = pin.findHistory(TABLE_ID);
            assertThat(history.tryVisitRows(DELETED_KEYS, (reader, rowIndexes) -> {
                        reader.findColumn(AMOUNT_COLUMN_ID).gather(rowIndexes, 0, rowIndexes.length, amounts);
                        return true;
                    }))
                    .isTrue();
        }
        assertThat(((LongVector) amounts.toVector()).values())
                .startsWith(
                        Arrays.stream(DELETED_KEYS).map(key -> key % 1000 * 10).toArray());
        return pool.getLoadedBytes() - pool.getUsedBytes(BufferPool.Region.RESERVED) - loadedBytes;
    }
}
