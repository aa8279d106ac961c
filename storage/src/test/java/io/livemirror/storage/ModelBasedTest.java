package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.fixture.FaultyObjectStore;
import io.livemirror.storage.fixture.ManualClock;
import io.livemirror.storage.fixture.RandomChanges;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSource;
import io.livemirror.storage.memory.MemoryUsage;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.snapshot.TableVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares snapshots of two replicas with an oracle while replay, every kind of background job, horizon moves, pins,
 * uploader changes, object store outages and restarts happen in a seeded random order. Row groups and hashes are tiny, so
 * that merges and collisions are frequent. {@code -Dlivemirror.seedCount=N} runs more seeds.
 */
class ModelBasedTest {
    private static final int STEP_COUNT = 4000;

    @TempDir
    Path directory;

    private final TestSource source = new TestSource();
    private final ManualClock clock = new ManualClock();
    private final FaultyObjectStore objectStore = new FaultyObjectStore();
    private final List<TestReplica> replicas = new ArrayList<>();
    private final List<HeldPin> pins = new ArrayList<>();
    private Random random;
    private RandomChanges changes;
    private boolean isHorizonStalled;
    private int prefetchDistance;
    private boolean truncatesOften;

    private int keyHashBits = 5;
    private boolean hasWideText;
    private int recordFileCount;

