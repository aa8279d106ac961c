package io.livemirror.query;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.shared.SharedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one table in a scan worker's fragment. Those of files come from the object store. Those of buffered rows come from the
 * replica, in batches of what the {@link WorkerCache} lacks. Thread-safe.
 */
final class RemoteColumns implements AutoCloseable {
    private static final int PREFETCHED_PART_COUNT = 64;
    /** A warm worker also lacks the few files that were written since its last scan. */
    private static final int MIN_COLD_MISS_COUNT = 8;

    private static final int MAX_BATCH_VALUE_COUNT = 1 << 18;

    private final List<RemotePins.ListedPart> parts;
    private final WorkerCache cache;
    /** The columns that were not cached at the start and have not been requested, in the order of the scan. */
    private final NavigableSet<Item> missingItems =
            new TreeSet<>(Comparator.comparingInt(Item::position).thenComparingInt(item -> item.key.columnId()));

    private final Map<Item, ItemBatch> batchesByItem = new HashMap<>();
    private final List<WorkerCache.ColumnKey> growingKeys = new ArrayList<>();

    private final AtomicInteger missCount = new AtomicInteger();

    private record Item(int position, WorkerCache.ColumnKey key) {}

    private record ItemBatch(List<Item> items, PinClient.Request request) {}

    RemoteColumns(List<RemotePins.ListedPart> parts, List<Integer> columnIds, WorkerCache cache) {
        this.parts = parts;
        this.cache = cache;
        for (int position = 0; position < parts.size(); position++) {
            if (parts.get(position).part().content() instanceof RemotePart.BufferedRows rows) {
                for (int columnId : columnIds) {
                    WorkerCache.ColumnKey key = new WorkerCache.ColumnKey(rows, columnId);
                    if (!cache.bufferedColumns.containsFile(key)) {
                        missingItems.add(new Item(position, key));
                    }
                }
            }
        }
    }

    RowGroupReader openReader(int position) {
        if (missCount.get() >= MIN_COLD_MISS_COUNT) {
            prefetchFiles(position + 1);
        }
        RemotePart part = parts.get(position).part();
        return SharedFile.createReader(
                columnId -> switch (part.content()) {
                    case RemotePart.StoredFile file -> cache.acquireFile(file, missCount::incrementAndGet);
                    case RemotePart.BufferedRows rows ->
                        acquireColumn(new Item(position, new WorkerCache.ColumnKey(rows, columnId)));
                },
                part.schemaVersion(),
                cache.pool);
    }

    /** Frees the columns that no later snapshot can use. */
    @Override
    public synchronized void close() {
        growingKeys.forEach(cache.bufferedColumns::removeFile);
    }

    private void prefetchFiles(int start) {
        for (RemotePins.ListedPart next : parts.subList(start, Math.min(parts.size(), start + PREFETCHED_PART_COUNT))) {
            if (next.part().content() instanceof RemotePart.StoredFile file) {
                cache.prefetchFile(file);
            }
        }
    }

    private SharedFile acquireColumn(Item item) {
        SharedFile file = cache.bufferedColumns.tryAcquireFile(item.key);
        while (file == null) {
            // The reply to a batch that another thread has started can end before this item.
            file = receiveBatch(findOrStartBatch(item), item);
        }
        return file;
    }

    private synchronized ItemBatch findOrStartBatch(Item first) {
        ItemBatch started = batchesByItem.get(first);
        if (started != null) {
            return started;
        }
        PinClient.Session session = parts.get(first.position).session();
        List<Item> items = new ArrayList<>();
        missingItems.add(first);
        long valueCount = 0;
        for (Item item : missingItems.tailSet(first)) {
            if (valueCount >= MAX_BATCH_VALUE_COUNT
                    || !parts.get(item.position).session().equals(session)) {
                break;
            }
            items.add(item);
            valueCount += parts.get(item.position).part().rowCount();
        }
        ByteBuffer body = ByteBuffer.allocate(2 * Integer.BYTES * items.size());
        items.forEach(item -> body.putInt(parts.get(item.position).partIndex()).putInt(item.key.columnId()));
        ItemBatch batch = new ItemBatch(items, session.sendRequest(MessageType.PIN_READ, body.flip()));
        for (Item item : items) {
            missingItems.remove(item);
            batchesByItem.put(item, batch);
            if (!item.key.rows().isFinal()) {
                growingKeys.add(item.key);
            }
        }
        return batch;
    }

    /** Caches the reply, and returns the file of {@code neededItem} with a new reference, or null if the reply lacks it. */
    private @Nullable SharedFile receiveBatch(ItemBatch batch, Item neededItem) {
        List<ByteBuffer> contents = FragmentCodec.readParts(batch.request.waitForReply());
        if (contents.isEmpty()) {
            throw new FragmentFailure(
                    FragmentFailure.Kind.REPLICA_ERROR,
                    FragmentFailure.ALL_SOURCES,
                    new LivemirrorException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the buffered values of columnId=%d are too long for a scan worker"
                                    .formatted(batch.items.getFirst().key.columnId())));
        }
        for (int index = 0; index < contents.size(); index++) {
            addColumn(batch.items.get(index), contents.get(index)).releaseReference();
        }
        finishBatch(batch, contents.size());
        int neededIndex = batch.items.indexOf(neededItem);
        return neededIndex < contents.size() ? addColumn(neededItem, contents.get(neededIndex)) : null;
    }

    private SharedFile addColumn(Item item, ByteBuffer content) {
        return cache.bufferedColumns.acquireFile(item.key, () -> {
            byte[] bytes = new byte[content.remaining()];
            content.get(0, bytes);
            return SharedFile.wrapBytes(bytes, "a replica's buffered rows");
        });
    }

    private synchronized void finishBatch(ItemBatch batch, int receivedCount) {
        for (int index = 0; index < batch.items.size(); index++) {
            if (batchesByItem.remove(batch.items.get(index), batch) && index >= receivedCount) {
                missingItems.add(batch.items.get(index));
            }
        }
    }
}
