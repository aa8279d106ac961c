package io.livemirror.execution.aggregate;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.LocalFile;
import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.And;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.operator.BlockingOperator;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.TableScans;
import io.livemirror.execution.scan.ThreadedContext;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of parcels in real storage, on one thread and in simulated time, with the duties that the log has in production. */
final class ParcelStore implements StoreListener, Clock, AutoCloseable {
    static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT, DataType.INTEGER, DataType.TIMESTAMPTZ);
    static final TableSchema SCHEMA = new TableSchema(
            1,
            1,
            "public",
            "parcel",
            IntStream.range(0, TYPES.size())
                    .mapToObj(id -> new ColumnSchema(id, "c" + id, TYPES.get(id), id > 0, null))
                    .toList(),
            List.of(0));

    private static final List<String> STATUSES = List.of("created", "sorted", "in_transit", "delivered");

    /** The loaded rows have one time per this interval on average, so a moving bound passes 40 a second at any size. */
    private static final long LOADED_ROW_INTERVAL_MICROS = 25_000;

    private static final int HOT_KEY_COUNT = 20_000;

    final SourceStore store;
    final Random random = new Random(1);
    long nowMicros = 1_800_000_000_000_000L;
    long keyCount;
    long dataBytes;
    long metadataBytes;
    long checkpointCount;

    /** If set, every read counts as one of the disk. Its direct read of this file fails, so it falls back to the object. */
    LocalFile missingFile;

    /** Runs each step of the replay thread. */
    Consumer<Runnable> stepRunner = Runnable::run;

    Consumer<Runnable> taskRunner = Runnable::run;

    final StorageEngine engine;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final ChangeRow row = new ChangeRow(SCHEMA);
    private final ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, encoded) -> applyBatch(encoded));
    private long sequence;
    private boolean isCheckpointDue;
    private boolean hasWork;

    ParcelStore(Path directory, int fileRowCount) throws IOException {
        var configuration = new StorageConfiguration(
                directory, 4L << 30, fileRowCount, fileRowCount, 1 << 14, 1 << 22, Duration.ofMillis(2500), 48);
        engine = new LocalStorageEngine(configuration, Disk.LOCAL, new CountingStore(), this, tasks::add);
        store = engine.openStore(1, null, this);
        store.defineTable(SCHEMA);
        store.setUploadTerm(1);
    }

    void loadRows(long rowCount) {
        while (keyCount < rowCount) {
            commitChanges(50_000, () -> {
                for (int count = 0; count < 1024; count++) {
                    builder.insert(
                            fillRow(keyCount++, nowMicros - random.nextLong(rowCount * LOADED_ROW_INTERVAL_MICROS)));
                }
            });
        }
    }

    /** Updates the newest keys, and with a tenth of the changes any key. */
    void updateRows(long elapsedMicros, int changeCount) {
        commitChanges(elapsedMicros, () -> {
            for (int count = 0; count < changeCount; count++) {
                long age = random.nextLong(count % 10 == 0 ? keyCount : Math.min(keyCount, HOT_KEY_COUNT));
                fillRow(keyCount - 1 - age, nowMicros);
                builder.update(row, row);
            }
        });
    }

    void truncateRows() {
        commitChanges(1000, () -> builder.truncate(SCHEMA));
        keyCount = 0;
    }

    private ChangeRow fillRow(long key, long timeMicros) {
        row.setLong(0, key);
        row.setText(1, STATUSES.get(random.nextInt(STATUSES.size())));
        row.setLong(2, random.nextInt(500));
        row.setLong(3, timeMicros);
        return row;
    }

    private void commitChanges(long elapsedMicros, Runnable changes) {
        isCheckpointDue |= (nowMicros + elapsedMicros) / 10_000_000 > nowMicros / 10_000_000;
        nowMicros += elapsedMicros;
        builder.beginTransaction(++sequence, nowMicros);
        changes.run();
        builder.commit();
        builder.flush();
        store.advanceWatermark(nowMicros);
        store.advanceHorizon(nowMicros - 500_000);
        if (isCheckpointDue) {
            stepRunner.accept(() -> isCheckpointDue = !store.startCheckpoint());
        }
        do {
            runTasks();
            stepRunner.accept(() -> hasWork = store.doWork());
        } while (hasWork || !tasks.isEmpty());
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            taskRunner.accept(tasks.remove());
        }
    }

    private void applyBatch(byte[] encoded) {
        ChangeBatch batch = ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (_, _) -> SCHEMA);
        stepRunner.accept(() -> store.applyBatch(batch));
    }

    /** Returns the count, or another {@code function} of the time, by hub, of the parcels that have been in a status for long. */
    Aggregate createDashboard(String function, int statusIndex, long ageMicros) {
        Expression filter = new And(List.of(
                ExpressionResolver.resolveOperator(
                        "=", new ColumnReference(2, DataType.TEXT), Literal.ofText(STATUSES.get(statusIndex))),
                ExpressionResolver.resolveOperator(
                        "<",
                        new ColumnReference(1, DataType.TIMESTAMPTZ),
                        Literal.ofLong(DataType.TIMESTAMPTZ, nowMicros - ageMicros))));
        boolean isCount = function.equals("count");
        AggregateCall call = AggregateFunctions.createCall(
                function,
                isCount ? List.of() : List.of(1),
                isCount ? List.of() : List.of(DataType.TIMESTAMPTZ),
                false,
                AggregateCall.NO_FILTER,
                List.of());
        return new Aggregate(
                new TableScan(SCHEMA, List.of(2, 3, 1), isCount ? 1 : 2, filter),
                Aggregate.Step.SINGLE,
                List.of(0),
                List.of(call));
    }

    /** Returns whether {@code answer} is that of a scan without the cache. */
    static boolean matchesScan(
            MorselSource answer, Aggregate node, List<PinnedSource> sources, ThreadedContext context) {
        BlockingOperator operator = Aggregations.create(node, context);
        context.runPipeline(
                TableScans.open((TableScan) node.input(), sources, List.of(), context), operator::createSink);
        return Stream.of(answer, operator.finishInput())
                        .map(rows -> ThreadedContext.formatRows(rows, PlanNodes.getOutputTypes(node)).stream()
                                .sorted()
                                .toList())
                        .distinct()
                        .count()
                == 1;
    }

    @Override
    public long getWallMicros() {
        return nowMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return nowMicros * 1000;
    }

    @Override
    public void onWorkAvailable() {}

    @Override
    public void onFilesUploaded(long uploadTerm, byte[] announcement) {}

    @Override
    public void onCheckpointWritten(long uploadTerm, String checkpointName) {
        checkpointCount++;
        tasks.add(() -> store.onCheckpointCommitted(checkpointName));
    }

    @Override
    public void onCheckpointFailed(long uploadTerm, IOException cause) {
        throw new UncheckedIOException(cause);
    }

    @Override
    public void onGarbageFound(GarbageObjects garbage) {
        tasks.add(() -> {
            try {
                ObjectInventory inventory = engine.getInventory(1);
                inventory.deleteObjects(
                        inventory.listCandidates(garbage, new long[0]).names());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void close() {
        store.close();
        runTasks();
        engine.close();
    }

    /** Counts the uploaded bytes. An open object stays readable after its deletion, like a file. */
    private final class CountingStore implements ObjectStore {
        private final NavigableMap<String, byte[]> objects = new TreeMap<>();

        @Override
        public void put(String key, MemorySegment content) {
            objects.put(key, content.toArray(ValueLayout.JAVA_BYTE));
            if (ObjectName.parseKey(1, key).isCheckpointMetadata()) {
                metadataBytes += content.byteSize();
            } else {
                dataBytes += content.byteSize();
            }
        }

        @Override
        public boolean putIfAbsent(String key, MemorySegment content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] get(String key) {
            return objects.get(key);
        }

        @Override
        public ReadableFile open(String key, ObjectStore.Caching caching) {
            ReadableFile content = ReadableFile.wrapSegment(MemorySegment.ofArray(get(key)));
            return missingFile == null
                    ? content
                    : (ReadableFile) Proxy.newProxyInstance(
                            getClass().getClassLoader(),
                            new Class<?>[] {ReadableFile.class},
                            (_, method, arguments) -> method.getName().equals("findUncachedRange")
                                    ? new LocalRange(missingFile, 0, 1)
                                    : method.invoke(content, arguments));
        }

        @Override
        public List<String> list(String prefix) {
            return List.copyOf(
                    objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
        }

        @Override
        public void delete(String key) {
            objects.remove(key);
        }
    }
}
