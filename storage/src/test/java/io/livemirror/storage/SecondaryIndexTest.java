package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.fixture.FaultyObjectStore;
import io.livemirror.storage.fixture.ManualClock;
import io.livemirror.storage.fixture.ManualExecutor;
import io.livemirror.storage.fixture.RandomChanges;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares lookups with scans of the same pins while changes, flushes, rewrites, schema changes and index jobs run in a seeded order. */
class SecondaryIndexTest {
    @TempDir
    Path directory;

    private final TestSource source = new TestSource();
    private final ManualClock clock = new ManualClock();
    private final ManualExecutor indexJobs = new ManualExecutor();
    private Random random;
    private int prunedLookupCount;

    private record HeldPin(SnapshotPin pin, TableSchema schema) {}

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void findsEveryMatchingRow(long seed) {
        random = new Random(seed);
        RandomChanges changes = new RandomChanges(source, random);
        FaultyObjectStore objectStore = new FaultyObjectStore();
        List<TestReplica> replicas = IntStream.range(0, 2)
                .mapToObj(index -> new TestReplica(
                        source,
                        new StorageConfiguration(
                                directory.resolve("spill-" + index),
                                64 << 20,
                                32 << index,
                                256,
                                24 << seed,
                                80,
                                Duration.ZERO,
                                5),
                        objectStore,
                        clock))
                .toList();
        replicas.getFirst().claimUploads();
        IndexResources resources = new IndexResources(indexJobs, 8 << seed, seed % 2 * 8192);
        List<HeldPin> pins = new ArrayList<>();
        for (int step = 0; step < 500; step++) {
            TestReplica replica = replicas.get(random.nextInt(2));
            changes.writeTransaction();
            if (random.nextInt(60) == 0) {
                changes.alterTable();
            }
            source.publishWatermark(true);
            replica.replayAll();
            SourceStore store = replica.getStore();
            store.advanceHorizon(store.getWatermark() - random.nextInt(8000));
            if (random.nextInt(8) == 0) {
                replica.finishWork(Duration.ofSeconds(3));
            }
            store.maintainIndexes(
                    RandomChanges.SCHEMAS.stream()
                            .flatMap(schema -> listIndexes(store.findSchema(schema.id())).stream())
                            .toList(),
                    resources);
            while (indexJobs.getTaskCount() > random.nextInt(5)) {
                indexJobs.runTask(random.nextInt(indexJobs.getTaskCount()));
            }
            pins.add(new HeldPin(
                    store.pinSnapshot(random.nextLong(Math.max(0, store.getHorizon()), store.getWatermark() + 1)),
                    store.findSchema(changes.chooseTableId())));
            compareLookups(pins.getLast());
            if (pins.size() > 12) {
                HeldPin old = pins.remove(random.nextInt(pins.size()));
                compareLookups(old);
                old.pin.close();
            }
        }
        pins.forEach(held -> held.pin.close());
        replicas.forEach(TestReplica::close);
        assertThat(prunedLookupCount).isGreaterThan(500);
    }

    private static List<IndexedColumns> listIndexes(TableSchema schema) {
        int lastId = schema.columns().getLast().id();
        int otherId = schema.columns().get(schema.keyColumnIds().size()).id();
        return Stream.of(List.of(1), List.of(lastId), List.of(otherId, 1))
                .map(ids -> new IndexedColumns(schema, ids))
                .toList();
    }

    private void compareLookups(HeldPin held) {
        List<RowGroupView> views = held.pin.getRowGroups(held.schema.id());
        List<String> rows = SnapshotReader.readRows(views, held.schema);
        for (RowGroupView view : views) {
            int[] rowIndex = {SnapshotReader.readVisibility(view).nextSetBit(random.nextInt(view.getRowCount()))};
            if (rowIndex[0] < 0) {
                continue;
            }
            Function<Integer, ColumnVector> values = id -> SnapshotReader.readColumn(
                    view, held.schema.columns().get(held.schema.findColumnIndex(id)), rowIndex);
            long rowId = view.getRowIds(rowIndex)[0];
            checkViews(
                    held.pin.findRowGroups(
                            held.schema.id(),
                            new Batch(
                                    held.schema.keyColumnIds().stream()
                                            .map(values)
                                            .toArray(ColumnVector[]::new),
                                    1)),
                    rowId,
                    rows,
                    held.schema);
            for (IndexedColumns index : listIndexes(held.schema)) {
                Map<Integer, ColumnCondition> conditions = new HashMap<>();
                for (int id : index.columnIds()
                        .subList(0, 1 + random.nextInt(index.columnIds().size()))) {
                    if (!values.apply(id).isNull(0)) {
                        conditions.put(id, new ColumnCondition.OneOf(values.apply(id), 1));
                    }
                }
                List<RowGroupView> found = held.pin.findIndexedRows(held.schema, conditions);
                if (found != null) {
                    prunedLookupCount += checkViews(found, rowId, rows, held.schema) < rows.size() / 2 ? 1 : 0;
                }
            }
        }
    }

    private static int checkViews(
            List<RowGroupView> found, long expectedRowId, List<String> allRows, TableSchema schema) {
        assertThat(found.stream()
                        .flatMapToLong(view -> Arrays.stream(view.getRowIds(
                                SnapshotReader.readVisibility(view).stream().toArray())))
                        .toArray())
                .contains(expectedRowId)
                .isSorted()
                .doesNotHaveDuplicates();
        List<String> foundRows = SnapshotReader.readRows(found, schema);
        assertThat(Set.copyOf(allRows).containsAll(foundRows)).isTrue();
        return foundRows.size();
    }
}
