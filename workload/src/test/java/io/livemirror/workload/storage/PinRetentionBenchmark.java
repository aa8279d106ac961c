package io.livemirror.workload.storage;

import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.DecodeArrays;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Measures the space that staggered REPEATABLE READ transactions retain, on one source's uploader in simulated time. Arguments:
 * preloaded rows, changes per second, simulated seconds, seconds between pins, and seconds that each pin lasts.
 */
public final class PinRetentionBenchmark implements Clock, StoreListener, ServingStores, Transport {
    private static final long BATCH_MICROS = 20_000;
    private static final long SECOND_MICROS = 1_000_000;
    private static final long CHECKPOINT_MICROS = 10 * SECOND_MICROS;
    private static final long REPORT_MICROS = 100 * SECOND_MICROS;
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<SnapshotLease> leases = new ArrayDeque<>();
    private final DecodeArrays decodeArrays = new DecodeArrays();
    private final Path directory;
    private final StorageEngine engine;
    private final SourceStore store;
    private final ClusterPins pins;
    private final SourceGenerator generator;
    private final EncodingSink sink;
    private long elapsedMicros;
    private long nextCheckpointMicros;

    private PinRetentionBenchmark(Path directory, long rowCount, long rate) throws IOException {
        this.directory = directory;
        engine = new LocalStorageEngine(
                StorageConfiguration.createDefault(directory.resolve("spill"), 512 << 20),
                Disk.LOCAL,
                new DirectoryObjectStore(directory.resolve("objects")),
                this,
                tasks::add);
        store = engine.openStore(0, null, this);
        EncodingSink.SCHEMAS.forEach(store::defineTable);
        store.setUploadTerm(1);
        pins = new ClusterPins(this, new SteadyClock(this), Set.of(1), this, engine, tasks::add);
        generator = new SourceGenerator(
                new Workload(1, 1, rowCount, rate, ChangeMix.SOAK, EPOCH_MICROS, 0, WorkloadKind.DEFAULT), 0);
        sink = new EncodingSink((_, encoded) -> store.applyBatch(
                ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (id, _) -> store.findSchema(id), decodeArrays)));
    }

    public static void main(String[] arguments) throws IOException {
        long[] values = Stream.of(arguments).mapToLong(Long::parseLong).toArray();
        Path directory = Files.createTempDirectory("pin-retention-benchmark");
        try {
            new PinRetentionBenchmark(directory, values[0], values[1])
                    .runChanges(values[2] * SECOND_MICROS, values[3] * SECOND_MICROS, values[4] * SECOND_MICROS);
        } finally {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    private void runChanges(long durationMicros, long pinIntervalMicros, long pinMicros) throws IOException {
        for (long micros = EPOCH_MICROS - SourceGenerator.PRELOAD_MICROS; micros <= EPOCH_MICROS; micros += 3_600_000) {
            advanceSource(micros);
        }
        generator.startChanges(EPOCH_MICROS + 1);
        for (long micros = BATCH_MICROS; micros <= durationMicros; micros += BATCH_MICROS) {
            long timestamp = EPOCH_MICROS + micros;
            advanceSource(timestamp);
            if ((micros - SECOND_MICROS) % pinIntervalMicros == 0) {
                SnapshotLease lease = new SnapshotLease(micros, timestamp, BitSet.valueOf(new long[] {1}), true, 0, 0);
                leases.add(lease);
                pins.addLease(lease);
                // A busy source writes the checkpoint of a durable lease early.
                nextCheckpointMicros = elapsedMicros + SECOND_MICROS;
            }
            while (!leases.isEmpty() && leases.element().timestampMicros() + pinMicros <= timestamp) {
                pins.removeLease(leases.remove());
            }
            if (micros % REPORT_MICROS == 0) {
                printReport(micros / SECOND_MICROS);
            }
        }
    }

    private void advanceSource(long watermark) {
        elapsedMicros += BATCH_MICROS;
        if (elapsedMicros >= nextCheckpointMicros && store.startCheckpoint()) {
            nextCheckpointMicros = elapsedMicros + CHECKPOINT_MICROS;
        }
        generator.generateUntil(watermark, sink);
        sink.sendHeartbeat(watermark);
        store.advanceWatermark(watermark);
        pins.applyChanges();
        store.advanceHorizon(pins.limitHorizon(0, store, watermark - SECOND_MICROS / 2));
        while (store.doWork() || !tasks.isEmpty()) {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    private void printReport(long seconds) throws IOException {
        SortedMap<String, Long> bytesByKind = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                String kind = path.startsWith(directory.resolve("spill"))
                        ? "spill"
                        : path.toString().replaceAll(".*[./]", "");
                bytesByKind.merge(kind, Files.size(path), Long::sum);
            }
        }
        long storedBytes =
                bytesByKind.values().stream().mapToLong(Long::longValue).sum();
        bytesByKind.replaceAll((_, byteCount) -> byteCount / 1_000_000);
        bytesByKind.values().removeIf(megabytes -> megabytes == 0);
        double dataBytes = 0;
        double indexBytes = 0;
        for (TableStatistics table : store.getTableStatistics()) {
            try (Pin pin = (Pin) store.pinSnapshot(store.getWatermark())) {
                TableVersion version = pin.findTable(table.tableId());
                if (version == null) {
                    continue;
                }
                long rowCount = countReadableRows(pin, table.tableId());
                long fileRowCount = version.groups().listGroups().stream()
                        .filter(group -> !group.isInMemory())
                        .mapToLong(RowGroup::getStoredRowCount)
                        .sum();
                long entryCount = Stream.of(version.runs())
                        .mapToLong(IndexRun::getEntryCount)
                        .sum();
                dataBytes += (double) rowCount * table.fileBytes() / Math.max(1, fileRowCount);
                indexBytes += (double) rowCount * table.indexRunBytes() / Math.max(1, entryCount);
            }
        }
        System.out.printf(
                "%d s, %d pins: stored %d MB %s, readable %.0f + %.0f MB, ratio %.2f | pinned %d MB, current %d MB | %.2f stored rows per live row, %d row groups, %d MB rewritten%n",
                seconds,
                leases.size(),
                storedBytes / 1_000_000,
                bytesByKind,
                dataBytes / 1e6,
                indexBytes / 1e6,
                storedBytes / (dataBytes + indexBytes),
                pins.sumRetainedBytes() / 1_000_000,
                sumStatistics(table -> table.fileBytes() + table.indexRunBytes()) / 1_000_000,
                1
                        + (double) sumStatistics(TableStatistics::deadRowCount)
                                / sumStatistics(TableStatistics::liveRowCount),
                sumStatistics(TableStatistics::rowGroupCount),
                sumStatistics(TableStatistics::rewrittenBytes) / 1_000_000);
    }

    /** Counts the row versions that {@code current} or a lease reads, each once. */
    private long countReadableRows(SnapshotPin current, int tableId) {
        BitSet rowIds = new BitSet();
        collectRowIds(current, tableId, rowIds);
        for (SnapshotLease lease : leases) {
            PinResult.Pinned pinned = (PinResult.Pinned) pins.pinSource(0, lease.timestampMicros());
            collectRowIds(pinned.pin(), tableId, rowIds);
            pinned.release().run();
        }
        return rowIds.cardinality();
    }

    private static void collectRowIds(SnapshotPin pin, int tableId, BitSet rowIds) {
        TableHistory history = pin.findHistory(tableId);
        for (TableHistory.Span span : history.listSpans(0, history.getEndRowId())) {
            long[] words = new long[Math.ceilDiv(span.toRow(), Long.SIZE)];
            span.view().copyVisibility(0, words.length, words);
            BitSet.valueOf(words).stream()
                    .forEach(
                            rowIndex -> rowIds.set(Math.toIntExact(span.rowIds().applyAsLong(rowIndex))));
        }
    }

    private long sumStatistics(ToLongFunction<TableStatistics> measure) {
        return store.getTableStatistics().stream().mapToLong(measure).sum();
    }

    @Override
    public long getWallMicros() {
        return EPOCH_MICROS + elapsedMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return elapsedMicros * 1000;
    }

    @Override
    public void onWorkAvailable() {}

    @Override
    public void onFilesUploaded(long uploadTerm, byte[] announcement) {}

    @Override
    public void onCheckpointWritten(long uploadTerm, String checkpointName) {
        tasks.add(() -> store.onCheckpointCommitted(checkpointName));
    }

    @Override
    public void onGarbageFound(GarbageObjects garbage) {
        try {
            ObjectInventory inventory = engine.getInventory(0);
            List<ObjectName> names = inventory
                    .listCandidates(garbage, pins.findDurableTimestamps())
                    .names();
            names.removeAll(engine.getReferences().releaseObjects(0, 1, names));
            inventory.deleteObjects(names);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onCheckpointFailed(long uploadTerm, IOException cause) {
        throw new UncheckedIOException(cause);
    }

    @Override
    public SourceStore findStore(int sourceId) {
        return store;
    }

    @Override
    public SortedMap<Integer, SourceStore> getStores() {
        return new TreeMap<>(Map.of(0, store));
    }

    @Override
    public int getLocalNodeId() {
        return 1;
    }

    @Override
    public void send(int nodeId, Channel channel, ByteBuffer... parts) {}

    @Override
    public void register(Channel channel, MessageReceiver receiver) {}
}
