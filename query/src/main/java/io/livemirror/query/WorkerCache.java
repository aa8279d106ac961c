package io.livemirror.query;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.shared.SharedFile;
import io.livemirror.storage.shared.SharedFileCache;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a scan worker keeps between fragments: open data files, and the columns of rows that only replicas have. Thread-safe. */
public final class WorkerCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCache.class);
    /** The objects of an open file, without its footer. */
    private static final int FILE_HEAP_BYTES = 1 << 10;

    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);
    /** An open file keeps its space in a directory, but not in a remote store, whose listings also cost money. */
    private static final Duration MIN_REMOTE_LISTING_INTERVAL = Duration.ofMinutes(1);

    private static final int MAX_PREFETCH_COUNT = 16;

    final BufferPool pool;
    // A worker has no write buffers and no history, so it uses their shares of the heap.
    final SharedFileCache<ColumnKey> bufferedColumns =
            new SharedFileCache<>(HeapShare.WRITE_BUFFERS.getBytes(), file -> FILE_HEAP_BYTES + file.getByteSize());

    private final SharedFileCache<RemotePart.StoredFile> files =
            new SharedFileCache<>(HeapShare.HISTORY.getBytes(), _ -> FILE_HEAP_BYTES);
    private final ObjectStore objectStore;
    private final Set<RemotePart.StoredFile> prefetchedFiles = ConcurrentHashMap.newKeySet();
    private final ExecutorService prefetcher = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("worker-prefetch-", 0).daemon().factory());
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("worker-cache").daemon().factory());
    private final Map<Integer, Long> listingNanosBySourceId = new HashMap<>();

    record ColumnKey(RemotePart.BufferedRows rows, int columnId) {}

    private WorkerCache(ObjectStore objectStore, BufferPool pool) {
        this.objectStore = objectStore;
        this.pool = pool;
    }

    public static WorkerCache start(ObjectStore objectStore, BufferPool pool) {
        WorkerCache cache = new WorkerCache(objectStore, pool);
        var _ = cache.timer.scheduleWithFixedDelay(
                cache::removeObsoleteFiles, SWEEP_INTERVAL.toSeconds(), SWEEP_INTERVAL.toSeconds(), TimeUnit.SECONDS);
        return cache;
    }

    /** Returns a file with a new reference. If it has to wait for that file, it first runs {@code missListener}. */
    SharedFile acquireFile(RemotePart.StoredFile file, Runnable missListener) {
        return files.acquireFile(file, () -> {
            missListener.run();
            return QueryTask.callBlockingInCurrentTask(() -> openFile(file));
        });
    }

    /** Opens a file in the background, because a cold scan would otherwise wait one round trip to the store for each. */
    void prefetchFile(RemotePart.StoredFile file) {
        if (!files.containsFile(file) && prefetchedFiles.size() < MAX_PREFETCH_COUNT && prefetchedFiles.add(file)) {
            prefetcher.execute(() -> {
                try {
                    IoClass.SCAN.runAction(
                            () -> files.acquireFile(file, () -> openFile(file)).releaseReference());
                } catch (IOException | LivemirrorException _) {
                    // A scan that needs the file opens it again, and reports the failure.
                } finally {
                    prefetchedFiles.remove(file);
                }
            });
        }
    }

    private SharedFile openFile(RemotePart.StoredFile file) {
        return SharedFile.openObject(objectStore, file.formatKey(), file.slice());
    }

    @Override
    public void close() {
        timer.shutdownNow();
        files.listKeys().forEach(files::removeFile);
        bufferedColumns.listKeys().forEach(bufferedColumns::removeFile);
    }

    private void removeObsoleteFiles() {
        try {
            bufferedColumns.removeUnusedFiles();
            Map<Integer, List<RemotePart.StoredFile>> filesBySourceId =
                    files.listKeys().stream().collect(Collectors.groupingBy(RemotePart.StoredFile::sourceId));
            listingNanosBySourceId.keySet().retainAll(filesBySourceId.keySet());
            for (Map.Entry<Integer, List<RemotePart.StoredFile>> source : filesBySourceId.entrySet()) {
                Long dueNanos = listingNanosBySourceId.get(source.getKey());
                if (dueNanos == null || System.nanoTime() - dueNanos >= 0) {
                    removeDeletedFiles(source.getKey(), source.getValue());
                }
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot find the cached files that have been deleted: {}", e.toString());
        }
    }

    private void removeDeletedFiles(int sourceId, List<RemotePart.StoredFile> openFiles) throws IOException {
        Set<String> storedKeys = Set.copyOf(objectStore.list(ObjectName.formatPrefix(sourceId)));
        for (RemotePart.StoredFile file : openFiles) {
            if (!storedKeys.contains(file.formatKey())) {
                files.removeFile(file);
                objectStore.invalidate(file.formatKey());
            }
        }
        Duration interval = ObjectInventory.computeListingInterval(storedKeys.size())
                .plus(objectStore.isRemote() ? MIN_REMOTE_LISTING_INTERVAL : Duration.ZERO);
        listingNanosBySourceId.put(sourceId, System.nanoTime() + interval.toNanos());
    }
}
