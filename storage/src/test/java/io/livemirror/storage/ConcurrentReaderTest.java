package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.Disk;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.LongVector;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.fixture.ManualClock;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestSchemas;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Readers pin and scan without a lock while the replay thread deletes, collects garbage right behind its watermark, spills
 * and swaps row groups. Each transaction adds 1 to one row, so the snapshot at T has a fixed row count and sums to T.
 */
class ConcurrentReaderTest {
    private static final TableSchema SCHEMA = TestSchemas.PARCEL;
    private static final int AMOUNT_INDEX = SCHEMA.findColumnIndex("amount");
    private static final int ROW_COUNT = 6000;
    private static final int MIN_TRANSACTION_COUNT = 600_000;
    private static final int MIN_SCAN_COUNT = 2000;

    private final ManualClock clock = new ManualClock();
    private final AtomicInteger scanCount = new AtomicInteger();
    private volatile boolean isWriting = true;
    private SourceStore store;

    @Test
    void seesExactlyItsSnapshot(@TempDir Path directory) throws Exception {
        StorageConfiguration configuration =
                new StorageConfiguration(directory, 1 << 20, 4096, 8192, 2048, 3000, Duration.ZERO, 48);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            StorageEngine engine =
                    new LocalStorageEngine(configuration, Disk.LOCAL, new MemoryObjectStore(), clock, threads);
            store = engine.openStore(1, null, new IgnoringListener());
            store.defineTable(SCHEMA);
            store.setUploadTerm(1);
            List<Future<?>> readers = IntStream.range(0, 3)
                    .<Future<?>>mapToObj(seed -> threads.submit(() -> readSnapshots(new Random(seed))))
                    .toList();
            try {
                writeTransactions(readers);
            } finally {
                isWriting = false;
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
            assertThat(store.getAnomalyCount()).isZero();
            assertThat(store.getTableStatistics().getFirst().flushedBytes()).isPositive();
            store.close();
            engine.close();
        }
    }

    private void writeTransactions(List<Future<?>> readers) {
        ChangeBatchBuilder builder = new ChangeBatchBuilder(
                0,
                (_, encoded) -> store.applyBatch(ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (_, _) -> SCHEMA)));
        ChangeRow row = new ChangeRow(SCHEMA);
        builder.beginTransaction(1, 0);
        for (int key = 0; key < ROW_COUNT; key++) {
            row.setLong(0, key);
            row.setLong(AMOUNT_INDEX, 0);
            builder.insert(row);
        }
        builder.commit();
        Random random = new Random(9);
        long[] amounts = new long[ROW_COUNT];
        for (long timestamp = 1; timestamp < MIN_TRANSACTION_COUNT || scanCount.get() < MIN_SCAN_COUNT; timestamp++) {
            int key = random.nextInt(random.nextBoolean() ? 20 : ROW_COUNT);
            row.setLong(0, key);
            row.setLong(AMOUNT_INDEX, ++amounts[key]);
            builder.beginTransaction(timestamp + 1, timestamp);
            builder.update(row);
            builder.commit();
            if (random.nextInt(50) == 0) {
                builder.flush();
                runMaintenance(timestamp, random);
                if (readers.stream().anyMatch(Future::isDone)) {
                    return;
                }
            }
        }
    }

    private void runMaintenance(long watermark, Random random) {
        store.advanceWatermark(watermark);
        store.advanceHorizon(watermark - random.nextInt(300));
        clock.advanceTime(Duration.ofMillis(100));
        store.doWork();
        if (random.nextInt(500) == 0) {
            store.startCheckpoint();
        }
    }

    private void readSnapshots(Random random) {
        while (isWriting) {
            long timestamp = store.getWatermark() - random.nextInt(100);
            try (SnapshotPin pin = timestamp < 0 ? null : store.pinSnapshot(timestamp)) {
                // Repeated scans let the horizon pass the pin.
                for (int count = random.nextInt(20) == 0 ? 50 : 1; pin != null && count > 0; count--) {
                    assertTotals(pin);
                    scanCount.incrementAndGet();
                }
            }
        }
    }

    private static void assertTotals(SnapshotPin pin) {
        long rowCount = 0;
        long sum = 0;
        for (RowGroupView view : pin.getRowGroups(SCHEMA.id())) {
            int[] rowIndexes = SnapshotReader.readVisibility(view).stream().toArray();
            LongVector amounts = (LongVector)
                    SnapshotReader.readColumn(view, SCHEMA.columns().get(AMOUNT_INDEX), rowIndexes);
            rowCount += rowIndexes.length;
            sum += Arrays.stream(amounts.values(), 0, rowIndexes.length).sum();
        }
        assertThat(new long[] {rowCount, sum}).containsExactly(ROW_COUNT, pin.getTimestamp());
    }

    private static final class IgnoringListener implements StoreListener {
        @Override
        public void onWorkAvailable() {}

        @Override
        public void onFilesUploaded(long uploadTerm, byte[] announcement) {}

        @Override
        public void onCheckpointWritten(long uploadTerm, String checkpointName) {}

        @Override
        public void onCheckpointFailed(long uploadTerm, IOException cause) {}
    }
}
