package io.livemirror.workload.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.livemirror.core.io.Disk;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.engine.LocalStorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Measures the decoding and replay of updates to 1 of 201 columns of random rows. Argument: the number of rows. With {@code -DlongValueBytes=N}, one row in 1,000 has a value of that length. */
public final class PartialUpdateBenchmark implements StoreListener {
    private static final int LONG_VALUE_BYTES = Integer.getInteger("longValueBytes", 0);
    private static final int COLUMN_COUNT = 201;
    private static final int BATCH_CHANGE_COUNT = 1000;
    private static final int REPORT_BATCH_COUNT = 50;
    private static final TableSchema SCHEMA = new TableSchema(
            1,
            1,
            "public",
            "wide",
            IntStream.range(0, COLUMN_COUNT)
                    .mapToObj(id ->
                            new ColumnSchema(id, "c" + id, isText(id) ? DataType.TEXT : DataType.BIGINT, id > 0, null))
                    .toList(),
            List.of(0));

    private final Random random = new Random(1);
    private final ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, encoded) -> replayBatch(encoded));
    private final SourceStore store;
    private long timestamp;
    private long replayNanos;

    private PartialUpdateBenchmark(StorageEngine engine) throws IOException {
        store = engine.openStore(1, null, this);
        store.defineTable(SCHEMA);
        store.setUploadTerm(1);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("partial-update-benchmark");
        try (StorageEngine engine = new LocalStorageEngine(
                StorageConfiguration.createDefault(directory.resolve("spill"), 1 << 30),
                Disk.LOCAL,
                new DirectoryObjectStore(directory.resolve("objects")),
                Clock.SYSTEM,
                Runnable::run)) {
            new PartialUpdateBenchmark(engine).run(Integer.parseInt(arguments[0]));
        } finally {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    private static boolean isText(int columnIndex) {
        return columnIndex > COLUMN_COUNT / 2;
    }

    private void run(int rowCount) {
        ChangeRow row = new ChangeRow(SCHEMA);
        for (int firstKey = 0; firstKey < rowCount; firstKey += BATCH_CHANGE_COUNT) {
            commitChanges(IntStream.range(firstKey, firstKey + BATCH_CHANGE_COUNT), row, COLUMN_COUNT);
        }
        for (int reportIndex = 0; reportIndex < 4; reportIndex++) {
            replayNanos = 0;
            for (int batchIndex = 0; batchIndex < REPORT_BATCH_COUNT; batchIndex++) {
                commitChanges(random.ints(BATCH_CHANGE_COUNT, 0, rowCount), new ChangeRow(SCHEMA), 2);
            }
            System.out.printf(
                    "%.1f microseconds per update%n", replayNanos / 1e3 / REPORT_BATCH_COUNT / BATCH_CHANGE_COUNT);
        }
    }

    /** Inserts complete rows, or updates only the first {@code columnCount} columns. */
    private void commitChanges(IntStream keys, ChangeRow row, int columnCount) {
        timestamp++;
        builder.beginTransaction(timestamp, timestamp);
        keys.forEach(key -> {
            row.setLong(0, key);
            for (int columnIndex = 1; columnIndex < columnCount; columnIndex++) {
                int value = random.nextInt(1000 * (1 + columnIndex % 100));
                if (isText(columnIndex)) {
                    boolean isLong = LONG_VALUE_BYTES > 0 && key % 1000 == 0 && columnIndex == COLUMN_COUNT - 1;
                    byte[] text = (isLong ? "v".repeat(LONG_VALUE_BYTES) : "v" + value).getBytes(US_ASCII);
                    row.setBytes(columnIndex, text, 0, text.length);
                } else {
                    row.setLong(columnIndex, value);
                }
            }
            if (columnCount == COLUMN_COUNT) {
                builder.insert(row);
            } else {
                builder.update(row);
            }
        });
        builder.commit();
        builder.heartbeat(timestamp);
        store.advanceWatermark(timestamp);
        store.advanceHorizon(timestamp);
        while (store.doWork()) {
            // Each call is one bounded step.
        }
    }

    private void replayBatch(byte[] encoded) {
        replayNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        store.applyBatch(ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (id, _) -> store.findSchema(id)));
        replayNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void onWorkAvailable() {}

    @Override
    public void onFilesUploaded(long uploadTerm, byte[] announcement) {}

    @Override
    public void onCheckpointWritten(long uploadTerm, String checkpointName) {}

    @Override
    public void onCheckpointFailed(long uploadTerm, IOException cause) {
        throw new UncheckedIOException(cause);
    }
}