    private record HeldPin(SnapshotPin pin, List<TableSchema> schemas) {}

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("livemirror.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracleAtEveryReadableSnapshot(long seed) {
        random = new Random(seed);
        changes = new RandomChanges(source, random);
        changes.truncatesOften = truncatesOften;
        changes.hasWideText = hasWideText;
        for (int index = 0; index < 2; index++) {
            replicas.add(new TestReplica(source, createConfiguration(index), objectStore, clock));
        }
        if (hasWideText) {
            replicas.forEach(TestReplica::simulateLargeFiles);
        }
        replicas.getFirst().claimUploads();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep(replicas.get(random.nextInt(replicas.size())));
        }
        assertFinalState();
    }

    /** Results are installed after the deletes, truncations and jobs of the entries in between. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracleWhenEntriesArePrefetched(long seed) {
        prefetchDistance = 40;
        matchesOracleAtEveryReadableSnapshot(seed);
    }

    /** Each store learns the feature level at another time, so the replicas' floors differ. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracleWithFrequentTruncations(long seed) {
        truncatesOften = true;
        matchesOracleAtEveryReadableSnapshot(seed);
    }

    /** Runs are merged, with and without inline keys. With wider hashes, prefetch settles most keys. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracleWithInlineKeys(long seed) {

        keyHashBits = seed % 2 == 0 ? 5 : 10;
        prefetchDistance = seed % 3 == 0 ? 0 : 40;
        truncatesOften = seed % 5 == 4;
        matchesOracleAtEveryReadableSnapshot(seed);
    }

    /** Each store learns feature level 5 at another time, so files with and without records are merged and adopted. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracleWithRecords(long seed) {
        hasWideText = true;
        keyHashBits = seed % 2 == 0 ? 5 : 10;
        prefetchDistance = seed % 3 == 0 ? 0 : 40;
        matchesOracleAtEveryReadableSnapshot(seed);
        assertThat(recordFileCount).isPositive();
    }

    private StorageConfiguration createConfiguration(int index) {
        long memoryLimitBytes = random.nextBoolean() ? 64 << 20 : 20_000 + random.nextInt(150_000);
        return new StorageConfiguration(
                directory.resolve("spill-" + index),
                memoryLimitBytes,
                32 << random.nextInt(3),
                128 << random.nextInt(3),
                24,
                40 << random.nextInt(4),
                Duration.ofMillis(random.nextInt(2) * 10L),
                keyHashBits);
    }

    private void runStep(TestReplica replica) {

        if (hasWideText && random.nextInt(50) == 0) {
            replica.getStore().enableFeatureLevel5();
        }
        int choice = random.nextInt(1000);
        if (choice < 150) {
            changes.writeTransaction();
        } else if (choice < 220) {
            source.publishWatermark(random.nextBoolean());
        } else if (choice < 360) {
            replica.prefetchEntries(prefetchDistance);
            replica.replayEntries(1 + random.nextInt(12));
        } else if (choice < 560) {
            clock.advanceTime(Duration.ofMillis(random.nextInt(400)));
            replica.doWork();
        } else if (choice < 760) {
            runBackgroundTasks(replica);
        } else if (choice < 840) {
            replica.deliverProposal(random.nextInt(10) == 0);
        } else if (choice < 900) {
            advanceHorizon(replica.getStore());
        } else if (choice < 935) {
            replica.startCheckpoint();
            replica.deleteGarbage();
            replica.engine.getBufferPool().evictAllBuffers();
        } else if (choice < 985) {
            usePins(replica.getStore());
        } else {
            injectEvent(replica);
        }
    }

    private void runBackgroundTasks(TestReplica replica) {
        for (int count = random.nextInt(6); count > 0 && replica.executor.getTaskCount() > 0; count--) {
            replica.executor.runTask(random.nextInt(replica.executor.getTaskCount()));
        }
    }

    private void advanceHorizon(SourceStore store) {
        if (!isHorizonStalled && store.getWatermark() != SourceStore.NO_TIMESTAMP) {
            store.advanceHorizon(store.getWatermark() - random.nextInt(8000));
        }
    }

    private void injectEvent(TestReplica replica) {
        switch (random.nextInt(8)) {
            case 0 -> replica.claimUploads();
            case 1 -> {
                objectStore.setAvailable(true);
                replica.restartStore();
                replicas.get(random.nextInt(replicas.size())).claimUploads();
            }
            case 2 -> changes.alterTable();
            case 3, 4 -> isHorizonStalled = random.nextInt(3) == 0;
            default -> objectStore.setAvailable(random.nextInt(5) != 0);
        }
    }

    private void usePins(SourceStore store) {
        if (!pins.isEmpty() && random.nextBoolean()) {
            HeldPin held = pins.get(random.nextInt(pins.size()));
            source.assertSnapshot(held.pin, held.schemas.get(random.nextInt(held.schemas.size())));
            if (random.nextInt(4) == 0) {
                pins.remove(held);
                held.pin.close();
            }
        } else if (store.getWatermark() != SourceStore.NO_TIMESTAMP) {
            HeldPin held = pinRandomSnapshot(store);
            TableSchema schema = held.schemas.get(random.nextInt(held.schemas.size()));
            source.assertSnapshot(held.pin, schema);
            assertKeyLookup(held.pin, schema);
            assertDeletedRows(store, held.pin, schema.id());
            if (hasWideText) {
                assertRecords(held.pin, schema);
            }
            if (pins.size() < 6 && random.nextBoolean()) {
                pins.add(held);
            } else {
                held.pin.close();
            }
        }
    }

    private HeldPin pinRandomSnapshot(SourceStore store) {
        long timestamp = random.nextLong(Math.max(0, store.getHorizon()), store.getWatermark() + 1);
        timestamp = random.nextBoolean() ? timestamp : Math.max(store.getHorizon(), timestamp / 1000 * 1000);
        return new HeldPin(
                Objects.requireNonNull(store.pinSnapshot(timestamp)),
                RandomChanges.SCHEMAS.stream()
                        .map(schema -> store.findSchema(schema.id()))
                        .toList());
    }

    private void assertKeyLookup(SnapshotPin pin, TableSchema schema) {
        Map<Integer, String> key = changes.createKey(schema.id());
        ColumnVector[] columns = new ColumnVector[key.size()];
        StringBuilder prefix = new StringBuilder();
        for (int index = 0; index < columns.length; index++) {
            DataType type = schema.columns().get(index).type();
            Object value = TextFormat.parseObject(type, key.get(index + 1), ZoneOffset.UTC);
            columns[index] = Values.createVector(type, new Object[] {value}, 1);
            prefix.append(key.get(index + 1).replace(".50", ".5")).append('|');
        }
        List<String> found = SnapshotReader.readRows(pin.findRowGroups(schema.id(), new Batch(columns, 1)), schema);
        assertThat(found)
                .containsAll(source.listExpectedRows(schema, pin.getTimestamp()).stream()
                        .filter(row -> row.startsWith(prefix.toString()))
                        .toList());
    }

    /** The rows that the aggregate cache is told have died are exactly the difference between two snapshots. */
    private void assertDeletedRows(SourceStore store, SnapshotPin earlier, int tableId) {
        try (SnapshotPin later = store.pinSnapshot(store.getWatermark())) {
            TableHistory before = earlier.findHistory(tableId);
            TableHistory after = later.findHistory(tableId);
            if (before == null) {
                assertThat(source.listExpectedRows(source.getSchema(tableId), earlier.getTimestamp()))
                        .isEmpty();
                return;
            }
            before.requestRetention(this, earlier.getTimestamp());
            long[] diedRowIds = LongStream.range(after.getFloorRowId(), before.getEndRowId())
                    .filter(rowId -> before.createVisibilityTest().test(rowId)
                            && !after.createVisibilityTest().test(rowId))
                    .toArray();
            LongStream.Builder reported = LongStream.builder();
            assertThat(after.tryVisitDeletions(
                            earlier.getTimestamp(), later.getTimestamp(), (_, rowId) -> reported.add(rowId)))
                    .isTrue();
            assertThat(reported.build()
                            .filter(rowId -> rowId >= after.getFloorRowId() && rowId < before.getEndRowId())
                            .sorted()
                            .toArray())
                    .isEqualTo(diedRowIds);
            assertThat(after.tryVisitRows(diedRowIds, (_, _) -> true)).isTrue();
        }
    }

    /** The values that the aggregate cache gets for a row id, from records or captured by a prefetch, are those of the columns. */
    private void assertRecords(SnapshotPin pin, TableSchema schema) {
        if (!(pin instanceof Pin storagePin) || storagePin.findTable(schema.id()) == null) {
            return;
        }
        TableVersion table = storagePin.findTable(schema.id());
        table.changes()
                .getRowCopyDemand()
                .recordAdoptedCopy(List.of(schema.columns().getLast().id()));
        for (RowGroup group : table.groups().findOverlapping(0, Long.MAX_VALUE)) {
            recordFileCount += group.getData() instanceof FileData file && file.hasOwnRecords() ? 1 : 0;
        }
        TableHistory history = pin.findHistory(schema.id());
        for (TableHistory.Span span : history.listSpans(history.getFloorRowId(), history.getEndRowId())) {
            int[] rowIndexes = IntStream.range(span.fromRow(), span.toRow()).toArray();
            try (RowGroupReader columns = span.view().openReader()) {
                history.tryVisitRows(
                        Arrays.stream(rowIndexes).mapToLong(span.rowIds()).toArray(), (records, visitedIndexes) -> {
                            for (ColumnSchema column : schema.columns()) {
                                assertThat(readValues(records, column, visitedIndexes))
                                        .isEqualTo(readValues(columns, column, visitedIndexes));
                            }
                            return true;
                        });
            }
        }
    }

    private static List<Object> readValues(RowGroupReader reader, ColumnSchema column, int[] rowIndexes) {
        EncodedColumn stored = reader.findColumn(column.id());
        if (stored == null) {
            return List.of();
        }
        VectorBuffer buffer = new VectorBuffer(stored.getType());
        stored.gather(rowIndexes, 0, rowIndexes.length, buffer);
        return IntStream.range(0, rowIndexes.length)
                .mapToObj(index -> Values.readNullable(stored.getType(), buffer.toVector(), index))
                .map(value -> value instanceof byte[] bytes ? Arrays.toString(bytes) : value)
                .toList();
    }

    private void assertFinalState() {
        objectStore.setAvailable(true);
        long watermark = source.publishWatermark(true);
        replicas.getLast().restartStore();
        for (TestReplica replica : replicas) {
            replica.finishWork(Duration.ofSeconds(1));
            assertThat(replica.getStore().getAnomalyCount()).isEqualTo(source.getAnomalyCount());
            try (SnapshotPin pin = replica.getStore().pinSnapshot(watermark)) {
                RandomChanges.SCHEMAS.forEach(schema -> source.assertSnapshot(pin, source.getSchema(schema.id())));
            }
            replica.getStore().close();
        }
        for (HeldPin held : pins) {
            held.schemas.forEach(schema -> source.assertSnapshot(held.pin, schema));
            held.pin.close();
        }
        for (TestReplica replica : replicas) {
            replica.close();
            MemoryUsage usage = replica.engine.getMemoryUsage();
            assertThat(usage).isEqualTo(new MemoryUsage(usage.limitBytes(), 0, 0, 0));
            assertThat(replica.engine.getBufferPool().getUsedBytes())
                    .as("bytes that are still pinned")
                    .isZero();
        }
    }
}
