package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.retention.ObjectRoot;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.retention.PeriodicTask;
import io.livemirror.cluster.retention.ScrubRate;
import io.livemirror.core.error.UnreadableFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the objects of writable tables and named snapshots, so that damage is found while a node still has a good copy, and has the nodes repair
 * it. The running nodes share the roots. What remains damaged is checked again every few seconds, and reported.
 */
public final class RootScrubber implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RootScrubber.class);
    private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(5);

    /** Asks for a repair of {@code keys} from the receiver's copies. Without keys it finds the nodes that scrub. */
    private record RepairRequest(List<String> keys) {}

    /** One root's use of an object, which snapshots share. */
    private record Reference(ObjectRoot.Kind rootKind, long rootId, String key) {}

    private final CatalogService catalogs;
    private final ObjectRoots roots;
    private final ObjectRepair repair;
    private final int nodeId;
    private final PeerCalls.Endpoint<RepairRequest, Boolean> repairRequests;
    private final Map<Reference, String> errors = new ConcurrentHashMap<>();
    private final Set<String> suspectKeys = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("root-scrubber").factory());

    public RootScrubber(CatalogService catalogs, ObjectRoots roots, PeerCalls calls) {
        this.catalogs = catalogs;
        this.roots = roots;
        repair = new ObjectRepair(roots.storage());
        nodeId = calls.getLocalNodeId();
        repairRequests = calls.addEndpoint(RepairRequest.class, Boolean.class, request -> {
            request.keys.forEach(repair::uploadLocalCopy);
            NodeDefinition node = catalogs.getCatalog().nodes().get(nodeId);
            return node != null && !node.scanWorker();
        });
    }

    public RootScrubber startScrubbing() {
        scheduleTask(() -> runPass(this::pauseAfterRead), ScrubRate.PASS_INTERVAL);
        scheduleTask(this::repairKnownDamage, REPAIR_INTERVAL);
        // This covers a store that was put back while this node ran.
        scheduleTask(new PutBackRecovery(catalogs, roots)::reconcileCatalog, ScrubRate.PASS_INTERVAL);
        return this;
    }

    /** Has an object checked soon, because a query could not read it. Never blocks. */
    public void reportDamage(UnreadableFileException damage) {
        suspectKeys.add(damage.getFileName());
    }

    /** Verifies this node's share of the roots. {@code readListener} receives the size of each object, and can pause. */
    public void runPass(LongConsumer readListener) throws IOException {
        List<ObjectRoot> ownRoots = new ArrayList<>(roots.listRoots(catalogs.getCatalog()));
        if (ownRoots.isEmpty()) {
            return;
        }
        List<Integer> nodeIds = requestRepair(List.of());
        int nodeIndex = nodeIds.indexOf(nodeId);
        ownRoots.removeIf(root -> nodeIndex < 0 || root.id() % nodeIds.size() != nodeIndex);
        // In a fixed order, a node that restarts more often than a pass takes would never reach the last objects.
        Collections.shuffle(ownRoots);
        Set<String> validKeys = new HashSet<>();
        for (ObjectRoot root : ownRoots) {
            scrubRoot(root, validKeys, readListener);
        }
    }

    /** Checks the objects that a pass or a query has found damaged. */
    public void repairKnownDamage() throws IOException {
        for (String key : List.copyOf(suspectKeys)) {
            suspectKeys.remove(key);
            for (ObjectRoot root : roots.listRoots(catalogs.getCatalog())) {
                if (root.kind() == ObjectRoot.Kind.TABLE && root.listKeys().contains(key)) {
                    var _ = checkObject(root, key);
                }
            }
        }
        for (Reference reference : List.copyOf(errors.keySet())) {
            ObjectRoot root = findRoot(catalogs.getCatalog(), reference.rootKind, reference.rootId);
            if (root == null) {
                errors.remove(reference);
            } else if (checkObject(root, reference.key) >= 0) {
                reportRoot(root);
            }
        }
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void scrubRoot(ObjectRoot root, Set<String> validKeys, LongConsumer readListener) throws IOException {
        List<String> keys;
        try {
            keys = new ArrayList<>(root.listKeys());
        } catch (UnreadableFileException e) {
            if (checkObject(root, e.getFileName()) < 0) {
                reportRoot(root);
            }
            return;
        }
        Collections.shuffle(keys);
        for (String key : keys) {
            if (executor.isShutdown()) {
                return;
            }
            if (!validKeys.contains(key)) {
                long byteCount = checkObject(root, key);
                if (byteCount >= 0) {
                    validKeys.add(key);
                } else {
                    reportRoot(root);
                }
                readListener.accept(Math.max(0, byteCount));
            }
        }
        reportRoot(root);
    }

    /** Returns the size of a valid or repaired object, 0 if {@code root} no longer references it, or -1 if it stays damaged. */
    private long checkObject(ObjectRoot root, String key) throws IOException {
        Reference reference = new Reference(root.kind(), root.id(), key);
        for (boolean hasAskedNodes = false; ; hasAskedNodes = true) {
            try {
                long byteCount = repair.verifyStoredObject(key);
                errors.remove(reference);
                return byteCount;
            } catch (UnreadableFileException e) {
                ObjectRoot current = findRoot(catalogs.refresh(), root.kind(), root.id());
                if (current == null
                        || (root.kind() == ObjectRoot.Kind.TABLE
                                && !current.listKeys().contains(key))) {
                    errors.remove(reference);
                    return 0;
                }
                if (hasAskedNodes) {
                    String message = current.explainDamage(e).getMessage();
                    if (errors.put(reference, message) == null) {
                        LOGGER.error("{}", message);
                    }
                    return -1;
                }
            }
            var _ = requestRepair(List.of(key));
        }
    }

    /** Returns the nodes that scrub. Release 0.5.0 does not answer. */
    private List<Integer> requestRepair(List<String> keys) throws IOException {
        return repairRequests
                .callNodes(catalogs.getCatalog().nodes().keySet(), new RepairRequest(keys))
                .entrySet()
                .stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    private @Nullable ObjectRoot findRoot(Catalog catalog, ObjectRoot.Kind kind, long id) {
        return roots.listRoots(catalog).stream()
                .filter(root -> root.kind() == kind && root.id() == id)
                .findAny()
                .orElse(null);
    }

    /** Sets or clears the damage of a snapshot, which stays ready. */
    private void reportRoot(ObjectRoot root) {
        String error = errors.entrySet().stream()
                .filter(entry -> entry.getKey().rootKind == root.kind() && entry.getKey().rootId == root.id())
                .map(Map.Entry::getValue)
                .min(Comparator.naturalOrder())
                .orElse(null);
        if (root.kind() == ObjectRoot.Kind.READY_SNAPSHOT
                && findOutdatedSnapshot(catalogs.getCatalog(), root, error) != null) {
            catalogs.update(editor -> {
                NamedSnapshot snapshot = findOutdatedSnapshot(editor.getCatalog(), root, error);
                if (snapshot != null) {
                    editor.putSnapshot(snapshot.withDamage(error));
                }
            });
        }
    }

    private static @Nullable NamedSnapshot findOutdatedSnapshot(
            Catalog catalog, ObjectRoot root, @Nullable String error) {
        NamedSnapshot snapshot = NamedSnapshot.findById(catalog, root.id());
        return snapshot == null
                        || snapshot.state() != NamedSnapshot.State.READY
                        || Objects.equals(snapshot.damage(), error)
                ? null
                : snapshot;
    }

    private void pauseAfterRead(long byteCount) {
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(ScrubRate.computePauseMicros(byteCount)));
    }

    private void scheduleTask(PeriodicTask task, Duration interval) {
        task.scheduleTask(executor, interval, "check the objects of writable tables and named snapshots");
    }
}
