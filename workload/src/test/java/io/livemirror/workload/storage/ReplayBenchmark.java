package io.livemirror.workload.storage;

import com.sun.management.ThreadMXBean;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.WriteCounters;
import io.livemirror.core.time.Clock;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.DecodeArrays;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.storage.memory.HeapPages;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures storage alone under the benchmark's changes: an uploader and a follower of each source, on one thread, in
 * simulated time at 73,000 changes a second per source. Arguments: sources, preloaded rows, simulated seconds.
 */
public final class ReplayBenchmark implements Clock {
    private static final long SOURCE_RATE = Long.getLong("sourceRate", 73_000);
    private static final int NODE_REPLICA_COUNT = Integer.getInteger("nodeReplicaCount", 32);
    /** What a default node has for each of its replicas. */
    private static final long REPLICA_MEMORY_BYTES = 57 << 20;

    private static final long BATCH_MICROS = Long.getLong("batchMicros", 4_000);
    private static final long HORIZON_GRACE_MICROS = 500_000;
    private static final long REPORT_MICROS = Long.getLong("reportSeconds", 10) * 1_000_000;
    private static final long CHECKPOINT_MICROS = Long.getLong("checkpointSeconds", 10) * 1_000_000;
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final Histogram applyNanos = new Histogram(3);
    private final Histogram workNanos = new Histogram(3);
    private final DecodeArrays decodeArrays = new DecodeArrays();
    private final StorageEngine engine;
    private final List<Source> sources = new ArrayList<>();
    private long elapsedMicros;
    private long backgroundCpuNanos;
    private long decodeNanos;
    private long allocatedBytes;
    private long changeCount;
    private Map<String, Long> writtenBytesByKind = Map.of();

    private ReplayBenchmark(Path directory, int sourceCount, long rowCount) throws IOException {
        engine = new LocalStorageEngine(
                StorageConfiguration.createDefault(
                        directory.resolve("spill"),
                        Math.max(NODE_REPLICA_COUNT, 2L * sourceCount) * REPLICA_MEMORY_BYTES),
                Disk.LOCAL,
                new DirectoryObjectStore(directory.resolve("objects")),
                this,
                backgroundTasks::add);
        Workload workload = new Workload(
                1,
                sourceCount,
                rowCount,
                SOURCE_RATE * sourceCount,
                ChangeMix.DEFAULT,
                EPOCH_MICROS,
                0,
                Boolean.getBoolean("diverse") ? WorkloadKind.DIVERSE : WorkloadKind.DEFAULT);
        for (int index = 0; index < sourceCount; index++) {
            sources.add(new Source(workload, index));
        }
    }

