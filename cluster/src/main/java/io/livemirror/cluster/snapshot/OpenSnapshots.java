package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.source.pin.PinResult;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.IoClass;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.CheckpointArchive;
import io.livemirror.storage.SnapshotPin;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The checkpoints and definitions of named snapshots that this node has read recently. An unread snapshot takes no memory. Thread-safe. */
public final class OpenSnapshots implements NamedSnapshotPins, AutoCloseable {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** A query retries until all its sources are open at once, and must not lose one between two attempts. */
    private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Key(long snapshotId, int sourceId) {}

    private record Definitions(Catalog catalog, long usedNanos) {}

    /** Has neither a pin nor an error while it is being opened. */
    private static final class Entry {
        @Nullable
        SnapshotPin pin;

        @Nullable
        LivemirrorException error;

        int readerCount;
        long usedNanos;
    }

    private final CatalogService catalogs;
    private final SnapshotObjects objects;
    private final CheckpointArchive archive;
    private final Map<Key, Entry> entries = new HashMap<>();
    private final Map<Long, Definitions> definitionsById = new ConcurrentHashMap<>();
    private final ExecutorService executor = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("snapshot-restore-", 0).daemon().factory());

    OpenSnapshots(CatalogService catalogs, SnapshotObjects objects, CheckpointArchive archive) {
        this.catalogs = catalogs;
        this.objects = objects;
        this.archive = archive;
    }

    public SnapshotDefinitions getDefinitions() {
        return new SnapshotDefinitions(objects);
    }

    /** Returns the stored catalog of a ready snapshot. It blocks as a scan does, so the statement can be cancelled. */
    public Catalog loadDefinitions(NamedSnapshot snapshot) {
        Definitions cached = definitionsById.get(snapshot.id());
        try {
            Catalog catalog = cached != null
                    ? cached.catalog
                    : IoClass.SCAN.callAction(() -> objects.readDefinitions(snapshot.id()));
            definitionsById.put(snapshot.id(), new Definitions(catalog, System.nanoTime()));
            return catalog;
        } catch (IOException e) {
            throw createReadError(snapshot, e);
        }
    }

    @Override
    public synchronized PinResult pinSource(long snapshotId, int sourceId) {
        NamedSnapshot snapshot = NamedSnapshot.findById(catalogs.getCatalog(), snapshotId);
        if (snapshot == null) {
            return PinResult.Refusal.DISCARDED;
        }
        Key key = new Key(snapshotId, sourceId);
        Entry entry = entries.get(key);
        if (entry == null) {
            closeEntries(other -> other.snapshotId == snapshotId ? IDLE_TIMEOUT_NANOS : MIN_IDLE_NANOS);
            Entry added = new Entry();
            entries.put(key, added);
            executor.execute(() -> openCheckpoint(snapshot, sourceId, added));
            return PinResult.Refusal.RESTORING;
        }
        if (entry.error != null) {
            entries.remove(key);
            throw entry.error;
        }
        if (entry.pin == null) {
            return PinResult.Refusal.RESTORING;
        }
        entry.readerCount++;
        return new PinResult.Pinned(entry.pin, () -> releaseReader(entry));
    }

    void closeIdleEntries() {
        definitionsById.values().removeIf(cached -> System.nanoTime() - cached.usedNanos > IDLE_TIMEOUT_NANOS);
        closeEntries(
                key -> NamedSnapshot.findById(catalogs.getCatalog(), key.snapshotId) == null ? 0 : IDLE_TIMEOUT_NANOS);
    }

    @Override
    public void close() {
        executor.close();
        closeEntries(_ -> 0);
    }

    private synchronized void releaseReader(Entry entry) {
        entry.readerCount--;
        entry.usedNanos = System.nanoTime();
    }

    /** An entry with a damaged object expires early, because that may be repaired. */
    private synchronized void closeEntries(ToLongFunction<Key> idleTimeouts) {
        for (var iterator = entries.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Key, Entry> item = iterator.next();
            Entry entry = item.getValue();
            SnapshotPin pin = entry.pin;
            long timeoutNanos =
                    pin == null || pin.hasRepairableTable() ? MIN_IDLE_NANOS : idleTimeouts.applyAsLong(item.getKey());
            if ((pin != null || entry.error != null)
                    && entry.readerCount == 0
                    && System.nanoTime() - entry.usedNanos >= timeoutNanos) {
                iterator.remove();
                CloseHelper.close(pin);
            }
        }
    }

    private void openCheckpoint(NamedSnapshot snapshot, int sourceId, Entry entry) {
        SnapshotPin pin = null;
        LivemirrorException error = null;
        try {
            pin = archive.pinNamedCheckpoint(
                    sourceId, objects.readCut(snapshot.id(), sourceId).checkpointName(), snapshot.timestampMicros());
        } catch (IOException e) {
            error = createReadError(snapshot, e);
        } catch (RuntimeException | OutOfMemoryError e) {
            error = QueryTask.convertFailure(e);
        }
        synchronized (this) {
            entry.pin = pin;
            entry.error = error;
            entry.usedNanos = System.nanoTime();
        }
    }

    private static LivemirrorException createReadError(NamedSnapshot snapshot, IOException cause) {
        return new LivemirrorException(
                SqlState.IO_ERROR, "cannot read snapshot \"%s\": %s".formatted(snapshot.name(), cause), cause);
    }
}
