package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.GatewayCatalogs;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.storage.IndexResources;
import io.livemirror.storage.IndexedColumns;
import io.livemirror.storage.SourceStore;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the secondary indexes of this node's serving replicas as the catalog defines them, on threads of its own. */
final class IndexMaintainer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexMaintainer.class);
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Two thirds of the share are for runs. An index's runs on the heap total about twice its largest. */
    private static final long RUN_BYTES = HeapShare.SECONDARY_INDEXES.getBytes() / 3;

    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4);

    /** A build of four steps sorts 128 bytes per row of a step. The threads' sorts take a third of the share. */
    private static final int STEP_ROW_COUNT =
            Math.clamp(HeapShare.SECONDARY_INDEXES.getBytes() / 3 / THREAD_COUNT / 128, 1 << 12, 1 << 16);

    private final ThreadFactory threads =
            Thread.ofPlatform().name("secondary-index-", 0).daemon().factory();
    private final ExecutorService builders = Executors.newFixedThreadPool(
            THREAD_COUNT,
            worker -> threads.newThread(() -> {
                ThreadPriority.lowerCurrentThreadByHalf();
                worker.run();
            }));
    private final GatewayCatalogs catalogs;
    private final ServingStores stores;
    private final Thread scheduler = threads.newThread(this::runRounds);
    private volatile boolean isClosed;

    IndexMaintainer(GatewayCatalogs catalogs, ServingStores stores) {
        this.catalogs = catalogs;
        this.stores = stores;
        scheduler.start();
    }

    private void runRounds() {
        for (int indexCount = 0; !isClosed; LockSupport.parkNanos(INTERVAL_NANOS)) {
            try {
                indexCount = runRound(indexCount);
            } catch (RuntimeException | OutOfMemoryError e) {
                LOGGER.error("the maintenance of secondary indexes failed", e);
            }
        }
        builders.shutdown();
    }

    /** Returns the number of indexes in all stores, among which the next round divides the heap. */
    private int runRound(int indexCount) {
        Catalog catalog = catalogs.getCatalog();
        List<IndexedColumns> indexes = catalog.indexes().stream()
                .map(index -> index.resolveColumns(catalog))
                .toList();
        Collection<SourceStore> servingStores = stores.getStores().values();
        IndexResources resources = new IndexResources(
                this::submitJob,
                STEP_ROW_COUNT,
                RUN_BYTES / Math.max(Math.max(1, indexCount), indexes.size() * servingStores.size()));
        return servingStores.stream()
                .mapToInt(store -> store.maintainIndexes(indexes, resources))
                .sum();
    }

    private void submitJob(Runnable job) {
        builders.execute(() -> {
            job.run();
            LockSupport.unpark(scheduler);
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
