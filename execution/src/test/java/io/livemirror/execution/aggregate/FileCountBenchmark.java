package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.io.Disk;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.ThreadedContext;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import io.livemirror.storage.SnapshotPin;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Measures recurring work against the number of files, at 10,000 changes a second and with files of 256 rows. The arguments
 * are the number of files and the simulated seconds to measure.
 */
public final class FileCountBenchmark {
    private static final int FILE_ROW_COUNT = 256;
    private static final int WARM_UP_SECONDS = 40;
    private static final int BATCHES_PER_SECOND = 200;
    private static final int DASHBOARD_COUNT = 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Map<String, List<Long>> nanosByName = new TreeMap<>();
    private final ParcelStore parcels;
    private final ThreadedContext context;
    private long maxTaskNanos;
    private long maxTaskOutputBytes;

    private FileCountBenchmark(ParcelStore parcels, Path directory) {
        this.parcels = parcels;
        context = new ThreadedContext(Long.MAX_VALUE / 4, directory);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("file-count");
        try (ParcelStore parcels = new ParcelStore(directory.resolve("spill"), FILE_ROW_COUNT)) {
            FileCountBenchmark benchmark = new FileCountBenchmark(parcels, directory);
            parcels.taskRunner = benchmark::measureTask;
            parcels.loadRows(Long.parseLong(arguments[0]) * FILE_ROW_COUNT);
            benchmark.runBenchmark(Integer.parseInt(arguments[1]));
        } finally {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    /** The load counts too, because it has the largest merges of index runs. */
    private void measureTask(Runnable task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = parcels.dataBytes;
        task.run();
        maxTaskNanos = Math.max(maxTaskNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
        maxTaskOutputBytes = Math.max(maxTaskOutputBytes, parcels.dataBytes - startBytes);
    }

    private void runBenchmark(int seconds) {
        parcels.stepRunner = step -> {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            step.run();
            recordTime("replay step", THREADS.getCurrentThreadCpuTime() - startNanos);
        };
        IntStream.range(0, WARM_UP_SECONDS).forEach(_ -> runSecond(false));
        nanosByName.clear();
        parcels.dataBytes = 0;
        parcels.metadataBytes = 0;
        parcels.checkpointCount = 0;
        IntStream.rangeClosed(1, seconds).forEach(second -> runSecond(second == seconds));
        System.out.printf(
                "files: %d; bytes per checkpoint: %d of metadata, %d of files and runs%n",
                parcels.store.getTableStatistics().getFirst().fileCount(),
                parcels.metadataBytes / parcels.checkpointCount,
                parcels.dataBytes / parcels.checkpointCount);
        System.out.printf("largest background task: %d ms, %d bytes%n", maxTaskNanos / 1_000_000, maxTaskOutputBytes);
        nanosByName.forEach((name, nanos) -> {
            nanos.sort(null);
            System.out.printf("%s in microseconds:", name);
            for (double percentile : new double[] {50, 99, 99.99, 100}) {
                System.out.printf(
                        " p%s=%.1f", percentile, nanos.get((int) ((nanos.size() - 1) * percentile / 100)) / 1e3);
            }
            System.out.println();
        });
    }

    private void runSecond(boolean checksAnswers) {
        for (int batch = 0; batch < BATCHES_PER_SECOND; batch++) {
            parcels.updateRows(1_000_000 / BATCHES_PER_SECOND, 10_000 / BATCHES_PER_SECOND);
            try (SnapshotPin pin = parcels.store.pinSnapshot(parcels.nowMicros)) {
                lookUpKey(pin, parcels.random.nextLong(parcels.keyCount));
                if (batch % (BATCHES_PER_SECOND / DASHBOARD_COUNT) == 0) {
                    runDashboard(pin, batch * DASHBOARD_COUNT / BATCHES_PER_SECOND, checksAnswers);
                }
            }
        }
    }

    /** Finds the row groups that can have a key, and prunes them by their statistics, as a query does before it reads. */
    private void lookUpKey(SnapshotPin pin, long key) {
        Batch keys = new Batch(new ColumnVector[] {new LongVector(new long[] {key}, null, 0)}, 1);
        long startNanos = System.nanoTime();
        boolean isFound = false;
        for (RowGroupView view : pin.findRowGroups(ParcelStore.SCHEMA.id(), keys)) {
            try (RowGroupReader reader = view.openReader()) {
                ColumnStatistics statistics = reader.findColumn(0).getStatistics();
                isFound |= statistics.minimum() <= key && key <= statistics.maximum();
            }
        }
        recordTime("key lookup", System.nanoTime() - startNanos);
        if (!isFound) {
            throw new IllegalStateException("no row group has key=" + key);
        }
    }

    private void runDashboard(SnapshotPin pin, int index, boolean checksAnswer) {
        Aggregate node = parcels.createDashboard("count", index % 4, TimeUnit.MINUTES.toMicros(30L * (index / 4 + 1)));
        List<PinnedSource> sources = List.of(new PinnedSource(1, "source", pin));
        long startNanos = System.nanoTime();
        MorselSource answer = Aggregations.tryRunOverScan(node, sources, context);
        recordTime("dashboard", System.nanoTime() - startNanos);
        if (checksAnswer && !ParcelStore.matchesScan(answer, node, sources, context)) {
            throw new IllegalStateException("the cached answer differs from a scan for " + node);
        }
    }

    private void recordTime(String name, long nanos) {
        nanosByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(nanos);
    }
}
