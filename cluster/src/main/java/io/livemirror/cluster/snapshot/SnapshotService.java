package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.retention.DeletionGuard;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.core.time.Clock;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.CheckpointArchive;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's work on named snapshots: it leases the timestamps of the pending ones, completes them, and deletes the objects of the dropped ones.
 * Every node takes its own leases, so a snapshot depends on no single process.
 */
public final class SnapshotService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotService.class);
    /** A lease starts this long before its timestamp, which covers the clocks of sources and nodes that are ahead. */
    private static final long LEASE_ADVANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final int POLLS_PER_HOLD_CHECK = 40;

    private final CatalogService catalogs;
    private final SnapshotObjects objects;
    private final CheckpointArchive archive;
    private final SourceHost host;
    private final SnapshotCompleteness.ProblemFinder problemFinder;
    private final OpenSnapshots openSnapshots;
    private final Map<NamedSnapshot, SnapshotCapture> captures = new HashMap<>();
    /** One thread can be blocked by the object store while the other starts a lease. */
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("named-snapshots").factory());

    private Map<NamedSnapshot, SnapshotLease> leases = Map.of();
    private List<NamedSnapshot> knownSnapshots = List.of();
    private volatile boolean mayHaveGarbage = true;
    private boolean isFailing;

    /** The polls until the deletion of objects that a backup holds is tried again, or 0. */
    private int heldGarbagePollCount;

    private SnapshotService(
            CatalogService catalogs,
            ObjectStore objectStore,
            CheckpointArchive archive,
            SourceHost host,
            SnapshotCompleteness.ProblemFinder problemFinder) {
        this.catalogs = catalogs;
        this.archive = archive;
        this.host = host;
        this.problemFinder = problemFinder;
        objects = new SnapshotObjects(objectStore);
        openSnapshots = new OpenSnapshots(catalogs, objects, archive);
    }

    /** Call this as soon as {@code host} has started, before its horizons advance. */
    public static SnapshotService start(
            CatalogService catalogs,
            ObjectStore objectStore,
            CheckpointArchive archive,
            SourceHost host,
            SnapshotCompleteness.ProblemFinder problemFinder) {
        SnapshotService service = new SnapshotService(catalogs, objectStore, archive, host, problemFinder);
        catalogs.addListener(_ -> service.updateLeases());
        for (Runnable task : List.<Runnable>of(service::updateLeases, service::advanceSnapshots)) {
            var _ = service.executor.scheduleWithFixedDelay(task, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
        return service;
    }

    public OpenSnapshots getOpenSnapshots() {
        return openSnapshots;
    }

    @Override
    public void close() {
        executor.shutdown();
        openSnapshots.close();
    }

    private synchronized void updateLeases() {
        Catalog catalog = catalogs.getCatalog();
        if (!catalog.snapshots().equals(knownSnapshots)) {
            knownSnapshots = catalog.snapshots();
            mayHaveGarbage = true;
        }
        Map<NamedSnapshot, SnapshotLease> current = new HashMap<>();
        for (NamedSnapshot snapshot : listDueSnapshots(catalog)) {
            SnapshotLease lease = SnapshotLease.create(
                    ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
                    snapshot.timestampMicros(),
                    SnapshotCapture.listActiveSources(catalog),
                    true,
                    0);
            SnapshotLease previous = leases.get(snapshot);
            if (previous != null && previous.sourceIds().equals(lease.sourceIds())) {
                current.put(snapshot, previous);
            } else if (!lease.sourceIds().isEmpty()) {
                current.put(snapshot, lease);
                host.getPins().addLease(lease);
            }
        }
        leases.values().stream().filter(lease -> !current.containsValue(lease)).forEach(host.getPins()::removeLease);
        leases = current;
    }

    private List<NamedSnapshot> listDueSnapshots(Catalog catalog) {
        // A lease that starts early costs little, so this node's clock counts too.
        long nowMicros = Math.max(
                Clock.SYSTEM.getWallMicros(),
                SnapshotDefinitions.getCurrentMicros(
                        catalog, host.getWatermarks().getCurrentView()));
        return catalog.snapshots().stream()
                .filter(snapshot -> snapshot.state() == NamedSnapshot.State.PENDING
                        && snapshot.timestampMicros() <= nowMicros + LEASE_ADVANCE_MICROS)
                .toList();
    }

    private void advanceSnapshots() {
        try {
            openSnapshots.closeIdleEntries();
            List<NamedSnapshot> snapshots = listDueSnapshots(catalogs.getCatalog());
            captures.keySet().retainAll(snapshots);
            Exception captureFailure = advanceCaptures(snapshots);
            if (mayHaveGarbage || isFailing || (heldGarbagePollCount > 0 && --heldGarbagePollCount == 0)) {
                mayHaveGarbage = false;
                deleteGarbage();
            }
            recordFailure(captureFailure);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            recordFailure(e);
        }
    }

    /** Returns the last failure, which delays no other snapshot, or null. */
    private @Nullable Exception advanceCaptures(List<NamedSnapshot> snapshots) {
        Exception failure = null;
        for (NamedSnapshot snapshot : snapshots) {
            try {
                captures.computeIfAbsent(
                                snapshot,
                                _ -> new SnapshotCapture(snapshot, catalogs, objects, archive, host, problemFinder))
                        .advanceCapture();
            } catch (IOException | RuntimeException e) {
                failure = e;
            }
        }
        return failure;
    }

    private void recordFailure(@Nullable Throwable failure) {
        if (failure != null && !isFailing && !executor.isShutdown()) {
            LOGGER.warn("Cannot update the objects of named snapshots, and will retry: {}", failure.toString());
        }
        isFailing = failure != null;
    }

    private void deleteGarbage() throws IOException {
        Map<String, Long> snapshotIdsByKey = objects.listKeys();
        snapshotIdsByKey.values().removeAll(listLiveIds(catalogs.getCatalog()));
        if (!snapshotIdsByKey.isEmpty()) {
            // A snapshot is in the catalog before it has an object, so the catalog is read after the listing.
            snapshotIdsByKey
                    .values()
                    .removeAll(listLiveIds(new DeletionGuard(catalogs, objects.store()).confirmCatalog()));
            // A backup reads the catalog after it has written its hold, so the holds are read last.
            Holds holds = new Holds(objects.store());
            if (snapshotIdsByKey
                    .keySet()
                    .removeAll(Set.copyOf(holds.readHolds(holds.listHoldKeys(Holds.NO_SOURCE_ID))))) {
                heldGarbagePollCount = POLLS_PER_HOLD_CHECK;
            }
            for (String key : snapshotIdsByKey.keySet()) {
                objects.store().delete(key);
            }
        }
    }

    private static Set<Long> listLiveIds(Catalog catalog) {
        return catalog.snapshots().stream()
                .filter(snapshot -> snapshot.state() != NamedSnapshot.State.FAILED)
                .map(NamedSnapshot::id)
                .collect(Collectors.toSet());
    }
}