    public static void main(String[] arguments) throws IOException {
        HeapPages.allocateHeap();
        Path directory = Files.createTempDirectory("replay-benchmark");
        try {
            new ReplayBenchmark(directory, Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]))
                    .run(Long.parseLong(arguments[2]) * 1_000_000);
        } finally {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    private void run(long durationMicros) {
        runPreload();
        sources.forEach(source -> source.generator.startChanges(EPOCH_MICROS + 1));
        for (long micros = BATCH_MICROS; micros <= durationMicros; micros += BATCH_MICROS) {
            advanceSources(EPOCH_MICROS + micros);
            if (micros % REPORT_MICROS == 0) {
                printReport(micros / 1_000_000 + " s");
            }
        }
    }

    private void runPreload() {
        for (long micros = EPOCH_MICROS - SourceGenerator.PRELOAD_MICROS; micros <= EPOCH_MICROS; micros += 3_600_000) {
            advanceSources(micros);
        }
        printReport("preload");
    }

    private void advanceSources(long watermark) {
        elapsedMicros += BATCH_MICROS;
        sources.forEach(source -> source.generateBatches(watermark));
        // Other sources run between a source's two replicas, so that neither finds its data in a cache.
        allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
        IntStream.range(0, 2).forEach(replica -> sources.forEach(source -> source.replayBatches(replica, watermark)));
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        if (!backgroundTasks.isEmpty()) {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            while (!backgroundTasks.isEmpty()) {
                backgroundTasks.remove().run();
            }
            backgroundCpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        }
    }

    private void printReport(String label) {
        long liveRowCount = sumStatistics(TableStatistics::liveRowCount);
        System.out.printf(
                "%s: ns/change: decode %.0f, replay %.0f and maintenance %.0f per replica (%.0f B allocated), background %.0f | step p99.99/max ms:"
                        + " replay %.1f/%.1f, maintenance %.1f/%.1f | written B/change: %s | %d M rows, %.0f%% dead, %d groups,"
                        + " files %.1f and runs %.1f B/row | MB: buffers %d, keys %d, history %d%n",
                label,
                decodeNanos / 2.0 / changeCount,
                applyNanos.getMean() * applyNanos.getTotalCount() / 2 / changeCount,
                workNanos.getMean() * workNanos.getTotalCount() / 2 / changeCount,
                allocatedBytes / 2.0 / changeCount,
                (double) backgroundCpuNanos / changeCount,
                applyNanos.getValueAtPercentile(99.99) / 1e6,
                applyNanos.getMaxValue() / 1e6,
                workNanos.getValueAtPercentile(99.99) / 1e6,
                workNanos.getMaxValue() / 1e6,
                formatWrittenBytes(),
                liveRowCount / 1_000_000,
                100.0 * sumStatistics(TableStatistics::deadRowCount) / liveRowCount,
                sumStatistics(TableStatistics::rowGroupCount),
                (double) sumStatistics(TableStatistics::fileBytes) / liveRowCount,
                (double) sumStatistics(TableStatistics::indexRunBytes) / liveRowCount,
                engine.getMemoryUsage().writeBufferBytes() >> 20,
                engine.getMemoryUsage().primaryIndexBytes() >> 20,
                engine.getMemoryUsage().historyBytes() >> 20);
        applyNanos.reset();
        workNanos.reset();
        backgroundCpuNanos = 0;
        decodeNanos = 0;
        allocatedBytes = 0;
        changeCount = 0;
        writtenBytesByKind = WriteCounters.getBytesByKind();
    }

    private String formatWrittenBytes() {
        StringBuilder text = new StringBuilder();
        double totalBytes = 0;
        for (Map.Entry<String, Long> entry : new TreeMap<>(WriteCounters.getBytesByKind()).entrySet()) {
            double byteCount = entry.getValue() - writtenBytesByKind.getOrDefault(entry.getKey(), 0L);
            totalBytes += byteCount;
            if (byteCount / changeCount >= 0.05) {
                text.append("%s %.1f, ".formatted(entry.getKey(), byteCount / changeCount));
            }
        }
        return text + "total %.1f".formatted(totalBytes / changeCount);
    }

    private long sumStatistics(ToLongFunction<TableStatistics> measure) {
        return sources.stream()
                .flatMap(source -> source.stores.getFirst().getTableStatistics().stream())
                .mapToLong(measure)
                .sum();
    }

    @Override
    public long getWallMicros() {
        return EPOCH_MICROS + elapsedMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return elapsedMicros * 1000;
    }

    /** One source. Its log delivers announcements and checkpoints before the next batch. */
    private final class Source implements StoreListener {
        final int sourceId;
        final SourceGenerator generator;
        final List<SourceStore> stores = new ArrayList<>();
        final List<byte[]> batches = new ArrayList<>();
        final EncodingSink sink = new EncodingSink((_, encoded) -> batches.add(encoded));
        final Queue<Runnable> events = new ArrayDeque<>();
        long nextCheckpointMicros;

        Source(Workload workload, int index) throws IOException {
            sourceId = index;
            generator = new SourceGenerator(workload, index);
            nextCheckpointMicros = CHECKPOINT_MICROS * index / workload.sourceCount();
            for (int replica = 0; replica < 2; replica++) {
                stores.add(engine.openStore(index, null, this));
                EncodingSink.SCHEMAS.forEach(stores.getLast()::defineTable);
            }
            stores.getFirst().setUploadTerm(1);
        }

        void generateBatches(long watermark) {
            while (!events.isEmpty()) {
                events.remove().run();
            }
            if (elapsedMicros >= nextCheckpointMicros && stores.getFirst().startCheckpoint()) {
                nextCheckpointMicros += CHECKPOINT_MICROS;
            }
            batches.clear();
            changeCount -= generator.getChangeCount();
            generator.generateUntil(watermark, sink);
            changeCount += generator.getChangeCount();
            sink.sendHeartbeat(watermark);
        }

        void replayBatches(int replica, long watermark) {
            SourceStore store = stores.get(replica);
            for (byte[] encoded : batches) {
                decodeNanos -= THREADS.getCurrentThreadCpuTime();
                ChangeBatch batch = ChangeBatchCodec.decode(
                        ByteBuffer.wrap(encoded), (id, _) -> store.findSchema(id), decodeArrays);
                long startNanos = THREADS.getCurrentThreadCpuTime();
                decodeNanos += startNanos;
                store.applyBatch(batch);
                applyNanos.recordValue(THREADS.getCurrentThreadCpuTime() - startNanos);
            }
            store.advanceWatermark(watermark);
            store.advanceHorizon(watermark - HORIZON_GRACE_MICROS);
            for (boolean hasWork = true; hasWork; ) {
                long startNanos = THREADS.getCurrentThreadCpuTime();
                hasWork = store.doWork();
                workNanos.recordValue(THREADS.getCurrentThreadCpuTime() - startNanos);
            }
        }

        @Override
        public void onWorkAvailable() {}

        @Override
        public void onFilesUploaded(long uploadTerm, byte[] announcement) {
            events.add(() -> stores.forEach(store -> store.applyAnnouncement(announcement)));
        }

        @Override
        public void onCheckpointWritten(long uploadTerm, String checkpointName) {
            events.add(() -> stores.forEach(store -> store.onCheckpointCommitted(checkpointName)));
        }

        @Override
        public void onGarbageFound(GarbageObjects garbage) {
            backgroundTasks.add(() -> {
                try {
                    ObjectInventory inventory = engine.getInventory(sourceId);
                    List<ObjectName> names =
                            inventory.listCandidates(garbage, new long[0]).names();
                    names.removeAll(engine.getReferences().releaseObjects(sourceId, 1, names));
                    inventory.deleteObjects(names);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }

        @Override
        public void onCheckpointFailed(long uploadTerm, IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
