package io.livemirror.objectstore;

import io.livemirror.core.io.DetachedTransfers;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.IoScheduler;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.objectstore.CachedObject.Range;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies ranges of objects from S3 to the cache, several at a time. Thread-safe. */
final class ObjectFetcher implements AutoCloseable {
    static final int RANGE_BYTES = 2 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectFetcher.class);
    private static final int MAX_PARALLEL_RANGE_COUNT = 4;
    private static final int URGENT_FILL_THREAD_COUNT = 4;
    private static final int FILL_RETRY_SECONDS = 5;

    private final S3Bucket bucket;
    private final ObjectCache cache;
    /** One object at a time, so that filling the cache leaves the network and the disk to readers and to the log. */
    private final ExecutorService backgroundFills = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("cache-fill").daemon().factory());

    /** The objects that replay needs do not wait for the columns. */
    private final ExecutorService urgentFills = Executors.newFixedThreadPool(
            URGENT_FILL_THREAD_COUNT,
            Thread.ofPlatform().name("index-fill-", 1).daemon().factory());

    ObjectFetcher(S3Bucket bucket, ObjectCache cache) {
        this.bucket = bucket;
        this.cache = cache;
    }

    /** Opens an object for {@code handle}. If it has no copy, one request learns its size and fetches its last {@code tailBytes}. */
    CachedObject openObject(String key, ReadableFile handle, int tailBytes) throws IOException {
        CachedObject object = cache.openObject(key, handle);
        while (object == null) {
            object = cache.addAndOpenObject(fetchTail(key, tailBytes), handle);
        }
        return object;
    }

    /** Fetches the absent chunks of a range, and returns whether there were any. */
    boolean loadRange(CachedObject object, long start, long end) throws IOException {
        if (object.requestChunks(start, end)) {
            return false;
        }
        return DetachedTransfers.callTransfer(() -> {
            // The reader may leave before the range is complete.
            object.addReads(1);
            try {
                List<Range> ranges;
                do {
                    ranges = object.beginRead(start, end, RANGE_BYTES, MAX_PARALLEL_RANGE_COUNT);
                } while (fetchRanges(object, ranges, true));
                return true;
            } finally {
                object.addReads(-1);
            }
        });
    }

    /** Fetches the absent chunks of an open object for as long as that evicts nothing that is in use. */
    void fillObject(CachedObject object) throws IOException {
        DetachedTransfers.callTransfer(() -> {
            List<Range> ranges;
            do {
                ranges = object.isOpen()
                        ? object.claimRanges(0, object.size, RANGE_BYTES, MAX_PARALLEL_RANGE_COUNT)
                        : List.of();
            } while (fetchRanges(object, ranges, false));
            return true;
        });
    }

    void scheduleFill(CachedObject object) {
        submitFill(backgroundFills, IoClass.SCAN, object);
    }

    void scheduleUrgentFill(CachedObject object) {
        submitFill(urgentFills, IoClass.MAINTENANCE, object);
    }

    private void submitFill(ExecutorService executor, IoClass ioClass, CachedObject object) {
        executor.execute(() -> {
            try {
                ioClass.runAction(() -> fillObject(object));
            } catch (IOException e) {
                LOGGER.debug("Cannot fill the copy of {}: {}", object.key, e.toString());
                if (!(e instanceof NoSuchFileException) && object.isOpen() && !object.file.isDeleted()) {
                    CompletableFuture.delayedExecutor(FILL_RETRY_SECONDS, TimeUnit.SECONDS)
                            .execute(() -> {
                                if (!executor.isShutdown()) {
                                    submitFill(executor, ioClass, object);
                                }
                            });
                }
            }
        });
    }

    void downloadRange(CachedObject object, Range range) throws IOException {
        try (DiskFile target = object.file.openForWriting()) {
            bucket.copyRange(object.key, range.start(), range.end(), target);
        }
    }

    /** The calling reader waits for this, so it is outside the budget of background writes. */
    private static void syncRange(CachedObject object, Range range) throws IOException {
        try (DiskFile target = object.file.openForWriting()) {
            IoScheduler.DISK_WRITES.runRequest(range.getByteCount(), target::sync);
        }
    }

    private CachedObject fetchTail(String key, int tailBytes) throws IOException {
        CacheFile file = cache.createFile(key);
        try (DiskFile target = file.openForWriting()) {
            long size = bucket.copyTail(key, tailBytes, target);
            IoClass.runBlockingTransfer(target::sync);
            CachedObject object = new CachedObject(key, size, file, Math.max(0, size - tailBytes));
            cache.reserveBytes(object.countPresentBytes());
            return object;
        } catch (IOException | RuntimeException e) {
            file.deleteFile();
            throw e;
        }
    }

    /** Ends the fetch of each claimed range, and returns whether there were any and all were fetched. */
    private boolean fetchRanges(CachedObject object, List<Range> ranges, boolean isNeeded) throws IOException {
        if (ranges.size() == 1) {
            return fetchRange(object, ranges.getFirst(), isNeeded);
        }
        boolean isComplete = !ranges.isEmpty();
        for (Future<Boolean> fetch : ranges.stream()
                .map(range -> DetachedTransfers.startTransfer(() -> fetchRange(object, range, isNeeded)))
                .toList()) {
            isComplete &= DetachedTransfers.waitForResult(fetch);
        }
        return isComplete;
    }

    private boolean fetchRange(CachedObject object, Range range, boolean isNeeded) throws IOException {
        boolean isReserved = false;
        boolean isFetched = false;
        try {
            if (isNeeded) {
                cache.reserveBytes(range.getByteCount());
            } else if (!cache.tryReserveBytes(range.getByteCount())) {
                return false;
            }
            isReserved = true;
            downloadRange(object, range);
            isFetched = true;
        } finally {
            object.endFetch(range, isFetched);
            if (isReserved && !isFetched) {
                cache.releaseBytes(range.getByteCount());
            }
        }
        // The readers that wait for the range do not wait for this.
        try {
            syncRange(object, range);
        } catch (IOException e) {
            // Linux reports a failed writeback only once, so another range's sync would mark the file complete.
            cache.removeCopy(object);
            throw e;
        }
        object.markFileIfComplete();
        return true;
    }

    @Override
    public void close() {
        backgroundFills.shutdownNow();
        urgentFills.shutdownNow();
    }
}
